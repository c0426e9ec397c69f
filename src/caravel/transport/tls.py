"""TLS 1.3 contexts. TLS authenticates the node; the handshake then authenticates the caller."""

import contextlib
import functools
import ssl

from caravel.protocol.errors import ConfigurationError
from caravel.transport.credentials import Credentials

# Every node presents this name, so a node can change its address without a new certificate.
NODE_SERVER_NAME = "node.caravel.internal"
_VALIDITY_PERIOD_CODES = (9, 10)  # X509_V_ERR_CERT_NOT_YET_VALID, X509_V_ERR_CERT_HAS_EXPIRED


def get_client_context(credentials: Credentials) -> ssl.SSLContext | None:
    if credentials.ca_certificate is None:
        return None
    return _create_client_context(credentials.ca_certificate)


@functools.lru_cache(maxsize=16)
def _create_client_context(ca_certificate: str) -> ssl.SSLContext:
    context = _configure_context(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    try:
        context.load_verify_locations(cadata=ca_certificate)
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise ConfigurationError(f"ca_certificate is not a PEM certificate: {error}") from None
    return context


def create_server_context(credentials: Credentials) -> ssl.SSLContext | None:
    if not credentials.uses_tls:
        return None
    if credentials.certificate_file is None:
        raise ConfigurationError("a node needs certificate_file when ca_certificate is set")
    context = _configure_context(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
    context.num_tickets = 0  # asyncio clients cannot resume a session.
    try:
        context.load_cert_chain(credentials.certificate_file)
    except OSError as error:
        raise ConfigurationError(
            f"cannot load certificate_file={credentials.certificate_file}: {error}; "
            "copy it from the directory that `caravel init` wrote"
        ) from None
    return context


def verify_node_certificate(credentials: Credentials) -> None:
    """Raise ConfigurationError if users would reject `certificate_file`. Nodes never use it."""
    client_context = get_client_context(credentials)
    if client_context is None or (server_context := create_server_context(credentials)) is None:
        return
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=NODE_SERVER_NAME)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    try:
        for endpoint in (client, server, client):
            with contextlib.suppress(ssl.SSLWantReadError):
                endpoint.do_handshake()
    except ssl.SSLCertVerificationError as error:
        if error.verify_code not in _VALIDITY_PERIOD_CODES:  # A wrong clock must stop no replica.
            raise ConfigurationError(
                f"certificate_file={credentials.certificate_file} does not match ca_certificate "
                f"({error.verify_message}); copy both from the same `caravel init`"
            ) from None


def _configure_context(context: ssl.SSLContext) -> ssl.SSLContext:
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # The default key exchange can cost several times more; see journal/handshake-and-framing.md.
    context.set_ecdh_curve("prime256v1")
    return context
