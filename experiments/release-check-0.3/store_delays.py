"""Patches that make replicas send busy notices, and keep several rounds in flight."""

import random
import time
from unittest.mock import patch

from caravel.raft.directory import WalFile
from caravel.store.replica import Replica

_generator = random.SystemRandom()


def delay_entries():
    apply_entry = Replica.apply_entry

    def apply_slowly(*arguments):
        if _generator.random() < 0.004:
            deadline = time.monotonic() + _generator.uniform(0.2, 2.0)
            while time.monotonic() < deadline:
                pass
        apply_entry(*arguments)

    return patch.object(Replica, "apply_entry", apply_slowly)


def delay_syncs():
    sync = WalFile.sync

    def sync_slowly(wal_file):
        time.sleep(_generator.expovariate(1 / 0.025))
        sync(wal_file)

    return patch.object(WalFile, "sync", sync_slowly)
