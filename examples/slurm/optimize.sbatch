#!/bin/bash
# Starts a cluster on the allocation, optimises one batch on it, and stops it.
#
#   sbatch --nodes 40 [--time MINUTES] optimize.sbatch INPUT OUT [TIME]
#
# TIME is 20m unless given, as in 90s or 1h30m. The allocation must be at least 4 minutes longer.
# To end early with the best so far, use `scancel --batch --signal USR1 JOB`. A plain `scancel` leaves
# only Slurm's KillWait to write the results, which may be too short for a large batch.
#
# `regraft` must be on PATH, and the current folder on a file system that all machines share.
# Replicas go to each machine's own disk, under $TMPDIR. The nodes have $REGRAFT_START_TIME to start, or 2m,
# and listen on $REGRAFT_PORT, or 7411.

#SBATCH --job-name regraft
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --mem 0
#SBATCH --time 25
#SBATCH --signal B:USR1@120

set -euo pipefail
input=${1:?usage: optimize.sbatch INPUT OUT [TIME]}
out=${2:?usage: optimize.sbatch INPUT OUT [TIME]}
time=${3:-20m}

# After USR1 the nodes stay until the client has written its checked best so far. If no client has
# begun, a short run on this machine gives the results.
job_before_client=
end_early() {
    trap '' USR1 TERM
    local code=143
    if [ -n "$job_before_client" ] && [ $! != "$job_before_client" ]; then
        kill -TERM $! || true
        wait $! && code=0 || code=$?
    fi
    [ "$code" = 143 ] || exit "$code"
    regraft optimize "$input" --time 20s --out "$out" || exit $?
    exit 130
}
trap end_early USR1

if ! [[ $time =~ ^(([0-9]+)d)?(([0-9]+)h)?(([0-9]+)m)?(([0-9]+)s)?$ ]]; then
    echo "TIME must be like 90s, 20m or 1h30m, and not $time" >&2
    exit 2
fi
parts=("${BASH_REMATCH[@]/#/10#0}")
# Slurm's signal comes up to three minutes before the end.
needed_seconds=$((((parts[2] * 24 + parts[4]) * 60 + parts[6] + 3) * 60 + parts[8]))
# It is [[DAYS-]HOURS:]MINUTES:SECONDS, or a word if there is no limit.
left=$(squeue --noheader --jobs "$SLURM_JOB_ID" --format %L)
if [[ $left =~ ^((([0-9]+)-)?([0-9]+):)?([0-9]+):([0-9]+)$ ]]; then
    parts=("${BASH_REMATCH[@]/#/10#0}")
    if ((((parts[3] * 24 + parts[4]) * 60 + parts[5]) * 60 + parts[6] < needed_seconds)); then
        echo "$time does not fit the allocation's $left: give sbatch --time $((needed_seconds / 60 + 2))" >&2
        exit 2
    fi
fi

dir=$(mktemp -d "$PWD/regraft-cluster.XXXXXX")
waiter=
stop() {
    [ -z "$waiter" ] || kill "$waiter" || true
    # Slurm takes no signal for a job that it has cancelled, but srun still passes one on.
    scancel --signal INT "$SLURM_JOB_ID" || jobs -p | xargs -r kill -USR2 || true
    wait
}
trap 'stop; rm -rf "$dir"' EXIT

# A node's name is Slurm's name for its machine. The first machine also runs the client, which
# checks every proof, so it does not search unless it is alone.
scontrol show nodes --oneliner "$SLURM_JOB_NODELIST" |
    sed -E "s/^NodeName=([^ ]+).* NodeAddr=([^ ]+).*/\2${REGRAFT_PORT:+:$REGRAFT_PORT} name=\1/" >"$dir/hosts"
if [ "$SLURM_JOB_NUM_NODES" -gt 1 ]; then
    sed -i "/ name=$SLURMD_NODENAME\$/s/\$/ search=no/" "$dir/hosts"
fi

# Slurm runs `clean` on each machine when its node ends, even after `scancel` or at the time limit.
export REGRAFT_DATA=${TMPDIR:-/tmp}/regraft-$SLURM_JOB_ID
cat >"$dir/clean" <<'END'
#!/bin/sh
rm -rf "${REGRAFT_DATA:?}-$SLURMD_NODENAME"
END
chmod +x "$dir/clean"

# Starts a new cluster of the machines in `hosts`, and waits until it is ready.
start() {
    rm -rf "$dir/cluster.toml" "$dir/keys"
    # The store ends with the allocation, so one of one or two machines gives up nothing.
    regraft cluster init --hosts "$dir/hosts" --dir "$dir" --allow-few-hosts || exit
    # The loss of one machine or node must not end the others, nor the job.
    # shellcheck disable=SC2016 # Each machine expands these for itself.
    srun --overlap --ntasks-per-node 1 --cpu-bind none --no-kill --kill-on-bad-exit=0 --wait 0 --task-epilog "$dir/clean" "$@" \
        bash -c 'exec regraft node --ignore-sigterm --cluster "$0" --name "$SLURMD_NODENAME" --data "$REGRAFT_DATA-$SLURMD_NODENAME"' \
        "$dir/cluster.toml" &
    regraft status --cluster "$dir/cluster.toml" --wait "${REGRAFT_START_TIME:-2m}" >"$dir/status" &
    waiter=$!
    local code=0
    wait "$waiter" || code=$?
    waiter=
    cat "$dir/status"
    return "$code"
}

# A new cluster needs two thirds of its machines, and begins again with fewer if it lacks more.
only=()
while ! start "${only[@]}" && grep -q '^control has no leader' "$dir/status"; do
    awk 'NR == FNR { if ($3 == "down") down["name=" $1]; next } !($2 in down)' "$dir/status" "$dir/hosts" >"$dir/live"
    # After the second start, it goes on only while that leaves out more machines.
    if [ "${#only[@]}" -gt 0 ] && cmp -s "$dir/live" "$dir/hosts"; then
        break
    fi
    echo "starting again without the machines that are down" >&2
    stop
    mv "$dir/live" "$dir/hosts"
    count=$(grep -c . "$dir/hosts")
    if [ "$count" -eq 1 ]; then
        sed -i 's/ search=no$//' "$dir/hosts"
    fi
    names=$(sed -E 's/.* name=([^ ]+).*/\1/' "$dir/hosts" | paste -sd,)
    export REGRAFT_DATA=$REGRAFT_DATA-again
    only=(--nodes "$count" --ntasks "$count" --nodelist "$names")
done

# In the background, so that traps run at once. One may do so before the client starts. From here on,
# a cancelled job also keeps its nodes until the client has written.
job_before_client=$!
trap end_early TERM
regraft optimize "$input" --cluster "$dir/cluster.toml" --time "$time" --out "$out" &
wait $!
