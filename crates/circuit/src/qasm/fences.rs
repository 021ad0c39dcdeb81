//! Turns kept statements into fences.
//!
//! A fence on n wires is a ladder of two-wire fence gates, down the wires and back up, so that no
//! gate in a circuit has more than two wires. Whatever precedes the fence on any of its wires
//! precedes the apex of the ladder, and whatever follows it follows the apex. The apex carries the
//! number of the statement, and is where the statement is written.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Version;
use super::definition::{Body, Definition, Origin};
use super::dialect::Dialect;
use super::limits::MAX_GATES;
use super::lower::LowerError;
use super::registers::{CLASSICAL, Operand, VARIABLES};
use super::statement::Statement;
use crate::{Angle, Gate, Kind, NO_WIRE, Op};

/// The number of the statement that is written at the fence gate `op`, if it is an apex.
pub(super) fn statement_number(op: &Op) -> Option<usize> {
    (op.angle.as_turns()?.reverse_bits() as usize).checked_sub(1)
}

fn apex(number: usize) -> Op {
    // Reversed, because the encoding of an angle is short when its low bits are zero.
    Op::new(
        Kind::FENCE,
        Angle::from_turns((number as u64 + 1).reverse_bits()),
    )
}

/// The distinct statements kept so far, and the gates that they name.
#[derive(Default)]
pub(super) struct Fences {
    numbers: FxHashMap<String, usize>,
    named: Vec<Arc<Definition>>,
    /// Whether any statement is on the wire of the classical variables.
    pub has_variables: bool,
}

impl Fences {
    /// Appends the ladder for `statement` to `gates`.
    pub fn push(&mut self, statement: Statement, gates: &mut Vec<Gate>) -> Result<(), LowerError> {
        let wires = distinct_wires(statement.operands);
        let Some(&first) = wires.first() else {
            return Ok(());
        };
        if gates.len() + 2 * wires.len() > MAX_GATES {
            return Err(LowerError::TooManyGates);
        }
        self.has_variables |= wires.last() == Some(&VARIABLES);
        let next = self.numbers.len();
        let number = *self.numbers.entry(statement.text).or_insert_with(|| {
            self.named.extend(statement.gates);
            next
        });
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

    /// The definitions that the statements and the gates in `also` need, each after those it uses.
    pub fn definitions(
        &self,
        also: impl Iterator<Item = Arc<Definition>>,
        version: Version,
        dialect: Dialect,
    ) -> Result<Vec<Arc<Definition>>, String> {
        let mut roots: Vec<_> = self.named.iter().cloned().chain(also).collect();
        roots.sort_by(|a, b| a.name.cmp(&b.name));
        let mut needed = Needed {
            version,
            dialect,
            seen: BTreeMap::new(),
            gates: Vec::new(),
        };
        roots.iter().try_for_each(|root| needed.visit(root))?;
        Ok(needed.gates)
    }

    /// Returns the statements in sorted order and renumbers the fences to match, so that numbers do
    /// not depend on the order of independent statements. Puts the bits after the qubits, and the
    /// variables last.
    pub fn finish(self, gates: &mut [Gate], [qubits, bits]: [u32; 2]) -> Vec<String> {
        let mut statements: Vec<(String, usize)> = self.numbers.into_iter().collect();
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
        statements.into_iter().map(|(text, _)| text).collect()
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

struct Needed<'a> {
    version: Version,
    dialect: Dialect,
    seen: BTreeMap<&'a str, &'a Arc<Definition>>,
    gates: Vec<Arc<Definition>>,
}

impl<'a> Needed<'a> {
    fn visit(&mut self, gate: &'a Arc<Definition>) -> Result<(), String> {
        if let Body::Modified { target, .. } = &gate.body {
            let cause = if target.hides_a_phase {
                "the file redefines a standard gate that it uses: give that gate another name"
            } else if target.origin == Origin::Maker && self.dialect == Dialect::Standard {
                "it is Braket's, and the file has gates that Braket lacks"
            } else {
                return self.visit(target.resolved());
            };
            let name = &target.name;
            return Err(format!(
                "`{name}` cannot be kept with a modifier, since {cause}"
            ));
        }
        if gate.is_included(self.version) {
            return Ok(());
        }
        match self.seen.insert(&gate.name, gate) {
            Some(earlier) if Arc::ptr_eq(earlier, gate) => return Ok(()),
            Some(_) => {
                return Err(format!(
                    "the name `{}` stands for two different gates",
                    gate.name
                ));
            }
            None => {}
        }
        gate.dependencies()
            .try_for_each(|dependency| self.visit(dependency))?;
        self.gates.push(gate.clone());
        Ok(())
    }
}
