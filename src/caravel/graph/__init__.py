"""Builds graphs of tasks and compiles them to plans."""
