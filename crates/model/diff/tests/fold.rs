//! Folding steps and chains, and the IDs of what comes out.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::Circuit;
use regraft_circuit::codec::Reader;
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_diff::{Fuser, ReplayError, Rewrite, RewriteError, Step, Win, fold, fold_steps};
use regraft_qasm::{read_angle, read_qasm};
use regraft_rules::{Library, RuleIx};

fn circuit(library: &Library, body: &str) -> Circuit {
    let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[5]; {body}");
    read_qasm(text.as_bytes(), library.gate_set())
        .unwrap()
        .circuit
}

fn step(library: &Library, rule: &str, anchor: u32) -> Step {
    let gates = library.gate_set();
    let place = library
        .rules()
        .iter()
        .position(|listed| listed.display(gates).to_string() == rule);
    Step {
        rule: RuleIx(place.expect(rule) as u32),
        anchor,
    }
}

const CANCEL_H: &str = "h 0; h 0 -> nothing";
const CANCEL_CX: &str = "cx 0 1; cx 0 1 -> nothing";

#[test]
fn independent_steps_become_separate_wins_with_one_id() {
    let library = Library::builtin();
    let before = circuit(
        &library,
        "h q[3]; h q[1]; h q[3]; cx q[1],q[3]; x q[4]; h q[0]; h q[0];",
    );
    let steps = [step(&library, CANCEL_H, 5), step(&library, CANCEL_H, 0)];
    let wins = fold_steps(&library, &before, &steps).unwrap();
    assert_eq!(
        [&wins[0].consumed[..], &wins[1].consumed[..]],
        [[5, 6], [0, 2]]
    );
    assert_eq!(wins[0].rewrite.id(), wins[1].rewrite.id());
    assert_eq!(
        (
            wins[0].rewrite.after().gates.len(),
            wins[0].rewrite.made().gates.len()
        ),
        (0, 1)
    );
}

#[test]
fn a_match_across_an_emptied_wire_depends_on_what_emptied_it() {
    let library = Library::builtin();
    let before = circuit(&library, "cx q[0],q[1]; h q[1]; h q[1]; cx q[0],q[1];");
    let steps = [step(&library, CANCEL_H, 1), step(&library, CANCEL_CX, 0)];
    let wins = fold_steps(&library, &before, &steps).unwrap();
    assert_eq!((wins.len(), wins[0].consumed.len()), (1, 4));
    assert_eq!(
        fold_steps(&library, &before, &steps[1..]).unwrap_err(),
        ReplayError::Mismatch
    );
}

#[test]
fn a_chain_folds_into_the_rewrite_that_its_steps_would_make() {
    let library = Library::builtin();
    let only = |body, steps: &[Step]| -> Win {
        fold_steps(&library, &circuit(&library, body), steps)
            .unwrap()
            .remove(0)
    };
    let parent = only("h q[0]; h q[0];", &[step(&library, CANCEL_H, 0)]);
    let child = only(
        "cx q[0],q[1]; cx q[0],q[1];",
        &[step(&library, CANCEL_CX, 0)],
    );
    let body = "cx q[2],q[4]; h q[4]; h q[4]; cx q[2],q[4];";
    let chain: [(&Rewrite, &[u32]); 2] = [(&parent.rewrite, &[1, 2]), (&child.rewrite, &[0, 3])];
    let folded = fold(&library, &circuit(&library, body), &chain)
        .unwrap()
        .remove(0);
    let direct = only(
        body,
        &[step(&library, CANCEL_H, 1), step(&library, CANCEL_CX, 0)],
    );
    assert_eq!(folded.rewrite, direct.rewrite);
}

/// Applies random listed rules wherever they match and leave no cycle.
fn random_walk(library: &Library, before: &Circuit, rng: &mut SmallRng) -> Vec<Step> {
    let (mut steps, mut numbered) = (Vec::new(), before.gates.len());
    let short: Vec<u32> = (0..)
        .zip(library.rules())
        .filter(|(_, rule)| rule.left.len() <= 3)
        .map(|(index, _)| index)
        .collect();
    for _ in 0..4_000 {
        let rule = short[rng.random_range(0..short.len())];
        let anchor = rng.random_range(numbered.saturating_sub(30)..numbered) as u32;
        steps.push(Step {
            rule: RuleIx(rule),
            anchor,
        });
        match fold_steps(library, before, &steps) {
            Ok(_) => numbered += library.rules()[rule as usize].right.len(),
            Err(_) => drop(steps.pop()),
        }
    }
    steps
}

