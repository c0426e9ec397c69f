# Arena retention

At full payloads, a third of the mix's CPU time was page zeroing, and the arenas' total swung between 4 and 10 GB within seconds. Free pages returned
to the kernel after 1 s ([fresh-pages.md](fresh-pages.md)), the VM gave them to its host, and the next burst faulted them in again.

`benchmarks.mix --workers 8 --rate 120 --scale 1 --fault none --max-run-size 600` for 40 to 45 s on an idle 8-core VM, one run per cell:

| Seed | Slowdown p50 / p99: 1 s | 30 or 60 s | CPU ms per task, worker / machine: 1 s | 30 or 60 s | Peak GB: 1 s | 30 or 60 s |
|---|---|---|---|---|---|---|
| 1 | 2.48 / 7.19 | 2.19 / 5.99 | 12.0 / 38.0 | 8.8 / 33.3 | 16.3 | 20.1 |
| 2 | 2.72 / 6.45 | 2.39 / 5.64 | 8.5 / 30.4 | 5.9 / 25.9 | 14.5 | 17.0 |
| 8 | 1.66 / 2.68 | 1.47 / 2.87 | 5.4 / 21.7 | 4.6 / 23.9 | 9.6 | 11.9 |

Pages now stay for 30 s, always within the memory limit, and the special case for the arena's first eighth is gone.

Short runs gain little, since their first touch dominates. With 32 workers for 20 s on a 32-core VM, p50 / p99 were 3.25 / 5.04 against
3.30 / 5.96 (ideal 1.09 / 4.16), at 38 against 36 ms per task and 64 against 51 GB. There a task moved 15 MB, whose copies cost about 8 ms, and the
workers spent 20. At scale 0.085 on separate VMs there was no gain either: p50 1.83 against 1.71.

Most zeroing happens in executors, for their heaps and for outputs in fresh extents. That is unchanged.

While a machine sets a new peak, pages now [return sooner](idle-memory.md#full-payloads-each-arena-kept-its-own-peak).
