//! All that a replica has checked, numbered in order of arrival.
//!
//! Each record comes after all that it needs, so any earlier [`Mark`] describes a set that holds its
//! ancestors. The saved set is such a mark.

mod admission;
mod checkpoint;
mod files;
mod follow;
mod merges;
mod selections;

use std::io;
use std::sync::Arc;

use regraft_check::{CheckError, Checker, DiffIx, PREFETCH_DIFFS, Table};
use regraft_circuit::{Circuit, Cost, Coupling, Kind};
use regraft_diff::{Diff, DiffId, Rank, Rewrite, Selection};
use regraft_rules::Library;

pub(crate) use merges::MergeScan;
pub(crate) use selections::Selections;

use crate::closure::DEFERRAL_TAG;
use crate::memory::INPUT_BYTES_A_GATE;
use crate::shelf::{DiskShelf, Scratch, Stack};
use crate::vector::EntryId;
use crate::{
    Allowance, Batch, BlobId, Closure, Config, Digest, Disk, Halt, MAX_BLOB_BYTES, Prover, Record,
    RecordId, Root, better,
};

/// The most blobs that one root names.
const MAX_ROOT_BLOBS: usize = 2048;

pub(crate) type Ledger = regraft_check::Ledger<DiskShelf>;

/// A group's input, decoded.
#[derive(Clone)]
pub struct Origin {
    /// The record.
    pub root: Root,
    /// Its library.
    pub library: Arc<Library>,
    /// Its circuit.
    pub circuit: Arc<Circuit>,
    /// The ID under which diffs name that circuit's gates.
    pub id: DiffId,
    /// Its coupling.
    pub coupling: Option<Arc<Coupling>>,
    /// Its bound on depth. Extractors keep to it and owners check it, so it means nothing to a replica.
    pub depth: Option<regraft_diff::DepthBound>,
}

/// How far the history had grown at some moment.
#[derive(Debug, Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Mark {
    /// How many records there were in all.
    pub records: u64,
    pub blobs: u32,
    pub notes: u32,
    /// `None` until the root has come.
    pub input_cost: Option<Cost>,
    pub rewrites: u32,
    pub digest: Digest,
    pub merged: u64,
    /// The best selection.
    pub best: Option<Rank>,
    /// Whether there is a [`Closure`].
    pub is_closed: bool,
    /// Whether one is confirmed, and so has fixed the best.
    pub is_final: bool,
    /// Whether there is a closure or a [`Halt`].
    pub is_halted: bool,
}

impl Mark {
    pub fn diffs(&self) -> u32 {
        self.digest.diffs as u32
    }
}

/// Why a record was not added.
#[derive(Debug)]
pub(crate) enum Fault {
    Missing(RecordId),
    Invalid(String),
    Disk(io::Error),
}

impl Fault {
    fn invalid(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}

impl From<CheckError> for Fault {
    fn from(error: CheckError) -> Self {
        match error {
            CheckError::MissingDiff(id) => Self::Missing(RecordId::Diff(id)),
            CheckError::MissingRewrite(id) => Self::Missing(RecordId::Rewrite(id)),
            CheckError::Invalid(cause) => Self::invalid(cause),
            CheckError::Shelf(error) => Self::Disk(error),
        }
    }
}

/// What became of a record that passed its check.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Outcome {
    Duplicate,
    /// It is new, and other records may know it by this ID.
    New(Option<RecordId>),
    /// It is a library's blob, which the node has now.
    Aside(BlobId),
}

/// The part of the history that exists once the root has come.
pub(crate) struct Rooted {
    pub origin: Origin,
    pub ledger: Ledger,
    pub selections: Selections,
}

pub(crate) struct History {
    config: Config,
    scratch: Scratch,
    pub blobs: Stack,
    /// In a group of files: for each blob, the entry of the log that has its bytes.
    blob_entries: Vec<EntryId>,
    pub notes: Stack,
    /// They are kept apart from the notes, which mean nothing to the store.
    closures: Vec<Closure>,
    has_halt: bool,
    /// The diffs' table, until the root comes and the ledger takes it.
    diffs: Option<Stack>,
    /// Where the log ended at the last checkpoint.
    checkpoint_offset: u64,
    /// How many diffs there were then.
    checkpoint_diffs: u64,
    /// Boxed, since a node may have tens of thousands of sleeping histories.
    pub rooted: Option<Box<Rooted>>,
    /// While it sleeps, the size of the index that it has left on disk.
    asleep: Option<u64>,
    pub mark: Mark,
    pub prover: Prover,
}

impl History {
    pub fn new(config: Config, disk: Box<dyn Disk>) -> Self {
        let scratch = Scratch::new(disk, config.limits.memory.clone());
        Self::empty(config, scratch, Prover::default())
    }

