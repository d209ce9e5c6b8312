"""Runs the attempts of a request on a set of endpoints, until it has a result or its deadline."""

import dataclasses
import queue
import random
import time
from typing import Any

import grpc

from keelson.connection import CREDENTIAL_CODES, Connector
from keelson.errors import ConditionFailedError, HandlerFailedError, KeelsonError, NotFoundError, OutcomeUnknownError

Code = grpc.StatusCode

MIN_BACKOFF_SECONDS = 0.01
MAX_BACKOFF_SECONDS = 0.5
# After this time without an answer, a further attempt may start on another endpoint, and the delay doubles. A node that
# is paused or cut off holds a call until its deadline. The earlier attempts continue, because they may only be slow.
HEDGE_DELAY_SECONDS = 2.0
# The least time between two such attempts of a client, which must not double the load of an overload.
HEDGE_INTERVAL_SECONDS = 1.0
# A node limits the deadline to this.
MAX_ATTEMPT_TIMEOUT_SECONDS = 300.0

_TRANSIENT_CODES = (Code.UNAVAILABLE, Code.DEADLINE_EXCEEDED, Code.CANCELLED)
# With "not-applied", these are the logged result of a request ID, whichever attempt produced it.
_ERRORS_BY_LOGGED_CODE: dict[Any, type[KeelsonError]] = {
    Code.FAILED_PRECONDITION: ConditionFailedError,
    Code.ABORTED: HandlerFailedError,
    Code.NOT_FOUND: NotFoundError,
}


@dataclasses.dataclass(frozen=True)
class _Failure:
    """A failed attempt. outcome is None if the error is one of a proxy or of the transport."""

    code: grpc.StatusCode
    message: str
    outcome: str | None

    def is_transient(self) -> bool:
        return self.code in _TRANSIENT_CODES if self.outcome else self.code not in CREDENTIAL_CODES

    def make_error(self, request_id: str | None, has_other_attempts: bool) -> KeelsonError:
        is_refusal = self.outcome is not None and self.code not in _TRANSIENT_CODES
        # Only a logged result also describes the other attempts.
        is_final = self.outcome == "not-applied" and (not has_other_attempts or self.code in _ERRORS_BY_LOGGED_CODE)
        if request_id is None or (is_refusal and is_final):
            error_type = _ERRORS_BY_LOGGED_CODE.get(self.code, KeelsonError) if self.outcome else KeelsonError
            return error_type(self.code, self.message)
        keeps_code = self.code == Code.DEADLINE_EXCEEDED or (
            is_refusal and (self.code == Code.ALREADY_EXISTS or not has_other_attempts)
        )
        return OutcomeUnknownError(self.code if keeps_code else Code.UNAVAILABLE, self.message, request_id)


def _read_failure(attempt: Any, previous: _Failure | None) -> _Failure:
    outcome = next((value for key, value in attempt.trailing_metadata() or () if key == "keelson-outcome"), None)
    message = attempt.details() or ""
    # The deadline can end an attempt that would have failed like the previous one.
    if previous and attempt.code() == Code.DEADLINE_EXCEEDED:
        message += f"; the previous attempt: {previous.message:.2400}"
    return _Failure(attempt.code(), message, outcome)


class Invoker:
    """It is thread-safe: a race on its two hints costs at most one further attempt."""

    def __init__(self, connector: Connector) -> None:
        self.headers = connector.headers
        self.channels = [connector.open_channel(endpoint) for endpoint in connector.endpoints]
        self.preferred_index = random.randrange(len(self.channels))
        self.next_hedge_time = 0.0
        self._stubs: dict[tuple[int, str], Any] = {}

    def invoke_method(self, path: str, request: bytes, timeout_seconds: float, request_id: str | None) -> bytes:
        """A request that changes state has a request_id."""
        if not timeout_seconds > 0:
            raise ValueError(f"timeout_seconds is {timeout_seconds}; it must be positive")
        return _Invocation(self, path, request, timeout_seconds, request_id).run_attempts()

    def get_stub(self, endpoint_index: int, path: str) -> Any:
        stub = self._stubs.get((endpoint_index, path))
        if stub is None:
            stub = self._stubs[endpoint_index, path] = self.channels[endpoint_index].unary_unary(path)
        return stub

    def close(self) -> None:
        for channel in self.channels:
            channel.close()


