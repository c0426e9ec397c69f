"""The cluster file: replica addresses and the credentials of one principal."""

import os
import re
import urllib.parse
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec.structs import replace

from caravel.configuration.private_files import read_private_text, write_private_file
from caravel.configuration.toml_text import parse_toml
from caravel.protocol.errors import ConfigurationError, IncompatibleVersionError
from caravel.protocol.limits import MAX_SHARD_COUNT
from caravel.protocol.shard_map import ShardMap, ShardVersion
from caravel.transport.addresses import are_loopback_shards, split_address
from caravel.transport.credentials import SECRET_SIZE, Credentials, validate_principal

FORMAT_VERSION = 1
CLUSTER_FILE_NAME = "cluster.toml"
CLUSTER_FILE_VARIABLE = "CARAVEL_CLUSTER"
DEFAULT_DIRECTORY = Path(".caravel")

_URL_TEXT_PATTERN = re.compile(r"[\w.~:/?#\[\]@!$&'()*+,;=%-]*", re.ASCII)  # RFC 3986.


class ObjectStorageConfig(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """An S3-compatible bucket that holds the durable blobs instead of the replicas' disks."""

    bucket: str
    credentials_file: str  # A TOML file that only store replicas open.
    endpoint: str | None = None
    region: str = "us-east-1"
    prefix: str = ""

    def __post_init__(self) -> None:
        if self.endpoint is not None:
            self.endpoint = self.endpoint.strip()
        # The S3 client panics at its first request if these do not form a valid URL.
        for name in ("bucket", "region", "endpoint"):
            if not _URL_TEXT_PATTERN.fullmatch(value := getattr(self, name) or ""):
                raise ConfigurationError(f"{name}={value!r} has a character that no URL may have")
        if self.endpoint and not _is_http_url(self.endpoint):
            raise ConfigurationError(
                f"endpoint={self.endpoint!r} must have the form https://HOST[:PORT] or "
                "http://HOST[:PORT]"
            )
        if not (self.endpoint or self.region):
            raise ConfigurationError(
                "region='' names no Amazon S3 region; omit it, or set endpoint"
            )
        segments = self.prefix.strip("/").split("/") if self.prefix.strip("/") else []
        if any(x in ("", ".", "..") or re.search(r"[\x00-\x1f\x7f]", x) for x in segments):
            raise ConfigurationError(
                f"prefix={self.prefix!r} must be a path in the bucket, such as 'maps/production', "
                "without s3://, control characters, or a segment that is empty, '.' or '..'"
            )


def _is_http_url(text: str) -> bool:
    try:
        url = urllib.parse.urlsplit(text)
        if "?" in text or "#" in text:
            return False
        return url.scheme in ("http", "https") and bool(url.hostname) and url.port != 0
    except ValueError:
        return False


class ClusterConfig(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    cluster_id: Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9_-]{1,64}\Z")]
    shards: list[list[str]]  # shards[shard_index][replica_index] is a "host:port" address.
    credentials: Credentials
    object_storage: ObjectStorageConfig | None = None
    # A shard's log has its addresses. `shards` overrides them once each time that this is raised.
    address_version: Annotated[int, msgspec.Meta(ge=0)] = 0
    # By shard index: a committed version. This file's readers refuse a leader with an older one.
    min_membership_versions: list[Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]] = []
    # From `caravel shard init` until `caravel shard add`. This file's readers do not use these
    # shards unless the store announces them, since another shard can be added under such an index.
    unadded_shards: list[Annotated[int, msgspec.Meta(ge=1)]] = []

    def get_shard_version(self, shard_index: int) -> ShardVersion:
        return self.address_version, self.get_min_membership_version(shard_index)

    def build_shard_map(self) -> ShardMap:
        """Return the shards before the first that is not known to be added."""
        shards = [list(item) for item in self.shards[: min(self.unadded_shards, default=None)]]
        return ShardMap(shards, list(map(self.get_shard_version, range(len(shards)))))

    def get_min_membership_version(self, shard_index: int) -> int:
        versions = self.min_membership_versions
        return versions[shard_index] if shard_index < len(versions) else 0

    def raise_min_membership_version(self, shard_index: int, version: int) -> None:
        versions = list(map(self.get_min_membership_version, range(len(self.shards))))
        versions[shard_index] = max(versions[shard_index], version)
        self.min_membership_versions = versions

    def validate_new_addresses(self, addresses: list[str]) -> None:
        """A cluster that is created on loopback has no TLS, although nobody chose `--no-tls`."""
        validate_shards([addresses])
        is_private = are_loopback_shards(self.shards) and not self.credentials.uses_tls
        if is_private and not are_loopback_shards([addresses]):
            raise ConfigurationError(
                f"{addresses=} are not on loopback, and this loopback cluster has no TLS; turn on "
                "encryption first, as docs/security.md describes"
            )

    def validate_replica(self, shard_index: int, replica_index: int) -> None:
        if not 0 <= shard_index < len(self.shards):
            raise ConfigurationError(
                f"shard={shard_index} is not in the cluster file, which has shards "
                f"0 to {len(self.shards) - 1}"
            )
        if not 0 <= replica_index < len(self.shards[shard_index]):
            raise ConfigurationError(
                f"replica={replica_index} is not in shard={shard_index}, which has replicas "
                f"0 to {len(self.shards[shard_index]) - 1}"
            )


