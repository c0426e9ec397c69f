# shared-cluster: 2
"""A `bind` sends another thread's values of a global `threading.local` (VAL1, API2).

Each thread sets its value once, and the binds do not overlap. With --control it is a `ContextVar`.
"""

import contextvars
import threading
from concurrent.futures import ThreadPoolExecutor

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90
REQUEST = threading.local()
CUSTOMER = contextvars.ContextVar("customer")


@caravel.task
def get_output_directory():
    return f"maps/{CUSTOMER.get() if IS_CONTROL else REQUEST.customer}"


if __name__ == "__main__":
    customers = ["ada", "bob", "cyd", "dan"]
    barrier, lock = threading.Barrier(len(customers)), threading.Lock()

    def serve_request(customer):
        if IS_CONTROL:
            CUSTOMER.set(customer)
        else:
            REQUEST.customer = customer
        barrier.wait()
        with lock:
            node = get_output_directory.bind()
        return get_output_directory(), client.submit(node).result(TIMEOUT_S)

    with (
        start_value_cluster() as cluster,
        cluster.connect() as client,
        ThreadPoolExecutor(len(customers)) as pool,
    ):
        expected, got = zip(*pool.map(serve_request, customers), strict=False)
    exit_with_verdict(expected, got)
