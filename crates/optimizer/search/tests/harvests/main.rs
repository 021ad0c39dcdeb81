//! Every harvest here goes through the checker, and narrow circuits through the simulator too.

mod blocks;
mod circuits;
mod credits;
mod directions;
mod fans;
mod judge;
mod large_inputs;
mod layers;
mod linear_regions;
mod mirrors;
mod multi_controls;
mod networks;
mod openings;
mod pairs;
mod progress;
mod routing;
mod scouting;
mod shares;
mod spellings;
mod stacks;
mod swaps;
mod syndromes;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Circuit, Cost, Coupling, Gate, Kind, Op};
use regraft_rules::Library;
use regraft_search::{Budget, Memory, Searcher};

use circuits::{EIGHTH, circuit, cx, gadget, h, random, rz, toffoli, x};
use judge::{Judge, memory, tries};

#[test]
fn random_circuits_come_back_equal_and_cheaper_over_several_leases() {
    let mut searcher = Searcher::new(memory(), 1);
    for seed in 0..24 {
        let mut judge = Judge::new(random(3 + seed as u32 % 5, 80, seed));
        let before = judge.cost();
        for _ in 0..3 {
            judge.lease(&mut searcher, tries(40_000));
        }
        assert!(judge.cost().two_qubit < before.two_qubit, "seed {seed}");
        judge.assert_equal_to_input();
    }
}

#[test]
fn threads_that_share_a_memory_make_valid_diffs() {
    let memory = memory();
    std::thread::scope(|scope| {
        for seed in 0..4 {
            let mut searcher = Searcher::new(memory.clone(), seed);
            scope.spawn(move || {
                let piece = random(6, 30, 7).gates;
                let mut judge =
                    Judge::new(circuit(piece.iter().cycle().take(8 * piece.len()).cloned()));
                assert!(judge.lease(&mut searcher, tries(300_000)).gain.two_qubit > 0);
                judge.assert_equal_to_input();
            });
        }
    });
}

#[test]
fn a_run_goes_on_where_the_credits_ran_out() {
    let mut searcher = Searcher::new(memory(), 2);
    let mut judge = Judge::new(random(5, 600, 3));
    let mut search = judge.open(&mut searcher);
    for _ in 0..12 {
        let harvest = search.run(
            &mut searcher,
            Budget {
                credits: 5,
                ..tries(10_000_000)
            },
        );
        assert!((3..=5).contains(&harvest.diffs.len()));
        judge.take(&harvest);
    }
    judge.assert_equal_to_input();
}

#[test]
fn a_stopped_run_does_nothing() {
    let mut searcher = Searcher::new(memory(), 3);
    let stopped = Budget {
        stop: &AtomicBool::new(true),
        ..tries(u64::MAX)
    };
    let harvest = Judge::new(random(5, 100, 4)).lease(&mut searcher, stopped);
    assert_eq!((harvest.tries, harvest.exhausted), (0, false));
}

#[test]
fn tiny_circuits_are_soon_exhausted() {
    let mut searcher = Searcher::new(memory(), 4);
    for (gates, most) in [
        (vec![], 100),
        (vec![cx(0, 1)], 100),
        (vec![cx(0, 1), cx(1, 0)], 5_000_000),
    ] {
        let harvest = Judge::new(circuit(gates)).lease(&mut searcher, tries(most));
        assert!(harvest.exhausted && harvest.diffs.is_empty());
    }
}

#[test]
fn a_budget_of_tries_gives_the_same_diffs_again() {
    let ids = || {
        let harvest =
            Judge::new(random(6, 200, 5)).lease(&mut Searcher::new(memory(), 5), tries(200_000));
        harvest
            .diffs
            .iter()
            .map(|placed| placed.id)
            .collect::<Vec<_>>()
    };
    assert_eq!(ids(), ids());
}

#[test]
fn the_first_pass_carries_gates_until_they_cancel() {
    let nest = [
        h(0),
        cx(0, 1),
        rz(EIGHTH, 0),
        cx(0, 2),
        cx(3, 1),
        rz(7 * EIGHTH, 0),
        cx(0, 1),
    ];
    let mut judge = Judge::new(circuit(nest.into_iter().chain([cx(0, 2), h(0)])));
    judge.first_pass_alone();
    assert_eq!(judge.cost(), Cost::new(1, 1));
    judge.assert_equal_to_input();
}

