"""The partition of a graph into groups of tasks that each fit on one worker."""
