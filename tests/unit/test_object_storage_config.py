import pytest

from caravel import ConfigurationError, ObjectStorageConfig
from caravel.configuration.cluster_file import load_object_storage_config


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
        ("region", "us east"),
        ("bucket", "my maps"),
    ],
)
def test_value_that_forms_no_url_is_refused_by_name(tmp_path, name, value):
    with pytest.raises(ConfigurationError, match=f"{name}="):
        load_settings(tmp_path, **{name: value})
    with pytest.raises(ConfigurationError, match=f"{name}="):
        ObjectStorageConfig(**{"bucket": "maps", "credentials_file": "key.toml", name: value})