    fn empty(config: Config, scratch: Scratch, prover: Prover) -> Self {
        let stack = || Stack::new(&scratch, config.limits.cache_bytes / 16);
        Self {
            blobs: stack(),
            blob_entries: Vec::new(),
            notes: stack(),
            closures: Vec::new(),
            has_halt: false,
            diffs: Some(Stack::lasting(
                &scratch,
                config.limits.cache_bytes,
                config.secret,
            )),
            checkpoint_offset: 0,
            checkpoint_diffs: 0,
            rooted: None,
            asleep: None,
            mark: Mark::default(),
            prover,
            scratch,
            config,
        }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.scratch.bytes() + self.asleep.unwrap_or(0)
    }

    /// Forgets everything.
    pub fn clear(&mut self) {
        *self = Self::empty(
            self.config.clone(),
            self.scratch.clone(),
            self.prover.clone(),
        );
    }

    /// Forgets all but the mark, if the root has come. Nothing may be added or read until it has
    /// been cleared and filled again.
    pub fn sleep(&mut self) {
        if let Some(Rooted { ledger, .. }) = self.rooted.as_deref() {
            self.sleep_with((self.mark, ledger.shelf().lasting_bytes()));
        }
    }

    /// What it keeps while it sleeps, if it does.
    pub fn remains(&self) -> Option<(Mark, u64)> {
        self.asleep.map(|bytes| (self.mark, bytes))
    }

    /// Forgets all but these [remains](History::remains).
    pub fn sleep_with(&mut self, (mark, bytes): (Mark, u64)) {
        self.clear();
        (self.mark, self.asleep) = (mark, Some(bytes));
    }

    pub fn is_asleep(&self) -> bool {
        self.asleep.is_some()
    }

    /// Checks `record` and adds it. A proof or a selection that has `passed` before, in an earlier
    /// start, is not checked again. A refused record changes nothing.
    pub fn add(&mut self, record: &Record, passed: bool) -> Result<Outcome, Fault> {
        let outcome = match record {
            Record::Blob(bytes) if self.holds_files() => self.add_file_blob(bytes)?,
            Record::Root(_) if self.holds_files() => {
                return Err(Fault::invalid("a group of files has no root"));
            }
            Record::Blob(bytes) => match add_bytes(&mut self.blobs, bytes)? {
                Some(id) => Outcome::New(Some(RecordId::Blob(id))),
                None => Outcome::Duplicate,
            },
            Record::Note(bytes) if Halt::is_note(bytes) => self.add_halt()?,
            Record::Note(bytes) if bytes.starts_with(&DEFERRAL_TAG) => Outcome::New(None),
            Record::Note(bytes) => match Closure::from_note(bytes) {
                Some(closure) => self.add_closure(closure)?,
                _ => add_bytes(&mut self.notes, bytes)?
                    .map_or(Outcome::Duplicate, |_| Outcome::New(None)),
            },
            Record::Library(bytes) => {
                check_size(bytes)?;
                Outcome::Aside(
                    self.config
                        .libraries
                        .depot()
                        .put(bytes, Some(self.config.group))?,
                )
            }
            Record::Root(root) => self.add_root(root)?,
            Record::Rewrite(rewrite) => self.add_rewrite(rewrite, passed)?,
            Record::Diff(diff) => self.add_diff(diff)?,
            Record::Selection(selection) => self.add_selection(selection, passed)?,
        };
        self.mark.records += u64::from(matches!(outcome, Outcome::New(_)));
        self.mark.blobs = self.blobs.count();
        self.mark.notes = self.notes.count();
        Ok(outcome)
    }

    /// Makes the checks of the first [`PREFETCH_DIFFS`] of `records` quicker.
    pub fn prefetch(&self, records: &[Record]) {
        let Some(Rooted { ledger, .. }) = self.rooted.as_deref() else {
            return;
        };
        let diffs = || {
            records
                .iter()
                .take(PREFETCH_DIFFS)
                .filter_map(Record::as_diff)
        };
        ledger.prefetch(diffs());
        let makers = diffs().flat_map(Diff::spent).map(|gate| gate.diff);
        let mut parents: Vec<_> = makers
            .filter(|&id| id != ledger.root_id())
            .map(|id| id.0)
            .collect();
        parents.dedup();
        ledger.shelf().warm(Table::Diffs, &parents);
    }

    fn rooted(&mut self) -> Result<&mut Rooted, Fault> {
        self.rooted
            .as_deref_mut()
            .ok_or(Fault::Missing(RecordId::Root))
    }

