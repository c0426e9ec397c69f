"""`caravel serve`: a stateless HTTP API. Each request reaches the store as its own user."""
