//! Routed circuits are unrouted, optimised and routed again. The ledger refuses any diff that
//! leaves the coupling.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Circuit, Coupling, Gate, Kind, Op};
use regraft_rules::Library;
use regraft_search::{Effort, Searcher, Stages};

use crate::circuits::{EIGHTH, circuit, cx, disguised, gadget, h, random, rz, x};
use crate::judge::{Judge, memory, tries};

/// Routes on a grid so many `columns` wide, by walking each control to its target.
fn routed(logical: &Circuit, columns: u32) -> (Circuit, Coupling) {
    let mut site_of: Vec<u32> = (0..logical.wires).collect();
    let mut gates = Vec::new();
    for gate in &logical.gates {
        while let &[control, target] = gate.wires() {
            let [from, to] = [control, target].map(|qubit| site_of[qubit as usize]);
            let next = match (
                to / columns < from / columns,
                (to % columns).cmp(&(from % columns)),
            ) {
                (true, _) => from - columns,
                (_, std::cmp::Ordering::Less) => from - 1,
                (_, std::cmp::Ordering::Greater) => from + 1,
                _ => from + columns,
            };
            if next == to {
                break;
            }
            let other = site_of.iter().position(|&site| site == next).unwrap();
            site_of.swap(control as usize, other);
            gates.extend([cx(from, next), cx(next, from), cx(from, next)]);
        }
        gates.push(gate.map_wires(|qubit| site_of[qubit as usize]));
    }
    let across = (1..logical.wires)
        .filter(|site| site % columns != 0)
        .map(|site| (site - 1, site));
    let down = (columns..logical.wires).map(|site| (site - columns, site));
    (circuit(gates), across.chain(down).collect())
}

/// The judge after the first lap, and what that lap alone has removed.
fn lapped((input, coupling): (Circuit, Coupling), seed: u64) -> (Judge, i64) {
    let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
    let mut searcher = Searcher::new(memory(), seed);
    let (mut search, mut gain) = (judge.open(&mut searcher), 0);
    loop {
        let harvest = search.run(&mut searcher, tries(2000));
        judge.take(&harvest);
        gain += harvest.stages.0.get("routing").map_or(0, |work| work.gain);
        assert!(harvest.stages.0.values().all(|work| work.unproved == 0));
        if harvest.exhausted || harvest.stages.0.contains_key("walks") {
            return (judge, gain);
        }
    }
}

/// Runs of CNOTs and gadgets that commute, in both frames, with whatever may stand inside a run.
fn commuting(wires: u32, runs: usize, seed: u64) -> Circuit {
    let (mut rng, mut gates) = (SmallRng::seed_from_u64(seed), Vec::new());
    for _ in 0..runs {
        let hub = rng.random_range(0..wires);
        for _ in 0..6 {
            let (other, angle) = ((hub + rng.random_range(1..wires)) % wires, rng.random());
            match rng.random_range(0..6) {
                0 => gates.extend([cx(hub, other), rz(angle, hub)]),
                1 => gates.extend([h(hub), cx(other, hub), h(hub)]),
                2 => gates.extend([h(hub), x(hub), cx(other, hub), h(hub)]),
                3 => gates.extend(gadget(angle, hub, other)),
                4 => gates.extend(gadget(angle, other, hub)),
                _ => gates.extend([cx(hub, other), h(other)]),
            }
        }
        gates.push(h(hub));
    }
    circuit(gates)
}

#[test]
fn lines_and_grids_come_back_equal_and_with_fewer_swaps() {
    for seed in 0..24 {
        let (wires, columns) = (6 + seed as u32 % 4, 1 + seed as u32 % 3);
        let logical = match seed % 2 {
            0 => random(wires, 300, seed),
            _ => commuting(wires, 25, seed),
        };
        let (input, coupling) = routed(&logical, columns);
        let cnots = input.gates.iter().filter(|gate| gate.arity() == 2).count() as i64;
        let (judge, gain) = lapped((input, coupling), seed);
        assert!(gain > cnots / 10, "seed {seed}: {gain} of {cnots}");
        judge.assert_equal_to_input();
    }
}

