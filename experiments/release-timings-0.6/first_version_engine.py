"""Replaces `benchmarks/engines/caravel_engine.py` for fcb3125, on loopback and without faults."""

import caravel
from benchmarks.engines import EngineClient, EngineCluster, Submission


class Cluster(EngineCluster):
    def __init__(self, options):
        self._cluster = caravel.LocalCluster(
            workers=options.workers, slots=options.slots, shards=options.shards
        )
        self.address = str(self._cluster.cluster_file)

    def list_process_roles(self):
        return {node.pid: node.role for node in self._cluster.list_nodes()}

    def close(self):
        self._cluster.close()


start_cluster = Cluster


class Client(EngineClient):
    def __init__(self, options, address):
        self._client = caravel.connect(address)

    def submit_graph(self, graph, keys, user):
        run = self._client.submit_graph(graph, keys, user=user)
        return Submission(run.id, run.wait, run.result)