#[test]
fn search_leaves_one_rotation_for_each_parity() {
    let (mut rng, mut searcher) = (SmallRng::seed_from_u64(14), Searcher::new(memory(), 14));
    let turn = rz(0, 0).op.kind;
    for _ in 0..40 {
        // Five wires hold 31 parities between them, and their inverses.
        let gates = (0..400).map(|_| {
            let (a, step) = (rng.random_range(0..5), rng.random_range(1..5));
            match rng.random_range(0..8) {
                0 => x(a),
                1..4 => rz(rng.random(), a),
                _ => cx(a, (a + step) % 5),
            }
        });
        let mut judge = Judge::new(circuit(gates));
        let mut search = judge.open(&mut searcher);
        // A later walk may split a rotation again to save a `cx`, so look after each piece of work.
        let has_merged = (0..500).any(|_| {
            judge.take(&search.run(&mut searcher, tries(2000)));
            let gates = judge.chosen.circuit(&judge.ledger).gates;
            gates.iter().filter(|gate| gate.op.kind == turn).count() <= 31
        });
        assert!(has_merged);
        judge.assert_equal_to_input();
    }
}

#[test]
fn opposite_rotations_on_a_parity_cancel_across_hundreds_of_gates() {
    let between = (2..202).flat_map(|wire| [cx(wire, 1), rz(u64::from(wire), 1), cx(wire, 1)]);
    let (first, last) = (gadget(5, 0, 1), gadget(5_u64.wrapping_neg(), 1, 0));
    let mut judge = Judge::new(circuit(first.into_iter().chain(between).chain(last)));
    let harvest = judge.lease(&mut Searcher::new(memory(), 15), tries(20_000));
    assert!(harvest.gain.two_qubit >= 4);
}

#[test]
fn nothing_crosses_a_fence() {
    let fence = Gate::one(Op::plain(Kind::FENCE), 0);
    let mut judge = Judge::new(circuit([cx(0, 1), fence, cx(0, 1)]));
    assert!(
        judge
            .lease(&mut Searcher::new(memory(), 7), tries(100_000))
            .diffs
            .is_empty()
    );
}

#[test]
fn a_routed_circuit_stays_routed() {
    let line: Coupling = (0..5).map(|wire| (wire, wire + 1)).collect();
    let mut searcher = Searcher::new(memory(), 8);
    for seed in 0..6 {
        let mut routed = random(6, 500, seed);
        routed
            .gates
            .retain(|gate| gate.arity() == 1 || line.allows(gate.wires[0], gate.wires[1]));
        // What is learnt without the coupling must not be placed against it.
        Judge::new(routed.clone()).lease(&mut searcher, tries(100_000));
        let mut judge = Judge::with(Library::builtin(), routed, Some(line.clone()));
        assert!(judge.lease(&mut searcher, tries(100_000)).gain.two_qubit > 0);
        judge.assert_equal_to_input();
    }
}

/// Separate triangles of gadgets, each with angles of its own. Six `cx` can become five.
fn triangles(count: u32, first_angle: u64) -> Circuit {
    circuit((0..count).flat_map(|at| {
        let (a, turns) = (3 * at, first_angle + 1000 * u64::from(at));
        [
            gadget(turns, a, a + 1),
            gadget(turns + 10, a, a + 2),
            gadget(turns + 200, a + 1, a + 2),
        ]
        .concat()
    }))
}

#[test]
fn one_win_is_placed_everywhere_whatever_the_angles() {
    let mut judge = Judge::new(triangles(300, 1));
    let harvest = judge.lease(&mut Searcher::new(memory(), 9), tries(300_000));
    assert!(harvest.gain.two_qubit >= 300 && harvest.reused >= harvest.diffs.len() as u64 * 9 / 10);
}

#[test]
fn learnt_rewrites_serve_another_process_without_a_walk() {
    let (here, there) = (memory(), memory());
    let found = Judge::new(triangles(4, 1)).lease(&mut Searcher::new(here, 10), tries(100_000));
    found
        .diffs
        .into_iter()
        .for_each(|placed| there.learn(placed.rewrite));
    let mut judge = Judge::new(triangles(3, 77));
    let harvest = judge.lease(&mut Searcher::new(there, 11), tries(200));
    assert!(harvest.gain.two_qubit >= 3);
    assert_eq!(harvest.reused, harvest.diffs.len() as u64);
    judge.assert_equal_to_input();
}

