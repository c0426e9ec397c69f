# case: enum
# case: metaclass
# case: special_attribute
# marks: slow
"""A key returns the first run's result for another value in a local class (N255).

The value is in the closure of an enum's method or of a metaclass's, or in a `__dunder__` attribute.
With --control, it is in the closure of an ordinary method.
"""

import enum
import sys

from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

import caravel


def create_band(case, scale):
    if case == "enum":

        class Band(enum.Enum):
            RED = 1

            def get_scale(self):
                return scale

        return Band.RED
    if case == "metaclass":

        class BandType(type):
            def get_scale(cls):
                return scale

        return BandType("Band", (), {})
    if case == "special_attribute":

        class Band:
            __scale__ = scale

            def get_scale(self):
                return self.__scale__

        return Band()

    class Band:
        def get_scale(self):
            return scale

    return Band()


@caravel.task
def read_scale(band):
    return band.get_scale()


if __name__ == "__main__":
    outcomes, all_cases = {}, ["enum", "metaclass", "special_attribute"]
    with start_multi_user_cluster() as (cluster, _), cluster.connect() as client:
        for case in [item for item in sys.argv[1:] if item in all_cases] or all_cases:
            try:
                for scale in 1, 2:
                    node = read_scale.bind(create_band("plain" if IS_CONTROL else case, scale))
                    outcomes[case] = client.submit(node, idempotency_key=case).result(timeout=60)
            except caravel.IdempotencyKeyError:
                outcomes[case] = "refused"
    exit_with_verdict("each refused", outcomes, set(outcomes.values()) == {"refused"})
