"""Object storage in a worker, and transfers between workers."""