#[test]
fn swaps_are_found_however_they_are_spelt() {
    for seed in 0..4 {
        let (input, coupling) = routed(&commuting(8, 30, seed), 2);
        let cnots = input.gates.iter().filter(|gate| gate.arity() == 2).count() as i64;
        let (judge, gain) = lapped((disguised(&input, seed), coupling), seed);
        assert!(gain > cnots / 5, "seed {seed}: {gain} of {cnots}");
        judge.assert_equal_to_input();
    }
}

#[test]
fn qubits_that_only_swaps_touch_are_brought_back() {
    let spread = commuting(4, 40, 1)
        .gates
        .into_iter()
        .map(|gate| gate.map_wires(|qubit| [0, 2, 6, 8][qubit as usize]));
    let (judge, gain) = lapped(routed(&circuit(spread), 3), 1);
    assert!(gain > 0);
    judge.assert_equal_to_input();
}

#[test]
fn regions_end_at_fences() {
    let (mut input, coupling) = routed(&commuting(12, 200, 2), 3);
    let cnots = input.gates.iter().filter(|gate| gate.arity() == 2).count() as i64;
    for (at, wire) in (0..input.gates.len()).step_by(700).zip((0..12).cycle()) {
        input
            .gates
            .insert(at, Gate::one(Op::plain(Kind::FENCE), wire));
    }
    let (_, gain) = lapped((input, coupling), 2);
    assert!(gain > cnots / 5, "{gain} of {cnots}");
}

#[test]
fn a_tile_larger_than_a_rewrite_is_routed_in_regions() {
    let (input, coupling) = routed(&commuting(36, 500, 3), 6);
    assert!(input.gates.len() > 2 * regraft_diff::USUAL_REWRITE_GATES);
    let cnots = input.gates.iter().filter(|gate| gate.arity() == 2).count() as i64;
    let (judge, gain) = lapped((input, coupling.clone()), 3);
    assert!(gain > cnots / 4, "{gain} of {cnots}");

    // Now regions lose by their closing swaps. A chain of them is kept whole or not at all.
    let (again, gain) = lapped((judge.chosen.circuit(&judge.ledger), coupling), 4);
    assert!(gain >= 0 && again.cost() <= judge.cost(), "{gain}");
}

/// With each swap as Qiskit spells it in `cz`.
fn with_swaps_in_cz(input: &Circuit) -> Circuit {
    let (mut gates, mut rest) = (Vec::new(), &input.gates[..]);
    while let Some(gate) = rest.first() {
        let [a, b] = gate.wires;
        let is_swap = gate.arity() == 2 && rest.starts_with(&[cx(a, b), cx(b, a), cx(a, b)]);
        let sx = |wire| [h(wire), rz(2 * EIGHTH, wire), h(wire)];
        let third = || [sx(a), sx(b), [h(b), cx(a, b), h(b)]].concat();
        match is_swap {
            true => gates.extend([third(), third(), third()].concat()),
            false => gates.push(gate.clone()),
        }
        rest = &rest[if is_swap { 3 } else { 1 }..];
    }
    circuit(gates)
}

/// Each CNOT on a line is followed by a swap and merged with it. A numerical synthesis leaves any
/// rotation `inside` that one of the two CNOTs lets pass.
fn merged_swaps(inside: bool) -> (Circuit, Coupling) {
    let (mut rng, mut gates) = (SmallRng::seed_from_u64(5), Vec::new());
    for _ in 0..400 {
        let first = rng.random_range(0..5);
        let [a, b] = if rng.random() {
            [first, first + 1]
        } else {
            [first + 1, first]
        };
        let [early, late] = [(); 2].map(|()| rng.random::<u64>() * u64::from(inside));
        let rx = |turns| [h(a), rz(turns, a), h(a)];
        gates.extend([rz(early.wrapping_neg(), a), cx(a, b), rz(early, a)]);
        gates.extend(rx(late));
        gates.push(cx(b, a));
        gates.extend(rx(late.wrapping_neg()));
    }
    (
        circuit(gates),
        (0..5).map(|site| (site, site + 1)).collect(),
    )
}

/// What is left straight after a lap that has had its time.
fn left_by_a_lap((input, coupling): (Circuit, Coupling)) -> i64 {
    let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.allow_stay(1_500_000);
    let mut has_routed = false;
    loop {
        let harvest = search.run(&mut searcher, tries(2000));
        judge.take(&harvest);
        assert!(harvest.stages.0.values().all(|work| work.unproved == 0));
        let is_routing = harvest.stages.0.contains_key("routing");
        if has_routed && !is_routing {
            judge.assert_equal_to_input();
            return judge.cost().two_qubit;
        }
        has_routed |= is_routing;
    }
}

