//! Files as blobs, and the manifests that list them. All of it is stored, so fields keep their order, and
//! a new format gets a new variant of [`Manifest`].

use std::collections::BTreeMap;

use regraft_circuit::codec::DecodeError;
use regraft_store::{BlobId, GroupId, MAX_BLOB_BYTES, Wire};
use serde::{Deserialize, Serialize};

/// A piece that does not compress still fits into a blob.
pub(super) const PIECE_BYTES: usize = MAX_BLOB_BYTES - (16 << 10);
/// Packs OpenQASM about fivefold, at some 400 MB/s.
const COMPRESSION_LEVEL: i32 = 1;

/// The names of attachments. A reader ignores any that it does not know.
pub mod attachment {
    /// Of an input: the compressed text of a library that is not built in.
    pub const LIBRARY: &str = "library";
    /// Of an input: a [file of rewrites](crate::learned) to start from.
    pub const REWRITES: &str = "rewrites";
    /// Of an input: a proof to go on from, if it is of that very input.
    pub const RESUME: &str = "resume";
    /// Of an input: a list of earlier proofs, to go on from the one that has most for it.
    pub const EARLIER: &str = "earlier";
    /// Of an input: what `--from` named, so that a repeated submission can be compared.
    pub const FROM: &str = "from";
    /// Of a result: what its rewrites have [earned](crate::learned::Earnings).
    pub const EARNINGS: &str = "earnings";
    /// Of a result: the layouts that its owner chose, if its proof shows only one of two.
    pub const LAYOUT: &str = "layout";
    /// Of a result: what tells a later job whether an input is like its own.
    pub const FINGERPRINT: &str = "fingerprint";
    /// Of a result: what its diffs remove, in the search's gates.
    pub const GAIN: &str = "gain";
    /// Of a result whose circuit is held whole: its input's gates in memory, fences included, as a little-endian `u64`.
    pub const SIZE: &str = "size";
}

/// A file: its pieces in order, each one zstd frame in one blob.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// Its length.
    pub bytes: u64,
    /// The BLAKE3 hash of its content.
    pub hash: [u8; 32],
    pub(super) pieces: Vec<BlobId>,
}

impl File {
    pub(super) fn pack(piece: &[u8]) -> std::io::Result<Vec<u8>> {
        zstd::bulk::compress(piece, COMPRESSION_LEVEL)
    }

    /// The piece in one blob.
    pub fn unpack(blob: &[u8]) -> std::io::Result<Vec<u8>> {
        // So much is allocated, and most pieces are small.
        let stated = zstd::zstd_safe::get_frame_content_size(blob).ok().flatten();
        let bytes = stated.map_or(PIECE_BYTES, |it| it.min(PIECE_BYTES as u64) as usize);
        zstd::bulk::decompress(blob, bytes)
    }
}

/// A further file of an input or a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// The group that has it, if that is not the manifest's. It may be gone, so no check may need it.
    pub elsewhere: Option<GroupId>,
    /// The file.
    pub file: File,
}

impl From<File> for Attachment {
    fn from(file: File) -> Self {
        let elsewhere = None;
        Self { elsewhere, file }
    }
}

/// By their [names](attachment).
pub type Attachments = BTreeMap<String, Attachment>;

/// All that an owner is given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputManifest {
    /// The file name of its result.
    pub name: String,
    /// Its path as the user gave it, for messages.
    pub path: String,
    /// The OpenQASM file, byte for byte.
    pub text: File,
    /// The encoded choices for this circuit.
    pub recipe: Vec<u8>,
    /// Further files.
    pub attachments: Attachments,
}

/// One result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultManifest {
    /// The manifest of its input, in the same group.
    pub input: BlobId,
    /// The OpenQASM file.
    pub circuit: File,
    /// The proof file.
    pub proof: File,
    /// Its part of the report, as JSON.
    pub report: File,
    /// Further files.
    pub attachments: Attachments,
}

#[derive(Serialize, Deserialize)]
enum Manifest {
    Input(InputManifest),
    Result(ResultManifest),
}

impl Wire for Manifest {}

const OTHER_KIND: DecodeError = DecodeError::Invalid("another kind of manifest");

impl InputManifest {
    /// Its blob.
    pub fn encode(&self) -> Vec<u8> {
        Manifest::Input(self.clone()).to_bytes()
    }

    /// Reads its blob.
    pub fn decode(blob: &[u8]) -> Result<Self, DecodeError> {
        match Manifest::from_bytes(blob)? {
            Manifest::Input(it) => Ok(it),
            Manifest::Result(_) => Err(OTHER_KIND),
        }
    }
}

impl ResultManifest {
    /// Its blob.
    pub fn encode(&self) -> Vec<u8> {
        Manifest::Result(self.clone()).to_bytes()
    }

    /// Reads its blob.
    pub fn decode(blob: &[u8]) -> Result<Self, DecodeError> {
        match Manifest::from_bytes(blob)? {
            Manifest::Result(it) => Ok(it),
            Manifest::Input(_) => Err(OTHER_KIND),
        }
    }
}
