"""Objects whose finalizer would run for each copy."""
