//! Proposals are made by scrambling a circuit with identities, and each result is replayed.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_circuit::{Angle, Circuit, Gate, Op};
use regraft_diff::{Step, Win, fold_steps};
use regraft_rules::Library;
use regraft_tile::fixture::Fixture;

use super::*;
use crate::rules::QUARTER;

pub(super) fn op(name: &str) -> Op {
    Op::plain(Library::builtin().gate_set().kind(name).unwrap())
}

pub(super) fn cx(control: u32, target: u32) -> Gate {
    Gate::two(op("cx"), control, target)
}

pub(super) fn rz(turns: u64, wire: u32) -> Gate {
    let angle = Angle::from_turns(turns);
    Gate::one(Op { angle, ..op("rz") }, wire)
}

/// A long circuit and an equal shorter one, whose gates join wires that are at most `reach` apart.
fn twins(wires: u32, reach: u32, blocks: usize, rng: &mut SmallRng) -> [Circuit; 2] {
    let mut long = Vec::from_iter((1..wires).map(|wire| cx(wire - 1, wire)));
    let mut short = long.clone();
    for _ in 0..blocks {
        let first = rng.random_range(0..=wires - reach);
        let picks = rand::seq::index::sample(rng, reach as usize, 3);
        let [a, b, c] = [0, 1, 2].map(|at| first + picks.index(at) as u32);
        let (t, u, h) = (rng.random(), rng.random(), |wire| Gate::one(op("h"), wire));
        let both = |gates: Vec<Gate>| (gates.clone(), gates);
        let (old, new) = match rng.random_range(0..9) {
            0 => (vec![cx(a, b), cx(b, c), cx(a, b), cx(b, c)], vec![cx(a, c)]),
            1 => (
                vec![cx(a, b), cx(b, a), cx(a, b), cx(b, a)],
                vec![cx(b, a), cx(a, b)],
            ),
            2 => (
                vec![
                    cx(a, c),
                    rz(t, c),
                    cx(a, c),
                    cx(a, b),
                    cx(b, c),
                    rz(u, c),
                    cx(b, c),
                    cx(a, b),
                ],
                vec![cx(b, c), cx(a, c), rz(u, c), cx(b, c), rz(t, c), cx(a, c)],
            ),
            3 => (
                vec![cx(a, b), rz(t, b), cx(a, b)],
                vec![cx(b, a), rz(t, a), cx(b, a)],
            ),
            4 => (vec![cx(a, b)], vec![h(a), h(b), cx(b, a), h(a), h(b)]),
            5 => both(vec![rz(t, a), h(a), rz(u, a), cx(a, b)]),
            6 => both(vec![rz(QUARTER, a), h(b), Gate::one(op("x"), c)]),
            _ => both(vec![cx(a, b)]),
        };
        long.extend(old);
        short.extend(new);
    }
    [long, short].map(Circuit::from_iter)
}

fn prove(
    rules: &ProverRules,
    old: &Circuit,
    new: &Circuit,
    most_steps: usize,
) -> Result<Vec<Step>, Unproved> {
    let rules = rules.network.as_ref().unwrap();
    clifford::prove(rules, old, &Outline::of(rules.cast, new)?, most_steps, true)
}

/// The CNOTs that all parts of the proof remove, and its number of steps.
fn proved(old: &Circuit, new: &Circuit) -> (i64, usize) {
    let library = Library::builtin();
    let steps = prove(&ProverRules::new(&library), old, new, usize::MAX).unwrap();
    let wins = fold_steps(&library, old, &steps).unwrap();
    let gain = |win: &Win| win.rewrite.gain(library.gate_set()).two_qubit;
    (wins.iter().map(gain).sum(), steps.len())
}

pub(super) fn cnots(circuit: &Circuit) -> i64 {
    Library::builtin().gate_set().cost_of(circuit).two_qubit
}

#[test]
fn equal_circuits_are_proved_in_either_direction() {
    for seed in 0..100 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let wires = rng.random_range(3..8);
        let [long, short] = twins(wires, wires, rng.random_range(1..60), &mut rng);
        let gain = cnots(&long) - cnots(&short);
        assert_eq!(proved(&long, &short).0, gain, "seed {seed}");
        assert_eq!(proved(&short, &long).0, -gain, "seed {seed}");
    }
}

