"""One run of a handler."""

import threading
from collections.abc import Callable, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any, Generic, TypeVar

from keelson import items
from keelson._codec import NO_INPUT, StoredState, encode_output, encode_value
from keelson.items import Item, check_delay, check_string
from keelson.method import Input, Method, Output, ReplyMethod, check_metadata
from keelson.v1 import store_pb2, worker_pb2

State = TypeVar("State")
ItemReader = Callable[[worker_pb2.ItemRead], worker_pb2.ItemReadResult]

_EPOCH = datetime.fromtimestamp(0, UTC)
_MICROSECOND = timedelta(microseconds=1)


def convert_time(unix_microseconds: int) -> datetime:
    return _EPOCH + unix_microseconds * _MICROSECOND


def convert_to_milliseconds(name: str, delay: timedelta) -> int:
    """Rounds up."""
    return -(-check_delay(name, delay) // timedelta(milliseconds=1))


class Step(Generic[State]):
    """One step of a workflow. Its state, item writes, timers and effects commit as one log entry, or not at all.

    Attributes:
        state: Change it in place, or assign it.
        cancelled: Is set when the node will reject this step.
    """

    __slots__ = ("_has_ended", "_read_items", "_result", "_stored", "_task", "cancelled", "state")

    def __init__(
        self, task: worker_pb2.Task, state_type: type[State], read_items: ItemReader, cancelled: threading.Event
    ) -> None:
        self._task = task
        self._stored = StoredState(task.state, state_type)
        self._result = worker_pb2.TaskResult(id=task.id)
        self._read_items = read_items
        self._has_ended = False
        self.state = self._stored.value
        self.cancelled = cancelled

    def _run_handler(self, handler: Callable[["Step[State]"], object]) -> worker_pb2.TaskResult:
        """Returns what the node has to commit."""
        result = self._result
        try:
            result.output = encode_output(handler(self))
        finally:
            self._has_ended = True
        has_other_changes = bool(result.mutations or result.timers or result.effects)
        state = self._stored.encode_change(
            self.state, has_other_changes or result.disposition == worker_pb2.DISPOSITION_COMPLETE
        )
        if state is not None:
            result.state = state
        elif result.disposition == worker_pb2.DISPOSITION_CONTINUE:
            result.state_with_defaults = self._stored.encode_defaults(self.state)
        return result

    def _get_open_result(self) -> worker_pb2.TaskResult:
        if self._has_ended:
            raise RuntimeError(f"the step of workflow {self.workflow_id!r} has ended, so a change would never commit")
        return self._result

    @property
    def workflow_id(self) -> str:
        return self._task.workflow_id

    @property
    def activation_number(self) -> int:
        return self._task.activation_number

    @property
    def step_count(self) -> int:
        """The number of earlier steps that changed something."""
        return self._task.step_count

    @property
    def failure_count(self) -> int:
        """The number of consecutive failed attempts before this one."""
        return self._task.failure_count

    @property
    def time(self) -> datetime:
        """The cluster's time, which timers use. It moves back if wrong clocks are corrected."""
        return convert_time(self._task.time)

    @property
    def metadata(self) -> Mapping[str, str]:
        """That of the step's call, message or timer."""
        return dict(self._task.metadata)

    def set_metadata(self, metadata: Mapping[str, str]) -> None:
        """Sets the metadata of all timers, messages and effects of the step, which is otherwise the step's own."""
        result, checked = self._get_open_result(), check_metadata(metadata)
        result.replaces_metadata = True
        result.metadata.clear()
        result.metadata.update(checked)

    def get_item(self, sort_key: str) -> Item | None:
        """Reads an item whose partition key is the workflow ID. It does not show this step's own writes."""
        request = store_pb2.GetRequest(sort_key=check_string("sort_key", sort_key))
        return items.decode_get_response(self._read_items(worker_pb2.ItemRead(get=request)).get)

    def scan_items(
        self, *, start_key: str = "", end_key: str = "", reverse: bool = False, limit: int | None = None
    ) -> Iterator[Item]:
        """Reads the items from start_key to end_key, exclusive, like get_item."""
        request = store_pb2.ScanRequest(start_key=start_key, end_key=end_key, reverse=reverse)
        return items.scan_pages(lambda page: self._read_items(worker_pb2.ItemRead(scan=page)).scan, request, limit)

    def put_item(
        self,
        sort_key: str,
        value: bytes | str,
        *,
        ttl: timedelta | None = None,
        expire_time: datetime | None = None,
        never_expires: bool = False,
    ) -> None:
        self._add_mutation(items.Put(sort_key, value, ttl=ttl, expire_time=expire_time, never_expires=never_expires))

    def delete_item(self, sort_key: str) -> None:
        self._add_mutation(items.Delete(sort_key))

    def increment_item(self, sort_key: str, delta: int = 1, *, ttl: timedelta | None = None) -> None:
        self._add_mutation(items.Increment(sort_key, delta, ttl=ttl))

    def _add_mutation(self, mutation: items.Mutation) -> None:
        self._get_open_result().mutations.append(items.encode_mutation(mutation))

    def require_version(self, sort_key: str, version: int) -> None:
        """Commits the step only if the item has version. Version 0 requires it to be absent."""
        self._get_open_result().conditions.append(items.encode_condition(items.Condition(sort_key, version)))

    def emit(self, sink: str, payload: object, *, business_key: str | None = None) -> None:
        """Delivers payload to a sink after the step has committed.

        All effects of this workflow for the sink with one business_key, such as an invoice number, get one idempotency
        key, also if their calls or payloads differ.
        """
        self._get_open_result().effects.append(_make_sink_effect(sink, payload, business_key))

    def send(
        self, method: Method[Input, Any], workflow_id: str, input: Input = NO_INPUT, *, delay: timedelta = timedelta()
    ) -> None:
        """Sends a message to a workflow in the same table, exactly once and in order."""
        message = _make_message(method, workflow_id, input)
        message.delay_ms = convert_to_milliseconds("delay", delay)
        self._get_open_result().effects.append(message)

    def request_sink(
        self,
        sink: str,
        payload: object,
        *,
        on_reply: ReplyMethod[Any],
        timeout: timedelta,
        name: str = "",
        business_key: str | None = None,
    ) -> None:
        """Is emit, but exactly one step of on_reply gets the sink's result, its PermanentError, or the timeout."""
        self._add_request(_make_sink_effect(sink, payload, business_key), on_reply, timeout, name)

    def request_workflow(
        self,
        method: Method[Input, Output],
        workflow_id: str,
        input: Input = NO_INPUT,
        *,
        on_reply: ReplyMethod[Output],
        timeout: timedelta,
        name: str = "",
    ) -> None:
        """Is send, but exactly one step of on_reply gets the method's output, its error, or the timeout."""
        self._add_request(_make_message(method, workflow_id, input), on_reply, timeout, name)

    def _add_request(
        self, effect: worker_pb2.Effect, on_reply: ReplyMethod[Any], timeout: timedelta, name: str
    ) -> None:
        if not self._task.accepts_requests:
            raise RuntimeError("a request needs cluster version 5; run `keelson cluster finalize-upgrade`")
        self._check_own_method("on_reply", on_reply, ReplyMethod)
        target = effect.reply_target
        target.name, target.method, target.timeout_ms = name, on_reply.name, convert_to_milliseconds("timeout", timeout)
        self._get_open_result().effects.append(effect)

    def _check_own_method(self, name: str, method: Method[Any, Any] | ReplyMethod[Any], expected_type: type) -> None:
        if not isinstance(method, expected_type):
            raise TypeError(f"{name} has the type {type(method).__name__}, expected {expected_type.__name__}")
        if method.workflow_type != self._task.type:
            raise ValueError(f"{name} belongs to the type {method.workflow_type!r}, not {self._task.type!r}")

    def set_timer(
        self, name: str, due: datetime | timedelta, method: Method[Input, Any], input: Input = NO_INPUT
    ) -> None:
        """Sets or moves the timer with a name. It invokes method at a time, or after a delay."""
        self._check_own_method("method", method, Method)
        delay = due if isinstance(due, timedelta) else items.check_time("due", due) - self.time
        if abs(delay) > items.MAX_DELAY:
            raise ValueError(f"timer {name!r} has the due time {due}; the limit is 100 years from the step's time")
        self._get_open_result().timers.add(
            name=name,
            due_time=self._task.time + delay // _MICROSECOND,
            relative=isinstance(due, timedelta),
            method=method.name,
            input=encode_value("input", input),
        )

    def cancel_timer(self, name: str) -> None:
        self._get_open_result().timers.add(name=name, cancel=True)

    def complete_workflow(self) -> None:
        """Keeps the state, discards the timers, turns pending messages into dead letters, and refuses later changes."""
        self._get_open_result().disposition = worker_pb2.DISPOSITION_COMPLETE

    def delete_workflow(self) -> None:
        """Deletes the state and the timers. A later message creates the workflow again."""
        self._get_open_result().disposition = worker_pb2.DISPOSITION_DELETE


def _make_sink_effect(sink: str, payload: object, business_key: str | None) -> worker_pb2.Effect:
    if not check_string("sink", sink):
        raise ValueError("sink is empty")
    if business_key is not None and not check_string("business_key", business_key):
        raise ValueError("business_key is empty")
    return worker_pb2.Effect(sink=sink, payload=encode_value("payload", payload), business_key=business_key)


def _make_message(method: Method[Any, Any], workflow_id: str, input: object) -> worker_pb2.Effect:
    return worker_pb2.Effect(
        workflow_type=method.workflow_type,
        workflow_id=workflow_id,
        method=method.name,
        payload=encode_value("input", input),
    )
