"""Runs the tasks and deliveries of one stream."""

import dataclasses
import functools
import itertools
import math
import queue
import threading
import time
from collections.abc import Callable
from typing import Any

from keelson import items
from keelson._clock import read_clock_us
from keelson._codec import decode_value, encode_output
from keelson._concurrency import Cancellation, ConcurrencyLimiter, logger
from keelson._signature import check_result
from keelson._start_queue import StartQueue, WaitingJob
from keelson._subscriptions import REPLACEMENT_GAP, ServedSubscriptions
from keelson.errors import FencedError, PermanentError, StepRefusedError
from keelson.sink import Change, Effect, Sink, Subscription
from keelson.step import Step, convert_time
from keelson.v1 import worker_pb2
from keelson.v1.worker_pb2 import Delivery, DeliveryResult, Task, TaskResult, WorkerBatch
from keelson.workflow import Result, WorkflowType

# The node checks the exact limits of a step. A result or a read above these would instead close the whole stream.
_MAX_RESULT_BYTES = (8 << 20) - 1024
_MAX_RESULT_CHANGE_COUNT = 100_000
_MAX_OUTPUT_BYTES = 1 << 20
_MAX_ERROR_LENGTH = 2048
# The timeout of a delivery, and of a step whose type has none.
_DEFAULT_TIMEOUT_MS = 30_000
# After this time a delivery starts no further effect. The node stores the progress and sends the rest again.
_DELIVERY_REPORT_INTERVAL_SECONDS = 1
# The time for which a run function or a delivery counts against the limit that it shares with steps.
_EARLY_LOSS_WINDOW_SECONDS = 2


@dataclasses.dataclass
class Registry:
    """What the streams of a worker share. sinks has the type of each sink's payload."""

    workflow_types: dict[str, WorkflowType[Any]]
    sinks: dict[str, tuple[Sink, Any]]
    subscriptions: dict[str, Subscription]
    start_queue: StartQueue = dataclasses.field(default_factory=StartQueue)
    limiter: ConcurrencyLimiter = dataclasses.field(default_factory=ConcurrencyLimiter)
    served_subscriptions: ServedSubscriptions = dataclasses.field(default_factory=ServedSubscriptions)
    # The run functions that have not returned, including those of closed streams.
    runs: set[Cancellation] = dataclasses.field(default_factory=set)


def _report_error(subject: str, error: BaseException) -> str:
    """Returns short, valid UTF-8 that is not empty, because an empty error field means success."""
    if not isinstance(error, FencedError | PermanentError):
        logger.warning("%s has failed", subject, exc_info=error)
    try:
        detail = str(error)
    except Exception:
        detail = ""
    name = type(error).__name__
    message = (detail or name) if isinstance(error, PermanentError) or not detail else f"{name}: {detail}"
    return message[:_MAX_ERROR_LENGTH].encode(errors="replace").decode()


def _compute_deadline(delivery: Delivery) -> float | None:
    """Returns Effect.deadline for a delivery that has just arrived."""
    if not delivery.request_timeout_ms:
        return None
    now = time.monotonic()
    remaining_us = delivery.request_deadline_us - read_clock_us() if delivery.request_deadline_us else math.inf
    return now + min(delivery.request_timeout_ms / 1000, remaining_us / 1e6)


def _is_background(work: Task | Delivery) -> bool:
    """Returns False for a request, which would time out behind a backlog at the thread limit."""
    if isinstance(work, Delivery):
        return not work.request_timeout_ms
    return work.is_background and not work.request_deadline_us


def _has_deadline_passed(work: Task | Delivery) -> bool:
    return work.request_deadline_us != 0 and read_clock_us() >= work.request_deadline_us


class _MissedDeadlineError(FencedError):
    """The deadline of a task or of a delivery of changes has passed before its start."""


def _check_start(work: Task | Delivery, cancellation: Cancellation) -> None:
    """Directly precedes the user's code, and raises if the node no longer permits that to start."""
    if cancellation.event.is_set():
        raise FencedError("the node has cancelled the task")
    if _has_deadline_passed(work):
        raise _MissedDeadlineError("the deadline for the handler's start has passed")