#[test]
fn wires_are_joined_anew_after_the_gates_that_joined_them_have_cancelled() {
    for seed in 0..100 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let blocks = rng.random_range(1..30);
        let [long, short] = twins(5, 5, blocks, &mut rng);
        // A route leads through two more qubits, early in one circuit and late in the other.
        let mut detour = |gates: &[Gate], at: usize| -> Circuit {
            let way = [cx(rng.random_range(0..5), 5), cx(6, 5), cx(5, 6)];
            let way = way.iter().chain(way.iter().rev());
            let gates = gates[..at].iter().chain(way).chain(&gates[at..]);
            gates.cloned().collect()
        };
        let old = detour(&long.gates, 0);
        let new = detour(&short.gates, short.gates.len());
        assert_eq!(proved(&old, &new).0, cnots(&old) - cnots(&new));
        assert_eq!(proved(&new, &old).0, cnots(&new) - cnots(&old));
    }
}

#[test]
fn a_wide_circuit_takes_no_more_steps_for_each_gate_than_a_narrow_one() {
    let mut rng = SmallRng::seed_from_u64(1);
    let [narrow, wide] = [8, 600].map(|wires| {
        let [long, short] = twins(wires, 5, 1500, &mut rng);
        let (gain, steps) = proved(&long, &short);
        assert_eq!(gain, cnots(&long) - cnots(&short));
        steps
    });
    assert!(wide < 2 * narrow, "{wide} against {narrow}");
}

#[test]
fn a_circuit_is_proved_equal_to_itself_without_a_step() {
    let [circuit, _] = twins(20, 6, 200, &mut SmallRng::seed_from_u64(2));
    assert_eq!(proved(&circuit, &circuit), (0, 0));
}

#[test]
fn circuits_that_differ_are_refused() {
    let (rules, h) = (ProverRules::new(&Library::builtin()), Gate::one(op("h"), 0));
    let [z, x] = [vec![rz(5, 0)], vec![h.clone(), rz(7, 0), h]];
    for [old, new] in [
        [vec![cx(0, 1), cx(1, 2)], vec![cx(1, 2), cx(0, 1)]],
        [vec![cx(0, 1), rz(5, 1)], vec![rz(5, 1), cx(0, 1)]],
        [vec![cx(0, 1), cx(1, 0), cx(0, 1)], vec![cx(0, 1), cx(0, 1)]],
        [[&z[..], &x].concat(), [x, z].concat()],
    ] {
        let [old, new] = [old, new].map(Circuit::from_iter);
        assert_eq!(
            prove(&rules, &old, &new, usize::MAX),
            Err(Unproved::Differs)
        );
    }
}

#[test]
fn a_proposal_is_placed_and_the_tile_stays_equal() {
    let library = Library::builtin();
    let rules = ProverRules::new(&library);
    for seed in 0..20 {
        let [long, short] = twins(6, 6, 40, &mut SmallRng::seed_from_u64(seed));
        let region = Vec::from_iter((0..long.gates.len() as u32).map(Node));
        let mut fixture = Fixture::new(&long, &region, None);
        let proposal = Proposal {
            is_instalment: false,
            region: &region,
            replacement: Outline::of(rules.network.as_ref().unwrap().cast, &short).unwrap(),
            most_steps: usize::MAX,
        };
        fixture.placer().propose(&rules, &proposal);
        let draft = fixture.draft;
        // A part that loses by itself is left out.
        let steps = prove(&rules, &long, &short, usize::MAX).unwrap();
        let parts = fold_steps(&library, &long, &steps).unwrap().into_iter();
        let losses = parts.map(|win| win.rewrite.gain(library.gate_set()).two_qubit.min(0));
        assert_eq!(
            draft.cost.two_qubit,
            cnots(&short) + losses.sum::<i64>(),
            "seed {seed}"
        );
        let result = draft.tile.graph.to_circuit();
        assert!(equal_up_to_phase(library.gate_set(), &long, &result));
    }
}

#[test]
fn a_gadget_that_comes_far_earlier_leaves_what_it_overtakes_alone() {
    let mut rng = SmallRng::seed_from_u64(3);
    // A long stretch on other wires leads up to the gadget.
    let [busy, _] = twins(8, 8, 500, &mut rng);
    let stretch = |first: &[Gate], last: &[Gate]| -> Circuit {
        let gates = [first, &[cx(9, 0)], &busy.gates, last].concat();
        gates.into_iter().collect()
    };
    let around = |middle: &[Gate]| [&[cx(7, 9), rz(3, 9), cx(7, 9)][..], middle].concat();
    let gadget = [cx(9, 8), rz(5, 8), cx(9, 8)];
    let (old, new) = (
        stretch(&[], &around(&gadget)),
        stretch(&gadget, &around(&[])),
    );
    let (gain, steps) = proved(&old, &new);
    assert!(gain == 0 && steps < 200, "{steps}");
}
