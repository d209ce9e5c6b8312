"""Finds the certificates with the role "node" behind an address.

grpcio shows no server certificate. A channel therefore trusts only those that a handshake of this module has checked.
"""

import contextlib
import socket
import ssl
from typing import Any

HANDSHAKE_TIMEOUT_SECONDS = 3
_MAX_CERTIFICATE_COUNT = 256


class NodeCertificates:
    """Those of one address, which has several if it is a load balancer's."""

    def __init__(self, address: str, ca: bytes) -> None:
        host, _, port = address.rpartition(":")
        self._host, self._port = host.strip("[]"), int(port)
        self._ca = ca
        self._certificates: tuple[str, ...] = ()

    def fetch_bundle(self) -> bytes:
        """Returns the PEM contents of these and earlier handshakes. Raises ConnectionError if no node answers."""
        try:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
            context.load_verify_locations(cadata=self._ca.decode("ascii", "ignore"))
            context.set_alpn_protocols(["h2"])
            found = self._sample_certificates(context)
        except (OSError, ValueError) as error:
            raise ConnectionError(f"no node answers at {self._host}:{self._port}: {error}") from error
        self._certificates = tuple(dict.fromkeys([*self._certificates, *found]))[-_MAX_CERTIFICATE_COUNT:]
        return "".join(self._certificates).encode()

    def _sample_certificates(self, context: ssl.SSLContext) -> list[str]:
        # One of the host's addresses suffices, because a channel passes those whose handshake fails.
        *earlier_addresses, last_address = socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM)
        for address in earlier_addresses:
            with contextlib.suppress(OSError):
                return self._sample_address(context, address[4])
        return self._sample_address(context, last_address[4])

    def _sample_address(self, context: ssl.SSLContext, address: Any) -> list[str]:
        """Connects until a certificate repeats, because the channel's connection may reach any node of a rotation."""
        found = [self._fetch_certificate(context, address)]
        with contextlib.suppress(OSError):
            while len(found) < _MAX_CERTIFICATE_COUNT:
                if (certificate := self._fetch_certificate(context, address)) in found:
                    break
                found.append(certificate)
        return found

    def _fetch_certificate(self, context: ssl.SSLContext, address: Any) -> str:
        with (
            socket.create_connection(address[:2], HANDSHAKE_TIMEOUT_SECONDS) as connection,
            context.wrap_socket(connection, server_hostname=self._host) as secured,
        ):
            fields: Any = secured.getpeercert()
            subject = [attribute for name in fields["subject"] for attribute in name]
            if ("organizationalUnitName", "node") not in subject:
                raise ConnectionError(f'server certificate {dict(subject).get("commonName")!r} lacks the role "node"')
            return ssl.DER_cert_to_PEM_cert(secured.getpeercert(binary_form=True) or b"")
