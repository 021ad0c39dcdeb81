#!/bin/sh
# Learns the rules of one built-in library afresh from generated circuits, and rewrites its recipe
# and its text. Run it from the repository's root. rz-sx-x-cz is translated from h-x-rz-cx.
set -eu

name=${1:?usage: retrain.sh h-x-rz-cx|rz-sx-x-cz}
library=crates/model/rules/libraries/$name
case $name in
h-x-rz-cx)
    turns='rz(pi/2), rz(-pi/2)'
    shifted='rz(a), rz(a+pi/2), rz(a-pi/2), rz(b), rz(b+pi/2), rz(b-pi/2)'
    set -- --rounds 4 --windows 600000 --keep 7500 \
        --enumerate "2 wires 7 gates of h, cx, rz(a), $turns" \
        --enumerate "2 wires 7 gates of h, cx, $shifted, $turns" \
        --enumerate "3 wires 6 gates of h, cx, $turns" \
        --enumerate '3 wires 7 gates of h, cx, rz(a), rz(b)' \
        --enumerate '3 wires 9 gates of cx, rz(a), rz(b), rz(c), rz(d)' \
        --enumerate '4 wires 7 gates of cx, rz(a), rz(b)' \
        --enumerate 'all 4 wires 6 gates of cx, rz(a)'
    ;;
rz-sx-x-cz)
    set -- --rounds 2 --windows 600000 --keep 7800 --translate
    ;;
*)
    echo "no built-in library is called $name" >&2
    exit 2
    ;;
esac

scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cargo build --release -p regraft -p regraft-rules --bin regraft --example train

for share in arithmetic:36 lookup:32 fourier:12 pauli:6 routed:5 mixed:5; do
    family=${share%:*}
    for seed in $(seq "${share#*:}"); do
        target/release/regraft generate --family "$family" --shape non-repeating --gates 800 \
            --qubits $((12 + seed % 4 * 6)) --seed "$seed" --out "$scratch/$family-$seed.qasm"
    done
done

sed '/^# Learned/,$d' "$library.recipe" >"$scratch/recipe"
target/release/examples/train "$scratch/recipe" "$@" "$scratch"/*.qasm
target/release/regraft rules generate "$scratch/recipe" --out "$scratch/rules"
cp "$scratch/recipe" "$library.recipe"
cp "$scratch/rules" "$library.rules"
