"""The settings of the `ssl.SSLContext` of an `httpx.Client`."""

import ctypes
import functools
import importlib
import os
import weakref
from typing import Any

from caravel.serialization.context.user_sources import is_named_in_sources, iterate_user_sources
from caravel.serialization.resource_types.base import Settings, require_state

_ATTRIBUTE_NAMES = (
    *("check_hostname", "verify_mode", "verify_flags", "minimum_version", "maximum_version"),
    "options",
)

# By context, the size of its certificate store and the authorities in it.
_authorities = weakref.WeakKeyDictionary[Any, tuple[object, bytes]]()


def read_verification(context: Any) -> bool | Settings:
    """Return httpx's `verify`, or the arguments of `create_context` if it is not the default."""
    require_state(not _may_have_certificate(context), "it has a client certificate")
    if type(context).__module__.startswith("truststore"):
        return bool(context.verify_mode)
    variables = vars(os.environ)["_data"]  # A read through `os.environ` could send the variable.
    default = _create_default_context(*map(variables.get, (b"SSL_CERT_FILE", b"SSL_CERT_DIR")))
    attributes, ciphers = _read_attributes(context), _read_ciphers(context)
    has_default_ciphers = ciphers == _read_default_ciphers()
    if not context.verify_mode:
        is_default = has_default_ciphers and attributes == _read_unverified_attributes()
        return not is_default and {"authorities": b"", "attributes": attributes, "ciphers": ciphers}
    authorities = _read_authorities(context)
    counts = context.cert_store_stats()
    require_state(
        counts["x509"] == counts["x509_ca"] and not counts["crl"],
        "it trusts a certificate that is no authority, or has a revocation list",
    )
    settings: Settings = {"authorities": authorities, "attributes": attributes}
    if not has_default_ciphers:
        settings["ciphers"] = ciphers
    elif attributes == _read_attributes(default) and authorities == _read_authorities(default):
        return True
    require_state(authorities or not _read_authorities(default), "its authorities are a directory")
    return settings


def create_context(authorities: bytes, attributes: Settings, ciphers: str | None = None) -> Any:
    context = importlib.import_module("ssl").create_default_context(cadata=authorities or None)
    for name, value in attributes.items():
        setattr(context, name, value)
    if ciphers is not None:
        context.set_ciphers(ciphers)
    return context


def _read_ciphers(context: Any) -> str:
    """`set_ciphers` does not select the suites of TLS 1.3."""
    names = [item["name"] for item in context.get_ciphers() if item["protocol"] != "TLSv1.3"]
    return ":".join([*names, f"@SECLEVEL={context.security_level}"])


@functools.cache
def _create_default_context(*cache_key: object) -> Any:
    return importlib.import_module("httpx").create_ssl_context()


@functools.cache
def _read_default_ciphers() -> str:
    return _read_ciphers(importlib.import_module("httpx").create_ssl_context(verify=False))


@functools.cache
def _read_unverified_attributes() -> Settings:
    return _read_attributes(importlib.import_module("httpx").create_ssl_context(verify=False))


def _read_attributes(context: Any) -> Settings:
    return {name: int(getattr(context, name)) for name in _ATTRIBUTE_NAMES}


def _read_authorities(context: Any) -> bytes:
    counts = context.cert_store_stats()
    if (entry := _authorities.get(context)) is None or entry[0] != counts:
        entry = _authorities[context] = counts, b"".join(sorted(context.get_ca_certs(True)))
    return entry[1]


@functools.cache
def _load_certificate_getter() -> Any:
    """Return OpenSSL's `SSL_CTX_get0_certificate`, or None if this Python does not export it."""
    library = ctypes.PyDLL(getattr(importlib.import_module("_ssl"), "__file__", None))
    if (getter := getattr(library, "SSL_CTX_get0_certificate", None)) is not None:
        getter.argtypes, getter.restype = [ctypes.c_void_p], ctypes.c_void_p
    return getter


def _may_have_certificate(context: object) -> bool:
    """`ssl` has no accessor for it. The first field of an `SSLContext` is its `SSL_CTX` pointer."""
    if (getter := _load_certificate_getter()) is None:
        return is_named_in_sources("cert") or any(
            "load_cert_chain" in source.text for source in iterate_user_sources()
        )
    if not issubclass(type(context), importlib.import_module("ssl").SSLContext):
        return False
    return bool(getter(ctypes.c_void_p.from_address(id(context) + object.__basicsize__)))
