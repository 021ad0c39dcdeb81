//! Seeded random histories, judged by the model and by the state-vector simulator.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use regraft_check::{
    Chosen, Difference, Draft, Invalid, Ledger, Numbered, Spliced, verify_circuits, write_proof,
};
use regraft_circuit::Circuit;
use regraft_circuit::simulate::{equal_up_to_phase, phase_between};
use regraft_diff::root_id;
use regraft_diff::{GateId, Placed, Rewrite, Step};

use crate::model::{Match, Model};
use crate::setting::{CHECKER, circuit, gate_set, gates, ledger, refusal, selection};

pub fn random_circuit(rng: &mut StdRng) -> Circuit {
    let wires = rng.random_range(3..6);
    let mut text: String = (1..wires)
        .map(|wire| format!("cx {} {wire};", wire - 1))
        .collect();
    for _ in 0..rng.random_range(4..24) {
        let wire = rng.random_range(0..wires);
        text += &match rng.random_range(0..9) {
            8 => format!("x {wire}; h {wire}; h {wire}; x {wire};"),
            0 => format!("h {wire};"),
            1 => format!("x {wire};"),
            2 => format!("rz {wire} {};", rng.random_range(0..8)),
            _ => format!("cx {wire} {};", (wire + rng.random_range(1..wires)) % wires),
        };
    }
    circuit(wires, &text)
}

/// Diffs made one on another with no care for cycles, each with the model's verdict after it.
pub fn random_history(rng: &mut StdRng, ledger: &mut Ledger) -> Vec<(Placed, Option<Circuit>)> {
    let mut model = Model::new(ledger.root());
    let mut ids = gates(
        ledger.root_id(),
        &Vec::from_iter(0..ledger.root().gates.len() as u32),
    );
    let mut history = Vec::new();
    for _ in 0..60 {
        let Some(Match {
            step,
            sides: [before, after],
            consumed,
        }) = model.draw(rng)
        else {
            continue;
        };
        let name = |numbers: &[usize]| {
            numbers
                .iter()
                .map(|&number| ids[number])
                .collect::<Vec<GateId>>()
        };
        let placeholders = model.wired_like(&before, &consumed).unwrap();
        let rewrite =
            Arc::new(Rewrite::new(before, after, vec![Step { anchor: 0, ..step }]).unwrap());
        let placed = Placed::new(rewrite, name(&consumed), name(&placeholders));
        let added = ledger.add_placed(&placed).unwrap();
        assert_eq!(ledger.placed(added.ix).unwrap().diff, placed.diff);
        model.replace(placed.rewrite.before(), &consumed, placed.rewrite.made());
        ids.extend(placed.made());
        history.push((placed, model.circuit()));
    }
    history
}

#[test]
fn steps_are_accepted_exactly_when_they_end_without_a_cycle_and_then_the_sides_are_equal() {
    let (mut recovered, mut refused) = (0, 0);
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let before = random_circuit(rng);
        let (mut model, mut steps, mut was_cyclic) = (Model::new(&before), Vec::new(), false);
        for _ in 0..60 {
            let Some(found) = model.draw(rng) else {
                continue;
            };
            model.replace(&found.sides[0], &found.consumed, &found.sides[1]);
            steps.push(found.step);
            let check = |after| {
                CHECKER.check(Arc::new(
                    Rewrite::new(before.clone(), after, steps.clone()).unwrap(),
                ))
            };
            let after = model.circuit();
            if let Some(after) = &after {
                assert!(equal_up_to_phase(gate_set(), &before, after), "seed {seed}");
                check(after.clone()).unwrap();
                recovered += usize::from(was_cyclic);
            } else {
                assert_eq!(
                    check(before.clone()).unwrap_err(),
                    Invalid::Result(Difference::Cycle),
                    "seed {seed}"
                );
                refused += 1;
            }
            was_cyclic = after.is_none();
        }
    }
    assert!(
        recovered > 20 && refused > 200,
        "{recovered} left a cycle, {refused} ended in one"
    );
}

