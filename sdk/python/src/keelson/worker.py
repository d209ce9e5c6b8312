"""The worker, which finds its nodes and keeps a stream to each."""

import contextlib
import itertools
import random
import secrets
import socket
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import grpc

from keelson._channel import check_process
from keelson._concurrency import logger, require_free_threads
from keelson._executor import Executor, Registry
from keelson._signature import read_type_argument
from keelson._stream import CHECK_INTERVAL_SECONDS, Stream
from keelson.connection import CREDENTIAL_CODES, Connector, Credentials
from keelson.errors import RegistrationError
from keelson.sink import Sink, Subscription
from keelson.v1 import worker_pb2
from keelson.workflow import WorkflowType

_RECONNECT_DELAY_SECONDS = 0.25
_STREAM_ERRORS = (grpc.RpcError, ConnectionError, RegistrationError, RuntimeError)
_STREAM_THREAD_COUNT = 4


class Worker:
    """Runs workflow handlers, sinks and subscriptions, each call of them on a thread of its own.

    Args:
        endpoints: HOST:PORT of the HTTP port of one or more nodes. The default is the cluster of `keelson dev`.
        name: Unique among the running workers. The default is the host name with a random suffix.
        tables: The tables to serve. The default is all that the credential allows.
        drain_timeout_seconds: Handlers that still run this long after stop are fenced.
        stall_timeout_seconds: The process may stall this long, as when a handler holds the GIL, and keep its streams.
            The work of a worker whose machine fails waits as long. From 0.7 to 60.
        cluster_id: The ID that `keelson status` shows. A node of another cluster then refuses the worker.
    """

    def __init__(
        self,
        endpoints: Sequence[str] | None = None,
        *,
        workflow_types: Sequence[WorkflowType[Any]] = (),
        sinks: Mapping[str, Sink] | None = None,
        subscriptions: Mapping[str, Subscription] | None = None,
        name: str | None = None,
        tables: Sequence[str] = (),
        drain_timeout_seconds: float = 10.0,
        stall_timeout_seconds: float = 10.0,
        credentials: Credentials | None = None,
        cluster_id: str = "",
    ) -> None:
        if not 0.7 <= stall_timeout_seconds <= 60:
            raise ValueError(f"stall_timeout_seconds is {stall_timeout_seconds}; it must be from 0.7 to 60")
        if isinstance(tables, str):
            raise TypeError(f"tables is the string {tables!r}, expected a list")
        self._connector = Connector(endpoints, credentials, cluster_id)
        self._drain_timeout_seconds = drain_timeout_seconds
        self._registry = Registry(
            {workflow_type.name: workflow_type for workflow_type in workflow_types},
            {name: (sink, read_type_argument(sink, 0)) for name, sink in (sinks or {}).items()},
            dict(subscriptions or {}),
        )
        if len(self._registry.workflow_types) < len(workflow_types):
            raise ValueError("two workflow types have the same name")
        self._registration = worker_pb2.Registration(
            worker_name=name or f"{socket.gethostname():.64}-{secrets.token_hex(4)}",
            tables=tables,
            types=[workflow_type._description for workflow_type in workflow_types],
            sinks=self._registry.sinks,
            subscriptions=self._registry.subscriptions,
            supports_concurrency_limits=True,
            ping_timeout_ms=round(stall_timeout_seconds * 1000),
        )
        for description in self._registration.types:
            description.resident_table = tables[0] if tables else ""
        # These are plain attributes, because a signal handler must not wait for a lock.
        self._is_stopping = False
        self._refusal: RegistrationError | None = None
        self._lock = threading.Lock()
        self._assigned_addresses: set[str] = set()
        # The nodes that have a reconnection loop.
        self._attached_addresses: set[str] = set()
        self._streams: set[Stream] = set()
        self._last_warnings: dict[str, str] = {}

    def stop(self) -> None:
        """Makes run drain and return. A signal handler or any thread may call it."""
        self._is_stopping = True

    def run(self) -> None:
        """Serves until stop or KeyboardInterrupt, and drains. It raises RegistrationError if the cluster refuses."""
        check_process()
        threading.Thread(target=self._discover_repeatedly, name="keelson-discovery", daemon=True).start()
        try:
            while not self._is_stopping:
                self._check_streams()
        finally:
            self._drain_streams()
        if self._refusal:
            raise self._refusal

    def _list_streams(self) -> list[Stream]:
        with self._lock:
            return list(self._streams)

    def _check_streams(self) -> None:
        time.sleep(CHECK_INTERVAL_SECONDS)
        for stream in self._list_streams():
            stream.check_liveness()

    def _drain_streams(self) -> None:
        self._is_stopping = True
        try:
            for stream in self._list_streams():
                stream.send_batch(worker_pb2.WorkerBatch(drain=True))
                if not stream.is_connected:
                    stream.cancel("the worker is stopping")
            deadline = time.monotonic() + (0 if self._refusal else self._drain_timeout_seconds)
            while (self._list_streams() or self._registry.runs) and time.monotonic() < deadline:
                self._check_streams()
        finally:
            for stream in self._list_streams():
                stream.cancel("the drain has exceeded its timeout")

    @contextlib.contextmanager
    def _open_stream(self, address: str, additions: worker_pb2.Registration) -> Iterator[Stream]:
        registration = worker_pb2.Registration()
        registration.CopyFrom(self._registration)
        registration.MergeFrom(additions)
        # If grpcio cannot start the threads of a call, the finalizer of its channel waits for ever.
        require_free_threads(_STREAM_THREAD_COUNT)
        trusted_bundle = self._connector.fetch_trusted_bundle(address)
        with self._lock:
            if self._is_stopping:
                raise ConnectionError("the worker is stopping")
            channel = self._connector.create_channel(address, trusted_bundle)
            stream = Stream(channel, address, self._connector.headers, registration)
            self._streams.add(stream)
        try:
            yield stream
        finally:
            stream.close()
            with self._lock:
                self._streams.remove(stream)

    def _discover_repeatedly(self) -> None:
        endpoints = random.sample(self._connector.endpoints, len(self._connector.endpoints))
        remaining_endpoints = itertools.cycle(endpoints)
        # The errors of consecutive discoveries. One node's refusal of the credential can come from its own files.
        errors: list[Exception] = []
        while not self._is_stopping:
            is_connected = any(stream.is_open for stream in self._list_streams())
            error = None if is_connected else self._discover_nodes(next(remaining_endpoints))
            errors = [*errors, error][-len(endpoints) :] if error else []
            for failure in errors if len(errors) == len(endpoints) else ():
                if isinstance(failure, grpc.RpcError) and failure.code() in CREDENTIAL_CODES:
                    self._refuse(RegistrationError(failure.details()))
            _wait_before_reconnect()

    def _discover_nodes(self, endpoint: str) -> Exception | None:
        """Returns the error of a failed discovery."""
        try:
            with self._open_stream(endpoint, worker_pb2.Registration(discover=True)) as stream:
                self._apply_topology(next(stream.receive_batches()))
        except _STREAM_ERRORS as error:
            self._handle_failure(endpoint, error)
            return error
        return None

    def _apply_topology(self, batch: worker_pb2.NodeBatch) -> None:
        with self._lock:
            if batch.HasField("assignment"):
                assigned_addresses = {node.http_address for node in batch.assignment.nodes}
                for stream in self._streams:
                    if stream.address in self._assigned_addresses - assigned_addresses:
                        stream.send_batch(worker_pb2.WorkerBatch(drain=True))
                self._assigned_addresses = assigned_addresses
            addresses = {node.http_address for node in (*batch.assignment.nodes, *batch.invitations)}
            for address in addresses - self._attached_addresses:
                name = f"keelson-stream-{address}"
                threading.Thread(target=self._attach_repeatedly, args=(address,), name=name, daemon=True).start()
                self._attached_addresses.add(address)

    def _attach_repeatedly(self, address: str) -> None:
        report = worker_pb2.Registration()
        while True:
            report = self._serve_stream(address, report)
            _wait_before_reconnect()
            with self._lock:
                if self._is_stopping or address not in self._assigned_addresses:
                    self._attached_addresses.remove(address)
                    return

    def _serve_stream(self, address: str, report: worker_pb2.Registration) -> worker_pb2.Registration:
        """report has what the registration says about the previous stream. It returns that for the next one."""
        stream, retired_count = None, 0
        try:
            with self._open_stream(address, report) as stream:
                executor = Executor(stream.send_batch, self._registry)
                try:
                    for batch in stream.receive_batches():
                        self._last_warnings.pop(address, None)
                        executor.handle_batch(batch)
                        if batch.HasField("assignment") or batch.invitations:
                            self._apply_topology(batch)
                        if batch.drained:
                            break
                finally:
                    # The node must not see the results of cancelled tasks as their failures.
                    stream.cancel("the stream has ended")
                    retired_count = executor.cancel_all()
        except Exception as error:
            self._handle_failure(address, error)
        if stream is None or not stream.is_open:
            return report
        return worker_pb2.Registration(retired_task_count=retired_count, follows_link_failure=not stream.has_stalled)

    def _refuse(self, refusal: RegistrationError) -> None:
        self._refusal, self._is_stopping = refusal, True

    def _handle_failure(self, address: str, error: Exception) -> None:
        if isinstance(error, RegistrationError):
            self._refuse(error)
            return
        warning = error.details() if isinstance(error, grpc.RpcError) else str(error)
        if self._last_warnings.get(address) != warning and not self._is_stopping:
            logger.warning("the stream to %s has ended: %s", address, warning)
        self._last_warnings[address] = warning


def _wait_before_reconnect() -> None:
    time.sleep(_RECONNECT_DELAY_SECONDS * random.uniform(0.75, 1.25))
