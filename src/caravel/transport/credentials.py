"""Identities and the secrets that prove them."""

import hmac
import os
import re
from collections.abc import Iterator
from typing import Any, Literal

import msgspec

from caravel.protocol.errors import ConfigurationError
from caravel.protocol.limits import MAX_USER_NAME_SIZE
from caravel.protocol.structs import convert_to_exact_str

Role = Literal["node", "admin", "user"]

SECRET_SIZE = 32
CREDENTIAL_ID_LENGTH = 16


class Principal(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An authenticated identity."""

    name: str
    role: Role
    credential_id: str  # The unit of revocation. Empty for a holder of the cluster secret.


# Holders of the cluster secret: every node, and an operator who uses the nodes' cluster file.
NODE_PRINCIPAL = Principal(name="admin", role="node", credential_id="")


class Credentials(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A principal and its secret. For the role "node", `secret` is the cluster secret."""

    principal: Principal
    secret: bytes
    # PEM text of the cluster's certificate authority. Connections use TLS if it is set.
    ca_certificate: str | None = None
    # Path of the PEM file with the nodes' private key and certificate.
    certificate_file: str | None = None

    def __repr__(self) -> str:
        return f"Credentials(principal={self.principal!r})"

    def __rich_repr__(self) -> Iterator[tuple[str, Any]]:  # type: ignore[override]
        yield "principal", self.principal

    @property
    def uses_tls(self) -> bool:
        return self.ca_certificate is not None


def create_node_credentials() -> Credentials:
    """Return the credentials of a new cluster without TLS."""
    return Credentials(NODE_PRINCIPAL, os.urandom(SECRET_SIZE))


def derive_secret(cluster_secret: bytes, principal: Principal) -> bytes:
    """Return the secret of `principal`. It reveals neither `cluster_secret` nor another secret."""
    if principal.role == "node":
        return cluster_secret
    identity = msgspec.msgpack.encode((principal.role, principal.name, principal.credential_id))
    return hmac.digest(cluster_secret, b"derive" + identity, "sha256")


def issue_credentials(
    node_credentials: Credentials,
    name: str,
    role: Literal["admin", "user"] = "user",
    is_for_issuer: bool = False,
) -> Credentials:
    """Return new credentials for the user `name`. With `is_for_issuer`, give them to nobody."""
    require_node_role(node_credentials, "issue credentials")
    if not isinstance(name, str):
        raise ConfigurationError(f"user name={name!r:.80} must be a str")
    credential_id = "" if is_for_issuer else os.urandom(CREDENTIAL_ID_LENGTH // 2).hex()
    principal = Principal(convert_to_exact_str(name), role, credential_id)
    validate_principal(principal)
    secret = derive_secret(node_credentials.secret, principal)
    return Credentials(principal, secret, node_credentials.ca_certificate)


def require_node_role(credentials: Credentials, action: str) -> None:
    if credentials.principal.role != "node":
        raise ConfigurationError(
            f"role={credentials.principal.role!r} cannot {action}; "
            "use the cluster file that `caravel init` or `caravel up` wrote"
        )


def validate_principal(principal: Principal) -> None:
    """Raise `ConfigurationError` unless `principal` fits the handshake's fixed-size fields."""
    name = principal.name
    if not name.isprintable() or not 0 < len(name.encode()) <= MAX_USER_NAME_SIZE:
        raise ConfigurationError(
            f"user name={name!r} must be printable and 1 to {MAX_USER_NAME_SIZE} bytes of UTF-8"
        )
    if not re.fullmatch(f"[0-9a-f]{{0,{CREDENTIAL_ID_LENGTH}}}", principal.credential_id):
        raise ConfigurationError(
            f"credential_id={principal.credential_id!r} must be at most "
            f"{CREDENTIAL_ID_LENGTH} lowercase hexadecimal digits"
        )
