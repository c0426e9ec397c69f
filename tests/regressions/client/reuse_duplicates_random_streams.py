"""With `reuse=`, new tasks of a seeded program draw exactly the numbers of reused tasks.

The program seeds NumPy at its start, as docs/random-numbers.md advises. Its second version adds
ten earlier years, which take the graph positions, and so the seeds, of the ten reused years.
With --control, the second run is submitted without `reuse=`.

Requires NumPy.
"""

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_user_session

import caravel


@caravel.task
def simulate_rainfall(year):
    return float(np.random.exponential(2.5, 365).sum())


def submit_program(client, first_year, earlier_run):
    np.random.seed(0)
    return client.submit(simulate_rainfall.map(range(first_year, 2020)), reuse=earlier_run)


if __name__ == "__main__":
    with start_user_session() as (_, client, _):
        first_run = submit_program(client, 2010, None)
        first_run.wait(timeout=120)
        totals = submit_program(client, 2000, None if IS_CONTROL else first_run).result(timeout=120)
    exit_with_verdict({"distinct_count": 20}, {"distinct_count": len(set(totals))})
