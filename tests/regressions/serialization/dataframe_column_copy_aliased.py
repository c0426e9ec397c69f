"""A write to one dataframe column also changes another column, or another dataframe.

`frame["reported_crop"] = frame["crop"]` is a copy under pandas' copy-on-write. After a transfer,
both columns are one extension array without copy-on-write references, so a write changes both.
The same happens between `frame` and `frame.reset_index()` in one output.
With --control, the copies are made with `.copy()`.

Requires pandas 3, geopandas and shapely.
"""

import geopandas as gpd
import pandas as pd
import shapely
from _support import IS_CONTROL, exit_with_verdict, read_result, start_user_session

import caravel


@caravel.task
def load_fields(makes_deep_copies):
    fields = gpd.GeoDataFrame(
        {"crop": ["maize", "soy", "maize"], "ndvi": [0.1, 0.7, 0.8]},
        geometry=[shapely.box(0, 0, 10, 10)] * 3,
    )
    for name in ("crop", "geometry"):
        fields[f"reported_{name}"] = fields[name].copy() if makes_deep_copies else fields[name]
    return fields


@caravel.task
def correct_fields(fields):
    """Return the number of changed labels, and the total reported area."""
    is_bare = fields["ndvi"] < 0.2
    fields.loc[is_bare, "crop"] = "fallow"
    fields.loc[is_bare, "geometry"] = shapely.box(0, 0, 1, 1)
    changed_count = int((fields["crop"] != fields["reported_crop"]).sum())
    return changed_count, float(fields["reported_geometry"].area.sum())


@caravel.task
def load_scenes(makes_deep_copies):
    raw = pd.DataFrame({"acquired_at": pd.date_range("2024-01-01", periods=3)})
    cleaned = raw.reset_index(drop=True)
    return raw, cleaned.copy() if makes_deep_copies else cleaned


@caravel.task
def count_raw_dates(scenes):
    raw, cleaned = scenes
    cleaned.loc[0, "acquired_at"] = pd.NaT
    return int(raw["acquired_at"].count())


if __name__ == "__main__":
    expected = {
        "output": correct_fields(load_fields(IS_CONTROL)),
        "argument": correct_fields(load_fields(IS_CONTROL)),
        "two_frames": count_raw_dates(load_scenes(IS_CONTROL)),
    }
    with start_user_session() as (_, client, _):
        nodes = {
            "output": correct_fields.bind(load_fields.bind(IS_CONTROL)),
            "argument": correct_fields.bind(load_fields(IS_CONTROL)),
            "two_frames": count_raw_dates.bind(load_scenes.bind(IS_CONTROL)),
        }
        got = read_result(client.submit(nodes))
    exit_with_verdict(expected, got)
