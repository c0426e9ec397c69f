"""`caravel autoscale`: starts and drains the workers of one pool."""
