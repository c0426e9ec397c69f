"""The picklers, and the reducers of Python's own types."""