#[test]
fn a_shrunk_memory_keeps_only_what_it_has_room_for() {
    for (bytes, is_kept) in [(1 << 20, true), (0, false)] {
        let memory = memory();
        let searcher = &mut Searcher::new(memory.clone(), 10);
        Judge::new(triangles(4, 1)).lease(searcher, tries(100_000));
        memory.shrink_to(bytes);
        let mut judge = Judge::new(triangles(3, 77));
        let harvest = judge.lease(&mut Searcher::new(memory, 11), tries(200));
        assert_eq!(harvest.reused >= 3, is_kept, "{bytes}");
    }
}

#[test]
fn a_toffoli_meets_its_inverse_across_a_long_computation() {
    let busy = (0..400).flat_map(|_| [cx(2, 3), h(2), h(3), rz(12345, 2), h(2), rz(678, 3)]);
    let fence = [Gate::one(Op::plain(Kind::FENCE), 2)];
    let gates = toffoli(0, 1, 2)
        .into_iter()
        .chain(fence.clone())
        .chain(busy)
        .chain(fence)
        .chain(toffoli(0, 1, 2));
    let mut judge = Judge::new(circuit(gates));
    judge.lease(&mut Searcher::new(memory(), 12), tries(3_000_000));
    let result = judge.chosen.circuit(&judge.ledger);
    let on_controls = |gate: &&Gate| gate.arity() == 2 && gate.wires.iter().any(|&wire| wire < 2);
    assert!(result.gates.iter().filter(on_controls).count() < 11);
}

#[test]
fn a_library_with_other_gates_needs_no_change() {
    let text = "regraft-rules 1\ngate rz cost 0\ngate cz cost 1\n\
        cz 0 1; cz 0 1 -> nothing\nrz(a) 0; cz 0 1 <-> cz 0 1; rz(a) 0\nrz(a) 0; rz(b) 0 -> rz(a+b) 0\n";
    let library = Arc::new(Library::parse(text).unwrap());
    let cz = Gate::two(Op::plain(Kind(1)), 0, 1);
    let turn = Gate::one(Op::new(Kind(0), regraft_circuit::Angle::from_turns(5)), 0);
    let mut judge = Judge::with(
        library.clone(),
        circuit([cz.clone(), turn.clone(), cz, turn]),
        None,
    );
    judge.lease(
        &mut Searcher::new(Arc::new(Memory::new(library)), 13),
        tries(1000),
    );
    assert_eq!(judge.cost(), Cost::new(0, 1));
}

#[test]
fn one_qubit_words_come_back_equal_and_no_longer() {
    let mut searcher = Searcher::new(memory(), 1);
    for seed in 0..200 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let letters = (0..40).map(|_| match rng.random_range(0..8) {
            0 => x(0),
            1 => rz(rng.random(), 0),
            2..5 => rz(rng.random_range(0..4) * 2 * EIGHTH, 0),
            _ => h(0),
        });
        let mut judge = Judge::new(circuit(letters.collect::<Vec<_>>()));
        judge.lease(&mut searcher, tries(200));
        judge.assert_equal_to_input();
        assert!(judge.cost().gates < 30, "seed {seed}: {:?}", judge.cost());
    }
}

#[test]
fn long_words_of_quarter_turns_in_sx_are_shortened_without_a_walk() {
    let text = include_str!("../../../../model/rules/libraries/rz-sx-x-cz.rules");
    let library = Arc::new(Library::parse(text).unwrap());
    let [turn, root] = ["rz", "sx"].map(|name| library.gate_set().kind(name).unwrap());
    let mut searcher = Searcher::new(Arc::new(Memory::new(library.clone())), 1);
    for seed in 0..20 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let letters = (0..50).flat_map(|_| {
            let angle = regraft_circuit::Angle::from_turns(rng.random_range(0..4) * 2 * EIGHTH);
            [Op::plain(root), Op::new(turn, angle)].map(|op| Gate::one(op, 0))
        });
        let mut judge = Judge::with(library.clone(), circuit(letters), None);
        judge.lease(&mut searcher, tries(1));
        judge.assert_equal_to_input();
        assert!(judge.cost().gates < 12, "seed {seed}: {:?}", judge.cost());
    }
}
