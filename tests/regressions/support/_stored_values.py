"""Makes a worker store an intermediate output whole."""

import argparse
import copy
import operator


class StoredValue:
    """Loads as `value`. Its pickle has an unverified type, and arrays that it builds itself."""

    def __init__(self, value):
        self.value = value

    def __reduce__(self):
        return operator.getitem, ([copy.deepcopy(self.value), argparse.Namespace()], 0)
