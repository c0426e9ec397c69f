"""The local modules that travel with a run, and the client's values of their globals."""
