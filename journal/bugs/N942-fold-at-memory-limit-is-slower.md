# N942: a fold whose loads wait for memory is slower than on 0.5.0

- **Found by:** the [check of the release](../release-check-0.6.md).
- **Program:** `total = add.bind(total, load.bind(index))` over 400 loads of 0.4 s and 2 MB each, on four workers with four slots and 64 MiB.
  The fold's first input is blocked until the loads have filled each worker's budget, and each worker is paused once for 3 s. The work takes 10 s on 16 slots.
- **Symptom:** The time from the release of that input to the result, in seconds, with the whole cluster on two cores of a busy machine:

| Condition | 0.5.0 | 0.6.0 |
|---|---|---|
| Alternately | 16.0, 14.6, 12.5 | 15.3, 17.1, 14.5 |
| Both at once, beside a test suite | 13.6, 14.2, 17.2 | 17.4, 19.5, 24.3 |
| The same without pauses | 21.2, 18.1 | 27.2, 19.9 |

- One further run of 0.6.0, beside other tests, took 31.0 s, and so failed that program's limit of 30 s.
- **Not fixed:** The cause was not examined. It is not the pauses, and the gap grows when the cores are saturated. No test covers it.
