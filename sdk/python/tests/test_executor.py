"""The worker's answers to scripted batches of a node."""

import asyncio
import math
import queue
import threading
import time
import types
from datetime import UTC, datetime
from typing import Any

import pytest

import keelson
from keelson._concurrency import ConcurrencyLimiter, ThreadPool
from keelson._executor import Executor, Registry
from keelson._start_queue import StartQueue, WaitingJob, _WaitingJobs
from keelson.v1 import store_pb2, worker_pb2
from keelson.v1.worker_pb2 import (
    TASK_KIND_RESIDENT_STEP,
    TASK_KIND_RUN,
    Change,
    Delivery,
    DeliveryResult,
    NodeBatch,
    SinkEffect,
    StepOutcome,
    Task,
    WorkerBatch,
)

TIMEOUT_SECONDS = 60


class ScriptedNode:
    def __init__(self, registry: Registry) -> None:
        self._batches: queue.SimpleQueue[WorkerBatch] = queue.SimpleQueue()
        self._executor = Executor(self._batches.put, registry)

    def exchange_batches(self, **fields: Any) -> WorkerBatch:
        self._executor.handle_batch(NodeBatch(**fields))
        return self._batches.get(timeout=TIMEOUT_SECONDS)

    def deliver(self, **fields: Any) -> DeliveryResult:
        return self.exchange_batches(deliveries=[Delivery(id=1, **fields)]).delivery_results[0]


def test_delivery_stops_at_the_first_failure() -> None:
    def post_charge(effect: keelson.Effect[int]) -> object:
        return asyncio.Future(loop=loop) if effect.payload == 2 else None

    loop = asyncio.new_event_loop()
    node = ScriptedNode(Registry({}, {"billing": (post_charge, int)}, {}))
    result = node.deliver(sink="billing", effects=[SinkEffect(payload=b"2"), SinkEffect(payload=b"1")])
    loop.close()
    assert result.delivered_count == 0
    assert "plain functions" in result.error


def test_request_is_not_attempted_after_its_timeout() -> None:
    attempts: list[object] = []
    node = ScriptedNode(Registry({}, {"payment": (attempts.append, Any)}, {}))
    delivery = Delivery(id=1, sink="payment", effects=[SinkEffect()], request_timeout_ms=1, concurrency_limit=1)
    (request,) = node.exchange_batches(deliveries=[delivery]).step_requests
    threading.Event().wait(0.01)
    (result,) = node.exchange_batches(step_outcomes=[StepOutcome(id=request.id)]).delivery_results
    assert "timed out" in result.error
    assert attempts == []


def test_subscription_gets_changes_and_gaps() -> None:
    received: list[object] = []
    subscription = keelson.Subscription(received.extend, lambda *gap: received.append(gap))
    node = ScriptedNode(Registry({}, {}, {"search": subscription}))
    mutations = [
        store_pb2.Mutation(put=store_pb2.Put(sort_key="a", value=b"1")),
        store_pb2.Mutation(delete=store_pb2.Delete()),
    ]
    change = Change(partition_key="key", version=5, configuration_number=2, time=1_000_000, mutations=mutations)
    assert node.deliver(subscription="search", table="table", changes=[change]).delivered_count == 1
    result = node.deliver(subscription="search", table="table", gap="too old")
    assert result == DeliveryResult(id=1, counts_after_cancellation=True)
    expected = keelson.Change(
        table="table",
        partition_key="key",
        configuration_number=2,
        version=5,
        time=datetime.fromtimestamp(1, UTC),
        mutations=[keelson.ChangedItem("a", b"1", None), keelson.ChangedItem("", None, None)],
        is_purge=False,
    )
    assert received == [expected, ("table", "too old")]


def test_resident_gets_its_exception_and_does_not_complete_after_a_cancellation() -> None:
    def run_resident(resident: keelson.Resident[int]) -> None:
        with pytest.raises(ZeroDivisionError):
            resident.commit_step(lambda step: 1 / step.state)
        with pytest.raises(keelson.FencedError):
            resident.commit_step(lambda step: None)

    feed = keelson.WorkflowType("feed", int)
    feed.set_run(run_resident)
    node = ScriptedNode(Registry({"feed": feed}, {}, {}))
    (request,) = node.exchange_batches(tasks=[Task(id=1, kind=TASK_KIND_RUN, type="feed")]).step_requests
    step = Task(id=2, kind=TASK_KIND_RESIDENT_STEP, type="feed", step_request_id=request.id)
    (failure,) = node.exchange_batches(tasks=[step]).results
    assert node.exchange_batches(step_outcomes=[StepOutcome(id=request.id, error=failure.error)]).step_requests
    (result,) = node.exchange_batches(cancelled_ids=[1]).results
    assert (result.id, result.error) == (1, "FencedError: the activation is fenced")