def resolve_cluster_file(cluster_file: str | Path | None = None) -> Path:
    """Return `cluster_file`, else $CARAVEL_CLUSTER, else ./.caravel/cluster.toml."""
    if not isinstance(cluster_file, str | os.PathLike | None):
        raise ConfigurationError(f"cluster_file must be a path, not {type(cluster_file).__name__}")
    path = cluster_file or os.environ.get(CLUSTER_FILE_VARIABLE)
    return Path(os.path.expanduser(path or DEFAULT_DIRECTORY / CLUSTER_FILE_NAME)).absolute()


def load_cluster_config(cluster_file: str | Path | None = None) -> ClusterConfig:
    path = resolve_cluster_file(cluster_file)
    try:
        config = _decode_cluster_config(read_private_text(path))
    except OSError as error:
        raise ConfigurationError(
            f"cannot read cluster_file={path}: {error.strerror}; start a cluster with "
            f"`caravel up`, or name its file with --cluster or ${CLUSTER_FILE_VARIABLE}"
        ) from None
    except UnicodeDecodeError:
        raise ConfigurationError(f"cluster_file={path} is not UTF-8; save it as UTF-8") from None
    except (ValueError, msgspec.ValidationError, ConfigurationError) as error:
        raise ConfigurationError(f"cluster_file={path} is invalid: {error}") from None
    return _convert_paths(
        config, lambda file: os.path.normpath(path.parent / os.path.expanduser(file))
    )


def load_object_storage_config(path: Path) -> ObjectStorageConfig:
    """Read a TOML file of `ObjectStorageConfig` fields. `credentials_file` is relative to it."""
    try:
        storage = msgspec.convert(parse_toml(path.read_text("utf-8-sig")), ObjectStorageConfig)
    except (OSError, ValueError, ConfigurationError) as error:
        raise ConfigurationError(f"cannot read object_storage={path}: {error}") from None
    if not storage.bucket or "://" in storage.bucket:
        raise ConfigurationError(
            f"bucket={storage.bucket!r} in {path} must be a bucket name, without s3://"
        )
    credentials_file = os.path.abspath(path.parent / os.path.expanduser(storage.credentials_file))
    return replace(storage, credentials_file=credentials_file)


def save_cluster_config(config: ClusterConfig, cluster_file: Path) -> None:
    """Write `config`, which contains a secret, with mode 0600."""
    validate_shards(config.shards)
    # A relative path stays valid when the directory is copied to another machine.
    directory_prefix = os.path.abspath(cluster_file.parent) + os.sep
    config = _convert_paths(
        config, lambda file: os.path.abspath(file).removeprefix(directory_prefix)
    )
    document = {"format_version": FORMAT_VERSION, **msgspec.to_builtins(config)}
    write_private_file(cluster_file, msgspec.toml.encode(document))


def validate_shards(shards: list[list[str]]) -> None:
    if not 1 <= len(shards) <= MAX_SHARD_COUNT:
        raise ConfigurationError(f"shard_count={len(shards)} must be from 1 to {MAX_SHARD_COUNT}")
    if [] in shards:
        raise ConfigurationError(f"shards[{shards.index([])}] has no replica address")
    for address, count in Counter(address for shard in shards for address in shard).items():
        try:
            _, port = split_address(address)
        except ValueError as error:
            raise ConfigurationError(str(error)) from None
        if port == 0 or count > 1:
            raise ConfigurationError(f"address={address}: each replica needs its own fixed port")


def _decode_cluster_config(text: str) -> ClusterConfig:
    document = parse_toml(text)
    format_version = document.pop("format_version", None)
    if type(format_version) is not int:
        raise ConfigurationError(
            f"the unquoted integer in `format_version = {FORMAT_VERSION}` is missing"
        )
    if format_version != FORMAT_VERSION:
        raise IncompatibleVersionError(
            f"the cluster file has format_version={format_version!r} and this release reads "
            f"format_version={FORMAT_VERSION}; install the release that wrote the file"
        )
    config = msgspec.convert(document, ClusterConfig)
    validate_shards(config.shards)
    validate_principal(config.credentials.principal)
    if len(config.credentials.secret) != SECRET_SIZE:
        raise ConfigurationError(f"credentials.secret must be {SECRET_SIZE} bytes in base64")
    return config


def _convert_paths(config: ClusterConfig, convert_path: Callable[[str], str]) -> ClusterConfig:
    credentials, storage = config.credentials, config.object_storage
    if credentials.certificate_file is not None:
        credentials = replace(
            credentials, certificate_file=convert_path(credentials.certificate_file)
        )
    if storage is not None:
        storage = replace(storage, credentials_file=convert_path(storage.credentials_file))
    return replace(config, credentials=credentials, object_storage=storage)
