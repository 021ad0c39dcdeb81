//! The input of a group, and how it is cut into records.

use std::sync::{Arc, Mutex};

use regraft_circuit::codec::{DecodeError, Reader};
use regraft_circuit::{Circuit, Coupling};
use regraft_diff::{DepthBound, content_hash};
use regraft_rules::{Library, LibraryId};
use serde::{Deserialize, Serialize};

use crate::{Batch, BlobId, GroupId, MAX_BLOB_BYTES, Record, Wire};

/// The record from which all of a group's diffs descend. Each part is a list of blobs to be joined.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// Random bytes that give each submission of one circuit a group of its own.
    pub salt: [u8; 16],
    /// The bytes of the rule library's ID.
    pub library: [u8; 16],
    /// The library's text, compressed. [`Libraries::checker`](crate::Libraries::checker) reads it.
    pub library_text: Vec<BlobId>,
    /// The encoded circuit.
    pub circuit: Vec<BlobId>,
    /// What a client needs to write the circuit out again. It means nothing to the store.
    pub frame: Vec<BlobId>,
    /// The encoded pairs of qubits that gates may use, or nothing if any pair will do. With a bound on depth
    /// there is always a list of pairs, then a byte that says whether it counts, and then the bound.
    pub coupling: Vec<BlobId>,
}

impl Root {
    /// The only group that accepts this root.
    pub fn group(&self) -> GroupId {
        GroupId(content_hash(b'G', &self.to_bytes()))
    }

    /// Every blob that the root names.
    pub fn blobs(&self) -> impl Iterator<Item = BlobId> + '_ {
        [
            &self.library_text,
            &self.circuit,
            &self.frame,
            &self.coupling,
        ]
        .into_iter()
        .flatten()
        .copied()
    }

    /// Decodes the joined blobs of [`Root::circuit`].
    pub fn decode_circuit(bytes: &[u8]) -> Result<Circuit, DecodeError> {
        let mut reader = Reader::new(bytes);
        let circuit = Circuit::decode(&mut reader)?;
        reader.finish().map(|()| circuit)
    }

    /// How many gates that circuit says it has. Each takes two bytes at least.
    pub(crate) fn count_gates(bytes: &[u8]) -> Result<usize, DecodeError> {
        let mut reader = Reader::new(bytes);
        reader.u32()?;
        reader.count(bytes.len() / 2)
    }

    /// Decodes the joined blobs of [`Root::coupling`].
    pub fn decode_coupling(bytes: &[u8]) -> Result<Option<Coupling>, DecodeError> {
        Ok(Self::decode_bounds(bytes)?.0)
    }

    /// The same, with the bound on depth.
    pub fn decode_bounds(
        bytes: &[u8],
    ) -> Result<(Option<Coupling>, Option<DepthBound>), DecodeError> {
        let mut reader = Reader::new(bytes);
        let coupling = (!bytes.is_empty())
            .then(|| Coupling::decode(&mut reader))
            .transpose()?;
        if reader.is_empty() {
            return Ok((coupling, None));
        }
        let (has_pairs, depth) = (reader.byte()? != 0, DepthBound::decode(&mut reader)?);
        reader.finish()?;
        Ok((coupling.filter(|_| has_pairs), Some(depth)))
    }
}

/// What a client hands in for one circuit.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    /// The rules that diffs may use.
    pub library: &'a Library,
    /// The circuit, in the library's gate set.
    pub circuit: &'a Circuit,
    /// See [`Root::frame`].
    pub frame: &'a [u8],
    /// The pairs of qubits that new gates may use.
    pub coupling: Option<&'a Coupling>,
}

impl Input<'_> {
    /// The group's name, and the batches to save in it. The last ends with the library and the root.
    /// `salt` must be fresh.
    pub fn pack(self, salt: [u8; 16]) -> (GroupId, Vec<Batch>) {
        self.pack_within(None, salt)
    }

    /// The same, for a group whose extractors are to keep to a bound on `depth`.
    pub fn pack_within(self, depth: Option<&DepthBound>, salt: [u8; 16]) -> (GroupId, Vec<Batch>) {
        let mut records = Vec::new();
        let mut chunk = |bytes: &[u8]| -> Vec<BlobId> {
            records.extend(
                bytes
                    .chunks(MAX_BLOB_BYTES)
                    .map(|blob| Record::Blob(blob.to_vec())),
            );
            bytes.chunks(MAX_BLOB_BYTES).map(BlobId::of).collect()
        };
        let (mut circuit, mut coupling) = (Vec::new(), Vec::new());
        self.circuit.encode(&mut circuit);
        if let Some(pairs) = self.coupling.or(depth.and(Some(&Coupling::default()))) {
            pairs.encode(&mut coupling);
        }
        if let Some(depth) = depth {
            coupling.push(self.coupling.is_some().into());
            depth.encode(&mut coupling);
        }
        let library = packed(self.library);
        let root = Root {
            salt,
            library: self.library.id().0,
            library_text: library.iter().map(|(id, _)| *id).collect(),
            circuit: chunk(&circuit),
            frame: chunk(self.frame),
            coupling: chunk(&coupling),
        };
        let group = root.group();
        let mut batches = Batch::split(records);
        let last = batches.last_mut().expect("a circuit takes some bytes");
        let library = library.into_iter().map(|(_, blob)| Record::Library(blob));
        last.records
            .extend(library.chain([Record::Root(Box::new(root))]));
        (group, batches)
    }
}

type Blobs = Vec<(BlobId, Arc<[u8]>)>;

/// The blobs of a library's compressed text. A batch has one library, so the last is remembered.
pub(crate) fn packed(library: &Library) -> Blobs {
    static LAST: Mutex<Option<(LibraryId, Blobs)>> = Mutex::new(None);

    let mut last = LAST.lock().expect("no holder panics");
    last.take_if(|(id, _)| *id != library.id());
    let (_, blobs) = last.get_or_insert_with(|| {
        let blobs = library.compressed_text().chunks(MAX_BLOB_BYTES);
        let blobs = blobs.map(|blob| (BlobId::of(blob), blob.into()));
        (library.id(), blobs.collect())
    });
    blobs.clone()
}
