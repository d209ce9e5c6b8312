"""Runs the attempts of a request on a set of endpoints, until it has a result or its deadline."""

import dataclasses
import queue
import random
import time
from concurrent.futures import Future
from typing import Any

import grpc

from keelson._channel import check_process
from keelson._endpoint import Endpoint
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
PROBE_TIMEOUT_SECONDS = 1.0
# The attempts get this time to report the deadline themselves, with their own message.
DEADLINE_GRACE_SECONDS = 0.1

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


def _read_failure(attempt: Any) -> _Failure:
    if isinstance(attempt, Future):
        return _Failure(Code.UNAVAILABLE, str(attempt.exception()), None)
    outcome = next((value for key, value in attempt.trailing_metadata() or () if key == "keelson-outcome"), None)
    return _Failure(attempt.code(), attempt.details() or "", outcome)


@dataclasses.dataclass(frozen=True, slots=True)
class Request:
    """A request that changes state has a request_id.

    A query has a probe: the path and the body of a small read from the same primary. The primary would run each attempt
    of a query, so a further one starts only after the probe has failed.
    """

    path: str
    body: bytes
    request_id: str | None
    probe: tuple[str, bytes] | None = None


class Invoker:
    """It is thread-safe: a race on its hints costs at most one further attempt."""

    def __init__(self, connector: Connector) -> None:
        self.endpoints = [Endpoint(connector, address) for address in connector.endpoints]
        self.preferred_index = random.randrange(len(self.endpoints))
        self.next_hedge_time = 0.0
        # That of the latest success, or of the latest new connection for lack of one.
        self.progress_time = float("-inf")

    def invoke_method(self, request: Request, timeout_seconds: float) -> bytes:
        check_process()
        if not timeout_seconds > 0:
            raise ValueError(f"timeout_seconds is {timeout_seconds}; it must be positive")
        return _Invocation(self, request, timeout_seconds).run_attempts()

    def close(self) -> None:
        for endpoint in self.endpoints:
            endpoint.close()


class _Invocation:
    def __init__(self, invoker: Invoker, request: Request, timeout_seconds: float) -> None:
        self._invoker = invoker
        self._request = request
        self._request_id = request.request_id
        # The latest probe of each endpoint, with its start time.
        self._probes: dict[int, tuple[Any, float]] = {}
        self._start_time = time.monotonic()
        self._deadline = self._start_time + timeout_seconds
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
                remaining_seconds = max(self._deadline + DEADLINE_GRACE_SECONDS - time.monotonic(), 0)
                try:
                    index = self._finished_indexes.get(timeout=min(wait_seconds, remaining_seconds))
                except queue.Empty:
                    if remaining_seconds <= wait_seconds:
                        self._retire_failing_channel()
                        failure = _Failure(Code.DEADLINE_EXCEEDED, "no endpoint has answered", None)
                        raise self._explain_timeout(failure).make_error(self._request_id, True) from None
                    if self._try_hedge():
                        wait_seconds = hedge_delay_seconds = 2 * hedge_delay_seconds
                    else:
                        wait_seconds = HEDGE_INTERVAL_SECONDS / 4
                    continue
                attempt = self._attempts.pop(index)
                if isinstance(attempt, Future):
                    if attempt.exception() is None:
                        self._start_attempt(index)
                        continue
                elif attempt.code() == Code.OK:
                    self._invoker.preferred_index, self._invoker.progress_time = index, time.monotonic()
                    response: bytes = attempt.result()
                    return response
                self._handle_failure(index, self._explain_timeout(_read_failure(attempt)))
                wait_seconds = HEDGE_INTERVAL_SECONDS / 4 if self._last_index == index else HEDGE_DELAY_SECONDS
        finally:
            for attempt in self._attempts.values():
                attempt.cancel()

    def _explain_timeout(self, failure: _Failure) -> _Failure:
        """The deadline can end an attempt that would have failed like the previous one."""
        if self._failure is None or failure.code != Code.DEADLINE_EXCEEDED:
            return failure
        message = f"{failure.message}; the previous attempt: {self._failure.message:.2400}"
        return dataclasses.replace(failure, message=message)

    def _start_call(self, index: int, path: str, body: bytes, deadline: float) -> Any:
        try:
            return self._invoker.endpoints[index].start_call(path, body, deadline)
        except ValueError:
            # The client is closed. An earlier attempt may have been applied.
            if self._failure is None and not self._attempts:
                raise
            raise _Failure(Code.CANCELLED, "the client is closed", None).make_error(self._request_id, True) from None

    def _start_attempt(self, index: int) -> None:
        attempt = self._start_call(index, self._request.path, self._request.body, self._deadline)
        self._attempts[index], self._last_index, finished_indexes = attempt, index, self._finished_indexes
        attempt.add_done_callback(lambda _: finished_indexes.put(index))

    def _select_next_index(self) -> int:
        """Returns an endpoint without a pending attempt, of which there must be one."""
        index = self._last_index
        while (index := (index + 1) % len(self._invoker.endpoints)) in self._attempts:
            pass
        return index

    def _has_failed_probe(self, index: int, probe: tuple[str, bytes]) -> bool:
        """Starts a probe unless the endpoint has a recent one."""
        if isinstance(self._attempts[index], Future):
            return True
        call, start_time = self._probes.get(index, (None, float("-inf")))
        if call is not None and (not call.done() or (call.code() != Code.OK and _read_failure(call).is_transient())):
            return bool(call.done())
        if (now := time.monotonic()) >= start_time + HEDGE_DELAY_SECONDS:
            self._probes[index] = self._start_call(index, *probe, now + PROBE_TIMEOUT_SECONDS), now
        return False

    def _try_hedge(self) -> bool:
        invoker, now = self._invoker, time.monotonic()
        if len(self._attempts) == len(invoker.endpoints) or now >= self._deadline:
            return False
        probe = self._request.probe
        if probe and not all(self._has_failed_probe(index, probe) for index in self._attempts):
            return False
        # Once another endpoint has answered a call, all calls follow without a limit.
        index = invoker.preferred_index
        if index in self._attempts or self._failure is not None:
            if now < invoker.next_hedge_time:
                return False
            invoker.next_hedge_time, index = now + HEDGE_INTERVAL_SECONDS, self._select_next_index()
        self._start_attempt(index)
        return True

    def _retire_failing_channel(self) -> None:
        """The only endpoint may be a load balancer, whose node for this connection is cut off from the cluster."""
        invoker, now = self._invoker, time.monotonic()
        if len(invoker.endpoints) == 1 and now - max(self._start_time, invoker.progress_time) >= HEDGE_DELAY_SECONDS:
            invoker.progress_time = now
            invoker.endpoints[0].retire_channel()

    def _handle_failure(self, index: int, failure: _Failure) -> None:
        """Raises the request's error, or ensures that an attempt is pending."""
        invoker = self._invoker
        if (failure.is_transient() or failure.code == Code.UNAUTHENTICATED) and index == invoker.preferred_index:
            invoker.preferred_index = (index + 1) % len(invoker.endpoints)
        if failure.is_transient():
            self._retire_failing_channel()
        if failure.code == Code.UNAVAILABLE and failure.outcome is None:
            invoker.endpoints[index].handle_transport_failure()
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
