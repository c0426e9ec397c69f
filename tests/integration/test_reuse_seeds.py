"""No task of a run with `reuse=`, or of its retry, draws the numbers that a reused one drew."""

import os
import random

import pytest

import caravel

TIMEOUT_S = 120


@pytest.fixture(autouse=True)
def restore_generator():
    state = random.getstate()
    yield
    random.setstate(state)


@caravel.task
def draw_rainfall(site, year):
    return random.random()


@caravel.task
def simulate_site(site, title, _noise=None):
    return [draw_rainfall.bind(site, year) for year in range(4)]


@caravel.task
def simulate_region(site, title):
    return simulate_site.bind(site, title)


@caravel.task
def create_noise():
    return os.urandom(10_000)


def submit_seeded(client, nodes, earlier_run):
    random.seed(0)
    (run := client.submit(nodes, reuse=earlier_run)).wait(TIMEOUT_S)
    return run


@pytest.mark.parametrize("simulate", [simulate_site, simulate_region])
@pytest.mark.parametrize("unchanged_run_count", [0, 2])
def test_new_graph_avoids_the_seeds_inside_a_reused_result(client, simulate, unchanged_run_count):
    run = submit_seeded(client, [simulate.bind("north", "draft")], None)
    (expected,) = run.result()
    north = simulate.bind("north", "final")
    for _ in range(1 + unchanged_run_count):
        run = submit_seeded(client, [caravel.task(str).bind(), north], run)
    south_values, north_values = submit_seeded(
        client, [simulate.bind("south", "final"), north], run
    ).result()
    assert north_values == expected
    assert len({*south_values, *north_values}) == 8


def test_random_edits_never_repeat_a_draw(client):
    generator, titles, run = random.Random(1), {}, None
    for step_index in range(25):
        titles[generator.randrange(5)] = step_index
        sites = generator.sample(sorted(titles), len(titles))
        run = submit_seeded(client, [simulate_site.bind(x, titles[x]) for x in sites], run)
        assert len({value for values in run.result() for value in values}) == 4 * len(sites)


def test_added_graph_has_the_numbers_of_a_run_without_reuse(client):
    nodes = [simulate_site.bind(site, "final") for site in ("north", "south")]
    run = submit_seeded(client, nodes, submit_seeded(client, nodes[:1], None))
    assert run.get_info().reused_count == 1
    assert run.result() == submit_seeded(client, nodes, None).result()


@caravel.task
def simulate_when_ready(site, marker_path):
    assert marker_path.exists()
    return [draw_rainfall.bind(site, year) for year in range(4)]


@caravel.task
def read_noise(noise, version, _previous=None):
    return noise[:8]


def test_retry_after_a_mismatch_avoids_the_seeds_of_reused_tasks(client, tmp_path):
    def build_noise_readers(version, previous):
        noise = create_noise.bind()
        return [read_noise.bind(noise, "kept"), read_noise.bind(noise, version, previous)]

    north = simulate_site.bind("north", "draft")
    first_run = submit_seeded(client, [north, *build_noise_readers(0, None)], None)
    north = simulate_site.bind("north", "final")
    south = simulate_when_ready.options(retries=0).bind("south", tmp_path / "ready")
    random.seed(0)
    nodes = [south, north, *build_noise_readers(1, north)]
    run = client.submit(nodes, reuse=first_run, finish_branches=True)
    assert run.wait(TIMEOUT_S) == "failed"
    assert "digest_mismatch" in [item.failure.kind for item in run.list_failures()]
    (tmp_path / "ready").touch()
    south_values, north_values, *_ = run.retry().result(TIMEOUT_S)
    assert north_values == first_run.result()[0]
    assert len({*south_values, *north_values}) == 8
