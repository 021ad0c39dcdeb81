//! Proof files: forged ones, written from `docs/proof-format.md` alone, and damaged real ones.

mod allowance;

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use regraft_check::{
    Checker, Chosen, Difference, Invalid, Mismatch, ProofError, Verified, explain, verify_circuits,
    write_proof,
};
use regraft_circuit::codec::{put_bytes, put_signed, put_varint};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_circuit::{Angle, Circuit, Coupling, Gate, Op};
use regraft_diff::{Placed, Rewrite, Step, root_id};
use regraft_rules::{RuleIx, sample};

use crate::random::{random_circuit, random_history};
use crate::setting::*;

/// A proof whose columns are not compressed yet.
#[derive(Clone)]
struct Forgery {
    input: Circuit,
    counts: [usize; 2],
    columns: [Vec<u8>; 6],
}

impl Forgery {
    /// `diffs` are pairs of a rewrite's number and an anchor.
    fn new(input: &Circuit, rewrites: &[Arc<Rewrite>], diffs: &[(u32, u32)]) -> Self {
        let mut columns = [const { Vec::new() }; 6];
        let [sides, table, rules, ages, numbers, places] = &mut columns;
        let mut listed = 0;
        for rewrite in rewrites {
            rewrite.before().encode(sides);
            rewrite.after().encode(sides);
            put_varint(sides, rewrite.steps().len() as u64);
            let mut numbered = rewrite.before().gates.len();
            for step in rewrite.steps() {
                put_varint(table, step.rule.0.into());
                put_varint(rules, listed);
                put_varint(ages, (numbered - 1 - step.anchor as usize) as u64);
                numbered += CHECKER
                    .library()
                    .rule(step.rule)
                    .map_or(0, |rule| rule.right.len());
                listed += 1;
            }
        }
        let mut last = 0;
        for &(rewrite, anchor) in diffs {
            put_varint(numbers, u64::from(rewrite) + 1);
            put_signed(places, i64::from(anchor) - last);
            last = anchor.into();
        }
        Self {
            input: input.clone(),
            counts: [rewrites.len(), diffs.len()],
            columns,
        }
    }

    fn bytes(&self) -> Vec<u8> {
        let library = CHECKER.library().id();
        let mut out = [
            &b"regraft proof\n\x02"[..],
            &library.0,
            &root_id(&self.input, library).0,
        ]
        .concat();
        for (tag, count, columns) in [
            (1, self.counts[0], &self.columns[..4]),
            (2, self.counts[1], &self.columns[4..]),
        ] {
            out.push(tag);
            put_varint(&mut out, count as u64);
            columns
                .iter()
                .for_each(|column| put_bytes(&mut out, &zstd::bulk::compress(column, 1).unwrap()));
        }
        out.push(0);
        out
    }

    fn verify(&self, output: &str) -> Result<Verified, ProofError> {
        verify_circuits(
            &CHECKER,
            &self.input,
            &circuit(self.input.wires, output),
            &self.bytes(),
            None,
        )
    }
}

fn merge_and_cancel(merge: Arc<Rewrite>) -> Forgery {
    let input = circuit(2, "rz 0 1; cx 0 1; cx 0 1; rz 0 2; h 1");
    Forgery::new(&input, &[instance(CANCEL_CX), merge], &[(0, 1), (1, 0)])
}

fn honest() -> Forgery {
    merge_and_cancel(rewrite(1, "rz 0 1; rz 0 2", "rz 0 3", &[step(MERGE, 0)]))
}

#[test]
fn the_output_may_differ_only_in_the_order_of_unrelated_gates() {
    let verified = honest().verify("rz 0 3; h 1").unwrap();
    assert_eq!(
        (
            verified.before.two_qubit,
            verified.after.two_qubit,
            verified.diffs,
            verified.steps
        ),
        (2, 0, 2, 2)
    );
    honest().verify("h 1; rz 0 3").unwrap();
    for output in [
        "rz 0 3; x 1",
        "rz 0 2; h 1",
        "rz 1 3; h 0",
        "rz 0 3",
        "rz 0 3; h 1; h 0; h 0",
    ] {
        assert!(
            matches!(honest().verify(output), Err(ProofError::Output(_))),
            "{output}"
        );
    }
}

