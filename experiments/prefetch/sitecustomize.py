"""Disables the prefetch of large inputs while the file at PREFETCH_SWITCH_PATH exists."""

import os

if switch_path := os.environ.get("PREFETCH_SWITCH_PATH"):
    from caravel.worker.data.prefetcher import Prefetcher

    prefetch_outputs = Prefetcher.prefetch_outputs

    def prefetch_unless_disabled(*arguments):
        if not os.path.exists(switch_path):
            prefetch_outputs(*arguments)

    Prefetcher.prefetch_outputs = prefetch_unless_disabled
