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
    let as_it_is = |gap: &Gap, _, _| gaps.weights[gap.weights as usize].by_states[0][0].into();
    let now = weight(gaps, |_| 0, as_it_is);
    (now > least).then_some(())?;
    let reversals = reversals(gaps);
    let between = |gap: &Gap, early: Option<Choice>, late: Option<Choice>| {
        let state = |(port, twist): Choice| 4 * usize::from(reversals[port / 2]) + twist;
        let weights = &gaps.weights[gap.weights as usize].by_states;
        weights[early.map_or(0, state)][late.map_or(0, state)].into()
    };
    let twists = lightest::<4>(gaps, between);
    (now - weight(gaps, |port| twists[port], between) > least).then_some(())?;
    let frame = |(ports, &is_reversed): (&[usize], &bool)| Frame {
        is_reversed,
        twists: [ports[0] as u8, ports[1] as u8],
        crossings: [false; 2],
    };
    Some(twists.chunks(2).zip(&reversals).map(frame).collect())
}

/// A port, and what is chosen for it.
pub(super) type Choice = (usize, usize);

/// What a gap weighs between the ports before and after it, if it has them.
pub(super) trait Between: Fn(&Gap, Option<Choice>, Option<Choice>) -> i32 {}
impl<F: Fn(&Gap, Option<Choice>, Option<Choice>) -> i32> Between for F {}

/// What all gaps weigh with this choice for each port.
pub(super) fn weight(gaps: &Gaps, choice: impl Fn(usize) -> usize, between: impl Between) -> i64 {
    let at = |(port, [before, after]): (usize, &[Gap; 2])| {
        let [early, own] = [before.far.map(|far| far as usize), Some(port)]
            .map(|port| port.map(|port| (port, choice(port))));
        let last = after.far.map_or_else(|| between(after, own, None), |_| 0);
        i64::from(between(before, early, own) + last)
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

/// For each port, the one of `N` choices that leaves its wire lightest.
pub(super) fn lightest<const N: usize>(gaps: &Gaps, between: impl Between) -> Vec<usize> {
    // For each port and choice, the least weight of its wire so far, less that of the lightest choice.
    let mut sums: Vec<[i32; N]> = Vec::with_capacity(gaps.gaps.len());
    let best = |sums: &[[i32; N]], port: usize, late: Option<Choice>| {
        let gap = &gaps.gaps[port][1];
        let sum = |own: usize| (sums[port][own] + between(gap, Some((port, own)), late), own);
        (1..N).map(sum).fold(sum(0), Ord::min)
    };
    for (port, [before, _]) in gaps.gaps.iter().enumerate() {
        let own: [i32; N] = std::array::from_fn(|choice| match before.far {
            Some(far) => best(&sums, far as usize, Some((port, choice))).0,
            None => between(before, None, Some((port, choice))),
        });
        let least = own.into_iter().fold(i32::MAX, i32::min);
        sums.push(own.map(|sum| sum - least));
    }
    let mut choices = vec![0; gaps.gaps.len()];
    for (port, [_, after]) in gaps.gaps.iter().enumerate().rev() {
        let late = after.far.map(|far| (far as usize, choices[far as usize]));
        choices[port] = best(&sums, port, late).1;
    }
    choices
}