#[test]
fn a_changed_step_or_an_unlisted_rule_is_refused() {
    let fault = |after, step| match merge_and_cancel(rewrite(1, "rz 0 1; rz 0 2", after, &[step]))
        .verify("")
    {
        Err(ProofError::Rewrite { number: 1, cause }) => cause,
        other => panic!("{other:?}"),
    };
    assert_eq!(
        fault("rz 0 4", step(MERGE, 0)),
        Invalid::Result(Difference::Gate(0))
    );
    assert_eq!(
        fault("rz 0 3", step(MERGE, 1)),
        Invalid::Step {
            step: 0,
            cause: Mismatch::Wiring
        }
    );
    assert_eq!(
        fault("", step(CANCEL_H, 0)),
        Invalid::Step {
            step: 0,
            cause: Mismatch::Op
        }
    );
    assert_eq!(
        fault(
            "",
            Step {
                rule: RuleIx(9000),
                anchor: 0
            }
        ),
        Invalid::UnlistedRule {
            step: 0,
            rule: 9000
        }
    );
}

#[test]
fn a_true_rewrite_must_still_match_where_it_is_placed() {
    let elsewhere = merge_and_cancel(rewrite(1, "rz 0 2; rz 0 2", "rz 0 4", &[step(MERGE, 0)]));
    assert_eq!(
        elsewhere.verify("rz 0 4; h 1"),
        Err(ProofError::Diff {
            number: 1,
            cause: Mismatch::Op
        })
    );
}

#[test]
fn overlapping_diffs_are_refused() {
    let overlap = |anchors: [u32; 2]| {
        Forgery::new(
            &circuit(1, "h 0; h 0; h 0"),
            &[instance(CANCEL_H)],
            &anchors.map(|anchor| (0, anchor)),
        )
    };
    assert_eq!(
        overlap([0, 1]).verify(""),
        Err(ProofError::Diff {
            number: 1,
            cause: Mismatch::Consumed
        })
    );
    assert_eq!(
        overlap([1, 0]).verify(""),
        Err(ProofError::Diff {
            number: 1,
            cause: Mismatch::Wiring
        })
    );
}

#[test]
fn diffs_that_close_a_cycle_are_refused() {
    let swaps = |diffs| Forgery::new(&circuit(4, CYCLE_TRAP), &[instance(SHARED_CONTROL)], diffs);
    swaps(&[(0, 0)])
        .verify("cx 2 3; h 3; cx 0 3; cx 0 1; h 1; cx 2 1")
        .unwrap();
    swaps(&[(0, 1)])
        .verify("cx 0 1; h 1; cx 2 1; cx 2 3; h 3; cx 0 3")
        .unwrap();
    let both = swaps(&[(0, 0), (0, 1)]).verify("cx 0 3; cx 0 1; h 1; cx 2 1; cx 2 3; h 3");
    assert_eq!(both, Err(ProofError::Output(Difference::Cycle)));
}

#[test]
fn a_proof_is_for_one_input_one_library_and_one_version() {
    let (proof, input, output) = (honest().bytes(), honest().input, circuit(2, "rz 0 3; h 1"));
    let other = Checker::new(sample::library(&format!(
        "{RULES}x 1; cx 0 1 -> cx 0 1; x 1\n"
    )));
    assert_eq!(
        verify_circuits(&other, &input, &output, &proof, None),
        Err(ProofError::OtherLibrary)
    );
    assert_eq!(
        verify_circuits(&CHECKER, &output, &output, &proof, None),
        Err(ProofError::OtherInput)
    );
    assert_eq!(
        verify_circuits(&CHECKER, &input, &output, b"regraft proof\n\x07", None),
        Err(ProofError::Version(7))
    );
    assert_eq!(
        verify_circuits(&CHECKER, &input, &output, b"OPENQASM 2.0;", None),
        Err(ProofError::NotAProof)
    );
    for length in 0..proof.len() {
        verify_circuits(&CHECKER, &input, &output, &proof[..length], None).unwrap_err();
    }
}

