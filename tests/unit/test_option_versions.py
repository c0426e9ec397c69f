"""The client's library options in an executor that has another version of the library."""

import pickle
import sys

import numpy as np
import pytest

import caravel
from caravel.serialization.context.library_options import TaskOptions
from caravel.serialization.context.option_table import get_option_access


def test_numpy_takes_the_print_options_that_it_has():
    access = get_option_access("numpy")
    options = access.read(np)
    options["print"] = options["print"] | {"precision": 3, "option_of_later_version": None}
    with np.printoptions():
        access.write(np, options)
        assert np.get_printoptions()["precision"] == 3


def test_only_default_options_may_be_inapplicable(monkeypatch):
    monkeypatch.setattr(sys, "meta_path", sys.meta_path.copy())
    serialized_options = [("numpy", pickle.dumps({"errors": {"option_of_later_version": "warn"}}))]
    TaskOptions(serialized_options, default_names=["numpy"])
    with pytest.raises(caravel.SerializationError, match="client's options of numpy"):
        TaskOptions(serialized_options)
