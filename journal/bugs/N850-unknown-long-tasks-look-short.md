# N850: A wide run waits about a second before it suspends tasks of unknown duration

**Open.** Until a function has finished once, its duration is estimated by the time for which its tasks have run. So 32 tasks of 30 s that are 2 s old count as
about 50 slot seconds, and a run of 320 tasks of 0.1 s is not far more urgent until it has aged. It took 2.2 s against 1.1 s on the idle cluster, and 1.2 s a second later.
`benchmarks/suspensions.py --cases very_wide early` shows it. More frequent keys did not help: see [suspension](../suspension.md).
