"""Who may do what. Every authenticated user may read every run."""

from caravel.protocol.errors import PermissionDeniedError
from caravel.transport.credentials import Principal


def require_admin(principal: Principal, action: str) -> None:
    if principal.role not in ("node", "admin"):
        raise PermissionDeniedError(f"user={principal.name!r} may not {action}; ask an admin")


def require_owner(principal: Principal, owner: str, verb: str) -> None:
    if principal.name != owner:
        require_admin(principal, f"{verb} a run of user={owner!r}")
