# Interrupts, paging and laptops

## Ctrl-C during a submission

`Client.get` cancelled its run only once it had the ID. An interrupt in the few milliseconds between the send and the
reply left a run that held all slots. Widening the `try` block is not enough, since the caller has no ID there, and a
cancellation can overtake the uncommitted submission and find no run.

The coroutine that sends the request now cancels that ID when it is itself cancelled, which covers `submit`, `retry`
and the asyncio client. The leader holds a cancellation until the submission with that ID has an outcome. The
alternative, shielding each send in a task of its own, would add work to every submission. The caller waits 2 s at
most, and the request continues while the client is open. A run with a key is left alone: the caller can find it
again, another process may be waiting for it, and a cancelled run would be the key's answer for good.

The first version waited on the leader's table of admitted submissions. A retry enters that table only after a
linearizable read of the failed run, so its cancellation sometimes still came first. The gateway now records each
request as it arrives.

## Paging

All runs of one log entry have one `submitted_at`. Pages overlapped at that time, which works until more runs than a
page share it: 168 of 9,000 were omitted. The cursor is now (time, run ID). Unique times would not have repaired
stored runs.

## macOS and Windows

The client needed `uvloop`, `fcntl`, `TCP_CONGESTION` and `mmap.MAP_PRIVATE`, and the command line imported the launcher
for every command. The tests delete those and similar names in `sitecustomize`. `uv pip compile --only-binary :all:
--python-platform` resolves the dependencies for `x86_64-pc-windows-msvc` and `aarch64-apple-darwin`. Nothing ran on
either system, so Windows' event loop, paths and console are untested.
