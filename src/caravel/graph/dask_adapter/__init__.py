"""Translates Dask graphs, and guards their writes against repeats."""
