"""A client's channel to one address."""

import threading
import time
from concurrent.futures import Future
from typing import Any

from keelson._channel import Channel
from keelson.connection import Connector

_CERTIFICATE_CHECK_INTERVAL_SECONDS = 0.25
# A node limits the deadline to this.
_MAX_ATTEMPT_TIMEOUT_SECONDS = 300.0


class Endpoint:
    """It connects on first use, so a client that a process has not used survives a fork. It is thread-safe."""

    def __init__(self, connector: Connector, address: str) -> None:
        self._connector = connector
        self._address = address
        self._lock = threading.Lock()
        self._channel: Channel | None = None
        self._trusted_bundle: bytes | None = None
        self._is_closed = False
        # The running or the latest search for the certificates of nodes.
        self._check: Future[None] | None = None
        self._next_check_time = 0.0
        # The latest deadline of a call, and the earlier channels with theirs.
        self._last_deadline = 0.0
        self._retired_channels: dict[Channel, float] = {}

    def start_call(self, path: str, request: bytes, deadline: float) -> Any:
        """Returns a call of grpcio, or a Future after which to try again. Raises ValueError after close."""
        with self._lock:
            if self._is_closed:
                raise ValueError("the client is closed")
            if self._channel is None:
                if self._connector.checks_role and self._trusted_bundle is None:
                    return self._start_check()
                self._channel = self._connector.create_channel(self._address, self._trusted_bundle, has_keepalive=True)
            channel, now = self._channel, time.monotonic()
            timeout_seconds = min(deadline - now, _MAX_ATTEMPT_TIMEOUT_SECONDS)
            self._last_deadline = max(self._last_deadline, now + timeout_seconds)
        try:
            stub = channel.get_stub(path)
            return stub.future(request, timeout=timeout_seconds, metadata=self._connector.headers or None)
        except ValueError:
            # It is how grpcio reports a closed channel.
            if channel is self._channel:
                raise
        return self.start_call(path, request, deadline)

    def handle_transport_failure(self) -> None:
        """The address may have a new certificate."""
        with self._lock:
            if self._connector.checks_role and not self._is_closed:
                self._start_check()

    def _start_check(self) -> Future[None]:
        if self._check is None or (self._check.done() and time.monotonic() >= self._next_check_time):
            self._check = Future()
            self._check.set_running_or_notify_cancel()  # Its waiters share it, so none may cancel it.
            self._next_check_time = time.monotonic() + _CERTIFICATE_CHECK_INTERVAL_SECONDS
            threading.Thread(target=self._run_check, args=(self._check,), name="keelson-tls", daemon=True).start()
        return self._check

    def _run_check(self, check: Future[None]) -> None:
        try:
            bundle = self._connector.fetch_trusted_bundle(self._address)
            if bundle != self._trusted_bundle:
                self._trusted_bundle = bundle
                self.retire_channel()
        except Exception as error:
            check.set_exception(error)
        else:
            check.set_result(None)

    def retire_channel(self) -> None:
        """Later calls connect again. The pending ones continue."""
        with self._lock:
            if self._channel:
                self._retired_channels[self._channel], self._channel = self._last_deadline, None
            now = float("inf") if self._is_closed else time.monotonic()
            unused_channels = [channel for channel, deadline in self._retired_channels.items() if deadline < now]
            for channel in unused_channels:
                del self._retired_channels[channel]
        for channel in unused_channels:
            channel.close()

    def close(self) -> None:
        self._is_closed = True
        self.retire_channel()
