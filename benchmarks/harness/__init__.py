"""Load generation, resource accounting and reports."""
