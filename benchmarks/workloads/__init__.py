"""Engine-neutral graphs and arrivals."""
