# shared-cluster: 2
"""Tasks draw equal numbers from one generator that several items of an output hold (RND4).

With --control each task takes the whole output and selects its item.
"""

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


@caravel.task
def plan_members(member_count):
    generator = np.random.default_rng(0)
    return [{"member": index, "generator": generator} for index in range(member_count)]


@caravel.task(retries=0)
def simulate_member(plan, index=None):
    return round((plan if index is None else plan[index])["generator"].random(), 4)


if __name__ == "__main__":
    plans = plan_members.bind(4)
    nodes = [
        simulate_member.bind(plans, index) if IS_CONTROL else simulate_member.bind(plans[index])
        for index in range(4)
    ]
    with start_value_cluster() as cluster, cluster.connect() as client:
        try:
            got = client.submit(nodes).result(TIMEOUT_S)
        except caravel.RunFailedError as error:
            got = type(error.__cause__).__name__
    exit_with_verdict("SharedGeneratorError", got)