class Executor:
    def __init__(self, send_batch: Callable[[WorkerBatch], None], registry: Registry) -> None:
        self._send_batch = send_batch
        self._registry = registry
        self._running: dict[int, Cancellation] = {}
        self._answers: dict[int, queue.SimpleQueue[Any]] = {}
        self._resident_steps: dict[int, Callable[[Step[Any]], object]] = {}
        self._request_ids = itertools.count(1)

    def handle_batch(self, batch: worker_pb2.NodeBatch) -> None:
        """It never blocks."""
        # Work may start at once, so it must see a cancellation that has arrived with it.
        cancelled_ids = set(batch.cancelled_ids)
        for task in batch.tasks:
            self._add_work(task, task.id in cancelled_ids, functools.partial(self._answer_task, task))
        for answers in batch.read_results, batch.step_outcomes:
            for answer in answers:
                if waiter := self._answers.get(answer.id):
                    waiter.put(answer)
        for delivery in batch.deliveries:
            make_answer = functools.partial(self._answer_delivery, delivery, _compute_deadline(delivery))
            self._add_work(delivery, delivery.id in cancelled_ids, make_answer)
        for work_id in batch.cancelled_ids:
            if cancellation := self._running.get(work_id):
                cancellation.cancel()

    def cancel_all(self) -> int:
        """Returns the number of tasks and deliveries that it has cancelled."""
        live = [cancellation for cancellation in self._running.copy().values() if not cancellation.event.is_set()]
        for cancellation in live:
            cancellation.cancel()
        return len(live)

    def _add_work(
        self, work: Task | Delivery, is_cancelled: bool, make_answer: Callable[[Cancellation], WorkerBatch]
    ) -> None:
        cancellation = self._running[work.id] = Cancellation()
        if is_cancelled:
            cancellation.cancel()

        def run_work() -> None:
            answer = make_answer(cancellation)
            del self._running[work.id]
            self._send_batch(answer)
            cancellation.cancel()

        is_run = isinstance(work, Task) and work.kind == worker_pb2.TASK_KIND_RUN
        name = (work.kind, work.type, work.method) if isinstance(work, Task) else (work.sink, work.subscription)
        workflow_type = self._registry.workflow_types.get(work.type) if isinstance(work, Task) else None
        timeout_ms = (workflow_type._description.handler_timeout_ms if workflow_type else 0) or _DEFAULT_TIMEOUT_MS
        job = WaitingJob(run_work, time.monotonic() + timeout_ms / 1000 * 7 / 8, cancellation.event)
        is_background = _is_background(work)
        lane_key = name, work.concurrency_limit, is_background
        self._registry.start_queue.add_job(lane_key, job, is_run=is_run, is_background=is_background)

    def _answer_task(self, task: Task, cancellation: Cancellation) -> WorkerBatch:
        try:
            result = self._execute_task(task, cancellation)
            if (byte_count := result.ByteSize()) > _MAX_RESULT_BYTES:
                raise ValueError(f"the step's result has {byte_count} bytes; the limit is {_MAX_RESULT_BYTES} bytes")
            count = len(result.mutations) + len(result.conditions) + len(result.timers) + len(result.effects)
            if count > _MAX_RESULT_CHANGE_COUNT:
                raise ValueError(
                    f"the step has {count} mutations, conditions, timers and effects; the limit is 1000 of each"
                )
        except BaseException as error:
            subject = f"method {task.method!r} of workflow {task.workflow_id!r} of type {task.type!r}"
            result = TaskResult(id=task.id, error=_report_error(subject, error))
            result.missed_deadline = isinstance(error, _MissedDeadlineError)
        return WorkerBatch(results=[result])

    def _execute_task(self, task: Task, cancellation: Cancellation) -> TaskResult:
        workflow_type = self._registry.workflow_types[task.type]
        is_run = task.kind == worker_pb2.TASK_KIND_RUN
        self._wait_for_start(task, is_run, cancellation)
        _check_start(task, cancellation)
        if is_run:
            self._run_resident(workflow_type, task, cancellation)
            return TaskResult(id=task.id)
        if task.kind != worker_pb2.TASK_KIND_RESIDENT_STEP:
            handler = workflow_type._find_handler(task)
        elif resident_step := self._resident_steps.get(task.step_request_id):
            handler = resident_step
        else:
            raise FencedError(f"step request {task.step_request_id} was cancelled")

        def read_items(read: worker_pb2.ItemRead) -> worker_pb2.ItemReadResult:
            if (byte_count := read.ByteSize()) > _MAX_RESULT_BYTES:
                raise ValueError(f"the keys of the read have {byte_count} bytes; the limit is 1024 bytes each")
            read.id, read.task_id = next(self._request_ids), task.id
            result: worker_pb2.ItemReadResult = self._exchange(read.id, WorkerBatch(reads=[read]), cancellation)
            return result

        return Step(task, workflow_type.state_type, read_items, cancellation.event)._run_handler(handler)

    def _wait_for_start(self, work: Task | Delivery, may_never_end: bool, cancellation: Cancellation) -> None:
        """Applies the concurrency limit of a task or a delivery."""
        if not work.concurrency_limit:
            return
        permit = self._registry.limiter.request_permit(work.concurrency_limit, may_never_end)
        release_permit = functools.partial(self._registry.limiter.release_permit, permit)
        cancellation.add_callback(release_permit)
        permit.is_decided.wait()
        self._request_step(next(self._request_ids), work.id, cancellation)
        if may_never_end:
            timer = threading.Timer(_EARLY_LOSS_WINDOW_SECONDS, release_permit)
            timer.start()
            cancellation.add_callback(timer.cancel)

    def _request_step(self, request_id: int, task_id: int, cancellation: Cancellation) -> None:
        request = worker_pb2.StepRequest(id=request_id, run_task_id=task_id)
        self._exchange(request_id, WorkerBatch(step_requests=[request]), cancellation)

    def _exchange(self, request_id: int, request: WorkerBatch, cancellation: Cancellation) -> Any:
        """Sends request, and waits for the node's answer with request_id."""
        waiter = self._answers[request_id] = queue.SimpleQueue()
        interrupt = functools.partial(waiter.put, None)
        cancellation.add_callback(interrupt)
        try:
            if not cancellation.event.is_set():
                self._send_batch(request)
            answer = waiter.get()
        finally:
            cancellation.remove_callback(interrupt)
            del self._answers[request_id]
        if answer is None or getattr(answer, "fenced", False):
            raise FencedError("the activation is fenced")
        if answer.error:
            raise StepRefusedError(answer.error)
        return answer

    def _run_resident(self, workflow_type: WorkflowType[Any], task: Task, cancellation: Cancellation) -> None:
        if workflow_type.run_function is None:
            raise LookupError(f"workflow type {task.type!r} has no run function")
        self._registry.runs.add(cancellation)
        try:
            check_result(workflow_type.run_function(_Resident(self, task, cancellation)))
        finally:
            self._registry.runs.discard(cancellation)
        # A run function that returns because it was cancelled has not completed its workflow.
        if cancellation.event.is_set():
            raise FencedError("the activation is fenced")

    def commit_step(self, run_id: int, cancellation: Cancellation, handler: Callable[[Step[Any]], Result]) -> Result:
        request_id, lock = next(self._request_ids), threading.Lock()
        latest_result: Any = None
        latest_error: BaseException | None = None

        def run_handler(step: Step[Any]) -> None:
            nonlocal latest_result, latest_error
            with lock:
                if request_id not in self._resident_steps:
                    raise FencedError(f"step request {request_id} was cancelled")
                try:
                    latest_result, latest_error = check_result(handler(step)), None
                except BaseException as error:
                    latest_error = error
                    raise

        self._resident_steps[request_id] = run_handler
        try:
            self._request_step(request_id, run_id, cancellation)
        except StepRefusedError as refusal:
            raise latest_error or refusal from None
        finally:
            # A fenced handler may still be running, and it must not outlive this call.
            with lock:
                del self._resident_steps[request_id]
        result: Result = latest_result
        return result

    def _answer_delivery(self, delivery: Delivery, deadline: float | None, cancellation: Cancellation) -> WorkerBatch:
        result = DeliveryResult(id=delivery.id, counts_after_cancellation=True)
        try:
            self._wait_for_start(delivery, True, cancellation)
            if delivery.subscription:
                _check_start(delivery, cancellation)
                _deliver_changes(self._registry, delivery)
                result.delivered_count = len(delivery.changes)
            else:
                self._deliver_effects(delivery, deadline, cancellation, result)
        except BaseException as error:
            result.error = _report_error(f"the delivery to {delivery.sink or delivery.subscription!r}", error)
            result.is_permanent = isinstance(error, PermanentError)
        return WorkerBatch(delivery_results=[result])

    def _deliver_effects(
        self, delivery: Delivery, deadline: float | None, cancellation: Cancellation, result: DeliveryResult
    ) -> None:
        sink, payload_type = self._registry.sinks[delivery.sink]
        start_time = time.monotonic()
        for stored in delivery.effects:
            effect = Effect(
                idempotency_key=stored.idempotency_key,
                payload=decode_value("payload", stored.payload, payload_type),
                table=delivery.table,
                workflow_type=delivery.type,
                workflow_id=delivery.workflow_id,
                metadata=dict(stored.metadata),
                failure_count=0 if result.delivered_count else delivery.failure_count,
                deadline=deadline,
                cancelled=cancellation.event,
            )
            if cancellation.event.is_set():
                raise FencedError("the delivery is cancelled")
            if deadline is not None and (time.monotonic() >= deadline or _has_deadline_passed(delivery)):
                raise FencedError("the request has timed out before its attempt")
            output = check_result(sink(effect))
            if cancellation.event.is_observed:
                raise FencedError("the sink may have returned because the delivery is cancelled")
            if deadline is not None:
                encoded = encode_output(output)
                if len(encoded) > _MAX_OUTPUT_BYTES:
                    raise ValueError(f"output is {len(encoded)} bytes; the limit is {_MAX_OUTPUT_BYTES} bytes")
                result.output = encoded
            result.delivered_count += 1
            if time.monotonic() - start_time >= _DELIVERY_REPORT_INTERVAL_SECONDS:
                return


