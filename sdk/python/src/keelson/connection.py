"""The settings with which a client or a worker reaches the HTTP ports of the nodes."""

import dataclasses
import re
from collections.abc import Sequence

import grpc

_CHANNEL_OPTIONS = (
    # A batch of tasks can exceed the default of 4 MiB.
    ("grpc.max_receive_message_length", -1),
    # By default, channels share their connections, and with them a backoff that grows to 2 minutes.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
)

CREDENTIAL_CODES = (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED)


@dataclasses.dataclass(frozen=True, kw_only=True)
class Credentials:
    """The PEM contents of the authority, and either a certificate with its key or a bearer token."""

    ca: bytes
    certificate: bytes | None = None
    key: bytes | None = dataclasses.field(default=None, repr=False)
    token: str | None = dataclasses.field(default=None, repr=False)

    def __post_init__(self) -> None:
        if (self.certificate is None) != (self.key is None):
            raise ValueError("certificate and key must be set together")
        if self.token is not None and not re.fullmatch(r"[!-~]+", self.token):
            raise ValueError("token is empty, or has white space or a character outside ASCII")


class Connector:
    """Opens channels. headers belongs on each call."""

    def __init__(self, endpoints: Sequence[str] | None, credentials: Credentials | None, cluster_id: str) -> None:
        if isinstance(endpoints, str):
            raise TypeError(f"endpoints is the string {endpoints!r}, expected a list of HOST:PORT")
        if endpoints is None:
            endpoints = ["127.0.0.1:7411", "127.0.0.1:7413", "127.0.0.1:7415"]
        if not endpoints:
            raise ValueError("endpoints is empty")
        for endpoint in endpoints:
            if not re.fullmatch(r"[^/\s]+:\d+", endpoint):
                raise ValueError(f"endpoint {endpoint!r} is not HOST:PORT")
        if cluster_id and not re.fullmatch(r"(?!0+$)[0-9a-fA-F]{16}", cluster_id):
            raise ValueError(f"cluster_id is {cluster_id!r}, expected the 16 hexadecimal digits of the status")
        self.endpoints = list(endpoints)
        self._credentials = credentials
        self.headers: tuple[tuple[str, str], ...] = (("keelson-cluster-id", cluster_id),) if cluster_id else ()
        if credentials and credentials.token:
            self.headers += (("authorization", f"Bearer {credentials.token}"),)

    def open_channel(self, address: str) -> grpc.Channel:
        # Without the scheme, a host named "unix" would select another resolver.
        target = f"dns:///{address}"
        if self._credentials is None:
            return grpc.insecure_channel(target, _CHANNEL_OPTIONS)
        tls = grpc.ssl_channel_credentials(self._credentials.ca, self._credentials.key, self._credentials.certificate)
        return grpc.secure_channel(target, tls, _CHANNEL_OPTIONS)
