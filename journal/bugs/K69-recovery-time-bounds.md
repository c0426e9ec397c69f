# K69 to K71, K73 and K74: recovery exceeded its time bound

- **Found by:** Models' checks of 0.3.0 and 0.4.0. A model repeated them on e9db397 and 9d188e5.
- **Conditions:** At most 9 of 32 cores, which other work shared, at load averages of 23 to 284.
- **Tests:** `tests/simulation/test_silent_workers.py` has expected failures for K69 and for the pauses of K73.

## K69: reproduced, and given up

A task waited with a random input while all replicas and workers were killed and restarted. The run failed with `DigestMismatch` 14.2 s
after the cluster was back. With only the workers killed, that took 0.5 s. The simulator needs 15.7 s after a holder falls silent.
The new leader has not seen the holder's connection close, so it gives the holder the documented 12 s to return.

### Given up

No fix exists for a holder that stays silent. A run must complete if its holder returns after 11 s. Until then, that history equals
the one in which the machine has lost power, so the run cannot fail within the harness's margin of 10 s. The margin is unchanged.
A restarted machine could be recognized by a refused connection, but a firewall or proxy refuses too. That was not tried.

## K70 and K71: reproduced on saturated cores

| Load | Load average; idle time of the 9 cores | Late runs | Worst listed |
|---|---|---|---|
| `run_checks.sh` `separate`, seed 5100002, 120 s, on the original 7 cores | 23 to 76; 16%, mostly of the two unused cores | 6 of 423 | 19.2 s against 13.7 s |
| The same, while sampling `/proc/PID/task/TID/schedstat` | 89 to 146; 2% | 23 | 33.0 s against 10.4 s |
| The same, with all of the campaign's processes at nice 12 | 121 to 136; 5% | 32 | 16.0 s against 10.7 s |
| `harness peak` on 128 workers, seed 0, on 9 cores instead of 18 | 63 to 284; 3% | 39 of 569 | 102 s against 10.2 s |

Every run ended, and the histories had no other violation.

- **The first Dask run is not the only cause.** It took 24 s, but four of the six late runs of the first row began after it.
- **Tasks waited for a CPU.** In the second row, the threads at nice 12, which are the executors and their templates, typically ran for 3 to 5 s
  per sample of 5 s, and waited in a run queue for 100 to 240 s. Single threads waited for a whole sample. The load generators and replicas
  run at nice 0, and got about twice the CPU time of all tasks.
- **Equal priorities did not help,** but the load differed, and other sessions still had their shares. The third row is no control.

That is evidence of CPU starvation for the load as a whole. No single late run was traced, and no idle cores were available for a
control. The bound assumes spare capacity, and is unchanged.

### Given up

`tests/simulation/test_overload.py` has an expected failure for each. K70: workers get 5% of the time, and a chain of 4 s takes 34 s against a bound of 22 s.
K71: seven users submit eight times the capacity for 8 s, and a run takes 55 s against 34 s.

No scheduler can meet the bound. It counts only a run's own work, but n accepted runs of work w on s slots cannot all end before n w / s, which exceeds 10 s + 3 w for a large n.
Starved cores lengthen each task beyond its part of w. Only refusing such runs would avoid that, and a backlog is ordinary use.

## K73: idle workers are fixed, and pauses are given up

| Case | Delay |
|---|---|
| Simulator: 4 of 8 idle workers fall silent, and a run of 0.2 to 0.6 s follows | Up to 12 s |
| Simulator: three workers in turn pause for 5 s | The first two are suspected after 2 s, and the third is not. |
| Real processes: 4 of 8 idle workers get SIGSTOP, 4 trials | 2.3 to 2.7 s, as documented |

An idle worker sends a heartbeat every 9 s, and owes a message only once it owns a task. An offer gives it none, so each offer to a silent
worker costs a backoff of up to 2 s, and the next may go to another one. Two workers that return from pauses raise the silence limit, as
congestion does; docs/reliability.md states that. Both cases cost time only.

**Fix.** When a worker is 1.5 s late, or has not answered an offer, the leader asks the quiet workers of its host for a heartbeat. It leaves them out of offers and samples until
they answer, but suspects none for that, so an overloaded machine gets no more suspicions. The simulated run now takes at most 2.3 s in 40 seeds
(`test_idle_workers_of_a_lost_machine_cost_one_silence_timeout`). With 6 of 8 real workers stopped, four runs took 0.6 to 2.1 s, against 2.5 to 9.7 s on 0.4.0.
Each lost host is still found separately.

**Cost.** One heartbeat per quiet worker of such a host, and a round trip in which those get no tasks. The protocol has one more message.

### Given up

Pauses that follow each other still raise the silence limit. A build raised it only for late workers whose silences overlapped, and detected all three pauses. But
when four workers paused in turn for 3 s, as under swapping, a run of 64 tasks of 10 s took 173 s instead of 58 s, with 192 executions instead of 72. The leader sees the same
history in both cases, and cannot know whether the next silent worker will return.

## K74: not reproduced

The large SIGTERM case of `test_join_faults.py` passed 48 of 48 times, with 12 copies at once on 9 cores, which is the original ratio.
The load average was 49 to 94, and no worker was suspected. At the original rate of 8 in 176, that result has a probability of 11%.

`test_drain_of_a_starved_worker_repeats_no_task` shows the suspected cause in the simulator: a draining worker that gets no CPU for 4 s is suspected, and 8 executions repeat. After 1 s none does.
That the original failures had this cause is not proved, since their logs are lost.

### Given up

A worker that gets no CPU is silent, exactly as one whose machine is lost during its drain. The leader must take over the tasks of the second, so it repeats those of the first.
