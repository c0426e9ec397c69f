"""Usage, as root: operate.py DIRECTORY SEED STEP...

Follows docs/deployment.md with the `caravel` command only. Each machine has its own directory,
cluster file and /dev/shm. With the step `upgrade_cluster`, earlier steps use $PREVIOUS_PYTHON.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

from caravel.cluster.inspection import probe_replicas
from caravel.configuration.cluster_file import load_cluster_config
from caravel.transport.addresses import bind_socket

SOURCE_DIRECTORY = Path(__file__).absolute().parent
FILE_PATTERNS = ("wal.0", "wal.1", "snapshots", "history.sqlite*", "blobs", "blobs/v1/small*")


def signal_tree(process, signal_number=signal.SIGKILL):
    if process is not None and process.poll() is None:
        parent = psutil.Process(process.pid)
        for member in [*parent.children(recursive=True), parent]:
            with contextlib.suppress(psutil.NoSuchProcess):
                member.send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            process.wait()


class Machine:
    def __init__(self, cluster, index, address):
        self.cluster, self.index, self.address, self.process = cluster, index, address, None
        self.directory = cluster.directory / f"machine-{len(cluster.all_machines)}"
        self.data_directory = self.directory / f"store-0-{index}"
        self.cluster_file = self.directory / "cluster.toml"
        (self.directory / "shm").mkdir(parents=True)
        shutil.copy(cluster.cluster_file, self.cluster_file)
        cluster.all_machines.append(self)

    def start_replica(self):
        script = 'mount --bind "$0" /dev/shm && exec "$@"'
        prefix = ["unshare", "-m", "sh", "-c", script, self.directory / "shm"]
        options = ["--replica", self.index, "--cluster", self.cluster_file]
        command = [*prefix, self.cluster.python, "-m", "caravel", "store", *options]
        self.process = self.cluster.start_process(*command)

    def kill_replica(self, is_reboot=False):
        signal_tree(self.process)
        time.sleep(0.05)
        for path in (self.directory / "shm").glob("*.marker") if is_reboot else ():
            path.unlink()

    def delete_files(self, patterns):
        print(f"deleting {patterns} of replica={self.index}")
        for pattern in patterns:
            for path in self.data_directory.glob(pattern):
                (shutil.rmtree if path.is_dir() else os.unlink)(path)


class Cluster:
    def __init__(self, directory, seed, python):
        self.directory, self.random, self.python = directory, random.Random(seed), python
        self.cluster_file = directory / "operator" / "cluster.toml"
        self.record_file = directory / "records.jsonl"
        self.all_machines, self.retired, self.processes, self.sockets = [], [], [], []
        directory.mkdir(parents=True)
        addresses = [self.reserve_address() for _ in range(3)]
        self.run_command("init", "--shard", ",".join(addresses))
        self.members = [Machine(self, *item) for item in enumerate(addresses)]
        for machine in self.members:
            (self.cluster_file.parent / machine.data_directory.name).rename(machine.data_directory)

    def start_all(self):
        for machine in self.members:
            machine.start_replica()
        self.wait_until_healthy()
        # Workers and the client never receive a newer file.
        file = shutil.copy(self.cluster_file, self.cluster_file.with_name("initial.toml"))
        self.start_process(self.python, "-m", "caravel", "worker", "--slots", 6, "--cluster", file)
        load_script = SOURCE_DIRECTORY / "load.py"
        self.start_process(self.python, load_script, "submit", file, self.record_file)
        self.wait_for_progress()

    def reserve_address(self):
        self.sockets.append(bind_socket("127.0.0.1:0"))
        return f"127.0.0.1:{self.sockets[-1].getsockname()[1]}"

    def start_process(self, *command):
        environment = os.environ | {"PYTHONPATH": str(SOURCE_DIRECTORY / "site")}
        with (self.directory / "output.log").open("a") as log:
            options = {"env": environment, "stdout": log, "stderr": log, "cwd": self.directory}
            self.processes.append(subprocess.Popen(list(map(str, command)), **options))
        return self.processes[-1]

    def run_command(self, *arguments, timeout_s=60):
        command = [self.python, "-m", "caravel", *arguments, "--cluster", self.cluster_file]
        result = subprocess.run(
            list(map(str, command)), capture_output=True, text=True, timeout=timeout_s
        )
        if result.returncode:
            raise RuntimeError(f"{arguments=} failed: {result.stderr}")
        return result.stdout

    def wait_until(self, condition):
        deadline = time.monotonic() + 45
        while not condition():
            assert time.monotonic() < deadline, self.run_command("shard", "--json")
            time.sleep(0.1)

    def wait_until_healthy(self):
        def is_healthy():
            time.sleep(0.4)
            with contextlib.suppress(RuntimeError):
                rows = json.loads(self.run_command("shard", "--json"))
                return all(row["state"] in ("leader", "follower") for row in rows)

        self.wait_until(is_healthy)

    def wait_for_progress(self):
        self.record_file.touch()
        count = self.record_file.read_text().count("is_correct")
        self.wait_until(lambda: self.record_file.read_text().count("is_correct") > count + 3)

    def find_leader_status(self):
        reports = probe_replicas(load_cluster_config(self.cluster_file), checks_health=False)
        return next((item for item in reports if item.status and item.status.is_leader), None)

    def is_promoted(self, machine):
        leader = self.find_leader_status()
        return leader and leader.status.membership.list_members(machine.index)[-1].role == 1

    def retire_machine(self, index, is_same_address=False, options=(), is_interrupted=False):
        old = self.members[index]
        old.kill_replica(self.random.random() < 0.5)
        address = old.address if is_same_address else self.reserve_address()
        command = "shard", "replace", "--shard", 0, "--replica", index, address, *options
        for _ in range(3 * is_interrupted):
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.run_command(*command, timeout_s=self.random.uniform(0.2, 0.7))
        self.run_command(*command)
        if not is_same_address:
            self.retired.append(old)
        self.members[index] = Machine(self, index, address)
        return self.members[index]

    def inject_fault(self, fault, successor):
        other = self.random.choice([item for item in self.members if item is not successor])
        running = [item for item in self.members if item.process]
        if fault == "boot_retired":
            for machine in self.retired:
                machine.start_replica()
            time.sleep(2)
            return
        if fault == "kill_leader" and (leader := self.find_leader_status()):
            other = self.members[leader.replica_index]
        victims = {"power_failure": running, "erase_successor": [successor]}.get(fault, [other])
        victims = [machine for machine in victims if machine in running]
        for machine in victims:
            machine.kill_replica(is_reboot=fault != "kill_leader")
        for machine in victims:
            if fault.startswith("erase"):
                shutil.rmtree(machine.data_directory, ignore_errors=True)
            machine.start_replica()

    def complete_change(self, successor, faults):
        point = self.random.choice(["logged", "started", "promoted", "promoted"])
        fault = self.random.choice(faults)
        print(f"replica={successor.index} {point=} {fault=}")
        if point != "logged":
            successor.start_replica()
            time.sleep(self.random.uniform(0.5, 2))
        if point == "promoted":
            self.wait_until(lambda: self.is_promoted(successor))
        self.inject_fault(fault, successor)
        if fault != "boot_retired" and self.random.random() < 0.3:
            print("with the retired machines")
            self.inject_fault("boot_retired", successor)
        for machine in self.members:
            if machine.process is None:
                machine.start_replica()
        self.wait_until_healthy()
        self.wait_for_progress()
        for machine in self.retired:
            machine.kill_replica()
        del self.retired[:-3]

    def replace_with_fault(self):
        is_same_address, is_lost, is_interrupted = (self.random.random() < 0.3 for _ in range(3))
        print(f"{is_same_address=} {is_lost=} {is_interrupted=}")
        index = self.random.randrange(len(self.members))
        options = ["--lost"] * is_lost
        successor = self.retire_machine(index, is_same_address, options, is_interrupted)
        faults = ["boot_retired", "kill_leader", "reboot_other", "power_failure", "erase_successor"]
        self.complete_change(successor, faults + ["erase_other"] * 2 * (not is_lost))

    def grow_shard(self):
        addresses = [self.reserve_address() for _ in range(2)]
        for _ in range(2):
            self.run_command("shard", "grow", "--shard", 0, ",".join(addresses))
        self.members += [Machine(self, *item) for item in enumerate(addresses, 3)]
        self.complete_change(self.members[3], ["kill_leader", "power_failure", "erase_other"])

    def replace_all(self):
        for index in range(len(self.members)):
            self.retire_machine(index).start_replica()
            self.wait_until_healthy()

    def boot_retired_alone(self):
        """A run that the retired machines confirm is recorded, and fails the verification."""
        for machine in self.members:
            signal_tree(machine.process, signal.SIGSTOP)
        clients = []
        for machine in self.retired:
            machine.start_replica()
            arguments = "submit", machine.cluster_file, self.record_file
            load_script = SOURCE_DIRECTORY / "load.py"
            clients.append(self.start_process(self.python, load_script, *arguments))
        time.sleep(8)
        for process in clients + [machine.process for machine in self.retired]:
            signal_tree(process)
        for machine in self.members:
            signal_tree(machine.process, signal.SIGCONT)

    def replace_after_power_failure(self):
        index = self.random.randrange(len(self.members))
        for machine in self.members:
            machine.kill_replica(is_reboot=True)
        for machine in self.members:
            if machine.index != index:
                machine.start_replica()
        time.sleep(4)
        faults = ["boot_retired", "kill_leader", "power_failure", "erase_successor"]
        self.complete_change(self.retire_machine(index), faults)

    def delete_files_in_turn(self):
        for machine in self.members:
            machine.kill_replica(self.random.random() < 0.5)
            machine.delete_files(self.random.sample(FILE_PATTERNS, self.random.randint(1, 3)))
            machine.start_replica()
            self.wait_until_healthy()

    def retire_without_successor(self):
        self.retire_machine(self.random.randrange(len(self.members)))

    def replace_all_at_same_addresses(self):
        for index in range(len(self.members)):
            self.retire_machine(index, is_same_address=True).start_replica()
            self.wait_until_healthy()

    def replace_second_lost_machine(self):
        """The second machine's address is gone too, so the first old machine has to boot."""
        first_index, second_index = self.random.sample(range(3), 2)
        successor = self.retire_machine(first_index)
        if is_promoted := self.random.random() < 0.5:
            successor.start_replica()
            self.wait_until(lambda: self.is_promoted(successor))
        self.members[second_index].kill_replica()
        if not is_promoted:
            successor.start_replica()
        try:
            self.retire_machine(second_index).start_replica()
        except RuntimeError as error:
            print(f"{is_promoted=} {error}", self.run_command("shard"))
            self.retired[-1].start_replica()
            time.sleep(12)  # The first command takes effect, and the first replacement ends.
            self.retire_machine(second_index).start_replica()
        self.wait_until_healthy()
        for machine in self.retired:
            machine.kill_replica()

    def rotate_addresses(self):
        """One spare machine: each successor takes the address of the machine retired before it."""
        address = self.reserve_address()
        for index, old in enumerate(self.members):
            old.kill_replica()
            self.run_command("shard", "replace", "--shard", 0, "--replica", index, address)
            self.members[index], address = Machine(self, index, address), old.address
            self.members[index].start_replica()
            self.wait_until_healthy()
            self.wait_for_progress()
        arguments = "verify", self.cluster_file.with_name("initial.toml"), self.record_file
        subprocess.run([sys.executable, SOURCE_DIRECTORY / "load.py", *arguments], check=True)

    def replace_two_at_once(self):
        indices = self.random.sample(range(5), 2)
        _, successor = (self.retire_machine(index) for index in indices)
        self.complete_change(successor, ["boot_retired", "kill_leader", "power_failure"])

    def upgrade_cluster(self):
        for process in self.processes:
            signal_tree(process)
        self.python, is_reboot = sys.executable, self.random.random() < 0.5
        for machine in self.members:
            machine.kill_replica(is_reboot)
        if self.retired:
            self.boot_retired_alone()
        self.inject_fault("boot_retired", None)
        self.start_all()
        for machine in self.retired:
            machine.kill_replica()


def run_steps(directory, seed, *steps):
    python = os.environ["PREVIOUS_PYTHON"] if "upgrade_cluster" in steps else sys.executable
    cluster = Cluster(Path(directory), int(seed), python)
    try:
        cluster.start_all()
        for step in steps:
            print(time.strftime("%X"), step)
            getattr(cluster, step)()
        cluster.wait_for_progress()
        record_file = shutil.copy(cluster.record_file, cluster.directory / "final.jsonl")
        arguments = "verify", cluster.cluster_file, record_file
        subprocess.run([sys.executable, SOURCE_DIRECTORY / "load.py", *arguments], check=True)
    finally:
        for process in cluster.processes:
            signal_tree(process)


if __name__ == "__main__":
    run_steps(*sys.argv[1:])
