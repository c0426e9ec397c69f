"""All machines of an ended membership boot: one intact, one from a backup, and one empty."""

import contextlib
import shutil

import pytest

import caravel
from caravel.cluster.inspection import find_leaders, probe_replicas
from caravel.configuration.cluster_file import load_cluster_config
from tests.faults.harness.faults import keep_paused
from tests.faults.harness.replacements import retire_replica
from tests.support import submit_sum, wait_until

SUBMIT_TIMEOUT_S = 5


def end_founding_membership(cluster):
    """Return the retired machines. Each has the last cluster file in which it was a member."""
    _, outdated, empty = names = cluster.list_replicas()
    cluster.stop_nodes([outdated])
    backup = shutil.copytree(cluster.get_directory(outdated), cluster.data_directory / "backup")
    cluster.start_nodes([outdated])
    cluster.wait_until_recovered()
    machines = {}
    for name in names:
        machines[name] = retire_replica(cluster, name)
        cluster.start_nodes([name])
        cluster.wait_until_recovered()
    for name in (outdated, empty):
        shutil.rmtree(machines[name].directory / name)
    backup.rename(machines[outdated].directory / outdated)
    return list(machines.values())


@contextlib.contextmanager
def keep_running(machines, configs):
    with contextlib.ExitStack() as resources:
        for machine, config in zip(machines, configs, strict=True):
            machine.config = config
            resources.enter_context(machine.keep_running())
        yield


def wait_until_fenced(config):
    def is_fenced():
        reports = probe_replicas(config, checks_health=False)[:2]
        return all("min_membership_version" in (item.describe_problem() or "") for item in reports)

    wait_until(is_fenced)


def assert_submission_fails(cluster_file):
    with (
        caravel.connect(cluster_file) as client,
        pytest.raises(caravel.ClusterUnavailableError) as failure,
    ):
        submit_sum(client, timeout=SUBMIT_TIMEOUT_S)
    assert failure.value.run_id is None


def test_current_replicas_fence_machines_that_have_the_first_cluster_file(start_scenario):
    machines = end_founding_membership(start_scenario(workers=0).cluster)
    with keep_running(machines, [machines[0].config] * 3):
        wait_until_fenced(machines[0].config)
        assert_submission_fails(machines[0].cluster_file)


def test_cluster_file_of_the_empty_machine_fences_the_others(start_scenario):
    cluster = start_scenario(workers=0).cluster
    first, _, empty = machines = end_founding_membership(cluster)
    with (
        keep_paused(cluster, cluster.list_replicas()),
        keep_running(machines, [first.config, first.config, empty.config]),
    ):
        assert_submission_fails(first.cluster_file)
        wait_until_fenced(first.config)


def test_client_with_a_later_cluster_file_refuses_a_leader_that_nothing_has_fenced(start_scenario):
    cluster = start_scenario(workers=1).cluster
    first, second, _ = machines = end_founding_membership(cluster)
    with contextlib.ExitStack() as resources:
        with keep_paused(cluster, cluster.list_replicas()):
            resources.enter_context(keep_running(machines, [first.config] * 3))
            wait_until(lambda: find_leaders(probe_replicas(first.config, checks_health=False)))
            assert_submission_fails(second.cluster_file)
        wait_until_fenced(first.config)
        with caravel.connect(cluster.cluster_file) as client:
            assert submit_sum(client).result(timeout=60) == 190


def test_user_file_has_the_min_membership_versions(start_scenario):
    cluster = start_scenario(workers=0, shards=2).cluster
    retire_replica(cluster, cluster.list_replicas(1)[0])
    user_file = cluster.data_directory / "user.toml"
    cluster.run_command("user", "issue", "reader", "--output", user_file)
    assert load_cluster_config(user_file).min_membership_versions == [0, 2]
