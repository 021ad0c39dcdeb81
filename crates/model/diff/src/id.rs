//! Content IDs: the first 128 bits of a BLAKE3 hash over our own canonical bytes.

use regraft_circuit::{Gates, encode_in_pieces};
use regraft_rules::LibraryId;
use serde::{Deserialize, Serialize};

/// Hashes `bytes` as a thing of the kind `tag`, so that things of two kinds never share an ID.
pub fn content_hash(tag: u8, bytes: &[u8]) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[tag]).update(bytes);
    shorten(hasher.finalize())
}

/// The ID that a whole hash gives.
pub(crate) fn shorten(hash: blake3::Hash) -> [u8; 16] {
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

macro_rules! content_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub struct $name(pub [u8; 16]);

        impl std::hash::Hash for $name {
            fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
                // The bytes are already uniform, so half of them are enough for a table.
                state.write_u64(u128::from_le_bytes(self.0) as u64);
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(&self.0[..4]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}

content_id! {
    /// Names a diff, or a root, by its effect and the gates that it consumes.
    DiffId
}
content_id! {
    /// Names a rewrite by its two circuits. Its proof is no part of the name.
    RewriteId
}
content_id! {
    /// Names a selection by its change and, through its parent, by all earlier changes.
    SelectionId
}

/// Names a gate for ever: the diff that made it, and its place among that diff's gates.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GateId {
    /// The diff, or the root, that made the gate.
    pub diff: DiffId,
    /// The gate's place in [`crate::Rewrite::made`], or in the root circuit.
    pub index: u32,
}

/// Works out a [`root_id`] from the pieces of a circuit's encoding.
pub struct RootHasher(blake3::Hasher);

impl RootHasher {
    /// For a circuit in the gates of `library`.
    pub fn new(library: LibraryId) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"C").update(&library.0);
        Self(hasher)
    }

    /// Takes the next piece.
    pub fn update(&mut self, piece: &[u8]) {
        self.0.update(piece);
    }

    /// The ID of the pieces so far.
    pub fn finish(&self) -> DiffId {
        DiffId(shorten(self.0.finalize()))
    }
}

/// The ID of the input circuit, which makes the first gates.
pub fn root_id(circuit: &impl Gates, library: LibraryId) -> DiffId {
    let (mut hasher, mut bytes) = (RootHasher::new(library), Vec::new());
    encode_in_pieces(circuit, &mut bytes, |bytes| {
        hasher.update(bytes);
        bytes.clear();
    });
    hasher.update(&bytes);
    hasher.finish()
}
