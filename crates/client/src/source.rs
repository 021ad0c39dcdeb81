//! One earlier proof, and what can be carried from it within the client's memory.

use std::fs::File;
use std::io::{Read, Seek};
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, anyhow, ensure};
use parking_lot::Mutex;
use regraft_carry::{Carried, CarryError, Input, Sketch, carry};
use regraft_check::{Outline, ids_of, input_of, proof_count, proofs_in};
use regraft_diff::DiffId;
use regraft_owner::Original;
use regraft_rules::LibraryId;

use crate::headroom::Headroom;
use crate::stamp::Stamp;
use crate::uncarried::{Claim, stem_of};

/// Enough for the IDs at the start of a proof.
const HEAD_BYTES: u64 = 64;
/// What sketching or pairing takes for each gate of an input.
const BYTES_PER_GATE: u64 = 100;
/// What a proof's rewrites and diffs take for each byte of its file.
const BYTES_PER_PROOF_BYTE: u64 = 30;
pub(crate) const OUT_OF_TIME: &str = "the time for carrying ran out";

/// See the module.
pub(crate) struct Source {
    pub path: PathBuf,
    /// The name of its circuit, without an ending.
    pub stem: String,
    pub stamp: Stamp,
    /// Its library and its input, unless it is no proof.
    pub ids: Option<(LibraryId, DiffId)>,
    /// Keeps the proof readable after a result has taken its name.
    file: Option<Mutex<File>>,
    outline: OnceLock<Result<Outline, String>>,
    sketch: OnceLock<Option<Sketch>>,
}

/// Whether `carried` is a better start than the input. A few scattered diffs are not: they break up the
/// gates that a first pass would know.
fn is_worthwhile(carried: &Carried) -> bool {
    2 * carried.gain.two_qubit >= carried.earlier_gain.two_qubit
}

impl Source {
    /// `None` unless `path` is a regular file with the name of a proof.
    pub fn at(path: PathBuf) -> Option<Self> {
        let mut source = Self {
            stem: stem_of(&path)?,
            stamp: Stamp::from(&path.metadata().ok().filter(|it| it.is_file())?),
            path,
            ids: None,
            file: None,
            outline: OnceLock::new(),
            sketch: OnceLock::new(),
        };
        let ids = || {
            let mut head = Vec::new();
            File::open(&source.path)?
                .take(HEAD_BYTES)
                .read_to_end(&mut head)?;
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

    /// Shows `read` the latest proof in the file.
    fn with_proof<T>(&self, read: impl FnOnce(&[u8]) -> T) -> anyhow::Result<T> {
        let mut bytes = Vec::new();
        match self.file.as_ref().map(Mutex::lock) {
            Some(mut file) => file.rewind().and_then(|()| file.read_to_end(&mut bytes))?,
            None => self.open()?.read_to_end(&mut bytes)?,
        };
        Ok(read(proofs_in(&bytes).next().unwrap_or_default()))
    }

    pub fn outline(&self) -> anyhow::Result<Outline> {
        let read = || anyhow::Ok(self.with_proof(Outline::of)??);
        let outline = (self.outline).get_or_init(|| read().map_err(|it| it.to_string()));
        outline.clone().map_err(anyhow::Error::msg)
    }

    /// Whether it is known to have no gain for any input.
    pub fn is_bare(&self) -> bool {
        self.outline().is_ok_and(|it| !it.has_diffs)
    }

    /// That of its input, if it holds a sound copy whose number of gates `may_match`. Fails for lack of memory.
    pub fn sketch(
        &self,
        may_match: impl Fn(u64) -> bool,
        headroom: &Headroom,
    ) -> anyhow::Result<Option<&Sketch>> {
        let gates = self.outline().ok().and_then(|it| it.input_gates);
        let Some(gates) = gates.filter(|&it| may_match(it)) else {
            return Ok(None);
        };
        let read = |proof: &[u8]| Some(Sketch::of(&input_of(proof).ok()??));
        let sketch = || {
            self.sketch
                .get_or_init(|| self.with_proof(read).ok()?)
                .as_ref()
        };
        match self.sketch.get() {
            Some(known) => Ok(known.as_ref()),
            None => headroom.with_room(gates * BYTES_PER_GATE, sketch),
        }
    }

    /// How much of its gain holds for `original`; and that as a start, or why it is none. Work ends soon
    /// after it `is_wanted` no more.
    pub fn carry_to(
        &self,
        original: &Original,
        headroom: &Headroom,
        is_wanted: impl Fn() -> bool,
    ) -> (Claim, anyhow::Result<Carried>) {
        let path = self.path.display();
        let nothing =
            || anyhow!("no gain of {path} holds, or what holds adds T gates or rotations");
        if !is_wanted() {
            return (Claim::Unknown, Err(anyhow!(OUT_OF_TIME)));
        } else if self.is_bare() {
            return (Claim::NOTHING, Err(nothing()));
        }
        let place = |proof: &[u8]| {
            let input = Input {
                checker: &original.checker,
                circuit: &original.circuit(),
                held: &original.held,
                coupling: original.coupling.as_deref(),
            };
            carry(proof, input, &is_wanted)
        };
        let earlier_gates = self.outline().ok().and_then(|it| it.input_gates);
        let gates = earlier_gates.unwrap_or(0) + original.size as u64;
        let bytes = gates * BYTES_PER_GATE + self.stamp.bytes * BYTES_PER_PROOF_BYTE;
        let (claim, carried) = match headroom
            .with_room(bytes, || self.with_proof(place))
            .flatten()
        {
            Err(cause) => (Claim::Unknown, Err(cause)),
            Ok(Err(cause @ CarryError::NoInput)) => (Claim::NOTHING, Err(cause.into())),
            Ok(Err(cause @ CarryError::NoMemory)) => (Claim::Unknown, Err(cause.into())),
            Ok(Err(cause)) => (Claim::Unusable, Err(cause.into())),
            Ok(Ok(part)) if !is_wanted() => (
                Claim::Unknown,
                part.filter(is_worthwhile).context(OUT_OF_TIME),
            ),
            Ok(Ok(None)) => return (Claim::NOTHING, Err(nothing())),
            Ok(Ok(Some(carried))) => {
                let (gain, is_most) = (carried.gain, is_worthwhile(&carried));
                let (held, of) = (gain.two_qubit, carried.earlier_gain.two_qubit);
                let too_little = || format!("only {held} of the gain of {of} holds");
                let start = is_most.then_some(carried).with_context(too_little);
                (Claim::Gain { gain, is_most }, start)
            }
        };
        (claim, carried.with_context(|| path.to_string()))
    }
}
