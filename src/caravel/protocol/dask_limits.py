"""Limits of the Dask scheduler."""

from caravel.protocol.limits import MIB

# What the client reads from its own objects and uploads with one run.
MAX_CLIENT_READ_SIZE = 1024 * MIB
MAX_SHUFFLE_BRANCH_COUNT = 16
MAX_FORWARDED_WARNING_COUNT = 100  # Distinct warnings of one run.
MAX_WARNING_MESSAGE_LENGTH = 2000
RELEASE_TIMEOUT_S = 2.0  # `Client.close` waits this long for the deletion of persisted runs.
