"""The read-only web dashboard, an ordinary client of the cluster."""
