//! Snapshots of a selection's graph, and the tiles of it that workers search.

use regraft_circuit::codec::{DecodeError, Reader, put_signed, put_varint};
use regraft_circuit::{Circuit, Cost};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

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

/// An unchosen diff that a worker may merge into its view of a tile, and build on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// The places, in the tile, of the gates that give way.
    pub replaces: Vec<u32>,
    /// What stands there once the diff is taken and what it evicts is undone.
    pub gates: Snapshot,
    /// The cost that the exchange removes: zero or less, or it would have been chosen.
    pub gain: Cost,
}

/// A part of the best graph. It is convex, or else carries fences that stand for the paths which
/// leave it and come back. Those fences have no ID, and join a wire after the circuit's last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tile {
    /// The gates.
    pub gates: Snapshot,
    /// The merge candidates that lie inside the tile.
    pub candidates: Vec<Candidate>,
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

impl Tile {
    fn encode(&self, out: &mut Vec<u8>) {
        self.gates.encode(out);
        put_varint(out, self.candidates.len() as u64);
        for candidate in &self.candidates {
            put_varint(out, candidate.replaces.len() as u64);
            for &place in &candidate.replaces {
                put_varint(out, u64::from(place));
            }
            candidate.gates.encode(out);
            put_signed(out, candidate.gain.two_qubit);
            put_signed(out, candidate.gain.gates);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let gates = Snapshot::decode(reader)?;
        let size = gates.ids.len();
        let mut candidates = Vec::new();
        for _ in 0..reader.count(u32::MAX as usize)? {
            let replaces: Vec<u32> = (0..reader.count(size)?)
                .map(|_| reader.u32())
                .collect::<Result<_, _>>()?;
            if replaces.iter().any(|&place| place as usize >= size) {
                return Err(DecodeError::Invalid("a candidate lies outside its tile"));
            }
            let gates = Snapshot::decode(reader)?;
            let gain = Cost {
                two_qubit: reader.signed()?,
                gates: reader.signed()?,
            };
            candidates.push(Candidate {
                replaces,
                gates,
                gain,
            });
        }
        Ok(Self { gates, candidates })
    }
}

impl Serialize for Tile {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for Tile {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut reader = Reader::new(<&[u8]>::deserialize(deserializer)?);
        let tile = Self::decode(&mut reader).map_err(D::Error::custom)?;
        reader.finish().map(|()| tile).map_err(D::Error::custom)
    }
}