def test_oversized_result_and_late_change_fail() -> None:
    emitter, steps = keelson.WorkflowType("emitter", int), []

    @emitter.handle
    def emit_too_much(step: keelson.Step[int]) -> None:
        steps.append(step)
        step.emit("sink", bytes(8 << 20))

    node = ScriptedNode(Registry({"emitter": emitter}, {}, {}))
    (result,) = node.exchange_batches(tasks=[Task(id=1, type="emitter", method="emit_too_much")]).results
    assert "the limit is" in result.error
    with pytest.raises(RuntimeError, match="has ended"):
        steps[0].emit("sink", 1)


def test_pool_runs_jobs_that_wait_for_each_other() -> None:
    pool, barrier = ThreadPool(), threading.Barrier(101)

    def wait_for_others() -> None:
        barrier.wait(TIMEOUT_SECONDS)

    for _ in range(3):
        for _ in range(100):
            pool.submit_job(wait_for_others)
        wait_for_others()


def test_pool_keeps_few_idle_threads() -> None:
    pool, barrier, threads = ThreadPool(), threading.Barrier(101), queue.SimpleQueue[threading.Thread]()

    def wait_for_others() -> None:
        threads.put(threading.current_thread())
        barrier.wait(TIMEOUT_SECONDS)

    for _ in range(100):
        pool.submit_job(wait_for_others)
    barrier.wait(TIMEOUT_SECONDS)
    remaining = [threads.get() for _ in range(100)]
    while sum(thread.is_alive() for thread in remaining) > len(pool._idle_threads):
        time.sleep(0.01)
    assert len(pool._idle_threads) <= 64


def test_limiter_doubles_its_groups_and_isolates_steps() -> None:
    limiter = ConcurrencyLimiter()
    permits = [limiter.request_permit(1, may_never_end=index != 3) for index in range(8)]
    groups = []
    while running := [permit for permit in permits if permit.group]:
        groups.append(sorted(map(permits.index, running)))
        for permit in running:
            limiter.release_permit(permit)
    assert groups == [[0], [1, 2], [3], [4, 5, 6, 7]]


def test_groups_grow_under_every_limit_after_they_have_survived() -> None:
    limiter = ConcurrencyLimiter()
    permits = [limiter.request_permit(64, may_never_end=True) for _ in range(64 * 15)]
    start_counts = []
    while running := [permit for permit in permits if permit.is_decided.is_set()]:
        start_counts.append(len(running))
        for permit in running:
            permits.remove(permit)
            limiter.release_permit(permit)
    assert start_counts == [64, 128, 256, 512]


@pytest.mark.parametrize(("limit", "expected_step_count"), [(1, 2), (64, 0)])
def test_run_functions_wait_for_no_backlog_of_steps(limit: int, expected_step_count: int) -> None:
    limiter = ConcurrencyLimiter()
    steps = [limiter.request_permit(limit, may_never_end=False) for _ in range(10 * limit)]
    run = limiter.request_permit(limit, may_never_end=True)
    limiter.release_permit(steps.pop())
    limiter.release_permit(steps.pop(limit))
    step_count = 0
    while not run.is_decided.is_set():
        limiter.release_permit(steps[step_count])
        step_count += 1
    assert step_count <= expected_step_count
    limiter.release_permit(run)
    for step in steps:
        assert step.is_decided.is_set()
        limiter.release_permit(step)


def test_queue_runs_jobs_that_wait_for_each_other() -> None:
    start_queue, barrier = StartQueue(), threading.Barrier(101)

    def wait_for_others() -> None:
        barrier.wait(TIMEOUT_SECONDS)

    for _ in range(100):
        start_queue.add_job("method", WaitingJob(wait_for_others, math.inf, threading.Event()))
    wait_for_others()