    fn add_root(&mut self, root: &Root) -> Result<Outcome, Fault> {
        if root.group() != self.config.group {
            return Err(Fault::invalid("the root belongs to another group"));
        }
        if self.rooted.is_some() {
            return Ok(Outcome::Duplicate);
        }
        if root.blobs().count() > MAX_ROOT_BLOBS {
            return Err(Fault::invalid(format!(
                "the input is over {MAX_ROOT_BLOBS} MiB"
            )));
        }
        let blobs = root.blobs().skip(root.library_text.len());
        blobs
            .map(|id| self.blob_number(id))
            .try_for_each(|found| found.map(drop))?;
        let checker = self.checker(&root.library_text)?;
        let library = checker.library().clone();
        if library.id().0 != root.library {
            return Err(Fault::invalid(
                "the root names another library than it holds",
            ));
        }
        let circuit = match self.config.libraries.lent(&root.circuit) {
            Some(circuit) => circuit,
            None => Arc::new(self.decode_circuit(&root.circuit)?),
        };
        if !circuit
            .gates
            .iter()
            .all(|gate| gate.op.kind == Kind::FENCE || library.gate_set().admits(gate))
        {
            return Err(Fault::invalid(
                "the circuit has a gate that the library lacks",
            ));
        }
        let (coupling, depth) =
            Root::decode_bounds(&self.join(&root.coupling)?).map_err(Fault::invalid)?;
        let coupling = coupling.map(Arc::new);
        let cache_bytes = self.config.limits.cache_bytes;
        let diffs = self.diffs.take().expect("only one root is taken");
        let shelf = DiskShelf::new(diffs, Stack::new(&self.scratch, cache_bytes));
        self.prover.begin(&checker);
        let ledger = Ledger::new(checker, circuit.clone(), coupling.clone(), shelf);
        let changes = Stack::new(&self.scratch, cache_bytes / 8);
        self.rooted = Some(Box::new(Rooted {
            selections: Selections::new(&ledger, changes, self.memory().clone()),
            origin: Origin {
                root: root.clone(),
                library,
                circuit,
                id: ledger.root_id(),
                coupling,
                depth,
            },
            ledger,
        }));
        self.mark.input_cost = self.rooted.as_ref().map(|at| at.selections.root_cost);
        Ok(Outcome::New(Some(RecordId::Root)))
    }

    fn decode_circuit(&self, blobs: &[BlobId]) -> Result<Circuit, Fault> {
        let memory = self.memory();
        let most_bytes = (blobs.len().saturating_sub(1) * MAX_BLOB_BYTES) as u64;
        let bytes = memory
            .reserve(0, most_bytes)
            .map(|_room| self.join(blobs))??;
        let gates = Root::count_gates(&bytes).map_err(Fault::invalid)? as u64;
        let encoded = bytes.len() as u64;
        let _room = memory.reserve(encoded, gates * INPUT_BYTES_A_GATE + encoded)?;
        Root::decode_circuit(&bytes).map_err(Fault::invalid)
    }

    /// What it asks before it takes much more memory.
    pub fn memory(&self) -> &Allowance {
        &self.config.limits.memory
    }

    fn checker(&self, ids: &[BlobId]) -> Result<Arc<Checker>, Fault> {
        let blob = |&id| {
            self.library_blob(id)?
                .ok_or(Fault::Missing(RecordId::Blob(id)))
        };
        let blobs = ids.iter().map(blob).collect::<Result<Vec<_>, _>>()?;
        let libraries = &self.config.libraries;
        if let Some(checker) = libraries.cached(ids) {
            return Ok(checker);
        }
        let blobs = blobs.concat();
        let _room = self.memory().reserve(0, libraries.bytes_to_load(&blobs))?;
        libraries.checker(&blobs).map_err(Fault::Invalid)
    }

    /// A blob of the library, from the group itself or from its node.
    pub fn library_blob(&self, id: BlobId) -> io::Result<Option<Arc<[u8]>>> {
        match self.blobs.find(&id.0)? {
            Some(number) => Ok(Some(self.blobs.entry(number)?.1[..].into())),
            None => self
                .config
                .libraries
                .depot()
                .get(id, Some(self.config.group)),
        }
    }

    /// Those of the replica's node.
    pub fn libraries(&self) -> &crate::Libraries {
        &self.config.libraries
    }

    /// The blobs that a root in a peer's `batch` needs for its library, and that are not at hand.
    pub fn lacking_library(&self, batch: &Batch) -> io::Result<Vec<BlobId>> {
        let mut lacking = Vec::new();
        for record in batch.records.iter().filter(|_| self.rooted.is_none()).rev() {
            match record {
                Record::Root(root) if root.group() == self.config.group => {
                    lacking.clear();
                    for &id in &root.library_text {
                        lacking.extend(self.library_blob(id)?.is_none().then_some(id));
                    }
                }
                Record::Blob(bytes) => lacking.retain(|&id| id != BlobId::of(bytes)),
                _ => {}
            }
        }
        Ok(lacking)
    }

