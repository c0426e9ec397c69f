"""Other users' small runs in model.py, while one user offers 1.7 times the peak.

Usage: flood.py FACTOR, by which that user's tasks are longer and fewer.
"""

import argparse
import dataclasses
import functools
import sys

import model

generate_arrivals = model.generate_arrivals


def build_long_workflow(arrival, factor):
    workflow = arrival.build_workflow()
    return dataclasses.replace(workflow, durations_s=[factor * s for s in workflow.durations_s])


def generate_with_flood(seed, rate, duration_s, scale, _, mix):
    factor = float(sys.argv[1])
    flood = generate_arrivals(seed + 1000, 1.7 * rate, duration_s / factor, scale, "flooder", mix)
    return generate_arrivals(seed, 0.3 * rate, duration_s, scale, None, mix) + [
        dataclasses.replace(
            arrival,
            shape_name="flood",
            build_workflow=functools.partial(build_long_workflow, arrival, factor),
        )
        for arrival in flood
    ]


model.generate_arrivals = generate_with_flood
options = argparse.Namespace(
    workers=256, shards=2, rate=15, duration=30, scale=0.001, link_mbit=5000, memory_mb=512
)
options.mix = "pipelines"
_, rows = model.simulate_mix(options, "default", 1)
print(sorted(round(row[0], 2) for row in rows if row[2] != "flood" and row[3] <= 100))
