//! The scout's results are proved, on any number of wires, and go to every period of a circuit.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Circuit, Coupling, Gate, Kind, Op};
use regraft_rules::Library;
use regraft_search::Searcher;

use crate::circuits::{EIGHTH, circuit, cx, gadget, h, random, rz};
use crate::judge::{Judge, memory, tries};

/// Rounds of QAOA, each with angles of its own, on a ring with these longer edges too.
fn qaoa(wires: u32, spans: &[u32], rounds: usize) -> Circuit {
    let (mut rng, mut gates) = (SmallRng::seed_from_u64(1), Vec::new());
    for _ in 0..rounds {
        let [phase, mixing]: [u64; 2] = rng.random();
        for (&span, wire) in spans
            .iter()
            .flat_map(|span| (0..wires).map(move |it| (span, it)))
        {
            gates.extend(gadget(phase, wire, (wire + span) % wires));
        }
        gates.extend((0..wires).flat_map(|wire| [h(wire), rz(mixing, wire), h(wire)]));
    }
    circuit(gates)
}

/// What the scout has gained in a lease on which the worker may stay.
fn scouted(judge: &mut Judge, budget: u64) -> i64 {
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.allow_stay(budget / 4);
    let harvest = search.run(&mut searcher, tries(budget));
    judge.take(&harvest);
    let stages = harvest.stages.0;
    assert_eq!(
        stages.values().map(|work| work.gain).sum::<i64>(),
        harvest.gain.two_qubit
    );
    let scouts = stages.iter().filter(|(name, _)| name.ends_with("scout"));
    scouts.map(|(_, work)| work.gain).sum()
}

#[test]
fn the_scout_gains_on_layers_of_phases_and_they_come_back_equal() {
    // More rounds would go to the stage for periods first.
    let mut judge = Judge::new(qaoa(12, &[1, 2, 5], 3));
    assert!(scouted(&mut judge, 3_000_000) >= 5);
    judge.assert_equal_to_input();
}

#[test]
fn a_worker_that_is_overdue_begins_no_trek() {
    for is_overdue in [false, true] {
        let mut searcher = Searcher::new(memory(), 1);
        let mut search = Judge::new(qaoa(12, &[1, 2, 5], 3)).open(&mut searcher);
        search.set_overdue(is_overdue);
        let stages = search.run(&mut searcher, tries(1_500_000)).stages.0;
        assert_eq!(stages.keys().any(|it| it.ends_with("scout")), !is_overdue);
    }
}

#[test]
fn periods_are_searched_once_for_all_between_fences() {
    for rounds in [5, 18] {
        let mut input = qaoa(11, &[1, 3], rounds);
        let fences = || (0..11).map(|wire| Gate::one(Op::plain(Kind::FENCE), wire));
        input.gates.splice(..0, fences());
        input.gates.extend(fences());
        let (mut judge, mut searcher) = (Judge::new(input), Searcher::new(memory(), 1));
        let mut search = judge.open(&mut searcher);
        search.allow_stay(1_000_000);
        let harvest = search.run(&mut searcher, tries(1_200_000));
        judge.take(&harvest);
        let gain = harvest.stages.0["periods"].gain;
        assert!(gain >= 2 * rounds as i64, "{gain} in {rounds} rounds");
        judge.assert_equal_to_input();
    }
}

#[test]
fn a_long_search_of_periods_saves_most_of_its_gain_within_a_tenth_and_then_the_rest() {
    const STAY: u64 = 12_000_000;
    let mut judge = Judge::new(qaoa(11, &[1, 3, 4], 8));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    let (mut spent, mut gains) = (0, Vec::new());
    while !search.has_had_first_pass() {
        search.allow_stay(STAY.saturating_sub(spent));
        let harvest = search.run(&mut searcher, tries(10_000));
        judge.take(&harvest);
        spent += harvest.tries;
        let gain = harvest.stages.0.get("periods").map_or(0, |it| it.gain);
        gains.extend((gain > 0).then_some((spent, gain)));
    }
    let [(early, most), (late, rest)] = gains[..] else {
        panic!("{gains:?}");
    };
    assert!(
        early < STAY / 10 && late > STAY / 2 && most > rest,
        "{gains:?}"
    );
    judge.assert_equal_to_input();
}