#[test]
fn new_pairs_are_counted_and_a_coupling_refuses_them() {
    let (input, output) = (circuit(3, "cx 0 1; cx 1 2"), "cx 1 2; cx 0 1; cx 0 2");
    let forgery = Forgery::new(&input, &[instance(CHAIN)], &[(0, 0)]);
    assert_eq!(forgery.verify(output).unwrap().new_pairs, 1);
    let routed = verify_circuits(
        &CHECKER,
        &input,
        &circuit(3, output),
        &forgery.bytes(),
        Some(&Coupling::of_circuit(&input)),
    );
    assert_eq!(routed, Err(ProofError::Coupling(0, 2)));
}

#[test]
fn the_phase_counts_every_placement() {
    let flip = rewrite(
        1,
        "x 0; rz 0 1",
        "rz 0 7; x 0",
        &[step("x 0; rz(a) 0 -> rz(-a) 0; x 0", 0)],
    );
    let forgery = Forgery::new(
        &circuit(2, "x 0; rz 0 1; x 1; rz 1 1"),
        &[flip],
        &[(0, 0), (0, 2)],
    );
    assert_eq!(
        forgery.verify("rz 0 7; x 0; rz 1 7; x 1").unwrap().phase,
        Angle::from_turns(2 << 61)
    );
}

#[test]
fn a_column_that_unpacks_without_end_is_refused() {
    let mut forgery = honest();
    forgery.columns[1] = vec![0; 65 << 20];
    assert!(
        forgery
            .verify("rz 0 3; h 1")
            .unwrap_err()
            .to_string()
            .contains("within its limit")
    );
}

#[test]
fn an_explanation_shows_where_each_gate_comes_from_and_what_each_step_does() {
    let input = circuit(3, "h 0; cx 2 1; cx 2 0; cx 2 1");
    let forgery = Forgery::new(
        &input,
        &[instance(SHARED_CONTROL), instance(CANCEL_CX)],
        &[(0, 1), (1, 5)],
    );
    let explain = |number| {
        explain(&CHECKER, &input, &forgery.bytes(), number, |wire| {
            format!("q[{wire}]")
        })
    };
    let text = explain(1)
        .unwrap()
        .split_whitespace()
        .collect::<Vec<_>>()
        .join(" ");
    assert_eq!(
        text,
        "diff 1 of 2: rewrite 1, from 2 two-qubit, 2 gates to 0 two-qubit, 0 gates \
         consumes #0 cx q[2],q[1] made by diff 0 #1 cx q[2],q[1] input gate 3 \
         steps 0 rule 2: cx 0 1; cx 0 1 -> nothing takes #0 cx q[2],q[1]; #1 cx q[2],q[1] gives nothing \
         makes nothing"
    );
    assert_eq!(explain(2), Err(ProofError::NoSuchDiff(2)));
}

#[test]
fn no_change_to_a_column_proves_an_unequal_output() {
    let mut refused = 0;
    for seed in 0..2000 {
        let (rng, mut forgery) = (&mut StdRng::seed_from_u64(seed), honest());
        for _ in 0..rng.random_range(1..3) {
            let column = &mut forgery.columns[rng.random_range(0..6)];
            let position = rng.random_range(0..column.len());
            column[position] = if rng.random() {
                rng.random()
            } else {
                rng.random_range(0..16)
            };
        }
        refused += usize::from(forgery.verify("rz 0 3; h 1").is_err());
        for wrong in [
            "h 1",
            "rz 0 1; h 1",
            "rz 0 2; h 1",
            "rz 0 4; h 1",
            "rz 0 7; h 1",
            "rz 0 3",
        ] {
            forgery.verify(wrong).unwrap_err();
        }
    }
    assert!(refused > 1700, "{refused}");
}

