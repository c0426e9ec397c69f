#!/bin/bash
# Run the mix with real processes, without and with the suspension of short tasks at the same time,
# so that both meet the same load of the machine.
# In the copies, a task sleeps in steps, so that it makes no progress while it is stopped.
set -eu
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
for threshold in 1.0 0.05; do
    mkdir "$directory/$threshold"
    cp -r src benchmarks "$directory/$threshold"
    (
        cd "$directory/$threshold"
        sed -i "s/^MIN_REMAINING_S = .*/MIN_REMAINING_S = $threshold/" src/caravel/worker/scheduling/suspension_policy.py
        sed -i 's/= time.sleep$/= sleep_in_steps/; s/time.sleep(max(finish_time/sleep_in_steps(max(finish_time/
            /^def compute_payload/i\
def sleep_in_steps(duration_s):\
    while duration_s > 0:\
        start_time, step_s = time.monotonic(), min(duration_s, 0.02)\
        time.sleep(step_s)\
        duration_s -= min(time.monotonic() - start_time, step_s + 0.005)\
' benchmarks/workloads/functions.py
        python -m compileall -qq src benchmarks
    )
done
for seed in "$@"; do
    for threshold in 1.0 0.05; do
        (
            cd "$directory/$threshold"
            PYTHONPATH=$PWD/src python -m benchmarks.mix --workers 3 --shards 1 --clients 1 --rate 45 \
                --scale 0.001 --duration 30 --max-run-size 60 --users 5 --fault none --seed "$seed" |
                grep -E '^(slowdown|counters|errors):' | sed "s/^/seed=$seed threshold=$threshold /"
        ) &
    done
    wait
done
