//! Chooses the frames that leave the lightest words.
//!
//! Reversals tie two wires together, and are chosen by belief propagation (min-sum). Given those, the
//! twists along each wire are a chain, whose best states Viterbi's algorithm finds.

use super::Frame;
use super::gaps::{Gap, Gaps};

/// How often beliefs are passed through the circuit and back.
const SWEEPS: usize = 3;
/// What a reversal itself weighs, so that none is made for nothing.
const REVERSAL: i32 = 2;

/// A frame for each CNOT, if they save this much for each.
pub(super) fn frames(gaps: &Gaps, saving: i32) -> Option<Vec<Frame>> {
    let least = i64::from(saving) * gaps.cnots.len() as i64;
    let now = weight(gaps, |_| 0);
    (now > least).then_some(())?;
    let reversals = reversals(gaps);
    let states = states(gaps, &reversals);
    (now - weight(gaps, |port| states[port]) > least).then_some(())?;
    let frame = |(ports, is_reversed): (&[usize], bool)| Frame {
        is_reversed,
        twists: [ports[0], ports[1]].map(|state| state as u8 % 4),
    };
    Some(states.chunks(2).zip(reversals).map(frame).collect())
}

/// What all gaps weigh if each port has this state.
fn weight(gaps: &Gaps, state: impl Fn(usize) -> usize) -> i64 {
    let at = |(port, [before, after]): (usize, &[Gap; 2])| {
        let weights = |gap: &Gap| &gaps.weights[gap.weights as usize].by_states;
        let early = before.far.map_or(0, |far| state(far as usize));
        let last = after.far.map_or(weights(after)[state(port)][0], |_| 0);
        i64::from(weights(before)[early][state(port)] + last)
    };
    gaps.gaps.iter().enumerate().map(at).sum()
}

fn reversals(gaps: &Gaps) -> Vec<bool> {
    // For each port and each of its gaps, how much more all beyond would weigh if it were reversed.
    let mut heard = vec![[0; 2]; gaps.gaps.len()];
    let belief = |heard: &[[i32; 2]], cnot: usize| {
        REVERSAL + heard[2 * cnot..][..2].as_flattened().iter().sum::<i32>()
    };
    let hear = |port: usize, end: usize, far_belief: i32| {
        let weights = &gaps.weights[gaps.gaps[port][end].weights as usize].by_reversals;
        let given = |own: usize| {
            let with = |far: usize| [weights[far][own], weights[own][far]][end];
            with(0).min(with(1) + far_belief)
        };
        given(1) - given(0)
    };
    let ports = 0..gaps.gaps.len();
    for _ in 0..SWEEPS {
        let forwards = ports.clone().map(|port| (port, 0));
        for (port, end) in forwards.chain(ports.clone().rev().map(|port| (port, 1))) {
            let far = gaps.gaps[port][end].far.map(|far| far as usize);
            let far_belief = far.map_or(0, |far| belief(&heard, far / 2) - heard[far][1 - end]);
            heard[port][end] = hear(port, end, far_belief);
        }
    }
    // Each is decided given those before it, so that ties are broken alike.
    let mut reversals: Vec<bool> = Vec::with_capacity(gaps.cnots.len());
    for cnot in 0..gaps.cnots.len() {
        for port in [2 * cnot, 2 * cnot + 1] {
            let is_reversed = gaps.gaps[port][0]
                .far
                .map(|far| reversals[far as usize / 2]);
            let certain = |is_reversed| if is_reversed { -1 << 20 } else { 1 << 20 };
            heard[port][0] = hear(port, 0, is_reversed.map_or(0, certain));
        }
        reversals.push(belief(&heard, cnot) < 0);
    }
    reversals
}

/// The state of each port.
fn states(gaps: &Gaps, reversals: &[bool]) -> Vec<usize> {
    let first = |port: usize| 4 * usize::from(reversals[port / 2]);
    let weights =
        |port: usize, end: usize| &gaps.weights[gaps.gaps[port][end].weights as usize].by_states;
    // For each port and twist, the least weight of its wire so far, less that of the lightest twist.
    let mut sums: Vec<[i32; 4]> = Vec::with_capacity(gaps.gaps.len());
    let best = |sums: &[[i32; 4]], port: usize, weight: &dyn Fn(usize) -> i16| {
        let sum = |twist: usize| {
            (
                sums[port][twist] + i32::from(weight(first(port) + twist)),
                twist,
            )
        };
        (1..4).map(sum).fold(sum(0), Ord::min)
    };
    for (port, [before, _]) in gaps.gaps.iter().enumerate() {
        let own: [i32; 4] = std::array::from_fn(|twist| {
            let weight = |early: usize| weights(port, 0)[early][first(port) + twist];
            before
                .far
                .map_or(weight(0).into(), |far| best(&sums, far as usize, &weight).0)
        });
        let least = own.into_iter().fold(i32::MAX, i32::min);
        sums.push(own.map(|sum| sum - least));
    }
    let mut states = vec![0; gaps.gaps.len()];
    for (port, [_, after]) in gaps.gaps.iter().enumerate().rev() {
        let late = after.far.map_or(0, |far| states[far as usize]);
        states[port] = first(port) + best(&sums, port, &|own| weights(port, 1)[own][late]).1;
    }
    states
}
