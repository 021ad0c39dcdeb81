//! Turns kept statements into [fences](regraft_circuit::fence).

use std::sync::Arc;

use rayon::prelude::*;
use regraft_circuit::fence::{apex, statement_at, statement_number};
use regraft_circuit::limits::MAX_GATES;
use regraft_circuit::{Gate, Kind, NO_WIRE, Op, Slice};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::body::INDENT;
use crate::definition::{Definition, Wording};
use crate::limits::MAX_PHASES;
use crate::pair_finder::PairFinder;
use crate::registers::{CLASSICAL, Operand, VARIABLES};
use crate::runs::Runs;
use crate::statement::Statement;
use crate::template::LowerError;
use crate::words::words;

/// Whether the kept statement `text` has the form of a barrier. [`Conduct`](crate::conduct::Conduct) says what it does.
pub(crate) fn begins_as_a_barrier(text: &str) -> bool {
    text.trim_start().starts_with("barrier") && words(text).next() == Some("barrier")
}

/// The distinct statements kept so far, and the gates that they name.
#[derive(Default)]
pub(crate) struct Fences {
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
    /// How many wires follow that one.
    pub formals: u32,
    /// Whether the next statements are inside a body.
    pub is_in_a_body: bool,
    pub runs: Runs,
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
        self.runs.add_kept(statement.two_qubit);
        if self.is_in_a_body {
            statement.prepend(INDENT);
        }
        let operands = statement.operands.len();
        let wires = distinct_wires(std::mem::take(&mut statement.operands));
        let Some(&first) = wires.first() else {
            return Ok(());
        };
        if gates.len() + 2 * wires.len() > MAX_GATES {
            return Err(LowerError::TooManyGates(MAX_GATES));
        }
        self.has_variables |= wires.binary_search(&VARIABLES).is_ok();
        let next = self.numbers.len();
        let (text, own_text) = match statement.standard_text() {
            Some(text) => (text, Some(statement.text)),
            None => (statement.text, None),
        };
        let own_names = statement.gates.iter().filter_map(|gate| {
            let name = &gate.worded(Wording::Own).name;
            (*name != gate.name).then(|| name.clone())
        });
        let (standard_length, is_barrier) = (text.len(), begins_as_a_barrier(&text));
        let length = |own: &Option<String>| own.as_ref().map_or(standard_length, String::len);
        let number = *(self.numbers.entry((text, own_names.collect()))).or_insert(next);
        match self.own_texts.get_mut(number) {
            None => self.own_texts.push(own_text),
            Some(earlier) if length(earlier) < length(&own_text) => *earlier = own_text,
            Some(_) => {}
        }
        if is_barrier {
            // No call can name a qubit twice.
            let fits_a_gate = !statement.gates.is_empty() && operands == wires.len();
            *self.barriers.entry(number).or_insert(true) &= fits_a_gate;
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

    /// Whether a barrier is written at the fence gate `op`.
    pub fn has_barrier_at(&self, op: &Op) -> bool {
        statement_number(op).is_some_and(|it| self.barriers.contains_key(&it))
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
    /// statements. Puts the bits after the qubits, then the variables, and the qubits of subroutines last.
    pub fn finish(
        mut self,
        (packed, listed): (&mut [Slice], &mut [Gate]),
        [qubits, bits]: [u32; 2],
    ) -> [Vec<String>; 2] {
        let mut statements = Vec::from_iter(self.numbers);
        statements.sort_unstable();
        let mut renumbered = vec![0; statements.len()];
        for (new, (_, old)) in statements.iter().enumerate() {
            renumbered[*old] = new;
        }
        let has_formals = self.formals > 0;
        let renumber = |gates: &mut [Gate]| {
            for gate in (gates.iter_mut()).filter(|it| has_formals || it.op.kind == Kind::FENCE) {
                if let Some(old) = statement_at(&gate.op) {
                    gate.op = apex(renumbered[old]);
                }
                for wire in gate
                    .wires
                    .iter_mut()
                    .filter(|wire| (CLASSICAL..NO_WIRE).contains(wire))
                {
                    *wire = (*wire - CLASSICAL).min(bits) + qubits + wire.saturating_sub(VARIABLES);
                }
            }
        };
        renumber(listed);
        (packed
            .par_iter_mut()
            .filter(|it| has_formals || it.may_have_fences()))
        .for_each(|slice| {
            let mut gates = slice.gates().into_owned();
            renumber(&mut gates);
            *slice = Slice::pack(&gates).remove(0);
        });
        let both = |((text, _), old): ((String, _), usize)| {
            let own = self.own_texts[old].take();
            (own.unwrap_or_else(|| text.clone()), text)
        };
        let (own, standard) = statements.into_iter().map(both).unzip();
        [own, standard]
    }
}

/// The wires of the operands, in order, each once.
pub(crate) fn distinct_wires(operands: Vec<Operand>) -> Vec<u32> {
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
