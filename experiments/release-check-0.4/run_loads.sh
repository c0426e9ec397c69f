#!/bin/bash
# Usage: run_loads.sh CLUSTER_FILE RECORD_DIRECTORY DURATION_S SEED [OPTIONS OF `harness load`]
# Runs the three recorded loads on any cluster, with the repository's root in PYTHONPATH.
cluster_file=$1 directory=$2 duration_s=$3 seed=$4 scripts=$(dirname "$0")
shift 4
mkdir -p "$directory"
user_directory=$(mktemp -d)
for index in 1 2 3 4 5 6; do
  python -m caravel user issue "user-$seed-$index" --cluster "$cluster_file" \
    --output "$user_directory/$index.toml" > /dev/null
done
python -m tests.faults.harness load --cluster "$cluster_file" --directory "$directory" \
  --duration "$duration_s" --seed "$seed" "$@" &
python "$scripts/../release-check-0.3/derived_load.py" "$directory" "$duration_s" 2 6 "$seed" \
  "$user_directory"/[123].toml &
python "$scripts/contract_load.py" "$directory" "$duration_s" "$seed" 0.04 \
  "$user_directory"/[456].toml &
for pid in $(jobs -p); do
  wait "$pid"
  echo "exit_code=$?"
done
rm -r "$user_directory"
