"""A repeated key with another enum class of the same name returns the first run's result.

`--control` gives the second class another name.
"""

import enum

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel


@caravel.task
def list_member_names(enum_class):
    return [member.name for member in enum_class]


if __name__ == "__main__":
    first_class = enum.Enum("Bands", ["red", "green"])
    second_class = enum.Enum("OtherBands" if IS_CONTROL else "Bands", ["nir", "swir"])
    with start_cluster() as cluster, cluster.connect() as client:
        client.submit(list_member_names.bind(first_class), idempotency_key="daily").result(60)
        try:
            run = client.submit(list_member_names.bind(second_class), idempotency_key="daily")
            outcome = run.result(60)
        except caravel.IdempotencyKeyError as error:
            outcome = type(error).__name__
    exit_with_verdict("IdempotencyKeyError", outcome)
