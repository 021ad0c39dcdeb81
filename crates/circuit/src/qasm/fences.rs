//! Turns kept statements into fences.
//!
//! A fence on n wires is a ladder of two-wire fence gates, down the wires and back up, so that no
//! gate in a circuit has more than two wires. Whatever precedes the fence on any of its wires
//! precedes the apex of the ladder, and whatever follows it follows the apex. The apex carries the
//! number of the statement, and is where the statement is written.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::definition::{Definition, Wording};
use super::limits::{MAX_GATES, MAX_PHASES};
use super::lower::LowerError;
use super::pairs::PairFinder;
use super::registers::{CLASSICAL, Operand, VARIABLES};
use super::statement::Statement;
use super::words;
use crate::{Angle, Gate, Kind, NO_WIRE, Op};

/// The number of the statement that is written at the fence gate `op`, if it is an apex.
pub(super) fn statement_number(op: &Op) -> Option<usize> {
    (op.angle.as_turns()?.reverse_bits() as usize).checked_sub(1)
}

/// The same for any gate.
pub(super) fn statement_at(op: &Op) -> Option<usize> {
    (op.kind == Kind::FENCE).then(|| statement_number(op))?
}

pub(super) fn is_barrier(statement: &str) -> bool {
    words(statement).next() == Some("barrier")
}

pub(super) fn apex(number: usize) -> Op {
    // Reversed, because the encoding of an angle is short when its low bits are zero.
    Op::new(
        Kind::FENCE,
        Angle::from_turns((number as u64 + 1).reverse_bits()),
    )
}

/// The distinct statements kept so far, and the gates that they name.
#[derive(Default)]
pub(super) struct Fences {
    /// By their text in the standard wording, and by the names that it has replaced.
    numbers: FxHashMap<(String, Vec<String>), usize>,
    /// By number, the text in its own wording, if that differs. Of several it is the longest, so that a
    /// barrier names its qubits if any like it did.
    own_texts: Vec<Option<String>>,
    /// By the number of each barrier, whether the file has it only inside gates.
    barriers: FxHashMap<usize, bool>,
    /// Each gate once, or twice if it is also named with a modifier.
    pub named: Vec<Arc<Definition>>,
    known: FxHashSet<(usize, bool)>,
    /// The statements on no wire, which only change the global phase, and the gates that they name.
    pub phases: Vec<String>,
    pub named_by_phases: Vec<Arc<Definition>>,
    pub pairs: PairFinder,
    /// Whether any statement is on the wire of the classical variables.
    pub has_variables: bool,
}

impl Fences {
    /// Appends the ladder for `statement` to `gates`.
    pub fn push(
        &mut self,
        mut statement: Statement,
        gates: &mut Vec<Gate>,
    ) -> Result<(), LowerError> {
        if statement.operands.is_empty() && !statement.gates.is_empty() {
            if self.phases.len() == MAX_PHASES {
                return Err(LowerError::TooManyPhases);
            }
            self.phases.push(statement.text);
            self.named_by_phases.extend(statement.gates);
            return Ok(());
        }
        let wires = distinct_wires(std::mem::take(&mut statement.operands));
        let Some(&first) = wires.first() else {
            return Ok(());
        };
        if gates.len() + 2 * wires.len() > MAX_GATES {
            return Err(LowerError::TooManyGates);
        }
        self.has_variables |= wires.last() == Some(&VARIABLES);
        let next = self.numbers.len();
        let is_barrier = is_barrier(&statement.text);
        let (text, own_text) = match statement.standard_text() {
            Some(text) => (text, Some(statement.text)),
            None => (statement.text, None),
        };
        let own_names = statement.gates.iter().filter_map(|gate| {
            let name = &gate.worded(Wording::Own).name;
            (*name != gate.name).then(|| name.clone())
        });
        let standard_length = text.len();
        let length = |own: &Option<String>| own.as_ref().map_or(standard_length, String::len);
        let number = *(self.numbers.entry((text, own_names.collect()))).or_insert(next);
        if is_barrier {
            *self.barriers.entry(number).or_insert(true) &= !statement.gates.is_empty();
        }
        match self.own_texts.get_mut(number) {
            None => self.own_texts.push(own_text),
            Some(earlier) if length(earlier) < length(&own_text) => *earlier = own_text,
            Some(_) => {}
        }
        // One text may call different gates, if the file defines one in between.
        for gate in statement.gates {
            let plain = gate.without_modifiers();
            if (self.known).insert((Arc::as_ptr(plain).addr(), Arc::ptr_eq(plain, &gate))) {
                self.named.push(gate);
            }
        }
        let [.., last_but_one, last] = wires[..] else {
            gates.push(Gate::one(apex(number), first));
            return Ok(());
        };
        let rung = |pair: &[u32]| Gate::two(Op::plain(Kind::FENCE), pair[0], pair[1]);
        let rungs = wires[..wires.len() - 1].windows(2).map(rung);
        gates.extend(rungs.clone());
        gates.push(Gate::two(apex(number), last_but_one, last));
        gates.extend(rungs.rev());
        Ok(())
    }

