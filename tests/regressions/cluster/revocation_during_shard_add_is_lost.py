# marks: slow
"""A user who is revoked while `caravel shard add` copies the users keeps access to the new shard.

An admin revokes with an issued file. The script pauses `shard add` to stand in for the time that it
takes to copy 900 users. The control revokes after `shard add`.
"""

import signal
import sys

from _deployment import Cluster, read_config, write_config
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel
from caravel.cluster.inspection import probe_replicas
from caravel.cluster.users import issue_user_file
from caravel.configuration.cluster_file import load_cluster_config


def get_applied_index(config):
    def get_status():
        return probe_replicas(config, checks_health=False)[-1].status

    return wait_until(get_status, description="a status").applied_index


with Cluster() as cluster:
    cluster.initialize_cluster([cluster.allocate_addresses(1)])
    cluster.start_replicas()
    cluster.start_worker()
    cluster.wait_until_healthy()
    admin_file, user_file = cluster.root / "admin.toml", cluster.root / "ada.toml"
    cluster.run_command("user", "issue", "grace", "--admin", "--output", admin_file)
    cluster.run_command("user", "issue", "ada", "--output", user_file)
    config = load_cluster_config(cluster.cluster_file)
    for index in range(100):  # The function behind `caravel user issue`.
        issue_user_file(config, f"analyst-{index}", "user", cluster.root / f"{index}.toml")
    cluster.run_command("shard", "init", *cluster.allocate_addresses(1))
    cluster.start_replica(1, 0)
    cluster.wait_until_healthy()
    config = load_cluster_config(cluster.cluster_file)
    start_index = get_applied_index(config)
    addition = cluster.start_process("add", "shard", "add", "--shard", 1)
    while get_applied_index(config) == start_index:
        pass
    if IS_CONTROL:
        addition.wait()
    addition.send_signal(signal.SIGSTOP)
    cluster.run_command("user", "revoke", "ada", cluster_file=admin_file)
    addition.send_signal(signal.SIGCONT)
    assert addition.wait() == 0
    print(*(row for row in cluster.run_command("user").stdout.splitlines() if " ada " in row))
    write_config(user_file, {**read_config(user_file), "shards": config.shards})
    outcome = "a refusal"
    for _ in range(5):
        try:
            with caravel.connect(user_file) as client:
                outcome = (
                    f"the result {client.submit(caravel.task(abs).bind(-7)).result(HANG_TIMEOUT_S)}"
                )
        except caravel.CaravelError as error:
            print(repr(error))
sys.exit(report_outcome("a refusal of the revoked user", outcome, outcome == "a refusal"))