#[test]
fn a_win_is_true_and_its_id_ignores_wire_names_and_gate_order() {
    let library = Library::builtin();
    let mut longest = 0;
    for seed in 0..20 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let gate = |_| match (
            rng.random_range(0..4),
            rng.random_range(0..5),
            rng.random_range(1..5),
        ) {
            (0, qubit, _) => format!("h q[{qubit}];"),
            (1, qubit, eighths) => format!("rz({eighths}*pi/4 + {seed}) q[{qubit}];"),
            (_, qubit, gap) => format!("cx q[{qubit}],q[{}];", (qubit + gap) % 5),
        };
        let before = circuit(&library, &(0..24).map(gate).collect::<String>());
        let steps = random_walk(&library, &before, &mut rng);
        let wins = fold_steps(&library, &before, &steps).unwrap();

        let mut names: Vec<u32> = (0..5).collect();
        names.shuffle(&mut rng);
        let mut order: Vec<usize> = (0..24).collect();
        for at in (0..200).map(|_| rng.random_range(1..24)) {
            let [a, b] = [at - 1, at].map(|place| before.gates[order[place]].wires());
            if a.iter().all(|wire| !b.contains(wire)) {
                order.swap(at - 1, at);
            }
        }
        let gates = order
            .iter()
            .map(|&old| before.gates[old].map_wires(|wire| names[wire as usize]));
        let respelled = Circuit {
            wires: 5,
            gates: gates.collect(),
        };
        let moved = |step: &Step| {
            let place = order.iter().position(|&old| old == step.anchor as usize);
            Step {
                anchor: place.map_or(step.anchor, |place| place as u32),
                ..*step
            }
        };
        let again = fold_steps(
            &library,
            &respelled,
            &steps.iter().map(moved).collect::<Vec<_>>(),
        )
        .unwrap();

        let ids = |wins: &[Win]| wins.iter().map(|win| win.rewrite.id()).collect::<Vec<_>>();
        assert_eq!(ids(&wins), ids(&again), "seed {seed}");
        for Win { rewrite, .. } in wins {
            assert!(
                equal_up_to_phase(library.gate_set(), rewrite.before(), rewrite.after()),
                "seed {seed}"
            );
            let mut bytes = Vec::new();
            rewrite.encode(&mut bytes);
            assert_eq!(Rewrite::decode(&mut Reader::new(&bytes)).unwrap(), rewrite);
            longest = longest.max(rewrite.steps().len());
        }
    }
    assert!(longest >= 10, "the walks were too short to test anything");
}

#[test]
fn a_merge_past_the_limits_on_angles_is_left_out() {
    let library = Library::builtin();
    let before = circuit(
        &library,
        "rz(pi/3^12000) q[0]; rz(pi/5^8000) q[0]; rz(0.5) q[0]; h q[1]; h q[1];",
    );
    let merge = |anchor| step(&library, "rz(a) 0; rz(b) 0 -> rz(a+b) 0", anchor);
    let steps = [merge(0), merge(5), step(&library, CANCEL_H, 3)];
    let wins = fold_steps(&library, &before, &steps).unwrap();
    assert_eq!(
        Vec::from_iter(wins.iter().map(|win| &win.consumed)),
        [&[3, 4]]
    );

    let apart = Circuit::from_iter(before.gates[..2].iter().cloned());
    let mut merged = apart.gates[0].clone();
    merged.op.angle = &merged.op.angle + &apart.gates[1].op.angle;
    let rewrite = Rewrite::new(apart, Circuit::from_iter([merged]), vec![merge(0)]);
    assert_eq!(rewrite.unwrap_err(), RewriteError::Angles);
}

#[test]
fn steps_that_would_keep_every_partial_sum_of_many_symbols_are_refused() {
    let library = Library::builtin();
    let merged = |count: u32| {
        let rotation = |at| {
            let mut gate = circuit(&library, "rz(0.5) q[0];").gates.remove(0);
            gate.op.angle = read_angle(&format!("a{at}")).unwrap();
            gate
        };
        let merge = step(&library, "rz(a) 0; rz(b) 0 -> rz(a+b) 0", 0);
        let anchors = [0].into_iter().chain(count..2 * count - 2);
        let steps = Vec::from_iter(anchors.map(|anchor| Step { anchor, ..merge }));
        fold_steps(&library, &(0..count).map(rotation).collect(), &steps)
    };
    let rewrite = merged(200).unwrap().remove(0).rewrite;
    let angles = rewrite.before().gates.iter().chain(&rewrite.after().gates);
    assert!(rewrite.memory_bytes() > angles.map(|gate| gate.op.angle.heap_bytes()).sum());
    assert_eq!(merged(2500).unwrap_err(), RewriteError::Angles.into());
}

#[test]
fn a_rotation_carried_along_a_wire_takes_few_steps_once_they_are_fused() {
    let library = Library::builtin();
    let cnots = String::from_iter((0..12).map(|at| format!("cx q[0],q[{}];", 1 + at % 4)));
    let before = circuit(&library, &format!("rz(0.3) q[0]; {cnots}"));
    let pass = library.need("rz_past_control").unwrap();
    let anchors = [0].into_iter().chain((14..).step_by(2)).take(12);
    let steps = Vec::from_iter(anchors.map(|anchor| Step { rule: pass, anchor }));
    let rewrite = &fold_steps(&library, &before, &steps).unwrap()[0].rewrite;
    let fused = Fuser::new(library.clone()).fuse(rewrite).unwrap();
    assert!(fused.steps().len() <= 6, "{:?}", fused.steps());
    let replayed = fold_steps(&library, fused.before(), fused.steps()).unwrap();
    assert_eq!([fused.id(), replayed[0].rewrite.id()], [rewrite.id(); 2]);
}
