"""A gRPC channel, which refuses to block in a forked process."""

import os
import weakref
from typing import Any

import grpc

from keelson._certificates import HANDSHAKE_TIMEOUT_SECONDS

_OPTIONS = (
    # A batch of tasks can exceed the default of 4 MiB.
    ("grpc.max_receive_message_length", -1),
    # By default, channels share their connections, and with them a backoff that grows to 2 minutes.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Despite its name, it is the timeout of a dial with its handshakes. It excludes the lookup.
    ("grpc.min_reconnect_backoff_ms", HANDSHAKE_TIMEOUT_SECONDS * 1000),
)
# While a call is pending, these close a connection whose server has gone silent, as behind a load balancer.
_KEEPALIVE_OPTIONS = (
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.http2.ping_timeout_ms", 5000),
    ("grpc.http2.max_pings_without_data", 0),
    # The timeout also applies to a ping that sizes the window, whose answer waits behind a download. So the window is
    # fixed, and only a connection that receives nothing sends pings.
    ("grpc.http2.bdp_probe", 0),
)

_open_channels: "weakref.WeakSet[Channel]" = weakref.WeakSet()
# The finalizer of a channel would block in a forked process.
_inherited_channels: "list[Channel]" = []

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=lambda: _inherited_channels.extend(_open_channels))


def check_process() -> None:
    """A child inherits the core of grpcio without its threads, so no call would ever end."""
    if _inherited_channels and os.environ.get("GRPC_ENABLE_FORK_SUPPORT", "").lower() not in ("1", "true"):
        raise RuntimeError(
            "this process was forked while its parent had a connected Client or Worker, so grpcio cannot run in it; "
            'close them before the fork, or use the start method "spawn" or "forkserver"'
        )


class Channel:
    def __init__(self, address: str, tls: grpc.ChannelCredentials | None, has_keepalive: bool) -> None:
        # Without the scheme, a host named "unix" would select another resolver.
        target, options = f"dns:///{address}", _OPTIONS + (_KEEPALIVE_OPTIONS if has_keepalive else ())
        self._channel = grpc.secure_channel(target, tls, options) if tls else grpc.insecure_channel(target, options)
        self.stream_stream = self._channel.stream_stream
        self._stubs: dict[str, Any] = {}
        _open_channels.add(self)

    def get_stub(self, path: str) -> Any:
        stub = self._stubs.get(path)
        if stub is None:
            stub = self._stubs[path] = self._channel.unary_unary(path)
        return stub

    def close(self) -> None:
        if self not in _inherited_channels:
            self._channel.close()
            _open_channels.discard(self)