class _Invocation:
    def __init__(
        self, invoker: Invoker, path: str, request: bytes, timeout_seconds: float, request_id: str | None
    ) -> None:
        self._invoker = invoker
        self._path = path
        self._request = request
        self._request_id = request_id
        self._deadline = time.monotonic() + timeout_seconds
        self._attempts: dict[int, Any] = {}
        self._finished_indexes: queue.SimpleQueue[int] = queue.SimpleQueue()
        self._last_index = invoker.preferred_index
        self._failure: _Failure | None = None
        self._backoff_seconds = MIN_BACKOFF_SECONDS

    def run_attempts(self) -> bytes:
        try:
            self._start_attempt(self._last_index)
            hedge_delay_seconds = wait_seconds = HEDGE_DELAY_SECONDS
            while True:
                try:
                    index = self._finished_indexes.get(timeout=wait_seconds)
                except queue.Empty:
                    if self._try_hedge():
                        wait_seconds = hedge_delay_seconds = 2 * hedge_delay_seconds
                    else:
                        wait_seconds = HEDGE_INTERVAL_SECONDS / 4
                    continue
                attempt = self._attempts.pop(index)
                if attempt.code() == Code.OK:
                    self._invoker.preferred_index = index
                    response: bytes = attempt.result()
                    return response
                self._handle_failure(index, _read_failure(attempt, self._failure))
                wait_seconds = HEDGE_INTERVAL_SECONDS / 4 if self._last_index == index else HEDGE_DELAY_SECONDS
        finally:
            for attempt in self._attempts.values():
                attempt.cancel()

    def _start_attempt(self, index: int) -> None:
        timeout_seconds = min(self._deadline - time.monotonic(), MAX_ATTEMPT_TIMEOUT_SECONDS)
        stub, finished_indexes = self._invoker.get_stub(index, self._path), self._finished_indexes
        try:
            attempt = stub.future(self._request, timeout=timeout_seconds, metadata=self._invoker.headers or None)
        except ValueError:
            # It is how grpcio reports a closed channel. An earlier attempt may have been applied.
            if self._failure is None and not self._attempts:
                raise
            raise _Failure(Code.CANCELLED, "the client is closed", None).make_error(self._request_id, True) from None
        self._attempts[index], self._last_index = attempt, index
        attempt.add_done_callback(lambda _: finished_indexes.put(index))

    def _select_next_index(self) -> int:
        """Returns an endpoint without a pending attempt, of which there must be one."""
        index = self._last_index
        while (index := (index + 1) % len(self._invoker.channels)) in self._attempts:
            pass
        return index

    def _try_hedge(self) -> bool:
        invoker, now = self._invoker, time.monotonic()
        if len(self._attempts) == len(invoker.channels) or now >= self._deadline:
            return False
        # Once another endpoint has answered a call, all calls follow without a limit.
        index = invoker.preferred_index
        if index in self._attempts or self._failure is not None:
            if now < invoker.next_hedge_time:
                return False
            invoker.next_hedge_time, index = now + HEDGE_INTERVAL_SECONDS, self._select_next_index()
        self._start_attempt(index)
        return True

    def _handle_failure(self, index: int, failure: _Failure) -> None:
        """Raises the request's error, or ensures that an attempt is pending."""
        invoker = self._invoker
        if (failure.is_transient() or failure.code == Code.UNAUTHENTICATED) and index == invoker.preferred_index:
            invoker.preferred_index = (index + 1) % len(invoker.channels)
        has_other_attempts = self._failure is not None or bool(self._attempts)
        is_retryable = (
            failure.is_transient()
            or (has_other_attempts and failure.code == Code.RESOURCE_EXHAUSTED)
            or (bool(self._attempts) and failure.code in CREDENTIAL_CODES)
        )
        delay_seconds = self._backoff_seconds * random.uniform(0.5, 1)
        if not is_retryable or (not self._attempts and time.monotonic() + delay_seconds >= self._deadline):
            raise failure.make_error(self._request_id, has_other_attempts)
        self._failure, self._backoff_seconds = failure, min(2 * self._backoff_seconds, MAX_BACKOFF_SECONDS)
        if not self._attempts:
            time.sleep(delay_seconds)
            self._start_attempt(self._select_next_index())
