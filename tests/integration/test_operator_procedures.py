"""Procedures of docs/deployment.md that are interrupted, repeated or run in an unusual setting."""

import os
import shutil
import subprocess
import sys

import pytest

import caravel
from caravel.cluster import provisioning
from caravel.configuration.cluster_file import load_cluster_config, save_cluster_config
from caravel.protocol.shard_map import ShardMap
from caravel.transport.addresses import bind_socket, join_address
from tests.support import submit_sum


def has_ipv6_loopback():
    try:
        bind_socket("[::1]:0").close()
    except OSError:
        return False
    return True


def start_replicas(shell, replica_count, shard_index=0):
    return [
        shell.start_node(f"store --shard {shard_index} --replica {index}")
        for index in range(replica_count)
    ]


def stop_processes(processes):
    for process in processes:
        process.terminate()
    assert [process.wait(60) for process in processes] == [0] * len(processes)


def test_older_addresses_replace_newer_ones_only_if_their_own_leader_sent_them():
    shard_map = ShardMap([["new:1"], ["new:2"]], [(1, 0), (1, 0)])
    older_map = ShardMap([["old:1"], ["old:2"], ["old:3"]], [(0, 9)] * 3)
    assert shard_map.merge_newer_entries(older_map, sender_index=0) == [0, 2]
    assert shard_map.shards == [["old:1"], ["new:2"], ["old:3"]]


def test_address_version_alone_does_not_replace_the_entry_of_a_connected_shard():
    shard_map = ShardMap([["own:1"], ["own:2"], ["own:3"]], [(0, 7)] * 3)
    other_map = ShardMap([["file:1"], ["file:2"], ["log:3"]], [(1, 0), (1, 0), (0, 8)])
    assert shard_map.merge_newer_entries(other_map, connected_indices={0, 2}) == [1, 2]
    assert shard_map.shards == [["own:1"], ["file:2"], ["log:3"]]


@pytest.mark.parametrize("interrupted_function", ["initialize_replica", "save_cluster_config"])
def test_interrupted_creation_of_a_cluster_can_be_repeated(
    tmp_path, monkeypatch, interrupted_function
):
    def raise_interrupt(*arguments):
        raise KeyboardInterrupt

    with monkeypatch.context() as context, pytest.raises(KeyboardInterrupt):
        context.setattr(provisioning, interrupted_function, raise_interrupt)
        caravel.LocalCluster(workers=0, directory=tmp_path)
    with caravel.LocalCluster(workers=0, directory=tmp_path) as cluster:
        assert cluster.connect().list_runs() == []
    cluster.cluster_file.unlink()
    with pytest.raises(caravel.ConfigurationError, match="has replica data"):
        caravel.LocalCluster(workers=0, directory=tmp_path)


def test_leader_corrects_its_addresses_from_a_file_with_a_higher_address_version(shell):
    shell.run(f"init --shard {shell.reserve_addresses(1)} --shard {shell.reserve_addresses(1)}")
    config = load_cluster_config(shell.cluster_file)
    config.shards[0], config.address_version = [shell.reserve_addresses(1)], 1
    outdated_file = shell.cluster_file.with_name("outdated.toml")
    save_cluster_config(config, outdated_file)
    start_replicas(shell, 1)
    shell.start_node(f"store --shard 1 --replica 0 --cluster {outdated_file}")
    with caravel.connect(outdated_file) as client:
        assert client.list_runs() == []  # It needs the answers of both shards.


def test_shards_are_added_once_and_in_order(shell):
    shell.run(f"init --shard {shell.reserve_addresses(1)}")
    start_replicas(shell, 1)
    other_file = shell.working_directory / "other" / "cluster.toml"
    other_file.parent.mkdir()
    shutil.copy(shell.cluster_file, other_file)
    first, second, duplicate = (shell.reserve_addresses(1) for _ in range(3))
    indices = [
        shell.run_json(f"shard init {item}")["shard_index"] for item in (first, first, second)
    ]
    assert indices == [1, 1, 2]
    shell.run(f"shard init {duplicate} --cluster {other_file}")
    shell.start_node(f"store --shard 1 --replica 0 --cluster {other_file}")
    start_replicas(shell, 1, 1), start_replicas(shell, 1, 2)

    shell.run("user issue ada --output ada.toml")
    assert len(load_cluster_config(shell.working_directory / "ada.toml").shards) == 1
    assert "--shard 1` first" in shell.run("shard add --shard 2", 1)
    for shard_index in (1, 1, 2):
        shell.run(f"shard add --shard {shard_index}")
    assert load_cluster_config(shell.cluster_file).unadded_shards == []
    assert "already added" in shell.run(f"shard add --shard 1 --cluster {other_file}", 1)
    with caravel.connect(other_file) as client, caravel.connect(shell.cluster_file) as reader:
        run_ids = {submit_sum(client).id for _ in range(12)}
        assert {info.id for info in reader.list_runs()} == run_ids


