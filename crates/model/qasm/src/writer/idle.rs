//! The qubits that a result must name though it has no gate for them.
//!
//! Braket and PennyLane leave out a qubit that nothing acts on. So a result acts on just the qubits
//! that its input did, whichever [branches](crate::branches) run, or their bit strings would differ in length.

use std::collections::BTreeSet;

use regraft_circuit::Gates;
use regraft_circuit::fence::statement_at;

use super::preamble::{definition, new_name, spelling};
use crate::branches::TOP;
use crate::conduct::steers;
use crate::dialect::Dialect;
use crate::frame::Frame;
use crate::lexer::{Cursor, Token};
use crate::words::is_remark;

/// Gates that do nothing, and their qubits.
pub(super) struct IdleCalls {
    /// The lines that define those of the gates that are not standard.
    pub definitions: String,
    pub calls: Vec<(String, u32)>,
    /// Each branch but the top, with each wire on which it needs an `id`.
    pub in_branches: BTreeSet<(u32, u32)>,
    /// Whether any is of `id`.
    pub has_identity: bool,
}

impl IdleCalls {
    pub fn new(frame: &Frame, circuit: &impl Gates) -> Self {
        let (manner, qubits) = (&frame.manner, frame.qubits());
        // A file without declarations is only as wide as its highest hardware qubit.
        let is_named = |wire: &u32| {
            manner.phased.contains(wire)
                || (frame.texts.statements.iter()).any(|text| names(text, *wire))
        };
        let highest = qubits.checked_sub(1);
        let highest = highest.filter(|wire| frame.has_hardware_qubits() && !is_named(wire));
        let uses = &manner.uses.0;
        let mut in_branches = BTreeSet::from_iter(uses.in_doubt());
        let mut unnamed = BTreeSet::from_iter(manner.busy.iter().copied());
        let mut unseen = highest.filter(|&wire| in_branches.iter().all(|it| it.1 != wire));
        let mut turns = 0;
        circuit.find_gate(|gate| {
            let text = statement_at(&gate.op).and_then(|it| frame.texts.statements.get(it));
            turns += usize::from(text.is_some_and(|it| steers(it)));
            for wire in gate.wires().iter().filter(|_| gate.op.kind.is_gate()) {
                unseen.take_if(|it| it == wire);
                match uses.branches.after(turns) {
                    TOP => unnamed.remove(wire),
                    branch => in_branches.remove(&(branch, *wire)),
                };
            }
            (unnamed.is_empty() && in_branches.is_empty() && unseen.is_none()).then_some(())
        });
        unnamed.extend(unseen);
        let unseen = highest.filter(|wire| {
            manner.dialect == Dialect::Braket && !manner.busy.contains(wire) && unnamed.remove(wire)
        });

        let identity = spelling(frame, "id");
        let mut calls = Vec::from_iter(unnamed.iter().map(|&wire| (identity.clone(), wire)));
        let mut definitions = String::new();
        for (stem, body, wires) in [
            ("no_phase", "gphase(0.0);", &manner.phased[..]),
            ("no_gate", "", unseen.as_slice()),
        ] {
            if !wires.is_empty() {
                let name = new_name(frame, stem);
                definitions += &definition(frame, &name, (0, 1), body);
                calls.extend(wires.iter().map(|&wire| (name.clone(), wire)));
            }
        }
        calls.retain(|&(_, wire)| wire < qubits);
        Self {
            definitions,
            calls,
            has_identity: !unnamed.is_empty() || !in_branches.is_empty(),
            in_branches,
        }
    }
}

/// Whether `statement` names the hardware qubit `wire`, other than in a pragma or an annotation.
fn names(statement: &str, wire: u32) -> bool {
    statement.lines().filter(|it| !is_remark(it)).any(|line| {
        let mut cursor = Cursor::new(line);
        std::iter::from_fn(|| (cursor.peek() != Token::End).then(|| cursor.take()))
            .any(|token| token.strip_prefix('$').and_then(|it| it.parse().ok()) == Some(wire))
    })
}
