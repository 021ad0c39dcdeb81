//! Batches of records, and their compact encoding.
//!
//! An encoded batch is a version byte and then records to the end, each after a tag byte. An ID is
//! spelled out once, after a zero; later it is a varint that counts back through the IDs so far.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use regraft_circuit::codec::{DecodeError, Reader, put_bytes, put_signed, put_varint};
use regraft_circuit::{Circuit, Cost};
use regraft_diff::{
    Diff, DiffId, GateId, MAX_PLACEHOLDERS, MAX_REWRITE_GATES, MAX_SELECTION_DIFFS, Placed,
    Rewrite, RewriteId, Selection, SelectionId,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Record, Root, Wire};

/// The [weight](Record::weight) at which records are split into another batch.
pub const BATCH_WEIGHT: usize = 1 << 20;

/// The weight past which a batch is refused. It leaves room for the largest single record.
pub const MAX_BATCH_WEIGHT: usize = 96 << 20;

const TOO_HEAVY: DecodeError = DecodeError::Invalid("a batch over its limit of 96 MiB");

const VERSION: u8 = 1;

const BLOB: u8 = 0;
const ROOT: u8 = 1;
const REWRITE: u8 = 2;
const DIFF: u8 = 3;
const SELECTION: u8 = 4;
const NOTE: u8 = 5;
const LIBRARY: u8 = 6;

/// Records that are sent and acknowledged together. Any order works; parents first is fastest.
#[derive(Debug, Clone, Default)]
pub struct Batch {
    /// The records.
    pub records: Vec<Record>,
}

impl From<Record> for Batch {
    fn from(record: Record) -> Self {
        Self {
            records: vec![record],
        }
    }
}

impl Batch {
    /// Cuts `records` into batches of about [`BATCH_WEIGHT`], in order.
    pub fn split(records: impl IntoIterator<Item = Record>) -> Vec<Self> {
        let mut batches: Vec<Self> = Vec::new();
        let mut weight = BATCH_WEIGHT;
        for record in records {
            if weight >= BATCH_WEIGHT {
                batches.push(Self::default());
                weight = 0;
            }
            weight += record.weight();
            batches
                .last_mut()
                .expect("one was just pushed")
                .records
                .push(record);
        }
        batches
    }

    /// Batches that hold `diffs`, with each rewrite before its first use unless the group is
    /// `known` to hold it.
    pub fn of_diffs<'a>(
        diffs: impl IntoIterator<Item = &'a Placed>,
        known: impl Fn(RewriteId) -> bool,
    ) -> Vec<Self> {
        let mut sent = HashSet::default();
        Self::split(diffs.into_iter().flat_map(|placed| {
            let id = placed.diff.rewrite;
            let rewrite = (sent.insert(id) && !known(id)).then(|| placed.rewrite.clone());
            rewrite
                .map(Record::Rewrite)
                .into_iter()
                .chain([Record::Diff(placed.diff.clone())])
        }))
    }

    /// The sum of the records' weights.
    pub fn weight(&self) -> usize {
        self.records.iter().map(Record::weight).sum()
    }

    /// Whether the batch takes the selections' lane, which a flood of diffs cannot fill.
    pub fn is_urgent(&self) -> bool {
        let urgent = |record: &Record| matches!(record, Record::Selection(_) | Record::Note(_));
        self.records.iter().all(urgent)
    }

    /// The batch's bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut writer = BatchWriter::default();
        self.records.iter().for_each(|record| writer.push(record));
        writer.bytes
    }

    /// Reads what [`Batch::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (batch, outcome) = Self::decode_prefix(bytes);
        outcome.map(|()| batch)
    }

    /// The records before the first that cannot be read, and what is wrong with that one.
    pub(crate) fn decode_prefix(bytes: &[u8]) -> (Self, Result<(), DecodeError>) {
        let mut reader = BatchReader {
            reader: Reader::new(bytes),
            ids: Vec::new(),
        };
        let mut records = Vec::new();
        let outcome = reader.records(&mut records);
        (Self { records }, outcome)
    }

    /// Fails unless [`Batch::decode`] would read all that [`Batch::encode`] writes. A batch that was
    /// made in this process has never met the decoder's limits.
    pub(crate) fn check_limits(&self) -> Result<(), DecodeError> {
        if self.weight() > MAX_BATCH_WEIGHT {
            return Err(TOO_HEAVY);
        }
        self.records.iter().try_for_each(|record| {
            let fits = match record {
                // Its sizes were checked when it was made, which leaves its gates and their angles.
                Record::Rewrite(rewrite) => {
                    let mut sides = Reader::new(rewrite.encoded_sides());
                    Circuit::decode(&mut sides)?;
                    Circuit::decode(&mut sides)?;
                    true
                }
                Record::Diff(diff) => {
                    diff.consumed.len() <= MAX_REWRITE_GATES
                        && diff.placeholders.len() <= MAX_PLACEHOLDERS
                }
                Record::Selection(selection) => {
                    selection.added.len().max(selection.removed.len()) <= MAX_SELECTION_DIFFS
                }
                Record::Blob(_) | Record::Root(_) | Record::Note(_) | Record::Library(_) => true,
            };
            fits.then_some(())
                .ok_or(DecodeError::Invalid("a list over its limit"))
        })
    }
}

impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encode())
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = serde_bytes::ByteBuf::deserialize(deserializer)?;
        Self::decode(&bytes).map_err(serde::de::Error::custom)
    }
}

/// Encodes a batch one record at a time.
pub(crate) struct BatchWriter {
    pub bytes: Vec<u8>,
    ids: HashMap<[u8; 16], usize>,
}

impl Default for BatchWriter {
    fn default() -> Self {
        Self {
            bytes: vec![VERSION],
            ids: HashMap::default(),
        }
    }
}

impl BatchWriter {
    pub fn push(&mut self, record: &Record) {
        match record {
            Record::Blob(bytes) => self.opaque(BLOB, bytes),
            Record::Root(root) => self.opaque(ROOT, &root.to_bytes()),
            Record::Note(bytes) => self.opaque(NOTE, bytes),
            Record::Library(bytes) => self.opaque(LIBRARY, bytes),
            Record::Rewrite(rewrite) => {
                self.bytes.push(REWRITE);
                rewrite.encode(&mut self.bytes);
            }
            Record::Diff(diff) => self.diff(diff),
            Record::Selection(selection) => self.selection(selection),
        }
    }

    fn opaque(&mut self, tag: u8, bytes: &[u8]) {
        self.bytes.push(tag);
        put_bytes(&mut self.bytes, bytes);
    }

    fn id(&mut self, id: [u8; 16]) {
        let next = self.ids.len();
        let place = *self.ids.entry(id).or_insert(next);
        put_varint(&mut self.bytes, (next - place) as u64);
        if place == next {
            self.bytes.extend_from_slice(&id);
        }
    }

    /// Each gate is the step from the last one's index, and then its maker if that changes.
    fn diff(&mut self, diff: &Diff) {
        self.bytes.push(DIFF);
        self.id(diff.rewrite.0);
        put_varint(&mut self.bytes, diff.consumed.len() as u64);
        put_varint(&mut self.bytes, diff.placeholders.len() as u64);
        let (mut maker, mut index) = (None, 0);
        for gate in diff.spent() {
            let changes = maker.replace(gate.diff) != Some(gate.diff);
            let step = i64::from(gate.index) - if changes { 0 } else { index };
            put_signed(&mut self.bytes, step << 1 | i64::from(changes));
            if changes {
                self.id(gate.diff.0);
            }
            index = i64::from(gate.index);
        }
    }

    fn selection(&mut self, selection: &Selection) {
        self.bytes
            .extend([SELECTION, u8::from(selection.parent.is_some())]);
        self.bytes
            .extend(selection.parent.iter().flat_map(|parent| parent.0));
        put_varint(&mut self.bytes, selection.number);
        put_signed(&mut self.bytes, selection.cost.two_qubit);
        put_signed(&mut self.bytes, selection.cost.gates);
        for diffs in [&selection.removed, &selection.added] {
            put_varint(&mut self.bytes, diffs.len() as u64);
            diffs
                .iter()
                .for_each(|diff| self.bytes.extend_from_slice(&diff.0));
        }
    }
}

