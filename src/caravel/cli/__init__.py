"""The `caravel` command."""
