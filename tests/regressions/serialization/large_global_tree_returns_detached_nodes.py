# shared-cluster: 2
"""A returned child of a global tree with over 1,024 nodes is not among its own parent's children.

The parent is the reader's own object, and the child is a copy.
With `--control`, the tree has 1,000 children.
"""

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class Region:
    def __init__(self, parent=None):
        self.parent, self.children = parent, []
        if parent:
            parent.children.append(self)


ROOT = Region()
for _ in range(1000 if IS_CONTROL else 1100):
    Region(ROOT)


@caravel.task
def select_last_region():
    return ROOT.children[-1]


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        region = client.submit(select_last_region.bind()).result(TIMEOUT_S)
    got = describe_outcome(lambda: region.parent.children.index(region))
    exit_with_verdict(len(ROOT.children) - 1, got)
