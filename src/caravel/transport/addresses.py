"""Conversion between "host:port" strings and socket addresses."""

import contextlib
import ipaddress
import re
import socket

# For an empty or a longer label, `getaddrinfo` raises `UnicodeError`, which is not an `OSError`.
_ADDRESS_PATTERN = re.compile(r"([\w-]{1,63}(?:\.[\w-]{1,63})*\.?|\[[\w:.%]+\]):([0-9]{1,5})")


def split_address(address: str) -> tuple[str, int]:
    """Return the host and port of `address`. An IPv6 host is written in brackets."""
    match = _ADDRESS_PATTERN.fullmatch(address)
    if match is None or (port := int(match[2])) > 65535:
        raise ValueError(f"address={address!r} is not HOST:PORT with a port from 0 to 65535")
    return match[1].strip("[]"), port


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def select_listen_address(address: str) -> str:
    """Return the address to bind, so that other machines can connect to `address`.

    Debian maps a machine's own name to 127.0.1.1, which does not tell the interface that the name
    has elsewhere.
    """
    host, port = split_address(address)
    if ":" in host or is_loopback_host(host) or "localhost" in host:
        return address
    with contextlib.suppress(socket.gaierror):  # `bind_socket` reports it.
        if is_loopback_host(socket.gethostbyname(host)):
            return join_address("0.0.0.0", port)
    return address


def bind_socket(address: str, reuses_port: bool = False) -> socket.socket:
    """Return a TCP socket that is bound to `address` and is not listening yet."""
    host, port = split_address(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    bound_socket = socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP)
    try:
        bound_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if reuses_port:
            bound_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        bound_socket.bind((host, port))
    except OSError as error:
        bound_socket.close()
        raise OSError(error.errno, f"cannot bind address={address}: {error.strerror}") from None
    return bound_socket


def are_loopback_shards(shards: list[list[str]]) -> bool:
    return all(is_loopback_host(split_address(address)[0]) for shard in shards for address in shard)
