import subprocess
import sys

SCRIPT = """
import pathlib, sys, time, uvloop
from unittest.mock import Mock
from caravel.configuration.cluster_file import ClusterConfig
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.blobs.process.parent import BlobProcess
from caravel.transport.credentials import create_node_credentials
from caravel.transport.listener import Listener

async def start_service():
    await process.connect_sockets()
    listener = Listener(config.credentials)
    await listener.start("127.0.0.1:0")
    host = Mock(get_nonce=int, get_replica_addresses=list, propose_collection=bool)
    host.list_referenced_blobs.return_value = host.get_voter_indices.return_value = []
    process.start_service(listener, host, BlobLedger(1), bool)
    await process.wait_until_started()

config = ClusterConfig(cluster_id="a", shards=[], credentials=create_node_credentials())
process = BlobProcess(config, 0, 0, pathlib.Path(sys.argv[1]), lambda: time.sleep(0.5))
uvloop.run(start_service())
process.close()
"""


def test_blob_process_that_starts_after_its_first_event_serves(tmp_path):
    assert subprocess.run([sys.executable, "-c", SCRIPT, tmp_path], timeout=60).returncode == 0