#[test]
fn sets_are_accepted_exactly_when_they_have_no_cycle_and_then_their_proofs_hold() {
    let (mut recovered, mut placeholders) = (0, 0);
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut ledger = ledger(random_circuit(rng));
        let history = random_history(rng, &mut ledger);
        let mut chosen = Chosen::new(&ledger);
        let (mut pending, mut accepted) = (Vec::new(), Vec::new());
        for (placed, expected) in &history {
            pending.push(placed);
            let (next, earlier) = (
                selection(&chosen, &[], &pending),
                chosen.snapshot(&ledger).unwrap(),
            );
            let outcome = chosen.apply(&ledger, &next);
            let Some(expected) = expected else {
                assert_eq!(refusal(outcome), Invalid::Cycle, "seed {seed}");
                assert_eq!(
                    chosen.snapshot(&ledger).unwrap().ids,
                    earlier.ids,
                    "seed {seed}"
                );
                continue;
            };
            outcome.unwrap();
            assert_proof_holds(&ledger, &chosen, expected);
            recovered += usize::from(pending.len() > 1);
            placeholders += pending
                .drain(..)
                .map(|placed| placed.diff.placeholders.len())
                .sum::<usize>();
            accepted.push((next, earlier));
        }
        for (selection, earlier) in accepted.iter().rev() {
            chosen.undo(&ledger, selection).unwrap();
            let snapshot = chosen.snapshot(&ledger).unwrap();
            assert_eq!(
                (&snapshot.ids, &snapshot.circuit),
                (&earlier.ids, &earlier.circuit),
                "seed {seed}"
            );
        }
        assert_eq!((chosen.head(), chosen.diffs().count()), (None, 0));
    }
    assert!(
        recovered > 20 && placeholders > 50,
        "{recovered} left a cycle, {placeholders} placeholders"
    );
}

#[test]
fn a_proof_written_in_parts_holds_though_the_ledger_has_no_steps() {
    let mut with_unused = 0;
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut whole = ledger(random_circuit(rng));
        let history = random_history(rng, &mut whole);
        let mut lean = ledger(Circuit::clone(whole.root()));
        let (mut draft, mut proof) = (
            Draft::new(whole.library().clone(), whole.root_id()),
            Vec::new(),
        );
        for (placed, _) in &history {
            let checked = CHECKER.check(placed.rewrite.clone()).unwrap();
            let added = lean.add_outline(&checked).unwrap();
            if added.new {
                assert!(lean.rewrite(added.ix).is_err());
                draft.add(&checked);
            }
            lean.add_diff(&placed.diff).unwrap();
            if rng.random_bool(0.1) {
                draft.flush(&mut proof).unwrap();
            }
        }
        let half = &history[..history.len() / 2];
        let end = half.iter().rposition(|(_, circuit)| circuit.is_some());
        let added: Vec<_> = half[..end.map_or(0, |last| last + 1)]
            .iter()
            .map(|(placed, _)| placed)
            .collect();
        let mut chosen = Chosen::new(&lean);
        chosen
            .apply(&lean, &selection(&chosen, &[], &added))
            .unwrap();
        let summary = draft.finish(&lean, &chosen, &mut proof).unwrap();
        let output = chosen.circuit(&lean);
        let verified = verify_circuits(&CHECKER, lean.root(), &output, &proof, None).unwrap();
        assert_eq!(
            (summary.bytes, summary.rewrites, summary.steps),
            (proof.len() as u64, verified.rewrites, verified.steps)
        );
        let mut at_once = Vec::new();
        let mut expected = write_proof(&whole, &chosen, &mut at_once).unwrap();
        let phase = verify_circuits(&CHECKER, whole.root(), &output, &at_once, None)
            .unwrap()
            .phase;
        assert_eq!(verified.phase, phase, "seed {seed}");
        expected.rules.retain(|rule| rule.gain.two_qubit > 0);
        assert!(summary.rules.starts_with(&expected.rules), "seed {seed}");
        with_unused += usize::from(summary.rewrites > expected.rewrites);
    }
    assert!(with_unused > 50, "{with_unused}");
}

fn assert_proof_holds(ledger: &Ledger, chosen: &Chosen, expected: &Circuit) {
    let mut proof = Vec::new();
    let summary = write_proof(ledger, chosen, &mut proof).unwrap();
    let verified = verify_circuits(&CHECKER, ledger.root(), expected, &proof, None).unwrap();
    assert_eq!(
        verify_circuits(
            &CHECKER,
            ledger.root(),
            &chosen.circuit(ledger),
            &proof,
            None
        )
        .unwrap(),
        verified
    );
    assert_eq!(verified.after, chosen.cost());
    assert_eq!(
        (summary.bytes, summary.diffs, summary.steps),
        (proof.len() as u64, verified.diffs, verified.steps)
    );
    assert_eq!(
        summary.gain_by_position.iter().sum::<i64>(),
        (verified.before - verified.after).two_qubit
    );
    let simulated =
        phase_between(gate_set(), ledger.root(), expected).expect("the circuits are equal");
    assert!(
        (simulated - verified.phase.radians()).cos() > 1.0 - 1e-9,
        "{simulated} is not {}",
        verified.phase
    );
}

