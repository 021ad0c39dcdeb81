//! Tells which [body](crate::body) each gate of a circuit is in, in any order of the circuit's graph.
//!
//! The edges share a wire, so they come in one order. Between two, the gates on their wires are in the body.

use regraft_circuit::{Effect, Effects, Gate};

use crate::ladders::Ladders;

/// Follows the gates of one circuit.
pub(crate) struct Nesting<'a> {
    effects: &'a Effects,
    ladders: Ladders,
    /// By wire, how many bodies are open on it.
    depths: Vec<u8>,
}

impl<'a> Nesting<'a> {
    /// For a circuit of so many `wires`, whose statements have these `effects`.
    pub fn new(effects: &'a Effects, wires: u32) -> Self {
        Self {
            effects,
            ladders: Ladders::default(),
            depths: vec![0; wires as usize],
        }
    }

    /// Takes the next `gate`. Returns in how many bodies it is, and the effect of its statement. An edge
    /// counts as inside.
    pub fn step(&mut self, gate: &Gate) -> (usize, Option<Effect>) {
        let (effect, wires) = (self.effects.at(&gate.op), self.ladders.step(gate));
        let depth = |depths: &[u8]| depths.get(gate.wires[0] as usize).map_or(0, |&it| it);
        let before = depth(&self.depths);
        if let Some((effect, (_, wires))) = effect.zip(wires)
            && let change @ (-1 | 1) = i8::from(effect.begins.is_some()) - i8::from(effect.ends)
        {
            for wire in wires {
                if let Some(depth) = self.depths.get_mut(wire as usize) {
                    *depth = depth.saturating_add_signed(change);
                }
            }
        }
        (before.max(depth(&self.depths)).into(), effect)
    }
}
