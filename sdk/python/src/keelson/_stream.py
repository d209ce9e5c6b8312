"""One Attach stream to a node."""

import queue
import time
from collections.abc import Iterator

import grpc

from keelson._channel import Channel
from keelson._clock import read_clock_us
from keelson.errors import RegistrationError
from keelson.v1 import worker_pb2

CHECK_INTERVAL_SECONDS = 0.2
# A node answers a registration at once, and then pings each second.
_RECEIVE_TIMEOUT_SECONDS = 3
# The channel limits a dial itself. A lookup needs 5 s to pass each silent name server.
_CONNECT_TIMEOUT_SECONDS = 60
# While input arrives, a batch is sent at least this often, because the node's ping can be far behind that input.
_KEEP_ALIVE_INTERVAL_SECONDS = 0.2
# A batch has up to this size, or one larger message. That also keeps it within the node's limit of 131,072 fields.
_MAX_BATCH_BYTES = 256 << 10


def _encode_clock() -> bytes:
    return worker_pb2.WorkerBatch(clock_us=read_clock_us()).SerializeToString()


class Stream:
    """It has a connection of its own, so that a new stream never inherits a dead one."""

    def __init__(
        self,
        channel: Channel,
        address: str,
        headers: tuple[tuple[str, str], ...],
        registration: worker_pb2.Registration,
    ) -> None:
        self.address = address
        self.is_open = False
        self.has_stalled = False
        self._ping_timeout_seconds = registration.ping_timeout_ms / 1000
        # Its length is bounded by the node, which limits the unanswered tasks and deliveries of a stream.
        self._outgoing: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
        self._send_time = self._check_time = time.monotonic()
        self._silent_check_count = 0
        self.is_connected = False
        self._close_reason: str | None = None
        self._channel = channel
        attach = self._channel.stream_stream(
            "/keelson.v1.WorkerService/Attach", response_deserializer=worker_pb2.NodeBatch.FromString
        )
        first_batch = worker_pb2.WorkerBatch(registration=registration).SerializeToString()
        self._call = attach(self._generate_batches(first_batch), metadata=headers)

    def send_batch(self, batch: worker_pb2.WorkerBatch) -> None:
        if self._close_reason is None:
            self._send_time = time.monotonic()
            self._outgoing.put(batch.SerializeToString())

    def _generate_batches(self, first_batch: bytes) -> Iterator[bytes]:
        """Joins the queued batches: the concatenation of protobuf messages appends their lists."""
        yield first_batch + _encode_clock()
        # grpcio asks for the next batch once it has written the first.
        self._silent_check_count, self.is_connected = 0, True
        pending = bytearray()
        while (encoded := self._outgoing.get()) is not None:
            if pending and len(pending) + len(encoded) > _MAX_BATCH_BYTES:
                yield bytes(pending) + _encode_clock()
                pending.clear()
            pending += encoded
            if self._outgoing.empty():
                yield bytes(pending) + _encode_clock()
                pending.clear()

    def receive_batches(self) -> Iterator[worker_pb2.NodeBatch]:
        """Raises RegistrationError, grpc.RpcError or ConnectionError when the stream ends."""
        try:
            for batch in self._call:
                if batch.error:
                    raise RegistrationError(batch.error)
                self.is_open, self.is_connected, self._silent_check_count = True, True, 0
                if batch.ping or time.monotonic() - self._send_time >= _KEEP_ALIVE_INTERVAL_SECONDS:
                    self.send_batch(worker_pb2.WorkerBatch())
                yield batch
        except grpc.RpcError:
            if self._close_reason is None:
                raise
        raise ConnectionError(self._close_reason or "the node has closed the stream")

    def check_liveness(self) -> None:
        """Runs every CHECK_INTERVAL_SECONDS. It counts the checks, so a stall of this process closes nothing."""
        self._detect_stall()
        self._silent_check_count += 1
        # grpcio shows no progress within a batch, and handlers can starve the receiving thread.
        timeout_seconds = max(_RECEIVE_TIMEOUT_SECONDS, self._ping_timeout_seconds if self.is_open else 0)
        if not self.is_connected:
            timeout_seconds = _CONNECT_TIMEOUT_SECONDS
        if self._silent_check_count * CHECK_INTERVAL_SECONDS > timeout_seconds:
            self.cancel(f"the node has sent nothing for {timeout_seconds:g} s")

    def _detect_stall(self) -> None:
        now = time.monotonic()
        self.has_stalled |= now - self._check_time >= self._ping_timeout_seconds - 0.1
        self._check_time = now

    def cancel(self, reason: str) -> None:
        """Ends receive_batches from another thread."""
        self._close_reason = self._close_reason or reason
        self._call.cancel()

    def close(self) -> None:
        self._detect_stall()
        self.cancel("the stream was closed")
        self._outgoing.put(None)
        self._channel.close()
