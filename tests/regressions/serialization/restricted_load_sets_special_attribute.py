"""Another user's result sets a special attribute in the reader, which the loader must refuse.

`require_plain_names` exists because such an attribute can "point NumPy to an address". It checks
only a `dict`, while the Python unpickler's BUILD takes any mapping. The attribute here is only a
marker, which nothing uses. With --control, the state is a dict.
"""

import collections
import types

from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel


class MarkedCounter:
    def __reduce__(self):
        state = {"__array_interface__": "marker"}
        return collections.Counter, (), state if IS_CONTROL else types.MappingProxyType(state)


if __name__ == "__main__":
    with start_multi_user_cluster() as (cluster, directory):
        user_file = issue_user_file(cluster, directory, "ada")
        with caravel.connect(user_file) as owner, cluster.connect() as admin:
            run = owner.submit(caravel.task(MarkedCounter).bind())
            run.wait(60)
            try:
                got = vars(admin.get_run(run.id).result(timeout=60))
            except caravel.SerializationError as error:
                print(error)
                got = "a refusal"
    exit_with_verdict("a refusal", got, got == "a refusal")
