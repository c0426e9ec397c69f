"""Builds and caches the package environments of runs. See docs/packages.md."""
