//! A small library, and short ways to write circuits, rewrites and diffs in it.

use std::sync::{Arc, LazyLock};

use regraft_check::{CheckError, Checker, Chosen, Invalid, Ledger, MemoryShelf};
use regraft_circuit::{Angle, Circuit, Cost, Gate, NO_WIRE, Op};
use regraft_diff::{DiffId, GateId, Placed, Rewrite, Selection, Step};
use regraft_qasm::Basis;
use regraft_rules::{RuleIx, sample};

pub const RULES: &str = "\
h 0; h 0 -> nothing
x 0; x 0 -> nothing
cx 0 1; cx 0 1 -> nothing
rz(0) 0 -> nothing
rz(a) 0; rz(b) 0 -> rz(a+b) 0
rz(a) 0 -> rz(a-pi/2) 0; rz(pi/2) 0
x 0; rz(a) 0 -> rz(-a) 0; x 0
rz(a) 0; cx 0 1 -> cx 0 1; rz(a) 0
cx 0 1; rz(a) 0 -> rz(a) 0; cx 0 1
cx 0 1; cx 0 2 -> cx 0 2; cx 0 1
cx 0 1; cx 2 1 -> cx 2 1; cx 0 1
cx 0 1; cx 1 2 -> cx 1 2; cx 0 1; cx 0 2
h 0; h 1; cx 0 1 -> cx 1 0; h 0; h 1
x 0; cx 0 1 -> cx 0 1; x 0; x 1
rz(pi/2) 0; h 0; rz(pi/2) 0 -> h 0; rz(-pi/2) 0; h 0
cx 0 1; cx 2 3; cx 0 3 -> cx 0 3; cx 0 1; cx 2 3
";

pub const CANCEL_H: &str = "h 0; h 0 -> nothing";
pub const CANCEL_X: &str = "x 0; x 0 -> nothing";
pub const CANCEL_CX: &str = "cx 0 1; cx 0 1 -> nothing";
pub const MERGE: &str = "rz(a) 0; rz(b) 0 -> rz(a+b) 0";
pub const SHARED_CONTROL: &str = "cx 0 1; cx 0 2 -> cx 0 2; cx 0 1";
pub const CHAIN: &str = "cx 0 1; cx 1 2 -> cx 1 2; cx 0 1; cx 0 2";

/// Swapping the two `cx` on wire 0 is valid, and so is swapping those on wire 2, but not both.
pub const CYCLE_TRAP: &str = "cx 0 1; cx 2 3; h 1; h 3; cx 2 1; cx 0 3";

pub static CHECKER: LazyLock<Arc<Checker>> =
    LazyLock::new(|| Arc::new(Checker::new(sample::library(RULES))));

pub fn gate_set() -> &'static Basis {
    CHECKER.library().gate_set()
}

/// Reads `h 0; cx 0 1; rz 1 3`, where the last number of an `rz` is its angle in units of pi/4.
pub fn circuit(wires: u32, text: &str) -> Circuit {
    let gate = |text: &str| {
        let mut words = text.split_whitespace();
        let kind = gate_set().kind(words.next().unwrap()).unwrap();
        let mut numbers: Vec<u32> = words.map(|word| word.parse().unwrap()).collect();
        let eighths = if gate_set().has_angle(kind) {
            numbers.pop().unwrap()
        } else {
            0
        };
        let op = Op::new(kind, Angle::from_turns(u64::from(eighths) << 61));
        Gate::two(op, numbers[0], numbers.get(1).copied().unwrap_or(NO_WIRE))
    };
    Circuit {
        wires,
        gates: text.split_terminator(';').map(gate).collect(),
    }
}

pub fn step(rule: &str, anchor: u32) -> Step {
    let listed = CHECKER
        .library()
        .rules()
        .iter()
        .position(|listed| listed.display(gate_set()).to_string() == rule);
    Step {
        rule: RuleIx(listed.unwrap() as u32),
        anchor,
    }
}

pub fn rewrite(wires: u32, before: &str, after: &str, steps: &[Step]) -> Arc<Rewrite> {
    Arc::new(
        Rewrite::new(
            circuit(wires, before),
            circuit(wires, after),
            steps.to_vec(),
        )
        .unwrap(),
    )
}

/// The one-step rewrite of a rule with no angles.
pub fn instance(rule: &str) -> Arc<Rewrite> {
    let step = step(rule, 0);
    let [before, after] = CHECKER.library().rules()[step.rule.0 as usize].instance(&[]);
    Arc::new(Rewrite::new(before, after, vec![step]).unwrap())
}

pub fn ledger(root: Circuit) -> Ledger {
    Ledger::new(
        CHECKER.clone(),
        Arc::new(root),
        None,
        MemoryShelf::default(),
    )
}

pub fn gates(diff: DiffId, indices: &[u32]) -> Vec<GateId> {
    indices
        .iter()
        .map(|&index| GateId { diff, index })
        .collect()
}

/// An instance of `rule` on gates of the root.
pub fn on_root(ledger: &Ledger, rule: &str, indices: &[u32]) -> Placed {
    Placed::new(instance(rule), gates(ledger.root_id(), indices), Vec::new())
}

/// The selection that makes this change to `chosen`, with the cost that the change implies.
pub fn selection(chosen: &Chosen, removed: &[&Placed], added: &[&Placed]) -> Selection {
    let gain = |diffs: &[&Placed]| {
        diffs
            .iter()
            .map(|diff| diff.rewrite.gain(gate_set()))
            .sum::<Cost>()
    };
    let (parent, number) = chosen.head().unzip();
    Selection {
        parent,
        number: number.unwrap_or(0) + 1,
        removed: removed.iter().map(|diff| diff.id).collect(),
        added: added.iter().map(|diff| diff.id).collect(),
        cost: chosen.cost() + gain(removed) - gain(added),
    }
}

#[track_caller]
pub fn refusal<T>(outcome: Result<T, CheckError>) -> Invalid {
    match outcome {
        Err(CheckError::Invalid(invalid)) => invalid,
        Err(other) => panic!("refused for another reason: {other}"),
        Ok(_) => panic!("accepted"),
    }
}
