//! Chooses, among the proofs of an earlier job, the one that an input goes on from.

use std::collections::BTreeMap;

use anyhow::Context;
use regraft_carry::Sketch;
use regraft_check::{ProofError, given_input_of, ids_of};
use regraft_circuit::codec::DecodeError;
use regraft_diff::{DiffId, root_id};
use regraft_job::stored::Attachment;
use regraft_rules::LibraryId;
use regraft_store::Wire;
use serde::{Deserialize, Serialize};

use crate::original::Original;

/// An input that shares less with each earlier one is new.
const LEAST_LIKENESS: f64 = 0.3;

/// An earlier proof. What it says of itself is only a hint.
pub trait Candidate {
    /// Its library and its input, unless it is no proof.
    fn ids(&self) -> Option<(LibraryId, DiffId)>;
    /// The sketch of its input before any layout, if it holds that.
    fn sketch(&self) -> Option<&Sketch>;
}

/// The one of `proofs` whose input is most like `original`. Of equals, the one that `is_namesake`. Work ends
/// soon after it `is_wanted` no more.
pub fn likest<'a, T: Candidate>(
    original: &Original,
    proofs: &'a [T],
    is_namesake: impl Fn(&T) -> bool,
    is_wanted: impl Fn() -> bool,
) -> Option<&'a T> {
    // Most jobs have one library, so the input is hashed once.
    let mut hashes = BTreeMap::new();
    let same = proofs.iter().filter(|proof| {
        proof.ids().is_some_and(|(library, input)| {
            let hash = || root_id(&original.circuit(), library);
            input == *hashes.entry(library).or_insert_with(hash)
        })
    });
    same.max_by_key(|it| is_namesake(it)).or_else(|| {
        // Sketches are of inputs as they were given, which says nothing of one that is placed anew.
        let original = match original.has_carried_layout() {
            true => original.given(),
            false => original,
        };
        let sketch = (!proofs.is_empty()).then(|| Sketch::of(&original.circuit()))?;
        let proofs = proofs.iter().take_while(|_| is_wanted());
        let rated = proofs.filter_map(|it| Some((it.sketch()?.likeness(&sketch), it)));
        let rated = rated.filter(|&(likeness, _)| likeness >= LEAST_LIKENESS);
        let best = rated.max_by_key(|&(likeness, it)| (likeness.to_bits(), is_namesake(it)));
        Some(best?.1)
    })
}

/// What to say if [`likest`] finds none for `original`, whose result has this `name`.
pub fn none_is_like(original: &Original, name: &str) -> String {
    match original.is_layout_free {
        true => format!(
            "no proof there starts from a circuit like {name} as --layout free has now placed it, in the \
             same library's gates; no earlier layout fits it, or the new one is cheaper"
        ),
        false => format!("no input like {name} was found there, in the same library's gates"),
    }
}

/// What [`likest`] needs of a proof, in under a KiB.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    library: [u8; 16],
    input: [u8; 16],
    sketch: Option<Sketch>,
}

/// A proof in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierProof {
    /// The file name of its result.
    pub name: String,
    /// What it is of.
    pub fingerprint: Fingerprint,
    /// Where it is.
    pub proof: Attachment,
}

/// What `--from` stands for on a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierProofs {
    /// The argument, for messages.
    pub source: String,
    /// In order of name.
    pub proofs: Vec<EarlierProof>,
}

/// It is stored, so a new format gets a new variant.
#[derive(Serialize, Deserialize)]
enum Stored {
    Fingerprint(Fingerprint),
    Proofs(EarlierProofs),
}

impl Wire for Stored {}

const OTHER_KIND: DecodeError = DecodeError::Invalid("another kind of attachment");

impl Fingerprint {
    /// That of any proof about `original`.
    pub fn of(original: &Original) -> Self {
        Self {
            library: original.checker.library().id().0,
            input: original.root_id().0,
            sketch: (!original.is_huge() && !original.is_piece)
                .then(|| Sketch::of(&original.given().circuit())),
        }
    }

    /// That of `proof`.
    pub fn of_proof(proof: &[u8]) -> anyhow::Result<Self> {
        let (LibraryId(library), DiffId(input)) = ids_of(proof).context(ProofError::NotAProof)?;
        let sketch = given_input_of(proof)?.as_ref().map(Sketch::of);
        Ok(Self {
            library,
            input,
            sketch,
        })
    }

    /// Its stored form.
    pub fn encode(self) -> Vec<u8> {
        Stored::Fingerprint(self).to_bytes()
    }

    /// Reads its stored form.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match Stored::from_bytes(bytes)? {
            Stored::Fingerprint(it) => Ok(it),
            Stored::Proofs(_) => Err(OTHER_KIND),
        }
    }
}

impl EarlierProofs {
    /// Its stored form.
    pub fn encode(self) -> Vec<u8> {
        Stored::Proofs(self).to_bytes()
    }

    /// Reads its stored form.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match Stored::from_bytes(bytes)? {
            Stored::Proofs(it) => Ok(it),
            Stored::Fingerprint(_) => Err(OTHER_KIND),
        }
    }
}

impl Candidate for EarlierProof {
    fn ids(&self) -> Option<(LibraryId, DiffId)> {
        Some((
            LibraryId(self.fingerprint.library),
            DiffId(self.fingerprint.input),
        ))
    }

    fn sketch(&self) -> Option<&Sketch> {
        self.fingerprint.sketch.as_ref()
    }
}
