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
)

# By context, the size of its certificate store and the authorities in it.
_authorities = weakref.WeakKeyDictionary[Any, tuple[object, bytes]]()


def read_verification(context: Any) -> bool | Settings:
    """Return httpx's `verify`, or the arguments of `create_context` if it is not the default."""
    require_state(not _may_have_certificate(context), "it has a client certificate")
    if not context.verify_mode or type(context).__module__.startswith("truststore"):
        return bool(context.verify_mode)
    variables = vars(os.environ)["_data"]  # A read through `os.environ` could send the variable.
    default = _create_default_context(*map(variables.get, (b"SSL_CERT_FILE", b"SSL_CERT_DIR")))
    authorities, attributes = _read_authorities(context), _read_attributes(context)
    counts = context.cert_store_stats()
    require_state(
        counts["x509"] == counts["x509_ca"] and not counts["crl"],
        "it trusts a certificate that is no authority, or has a revocation list",
    )
    if attributes == _read_attributes(default) and authorities == _read_authorities(default):
        return True
    require_state(authorities or not _read_authorities(default), "its authorities are a directory")
    return {"authorities": authorities, "attributes": attributes}


def create_context(authorities: bytes, attributes: Settings) -> Any:
    context = importlib.import_module("ssl").create_default_context(cadata=authorities or None)
    for name, value in attributes.items():
        setattr(context, name, value)
    return context


@functools.cache
def _create_default_context(*cache_key: object) -> Any:
    return importlib.import_module("httpx").create_ssl_context()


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
