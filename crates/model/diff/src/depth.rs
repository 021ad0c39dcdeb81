//! A bound on two-qubit depth, for a circuit or for a part of one. See `journal/depth.md`.
//!
//! Depth does not add up over diffs, so it is no part of a cost. A part of a circuit instead knows how many
//! layers lie beyond each of its ends:
//!
//! ```text
//!  before            after
//!    3  ──●────────── 4         With a limit of 10, a path from the upper left to the
//!    1  ──⊕──●─────── 0         lower right may have 10 - 3 - 2 = 5 gates. It has two.
//!    0  ─────⊕─────── 2
//! ```

#[cfg(test)]
mod tests;
mod timing;

use std::collections::BTreeMap;
use std::sync::Arc;

use regraft_circuit::codec::{DecodeError, Reader, put_varint};
use regraft_circuit::{Angle, Circuit, Gate, Gates, Held, Kind, Op};
use regraft_rules::Library;
use rustc_hash::FxHashMap;

pub use self::timing::Timing;

/// The layers that lie outside a part of a circuit, along one wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Margin {
    /// On the way into the part.
    pub before: u32,
    /// On the way out of it.
    pub after: u32,
}

/// No path may have more two-qubit gates than `limit`, with the margins at its two ends.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DepthBound {
    /// At most [`DepthBound::MAX_LIMIT`].
    pub limit: u32,
    /// By wire. One that is not listed has no margin.
    pub wires: BTreeMap<u32, Margin>,
    /// By position, the fences at which a wire leaves a [tile](crate::Tile) or enters it. No path crosses them.
    pub fences: BTreeMap<u32, Margin>,
}

/// How many layers each gate takes once it is written.
#[derive(Clone, Debug)]
struct Layers {
    library: Arc<Library>,
    by_kind: Vec<u32>,
}

impl Layers {
    fn new(library: &Arc<Library>) -> Self {
        let gates = library.gate_set();
        let of_kind = |kind| match gates.arity(kind) {
            2 => {
                let op = Op::new(kind, Angle::from_turns(gates.has_angle(kind).into()));
                let alone = Circuit::from_iter([Gate::two(op, 0, 1)]);
                library.spelt(&alone).depths()[1] as u32
            }
            _ => 0,
        };
        Self {
            by_kind: gates.kinds().map(of_kind).collect(),
            library: library.clone(),
        }
    }

    #[inline]
    fn of(&self, op: &Op, arity: usize) -> u32 {
        let mut kind = op.kind;
        if kind == Kind::FENCE && arity == 2 && !op.angle.is_zero() {
            let mut alone = Circuit::from_iter([Gate::two(op.clone(), 0, 1)]);
            Held::release(&mut alone, self.library.gate_set());
            kind = alone.gates[0].op.kind;
        }
        self.by_kind.get(usize::from(kind.0)).map_or(0, |&it| it)
    }
}

/// By wire, the longest path that has reached it, and the last part that had a gate on it.
type Reach = FxHashMap<u32, (u32, Option<usize>)>;

impl DepthBound {
    /// No circuit is nearly so deep.
    pub const MAX_LIMIT: u32 = 1 << 30;

    /// For a whole circuit.
    pub fn new(limit: u64) -> Self {
        Self {
            limit: limit.min(Self::MAX_LIMIT.into()) as u32,
            ..Self::default()
        }
    }

    fn margin(&self, wire: u32) -> Margin {
        self.wires.get(&wire).copied().unwrap_or_default()
    }

    /// A bound for each of some consecutive `parts`, such that all of them together keep to this one, or
    /// get no deeper if they exceed it. Each path's slack is shared by the length that it has in each part.
    pub fn split(&self, parts: &[impl Gates], library: &Arc<Library>) -> Vec<Self> {
        let (layers, mut bounds) = (Layers::new(library), vec![Self::default(); parts.len()]);
        let mut pass = |reach: &mut Reach, part, gate: &Gate, end: fn(&mut Margin) -> &mut u32| {
            let (bound, mut longest): (&mut Self, _) = (&mut bounds[part], 0);
            for &wire in gate.wires() {
                let outer = || (*end(&mut self.margin(wire)), None);
                let (length, last) = reach.entry(wire).or_insert_with(outer);
                if last.replace(part) != Some(part) {
                    *end(bound.wires.entry(wire).or_default()) = *length;
                }
                longest = longest.max(*length);
            }
            if gate.arity() == 2 {
                let reached = (longest + layers.of(&gate.op, 2), Some(part));
                reach.extend(gate.wires.map(|wire| (wire, reached)));
            }
        };
        let (mut heads, mut tails) = (Reach::default(), Reach::default());
        for (place, part) in parts.iter().enumerate() {
            part.each_gate(|gate| pass(&mut heads, place, gate, |it| &mut it.before));
        }
        for (place, part) in parts.iter().enumerate().rev() {
            for slice in part.slices().rev() {
                for gate in slice.iter().rev() {
                    pass(&mut tails, place, gate, |it| &mut it.after);
                }
            }
        }
        let lengths = (heads.iter()).map(|(&wire, (head, _))| head + self.margin(wire).after);
        let limit = lengths.fold(self.limit, u32::max);
        let mut earlier = FxHashMap::default();
        for bound in &mut bounds {
            bound.limit = limit;
            for (wire, Margin { before, after }) in &mut bound.wires {
                if let Some(rest) = earlier.insert(*wire, after) {
                    *before = share(limit, *before, *rest);
                    *rest = limit - *before;
                }
            }
        }
        bounds
    }

    /// Whether `circuit` keeps to it.
    pub fn holds_for(&self, circuit: &impl Gates, library: &Arc<Library>) -> bool {
        self.split(&[circuit], library)[0].limit == self.limit
    }

    /// The bound of this part together with the `next`.
    pub fn joined(mut self, next: &Self) -> Self {
        for (&wire, margin) in &next.wires {
            self.wires.entry(wire).or_insert(*margin).after = margin.after;
        }
        self
    }

    /// Appends its one encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.limit.into());
        for margins in [&self.wires, &self.fences] {
            put_varint(out, margins.len() as u64);
            let numbers = (margins.iter()).flat_map(|(&key, it)| [key, it.before, it.after]);
            numbers.for_each(|number| put_varint(out, number.into()));
        }
    }

    /// Reads what [`DepthBound::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let layers = |reader: &mut Reader| reader.u32().map(|it| it.min(Self::MAX_LIMIT));
        let margins = |reader: &mut Reader| {
            let entries = (0..reader.count(reader.rest().len())?).map(|_| {
                let (key, before, after) = (reader.u32()?, layers(reader)?, layers(reader)?);
                Ok((key, Margin { before, after }))
            });
            entries.collect::<Result<_, DecodeError>>()
        };
        Ok(Self {
            limit: layers(reader)?,
            wires: margins(reader)?,
            fences: margins(reader)?,
        })
    }
}

/// How much of `whole` has passed at a point with so many layers `before` and `after` it. Along any path it
/// grows by at least one for each layer, if no path is longer than `whole`.
fn share(whole: u32, before: u32, after: u32) -> u32 {
    let [whole, before, after] = [whole, before, after].map(u64::from);
    (whole * before / (before + after).max(1)) as u32
}
