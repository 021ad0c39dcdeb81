//! Finds where lowering has put the gates of each call that a device runs as one, such as `rzz`.

use std::ops::Range;

use regraft_circuit::Gate;
use regraft_circuit::fence::statement_at;
use regraft_circuit::limits::MAX_GATES;
use rustc_hash::FxHashSet;

use crate::basis::Basis;
use crate::error::Result;
use crate::frame::{Frame, Program};
use crate::makeup::is_native_entangler;
use crate::reader::attempts::read;
use crate::reader::reading::Purpose;
use crate::words::words;

/// A lowered file, in which a fence can take the place of each such call's gates.
pub struct NativeCalls {
    /// Its gates stand where any reading has them, but its frame also has a statement for each call.
    pub program: Program,
    /// In order, the positions of each call's gates, and its fence.
    pub calls: Vec<(Range<usize>, Gate)>,
}

impl NativeCalls {
    /// Those of the file `source`, whose usual reading has this `frame`.
    pub fn read(source: &[u8], frame: &Frame, gate_set: &Basis) -> Result<Self> {
        let mut program = read(source, gate_set, Purpose::Natives, MAX_GATES)?.program;
        let usual = FxHashSet::from_iter(&frame.texts.statements);
        let is_mark = Vec::from_iter(program.frame.texts.statements.iter().map(|text| {
            words(text).next().is_some_and(is_native_entangler) && !usual.contains(text)
        }));
        let (mut calls, mut position, mut begun) = (Vec::new(), 0, None);
        program.circuit.gates.retain(|gate| {
            if !statement_at(&gate.op).is_some_and(|number| is_mark[number]) {
                position += 1;
                return true;
            }
            match begun.take() {
                Some(start) => calls.push((start..position, gate.clone())),
                None => begun = Some(position),
            }
            false
        });
        let gates = &program.circuit.gates;
        calls.retain(|(span, _)| gates[span.clone()].iter().all(|it| it.op.kind.is_gate()));
        calls.retain(|(span, _)| gates[span.clone()].iter().any(|it| it.arity() == 2));
        Ok(Self { program, calls })
    }
}
