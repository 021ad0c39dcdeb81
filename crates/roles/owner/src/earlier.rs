//! Chooses, among the proofs of earlier jobs, those that an input may go on from.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{anyhow, ensure};
use regraft_carry::Sketch;
use regraft_circuit::Cost;
use regraft_circuit::codec::DecodeError;
use regraft_diff::DiffId;
use regraft_job::stored::Attachment;
use regraft_rules::LibraryId;
use regraft_store::Wire;
use serde::{Deserialize, Serialize};

use crate::carrying::{Claim, OUT_OF_TIME};
use crate::lowering::Lowered;
use crate::original::Original;
use crate::recipe::Recipe;

/// An input that shares less with each earlier one is new.
pub(crate) const LEAST_LIKENESS: f64 = 0.3;
/// So many proofs of equally like inputs are tried for an input with a new name.
const MOST_EQUALS: usize = 4;

/// Why a proof must not be hidden by one that is only more alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// An earlier run may have failed to carry it, perhaps to another name.
    LeftOver,
    /// It has the name of an input, and so may give way to that one's result.
    Current,
    /// Neither.
    Other,
}

/// An earlier proof. What it says of itself is only a hint.
pub trait Candidate {
    /// The name of its circuit, without an ending.
    fn stem(&self) -> &str;
    /// What it is to this job.
    fn role(&self) -> Role;
    /// Its library and its input, unless it is no proof.
    fn ids(&self) -> Option<(LibraryId, DiffId)>;
    /// The ID of that library's listed rules, which no lemma changes.
    fn listed(&self) -> Option<LibraryId>;
    /// Its length.
    fn bytes(&self) -> u64;
    /// Whether any search has gained on it.
    fn has_diffs(&self) -> bool;
    /// The sketch of its input before any layout, if it holds that. One with more than `most_gates` is not wanted.
    /// It fails for lack of memory.
    fn sketch(&self, most_gates: u64) -> anyhow::Result<Option<&Sketch>>;
}

/// A larger input could be like `original` only if nearly all of it were fences.
pub(crate) fn most_gates_like(original: &Original) -> u64 {
    (original.size as f64 / LEAST_LIKENESS.powi(3)) as u64
}

/// For each of some `roles`, where `None` is any, those of `proofs` whose input is most like `original`. Only carrying
/// tells which of equals has most gain. The longest with its library is the likeliest, and comes first.
fn likest<'a, T: Candidate, const N: usize>(
    original: &Original,
    (proofs, roles): (&'a [T], [Option<Role>; N]),
    is_wanted: impl Fn() -> bool,
) -> anyhow::Result<[Vec<&'a T>; N]> {
    // Sketches are of inputs as they were given, which says nothing of one that is placed anew.
    let given = if original.has_carried_layout() {
        original.unplaced()
    } else {
        original
    };
    let sketch = LazyCell::new(|| Sketch::of(&given.circuit()));
    let most_gates = most_gates_like(original);
    // Most jobs have one library, so the input is hashed once.
    let (mut hashes, mut lists) = (BTreeMap::new(), roles.map(|_| Vec::new()));
    for (role, equals) in roles.into_iter().zip(&mut lists) {
        let proofs = proofs
            .iter()
            .filter(|it| role.is_none_or(|role| it.role() == role));
        equals.extend(proofs.clone().filter(|proof| {
            proof.ids().is_some_and(|(library, input)| {
                input
                    == *hashes
                        .entry(library)
                        .or_insert_with(|| original.root_id_in(library))
            })
        }));
        let (is_exact, mut most) = (!equals.is_empty(), LEAST_LIKENESS);
        for proof in proofs.take_while(|_| !is_exact) {
            ensure!(is_wanted(), OUT_OF_TIME);
            let likeness = proof
                .sketch(most_gates)?
                .map_or(0.0, |it| it.likeness(&sketch));
            if likeness > most {
                (most, *equals) = (likeness, Vec::new());
            }
            equals.extend((likeness == most).then_some(proof));
        }
        let library = Some(original.checker.library().id());
        equals.sort_by_key(|it| Reverse((it.ids().map(|it| it.0) == library, it.bytes())));
    }
    Ok(lists)
}

/// Those of `proofs` that are most like `original`, which is called `stem`. It fails for lack of memory, or once it
/// `is_wanted` no more.
pub fn alike<'a, T: Candidate>(
    original: &Original,
    stem: &str,
    proofs: &'a [T],
    is_wanted: impl Fn() -> bool,
) -> anyhow::Result<Vec<&'a T>> {
    let roles = [Some(Role::LeftOver), Some(Role::Current), None];
    let choose = |equals: Vec<&'a T>| {
        // One will do beside that of its own name.
        let has_own = equals.iter().any(|it| it.stem() == stem);
        equals
            .into_iter()
            .take(if has_own { 1 } else { MOST_EQUALS })
    };
    let lists = likest(original, (proofs, roles), is_wanted)?;
    Ok(lists.into_iter().flat_map(choose).collect())
}