#[test]
fn damage_to_a_real_proof_or_its_output_never_panics_or_proves_a_falsehood() {
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut ledger = ledger(random_circuit(rng));
        let history = random_history(rng, &mut ledger);
        let added: Vec<_> = history
            .iter()
            .take_while(|(_, acyclic)| acyclic.is_some())
            .map(|(placed, _)| placed)
            .collect();
        let (mut chosen, mut proof) = (Chosen::new(&ledger), Vec::new());
        chosen
            .apply(&ledger, &selection(&chosen, &[], &added))
            .unwrap();
        write_proof(&ledger, &chosen, &mut proof).unwrap();
        for _ in 0..50 {
            let (mut proof, mut output) = (proof.clone(), chosen.circuit(&ledger));
            let [position, a, b] = [proof.len(), output.gates.len(), output.gates.len()]
                .map(|end| rng.random_range(0..end));
            proof[position] ^= u8::from(rng.random::<bool>()) << rng.random_range(0..8);
            output.gates.swap(a, b);
            if verify_circuits(&CHECKER, ledger.root(), &output, &proof, None).is_ok() {
                assert!(
                    equal_up_to_phase(gate_set(), ledger.root(), &output),
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn an_output_gate_must_have_all_its_wires() {
    let forgery = Forgery::new(&circuit(2, "cx 0 1"), &[], &[]);
    assert_eq!(
        forgery.verify("cx 0"),
        Err(ProofError::Output(Difference::Gate(0)))
    );
}

#[test]
fn a_long_proof_spans_blocks_and_returns_to_early_rewrites() {
    let (pairs, distinct) = (140_000_u32, 30_000);
    let rz = |turns: u32| {
        Gate::one(
            Op::new(
                gate_set().kind("rz").unwrap(),
                Angle::from_turns(turns.into()),
            ),
            0,
        )
    };
    let line = |gates| Circuit { wires: 1, gates };
    let angle = |pair| 1 + pair % distinct;
    let mut ledger = ledger(line(
        (0..2 * pairs).map(|gate| rz(angle(gate / 2))).collect(),
    ));
    let merge = |pair| {
        let [before, after] = [vec![rz(angle(pair)); 2], vec![rz(2 * angle(pair))]].map(line);
        let rewrite = Rewrite::new(before, after, vec![step(MERGE, 0)]).unwrap();
        let placed = Placed::new(
            rewrite.into(),
            gates(ledger.root_id(), &[2 * pair, 2 * pair + 1]),
            Vec::new(),
        );
        ledger.add_placed(&placed).unwrap();
        placed
    };
    let diffs: Vec<_> = (0..pairs).map(merge).collect();
    let (mut chosen, mut proof) = (Chosen::new(&ledger), Vec::new());
    chosen
        .apply(&ledger, &selection(&chosen, &[], &Vec::from_iter(&diffs)))
        .unwrap();
    write_proof(&ledger, &chosen, &mut proof).unwrap();
    let output = line((0..pairs).map(|pair| rz(2 * angle(pair))).collect());
    let verified = verify_circuits(&CHECKER, ledger.root(), &output, &proof, None).unwrap();
    assert_eq!(
        (verified.diffs, verified.rewrites),
        (pairs.into(), distinct.into())
    );
}

#[test]
fn a_short_proof_cannot_grow_a_graph_without_end() {
    // Each diff splits 1,000 quarter turns off a rotation and leaves it as it was, for the next.
    let split = |number: u32| {
        step(
            "rz(a) 0 -> rz(a-pi/2) 0; rz(pi/2) 0",
            (2 * number).saturating_sub(1),
        )
    };
    let steps: Vec<_> = (0..1000).map(split).collect();
    let grow = rewrite(
        1,
        "rz 0 1",
        &format!("rz 0 1;{}", "rz 0 2;".repeat(1000)),
        &steps,
    );
    let diffs: Vec<_> = (0..1_000_000_u32)
        .map(|number| (0, (1001 * number).saturating_sub(1000)))
        .collect();
    assert_eq!(
        Forgery::new(&circuit(1, "rz 0 1"), &[grow], &diffs).verify(""),
        Err(ProofError::TooLarge)
    );
}

#[test]
fn a_diff_is_not_explained_if_a_later_one_overlaps_it() {
    let input = circuit(1, "h 0; h 0");
    let proof = Forgery::new(&input, &[instance(CANCEL_H)], &[(0, 0), (0, 0)]).bytes();
    let text = explain(&CHECKER, &input, &proof, 0, |wire| wire.to_string());
    assert!(matches!(text, Err(ProofError::Diff { number: 1, .. })));
}