/// Whatever part of a diff is changed, a ledger and a selection take it only if it is still right.
#[test]
fn no_changed_diff_leads_to_an_unequal_circuit() {
    let (mut accepted, mut refused) = (0, 0);
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut ledger = ledger(random_circuit(rng));
        let history = random_history(rng, &mut ledger);
        let known: Vec<GateId> = history
            .iter()
            .flat_map(|(placed, _)| placed.diff.spent().copied())
            .collect();
        for (count, (placed, _)) in history.iter().enumerate().flat_map(|item| [item; 20]) {
            let mut diff = placed.diff.clone();
            let (other, position) = (
                known[rng.random_range(0..known.len())],
                rng.random_range(0..diff.consumed.len()),
            );
            match rng.random_range(0..6) {
                0 => diff.placeholders.push(other),
                1 => diff.placeholders.truncate(position),
                2 => diff.consumed.swap(0, position),
                _ => diff.consumed[position] = other,
            }
            let changed = Placed::new(placed.rewrite.clone(), diff.consumed, diff.placeholders);
            let added: Vec<_> = history[..count]
                .iter()
                .map(|(placed, _)| placed)
                .chain([&changed])
                .collect();
            let mut chosen = Chosen::new(&ledger);
            let outcome = ledger
                .add_placed(&changed)
                .and_then(|_| chosen.apply(&ledger, &selection(&chosen, &[], &added)));
            if outcome.is_ok() {
                assert!(
                    equal_up_to_phase(gate_set(), ledger.root(), &chosen.circuit(&ledger)),
                    "seed {seed}"
                );
            }
            *(if outcome.is_ok() {
                &mut accepted
            } else {
                &mut refused
            }) += 1;
        }
    }
    assert!(
        accepted > 1000 && refused > 1000,
        "{accepted} accepted, {refused} refused"
    );
}

#[test]
fn regions_that_are_cut_anew_have_one_proof() {
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let input = Arc::new(random_circuit(rng));
        let (library, wires) = (CHECKER.library(), input.wires);
        let mut draft = Draft::new(library.clone(), root_id(&input, library.id()));
        draft.allow_cuts();
        let (mut spliced, mut proof) = (Spliced::new(&input, library.gate_set()), Vec::new());
        let mut parts = vec![Numbered::input(input.clone())];
        let joined = |parts: &[Numbered]| {
            let gates = parts.iter().flat_map(|part| part.circuit().gates.clone());
            gates.collect::<Vec<_>>()
        };
        for _round in 0..3 {
            let gates = joined(&parts);
            let slice = |gates: &[_]| {
                Arc::new(Circuit {
                    wires,
                    gates: gates.to_vec(),
                })
            };
            let (early, late) = gates.split_at(rng.random_range(0..=gates.len()));
            if !early.is_empty() {
                let without_first = vec![slice(&early[1..]), slice(late)];
                assert!(Numbered::recut(&parts, without_first).is_err());
                let twice = vec![slice(&gates), slice(early)];
                assert!(Numbered::recut(&parts, twice).is_err());
            }
            let regions = Numbered::recut(&parts, vec![slice(early), slice(late)]).unwrap();
            parts.clear();
            for region in regions {
                let mut ledger = ledger(Circuit::clone(region.circuit()));
                let mut history = match region.circuit().gates.is_empty() {
                    true => Vec::new(),
                    false => random_history(rng, &mut ledger),
                };
                while history.pop_if(|(_, circuit)| circuit.is_none()).is_some() {}
                let added: Vec<_> = history.iter().map(|(placed, _)| placed).collect();
                let mut chosen = Chosen::new(&ledger);
                (chosen.apply(&ledger, &selection(&chosen, &[], &added))).unwrap();
                let placed = draft.place((&region, &ledger, &chosen), &mut spliced, &mut proof);
                parts.push(placed.unwrap().result(&ledger, &chosen));
            }
        }
        draft.end(spliced, &mut proof).unwrap();
        let output = Circuit {
            wires,
            gates: joined(&parts),
        };
        verify_circuits(&CHECKER, &input, &output, &proof, None).unwrap();
    }
}
