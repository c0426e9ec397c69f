import contextlib
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess

import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

import caravel
from caravel.cluster import leader_balance
from caravel.cluster.inspection import find_leaders, probe_replicas
from caravel.cluster.provisioning import remove_cluster_directory
from caravel.cluster.shard_requests import call_shard
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import TransferLeadership
from caravel.protocol.errors import AuthenticationError, PermissionDeniedError
from caravel.protocol.identifiers import get_shard_index
from tests.support import list_live_processes, submit_sum, wait_until


def fetch_path(address, path):
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_up_restarts_dead_nodes_and_down_keeps_runs(shell):
    summary = shell.run_json("up --workers 2 --slots 1 --detach")
    assert "in use by a running cluster" in shell.run("up --detach", 1)
    nodes = shell.list_nodes()
    killed_pids = {name: nodes[name]["pid"] for name in ("worker-1", "store-0-1")}
    for pid in killed_pids.values():
        os.kill(pid, signal.SIGKILL)

    def have_restarted():
        pids = {name: node["pid"] for name, node in shell.list_nodes().items()}
        return all(pids.get(name) not in (None, pid) for name, pid in killed_pids.items())

    wait_until(have_restarted)
    with caravel.connect(shell.cluster_file) as client:
        run = submit_sum(client)
        assert run.result(timeout=60) == 190
    assert shell.run_json("drain worker-0")["state"] == "drained"
    supervisor = psutil.Process(summary["pid"])
    processes = [supervisor, *supervisor.children(recursive=True)]
    assert "worker-0" not in shell.list_nodes()
    assert shell.run_json("down")["was_running"]
    assert not list_live_processes(processes)
    assert not shell.run_json("down")["was_running"]
    assert "caravel up" in shell.run("nodes", 1)

    foreground = shell.start_node("up --workers 1")
    with caravel.connect(shell.cluster_file) as client:
        assert client.get_run(run.id).result(timeout=60) == 190
    foreground.send_signal(signal.SIGINT)
    assert foreground.wait(60) == 0


def test_metrics_and_health_cover_every_node(shell):
    address = shell.reserve_addresses(1)
    shell.run(f"up --workers 1 --slots 3 --detach --metrics-address {address}")
    nodes = shell.list_nodes()

    def scrape_metric(name):
        families = text_string_to_metric_families(fetch_path(address, "/metrics")[1])
        samples = [sample for family in families for sample in family.samples]
        return {sample.labels["node"]: sample.value for sample in samples if sample.name == name}

    def scrape_all_nodes(name):
        """A scrape omits a node that answers late."""
        return wait_until(lambda: (values := scrape_metric(name)).keys() == nodes.keys() and values)

    wait_until(lambda: fetch_path(address, "/health")[0] == 200)
    wait_until(lambda: scrape_metric("caravel_worker_slots") == {"worker-0": 3})
    scrape_all_nodes("caravel_process_cpu_seconds_total")
    with caravel.connect(shell.cluster_file) as client:
        client.submit(caravel.task(abs).bind(-1)).result(timeout=60)
    wait_until(lambda: scrape_metric("caravel_worker_commit_seconds_count") == {"worker-0": 1})
    wait_until(lambda: sum(scrape_metric("caravel_store_leader_commits_total").values()) == 1)
    assert sum(scrape_metric("caravel_store_worker_writes_total").values()) > 1
    wait_until(lambda: sorted(scrape_metric("caravel_shard_leaders").values()) == [0, 0, 1])
    free_sizes, disk_sizes = (scrape_all_nodes(f"caravel_disk_{x}_bytes") for x in ("free", "size"))
    assert all(0 < free_sizes[name] <= disk_sizes[name] for name in nodes)
    with caravel.connect(shell.cluster_file) as client:
        client.submit(caravel.task(abs).map(range(50)), pool="empty")
    wait_until(lambda: 50 in scrape_metric("caravel_pool_ready_tasks").values())
    os.kill(nodes["worker-0"]["pid"], signal.SIGSTOP)
    status, body = fetch_path(address, "/health")
    assert status == 503
    assert "worker-0" in json.loads(body)["problems"]
    assert scrape_metric("caravel_node_up")["worker-0"] == 0


