# marks: slow
"""The limit on the logs of failed attempts counts characters, so the logs become unreadable.

Each of 16,500 failed attempts prints 1,100 characters of four bytes. With --control they are ASCII.
"""

from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

import caravel

MAX_LOG_SIZE = 21 << 20  # 4 MiB for successful attempts, 16 MiB for failed ones, and a margin.


@caravel.task(retries=2, retry_delay=0)
def fail_with_log(index, character):
    print(character * 1100)
    raise ValueError(index)


def main():
    with start_multi_user_cluster(slots=2) as (cluster, _), cluster.connect() as client:
        nodes = fail_with_log.map(range(5500), character="x" if IS_CONTROL else "\U0001f30a")
        run = client.submit(nodes, finish_branches=True)
        assert run.wait(timeout=200) == "failed"
        try:
            log_size = sum(len(log.text.encode()) for log in run.get_logs())
            got, is_correct = f"{log_size=}", log_size <= MAX_LOG_SIZE
        except caravel.CaravelError as error:
            got, is_correct = repr(error), False
    exit_with_verdict(f"readable logs of at most {MAX_LOG_SIZE} bytes", got, is_correct)


if __name__ == "__main__":
    main()