    /// As [`Frame::takes_time`](super::Frame::takes_time), before the fences are renumbered.
    pub fn takes_time(&self, op: &Op) -> bool {
        statement_at(op).is_some_and(|number| !self.barriers.contains_key(&number))
    }

    /// The barriers that the file has only inside gates.
    pub fn inner_barriers(&self) -> impl Iterator<Item = &String> {
        let all = self.numbers.iter();
        all.filter(|(_, number)| self.barriers.get(number) == Some(&true))
            .map(|((text, _), _)| text)
    }

    /// The statements so far, in no order.
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        let texts = self.numbers.keys().map(|(text, _)| text);
        texts.chain(&self.phases).map(String::as_str)
    }

    /// Returns the statements, in their own wording and in the standard one, sorted by the latter.
    /// Renumbers the fences to match, so that numbers do not depend on the order of independent
    /// statements. Puts the bits after the qubits, and the variables last.
    pub fn finish(mut self, gates: &mut [Gate], [qubits, bits]: [u32; 2]) -> [Vec<String>; 2] {
        let mut statements = Vec::from_iter(self.numbers);
        statements.sort_unstable();
        let mut renumbered = vec![0; statements.len()];
        for (new, (_, old)) in statements.iter().enumerate() {
            renumbered[*old] = new;
        }
        for gate in gates.iter_mut().filter(|gate| gate.op.kind == Kind::FENCE) {
            if let Some(old) = statement_number(&gate.op) {
                gate.op = apex(renumbered[old]);
            }
            for wire in gate
                .wires
                .iter_mut()
                .filter(|wire| (CLASSICAL..NO_WIRE).contains(wire))
            {
                *wire = (*wire - CLASSICAL).min(bits) + qubits;
            }
        }
        let both = |((text, _), old): ((String, _), usize)| {
            let own = self.own_texts[old].take();
            (own.unwrap_or_else(|| text.clone()), text)
        };
        let (own, standard) = statements.into_iter().map(both).unzip();
        [own, standard]
    }
}

/// The wires of the operands, in order, each once.
fn distinct_wires(operands: Vec<Operand>) -> Vec<u32> {
    let mut ranges = Vec::new();
    let mut lists = FxHashSet::default();
    for operand in &operands {
        match operand {
            Operand::Wire(wire) => ranges.push(*wire..wire + 1),
            Operand::Whole { first, size, .. } => ranges.push(*first..first + size),
            Operand::List(wires) if lists.insert(wires.as_ptr()) => {
                ranges.extend(wires.iter().map(|&wire| wire..wire + 1));
            }
            Operand::List(_) => {}
        }
    }
    ranges.sort_unstable_by_key(|range| range.start);
    let mut wires: Vec<u32> = Vec::new();
    for range in ranges {
        let unseen = wires.last().map_or(0, |last| last + 1);
        wires.extend(range.start.max(unseen)..range.end);
    }
    wires
}
