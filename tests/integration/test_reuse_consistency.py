"""Random edits of random graphs, whose functions may be nondeterministic or return graphs."""

import os
import random

import pytest

import caravel

STEP_COUNT = 12


def merge_lineages(lineages):
    merged = {}
    for lineage in lineages:
        for step_index, value in lineage.items():
            assert merged.setdefault(step_index, value) == value, "two values of one task"
    return merged


@caravel.task(retries=0)
def compute_step(step_index, version, is_random, inputs):
    """Return the version and the random value of every ancestor, and padding against inlining."""
    own_lineage = {step_index: (version, os.urandom(8 * is_random))}
    return merge_lineages([own_lineage, *(lineage for lineage, _ in inputs)]), bytes(5000)


@caravel.task(retries=0)
def return_steps(step_index, version, is_random, inputs):
    source = compute_step.bind(step_index + STEP_COUNT, 0, is_random, inputs)
    checkpoint = compute_step.options(checkpoint=True).bind(-1, 0, False, [source])
    return compute_step.bind(step_index, version, False, [checkpoint, source][: 1 + version % 2])


@pytest.mark.parametrize("seed", range(6))
def test_result_has_every_edit_and_one_value_of_each_task(client, seed):
    generator, run, versions = random.Random(seed), None, [0] * STEP_COUNT
    definitions = [
        (
            generator.choice([compute_step, compute_step, return_steps]),
            generator.random() < 0.2,
            generator.sample(range(index), min(index, generator.randint(0, 3))),
        )
        for index in range(STEP_COUNT)
    ]
    reused_count = 0
    for _ in range(8):
        versions[generator.randrange(STEP_COUNT)] += 1
        nodes = []
        for index, (function, is_random, input_indices) in enumerate(definitions):
            function = function.options(checkpoint=generator.random() < 0.3)
            inputs = [nodes[input_index] for input_index in input_indices]
            nodes.append(function.bind(index, versions[index], is_random, inputs))
        run = client.submit(generator.sample(nodes, 4), reuse=run)
        reused_count += run.get_info().reused_count
        if run.wait(timeout=60) == "failed":
            assert run.get_info().failure.failure.kind == "digest_mismatch"
            run = run.retry()
        lineage = merge_lineages(lineage for lineage, _ in run.result(timeout=60))
        assert all(lineage[key][0] == versions[key] for key in lineage.keys() & range(STEP_COUNT))
    assert reused_count


def test_retry_after_a_mismatch_runs_a_reused_task_that_returned_a_graph(client):
    def build_nodes(version):
        noise, value = compute_step.bind(0, 0, True, []), return_steps.bind(1, 0, False, [])
        return [
            compute_step.bind(2, 0, False, [value]),
            compute_step.bind(3, 0, False, [value, noise]),
            compute_step.bind(4, version, False, [noise]),
        ]

    first_run = client.submit(build_nodes(0))
    first_run.result(timeout=60)
    edited_run = client.submit(build_nodes(1), reuse=first_run)
    assert edited_run.wait(timeout=60) == "failed"
    lineage = merge_lineages(lineage for lineage, _ in edited_run.retry().result(timeout=60))
    assert [lineage[index][0] for index in range(5)] == [0, 0, 0, 0, 1]
