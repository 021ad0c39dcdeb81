//! Choosing which wire of each Toffoli takes its square.
//!
//! The pair is on the sum of the other two, and cancels only with a pair on the same sum. Usually
//! those are the controls. But in a ladder on dirty spare wires each Toffoli comes four times, and the
//! first and last have no such partner. Each has one on a control and the target, and then all four
//! pairs cancel.

use rustc_hash::FxHashMap;

/// The wire that has the square as a Toffoli is found.
pub(super) const USUAL: usize = 2;

/// A Toffoli, and the wire that is to take its square.
type Choice = (usize, usize);

/// For each Toffoli, the wire to take its square. They come in time order, each with the sum that
/// its pair would be on for each choice.
pub(super) fn choose(sums: &[[u64; 3]]) -> Vec<usize> {
    // For each choice, those before and after it with the same sum.
    let mut beside: Vec<[[Option<Choice>; 2]; 3]> = vec![Default::default(); sums.len()];
    let mut partners: Vec<Option<usize>> = vec![None; sums.len()];
    let mut latest: FxHashMap<u64, Choice> = FxHashMap::default();
    for (at, wire) in (0..sums.len()).flat_map(|at| (0..3).map(move |wire| (at, wire))) {
        let Some((earlier, its_wire)) = latest.insert(sums[at][wire], (at, wire)) else {
            continue;
        };
        beside[at][wire][0] = Some((earlier, its_wire));
        beside[earlier][its_wire][1] = Some((at, wire));
        if [wire, its_wire] == [USUAL; 2] && partners[earlier].is_none() {
            (partners[earlier], partners[at]) = (Some(at), Some(earlier));
        }
    }
    let links = |at: usize| {
        let others = move |(wire, others): (usize, &[Option<Choice>; 2])| {
            (others.map(|other| Some([(at, wire), other?])).into_iter()).flatten()
        };
        beside[at].iter().enumerate().flat_map(others)
    };
    let mut wires = vec![USUAL; sums.len()];
    for at in 0..sums.len() {
        let is_free = |other: usize| partners[other].is_none();
        let to_free = |from| links(from).find(|[_, (other, _)]| *other != at && is_free(*other));
        // Either a link to a free Toffoli, or one to each of two partners, which then part.
        let direct = || to_free(at).map(|link| [link; 2]);
        let parting = || links(at).find_map(|link| Some([link, to_free(partners[link[1].0]?)?]));
        let found = is_free(at).then(|| direct().or_else(parting));
        for [one, other] in found.flatten().into_iter().flatten() {
            for [(at, wire), (partner, _)] in [[one, other], [other, one]] {
                (wires[at], partners[at]) = (wire, Some(partner));
            }
        }
    }
    wires
}
