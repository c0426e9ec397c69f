"""DUR7, REU5, REU8: a repeat of a keyed request must return its first run, at any age.

Each of three requests takes data from an earlier run, which is deleted once the request has
returned. Then the same request is repeated. `--control` deletes nothing. There is no fault.
"""

import sys

from _support import IS_CONTROL, report_outcome, start_cluster_with_client

import caravel


@caravel.task(retries=0)
def divide(numerator, denominator):
    return numerator / denominator


def repeat_request(send_request, source_run):
    first_run = send_request()
    first_run.wait(60)
    if not IS_CONTROL:
        source_run.delete()
    try:
        repeated_run = send_request()
    except caravel.CaravelError as error:
        return type(error).__name__
    return (
        "first run" if repeated_run.id == first_run.id and repeated_run.is_repeat else "another run"
    )


def main():
    with start_cluster_with_client(workers=1) as (_, client, _):
        reused_run, read_run, failed_run = (
            client.submit(divide.bind(1, value)) for value in (1, 1, 0)
        )
        for run in (reused_run, read_run, failed_run):
            run.wait(60)
        reader = divide.bind(read_run.get_output(), 2)
        outcomes = {
            "reuse": repeat_request(
                lambda: client.submit(divide.bind(1, 1), reuse=reused_run, idempotency_key="a"),
                reused_run,
            ),
            "get_output": repeat_request(
                lambda: client.submit(reader, idempotency_key="b"), read_run
            ),
            "retry": repeat_request(lambda: failed_run.retry(idempotency_key="c"), failed_run),
        }
    return report_outcome(dict.fromkeys(outcomes, "first run"), outcomes)


if __name__ == "__main__":
    sys.exit(main())