def test_worker_keeps_its_fixed_port_after_a_restart(shell):
    shell.run("up --workers 0 --replicas 1 --detach")
    assert "above 65535" in shell.run("worker --port 65535 --count 2", 2)
    address = shell.reserve_addresses(1)
    shell.start_node(f"worker --slots 1 --name fixed --port {address.rpartition(':')[2]}")
    os.kill(wait_until(lambda: shell.list_nodes().get("fixed-0", {}).get("pid")), signal.SIGKILL)
    with caravel.connect(shell.cluster_file) as client:
        run = submit_sum(client)
        assert run.result(timeout=120) == 190
        assert {task.worker.partition("/")[0] for task in run.list_tasks()} == {address}


def test_issued_credential_works_until_it_is_revoked(shell):
    shell.run("up --workers 1 --slots 2 --shards 2 --detach")
    issued = shell.run_json("user issue ada --output ada.toml")
    assert shell.run_json("user list") == [issued]
    assert "new file" in shell.run("user issue bob --output .caravel/cluster.toml", 1)
    assert "cannot run a node" in shell.run("worker --cluster ada.toml", 1)
    assert "cannot issue" in shell.run("user issue bob --output bob.toml --cluster ada.toml", 1)
    assert "another name" in shell.run("user issue admin --output admin.toml", 1)
    user_file = shell.working_directory / "ada.toml"
    with caravel.connect(user_file) as client, caravel.connect(shell.cluster_file) as admin_client:
        assert submit_sum(client).result(timeout=60) == 190
        assert [info.user for info in admin_client.list_runs()] == ["ada"]
        with pytest.raises(PermissionDeniedError):
            client.get_run(submit_sum(admin_client).id).cancel()
        assert shell.run_json("user revoke ada") == [{**issued, "is_revoked": True}]
        with pytest.raises(AuthenticationError, match="revoked"):
            submit_sum(client)
    assert "revoked" in shell.run("runs --cluster ada.toml", 1)
    reissued = shell.run_json("user issue ada --output new.toml")
    assert shell.run_json("user list") == [{**issued, "is_revoked": True}, reissued]
    assert len(shell.run_json("runs --cluster new.toml")) == 2  # It asks both shards.


def test_multi_machine_cluster_with_tls_grows_and_replaces_a_replica(shell):
    assert shell.run_json(f"init --tls --shard {shell.reserve_addresses(3)}")["uses_tls"]
    assert "exists" in shell.run(f"init --shard {shell.reserve_addresses(3)}", 1)
    original_file = shutil.copy(shell.cluster_file, shell.directory / "original.toml")
    replicas = [shell.start_node(f"store --replica {index}") for index in range(3)]
    assert "in use" in shell.run("store --replica 0", 1)
    workers = shell.start_node("worker --count 2 --slots 2 --name machine")
    with caravel.connect(original_file) as client:
        sources = [caravel.task(bytes).bind(1_000_000 + index) for index in range(8)]
        first_run = client.submit(caravel.task(lambda parts: b"".join(parts)).bind(sources))
        assert first_run.result(timeout=60) == bytes(8_000_028)

        replace_command = f"shard replace --shard 0 --replica 2 {shell.reserve_addresses(1)}"
        assert "still running" in shell.run(replace_command, 1)
        replicas[2].terminate()
        assert replicas[2].wait(60) == 0
        shell.run(replace_command)
        shell.start_node("store --replica 2 --directory empty")
        shell.wait_for_verified_replicas()
        replicas[0].terminate()
        assert replicas[0].wait(60) == 0
        assert client.get_run(first_run.id).result(timeout=60) == bytes(8_000_028)

        assert shell.run_json(f"shard init {shell.reserve_addresses(3)}")["shard_index"] == 1
        for index in range(3):
            shell.start_node(f"store --shard 1 --replica {index}")
        shell.run("shard add --shard 1")

    def submit_to_new_shard():
        with caravel.connect(original_file) as client:
            runs = [submit_sum(client) for _ in range(4)]
            assert [run.result(timeout=60) for run in runs] == [190] * 4
        return any(get_shard_index(run.id) == 1 for run in runs)

    wait_until(submit_to_new_shard)
    workers.terminate()
    assert workers.wait(60) == 0


