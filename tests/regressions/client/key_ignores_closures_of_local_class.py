"""A key returns the first run's result for another closure value in a class that a function defines.

The value is in the closure of `__call__` or of a property, or in an attribute of a base class.
With `--control`, it is in the closure of an ordinary method.
"""

import sys

from _support import IS_CONTROL, report_outcome, start_cluster_with_client

import caravel


def build_callable(threshold):
    class Classifier:
        def __call__(self):
            return threshold

    return caravel.task(lambda classifier: classifier()).bind(Classifier())


def build_property(threshold):
    class Settings:
        @property
        def value(self):
            return threshold

    return caravel.task(lambda settings: settings.value).bind(Settings())


def build_subclass(threshold):
    class Base:
        value = threshold

    class Settings(Base):
        pass

    return caravel.task(lambda settings: settings.value).bind(Settings())


def build_method(threshold):
    class Settings:
        def get_value(self):
            return threshold

    return caravel.task(lambda settings: settings.get_value()).bind(Settings())


def main():
    builders = [build_method] if IS_CONTROL else [build_callable, build_property, build_subclass]
    outcomes = []
    with start_cluster_with_client(workers=1) as (_, client, _):
        for build_node in builders:
            key = build_node.__name__
            assert client.submit(build_node(0.3), idempotency_key=key).result(60) == 0.3
            try:
                outcomes.append(client.submit(build_node(0.7), idempotency_key=key).result(60))
            except caravel.IdempotencyKeyError as error:
                outcomes.append(type(error).__name__)
    return report_outcome(["IdempotencyKeyError"] * len(builders), outcomes)


if __name__ == "__main__":
    sys.exit(main())
