"""A value that pickles as a global of `_asyncio` breaks asyncio in its executor.

--control: the argument is a function of another module.
"""

import asyncio
import math
import sys

import caravel


@caravel.task
def wait_with_timeout(unused_function, module_name):
    module = __import__(module_name)  # A template imports no module that only an argument names.

    async def wait():
        async with module.timeout(60):
            return type(module.current_task()) is sys.modules["_asyncio"].Task

    return module.run(wait())


function = math.sqrt if "--control" in sys.argv else asyncio.get_running_loop
with caravel.LocalCluster(workers=1, slots=1, replicas=1) as cluster, cluster.connect() as client:
    try:
        outcome = client.submit(wait_with_timeout.bind(function, "asyncio")).result(timeout=120)
    except caravel.RunFailedError as error:
        outcome = repr(error.__cause__)
print(f"expected True, got {outcome}")
sys.exit(outcome is not True)