def test_address_list_with_a_majority_of_other_shards_reaches_its_own():
    with caravel.LocalCluster(workers=0, shards=3, replicas=1) as cluster:
        with cluster.connect() as client:
            run_id = submit_sum(client, idempotency_key="shard-local:key").id  # On shard 0.
        config = load_cluster_config(cluster.cluster_file)
        config.shards[0] = [config.shards[1][0], config.shards[2][0], config.shards[0][0]]
        with caravel.Client(config) as client:
            assert client.get_run(run_id).get_status() == "pending"


def test_stopped_cluster_resumes_from_its_backup(shell):
    shell.run(f"init --shard {shell.reserve_addresses(3)}")
    backup_directory = shell.working_directory / "backup"
    run_ids = []
    for is_before_backup in (True, False):
        replicas = start_replicas(shell, 3)
        shell.wait_for_verified_replicas()
        with caravel.connect(shell.cluster_file) as client:
            run_ids.append(submit_sum(client).id)
        stop_processes(replicas)
        if is_before_backup:
            shutil.copytree(shell.directory, backup_directory)
    shutil.rmtree(shell.directory)
    shutil.copytree(backup_directory, shell.directory)
    start_replicas(shell, 3)
    shell.wait_for_verified_replicas()
    assert [row["id"] for row in shell.run_json("runs")] == run_ids[:1]


def test_copy_with_hard_links_to_the_original_is_refused(shell):
    shell.run("up --workers 0 --replicas 1 --detach")
    shell.run("down")
    shutil.copytree(shell.directory, shell.working_directory / "copy", copy_function=os.link)
    assert "link to the original" in shell.run("up --workers 0 --directory copy", 1)


def test_node_syncs_its_cluster_file(shell):
    shell.run(f"init --tls --shard {shell.reserve_addresses(1)}")
    program = (
        "import os; from caravel.cli.main import main\n"
        "os.fsync = lambda number: print(os.readlink(f'/proc/self/fd/{number}'), flush=True)"
        "\nmain()"
    )
    command = [sys.executable, "-c", program, "store", "--replica=0"]
    with subprocess.Popen(
        command, cwd=shell.working_directory, stdout=subprocess.PIPE, text=True
    ) as process:
        synced_paths = set()
        while "store-0-0 is" not in (line := process.stdout.readline()) and line:
            synced_paths.add(line.strip())
        process.terminate()
    directory = shell.directory.resolve()
    assert synced_paths >= {str(directory / name) for name in ("cluster.toml", "node.pem", "")}


@pytest.mark.skipif(not has_ipv6_loopback(), reason="the machine has no IPv6 loopback address")
def test_workers_exchange_outputs_over_ipv6(shell):
    with bind_socket("[::1]:0") as reservation:
        shell.run(f"init --shard {join_address(*reservation.getsockname()[:2])}")
        start_replicas(shell, 1)
    shell.start_node("worker --count 2 --slots 1")
    with caravel.connect(shell.cluster_file) as client:
        parts = [caravel.task(bytes).bind(1_000_000 + index) for index in range(8)]
        total = caravel.task(lambda parts: sum(map(len, parts))).bind(parts)
        assert client.submit(total).result(60) == 8_000_028


def test_template_exits_silently_after_its_socket_directory_is_removed():
    program = """if True:
        import shutil, socket, tempfile
        from caravel.executor.templates import sockets, template

        directory = tempfile.mkdtemp(dir="/tmp")
        listener = sockets.open_listener(sockets.generate_socket_path(directory))

        def bind_after_stop(*arguments):
            shutil.rmtree(directory)
            print("binding", flush=True)
            sockets.open_listener(sockets.generate_socket_path(directory))

        template._fork_on_request = bind_after_stop
        template.run_root_template(listener, socket.socket())
    """
    process = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (process.stdout, process.stderr) == ("binding\n", "")
