//! Snapshots of a selection's graph, and the tiles of it that workers search.

use regraft_circuit::Circuit;
use regraft_circuit::codec::{DecodeError, Reader, put_varint};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::depth::DepthBound;
use crate::id::{DiffId, GateId};

/// The room that is reserved for the encoding of each gate with its ID.
const USUAL_BYTES_A_GATE: usize = 8;

/// The fold of some saved diffs: their net effect, with every gate keeping its ID, so that later
/// diffs can build on it without the history.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    /// The live gates, placeholders and fences in time order, on the root's wire numbers.
    pub circuit: Circuit,
    /// The ID of each gate of `circuit`.
    pub ids: Vec<GateId>,
}

/// A part of the best graph. It is convex, or else carries fences that stand for the paths which
/// leave it and come back. Those fences have no ID, and join a wire after the circuit's last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tile {
    /// The gates.
    pub gates: Snapshot,
    /// How deep they may become, if there is a bound.
    pub depth: Option<DepthBound>,
}

impl From<Snapshot> for Tile {
    fn from(gates: Snapshot) -> Self {
        Self { gates, depth: None }
    }
}

impl Snapshot {
    /// The graph of the empty selection.
    pub fn of_root(circuit: Circuit, root: DiffId) -> Self {
        let ids = (0..circuit.gates.len() as u32).map(|index| GateId { diff: root, index });
        Self {
            ids: ids.collect(),
            circuit,
        }
    }

    /// Writes each diff's ID once, at its first use. Later gates name it by how many diffs have been
    /// new since, or not at all if the gate before is of the same diff.
    fn encode(&self, out: &mut Vec<u8>) {
        out.reserve(USUAL_BYTES_A_GATE * self.ids.len());
        self.circuit.encode(out);
        let mut known = FxHashMap::with_capacity_and_hasher(self.ids.len() / 4, FxBuildHasher);
        let mut last = None;
        for id in &self.ids {
            let changes = last.replace(id.diff) != Some(id.diff);
            put_varint(out, u64::from(id.index) << 1 | u64::from(changes));
            if changes {
                let count = known.len();
                let place = *known.entry(id.diff).or_insert(count);
                put_varint(out, (count - place) as u64);
                if place == count {
                    out.extend_from_slice(&id.diff.0);
                }
            }
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        const UNKNOWN: DecodeError = DecodeError::Invalid("a gate names an unknown diff");
        let circuit = Circuit::decode(reader)?;
        let (mut known, mut last) = (Vec::new(), None);
        let mut ids = Vec::with_capacity(circuit.gates.len());
        for _ in &circuit.gates {
            let head = reader.varint()?;
            if head & 1 == 1 {
                let place = known.len().checked_sub(reader.u32()? as usize);
                let place = place.ok_or(UNKNOWN)?;
                if place == known.len() {
                    known.push(DiffId(reader.array()?));
                }
                last = Some(known[place]);
            }
            ids.push(GateId {
                diff: last.ok_or(UNKNOWN)?,
                index: u32::try_from(head >> 1)
                    .map_err(|_| DecodeError::Invalid("a gate's index is over 32 bits"))?,
            });
        }
        Ok(Self { circuit, ids })
    }
}

impl Serialize for Tile {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        self.gates.encode(&mut bytes);
        self.depth.iter().for_each(|it| it.encode(&mut bytes));
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for Tile {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut reader = Reader::new(<&[u8]>::deserialize(deserializer)?);
        let gates = Snapshot::decode(&mut reader).map_err(D::Error::custom)?;
        let depth = (!reader.is_empty()).then(|| DepthBound::decode(&mut reader));
        let depth = depth.transpose().map_err(D::Error::custom)?;
        reader
            .finish()
            .map(|()| Self { gates, depth })
            .map_err(D::Error::custom)
    }
}
