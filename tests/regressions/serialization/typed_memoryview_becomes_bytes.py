# shared-cluster: 2
"""A `memoryview` of numbers arrives as its raw bytes, with no error (VAL1).

With --control the value is the `array.array` itself.
"""

import array

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


@caravel.task
def read_heights():
    heights = array.array("d", [0.5, 1.5, 2.5])
    return (heights if IS_CONTROL else memoryview(heights))[1:]


if __name__ == "__main__":
    add_up = caravel.task(sum)
    with start_value_cluster() as cluster, cluster.connect() as client:
        try:
            nodes = [add_up.bind(read_heights()), add_up.bind(read_heights.bind())]
            got = client.submit(nodes).result(TIMEOUT_S)
        except (caravel.SerializationError, caravel.RunFailedError) as error:
            print(f"expected the values or a refusal, got {type(error).__name__}")
            raise SystemExit(0) from None
    exit_with_verdict([sum(read_heights())] * 2, got)
