"""The definition of a workflow type."""

import dataclasses
import enum
import threading
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Any, Generic, Protocol, TypeVar, overload

from keelson._codec import StoredState, check_empty_input, check_output, decode_value
from keelson._converters import is_raw
from keelson._signature import check_function, check_result, read_signature, read_type_argument
from keelson.items import check_string
from keelson.method import Input, Method, Output, ReplyMethod
from keelson.step import State, Step, convert_to_milliseconds
from keelson.v1 import worker_pb2, workflow_pb2

Result = TypeVar("Result")


class ReplyStatus(enum.Enum):
    OK = workflow_pb2.REPLY_STATUS_OK
    FAILED = workflow_pb2.REPLY_STATUS_FAILED
    """The sink has raised PermanentError, the receiving handler has failed, or the receiving workflow has ended."""
    TIMED_OUT = workflow_pb2.REPLY_STATUS_TIMED_OUT
    """The outcome is unknown: an attempt that started before the timeout may have succeeded, or may still succeed."""


@dataclasses.dataclass(frozen=True, slots=True, kw_only=True)
class Reply(Generic[Output]):
    """The end of a request. output is None unless status is OK.

    pending_count is the number of the workflow's other open requests. A request to a sink has sink and
    idempotency_key, and one to a workflow has workflow_type and workflow_id.
    """

    name: str
    status: ReplyStatus
    output: Output | None
    error: str
    pending_count: int
    sink: str
    idempotency_key: str
    workflow_type: str
    workflow_id: str


class Resident(Protocol[State]):
    """What the run function of a resident workflow can do."""

    @property
    def workflow_id(self) -> str: ...

    @property
    def activation_number(self) -> int:
        """An outside system can use it as a fencing token."""

    @property
    def cancelled(self) -> threading.Event:
        """Is set when the activation is fenced or the worker stops. The run function must then return."""

    def commit_step(self, handler: Callable[[Step[State]], Result]) -> Result:
        """Runs handler as one step, possibly more than once, and returns the result of the run that committed."""


class WorkflowType(Generic[State]):
    """A workflow type. Add all its handlers before a Worker gets it.

    Args:
        state_type: Usually a dataclass. state_type() is the state of a new workflow.
        handler_timeout: The node fences a handler after this time.
        max_attempts: The node parks a workflow after this many consecutive failures of a message or a timer.
    """

    def __init__(
        self,
        name: str,
        state_type: type[State],
        *,
        handler_timeout: timedelta = timedelta(seconds=30),
        max_attempts: int = 10,
    ) -> None:
        StoredState(b"", state_type)
        self.name = check_string("name", name)
        self.state_type = state_type
        self.run_function: Callable[[Resident[State]], object] | None = None
        self._handlers: dict[str, Callable[[Step[State], worker_pb2.Task], object]] = {}
        self._reply_methods: set[str] = set()
        timeout_ms = convert_to_milliseconds("handler_timeout", handler_timeout)
        if not (0 < timeout_ms < 2**32 and 0 < max_attempts < 2**32):
            raise ValueError(
                f"handler_timeout is {handler_timeout} and max_attempts {max_attempts}; "
                "both must be positive, and the limit of the timeout is 49 days"
            )
        self._description = worker_pb2.WorkflowType(name=name, handler_timeout_ms=timeout_ms, max_attempts=max_attempts)

    @overload
    def handle(
        self, handler: Callable[[Step[State], Input], Output], *, name: str | None = None
    ) -> Method[Input, Output]: ...

    @overload
    def handle(self, handler: Callable[[Step[State]], Output], *, name: str | None = None) -> Method[None, Output]: ...

    def handle(self, handler: Callable[..., Any], *, name: str | None = None) -> Method[Any, Any]:
        """A decorator that adds a method. The name of the function is the method's, and its annotations decode inputs.

        A handler may run more than once, and only one run commits: act on the outside through Step.emit. If it raises
        an exception, the step changes nothing.
        """
        signature = read_signature(handler)
        if len(signature.parameters) not in (1, 2):
            raise TypeError(f"{handler!r} has {len(signature.parameters)} parameters, expected a step and one input")
        inputs = list(signature.parameters.values())[1:]
        for parameter in inputs:
            if is_raw(parameter.annotation) and parameter.default not in (parameter.empty, b""):
                raise TypeError(f"the default of {parameter.name} in {handler!r} would replace an input of no bytes")

        def run_handler(step: Step[State], task: worker_pb2.Task) -> object:
            arguments = []
            if not inputs:
                check_empty_input(task.input)
            elif task.input or inputs[0].default is inputs[0].empty:
                arguments.append(decode_value("input", task.input, inputs[0].annotation))
            return check_output(handler(step, *arguments), signature.return_annotation)

        method: Method[Any, Any] = Method(self.name, name or handler.__name__, signature.return_annotation)
        self._add_handler(method.name, run_handler)
        return method

    def handle_reply(
        self, handler: Callable[[Step[State], Reply[Output]], object], *, name: str | None = None
    ) -> ReplyMethod[Output]:
        """A decorator that adds a method for Step.request_sink and Step.request_workflow."""
        output_type = read_type_argument(handler, 1)

        def run_handler(step: Step[State], task: worker_pb2.Task) -> object:
            check_result(handler(step, _decode_reply(task, output_type)))
            return None

        method: ReplyMethod[Output] = ReplyMethod(self.name, name or handler.__name__)
        self._add_handler(method.name, run_handler)
        self._reply_methods.add(method.name)
        return method

    def set_run(self, function: Callable[[Resident[State]], object], *, singleton_ids: Sequence[str] = ()) -> None:
        """Makes the type resident: function runs for each of its workflows, which completes when the function returns.

        The cluster creates the workflows singleton_ids unless they exist, in the first of the worker's tables.
        """
        check_function(function)
        if isinstance(singleton_ids, str):
            raise TypeError(f"singleton_ids is the string {singleton_ids!r}, expected a list")
        self.run_function = function
        self._description.resident = True
        self._description.resident_ids[:] = singleton_ids

    def _add_handler(self, name: str, handler: Callable[[Step[State], worker_pb2.Task], object]) -> None:
        if name in self._handlers:
            raise ValueError(f"method {name!r} of type {self.name!r} already has a handler")
        self._handlers[name] = handler
        self._description.methods.append(name)

    def _find_handler(self, task: worker_pb2.Task) -> Callable[[Step[State]], object]:
        handler = self._handlers.get(task.method)
        if handler is None:
            raise LookupError(f"workflow type {self.name!r} has no method {task.method!r}")
        if task.method in self._reply_methods and not task.HasField("reply"):
            raise TypeError(f"method {task.method!r} handles only replies")
        if task.method not in self._reply_methods and task.HasField("reply"):
            raise TypeError(f"method {task.method!r} handles no replies")
        return lambda step: handler(step, task)


def _decode_reply(task: worker_pb2.Task, output_type: Any) -> Reply[Any]:
    reply, status = task.reply, ReplyStatus(task.reply.status)
    has_output = status is ReplyStatus.OK and output_type is not type(None)
    return Reply(
        name=reply.name,
        status=status,
        output=decode_value("output", task.input, output_type, ignores_unknown_fields=True) if has_output else None,
        error=reply.error,
        pending_count=reply.pending_count,
        sink=reply.sink,
        idempotency_key=reply.idempotency_key,
        workflow_type=reply.workflow_type,
        workflow_id=reply.workflow_id,
    )
