"""The exceptions of the client and the worker."""

import grpc


class KeelsonError(Exception):
    """A failed request. Unless it is an OutcomeUnknownError, the request has applied nothing."""

    def __init__(self, code: grpc.StatusCode, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code.name.lower()}: {self.message}"


class ConditionFailedError(KeelsonError):
    """A condition did not hold, an increment met an item that is no counter, or the workflow has ended."""


class HandlerFailedError(KeelsonError):
    """The workflow's handler has raised an exception or exceeded its timeout."""


class NotFoundError(KeelsonError):
    """The table or the workflow does not exist."""


class OutcomeUnknownError(KeelsonError):
    """The request may or may not have been applied. Repeating it with request_id is safe.

    With the code ALREADY_EXISTS it was applied, and its reply has been purged or cannot be decoded.
    """

    def __init__(self, code: grpc.StatusCode, message: str, request_id: str) -> None:
        super().__init__(code, message)
        self.args = (code, message, request_id)
        self.request_id = request_id

    def __str__(self) -> str:
        if self.code == grpc.StatusCode.ALREADY_EXISTS:
            return f"request {self.request_id} was applied: {self.message}"
        return f"the outcome of request {self.request_id} is unknown: {super().__str__()}"


class FencedError(Exception):
    """The activation has ended. A step that was in progress may or may not have committed."""


class StepRefusedError(Exception):
    """The node has refused an item read, or a step of a resident workflow."""


class RegistrationError(Exception):
    """The cluster refuses the worker's registration or its credential."""


class PermanentError(Exception):
    """A sink raises it to fail a request without a retry. An effect that is no request is retried anyway."""
