//! Search in a process that can spare nothing. That is the whole process's, so these tests are apart.

#[allow(dead_code)]
#[path = "harvests/circuits.rs"]
mod circuits;
#[allow(dead_code)]
#[path = "harvests/judge.rs"]
mod judge;

use regraft_circuit::{Circuit, Gate};
use regraft_diff::spare::{self, SURE_BYTES};
use regraft_search::Searcher;

use circuits::{circuit, gadget};
use judge::{Judge, memory, tries};

/// A rotation by an angle of its own for each pair of so many `wires`.
fn dense_layer(wires: u32) -> impl Iterator<Item = [Gate; 3]> {
    let pairs = (0..wires).flat_map(|a| (0..a).map(move |b| (a, b)));
    pairs.map(|(a, b)| gadget(u64::from(a << 16 | b) << 20 | 1, a, b))
}

fn judge(circuit: Circuit) -> Judge {
    spare::follow(|| 0);
    Judge::new(circuit)
}

#[test]
fn a_plan_whose_proof_does_not_fit_is_dropped_and_others_are_placed() {
    let mut judge = judge(circuit(dense_layer(90).flatten()));
    let harvest = judge.lease(&mut Searcher::new(memory(), 1), tries(2_000_000));
    let longest = harvest
        .diffs
        .iter()
        .map(|it| it.rewrite.steps().len())
        .max();
    assert!(
        harvest.gain.two_qubit > 0 && longest < Some(40_000),
        "{longest:?}"
    );
}

#[test]
fn a_search_pauses_when_its_wins_fill_their_room_and_goes_on_after_their_harvest() {
    let twice = dense_layer(200).flat_map(|it| [it.clone(), it]);
    let mut judge = judge(circuit(twice.flatten()));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.pause_when_full();
    for _ in 0..2 {
        search.improve(&mut searcher, tries(20_000_000));
        assert!((SURE_BYTES..2 * SURE_BYTES).contains(&search.withheld_bytes()));
        judge.take(&search.harvest(&mut searcher, u32::MAX));
    }
}
