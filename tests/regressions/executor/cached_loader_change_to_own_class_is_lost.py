# case: slots
# case: pydantic
# case: namedtuple
# case: estimator
"""Later tasks lack a cached loader's change to a global instance of the script's own class.

The class is a dataclass with slots, a pydantic model, a named tuple or a scikit-learn estimator.
The control uses a dataclass without slots.
"""

import dataclasses
import functools
import sys
import typing

import pydantic
from _support import IS_CONTROL, call_directly, exit_with_verdict, start_value_client
from sklearn.base import BaseEstimator

import caravel


@dataclasses.dataclass(slots=not IS_CONTROL)
class Slots:
    gains: dict


class Model(pydantic.BaseModel):
    gains: dict


class Record(typing.NamedTuple):
    gains: dict


class Estimator(BaseEstimator):
    def __init__(self, gains):
        self.gains = gains


classes = {"pydantic": Model, "namedtuple": Record, "estimator": Estimator}
cls = Slots if IS_CONTROL else next((classes[x] for x in sys.argv if x in classes), Slots)
SETTINGS = cls(gains={"red": 1})


@functools.cache
def load_calibration():
    SETTINGS.gains["red"] = 10


def scale_value(value):
    load_calibration()
    return value * SETTINGS.gains["red"]


with start_value_client() as client:
    expected = call_directly(lambda: [scale_value(value) for value in range(1, 5)])
    got = client.submit(caravel.task(scale_value).map(range(1, 5))).result(timeout=120)
exit_with_verdict(expected, got)
