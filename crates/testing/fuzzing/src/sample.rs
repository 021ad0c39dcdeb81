//! One small job, from which the binary seeds are made.

use std::sync::{Arc, LazyLock};

use regraft_check::{Checker, Chosen, Ledger, MemoryShelf};
use regraft_circuit::Circuit;
use regraft_diff::{GateId, Placed, Selection, Step, fold_steps};
use regraft_qasm::read_qasm;
use regraft_rules::{Library, RuleIx};

pub const RULES: &str = include_str!("../seeds/small.rules");

pub const INPUT: &str = r#"OPENQASM 2.0; include "qelib1.inc"; qreg q[3];
    rz(0.3) q[0]; cx q[0],q[1]; cx q[0],q[2]; cx q[0],q[1]; t q[0]; x q[1]; h q[1]; h q[1]; rz(sqrt(2)) q[1];"#;

/// Rules and anchors: a `cx` pair cancels across a third, and two rotations merge across that; an
/// `h` pair cancels; then, in a second round, the `x` passes the placeholder and a rotation.
const FIRST_STEPS: [(u32, u32); 5] = [(4, 1), (1, 10), (5, 0), (2, 12), (0, 6)];
const FLIP: RuleIx = RuleIx(3);

pub struct Sample {
    pub checker: Arc<Checker>,
    /// The input's frame, encoded.
    pub frame: Vec<u8>,
    pub ledger: Ledger,
    pub chosen: Chosen,
    pub output: Circuit,
    pub diffs: Vec<Placed>,
    pub selection: Selection,
}

pub static SAMPLE: LazyLock<Sample> = LazyLock::new(|| build().expect("the sample is valid"));

fn build() -> Result<Sample, Box<dyn std::error::Error>> {
    let library = Arc::new(Library::parse(RULES)?);
    let program = read_qasm(INPUT.as_bytes(), library.gate_set())?;
    let (input, mut frame) = (Arc::new(program.circuit), Vec::new());
    program.frame.encode(&mut frame);
    let checker = Arc::new(Checker::new(library.clone()));
    let mut ledger = Ledger::new(checker.clone(), input.clone(), None, MemoryShelf::default());
    let mut diffs: Vec<Placed> = Vec::new();
    let steps = FIRST_STEPS.map(|(rule, anchor)| Step {
        rule: RuleIx(rule),
        anchor,
    });
    let of_root = |index| GateId {
        diff: ledger.root_id(),
        index,
    };
    for win in fold_steps(&library, &input, &steps)? {
        diffs.push(Placed::new(
            Arc::new(win.rewrite),
            win.consumed.into_iter().map(of_root).collect(),
            Vec::new(),
        ));
    }
    let pair = Circuit {
        wires: input.wires,
        gates: [5, 8].map(|index| input.gates[index].clone()).into(),
    };
    let flip = fold_steps(
        &library,
        &pair,
        &[Step {
            rule: FLIP,
            anchor: 0,
        }],
    )?
    .remove(0)
    .rewrite;
    let placeholder = diffs
        .iter()
        .filter(|placed| placed.rewrite.after().gates.is_empty())
        .flat_map(Placed::made);
    diffs.push(Placed::new(
        Arc::new(flip),
        [5, 8].map(of_root).into(),
        placeholder.collect(),
    ));

    let mut chosen = Chosen::new(&ledger);
    let mut selection = Selection::adding(None, Vec::new(), chosen.cost());
    for placed in &diffs {
        ledger.add_placed(placed)?;
        selection.added.push(placed.id);
        selection.cost -= placed.rewrite.gain(library.gate_set());
    }
    chosen.apply(&ledger, &selection)?;
    Ok(Sample {
        output: chosen.circuit(&ledger),
        checker,
        frame,
        ledger,
        chosen,
        diffs,
        selection,
    })
}
