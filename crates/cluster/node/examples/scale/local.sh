#!/bin/bash
# Runs the `scale` benchmark on a fresh cluster of five processes on this machine.
#
#   local.sh none|kill|pause|slow SCENARIO [OPTION...]
#
# The first word is what happens to one replica after ten seconds: nothing; it is killed; it goes
# silent, as in a power loss; or from then on it runs only a tenth of the time.
set -euo pipefail
fault=${1:?usage: local.sh none|kill|pause|slow SCENARIO [OPTION...]}
shift

cargo build --quiet --release -p regraft -p regraft-node --bin regraft --example scale
bin=${CARGO_TARGET_DIR:-target}/release
dir=$(mktemp -d)
trap '"$bin/regraft" cluster down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
"$bin/regraft" cluster up --nodes 5 --threads 0 --dir "$dir" >/dev/null
"$bin/examples/scale" "$@" --cluster "$dir/cluster.toml" &
bench=$!

victim=$(cat "$dir/node2/pid")
case $fault in
none) ;;
kill) sleep 10 && kill -KILL "$victim" ;;
pause) sleep 10 && kill -STOP "$victim" ;;
slow)
    sleep 10
    while kill -0 "$bench" 2>/dev/null; do
        kill -STOP "$victim" && sleep 0.09
        kill -CONT "$victim" && sleep 0.01
    done
    ;;
*) kill "$bench" && echo "unknown fault: $fault" >&2 && exit 2 ;;
esac
wait "$bench"
