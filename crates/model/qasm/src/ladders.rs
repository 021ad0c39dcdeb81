//! Finds the wires of a statement from the gates of its [fence](regraft_circuit::fence).

use regraft_circuit::fence::statement_number;
use regraft_circuit::{Gate, Kind};
use rustc_hash::FxHashMap;

/// Follows the ladders of a circuit's fences, gate by gate.
#[derive(Default)]
pub(crate) struct Ladders {
    /// For each wire that a ladder has gone down to, the one above it.
    above: FxHashMap<u32, u32>,
}

impl Ladders {
    /// At an apex, the number of its statement and the wires of its fence, rising.
    pub fn step(&mut self, gate: &Gate) -> Option<(usize, Vec<u32>)> {
        (gate.op.kind == Kind::FENCE).then_some(())?;
        let Some(number) = statement_number(&gate.op) else {
            if self.above.remove(&gate.wires[1]).is_none() {
                self.above.insert(gate.wires[1], gate.wires[0]);
            }
            return None;
        };
        let climb = std::iter::successors(Some(gate.wires[0]), |it| self.above.get(it).copied());
        let mut wires = Vec::from_iter(climb);
        wires.reverse();
        wires.extend(&gate.wires()[1..]);
        Some((number, wires))
    }
}