#[test]
fn swaps_in_cz_are_taken_out_as_those_in_cx_are() {
    let (input, coupling) = routed(&random(9, 150, 4), 3);
    let in_cz = left_by_a_lap((with_swaps_in_cz(&input), coupling.clone()));
    let in_cx = left_by_a_lap((input, coupling));
    assert!(in_cz < in_cx * 11 / 10, "{in_cz} against {in_cx}");
}

#[test]
fn a_merged_swap_is_found_with_rotations_inside_that_can_leave() {
    let [plain, hidden] = [false, true].map(|inside| left_by_a_lap(merged_swaps(inside)));
    assert!(plain < 200 && hidden < 200, "{plain} and {hidden}");
}

#[test]
fn a_fourier_transform_along_a_path_needs_no_swap() {
    const WIRES: u32 = 11;
    let pairs =
        (0..WIRES).flat_map(|root| (root + 1..WIRES.min(root + 7)).map(move |it| (root, it)));
    let mut gates = Vec::new();
    for (root, target) in pairs.clone() {
        gates.extend((target == root + 1).then(|| h(root)));
        let swaps =
            (root + 1..target).flat_map(|it| [cx(it, it + 1), cx(it + 1, it), cx(it, it + 1)]);
        gates.extend(swaps.clone().rev());
        gates.extend(gadget(EIGHTH >> (target - root), root, root + 1));
        gates.extend(swaps);
        gates.extend([root, target].map(|it| rz((3 * EIGHTH) >> (target - root), it)));
    }
    let line = || (1..WIRES).map(|site| (site - 1, site)).collect();
    let backwards = circuit(gates.iter().rev().cloned());
    for input in [circuit(gates), backwards] {
        let left = left_by_a_lap((input, line())) as usize;
        assert!(
            left <= 2 * (pairs.clone().count() + WIRES as usize),
            "{left}"
        );
    }
}

/// Rounds of a surface code's checks on a square of data qubits, in the usual interleaved order.
/// A `stray` CNOT in one round adds to one member alone.
fn surface_code(side: i32, rounds: usize, stray: bool) -> Circuit {
    let data = |row, column| {
        let is_inside = (0..side).contains(&row) && (0..side).contains(&column);
        is_inside.then_some((row * side + column) as u32)
    };
    let corners = (0..=side).flat_map(|row| (0..=side).map(move |column| (row, column)));
    let checks = corners.map(|(row, column)| (row, column, (row + column) % 2 == 0));
    let checks =
        checks.filter(|&(row, column, is_x)| (if is_x { column } else { row }) % side != 0);
    let checks = Vec::from_iter(checks.zip((side * side) as u32..));
    let mut gates = Vec::new();
    for round in 0..rounds {
        for step in 0..4 {
            for &((row, column, is_x), ancilla) in &checks {
                let (down, right) = if is_x {
                    (step / 2, step % 2)
                } else {
                    (step % 2, step / 2)
                };
                let pair = |member| {
                    if is_x {
                        cx(ancilla, member)
                    } else {
                        cx(member, ancilla)
                    }
                };
                gates.extend(data(row - 1 + down, column - 1 + right).map(pair));
            }
        }
        if stray && round == rounds / 2 {
            gates.extend(
                gates
                    .iter()
                    .find(|gate| gate.wires[0] >= (side * side) as u32)
                    .cloned(),
            );
        }
        gates.extend(
            checks
                .iter()
                .map(|&(_, ancilla)| Gate::one(Op::plain(Kind::FENCE), ancilla)),
        );
    }
    circuit(gates)
}

#[test]
fn a_parity_that_is_checked_in_every_round_is_held_on_the_pairs() {
    for (stray, percent) in [(false, 55), (true, 85)] {
        let input = surface_code(5, 20, stray);
        let coupling = Coupling::of_circuit(&input);
        let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
        let before = judge.cost().two_qubit;
        let harvest = judge.lease(&mut Searcher::new(memory(), 1), tries(300_000));
        let work = &harvest.stages.0["parity_checks"];
        assert_eq!(work.unproved, 0);
        assert!(
            100 * (before - work.gain) < percent * before,
            "{} of {before}",
            work.gain
        );
    }
}

