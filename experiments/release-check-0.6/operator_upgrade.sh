#!/usr/bin/env bash
# Usage: operator_upgrade.sh EARLIER_ENVIRONMENT REQUIREMENT DIRECTORY [OPTION OF `caravel init`...]
# Follows the changelog on a running cluster of 2 shards with TLS: pip installs REQUIREMENT into
# EARLIER_ENVIRONMENT. It then downgrades from the backup, with $EARLIER_PYTHON.
set -euo pipefail
scripts=$(realpath "$(dirname "$0")")
environment=$1 requirement=$2
mkdir -p "$3/records" && cd "$3" && shift 3
export PATH=$environment/bin:$PATH CARAVEL_CLUSTER=$PWD/cluster/cluster.toml
node_pids=()
trap 'kill "${node_pids[@]}" 2>/dev/null || true' EXIT

start_nodes() {
    for shard in 0 1; do for replica in 0 1 2; do
        "$1" -m caravel store --shard $shard --replica $replica >> nodes.log 2>&1 &
        node_pids+=($!)
    done; done
    "$1" -m caravel worker --count 2 --slots 4 --name worker >> nodes.log 2>&1 &
    node_pids+=($!)
    wait_for_replicas "$1"
}
wait_for_replicas() { until "$1" -m caravel shard > shard.txt 2>&1; do sleep 1; done; }
stop_nodes() {
    kill "${node_pids[@]}"
    sleep 5
    kill "${node_pids[-1]}" || true  # The second signal ends the drain of the blocked tasks.
    wait "${node_pids[@]}" || true
    node_pids=()
}

caravel --version
caravel init --tls --directory cluster "$@" \
    --shard 127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402 \
    --shard 127.0.0.1:7410,127.0.0.1:7411,127.0.0.1:7412
start_nodes python
for user in ada bob; do caravel user issue $user --output $user.toml; done
caravel user revoke bob
CARAVEL_CLUSTER=ada.toml python "$scripts/upgrade.py" create "$PWD/records"

echo "Steps 1 and 2"
wait_for_replicas python
stop_nodes
cp -a cluster backup

echo "Step 3"
pip install --quiet "$requirement"
caravel --version
start_nodes python
CARAVEL_CLUSTER=ada.toml python "$scripts/upgrade.py" open "$PWD/records"
caravel shard
caravel usage
caravel user list
caravel user set-team ada maps
caravel quota set maps --max-slots 4
caravel runs --cluster bob.toml && exit 1
"$EARLIER_PYTHON" -m caravel runs --cluster ada.toml && exit 1
stop_nodes

echo "The earlier release on the upgraded directories"
timeout 60 "$EARLIER_PYTHON" -m caravel store --shard 0 --replica 0 || echo "exit_code=$?"
echo "The new release again"
start_nodes python
CARAVEL_CLUSTER=ada.toml python "$scripts/upgrade.py" open "$PWD/records"
stop_nodes

echo "Downgrade"
mv cluster upgraded && mv backup cluster
start_nodes "$EARLIER_PYTHON"
CARAVEL_CLUSTER=ada.toml "$EARLIER_PYTHON" "$scripts/upgrade.py" open "$PWD/records"
stop_nodes
echo "Tracebacks:"
grep -l Traceback nodes.log {cluster,upgraded}/logs/* || true
