# requires: root unshare
# marks: slow
# case: index
# case: row
# case: renamed
# case: header
"""One flipped bit in a list index makes the only replica of a shard delete all its runs.

docs/reliability.md says that these indices are verified at each start, and rebuilt. The start
instead removes the history file, keeps no copy, and discards the log.

row: the bit is in a run's archive.
renamed: so it is, and the replica has renamed the file after a read of that row.
header: the file cannot be repaired, and must be kept.
--control: no bit is flipped.
"""

import contextlib
import sqlite3
import sys

from _deployment import Cluster
from _history import wait_for_snapshots
from _store_machines import start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, wait_until

import caravel


def flip_index_bit(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        statement = "SELECT rootpage FROM sqlite_master WHERE name = 'runs_by_name'"
        (page_number,) = connection.execute(statement).fetchone()
        (page_size,) = connection.execute("PRAGMA page_size").fetchone()
    data = bytearray(path.read_bytes())
    data[data.index(b"flood-map", (page_number - 1) * page_size, page_number * page_size)] ^= 1
    path.write_bytes(data)


def damage_file(path):
    if "header" in sys.argv:
        path.write_bytes(b"damaged" + path.read_bytes()[7:])
    elif "row" in sys.argv or "renamed" in sys.argv:
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            connection.execute("UPDATE run_details SET archive = x'00' WHERE rowid = 1")
        if "renamed" in sys.argv:
            path.rename(path.with_suffix(".corrupt"))
    else:
        flip_index_bit(path)


def main():
    with Cluster() as cluster:
        ((machine,),) = start_machines(cluster, [1])
        cluster.start_worker()
        with caravel.connect(cluster.cluster_file) as client:
            client.submit(caravel.task(abs).bind(-7), name="flood-map").result(HANG_TIMEOUT_S)
            wait_for_snapshots(client, [machine])
            machine.stop_replica()
            path = machine.replica_directory / "history.sqlite"
            if not IS_CONTROL:
                damage_file(path)
            data = path.read_bytes() if "header" in sys.argv else None
            machine.start_replica()
            if data is not None:
                wait_until(path.with_suffix(".corrupt").exists, description="history.corrupt")
                is_kept = path.with_suffix(".corrupt").read_bytes() == data
                return report_outcome("an unchanged history.corrupt", f"{is_kept=}", is_kept)
            with contextlib.suppress(TimeoutError):
                cluster.wait_until_healthy()
            run_count = len(client.list_runs())
    return report_outcome("6 runs", f"{run_count} runs", run_count == 6)


if __name__ == "__main__":
    sys.exit(main())
