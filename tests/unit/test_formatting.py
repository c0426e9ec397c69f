import numpy as np
import pandas as pd
import pytest

from caravel.client.formatting import convert_to_builtins, escape_control_characters


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (np.array(["2020-01-02", "NaT"], "M8[ns]"), ["2020-01-02T00:00:00", None]),
        (np.datetime64("2020-01-02"), "2020-01-02"),
        (np.timedelta64(10**9, "ns"), "PT1S"),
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


def test_carriage_return_is_escaped_unless_it_ends_a_line():
    assert escape_control_characters("a,b\r\n1\r2\r\n") == "a,b\r\n1\\r2\r\n"
    assert escape_control_characters("a\r\n", is_single_line=True) == "a\\r\\n"


def test_missing_values_of_pandas_become_null():
    assert convert_to_builtins([pd.NA, pd.Series([pd.NaT])]) == [None, {"0": None}]
