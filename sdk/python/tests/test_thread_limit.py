"""A worker whose process may have only a few threads."""

import dataclasses
import threading
import time
import types
from collections.abc import Callable, Iterator

import pytest
from test_executor import TIMEOUT_SECONDS, ScriptedNode

import keelson
from keelson._concurrency import ThreadPool, require_free_threads
from keelson._executor import Registry
from keelson.v1.worker_pb2 import Delivery, SinkEffect, Task

MAX_THREAD_COUNT = 32


def limit_threads(monkeypatch: pytest.MonkeyPatch) -> tuple[list[threading.Thread], threading.Event]:
    """Returns the started threads, and an event for the first refusal."""
    threads: list[threading.Thread] = []
    start_thread, lock, has_refused = threading.Thread.start, threading.Lock(), threading.Event()

    def start_limited_thread(thread: threading.Thread) -> None:
        if not thread.name.startswith("keelson-"):
            start_thread(thread)
            return
        with lock:
            if sum(other.is_alive() for other in threads) >= MAX_THREAD_COUNT:
                has_refused.set()
                raise RuntimeError("can't start new thread")
            threads.append(thread)
            start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", start_limited_thread)
    return threads, has_refused


def test_backlog_at_thread_limit_leaves_threads_for_streams(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("keelson._concurrency._THREAD_LIMIT_SECONDS", 3600)
    job_count = 200
    threads, has_refused = limit_threads(monkeypatch)
    permits, finished = threading.Semaphore(0), threading.Semaphore(0)

    def run_job() -> None:
        permits.acquire()
        finished.release()

    pool = ThreadPool()
    for _ in range(job_count):
        pool.submit_job(run_job)
    assert has_refused.wait(30)
    with pytest.raises(RuntimeError):
        require_free_threads(4)
    deadline, released_count = time.monotonic() + 30, 0
    while sum(thread.is_alive() for thread in threads) > MAX_THREAD_COUNT - 4:
        assert time.monotonic() < deadline
        assert released_count < job_count - MAX_THREAD_COUNT
        permits.release()
        released_count += 1
        time.sleep(0.02)
    require_free_threads(4)
    permits.release(job_count - released_count)
    assert all(finished.acquire(timeout=30) for _ in range(job_count))


def test_jobs_run_beside_residents_that_hold_most_threads(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("keelson._concurrency._THREAD_LIMIT_SECONDS", 0.05)
    _, has_refused = limit_threads(monkeypatch)
    has_ended, finished, pool = threading.Event(), threading.Semaphore(0), ThreadPool()

    def run_resident() -> None:
        has_ended.wait()

    def run_job() -> None:
        has_refused.wait()
        finished.release()

    for job in [run_resident] * (MAX_THREAD_COUNT - 3) + [run_job] * 20:
        pool.submit_job(job)
    assert all(finished.acquire(timeout=30) for _ in range(20))
    has_ended.set()


@dataclasses.dataclass
class HangingBacklog:
    """A worker that has received BACKLOG_COUNT messages whose handlers hang. Its clock advances only in the test."""

    node: ScriptedNode
    clock: types.SimpleNamespace
    started_ids: list[str]


BACKLOG_COUNT, LANE_THREAD_COUNT = 300, 100


def make_task(task_id: int, workflow_id: str, *, method: str = "update", is_background: bool = True) -> Task:
    return Task(id=task_id, type="counter", method=method, workflow_id=workflow_id, is_background=is_background)


def make_delivery(delivery_id: int, workflow_id: str, *, request_timeout_ms: int = 0) -> Delivery:
    effects = [SinkEffect(payload=b"0")]
    return Delivery(
        id=delivery_id, sink="carrier", workflow_id=workflow_id, effects=effects, request_timeout_ms=request_timeout_ms
    )


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.01)


@pytest.fixture
def backlog(monkeypatch: pytest.MonkeyPatch) -> Iterator[HangingBacklog]:
    clock = types.SimpleNamespace(now=0.0, thread_time=lambda: 0.0, sleep=time.sleep)
    clock.monotonic = lambda: clock.now
    monkeypatch.setattr("keelson._start_queue.time", clock)
    monkeypatch.setattr("keelson._start_queue._BACKGROUND_THREAD_BUDGET", LANE_THREAD_COUNT * 3 // 2)
    counter, is_finished = keelson.WorkflowType("counter", int), threading.Event()
    started_ids: list[str] = []

    def call_dependency(workflow_id: str) -> None:
        if workflow_id != "healthy":
            started_ids.append(workflow_id)
            is_finished.wait()

    def call_carrier(effect: keelson.Effect[int]) -> None:
        call_dependency(effect.workflow_id)

    @counter.handle
    def update(step: keelson.Step[int]) -> None:
        call_dependency(step.workflow_id)

    @counter.handle
    def read(step: keelson.Step[int]) -> None:
        pass

    node = ScriptedNode(Registry({"counter": counter}, {"carrier": (call_carrier, int)}, {}))
    try:
        tasks = [make_task(index + 1, str(index)) for index in range(BACKLOG_COUNT)]
        node.exchange_batches(tasks=[*tasks, make_task(1000, "healthy", method="read")])
        wait_until(lambda: len(started_ids) >= LANE_THREAD_COUNT)
        yield HangingBacklog(node, clock, started_ids)
    finally:
        is_finished.set()


def test_backlog_takes_limited_threads_and_delays_no_call_or_other_method(backlog: HangingBacklog) -> None:
    for task in make_task(1001, "healthy", is_background=False), make_task(1002, "healthy", method="read"):
        assert backlog.node.exchange_batches(tasks=[task]).results[0].id == task.id
    time.sleep(0.2)
    assert len(backlog.started_ids) == LANE_THREAD_COUNT


def test_new_message_passes_hanging_backlog(backlog: HangingBacklog) -> None:
    tasks = [make_task(1001, "healthy"), make_task(1002, "healthy", method="read")]
    assert backlog.node.exchange_batches(tasks=tasks).results[0].id == 1002
    backlog.clock.now += 1
    assert backlog.node.exchange_batches().results[0].id == 1001
    assert len(backlog.started_ids) <= LANE_THREAD_COUNT + 1


def test_cancelled_task_is_answered_at_thread_limit(backlog: HangingBacklog) -> None:
    (result,) = backlog.node.exchange_batches(cancelled_ids=[LANE_THREAD_COUNT + 1]).results
    assert (result.id, result.error) == (LANE_THREAD_COUNT + 1, "FencedError: the node has cancelled the task")


def test_request_waits_for_no_backlog_of_effects(backlog: HangingBacklog) -> None:
    effects = [make_delivery(2000 + index, str(index)) for index in range(BACKLOG_COUNT)]
    request = make_delivery(1001, "healthy", request_timeout_ms=3_600_000)
    (result,) = backlog.node.exchange_batches(deliveries=[*effects, request]).delivery_results
    assert (result.id, result.delivered_count) == (request.id, 1)


def test_request_waits_for_no_backlog_of_messages(backlog: HangingBacklog) -> None:
    request = make_task(1001, "healthy")
    request.request_deadline_us = 1 << 62
    (result,) = backlog.node.exchange_batches(tasks=[request]).results
    assert (result.id, result.error) == (request.id, "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the newest message gets a thread beyond the limit")
def test_message_between_hanging_ones_starts_within_a_second(backlog: HangingBacklog) -> None:
    tasks = [make_task(1001, "earlier"), make_task(1002, "later"), make_task(1003, "healthy", method="read")]
    backlog.node.exchange_batches(tasks=tasks)
    backlog.clock.now += 1
    wait_until(lambda: "later" in backlog.started_ids)
    assert "earlier" in backlog.started_ids
