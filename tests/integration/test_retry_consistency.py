import os

import pytest

import caravel


@caravel.task
def draw_sample(is_deterministic):
    return bytes(100_000) if is_deterministic else os.urandom(100_000)


@caravel.task(retries=0)
def get_prefix(sample, required_path):
    os.stat(required_path)
    return sample[:16]


def retry_after_one_branch_failed(client, tmp_path, is_deterministic):
    sample = caravel.task(bytes).bind(draw_sample.bind(is_deterministic))
    prefixes = [get_prefix.bind(sample, path) for path in (tmp_path, tmp_path / "late")]
    run = client.submit(prefixes, finish_branches=True)
    assert run.wait(timeout=60) == "failed"
    (tmp_path / "late").touch()
    return run.retry()


def test_retry_recomputes_an_input_that_it_shares_with_a_reused_output(client, tmp_path):
    run = retry_after_one_branch_failed(client, tmp_path, is_deterministic=True)
    assert run.result(timeout=60) == [bytes(16)] * 2


def test_retry_does_not_combine_two_outputs_of_one_task(client, tmp_path):
    run = retry_after_one_branch_failed(client, tmp_path, is_deterministic=False)
    with pytest.raises(caravel.RunFailedError, match=r"draw_sample.*checkpoint=True"):
        run.result(timeout=60)