#[test]
fn a_slice_whose_brief_search_has_found_all_does_not_end_the_search_of_periods() {
    // Each pair of a chain is coupled on two axes, which two CNOTs can do.
    let pair = |at: u32| {
        let [zz, xx] = [3, 5].map(|part| gadget(EIGHTH / part, at, at + 1));
        let turn = [h(at), h(at + 1)];
        [&zz[..], &turn, &xx, &turn].concat()
    };
    let step = Vec::from_iter([0, 2, 4, 1, 3].into_iter().flat_map(pair));
    let field = (0..6).flat_map(|wire| [h(wire), rz(EIGHTH / 7, wire), h(wire)]);
    let step = Vec::from_iter(step.into_iter().chain(field));
    let gain = |slices: usize| {
        let fences = (0..6).map(|wire| Gate::one(Op::plain(Kind::FENCE), wire));
        let slice = vec![step.clone(); 8].concat().into_iter().chain(fences);
        let judge = Judge::new(circuit(std::iter::repeat_n(slice, slices).flatten()));
        let mut searcher = Searcher::new(memory(), 1);
        let mut search = judge.open(&mut searcher);
        search.pause_after_first_pass();
        search.allow_stay(100_000_000);
        search.improve(&mut searcher, tries(30_000_000));
        search.harvest(&mut searcher, u32::MAX).stages.0["periods"].gain
    };
    let [one, all] = [1, 6].map(gain);
    assert!(one > 0 && all == 6 * one, "{one} and {all}");
}

#[test]
fn periods_beyond_one_rewrite_are_searched_once_and_placed_in_instalments() {
    let rounds = 300;
    let mut judge = Judge::new(qaoa(11, &[1, 3, 4], rounds));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.pause_after_first_pass();
    search.allow_stay(7_000_000);
    search.improve(&mut searcher, tries(12_000_000));
    judge.take(&search.harvest(&mut searcher, u32::MAX));
    let cost = judge.cost().two_qubit;
    assert!(cost <= 39 * rounds as i64, "{cost} for 33 edges a round");
    judge.assert_equal_to_input();
}

#[test]
fn a_few_large_periods_that_fit_one_rewrite_are_searched() {
    let judge = Judge::new(qaoa(300, &[1, 3], 8));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.allow_stay(50_000_000);
    let harvest = search.run(&mut searcher, tries(2_000_000));
    assert!(harvest.stages.0["periods"].tries > 200_000);
}

#[test]
fn a_brief_stay_goes_to_walks_and_not_to_periods() {
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = Judge::new(qaoa(11, &[1, 3], 60)).open(&mut searcher);
    search.allow_stay(1_000_000);
    let harvest = search.run(&mut searcher, tries(400_000));
    assert!(harvest.stages.0["walks"].tries > 100_000);
}

#[test]
fn it_gains_on_more_wires_than_a_word_has_bits() {
    let mut judge = Judge::new(qaoa(90, &[1, 9], 3));
    assert!(scouted(&mut judge, 4_000_000) >= 5);
}

#[test]
fn it_keeps_to_a_coupling_and_to_fences() {
    let mut input = qaoa(10, &[1, 2, 3], 8);
    let pairs = input.gates.iter().filter_map(|gate| match *gate.wires() {
        [a, b] => Some((a, b)),
        _ => None,
    });
    let coupling: Coupling = pairs.collect();
    for (wire, place) in [(2, 900), (7, 500), (3, 200)] {
        input
            .gates
            .insert(place, Gate::one(Op::plain(Kind::FENCE), wire));
    }
    let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
    assert!(scouted(&mut judge, 4_000_000) >= 1);
}

#[test]
fn what_it_finds_in_random_circuits_is_proved_however_wide_they_are() {
    for (seed, wires) in [(1, 7), (2, 30), (3, 120)] {
        let mut judge = Judge::new(random(wires, 700, seed));
        assert!(scouted(&mut judge, 5_000_000) > 0, "{wires} wires");
    }
}

/// Rounds of the same rotations about random products of Z or of X, each followed by a mixer.
fn trotter(wires: u32, rounds: usize, seed: u64) -> Circuit {
    let (mut rng, mut gates) = (SmallRng::seed_from_u64(seed), Vec::new());
    let terms = Vec::from_iter((0..2 * wires).map(|_| {
        let length = rng.random_range(1..5);
        let term = rand::seq::index::sample(&mut rng, wires as usize, length);
        let term = Vec::from_iter(term.iter().map(|wire| wire as u32));
        (term, rng.random_bool(0.4))
    }));
    for _ in 0..rounds {
        for (term, is_x) in &terms {
            let basis = term.iter().filter(|_| *is_x).map(|&wire| h(wire));
            let ladder = term.windows(2).map(|pair| cx(pair[0], pair[1]));
            gates.extend(basis.clone().chain(ladder.clone()));
            gates.push(rz(rng.random(), term[term.len() - 1]));
            gates.extend(ladder.rev().chain(basis));
        }
        gates.extend((0..wires).flat_map(|wire| [h(wire), rz(rng.random(), wire), h(wire)]));
    }
    circuit(gates)
}

#[test]
fn a_period_whose_tidied_gates_miss_rotations_is_not_annealed() {
    let mut judge = Judge::new(trotter(6, 8, 3229));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.allow_stay(150_000);
    while !search.has_had_first_pass() {
        judge.take(&search.run(&mut searcher, tries(1)));
    }
    // Annealing it takes more tries, and leaves 114.
    assert!(judge.cost().two_qubit <= 105, "{:?}", judge.cost());
    judge.assert_equal_to_input();
}
