"""Applies $SCHEDULING_VARIANTS in a launcher process, whose nodes inherit the patches."""

import os
import sys

if "caravel.cluster.launcher_process" in sys.orig_argv:
    try:
        from variants import apply_variant

        for variant_name in os.environ["SCHEDULING_VARIANTS"].split("+"):
            apply_variant(variant_name)
    except Exception as error:
        # `site` would only print the error, and the default would be measured under another name.
        sys.exit(f"cannot apply the scheduling variants: {error!r}")
