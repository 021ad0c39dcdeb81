//! Gathers the parts of each measurement or reset of a whole register.
//!
//! ```text
//! reset q[0]; h q[0]; x q[1]; reset q[1];    becomes    x q[1]; reset q; h q[0];
//! ```

use std::collections::VecDeque;

use regraft_circuit::fence::statement_at;
use regraft_circuit::{Effects, Gate, NO_WIRE};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::frame::Frame;

/// Every measurement is taken to be on this wire too, so that they keep their order.
const MEASUREMENTS: u32 = NO_WIRE;
/// In a circuit that is not one list, the parts of a statement are sought over at least so many gates.
const LEAST_AHEAD: usize = 1 << 20;

/// A statement on a whole register.
struct Whole {
    /// The numbers of the statements that it was split into.
    parts: Vec<usize>,
    /// Whether those must come in this order, as measurements must.
    is_ordered: bool,
    gate: Gate,
}

/// Those of one file.
pub(super) struct Wholes {
    all: Vec<Whole>,
    effects: Effects,
}

/// A gate that is yet to be written. One that has been joined has the wires of all its parts.
type Pending = (Gate, Vec<u32>);

/// Gives the same graph, with each whole statement in place of its parts, unless one of those must wait
/// for a gate that follows another.
pub(super) struct Joiner<'a> {
    effects: &'a Effects,
    /// By the number of a part that can begin it. One that has failed is given up, which bounds the time.
    open: FxHashMap<usize, &'a Whole>,
    pending: VecDeque<Pending>,
}

impl Wholes {
    /// `gate_for` makes a gate that is written as the given text.
    pub fn new(frame: &Frame, mut gate_for: impl FnMut(String) -> Gate) -> Self {
        let statements = frame.texts.statements.iter().map(String::as_str);
        let numbers = FxHashMap::from_iter(statements.zip(0..));
        let registers = FxHashMap::from_iter(frame.registers.iter().map(|it| (&it.name, it)));
        let split = &frame.manner.split;
        let text = |operands: &[String], has_arrow| match operands {
            [qubits, bits] if has_arrow => format!("measure {qubits} -> {bits};"),
            [qubits, bits] => format!("{bits} = measure {qubits};"),
            _ => format!("reset {};", operands[0]),
        };
        let whole = |names: &[String]| {
            let operands: Vec<_> = names
                .iter()
                .map(|it| registers.get(it))
                .collect::<Option<_>>()?;
            let part = |at| {
                let wires = Vec::from_iter(operands.iter().map(|it| it.wire_name(at).to_string()));
                numbers.get(&*text(&wires, false)).copied()
            };
            let parts: Vec<usize> = (0..operands[0].size).map(part).collect::<Option<_>>()?;
            let gate = gate_for(text(names, split.arrows.contains(&names[0])));
            let is_ordered = names.len() > 1;
            Some(Whole {
                parts,
                is_ordered,
                gate,
            })
        };
        let measured = split.measurements.iter().map(|it| &it[..]);
        let all = measured.chain(split.resets.iter().map(std::slice::from_ref));
        Self {
            all: all.filter_map(whole).collect(),
            effects: frame.effects(),
        }
    }

    pub fn joiner(&self) -> Joiner<'_> {
        let mut open = FxHashMap::default();
        for whole in &self.all {
            let firsts = whole
                .parts
                .iter()
                .take(if whole.is_ordered { 1 } else { usize::MAX });
            open.extend(firsts.map(|&it| (it, whole)));
        }
        Joiner {
            effects: &self.effects,
            open,
            pending: VecDeque::new(),
        }
    }
}

impl Joiner<'_> {
    /// Takes the next `gates`, and returns those that can be written now.
    pub fn take(&mut self, gates: &[Gate], is_last: bool) -> Vec<Gate> {
        self.pending
            .extend(gates.iter().map(|it| (it.clone(), Vec::new())));
        let (ahead, mut joined) = (if is_last { 0 } else { LEAST_AHEAD }, Vec::new());
        while self.pending.len() > ahead {
            let number = statement_at(&self.pending[0].0.op);
            let begun = number.and_then(|number| self.open.get(&number).copied());
            if !begun.is_some_and(|whole| self.gather(whole)) {
                (begun.iter().flat_map(|it| &it.parts)).for_each(|it| _ = self.open.remove(it));
                joined.extend(self.pending.pop_front().map(|it| it.0));
            }
        }
        joined
    }

    /// Joins the parts of `whole`, of which one is the first pending gate. False if it cannot.
    fn gather(&mut self, whole: &Whole) -> bool {
        let (mut before, mut after) = (Vec::new(), Vec::new());
        let (mut own, mut waiting) = (FxHashSet::default(), FxHashSet::default());
        let mut due = FxHashSet::from_iter(&whole.parts);
        for (position, pending @ (gate, joined)) in self.pending.iter().enumerate() {
            let effect = self.effects.at(&gate.op);
            // The whole might come to stand inside the body.
            if effect.is_some_and(|it| it.begins.is_some()) {
                return false;
            }
            let measures = effect.is_some_and(|it| it.measures);
            let wires = if joined.is_empty() {
                gate.wires()
            } else {
                joined
            };
            let wires = || {
                wires
                    .iter()
                    .copied()
                    .chain(measures.then_some(MEASUREMENTS))
            };
            let next = whole.parts[whole.parts.len() - due.len()];
            if statement_at(&gate.op)
                .is_some_and(|it| (it == next || !whole.is_ordered) && due.remove(&it))
            {
                if wires().any(|it| waiting.contains(&it)) {
                    return false;
                }
                own.extend(wires());
            } else if wires().any(|it| own.contains(&it) || waiting.contains(&it)) {
                waiting.extend(wires());
                after.push(pending.clone());
            } else {
                before.push(pending.clone());
            }
            if due.is_empty() {
                before.push((whole.gate.clone(), Vec::from_iter(own)));
                self.pending.drain(..=position);
                (before.into_iter().chain(after).rev()).for_each(|it| self.pending.push_front(it));
                return true;
            }
        }
        false
    }
}