#[test]
fn a_coupling_of_all_pairs_is_searched_as_none() {
    let harvest = |coupling| {
        let mut judge = Judge::with(Library::builtin(), random(5, 150, 1), coupling);
        let harvest = judge.lease(&mut Searcher::new(memory(), 1), tries(50_000));
        (harvest.stages.0.contains_key("routing"), judge.cost())
    };
    let all = (0..5).flat_map(|a| (0..a).map(move |b| (a, b)));
    assert_eq!(harvest(Some(all.collect())), harvest(None));
}

#[test]
fn a_brief_turn_has_its_first_pass_and_is_routed_only_once_renewed() {
    let (input, coupling) = routed(&layers(12, 30, 1), 3);
    let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.allow_stay(1_000_000);
    search.forgo_laps();
    search.forgo_treks();
    let first = search.run(&mut searcher, tries(400_000));
    assert!(search.has_had_first_pass() && !first.stages.0.contains_key("routing"));
    judge.take(&first);
    search.renew();
    let second = search.run(&mut searcher, tries(200_000));
    assert!(second.stages.0.contains_key("routing"));
    judge.take(&second);
    judge.assert_equal_to_input();
}

#[test]
fn a_brief_turn_on_a_small_tile_has_one_lap_before_walks_blur_its_swaps() {
    const STAY: u64 = 4_000_000;
    let (input, coupling) = routed(&layers(12, 2, 1), 3);
    let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
    let (before, mut searcher) = (judge.cost().two_qubit, Searcher::new(memory(), 1));
    let mut search = judge.open(&mut searcher);
    search.set_whole(true);
    search.allow_stay(STAY);
    search.forgo_laps();
    let harvest = search.run(&mut searcher, tries(STAY / 4));
    judge.take(&harvest);
    let (stages, lap) = (&harvest.stages.0, harvest.stages.0["routing"]);
    assert!(4 * lap.gain > before && lap.tries < STAY / 6, "{stages:?}");
    assert!(stages.contains_key("walks"), "{stages:?}");
}

#[test]
fn a_region_that_runs_late_takes_the_best_route_so_far() {
    const STAY: u64 = 1_000_000_000;
    let tries_to_route = |later_stay| {
        let (input, coupling) = routed(&random(12, 300, 1), 3);
        let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
        let mut searcher = Searcher::new(memory(), 1);
        let (mut search, mut spent) = (judge.open(&mut searcher), 0);
        search.allow_stay(STAY);
        loop {
            let harvest = search.run(&mut searcher, tries(2_000));
            judge.take(&harvest);
            let work = harvest.stages.0.get("routing").copied();
            if work.is_some_and(|it| it.gain > 0) {
                return spent;
            }
            assert!(!harvest.stages.0.contains_key("walks"));
            // The machine turns out slower than was thought when the region began.
            work.inspect(|_| search.allow_stay(later_stay));
            spent += harvest.tries;
        }
    };
    let [late, in_time] = [STAY / 4, STAY / 2].map(tries_to_route);
    assert!(4 * late < 3 * in_time, "{late} and {in_time} tries");
}

#[test]
fn a_slow_machine_does_not_hurry_an_opening_lap_that_has_time() {
    const STAY: u64 = 4_000_000;
    let left = |slowness: u64| {
        let (input, coupling) = routed(&layers(16, 2, 1), 4);
        let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
        let mut searcher = Searcher::new(memory(), 1);
        let (mut search, mut spent) = (judge.open(&mut searcher), 0);
        loop {
            search.allow_stay(STAY.saturating_sub(slowness * spent));
            let harvest = search.run(&mut searcher, tries(2_000));
            judge.take(&harvest);
            spent += harvest.tries;
            if harvest.stages.0.contains_key("walks") {
                return judge.cost().two_qubit;
            }
        }
    };
    let [slow, quick] = [4, 1].map(left);
    assert!(slow <= quick * 102 / 100, "{slow} against {quick}");
}

/// Whether the worker of a fresh, whole circuit is to ask for a lease once its second lap has begun.
fn offers_second_lap((input, coupling): (Circuit, Coupling)) -> bool {
    let stay = 300 * input.gates.len() as u64;
    let judge = Judge::with(Library::builtin(), input, Some(coupling));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.set_whole(true);
    search.allow_stay(stay);
    let mut has_routed = false;
    while !search.has_had_first_pass() && !search.offers_lap() {
        let stages = search.run(&mut searcher, tries(2_000)).stages.0;
        has_routed |= stages.get("routing").is_some_and(|it| it.gain > 0);
    }
    assert!(has_routed && !(search.offers_lap() && search.is_engaged()));
    search.offers_lap()
}

