//! Proofs that are cut, and whose parts are written apart from each other.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use regraft_check::{
    Assembly, Checker, Chosen, Difference, Draft, History, Ledger, Numbered, Outline, ProofError,
    Spliced, TooMuchWork, as_part, compare, compare_regions, explain, prove_steps, verify_circuits,
    write_proof,
};
use regraft_circuit::simulate::phase_between;
use regraft_circuit::{Circuit, Cut, Gates, Miscut, Ports, SlicedCircuit};
use regraft_diff::root_id;
use regraft_extract::plan_cut;
use regraft_qasm::read_qasm;

use crate::random::{random_circuit, random_history};
use crate::setting::{CANCEL_H, CHECKER, circuit, gate_set, ledger, on_root, selection, step};

/// Random diffs on `region`.
fn search(rng: &mut StdRng, region: &Circuit) -> (Ledger, Chosen) {
    let mut ledger = ledger(region.clone());
    let mut history = match region.gates.is_empty() {
        true => Vec::new(),
        false => random_history(rng, &mut ledger),
    };
    history.truncate(rng.random_range(0..12));
    while history.pop_if(|(_, circuit)| circuit.is_none()).is_some() {}
    let (added, mut chosen) = (
        Vec::from_iter(history.iter().map(|it| &it.0)),
        Chosen::new(&ledger),
    );
    chosen
        .apply(&ledger, &selection(&chosen, &[], &added))
        .unwrap();
    (ledger, chosen)
}

fn random_cut(rng: &mut StdRng, span: &impl Gates) -> Cut {
    let count = rng.random_range(0..4);
    let mut ends = Vec::from_iter((0..count).map(|_| rng.random_range(0..=span.size())));
    ends.sort_unstable();
    ends.push(span.size());
    plan_cut(span, &ends, rng.random())
}

fn random_places(rng: &mut StdRng, regions: usize) -> std::ops::Range<usize> {
    let first = rng.random_range(0..regions);
    first..rng.random_range(first..regions) + 1
}

/// Some rounds on `input`, each on a few neighbours. With some `depth`, a region has rounds of its own.
fn assemble(rng: &mut StdRng, input: &Circuit, depth: u32) -> (Circuit, Vec<u8>) {
    let (mut row, mut proof) = (vec![SlicedCircuit::packed(input)], Vec::new());
    let mut assembly = Assembly::new(CHECKER.library().clone(), input);
    for _round in 0..4 {
        let places = random_places(rng, row.len());
        let span = SlicedCircuit::joined(row.drain(places.clone()));
        let cut = random_cut(rng, &span);
        assembly.cut(places.clone(), &cut, &mut proof).unwrap();
        for (region, place) in cut.apply(span).unwrap().iter().zip(places.start..) {
            let region = &*region.whole();
            let (result, part) = if depth > 0 && rng.random_bool(0.2) {
                assemble(rng, region, depth - 1)
            } else {
                let ((ledger, chosen), mut whole) = (search(rng, region), Vec::new());
                write_proof(&ledger, &chosen, &mut whole).unwrap();
                (chosen.circuit(&ledger), as_part(region, &whole).unwrap())
            };
            verify_circuits(&CHECKER, region, &result, &part, None).unwrap();
            assembly.append(place, &part, &mut proof).unwrap();
            row.insert(place, result.into());
        }
    }
    assembly.end(&mut proof).unwrap();
    (SlicedCircuit::joined(row).whole().into_owned(), proof)
}

/// The proof holds, packed or not, with the simulator's phase, and its diffs can be carried and explained.
fn assert_holds(input: &Circuit, output: &Circuit, proof: &[u8]) -> u64 {
    let verified = verify_circuits(&CHECKER, input, output, proof, None).unwrap();
    let [from, to] = [input, output].map(SlicedCircuit::packed);
    assert_eq!(
        verify_circuits(&CHECKER, &from, &to, proof, None).as_ref(),
        Ok(&verified)
    );
    let simulated = phase_between(gate_set(), input, output).unwrap();
    assert!((simulated - verified.phase.radians()).cos() > 1.0 - 1e-9);

    let history = History::read(CHECKER.library(), input, proof).unwrap();
    assert_eq!(history.diffs.len() as u64, verified.diffs);
    let mut live = Vec::from_iter(input.gates.iter().map(|it| Some(&it.op)));
    for (rewrite, consumed) in &history.diffs {
        let rewrite = &history.rewrites[*rewrite as usize];
        let taken = consumed.iter().map(|&it| live[it as usize].take().unwrap());
        assert!(taken.eq(rewrite.before().gates.iter().map(|it| &it.op)));
        live.extend(rewrite.after().gates.iter().map(|it| Some(&it.op)));
    }
    assert_eq!(live.iter().flatten().count(), output.gates.len());
    if let Some(last) = history.diffs.len().checked_sub(1) {
        let text = explain(&CHECKER, input, proof, last, |wire| wire.to_string()).unwrap();
        assert!(text.starts_with(&format!("diff {last} of {}", last + 1)));
    }
    verified.diffs
}

