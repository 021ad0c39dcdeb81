//! What becomes of a wire's known value at each gate of a lowered file.

use regraft_circuit::fence::statement_number;
use regraft_circuit::{Gate, Kind};

use super::Frame;
use crate::fences::is_barrier;
use crate::words::{is_among, words};

/// Standard gates that change no qubit's value, and take no angle.
const DIAGONAL: &str = "cz z s sdg t tdg";

/// What a gate that stays in a circuit does to what is known of its wires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// Nothing is known after it.
    Forgets,
    /// It is part of a barrier or of a conditioned diagonal gate, or a later gate of its fence decides.
    Keeps,
    /// It is a plain reset of its one qubit.
    Resets,
}

/// The name of the gate, if `statement` is just one call under a condition, as in `if (m == 1) { cz q[0],q[1]; }`.
/// No brackets are allowed but the condition's, so nothing in it can call a subroutine.
fn conditioned_gate(statement: &str) -> Option<&str> {
    let rest = statement.strip_prefix("if")?.trim_start();
    let (condition, rest) = rest.strip_prefix('(')?.split_once(')')?;
    let block = (rest.trim().strip_prefix('{')).and_then(|it| it.strip_suffix('}'));
    let call = block.unwrap_or(rest).trim().strip_suffix(';')?;
    let (name, operands) = call.split_once(' ')?;
    let is_plain = |it: char| it.is_alphanumeric() || "_[]$, ".contains(it);
    (!condition.contains('(') && operands.chars().all(is_plain)).then_some(name)
}

impl Frame {
    /// Gives that of each gate. It must be shown all of them, in the order in which they were lowered.
    pub fn passages(&self) -> impl FnMut(&Gate) -> Passage {
        // The rungs of a ladder that have led to its apex, those that are still to follow it, and its passage.
        let (mut down, mut up, mut ladder) = (0_usize, 0_usize, Passage::Forgets);
        let mut diagonal = Vec::from_iter(DIAGONAL.split(' '));
        // A subroutine or a calibration may be defined by a statement.
        for text in self.texts.declarations.iter().chain(&self.texts.statements) {
            let pairs = words(text).zip(words(text).skip(1));
            for (_, name) in pairs.filter(|it| is_among("gate opaque def defcal", it.0)) {
                diagonal.retain(|&it| it != name);
            }
        }
        move |gate| {
            if gate.op.kind != Kind::FENCE {
                return Passage::Forgets;
            } else if let Some(number) = statement_number(&gate.op) {
                let text = self.texts.statements.get(number).map_or("", String::as_str);
                up = std::mem::take(&mut down);
                let is_diagonal = conditioned_gate(text).is_some_and(|it| diagonal.contains(&it));
                ladder = match is_diagonal || is_barrier(text) {
                    true => Passage::Keeps,
                    false if self.is_reset_of(text, gate) => Passage::Resets,
                    false => Passage::Forgets,
                };
            } else if up > 0 {
                up -= 1;
            } else {
                down += 1;
                return Passage::Keeps;
            }
            ladder
        }
    }

    fn is_reset_of(&self, text: &str, gate: &Gate) -> bool {
        let operand = (text.strip_prefix("reset ")).and_then(|it| it.strip_suffix(';'));
        gate.arity() == 1
            && operand.is_some_and(|it| self.wire_name(gate.wires[0]).as_deref() == Some(it))
    }
}
