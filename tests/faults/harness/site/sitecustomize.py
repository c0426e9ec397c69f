"""Applies $FAULT_PATCHES in a launcher process, whose nodes inherit them. See patches.py."""

import os
import pkgutil
import sys

if "caravel.cluster.launcher_process" in sys.orig_argv:
    for patch_name in os.environ["FAULT_PATCHES"].split():
        pkgutil.resolve_name(patch_name)().start()
