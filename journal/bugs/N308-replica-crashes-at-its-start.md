# N308: A replica could crash with SIGSEGV at its start

## Found by

A run of the test suite with the lowest dependency versions, on an overloaded machine. A model traced and fixed it.

## How it showed

One replica exited with signal 11 just after it had recovered its directory. A loop of cluster starts showed it twice in about
1,000 starts of a replica, at a load average near 100.

## Cause

In both traces, the thread of the busy notices was building the decoder of the Raft messages, while the main thread decoded with
that type. msgspec caches the description of a struct on its class before the description is complete, and evaluating annotations
lets other threads run. `lru_cache` does not exclude concurrent calls.

## Fix

`get_decoder` builds under a lock. Other first uses of a type in two threads, such as `msgspec.msgpack.decode(type=...)` in a
client, were not reviewed.

## Test

`test_threads_can_build_the_decoder_of_one_type_at_once`. Without the fix it fails with msgspec 0.21, the lower bound,
and passes with 0.23.

## Cost

None after the first use of a type.
