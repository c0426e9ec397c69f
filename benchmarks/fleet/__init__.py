"""The coordinator and the machines of `benchmarks.scale_out`."""
