"""The clients of a store shard, which workers, users' clients and replicas share."""