/// Each of `proofs` that has the name of one that is [`alike`]. Those of the input's own `stem` are tried however
/// unlike they look, since its result may replace them.
pub fn to_try<'a, T: Candidate>(alike: &[&T], stem: &str, proofs: &'a [T]) -> Vec<&'a T> {
    let stems = BTreeSet::from_iter(alike.iter().map(|it| it.stem()).chain([stem]));
    proofs
        .iter()
        .filter(|it| stems.contains(it.stem()))
        .collect()
}

/// The one of `proofs` whose layout the `lowered` input that is called `stem` may take. One with a layout was made with
/// its file's blocks kept.
pub fn for_layout<'a, T: Candidate>(
    (lowered, recipe): (&Lowered, &Recipe),
    stem: &str,
    proofs: &'a [T],
) -> anyhow::Result<Option<&'a T>> {
    if let Some(text) = (lowered.text_with_bodies.as_ref()).filter(|_| !proofs.is_empty())
        && let whole = lowered.without_bodies(text, recipe)?
        && let Some(proof) = likest_for_layout(&whole.input, stem, proofs)?
    {
        return Ok(Some(proof));
    }
    likest_for_layout(&lowered.input, stem, proofs)
}

/// A night with no time has a layout too, so one that has been searched comes first.
fn likest_for_layout<'a, T: Candidate>(
    input: &Original,
    stem: &str,
    proofs: &'a [T],
) -> anyhow::Result<Option<&'a T>> {
    let longest = |equals: Vec<&'a T>| {
        let name = equals
            .iter()
            .find(|it| it.stem() == stem)
            .or(equals.first())?
            .stem();
        let namesakes = proofs.iter().filter(|it| it.stem() == name);
        namesakes.max_by_key(|it| (it.has_diffs(), it.bytes()))
    };
    let lists = likest(input, (proofs, [Some(Role::LeftOver), None]), || true)?;
    Ok(lists
        .into_iter()
        .filter_map(longest)
        .max_by_key(|it| it.has_diffs()))
}

/// What to say if none is [`alike`] for `original`, which is called `stem`.
pub fn none_is_like(original: &Original, stem: &str) -> anyhow::Error {
    match original.is_layout_free {
        true => anyhow!(
            "no proof there starts from a circuit like {stem}.qasm as --layout free has now placed it, in the \
             same library's gates; no earlier layout fits it, or the new one is cheaper"
        ),
        false => anyhow!("no input like {stem}.qasm was found there, in the same library's gates"),
    }
}

/// What an owner has found of the [`EarlierProofs`] for its input. Its client goes by this when it replaces a pair.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Claims {
    /// Whether it has compared its input with all of them, so that no other has anything for it.
    pub is_matched: bool,
    /// For each that it has tried, by the hash of its file.
    pub by_hash: Vec<([u8; 32], Claim)>,
}

/// What the diffs of a stored result remove. A [`Claim`] is met by as much.
#[derive(Serialize, Deserialize)]
pub struct Gain(pub Cost);

impl Wire for Gain {}

/// What [`alike`] needs of a proof, in under a KiB.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    library: [u8; 16],
    listed: Option<[u8; 16]>,
    input: [u8; 16],
    sketch: Option<Sketch>,
}

/// A proof in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierProof {
    /// The name of its circuit, without an ending.
    pub stem: String,
    /// What it is to this job.
    pub role: Role,
    /// Whether any search may have gained on it.
    pub has_diffs: bool,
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
            listed: Some(original.checker.library().listed_id().0),
            input: original.root_id().0,
            sketch: (!original.is_huge() && !original.is_piece)
                .then(|| Sketch::of(&original.unplaced().circuit())),
        }
    }

    /// That of a proof with these IDs, whose input has this `sketch`.
    pub fn new(
        (LibraryId(library), DiffId(input)): (LibraryId, DiffId),
        listed: Option<LibraryId>,
        sketch: Option<Sketch>,
    ) -> Self {
        Self {
            library,
            listed: listed.map(|it| it.0),
            input,
            sketch,
        }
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
    fn stem(&self) -> &str {
        &self.stem
    }

    fn role(&self) -> Role {
        self.role
    }

    fn bytes(&self) -> u64 {
        self.proof.file.bytes
    }

    fn has_diffs(&self) -> bool {
        self.has_diffs
    }

    fn ids(&self) -> Option<(LibraryId, DiffId)> {
        Some((
            LibraryId(self.fingerprint.library),
            DiffId(self.fingerprint.input),
        ))
    }

    fn listed(&self) -> Option<LibraryId> {
        self.fingerprint.listed.map(LibraryId)
    }

    fn sketch(&self, _: u64) -> anyhow::Result<Option<&Sketch>> {
        Ok(self.fingerprint.sketch.as_ref())
    }
}