#[test]
fn a_first_pass_is_left_between_laps_only_if_a_crowd_could_share_the_next() {
    assert!(!offers_second_lap(routed(&layers(30, 3, 1), 6)));
    assert!(offers_second_lap(routed(&layers(36, 100, 1), 6)));
}

/// The judge after a quick first lap, and what its steward then knows.
fn opened((input, coupling): (Circuit, Coupling)) -> (Judge, Effort) {
    let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
    let mut searcher = Searcher::new(memory(), 1);
    let (mut search, mut effort) = (judge.open(&mut searcher), Effort::default());
    search.allow_stay(100 * judge.cost().gates as u64);
    while !effort.wants_large_tiles() || search.is_engaged() {
        let harvest = search.run(&mut searcher, tries(1));
        judge.take(&harvest);
        effort.merge_routing(&harvest.effort, judge.cost().gates as usize);
    }
    (judge, effort)
}

#[test]
fn nothing_comes_between_the_laps_of_a_crowds_tile() {
    const STAY: u64 = 4_000_000;
    let (mut judge, effort) = opened(routed(&layers(30, 3, 1), 6));
    let mut searcher = Searcher::new(memory(), 2);
    let mut search = searcher.open(judge.tile(), judge.ledger.coupling().cloned(), effort);
    let mut spent = 0;
    while spent < STAY / 2 {
        search.allow_stay(STAY - spent);
        let harvest = search.run(&mut searcher, tries(1));
        judge.take(&harvest);
        let stages = Vec::from_iter(harvest.stages.0.keys());
        assert!(stages == ["routing"], "{stages:?} after {spent} tries");
        assert!(search.is_engaged(), "it is left after {spent} tries");
        spent += harvest.tries;
    }
}

/// The tries and the gain of routing on a crowd's tile with this `stay`, until it has gained or its laps are over.
fn lapped_by_a_crowd(judge: &mut Judge, effort: Effort, stay: u64) -> (u64, i64) {
    let mut searcher = Searcher::new(memory(), 2);
    let mut search = searcher.open(judge.tile(), judge.ledger.coupling().cloned(), effort);
    let mut spent = 0;
    loop {
        search.allow_stay(stay - spent);
        let harvest = search.run(&mut searcher, tries(1));
        judge.take(&harvest);
        spent += harvest.tries;
        if harvest.gain.two_qubit > 0 || !search.is_engaged() {
            return (spent, harvest.gain.two_qubit);
        }
    }
}

#[test]
fn a_long_lean_lap_over_a_wide_tile_saves_gain_within_a_tenth_of_its_stay() {
    const STAY: u64 = 40_000_000;
    let (mut judge, effort) = opened(routed(&layers(289, 1, 1), 17));
    let before = judge.cost().two_qubit;
    let (spent, gain) = lapped_by_a_crowd(&mut judge, effort, STAY);
    assert!(
        spent < STAY / 10 && gain > before / 50,
        "{gain} of {before} in {spent} tries"
    );
}

#[test]
fn a_tile_that_has_been_swept_is_soon_through_with_another_lean_lap() {
    const STAY: u64 = 100_000_000;
    let (mut judge, effort) = opened(routed(&random(12, 300, 1), 3));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = searcher.open(judge.tile(), judge.ledger.coupling().cloned(), effort);
    search.allow_stay(200 * judge.cost().gates as u64);
    // This is what the steward knows for as long as another tile's lean lap goes on.
    let effort = search.run(&mut searcher, tries(1)).effort;
    search.allow_stay(2_000_000);
    judge.take(&search.run(&mut searcher, tries(2_000_000)));
    let (spent, gain) = lapped_by_a_crowd(&mut judge, effort, STAY);
    assert!(spent < STAY / 100 && gain == 0, "{gain} in {spent} tries");
}

