# N177: The test of urgent inputs failed on a busy machine

## Found by

A model's run of `.ci/run` on 0.4.0, at a load average of 60 to 80. A model wrote the fix.

## How it showed

`test_urgent_input_overtakes_the_inputs_of_a_large_run[6]` counted 16 fetches, and expects fewer than 10.

## Cause

The test's setup did not do what its comment said. It assigned `meter.rate` to get the minimal window, but `LinkBudget` ignores
the rate until it has a sample. The window was therefore 60 MB/s times four latencies. In one of 40 traced runs, a first answer
after 34 ms gave a window of 8 MiB, which admitted eight transfers at once. The urgent one was opened first among them. That is
the designed behavior on a link with such a latency.

## Fix

The test records a sample. It now also starts with a latency of 0.1 s, and asserts the window's size, so the old setup fails every
time. Its limit and workload are unchanged. The earlier narrowing (K89) had treated a second cause, the count of windows.

## Test

That test.

## Cost

None.
