"""boto3 and botocore: sessions, clients and resources."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    registries={"setup_default_session": ["boto3:DEFAULT_SESSION"]},
    listed_calls=r"setup_default_session|set_stream_logger",
)
