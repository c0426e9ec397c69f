"""The types of connections, clients and open files that a worker rebuilds from settings."""