/// Rounds of gadgets on random pairs, which commute, each with a layer of rotations that do not.
fn layers(wires: u32, rounds: usize, seed: u64) -> Circuit {
    let (mut rng, mut gates) = (SmallRng::seed_from_u64(seed), Vec::new());
    for _ in 0..rounds {
        for _ in 0..2 * wires {
            let first = rng.random_range(0..wires);
            let second = (first + rng.random_range(1..wires)) % wires;
            gates.extend(gadget(rng.random(), first, second));
        }
        gates.extend((0..wires).flat_map(|it| [h(it), rz(rng.random(), it), h(it)]));
    }
    circuit(gates)
}

/// Searches a whole circuit that has a `stay`, until its laps are over. Returns the checked cost after each
/// harvest that has gained, with the tries until then.
fn through_laps((input, coupling): (Circuit, Coupling), stay: u64) -> Vec<(u64, i64)> {
    let mut judge = Judge::with(Library::builtin(), input, Some(coupling));
    let mut searcher = Searcher::new(memory(), 1);
    let (mut search, mut stages) = (judge.open(&mut searcher), Stages::default());
    let (mut spent, mut costs) = (0, Vec::new());
    search.set_whole(true);
    while !stages.0.contains_key("walks") {
        search.allow_stay(stay.saturating_sub(spent));
        let harvest = search.run(&mut searcher, tries(10_000));
        judge.take(&harvest);
        stages.add(&harvest.stages);
        spent += harvest.tries;
        if harvest
            .stages
            .0
            .get("routing")
            .is_some_and(|it| it.gain > 0)
        {
            costs.push((spent, judge.cost().two_qubit));
        }
    }
    assert!(stages.0.values().all(|work| work.unproved == 0));
    costs
}

#[test]
fn sweeps_are_saved_before_a_long_rerouting_which_then_replaces_them() {
    const STAY: u64 = 8_000_000;
    let costs = through_laps(routed(&layers(30, 3, 1), 6), STAY);
    let [(_, routed), (early, swept), (late, rerouted)] = costs[..] else {
        panic!("{costs:?}");
    };
    assert!(swept < routed * 95 / 100 && rerouted < swept, "{costs:?}");
    assert!(early < STAY / 3 && late > STAY / 2, "{costs:?}");
}

#[test]
fn first_sweeps_have_what_the_opening_leaves_of_the_first_tenth_of_a_long_stay() {
    const STAY: u64 = 60_000_000;
    let (input, coupling) = routed(&layers(30, 3, 1), 6);
    let judge = Judge::with(Library::builtin(), input, Some(coupling));
    let mut searcher = Searcher::new(memory(), 1);
    let (mut search, mut spent, mut saves) = (judge.open(&mut searcher), 0, Vec::new());
    search.set_whole(true);
    while spent < STAY / 10 {
        search.allow_stay(STAY - spent);
        let harvest = search.run(&mut searcher, tries(10_000));
        spent += harvest.tries;
        let gain = harvest.stages.0.get("routing").map_or(0, |it| it.gain);
        saves.extend((gain > 0).then_some(spent));
    }
    assert!(
        matches!(saves[..], [routed, swept] if swept > routed + STAY / 50),
        "{saves:?}"
    );
}

#[test]
fn a_tile_too_large_for_one_proof_is_swept_region_by_region_before_any_walk() {
    let costs = through_laps(routed(&layers(36, 36, 1), 6), 10_000_000);
    let [.., (_, routed), (_, half), (_, swept)] = costs[..] else {
        panic!("{costs:?}");
    };
    assert!(
        half < routed * 97 / 100 && swept < half * 97 / 100,
        "{costs:?}"
    );
}

#[test]
fn a_large_chain_that_has_no_swaps_is_not_swept_before_its_first_pass() {
    const STAY: u64 = 100_000_000;
    let step = |at: u64| {
        let couplings = (1..40).flat_map(move |it| gadget(EIGHTH / 3 + at, it - 1, it));
        couplings.chain((0..40).flat_map(move |it| [h(it), rz(EIGHTH / 5 + at, it), h(it)]))
    };
    let input = circuit((0..140).flat_map(step));
    let coupling = Coupling::of_circuit(&input);
    let judge = Judge::with(Library::builtin(), input, Some(coupling));
    let mut searcher = Searcher::new(memory(), 1);
    let mut search = judge.open(&mut searcher);
    search.set_whole(true);
    search.allow_stay(STAY);
    let stages = search.run(&mut searcher, tries(STAY / 100)).stages.0;
    assert!(stages.contains_key("phase_folding"), "{stages:?}");
}