struct BatchReader<'a> {
    reader: Reader<'a>,
    ids: Vec<[u8; 16]>,
}

impl BatchReader<'_> {
    fn records(&mut self, records: &mut Vec<Record>) -> Result<(), DecodeError> {
        if self.reader.byte()? != VERSION {
            return Err(DecodeError::Invalid(
                "an unknown version of the batch format",
            ));
        }
        let mut weight = 0;
        while !self.reader.is_empty() {
            let record = self.record()?;
            weight += record.weight();
            if weight > MAX_BATCH_WEIGHT {
                return Err(TOO_HEAVY);
            }
            records.push(record);
        }
        Ok(())
    }

    fn record(&mut self) -> Result<Record, DecodeError> {
        Ok(match self.reader.byte()? {
            BLOB => Record::Blob(self.reader.bytes()?.to_vec()),
            ROOT => Record::Root(Box::new(Root::from_bytes(self.reader.bytes()?)?)),
            NOTE => Record::Note(self.reader.bytes()?.to_vec()),
            LIBRARY => Record::Library(self.reader.bytes()?.into()),
            REWRITE => Record::Rewrite(Arc::new(Rewrite::decode(&mut self.reader)?)),
            DIFF => Record::Diff(self.diff()?),
            SELECTION => self.selection()?.into(),
            _ => return Err(DecodeError::Invalid("an unknown kind of record")),
        })
    }

    fn id(&mut self) -> Result<[u8; 16], DecodeError> {
        let back = self.reader.u32()? as usize;
        if back == 0 {
            self.ids.push(self.reader.array()?);
        }
        let place = self.ids.len().checked_sub(back.max(1));
        Ok(self.ids[place.ok_or(DecodeError::Invalid("a reference to no ID"))?])
    }

    fn diff(&mut self) -> Result<Diff, DecodeError> {
        let rewrite = RewriteId(self.id()?);
        let consumed = self.reader.count(MAX_REWRITE_GATES)?;
        let placeholders = self.reader.count(MAX_PLACEHOLDERS)?;
        let mut last = None;
        Ok(Diff {
            rewrite,
            consumed: self.gates(consumed, &mut last)?,
            placeholders: self.gates(placeholders, &mut last)?,
        })
    }

    fn gates(
        &mut self,
        count: usize,
        last: &mut Option<GateId>,
    ) -> Result<Vec<GateId>, DecodeError> {
        let mut gates = Vec::with_capacity(count);
        for _ in 0..count {
            let code = self.reader.signed()?;
            let from = if code & 1 == 1 {
                GateId {
                    diff: DiffId(self.id()?),
                    index: 0,
                }
            } else {
                last.ok_or(DecodeError::Invalid("a gate with no maker"))?
            };
            let index = u32::try_from(i64::from(from.index) + (code >> 1))
                .map_err(|_| DecodeError::Invalid("a gate's index out of range"))?;
            gates.push(*last.insert(GateId { index, ..from }));
        }
        Ok(gates)
    }

    fn selection(&mut self) -> Result<Selection, DecodeError> {
        let parent = match self.reader.byte()? {
            0 => None,
            1 => Some(SelectionId(self.reader.array()?)),
            _ => return Err(DecodeError::Invalid("a selection's parent")),
        };
        let number = self.reader.varint()?;
        let cost = Cost {
            two_qubit: self.reader.signed()?,
            gates: self.reader.signed()?,
        };
        Ok(Selection {
            parent,
            number,
            cost,
            removed: self.diff_ids()?,
            added: self.diff_ids()?,
        })
    }

    fn diff_ids(&mut self) -> Result<Vec<DiffId>, DecodeError> {
        let count = self.reader.count(MAX_SELECTION_DIFFS)?;
        (0..count)
            .map(|_| self.reader.array().map(DiffId))
            .collect()
    }
}
