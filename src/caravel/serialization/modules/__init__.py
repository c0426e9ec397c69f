"""The local modules that are sent with a run, and the client's values of their globals."""