def test_forced_verification_ends_a_stall(shell):
    shell.run(f"init --shard {shell.reserve_addresses(3)}")
    assert "--accept-data-loss" in shell.run("shard force-verify --shard 0 --replica 0", 1)
    for index in range(2):
        shell.run(f"shard force-verify --shard 0 --replica {index} --accept-data-loss")
        shell.start_node(f"store --replica {index}")
    wait_until(lambda: {"leader", "down"} <= {*shell.list_replica_states()})


def test_worker_without_a_store_stops_on_sigterm(shell):
    shell.run(f"init --shard {shell.reserve_addresses(3)}")
    worker = shell.start_node("worker --slots 1")
    worker.terminate()
    assert worker.wait(60) == 0


def test_missing_cluster_file_is_a_one_line_error(shell):
    (line,) = shell.run("nodes", 1).splitlines()
    assert "cluster.toml" in line


def test_balance_moves_leaders_to_different_hosts(shell, monkeypatch):
    shell.run(f"init --shard {shell.reserve_addresses(3)} --shard {shell.reserve_addresses(3)}")
    shell.run("up --workers 0 --detach")
    config = load_cluster_config(shell.cluster_file)

    def move_leaders_to_first_host():
        for shard_index in range(2):
            call_shard(config, shard_index, TransferLeadership(0))
        return find_leaders(probe_replicas(config)) == {"store-0-0", "store-1-0"}

    wait_until(move_leaders_to_first_host)
    rows = shell.run_json("shard balance")
    assert len({row["replica_index"] for row in rows if row["state"] == "leader"}) == 2

    def count_leader_hosts():
        reports = probe_replicas(config)
        return len({report.host for report in reports if report.name in find_leaders(reports)})

    wait_until(move_leaders_to_first_host)
    monkeypatch.setattr(leader_balance, "PROBE_INTERVAL_S", 0.05)
    with leader_balance.balance_leaders_periodically(config, config.shards[0][0]):
        wait_until(lambda: count_leader_hosts() == 2)


def test_up_and_init_take_an_object_storage_file(shell, tmp_path):
    endpoint = f"http://{shell.reserve_addresses(1)}"  # Nothing listens there.
    settings = f'credentials_file = "key.toml"\nendpoint = "{endpoint}"\n'
    (tmp_path / "key.toml").write_text('access_key_id = "a"\nsecret_access_key = "b"')
    (tmp_path / "incomplete.toml").write_text(settings)
    for bucket in ("maps", "other"):
        (tmp_path / f"{bucket}.toml").write_text(f'{settings}bucket = "{bucket}"')
    expected = caravel.ObjectStorageConfig("maps", str(tmp_path / "key.toml"), endpoint)
    up_command = "up --workers 0 --replicas 1 --detach --object-storage"

    assert "`bucket`" in shell.run(f"{up_command} incomplete.toml", 1)
    for _ in range(2):
        shell.run(f"{up_command} maps.toml")
        shell.run("down")
    assert load_cluster_config(shell.cluster_file).object_storage == expected
    assert "differs" in shell.run(f"{up_command} other.toml", 1)

    address = shell.reserve_addresses(1)
    shell.run(f"init --directory fleet --shard {address} --object-storage maps.toml")
    assert load_cluster_config(tmp_path / "fleet/cluster.toml").object_storage == expected
    remove_cluster_directory(tmp_path / "fleet")


def test_worker_command_reports_its_nodes_as_json(shell):
    shell.run("up --workers 0 --replicas 1 --detach")
    process = shell.start("worker --count 2 --slots 1 --name edge --json", stdout=subprocess.PIPE)
    lines = itertools.takewhile(lambda line: line != "]\n", process.stdout)
    assert [node["name"] for node in json.loads("".join(lines) + "]")] == ["edge-0", "edge-1"]


def test_drain_accepts_the_name_of_a_command_with_one_worker(shell):
    shell.run("up --workers 0 --replicas 1 --detach")
    shell.start_node("worker --count 2 --slots 1 --name pair")
    worker = shell.start_node("worker --slots 1 --name single")
    wait_until(lambda: len(shell.run_json("nodes")) == 4)
    assert "matches 2 connected workers" in shell.run("drain pair", 1)
    shell.run("drain single")
    assert worker.wait(60) == 0