def test_tasks_wait_for_a_turn_and_delay_no_other_method(monkeypatch: pytest.MonkeyPatch) -> None:
    # No turn is taken until the test ends.
    is_finished, started = threading.Event(), queue.SimpleQueue[str]()
    clock = types.SimpleNamespace(
        monotonic=time.monotonic, thread_time=time.thread_time, sleep=lambda _: is_finished.wait()
    )
    monkeypatch.setattr("keelson._start_queue.time", clock)
    counter = keelson.WorkflowType("counter", int)

    @counter.handle
    def compute(step: keelson.Step[int]) -> None:
        started.put(step.workflow_id)
        is_finished.wait(TIMEOUT_SECONDS)

    @counter.handle
    def get_count(step: keelson.Step[int]) -> int:
        return step.state

    tasks = [Task(id=index + 1, type="counter", method="compute", workflow_id=str(index)) for index in range(100)]
    node = ScriptedNode(Registry({"counter": counter}, {}, {}))
    try:
        (result,) = node.exchange_batches(tasks=[*tasks, Task(id=101, type="counter", method="get_count")]).results
        assert result.id == 101
        assert {started.get(timeout=TIMEOUT_SECONDS) for _ in range(2)} == {"0", "1"}
        assert started.empty()
    finally:
        is_finished.set()


@pytest.mark.parametrize(("method", "expected_count"), [("wait", 0), ("is_set", 0), (None, 1)])
@pytest.mark.parametrize("timeout_ms", [0, 600_000])
def test_late_success_counts_unless_sink_has_seen_cancellation(
    timeout_ms: int, method: str | None, expected_count: int
) -> None:
    def run_sink(effect: keelson.Effect[int]) -> None:
        assert not effect.cancelled.is_set()
        node._executor.handle_batch(NodeBatch(cancelled_ids=[1]))
        if method:
            assert getattr(effect.cancelled, method)()

    node = ScriptedNode(Registry({}, {"sink": (run_sink, int)}, {}))
    result = node.deliver(sink="sink", effects=[worker_pb2.SinkEffect(payload=b"1")], request_timeout_ms=timeout_ms)
    assert (result.delivered_count, result.counts_after_cancellation) == (expected_count, True)


def test_cancelled_or_expired_work_does_not_start() -> None:
    started: list[object] = []
    counter = keelson.WorkflowType("counter", int)
    counter.set_run(started.append)

    @counter.handle
    def count_start(step: keelson.Step[int]) -> None:
        started.append(step)

    node = ScriptedNode(Registry({"counter": counter}, {}, {"search": keelson.Subscription(started.append)}))
    for task in Task(id=1, type="counter", method="count_start"), Task(id=1, type="counter", kind=TASK_KIND_RUN):
        (result,) = node.exchange_batches(tasks=[task], cancelled_ids=[1]).results
        assert result.error
        assert not result.missed_deadline
    expired = Task(id=2, type="counter", method="count_start", request_deadline_us=1)
    assert node.exchange_batches(tasks=[expired]).results[0].missed_deadline
    delivery = Delivery(id=3, subscription="search", changes=[Change()])
    assert node.exchange_batches(deliveries=[delivery], cancelled_ids=[3]).delivery_results[0].error
    assert node.deliver(subscription="search", changes=[Change()], request_deadline_us=1).error
    assert started == []


@pytest.mark.skipif(not hasattr(time, "CLOCK_BOOTTIME"), reason="only Linux has CLOCK_BOOTTIME")
def test_suspend_counts_towards_deadline(monkeypatch: pytest.MonkeyPatch) -> None:
    started: list[Any] = []
    node = ScriptedNode(Registry({}, {"sink": (started.append, int)}, {"search": keelson.Subscription(started.append)}))
    monkeypatch.setattr(time, "clock_gettime_ns", lambda _: time.monotonic_ns() + 3600 * 10**9)
    effects = [worker_pb2.SinkEffect(payload=b"1")]
    for seconds, expected_count in (60, 0), (3660, 2):
        deadline_us = time.monotonic_ns() // 1000 + seconds * 10**6
        node.deliver(sink="sink", effects=effects, request_timeout_ms=600_000, request_deadline_us=deadline_us)
        node.deliver(subscription="search", changes=[Change()], request_deadline_us=deadline_us)
        assert len(started) == expected_count
    assert started[0].deadline <= time.monotonic() + 61


def test_job_near_its_timeout_starts_last_or_at_its_cancellation() -> None:
    cancelled, late, recent = (WaitingJob(lambda: None, late_time, threading.Event()) for late_time in (0, 0, math.inf))
    cancelled.cancelled.set()
    waiting = _WaitingJobs()
    for job in cancelled, late, recent:
        waiting.add_job(job)
    assert [waiting.pop_job() for _ in range(3)] == [cancelled, recent, late]
