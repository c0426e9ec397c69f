# N148: large literals exceeded a worker's memory limit

**Found by.** A model tester, on 0.4.0.

**Symptom.** Four literals of 150 MiB took 665 MiB on a worker with a limit of 64.

**Cause.** Each was read into the heap, uncharged, before it was stored.

**Fix.** A literal above 64 KiB, and code above 4 MiB, is read straight into an arena extent or a spill file.

**Tests.** `large_literals_exceed_memory_limit.py`.

**Cost.** The first chunk of a literal that spills is read twice. One copy is saved.
