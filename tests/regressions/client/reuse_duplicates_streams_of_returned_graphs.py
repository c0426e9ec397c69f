# case: --same-user
# case: --other-user
"""With `reuse=`, the tasks of an added region's returned graph draw the numbers of another region.

The program is seeded. With `--control`, the second run has no `reuse=`.
"""

import random
import sys

from _support import IS_CONTROL, report_outcome, start_cluster_with_client

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.transport.credentials import issue_credentials


@caravel.task
def draw_sample(region, index):
    return random.random()


@caravel.task
def pad_samples(samples):
    return samples, bytes(10_000)  # Too large to be durable.


@caravel.task
def simulate_region(region):
    return pad_samples.bind([draw_sample.bind(region, index) for index in range(5)])


@caravel.task
def collect_samples(results):
    return [sample for samples, _ in results for sample in samples]


def submit_regions(client, regions, **options):
    random.seed(0)
    return client.submit(collect_samples.bind(simulate_region.map(regions)), **options)


def main():
    with start_cluster_with_client() as (cluster, client, _):
        first_run = submit_regions(client, ["south"], shared=True)
        first_run.result(60)
        if "--other-user" in sys.argv:
            config = load_cluster_config(cluster.cluster_file)
            config.credentials = issue_credentials(config.credentials, "ada", is_for_issuer=True)
            client = caravel.Client(config, cluster.cluster_file)
            first_run = client.get_run(first_run.id)
        run = submit_regions(client, ["north", "south"], reuse=None if IS_CONTROL else first_run)
        samples = run.result(60)
        print(samples[:5], samples[5:], sep="\n")
    return report_outcome("distinct_count=10", f"distinct_count={len(set(samples))}")


if __name__ == "__main__":
    sys.exit(main())