#[test]
fn parts_that_are_written_apart_join_into_a_proof_of_just_their_result() {
    let (mut diffs, mut refused) = (0, 0);
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let input = random_circuit(rng);
        let (output, proof) = assemble(rng, &input, 1);
        diffs += assert_holds(&input, &output, &proof);
        for at in 0..output.gates.len() {
            let (mut other, elsewhere) = (output.clone(), rng.random_range(0..output.gates.len()));
            match rng.random_range(0..3) {
                0 => drop(other.gates.remove(at)),
                1 => other.gates.insert(elsewhere, output.gates[at].clone()),
                _ => other.gates.swap(at, elsewhere),
            }
            let holds = verify_circuits(&CHECKER, &input, &other, &proof, None).is_ok();
            assert_eq!(holds, compare(&output, &other).is_ok(), "seed {seed}");
            refused += u64::from(!holds);
        }
    }
    assert!(diffs > 1000 && refused > 1000, "{diffs} {refused}");
}

#[test]
fn a_draft_follows_neighbours_that_move_their_seams() {
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (input, library) = (Arc::new(random_circuit(rng)), CHECKER.library());
        let mut draft = Draft::new(library.clone(), root_id(&input, library.id()));
        draft.allow_cuts();
        let (mut spliced, mut proof) = (Spliced::new(&input, gate_set()), Vec::new());
        let mut row = vec![Numbered::input(input.clone())];
        let joined = |parts: &[Numbered]| {
            SlicedCircuit::joined(parts.iter().map(|it| it.circuit().clone().into()))
        };
        for _round in 0..5 {
            let places = random_places(rng, row.len());
            let span = joined(&row[places.clone()]);
            let regions = random_cut(rng, &span).apply(span).unwrap();
            let regions = regions.iter().map(|it| Arc::new(it.whole().into_owned()));
            let mut new = Numbered::recut(&row[places.clone()], regions.collect()).unwrap();
            for region in &mut new {
                let (ledger, chosen) = search(rng, region.circuit());
                let placed = draft.place((region, &ledger, &chosen), &mut spliced, &mut proof);
                *region = placed.unwrap().result(&ledger, &chosen);
            }
            row.splice(places, new);
        }
        draft.end(spliced, &mut proof).unwrap();
        assert_holds(&input, &joined(&row).whole(), &proof);
    }
}

#[test]
fn no_changed_byte_makes_a_cut_proof_show_something_else() {
    let (mut refused, mut all) = (0, 0);
    for seed in 0..6 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let input = random_circuit(rng);
        let (output, proof) = assemble(rng, &input, 0);
        let check =
            |output: &Circuit, proof: &[u8]| verify_circuits(&CHECKER, &input, output, proof, None);
        let (verified, mut wrong) = (check(&output, &proof).unwrap(), output.clone());
        wrong.gates.pop();
        for at in 0..proof.len() {
            assert!(check(&output, &proof[..at]).is_err());
            let mut changed = proof.clone();
            changed[at] ^= 1 << rng.random_range(0..8);
            assert!(check(&wrong, &changed).is_err());
            match check(&output, &changed) {
                Ok(same) => assert_eq!(same, verified),
                Err(_) => refused += 1,
            }
            all += 1;
        }
    }
    // The rest are in the headers of Zstandard frames, or move a change that does nothing.
    assert!(refused * 100 > all * 93, "{refused} of {all}");
}

