//! Circuits that repeat: telling them from others, and racing their openings.

use regraft_circuit::{Circuit, Coupling};
use regraft_rules::Library;
use regraft_search::{Budget, Searcher, TileSearch, repeats};

use crate::circuits::{circuit, gadget, h, random, toffoli};
use crate::judge::{Judge, memory, tries};

/// Enough for the smallest race, and no other.
const RACE_TRIES: u64 = 500_000;

/// Like the steps of an evolution: rotations on pairs of neighbours in two bases, by changing angles.
fn steps(wires: u32, count: u64) -> Circuit {
    let pairs = (0..count).flat_map(|step| (1..wires).map(move |wire| (step, wire - 1, wire)));
    circuit(pairs.flat_map(|(step, a, b)| {
        let turn = gadget(2 * step + 1, a, b);
        [&turn[..], &[h(a), h(b)], &turn, &[h(a), h(b)]].concat()
    }))
}

fn racing(judge: &Judge, searcher: &mut Searcher) -> TileSearch {
    let mut search = judge.open(searcher);
    search.allow_race(RACE_TRIES);
    search
}

#[test]
fn a_circuit_repeats_along_its_qubits_or_in_time_whatever_its_angles() {
    let chain = (0..200).flat_map(|link| toffoli(2 * link, 2 * link + 1, 2 * link + 2));
    assert!(repeats(&circuit(chain)));
    assert!(repeats(&steps(5, 100)));
}

#[test]
fn a_few_periods_or_the_same_blocks_in_any_order_are_no_repetition() {
    assert!(!repeats(&Circuit::new(3)));
    assert!(!repeats(&steps(5, 10)));
    assert!(!repeats(&random(20, 10_000, 1)));
    let mostly_random = [steps(5, 100).gates, random(5, 5_000, 2).gates];
    assert!(!repeats(&circuit(mostly_random.concat())));
}

#[test]
fn a_race_in_many_runs_shows_nothing_until_its_winner_is_placed_everywhere() {
    let (mut judge, mut searcher) = (Judge::new(steps(5, 300)), Searcher::new(memory(), 1));
    let mut search = racing(&judge, &mut searcher);
    while !search.take_has_raced() {
        judge.take(&search.run(&mut searcher, tries(1_000)));
    }
    let (before, mut spent) = (judge.cost().two_qubit, 0);
    loop {
        let harvest = search.run(&mut searcher, tries(20_000));
        judge.take(&harvest);
        spent += harvest.tries;
        assert!(spent > RACE_TRIES / 2 || harvest.diffs.is_empty());
        if !search.take_has_raced() {
            break;
        }
    }
    assert!((RACE_TRIES / 2..2 * RACE_TRIES).contains(&spent), "{spent}");
    assert!(judge.cost().two_qubit < before * 3 / 4);
    judge.assert_equal_to_input();
}

#[test]
fn a_race_keeps_to_the_coupling_and_repeats_with_its_seed() {
    let diffs = || {
        let line: Coupling = (1..5).map(|wire| (wire - 1, wire)).collect();
        let mut judge = Judge::with(Library::builtin(), steps(5, 300), Some(line));
        let mut searcher = Searcher::new(memory(), 2);
        let mut search = racing(&judge, &mut searcher);
        let harvest = search.run(&mut searcher, tries(2 * RACE_TRIES));
        assert!(search.take_has_raced() && harvest.gain.two_qubit > 0);
        judge.take(&harvest);
        Vec::from_iter(harvest.diffs.iter().map(|placed| placed.id))
    };
    assert_eq!(diffs(), diffs());
}

#[test]
fn a_first_pass_before_a_race_keeps_to_its_time_and_does_not_give_way() {
    let mirrors_tries = |stay| {
        let link = |at: u32| toffoli(2 * (at % 500), 2 * (at % 500) + 1, 2 * (at % 500) + 2);
        let judge = Judge::new(circuit((0..5_000).flat_map(link)));
        let mut searcher = Searcher::new(memory(), 1);
        let mut search = racing(&judge, &mut searcher);
        search.allow_stay(stay);
        while !search.has_had_first_pass() {
            search.improve(&mut searcher, tries(10_000));
            assert!(!search.has_given_way());
        }
        search.harvest(&mut searcher, u32::MAX).stages.0["mirrors"].tries
    };
    assert!(mirrors_tries(100_000_000) > 50_000);
    assert!(mirrors_tries(1_000_000) < 1_000);
}

#[test]
fn there_is_no_race_without_the_tries_or_the_gates_for_it() {
    for (count, race_tries) in [(300, RACE_TRIES / 2), (50, u64::MAX)] {
        let mut searcher = Searcher::new(memory(), 3);
        let mut search = Judge::new(steps(5, count)).open(&mut searcher);
        search.allow_race(race_tries);
        search.improve(&mut searcher, tries(RACE_TRIES));
        assert!(search.has_had_first_pass() && !search.take_has_raced());
    }
}

#[test]
fn a_win_reaches_all_its_places_when_the_credits_end() {
    let (judge, mut searcher) = (Judge::new(steps(2, 1_000)), Searcher::new(memory(), 4));
    let mut search = judge.open(&mut searcher);
    let one_win = Budget {
        credits: 1,
        ..tries(RACE_TRIES)
    };
    let mut gains = (0..5_000).map(|_| {
        let before = search.withheld();
        search.improve(&mut searcher, one_win);
        (search.withheld() - before).two_qubit
    });
    assert!(gains.any(|gain| gain > 100));
}
