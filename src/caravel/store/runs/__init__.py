"""The deterministic, sans-I/O state machine of runs."""
