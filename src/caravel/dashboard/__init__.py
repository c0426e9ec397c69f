"""The web dashboard, an ordinary client of the cluster."""
