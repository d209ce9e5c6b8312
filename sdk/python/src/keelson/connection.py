"""The settings with which a client or a worker reaches the HTTP ports of the nodes."""

import dataclasses
import re
from collections.abc import Sequence

import grpc

from keelson._certificates import NodeCertificates
from keelson._channel import Channel

CREDENTIAL_CODES = (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED)


@dataclasses.dataclass(frozen=True, kw_only=True)
class Credentials:
    """The PEM contents of the authority, and either a certificate with its key or a bearer token.

    The server's certificate needs the role "node". Clear checks_role for a proxy that terminates TLS.
    """

    ca: bytes
    certificate: bytes | None = None
    key: bytes | None = dataclasses.field(default=None, repr=False)
    token: str | None = dataclasses.field(default=None, repr=False)
    checks_role: bool = True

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
        self.checks_role = credentials is not None and credentials.checks_role
        self._certificates: dict[str, NodeCertificates] = {}
        self.headers: tuple[tuple[str, str], ...] = (("keelson-cluster-id", cluster_id),) if cluster_id else ()
        if credentials and credentials.token:
            self.headers += (("authorization", f"Bearer {credentials.token}"),)

    def fetch_trusted_bundle(self, address: str) -> bytes | None:
        """Returns the certificates that replace the authority's. It blocks, and raises ConnectionError."""
        if not (self._credentials and self.checks_role):
            return None
        return self._certificates.setdefault(address, NodeCertificates(address, self._credentials.ca)).fetch_bundle()

    def create_channel(self, address: str, trusted_bundle: bytes | None, *, has_keepalive: bool = False) -> Channel:
        credentials, tls = self._credentials, None
        if credentials:
            roots = trusted_bundle or credentials.ca
            tls = grpc.ssl_channel_credentials(roots, credentials.key, credentials.certificate)
        return Channel(address, tls, has_keepalive)