#[test]
fn a_cut_must_fit_and_a_part_must_be_in_its_place() {
    let input = circuit(2, "cx 0 1; h 1; h 1; x 0");
    let region = circuit(2, "h 1; h 1; x 0");
    let mut ledger = ledger(region.clone());
    let (placed, mut chosen) = (on_root(&ledger, CANCEL_H, &[0, 1]), Chosen::new(&ledger));
    ledger.add_placed(&placed).unwrap();
    chosen
        .apply(&ledger, &selection(&chosen, &[], &[&placed]))
        .unwrap();
    let mut whole = Vec::new();
    write_proof(&ledger, &chosen, &mut whole).unwrap();
    let check = |ports: &[u8], place| {
        let (mut proof, regions) = (Vec::new(), vec![Ports::decode(ports, 2).unwrap()]);
        let mut assembly = Assembly::new(CHECKER.library().clone(), &input);
        assembly.cut(0..1, &Cut { regions }, &mut proof).unwrap();
        assert!(assembly.append(place, &whole, &mut proof).is_err());
        assembly
            .append(place, &as_part(&region, &whole).unwrap(), &mut proof)
            .unwrap();
        assembly.end(&mut proof).unwrap();
        match verify_circuits(&CHECKER, &input, &circuit(2, "cx 0 1; x 0"), &proof, None) {
            Err(ProofError::Change { number, cause }) => Some((number, *cause)),
            outcome => outcome.map(|_| None).unwrap(),
        }
    };
    assert_eq!(check(&[0, 0, 0, 0], 1), None);
    assert!(matches!(
        check(&[0, 0, 0, 0], 0),
        Some((1, ProofError::Diff { .. }))
    ));
    assert!(matches!(
        check(&[0, 0, 0, 1], 1),
        Some((1, ProofError::Diff { .. }))
    ));
    assert_eq!(check(&[0, 0], 1), Some((0, Miscut::Through(0).into())));
    assert_eq!(
        check(&[0, 2, 0, 0], 1),
        Some((0, Miscut::PastTheEnd.into()))
    );
}

#[test]
fn a_difference_in_a_region_is_named_by_its_place_in_the_whole() {
    let regions = || ["h 0; cx 0 1", "x 2; x 1"].map(|it| SlicedCircuit::packed(&circuit(3, it)));
    let against = |text| compare_regions(regions(), circuit(3, text).into());
    assert_eq!(against("x 2; h 0; cx 0 1; x 1"), Ok(()));
    assert_eq!(against("x 2; h 0; cx 0 1; h 1"), Err(Difference::Gate(3)));
    assert_eq!(against("x 2; h 0; cx 1 0; x 1"), Err(Difference::Gate(2)));
    assert_eq!(against("x 2; h 0; cx 0 1"), Err(Difference::Missing));
}

#[test]
fn each_region_can_be_spelt_by_itself_with_the_lemmas_of_all() {
    let listed = regraft_rules::Library::named("rz-sx-x-cz").unwrap();
    let library = Arc::new(listed.with_lemmas());
    let (checker, gates) = (Checker::new(library.clone()), library.gate_set());
    let text = b"OPENQASM 2.0; qreg q[3]; h q[0]; h q[1]; rz(0.3) q[1]; ccx q[0],q[1],q[2];";
    let input = read_qasm(text, gates).unwrap().circuit;
    let (cut, mut proof) = (plan_cut(&input, &[1, 9, input.gates.len()], 0), Vec::new());
    let mut assembly = Assembly::new(library.clone(), &input);
    assembly.cut(0..1, &cut, &mut proof).unwrap();
    let mut row = cut.apply(SlicedCircuit::packed(&input)).unwrap();
    for (place, region) in row.iter_mut().enumerate().rev() {
        let (root, mut own) = (region.whole().into_owned(), Vec::new());
        let mut draft = Draft::new(library.clone(), root_id(&root, library.id()));
        let spelt = draft.spell(&checker, || root.clone(), &Default::default(), &mut own);
        draft.end(Spliced::new(&root, gates), &mut own).unwrap();
        assembly
            .append(place, &as_part(&root, &own).unwrap(), &mut proof)
            .unwrap();
        *region = spelt.unwrap().unwrap().into();
    }
    assembly.end(&mut proof).unwrap();
    let (packed, output) = (SlicedCircuit::packed(&input), SlicedCircuit::joined(row));
    let verified = verify_circuits(&Checker::new(listed), &packed, &output, &proof, None).unwrap();
    assert_eq!(verified.before, gates.cost_of(&library.spelt(&input)));
    let simulated = phase_between(gates, &input, &output.whole()).unwrap();
    assert!((simulated - verified.phase.radians()).cos() > 1.0 - 1e-9);
    assert!(
        History::read(&library, &input, &proof)
            .unwrap()
            .diffs
            .is_empty()
    );
}

