"""A live holder sends half of an output to 30 readers, and then only keepalives for `stall_s`."""

import asyncio
import tempfile
from pathlib import Path

from caravel.protocol.limits import MIB
from tests.data_support import start_nodes
from tests.unit.test_data_transfers import PartialSource


async def count_transfers(directory, stall_s):
    async with start_nodes(directory, 31) as (holder, *readers):
        reference = await holder.add_output(0, 2 * MIB, len(readers))
        source = PartialSource(holder, reference, is_silent=False)
        fetches = asyncio.gather(*(reader.fetch_and_verify([reference]) for reader in readers))
        await asyncio.sleep(stall_s)
        source.send_rest()
        await asyncio.wait_for(fetches, 30)
        holder_copy_count = holder.counters.sent_bytes / reference.size
        max_redirect_count = max(reader.counters.redirects for reader in readers)
        print(f"{stall_s=} {holder_copy_count=} {max_redirect_count=}", flush=True)


if __name__ == "__main__":
    for stall_s in (2, 10, 45):
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(count_transfers(Path(directory), stall_s))