    fn blob_number(&self, id: BlobId) -> Result<u32, Fault> {
        self.blobs
            .find(&id.0)?
            .ok_or(Fault::Missing(RecordId::Blob(id)))
    }

    fn join(&self, blobs: &[BlobId]) -> Result<Vec<u8>, Fault> {
        let mut bytes = Vec::new();
        for &id in blobs {
            bytes.extend_from_slice(&self.blobs.entry(self.blob_number(id)?)?.1);
        }
        Ok(bytes)
    }

    fn add_rewrite(&mut self, rewrite: &Arc<Rewrite>, passed: bool) -> Result<Outcome, Fault> {
        let proved = self.prover.take(rewrite);
        let ledger = &mut self.rooted()?.ledger;
        let added = match proved {
            Some(checked) => ledger.add_checked(&checked)?,
            None if passed => ledger.add_checked(&ledger.checker().recall(rewrite.clone()))?,
            None => ledger.add_rewrite(rewrite)?,
        };
        if !added.new {
            return Ok(Outcome::Duplicate);
        }
        self.mark.rewrites += 1;
        Ok(Outcome::New(Some(RecordId::Rewrite(rewrite.id()))))
    }

    fn add_diff(&mut self, diff: &Diff) -> Result<Outcome, Fault> {
        let ledger = &mut self.rooted()?.ledger;
        let added = ledger.add_diff(diff)?;
        if !added.new {
            return Ok(Outcome::Duplicate);
        }
        let (id, root) = (ledger.id(added.ix)?, ledger.id(DiffIx::ROOT)?);
        let mut parents = diff
            .spent()
            .map(|gate| gate.diff)
            .filter(|&parent| parent != root);
        let merged = parents
            .next()
            .is_some_and(|first| parents.any(|other| other != first));
        self.mark.merged += u64::from(merged);
        let digest = &mut self.mark.digest;
        digest.diffs += 1;
        digest.diff_sum = digest.diff_sum.wrapping_add(u128::from_be_bytes(id.0));
        Ok(Outcome::New(Some(RecordId::Diff(id))))
    }

    fn add_halt(&mut self) -> Result<Outcome, Fault> {
        self.rooted()?;
        self.mark.is_halted = true;
        Ok(match std::mem::replace(&mut self.has_halt, true) {
            true => Outcome::Duplicate,
            false => Outcome::New(None),
        })
    }

    fn add_closure(&mut self, closure: Closure) -> Result<Outcome, Fault> {
        if self.closures.contains(&closure) {
            return Ok(Outcome::Duplicate);
        }
        let selections = &self.rooted()?.selections;
        if let Some(best) = closure.best {
            let held = selections.rank_of(best.id)?;
            let held = held.ok_or(Fault::Missing(RecordId::Selection(best.id)))?;
            if held != best || best.cost > selections.root_cost {
                return Err(Fault::invalid("a closure names what cannot be the best"));
            }
        }
        self.closures.push(closure);
        let mark = &mut self.mark;
        (mark.is_closed, mark.is_halted) = (true, true);
        if closure.is_confirmed {
            mark.best = better(mark.best.filter(|_| mark.is_final), closure.best);
            mark.is_final = true;
        }
        Ok(Outcome::New(None))
    }

    fn add_selection(&mut self, selection: &Selection, passed: bool) -> Result<Outcome, Fault> {
        let Rooted {
            ledger, selections, ..
        } = self.rooted()?;
        let Some(rank) = selections.add(ledger, selection, passed)? else {
            return Ok(Outcome::Duplicate);
        };
        if rank.cost <= selections.root_cost && !self.mark.is_final {
            self.mark.best = better(self.mark.best, Some(rank));
        }
        let digest = &mut self.mark.digest;
        digest.selections += 1;
        digest.selection_sum = digest
            .selection_sum
            .wrapping_add(u128::from_be_bytes(rank.id.0));
        Ok(Outcome::New(Some(RecordId::Selection(rank.id))))
    }
}

fn check_size(bytes: &[u8]) -> Result<(), Fault> {
    if bytes.len() > MAX_BLOB_BYTES {
        return Err(Fault::invalid(format!(
            "a blob or note is over {MAX_BLOB_BYTES} bytes"
        )));
    }
    Ok(())
}

/// Adds a blob or a note. Returns its hash if it is new.
fn add_bytes(stack: &mut Stack, bytes: &[u8]) -> Result<Option<BlobId>, Fault> {
    check_size(bytes)?;
    let id = BlobId::of(bytes);
    if stack.find(&id.0)?.is_some() {
        return Ok(None);
    }
    stack.push(id.0, bytes)?;
    Ok(Some(id))
}
