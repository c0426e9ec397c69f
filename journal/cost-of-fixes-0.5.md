# What the fixes of 0.5.0 cost the main job

Each `bug-*.md` has the cost of its own fix, mostly by reasoning. This is the one measurement of all fixes together.

```sh
python -m benchmarks.mix --workers 128 --scale 0.05 --rate 1920 --duration 30 --timeout 40 --seed 3001
```

It ran alternately on 0.4.0 (e4673cc) and on a3f70eb, on an otherwise idle machine with 32 cores and no limit on the links. One worker was
killed every 10 s. A few later fixes are not included. Nothing was tuned.

| | 0.4.0 | a3f70eb |
|---|---|---|
| Sustained tasks/s, of 2,230 offered | 1,423, 2,164, 2,209 | 2,166, 2,164, 2,200 |
| CPU seconds of the machine | 909, 659, 636 | 691, 648, 670 |
| Seconds that its CPUs waited for their host | 167, 89, 21 | 119, 7, 32 |
| p99 of a commit's round trip, ms | 200, 100, 50 | 100, 50, 50 |
| p50 from a kill to a task's restart, s | 0.93, 0.20, 0.23 | 0.18, 0.24, 0.18 |

The medians of CPU differ by 1.7%, which is within the range of 0.4.0. The first run of 0.4.0 was on a busy host.
The recorded output was cut before the runs' slowdowns and their count of correct results, so neither is compared.

This job passes only plain payloads. It does not show the largest costs: storing the intermediate outputs of unverified types, and the slower `bind`
after a change of state (about 0.9 ms before, and 1.6 to 2.1 ms now, on a busy machine).
