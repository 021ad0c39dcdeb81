#!/bin/bash
# Compares proofs spread by hash with regions and with one plain group. It needs 32 cores.
#
#   spread.sh record DIR    runs real jobs, and keeps their logs
#   spread.sh replay DIR    replays those on 28 nodes of one core each
set -euo pipefail
bin=${CARGO_TARGET_DIR:-target}/release
dir=$2

record() {
    "$bin/regraft" cluster up --nodes 5 --threads 5 --dir "$dir/$1" >/dev/null
    "$bin/regraft" optimize "$dir/$2" --cluster "$dir/$1/cluster.toml" --time 20s --regions "$3" --out "$dir/out-$1"
    "$bin/regraft" cluster down --dir "$dir/$1"
}

if [ "$1" = record ]; then
    mkdir -p "$dir"
    "$bin/regraft" generate --gates 2M --out "$dir/one.qasm"
    "$bin/regraft" generate --gates 4M --circuits 40 --out "$dir/many"
    record whole one.qasm 1
    record regions one.qasm 8
    record batch many 1
    exit
fi
live=$(mktemp -d -p "$dir")
trap '"$bin/regraft" cluster down --dir "$live" >/dev/null; rm -rf "$live"' EXIT
taskset -c 0 "$bin/regraft" cluster up --nodes 28 --threads 0 --dir "$live" >/dev/null
for node in $(seq 0 27); do
    taskset -apc "$node" "$(cat "$live/node$node/pid")" >/dev/null
done
for trace in whole regions batch; do
    for shards in 0 16; do
        echo -n "$trace: "
        taskset -c 28-31 "$bin/examples/spread" --cluster "$live/cluster.toml" --shards $shards "$dir/$trace"/node?/data
    done
done
