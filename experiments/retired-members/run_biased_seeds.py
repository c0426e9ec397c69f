"""Like `python -m tests.simulation`, with frequent replacements and disk losses.

Run it with the repository's root in PYTHONPATH. See journal/retired-members.md.
"""

import sys
from unittest.mock import patch

from tests.simulation.__main__ import main
from tests.simulation.replica_faults import ReplicaFaults

WEIGHTS = {
    "_replace_machine": 8,
    "_replace_lost_machine": 1,
    "_wipe_disk": 2,
    "_roll_back_disk": 3,
    "_swap_machine": 3,
    "_back_up_disk": 1,
    "_cut_power": 1,
    "_cut_all_power": 0.3,
    "_cut_off_retired_machines": 0.5,
}
initialize_faults = ReplicaFaults.__init__


def initialize_biased_faults(faults, *arguments, **options):
    initialize_faults(faults, *arguments, **options)
    faults._mean_interval_s = 0.1
    faults._weights = [WEIGHTS.get(fault.__name__, 0.01) for fault in faults._faults]


if __name__ == "__main__":
    with patch.object(ReplicaFaults, "__init__", initialize_biased_faults):
        sys.exit(main())
