//! Plans are proved whether they gain or not, and replayed and simulated.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_circuit::{Angle, Circuit, Coupling, Gate, Op};
use regraft_provers::rules::ProverRules;
use regraft_rules::Library;
use regraft_tile::fixture::Fixture;
use regraft_tile::order::layout;

use super::plan::{Planner, Style};
use super::proof::NetworkProof;
use super::region::Region;
use crate::rules::QUARTER;

/// If it `is_routed`, its CNOTs keep to a grid of one to three columns.
fn random_circuit(library: &Library, is_routed: bool, rng: &mut SmallRng) -> Circuit {
    let kind = |name| library.gate_set().kind(name).unwrap();
    let (wires, rotations) = (rng.random_range(2..9u32), rng.random_range(0.0..0.4));
    let (locals, swaps) = (rng.random_range(0.0..0.8), rng.random_range(0.0..0.3));
    let (mut gates, columns) = (
        Vec::new(),
        if is_routed { rng.random_range(1..4) } else { 1 },
    );
    for _ in 0..rng.random_range(1..120) {
        let (a, b) = loop {
            let a = rng.random_range(0..wires);
            let b = (a + rng.random_range(1..wires)) % wires;
            let distance =
                (a % columns).abs_diff(b % columns) + (a / columns).abs_diff(b / columns);
            if !is_routed || distance == 1 {
                break (a, b);
            }
        };
        let rz = |turns| Op {
            kind: kind("rz"),
            angle: Angle::from_turns(turns),
        };
        let count = if rng.random_bool(swaps) { 3 } else { 1 };
        let cnots = [(a, b), (b, a), (a, b)].map(|(a, b)| Gate::two(Op::plain(kind("cx")), a, b));
        gates.extend_from_slice(&cnots[..count]);
        while rng.random_bool(locals) {
            let local = match rng.random_range(0..8) {
                quarters @ 0..4 => rz(quarters * QUARTER),
                4 => Op::plain(kind("x")),
                _ => Op::plain(kind("h")),
            };
            gates.push(Gate::one(local, rng.random_range(0..wires)));
        }
        gates.extend(
            rng.random_bool(rotations)
                .then(|| Gate::one(rz(rng.random()), b)),
        );
    }
    gates.into_iter().collect()
}

#[test]
fn any_region_becomes_its_plan_in_instalments_of_any_size() {
    prove_random_plans(false, false);
}

#[test]
fn a_grid_proves_any_plan_that_keeps_the_rotations_in_order() {
    prove_random_plans(false, true);
}

#[test]
fn every_instalment_of_a_plan_on_a_device_keeps_to_its_pairs() {
    prove_random_plans(true, false);
}

fn prove_random_plans(is_routed: bool, is_dense: bool) {
    let library = Library::builtin();
    let rules = ProverRules::new(&library).network.unwrap();
    let mut refused = 0;
    for seed in 0..600 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let circuit = random_circuit(&library, is_routed, &mut rng);
        let coupling = is_routed.then(|| Arc::new(Coupling::of_circuit(&circuit)));
        let mut fixture = Fixture::new(&circuit, &layout(&circuit), coupling.clone());
        let draft = &fixture.draft;
        let region = Region::of_first(draft, rules.cast, draft.tile.graph.order().into_iter());
        let styles = [Style::all(&region), vec![Style::WIDE]].concat();
        let styles = if is_dense { vec![Style::DENSE] } else { styles };
        let style = styles[rng.random_range(0..styles.len())];
        let mut planner = Planner::new(
            region,
            style,
            rng.random_range(1..5),
            rng.random_range(0.3..3.0),
        );
        while planner.advance().is_some() {}
        let plan = planner.finish();
        let expected = draft.cost.two_qubit - plan.lead(1.0) as i64;
        // A landing alone takes thousands of steps.
        let (mut proof, instalment) = (
            NetworkProof::new(plan, &rules, &library).unwrap(),
            rng.random_range(500..5000) * if is_routed { 8 } else { 1 },
        );
        let (mut is_placed, mut unplaced) = (true, proof.left());
        while is_placed && proof.left() > 0 {
            assert!(proof.advance(&rules).is_some(), "seed {seed}");
            if proof.left() == 0 || proof.unwritten().steps > instalment && proof.left() < unplaced
            {
                unplaced = proof.left();
                is_placed = (proof.land(&rules))
                    .and_then(|()| proof.place(&rules, &mut fixture.placer()))
                    .is_some();
            }
        }
        // An instalment is refused if it changes nothing, or if one part alone would close a cycle.
        let draft = fixture.draft;
        refused += usize::from(proof.left() > 0 || draft.cost.two_qubit != expected);
        assert!(
            !is_placed || draft.cost.two_qubit == expected,
            "seed {seed}"
        );
        let result = draft.tile.graph.to_circuit();
        assert!(
            equal_up_to_phase(library.gate_set(), &circuit, &result),
            "seed {seed}"
        );
        let pairs = Coupling::of_circuit(&result).pairs();
        assert!(
            coupling.is_none_or(|it| pairs.iter().all(|&(a, b)| it.allows(a, b))),
            "seed {seed}"
        );
    }
    assert!(refused < if is_dense { 1 } else { 20 }, "{refused}");
}

/// A plan that falls behind is cut, and its entanglers are replayed with fewer rotations in view.
/// Gates after the last of those may join wires, so the replay's device may lack an entangler's pair.
/// Seed 1679 is such a case.
#[test]
fn a_plan_on_a_device_can_be_cut_anywhere() {
    let library = Library::builtin();
    let cast = ProverRules::new(&library).network.unwrap().cast;
    let mut cut = 0;
    for seed in 0..2000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let circuit = random_circuit(&library, true, &mut rng);
        let coupling = Arc::new(Coupling::of_circuit(&circuit));
        let draft = Fixture::new(&circuit, &layout(&circuit), Some(coupling)).draft;
        let region = Region::of_first(&draft, cast, draft.tile.graph.order().into_iter());
        let (style, whole) = (Style::all(&region)[0], region.gates.len());
        let mut planner = Planner::new(region, style, 1, rng.random_range(0.1..0.8));
        while planner.advance().is_some() {}
        cut += usize::from(planner.finish().region.gates.len() < whole);
    }
    assert!(cut > 40, "{cut}");
}
