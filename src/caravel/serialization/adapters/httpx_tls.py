"""The settings of the `ssl.SSLContext` of an `httpx.Client`."""

import contextlib
import ctypes
import functools
import glob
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

# By context, the size and directories of its certificate store, and the authorities in those.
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
    key = context.cert_store_stats(), (directories := _list_directories(context))
    if (entry := _authorities.get(context)) is None or entry[0] != key:
        certificates = {*context.get_ca_certs(True), *_read_directories(directories)}
        entry = _authorities[context] = key, b"".join(sorted(certificates))
    return entry[1]


def _read_directories(directories: list[str]) -> list[bytes]:
    """Return the authorities in the files that OpenSSL would read during a handshake."""
    if not directories:
        return []
    ssl = importlib.import_module("ssl")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    for directory in directories:
        for path in glob.glob(os.path.join(glob.escape(directory), "[0-9a-f]" * 8 + ".[0-9]")):
            with contextlib.suppress(OSError):  # OpenSSL skips a dangling link too.
                context.load_verify_locations(path)
    return list(context.get_ca_certs(True))


def _list_directories(context: object) -> list[str]:
    """No call lists them, so this reads `BY_DIR` of OpenSSL 3's crypto/x509/by_dir.c.

    Its second field is a stack of entries, and the first field of an entry is its path.
    """
    ssl = importlib.import_module("ssl")
    is_known = ssl.OPENSSL_VERSION.startswith("OpenSSL 3.") and _load_certificate_getter()
    if not (is_known and issubclass(type(context), ssl.SSLContext)):
        return []
    read_pointer = ctypes.c_void_p.from_address
    store = _call_openssl(
        "SSL_CTX_get_cert_store", read_pointer(id(context) + object.__basicsize__)
    )
    # It returns the store's lookup of that method, after adding an empty one if there is none.
    lookup = _call_openssl("X509_STORE_add_lookup", store, _call_openssl("X509_LOOKUP_hash_dir"))
    if not (lookup and (address := _call_openssl("X509_LOOKUP_get_method_data", lookup).value)):
        return []
    stack, paths = read_pointer(address + ctypes.sizeof(ctypes.c_void_p)), list[str]()
    while stack and (entry := _call_openssl("OPENSSL_sk_value", stack, len(paths)).value):
        paths.append(os.fsdecode(ctypes.c_char_p.from_address(entry).value or b""))
    return paths


def _call_openssl(function_name: str, *arguments: object) -> ctypes.c_void_p:
    """Call a function that returns a pointer."""
    function = getattr(_load_openssl(), function_name)
    function.restype = ctypes.c_void_p
    return ctypes.c_void_p(function(*arguments))


@functools.cache
def _load_openssl() -> Any:
    return ctypes.PyDLL(getattr(importlib.import_module("_ssl"), "__file__", None))


@functools.cache
def _load_certificate_getter() -> Any:
    """Return OpenSSL's `SSL_CTX_get0_certificate`, or None if this Python does not export it."""
    if (getter := getattr(_load_openssl(), "SSL_CTX_get0_certificate", None)) is not None:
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
