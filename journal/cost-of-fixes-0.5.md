# What the fixes of 0.5.0 cost the main job

Each `bugs/*.md` has the cost of its own fix, mostly by reasoning. These are measurements of all fixes together.

```sh
python -m benchmarks.mix --workers 128 --scale 0.05 --rate 1920 --duration 30 --timeout 40 --seed 3001
```

It ran alternately on 0.4.0 (e4673cc) and on 270367e, on a machine with 32 cores that ran nothing else, with no limit on the links. One worker was
killed every 10 s. Nothing was tuned.

| | 0.4.0 | 270367e |
|---|---|---|
| Runs that failed or were wrong, of 44 | 0, 0, 0 | 0, 0, 0 |
| Sustained tasks/s, of 2,230 offered | 1,271, 2,046, 2,237 | 2,065, 2,206, 2,232 |
| p50 of a run's slowdown | 5.63, 2.02, 1.52 | 2.12, 1.62, 1.45 |
| Largest slowdown | 20.7, 4.88, 4.53 | 6.49, 5.49, 4.85 |
| CPU seconds of the machine | 873, 666, 637 | 726, 702, 660 |
| Client's CPU per task, µs | 92, 78, 71 | 137, 124, 121 |
| Seconds that its CPUs waited for their host | 198, 150, 2 | 153, 14, 1 |
| p99 of a commit's round trip, ms | 500, 150, 50 | 100, 100, 50 |
| p50 from a kill to a task's restart, s | 2.20, 0.26, 0.23 | 0.22, 0.25, 0.19 |

Only the last pair had a quiet host. There the throughput is equal, the machine's CPU time is 3.6% higher and the client's is 70% higher. The medians
of the machine's CPU time differ by 5.4%, which is within the range of 0.4.0. An earlier measurement of a3f70eb gave 1.7%.

The same comparison ran again on a27b206, which has the later fixes. The counts of failed runs and the client's CPU time were not recorded.

| | 0.4.0 | a27b206 |
|---|---|---|
| Sustained tasks/s | 1,628, 2,244, 2,246 | 2,163, 2,234, 2,228 |
| Largest slowdown | 16.0, 4.37, 4.19 | 5.03, 4.92, 4.94 |
| CPU seconds of the machine | 816, 635, 633 | 684, 674, 681 |
| Client's part of a critical path, ms | 94, 87, 87 | 157, 165, 163 |
| p50 from a kill to a task's restart, s | 0.83, 0.22, 0.19 | 0.23, 0.20, 0.23 |

The first run of 0.4.0 was slow for an unknown reason. Against its other two, the throughput is within 4%, the machine's CPU time is 7% higher, and the
largest slowdown is 16% higher.

This job passes only plain payloads. It does not show the largest costs: storing the intermediate outputs of unverified types, and the slower `bind`
after a change of state (about 0.9 ms before, and 1.6 to 2.1 ms now, on a busy machine).
