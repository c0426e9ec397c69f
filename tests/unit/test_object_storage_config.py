import pytest

from caravel import ConfigurationError, ObjectStorageConfig
from caravel.configuration.cluster_file import load_cluster_config, load_object_storage_config
from caravel.store.blobs.object_storage import open_bucket


def load_access_key(path):
    config = ObjectStorageConfig("maps", str(path), endpoint="http://127.0.0.1:1")
    return open_bucket(config, "shard").config["access_key_id"]


def load_settings(directory, **settings):
    settings = {"bucket": "maps", "credentials_file": "key.toml"} | settings
    path = directory / "storage.toml"
    path.write_text("".join(f'{name} = "{value}"\n' for name, value in settings.items()))
    return load_object_storage_config(path)


@pytest.mark.parametrize("endpoint", ["https://s3.test", "http://[::1]:9000/base", ""])
def test_whitespace_around_endpoint_is_removed(tmp_path, endpoint):
    assert load_settings(tmp_path, endpoint=f" {endpoint} ").endpoint == endpoint


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("endpoint", "127.0.0.1:9000"),
        ("endpoint", "s3.test"),
        ("endpoint", "s3://maps"),
        ("endpoint", "https://"),
        ("endpoint", "https://s3.test:port"),
        ("endpoint", "https://[::1"),
        ("endpoint", "https://s3 .test"),
        ("endpoint", "https://münchen.test"),
        ("endpoint", "https://s3.test?region=1"),
        ("prefix", "s3://maps/production"),
        ("prefix", "../production"),
        ("region", ""),
        ("region", "us east"),
        ("bucket", "my maps"),
    ],
)
def test_value_that_forms_no_url_is_refused_by_name(tmp_path, name, value):
    with pytest.raises(ConfigurationError, match=f"{name}="):
        load_settings(tmp_path, **{name: value})
    with pytest.raises(ConfigurationError, match=f"{name}="):
        ObjectStorageConfig(**{"bucket": "maps", "credentials_file": "key.toml", name: value})


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('access_key_id =\u00a0"s3cr3t"', "line 1.*NO-BREAK SPACE"),
        ("\r\naccess_key_id = \u201cs3cr3t\u201d", "line 2.*LEFT DOUBLE QUOTATION MARK"),
        ('```toml\naccess_key_id = "s3cr3t"\n```', "code fence"),
        ("access_key_id = s3cr3t", "line 1"),
        ("\n", "the file is empty"),
    ],
)
def test_pasted_file_is_refused_with_its_cause_and_without_its_secret(tmp_path, text, cause):
    (path := tmp_path / "pasted.toml").write_text(text, "utf-8")
    for load_file in (load_cluster_config, load_object_storage_config, load_access_key):
        with pytest.raises(ConfigurationError, match=f"pasted.toml.*{cause}") as raised:
            load_file(path)
        assert "s3cr3t" not in str(raised.value).replace(str(path), "")


def test_access_key_is_trimmed_and_must_be_ascii(tmp_path):
    (path := tmp_path / "key.toml").write_text('access_key_id = " a "\nsecret_access_key = "b"')
    assert load_access_key(path) == "a"
    for value in ("", "\uff41"):
        path.write_text(f'access_key_id = "{value}"\nsecret_access_key = "b"', "utf-8")
        with pytest.raises(ConfigurationError, match="access_key_id must be printable ASCII"):
            load_access_key(path)
