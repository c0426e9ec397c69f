import decimal

import numpy as np
import pandas as pd
import pytest

from caravel.client.formatting import convert_to_builtins, escape_control_characters

EPOCH = "1970-01-01T00:00:00"


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (np.array(["2020-01-02", "NaT"], "M8[ns]"), ["2020-01-02T00:00:00", None]),
        (np.datetime64("2020-01-02"), "2020-01-02"),
        (np.timedelta64(10**9, "ns"), "PT1S"),
        (np.array([10**12], "m8[ps]"), ["PT1S"]),
        (np.array([0], ">M8[ns]"), ["1970-01-01T00:00:00"]),
        (np.array([(10**9, [0])], [("a", "m8[ns]"), ("b", "M8[ns]", 1)]), [["PT1S", [EPOCH]]]),
        (pd.Series([pd.Timedelta(1, "s")], pd.to_datetime([0])), {EPOCH: "PT1S"}),
        ({np.datetime64(0, "ns"): decimal.Decimal("NaN")}, {EPOCH: None}),
        ({("a", pd.Timestamp(0)): 1}, {f"('a', '{EPOCH}')": 1}),
        (np.ma.masked_equal([1, 2], 2), [1, None]),
        (pd.Series({"red": 0.5, "nir": np.nan}), {"red": 0.5, "nir": None}),
        (pd.Series({"first": pd.Timestamp("2020-01-02")}), {"first": "2020-01-02T00:00:00"}),
    ],
)
def test_json_form_keeps_times_and_labels(value, expected):
    assert convert_to_builtins(value) == expected


@pytest.mark.parametrize("value", [{1: "a", "1": "b"}, pd.Series([1, 2], index=["a", "a"])])
def test_json_form_drops_no_item(value):
    with pytest.raises(ValueError, match="equal as strings"):
        convert_to_builtins(value)


@pytest.mark.parametrize("value", [np.timedelta64(3, "M"), np.array(["20000-01-01"], "M8[D]")])
def test_json_form_has_no_time_as_a_bare_integer(value):
    with pytest.raises(ValueError, match="outside the range"):
        convert_to_builtins(value)


def test_carriage_return_is_escaped_unless_it_ends_a_line():
    assert escape_control_characters("a,b\r\n1\r2\r\n") == "a,b\r\n1\\r2\r\n"
    assert escape_control_characters("a\r\n", is_single_line=True) == "a\\r\\n"


def test_missing_values_of_pandas_become_null():
    assert convert_to_builtins([pd.NA, pd.Series([pd.NaT])]) == [None, {"0": None}]
