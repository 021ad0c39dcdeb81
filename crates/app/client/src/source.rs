//! One earlier proof, and what can be carried from it within the client's memory.

use std::fs::File;
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, anyhow, ensure};
use regraft_carry::Sketch;
use regraft_check::{Outline, given_input_of, ids_of, proof_count, proofs_in};
use regraft_circuit::FileBytes;
use regraft_diff::DiffId;
use regraft_owner::Original;
use regraft_owner::carrying::{self, BYTES_PER_GATE, Claim, OUT_OF_TIME, Weighed};
use regraft_owner::earlier::{Candidate, Role};
use regraft_rules::LibraryId;
use regraft_runtime::sync::Mutex;

use crate::headroom::Headroom;
use crate::stamp::Stamp;

/// Enough for the IDs at the start of a proof.
const HEAD_BYTES: u64 = 64;

/// A proof file as it was when it was found. It is never read once it has changed.
pub(crate) struct Source {
    pub path: PathBuf,
    /// The name of its circuit within its output folder, without an ending.
    pub stem: String,
    pub role: Role,
    pub stamp: Stamp,
    /// Its library and its input, unless it is no proof.
    pub ids: Option<(LibraryId, DiffId)>,
    headroom: Arc<Headroom>,
    /// Keeps the proof readable after a result has taken its name.
    file: Option<Mutex<File>>,
    outline: OnceLock<Result<Outline, String>>,
    sketch: OnceLock<Option<Sketch>>,
}

impl Source {
    /// `None` unless `path` is a regular file.
    pub fn at(path: &Path, stem: &str, headroom: &Arc<Headroom>) -> Option<Self> {
        let mut source = Self {
            stem: stem.into(),
            role: Role::Other,
            stamp: Stamp::from(&path.metadata().ok().filter(|it| it.is_file())?),
            path: path.into(),
            ids: None,
            headroom: headroom.clone(),
            file: None,
            outline: OnceLock::new(),
            sketch: OnceLock::new(),
        };
        let ids = || {
            let mut head = Vec::new();
            File::open(path)?.take(HEAD_BYTES).read_to_end(&mut head)?;
            match proof_count(&head) {
                0 | 1 => Ok(ids_of(&head)),
                _ => source.with_proof(ids_of),
            }
        };
        source.ids = ids().unwrap_or(None);
        Some(source)
    }

    pub fn keep_open(&mut self) {
        self.file = self.open().ok().map(Mutex::new);
    }

    fn open(&self) -> anyhow::Result<File> {
        let file = File::open(&self.path)?;
        ensure!(
            Stamp::from(&file.metadata()?) == self.stamp,
            "it has been replaced"
        );
        Ok(file)
    }

    /// All of the file, which may be a bridge.
    pub fn read(&self) -> anyhow::Result<FileBytes> {
        Ok(match self.file.as_ref().map(Mutex::lock) {
            Some(mut file) => file
                .rewind()
                .and_then(|()| FileBytes::of(file.try_clone()?))?,
            None => FileBytes::of(self.open()?)?,
        })
    }

    /// Shows `read` the latest proof in the file.
    pub fn with_proof<T>(&self, read: impl FnOnce(&[u8]) -> T) -> anyhow::Result<T> {
        Ok(read(proofs_in(&self.read()?).next().unwrap_or_default()))
    }

    pub fn outline(&self) -> anyhow::Result<Outline> {
        let read = || anyhow::Ok(self.with_proof(Outline::of)??);
        let outline = (self.outline).get_or_init(|| read().map_err(|it| it.to_string()));
        outline.clone().map_err(anyhow::Error::msg)
    }

    /// Whether it is known to have neither gain nor a layout for any input.
    pub fn is_bare(&self) -> bool {
        self.outline()
            .is_ok_and(|it| !it.has_diffs && !it.has_layout)
    }

    /// What it has for another input on which this run cannot place it. Without a copy of its own input, as the
    /// proof of a huge circuit is, no run could.
    pub fn claim_unplaced(&self) -> Claim {
        match self.is_bare() || self.outline().is_ok_and(|it| it.input_gates.is_none()) {
            true => Claim::NOTHING,
            false => Claim::Unusable,
        }
    }

    /// Places it on `original`. Work ends soon after it `is_wanted` no more.
    pub fn carry_to(&self, original: &Original, is_wanted: impl Fn() -> bool) -> Weighed {
        let path = self.path.display().to_string();
        let is_of_it = || self.ids.is_some_and(|it| original.is_input_of(it));
        if original.is_huge()
            || self.is_bare()
            || self.claim_unplaced() == Claim::NOTHING && !is_of_it()
        {
            let cause = match self.is_bare() {
                true => carrying::HadNoGain.into(),
                false => anyhow!(
                    "{path}: it holds no copy of its input, so it serves only that very input"
                ),
            };
            return Weighed::none(self.claim_unplaced(), cause);
        } else if !is_wanted() {
            return Weighed::none(Claim::Unknown, anyhow!(OUT_OF_TIME));
        }
        let earlier_gates = self.outline().ok().and_then(|it| it.input_gates);
        let bytes = carrying::memory_bytes(original, earlier_gates.unwrap_or(0), self.stamp.bytes);
        let weigh =
            || self.with_proof(|proof| carrying::weigh(original, (proof, &path), is_wanted));
        let weighed = self.headroom.with_room(bytes, weigh).flatten();
        (weighed.with_context(|| path.clone()))
            .unwrap_or_else(|cause| Weighed::none(Claim::Unknown, cause))
    }
}

impl Candidate for Source {
    fn stem(&self) -> &str {
        &self.stem
    }

    fn role(&self) -> Role {
        self.role
    }

    fn ids(&self) -> Option<(LibraryId, DiffId)> {
        self.ids
    }

    fn listed(&self) -> Option<LibraryId> {
        Some(self.outline().ok()?.listed)
    }

    fn bytes(&self) -> u64 {
        self.stamp.bytes
    }

    fn has_diffs(&self) -> bool {
        self.outline().is_ok_and(|it| it.has_diffs)
    }

    fn sketch(&self, most_gates: u64) -> anyhow::Result<Option<&Sketch>> {
        let outline = self.outline().ok().filter(|_| !self.is_bare());
        // A layout holds a copy of its own, whose size does not show.
        let gates = outline.and_then(|it| it.input_gates.or(it.has_layout.then_some(0)));
        let Some(gates) = gates.filter(|&it| it <= most_gates) else {
            return Ok(None);
        };
        let read = |proof: &[u8]| Some(Sketch::of(&given_input_of(proof).ok()??));
        let sketch = || {
            self.sketch
                .get_or_init(|| self.with_proof(read).ok()?)
                .as_ref()
        };
        match self.sketch.get() {
            Some(known) => Ok(known.as_ref()),
            None => self.headroom.with_room(gates * BYTES_PER_GATE, sketch),
        }
    }
}
