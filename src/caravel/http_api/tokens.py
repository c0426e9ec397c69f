"""A bearer token is an issued credential. Only the store verifies it, and knows its revocation."""

import base64

import msgspec

from caravel.protocol.errors import AuthenticationError, ConfigurationError
from caravel.transport.credentials import SECRET_SIZE, Credentials, Principal, validate_principal

TOKEN_PREFIX = "caravel_"  # For secret scanners.


def _is_revocable(principal: Principal) -> bool:
    return principal.role != "node" and bool(principal.credential_id)


def encode_token(credentials: Credentials) -> str:
    if not _is_revocable(principal := credentials.principal):
        raise ConfigurationError(
            "the nodes' cluster file has the cluster secret, which no token may hold; run "
            "`caravel user issue NAME --output FILE`, then `caravel token --cluster FILE`"
        )
    fields = msgspec.structs.astuple(principal)
    data = credentials.secret + msgspec.msgpack.encode(fields)
    return TOKEN_PREFIX + base64.urlsafe_b64encode(data).decode().rstrip("=")


def decode_token(token: str, ca_certificate: str | None) -> Credentials:
    try:
        data = base64.urlsafe_b64decode(token.removeprefix(TOKEN_PREFIX) + "==")
        fields = msgspec.msgpack.decode(data[SECRET_SIZE:], type=tuple[str, str, str])
        names = Principal.__struct_fields__
        principal = msgspec.convert(dict(zip(names, fields, strict=True)), Principal)
        validate_principal(principal)
        credentials = Credentials(principal, data[:SECRET_SIZE], ca_certificate)
        if encode_token(credentials) == token:  # Base64 has other spellings of the same bytes.
            return credentials
    except (ValueError, ConfigurationError):
        pass
    raise AuthenticationError("the bearer token is malformed; print it with `caravel token`")
