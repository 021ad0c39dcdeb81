//! What becomes of a wire's known value at each gate of a lowered file.

use regraft_circuit::fence::statement_number;
use regraft_circuit::{Gate, Kind};

use super::Frame;
use crate::conduct::Conduct;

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

impl Frame {
    /// Gives that of each gate. It must be shown all of them, in the order in which they were lowered.
    pub fn passages(&self) -> impl FnMut(&Gate) -> Passage {
        // The rungs of a ladder that have led to its apex, those that are still to follow it, and its passage.
        let (mut down, mut up, mut ladder) = (0_usize, 0_usize, Passage::Forgets);
        let conduct = Conduct::of(self);
        move |gate| {
            if gate.op.kind != Kind::FENCE {
                return Passage::Forgets;
            } else if let Some(number) = statement_number(&gate.op) {
                let text = self.texts.statements.get(number).map_or("", String::as_str);
                up = std::mem::take(&mut down);
                ladder = match conduct.keeps_values(text) {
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