def _deliver_changes(registry: Registry, delivery: Delivery) -> None:
    subscription = registry.subscriptions[delivery.subscription]
    is_accepted = registry.served_subscriptions.accept_delivery(delivery)
    if gap := delivery.gap if is_accepted else REPLACEMENT_GAP:
        logger.error("subscription %r of table %r has a gap: %s", delivery.subscription, delivery.table, gap)
        if subscription.handle_gap:
            check_result(subscription.handle_gap(delivery.table, gap))
        if not is_accepted:
            raise FencedError(gap)
        return
    changes = [
        Change(
            table=delivery.table,
            partition_key=change.partition_key,
            configuration_number=change.configuration_number,
            version=change.version,
            time=convert_time(change.time),
            mutations=[items.decode_changed_item(mutation) for mutation in change.mutations],
            is_purge=change.purged,
        )
        for change in delivery.changes
    ]
    check_result(subscription.handle_changes(changes))


class _Resident:
    """Implements keelson.Resident."""

    def __init__(self, executor: Executor, task: Task, cancellation: Cancellation) -> None:
        self.workflow_id = task.workflow_id
        self.activation_number = task.activation_number
        self.cancelled = cancellation.event
        self._commit_step = functools.partial(executor.commit_step, task.id, cancellation)

    def commit_step(self, handler: Callable[[Step[Any]], Result]) -> Result:
        return self._commit_step(handler)
