"""The child processes that run user code."""