/// Two `h` that cancel in the second of two regions, and a proof of that by a draft.
fn drafted(prepare: impl FnOnce(&mut Draft, &mut Vec<u8>)) -> ([Circuit; 2], Vec<u8>) {
    let (input, library) = (Arc::new(circuit(2, "cx 0 1; h 1; h 1")), CHECKER.library());
    let mut draft = Draft::new(library.clone(), root_id(&input, library.id()));
    let (mut spliced, mut proof) = (Spliced::new(&input, gate_set()), Vec::new());
    prepare(&mut draft, &mut proof);
    let regions = ["cx 0 1", "h 1; h 1"].map(|it| Arc::new(circuit(2, it)));
    let row = Numbered::recut(&[Numbered::input(input.clone())], regions.into()).unwrap();
    let mut ledger = ledger(Circuit::clone(row[1].circuit()));
    let (placed, mut chosen) = (on_root(&ledger, CANCEL_H, &[0, 1]), Chosen::new(&ledger));
    ledger.add_placed(&placed).unwrap();
    (chosen.apply(&ledger, &selection(&chosen, &[], &[&placed]))).unwrap();
    (draft.place((&row[1], &ledger, &chosen), &mut spliced, &mut proof)).unwrap();
    draft.end(spliced, &mut proof).unwrap();
    ([Circuit::clone(&input), circuit(2, "cx 0 1")], proof)
}

const VERSION_AT: usize = b"regraft proof\n".len();

#[test]
fn only_a_proof_of_version_6_has_cuts_and_parts() {
    let ([input, output], cut) = drafted(|draft, _| draft.allow_cuts());
    let holds_as = |proof: &[u8], version| {
        let mut proof = proof.to_vec();
        proof[VERSION_AT] = version;
        verify_circuits(&CHECKER, &input, &output, &proof, None).is_ok()
    };
    assert_eq!(cut[VERSION_AT], 6);
    assert_eq!(
        [4, 5, 6, 7].map(|it| holds_as(&cut, it)),
        [false, false, true, false]
    );
    assert!(Outline::of(&cut).unwrap().has_diffs);

    let too_late = |draft: &mut Draft, proof: &mut Vec<u8>| {
        draft.flush(proof).unwrap();
        draft.allow_cuts();
    };
    for (_, flat) in [drafted(|_, _| {}), drafted(too_late)] {
        assert_eq!(flat[VERSION_AT], 5);
        assert!(holds_as(&flat, 5));
    }
    let mut unchanged = Vec::new();
    (Assembly::new(CHECKER.library().clone(), &input).end(&mut unchanged)).unwrap();
    assert_eq!(unchanged[VERSION_AT], 5);
}

#[test]
fn a_diff_of_a_cut_proof_is_not_explained_if_a_later_part_is_false() {
    let (input, region) = (circuit(1, "h 0; h 0; x 0; x 0"), circuit(1, "h 0; h 0"));
    let mut ledger = ledger(region.clone());
    let (placed, mut chosen) = (on_root(&ledger, CANCEL_H, &[0, 1]), Chosen::new(&ledger));
    ledger.add_placed(&placed).unwrap();
    (chosen.apply(&ledger, &selection(&chosen, &[], &[&placed]))).unwrap();
    let mut by_a_diff = Vec::new();
    write_proof(&ledger, &chosen, &mut by_a_diff).unwrap();
    let by_a_step = prove_steps(&CHECKER, &region, &[step(CANCEL_H, 0)]).unwrap();
    let explained = |proofs: &[&[u8]]| {
        let (mut assembly, mut proof) =
            (Assembly::new(CHECKER.library().clone(), &input), Vec::new());
        (assembly.cut(0..1, &Cut::between(&[&region, &region]), &mut proof)).unwrap();
        for (place, own) in proofs.iter().enumerate() {
            (assembly.append(place, &as_part(&region, own).unwrap(), &mut proof)).unwrap();
        }
        assembly.end(&mut proof).unwrap();
        explain(&CHECKER, &input, &proof, 0, |wire| wire.to_string())
    };
    assert!(explained(&[&by_a_diff]).is_ok());
    for later in [&by_a_diff, &by_a_step] {
        let refusal = explained(&[&by_a_diff, later]);
        assert!(
            matches!(refusal, Err(ProofError::Change { number: 2, .. })),
            "{refusal:?}"
        );
    }
}

#[test]
fn regions_cannot_be_cut_anew_without_end() {
    let input = circuit(1, &"h 0;".repeat(20_000));
    let joined = |times| {
        let (mut assembly, mut proof) =
            (Assembly::new(CHECKER.library().clone(), &input), Vec::new());
        (0..times).for_each(|_| assembly.cut(0..1, &Cut::default(), &mut proof).unwrap());
        assembly.end(&mut proof).unwrap();
        verify_circuits(&CHECKER, &input, &input, &proof, None).err()
    };
    assert_eq!(joined(1000), None);
    assert_eq!(joined(3000), Some(TooMuchWork.into()));
}
