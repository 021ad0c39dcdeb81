//! A run of gates, as a list or in a few bytes each. The bytes never leave the process.

use std::borrow::Cow;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::blob::Blob;
use crate::codec::{DecodeError, Reader, put_signed, put_varint};
use crate::limits::LONG_ANGLE_BYTES;
use crate::{Angle, Circuit, Gate, Kind, NO_WIRE, Op};

/// How a gate's angle is given: it is zero; its encoding follows; it is the next long one; or its place
/// follows, among the slice's earlier angles that are no whole turns.
const ZERO: u64 = 0;
const ENCODED: u64 = 1;
const LONG: u64 = 2;
const REPEATED: u64 = 3;
const TWO_WIRES: u64 = 4;
const KIND_SHIFT: u32 = 3;

/// A run of gates. A clone shares them.
#[derive(Clone)]
pub enum Slice {
    /// As a list.
    Listed(Arc<Circuit>),
    /// In a few bytes each.
    Packed(Arc<Packed>),
}

/// The bytes of a packed slice.
pub struct Packed {
    size: usize,
    has_fences: bool,
    bytes: Blob,
    /// The angles that are too long to copy, or to decode. They stay shared with other slices.
    long_angles: Vec<Angle>,
}

impl Slice {
    /// The most gates in a packed slice.
    pub const MAX_GATES: usize = 1 << 16;

    /// Their wires need not be in any range.
    pub fn pack(gates: &[Gate]) -> Vec<Slice> {
        let pack = |gates| Slice::Packed(Arc::new(Packed::new(gates)));
        gates.par_chunks(Self::MAX_GATES).map(pack).collect()
    }

    /// The number of gates.
    pub fn size(&self) -> usize {
        match self {
            Self::Listed(circuit) => circuit.gates.len(),
            Self::Packed(packed) => packed.size,
        }
    }

    /// False only if it has no fence.
    pub fn may_have_fences(&self) -> bool {
        !matches!(self, Self::Packed(packed) if !packed.has_fences)
    }

    /// Its gates, as a list.
    pub fn gates(&self) -> Cow<'_, [Gate]> {
        if let Self::Listed(circuit) = self {
            return Cow::Borrowed(&circuit.gates);
        }
        let mut gates = Vec::with_capacity(self.size());
        self.append_to(&mut gates);
        Cow::Owned(gates)
    }

    /// Appends them to `gates`.
    pub fn append_to(&self, gates: &mut Vec<Gate>) {
        match self {
            Self::Listed(circuit) => gates.extend_from_slice(&circuit.gates),
            Self::Packed(packed) => packed.unpack(gates).expect("it was packed here"),
        }
    }
}

impl Packed {
    fn new(gates: &[Gate]) -> Self {
        let (mut bytes, mut long_angles) = (Vec::with_capacity(6 * gates.len()), Vec::new());
        let (mut places, mut last) = (FxHashMap::<&Angle, u64>::default(), 0);
        for gate in gates {
            let (angle, next) = (&gate.op.angle, places.len() as u64);
            let (form, place) = match angle.as_turns() {
                Some(0) => (ZERO, 0),
                Some(_) => (ENCODED, 0),
                None => match places.entry(angle) {
                    Entry::Occupied(known) => (REPEATED, *known.get()),
                    Entry::Vacant(new) => {
                        let is_short =
                            angle.heap_bytes() <= LONG_ANGLE_BYTES && angle.is_within_limits();
                        (if is_short { ENCODED } else { LONG }, *new.insert(next))
                    }
                },
            };
            let flags = form + u64::from(gate.arity() == 2) * TWO_WIRES;
            put_varint(&mut bytes, u64::from(gate.op.kind.0) << KIND_SHIFT | flags);
            for &wire in gate.wires() {
                put_signed(
                    &mut bytes,
                    i64::from(wire) - std::mem::replace(&mut last, wire.into()),
                );
            }
            match form {
                ENCODED => angle.encode(&mut bytes),
                LONG => long_angles.push(angle.clone()),
                REPEATED => put_varint(&mut bytes, place),
                _ => {}
            }
        }
        Self {
            size: gates.len(),
            has_fences: gates.iter().any(|it| it.op.kind == Kind::FENCE),
            bytes: Blob::new(&bytes),
            long_angles,
        }
    }

    fn unpack(&self, gates: &mut Vec<Gate>) -> Result<(), DecodeError> {
        let bytes = self.bytes.read();
        let (mut reader, mut long_angles) = (Reader::new(&bytes), self.long_angles.iter());
        let (mut earlier, mut last) = (Vec::<Angle>::new(), 0);
        for _ in 0..self.size {
            let (head, mut wires) = (reader.varint()?, [NO_WIRE; 2]);
            for wire in &mut wires[..1 + usize::from(head & TWO_WIRES != 0)] {
                last += reader.signed()?;
                *wire = last as u32;
            }
            let angle = match head % TWO_WIRES {
                ZERO => Angle::ZERO,
                ENCODED => Angle::decode(&mut reader)?,
                LONG => long_angles.next().ok_or(DecodeError::Truncated)?.clone(),
                _ => earlier[reader.varint()? as usize].clone(),
            };
            if head % TWO_WIRES != REPEATED && angle.as_turns().is_none() {
                earlier.push(angle.clone());
            }
            let op = Op::new(Kind((head >> KIND_SHIFT) as u8), angle);
            gates.push(Gate { op, wires });
        }
        reader.finish()
    }
}
