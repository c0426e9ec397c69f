#!/bin/bash
# Usage, in the repository's root: run_checks.sh OUTPUT_DIRECTORY FIRST_SEED DURATION_S CAMPAIGN...
# Runs the campaigns in order, with consecutive seeds, and exits with 1 if any fails.
output_directory=$1 seed=$2 duration_s=$3 exit_code=0
shift 3
features="--features files,setup,sweep,dask"
declare -A options=(
    [failpoints]="--fault-count $((duration_s / 2)) --rate 6 --failpoints --partitions $features"
    [separate]="--rate 4 --slots 6 --separate-faults --failpoints --partitions $features"
    [fan_outs]="--rate 2 --workers 80 --slots 2 --features fan_out --failpoints --partitions"
    [wide_joins]="--rate 1 --wide --partitions --memory-limit 100000000"
    [slow_store]="--rate 4 --replicas 5 --slow-store --partitions"
    [uploads]="--rate 3 --scale 10 --damaged-uploads"
    [operations]="--fault-count $((duration_s / 7)) --rate 4 --operations"
    [executors]="--fault-count $((duration_s / 2)) --rate 3 --slots 6 --no-worker-pauses
        --features files,files,files,setup"
    [drains]="--rate 4 --drains-only --features dask"
)
mkdir -p "$output_directory"
for name; do
    PYTHONPATH=$PWD/src:$PWD OMP_NUM_THREADS=1 python "$(dirname "$0")/run_campaign.py" \
        --directory "$output_directory/$name" --seed $seed --duration "$duration_s" \
        --slots 4 --fault-count $((duration_s / 4)) ${options[$name]:?unknown campaign} \
        >"$output_directory/$name.log" 2>&1
    status=$?
    echo "$name seed=$((seed++)) exit_code=$status"
    ((status == 0)) || exit_code=1
done
exit $exit_code
