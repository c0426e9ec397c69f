"""Converts values, calls and code to bytes and back. Only clients and executors import this."""
