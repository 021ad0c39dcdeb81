//! The rule libraries of one process, stored, parsed and compiled once for all of its replicas.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::error::Error;
use std::io::{self, Read};
use std::sync::{Arc, Weak};

use regraft_check::Checker;
use regraft_circuit::Circuit;
use regraft_rules::Library;
use regraft_runtime::sync::{Mutex, MutexGuard};

use crate::depot::Depot;
use crate::root::packed;
use crate::{Batch, BlobId, Disk, GroupId, MAX_BLOB_BYTES, MemoryDisk, Record};

/// How many libraries are kept for groups that have yet to come.
const KEPT: usize = 8;
/// Beyond the latest, they take no more than this.
const KEPT_BYTES: u64 = 32 << 20;

/// What a library takes on a node that stores, owns and searches: in any case, and for each byte of its text.
const LOADED_BYTES: (u64, u64) = (2 << 20, 16);

/// How many of a node's replicas ask for one library at a time.
const ASKERS: usize = 3;

const MAX_LISTED_BLOBS: usize = 64;
const MAX_TEXT_BYTES: u64 = 256 << 20;

type Checkers = VecDeque<(Vec<BlobId>, Arc<Checker>)>;

/// About the most memory that a library with so many `text_bytes` takes on one node.
pub fn library_bytes(text_bytes: u64) -> u64 {
    LOADED_BYTES.0 + LOADED_BYTES.1 * text_bytes
}

fn keep(kept: &mut Checkers, ids: Vec<BlobId>, checker: &Arc<Checker>) {
    let mut bytes = 0;
    kept.truncate(KEPT - 1);
    kept.retain(|(_, it)| {
        bytes += library_bytes(it.library().text().len() as u64);
        bytes <= KEPT_BYTES
    });
    kept.push_front((ids, checker.clone()));
}

/// A node's libraries: their blobs on disk, and a cache of their checkers. It also knows the inputs
/// of a client that runs in the same process.
pub struct Libraries {
    depot: Mutex<Depot>,
    checkers: Arc<Mutex<Checkers>>,
    lent: Mutex<HashMap<Vec<BlobId>, Weak<Circuit>>>,
    /// For each library that is being asked for, the turns that are held.
    turns: Mutex<HashMap<Vec<BlobId>, Weak<()>>>,
}

/// A replica's turn to ask for a library. It ends when dropped.
pub(crate) struct Turn {
    _held: Arc<()>,
}

/// Libraries that do not outlive the process.
impl Default for Libraries {
    fn default() -> Self {
        Self {
            depot: Mutex::new(Depot::new(Box::new(MemoryDisk))),
            checkers: Arc::default(),
            lent: Mutex::default(),
            turns: Mutex::default(),
        }
    }
}

impl Libraries {
    /// The libraries on `disk`. They share this cache of checkers.
    pub fn on(&self, disk: Box<dyn Disk>) -> Self {
        Self {
            depot: Mutex::new(Depot::new(disk)),
            checkers: self.checkers.clone(),
            lent: Mutex::default(),
            turns: Mutex::default(),
        }
    }

    /// Stores the library of `checker` and keeps that at hand, so that no group has to bring and
    /// parse it.
    pub fn stock(&self, checker: &Arc<Checker>) -> io::Result<()> {
        let blobs = packed(checker.library());
        let ids = blobs.iter().map(|(_, blob)| self.depot().put(blob, None));
        let ids = ids.collect::<io::Result<_>>()?;
        keep(&mut self.checkers.lock(), ids, checker);
        Ok(())
    }

    /// Some of the blobs that are on disk. It does not wait for one that is being written.
    pub fn at_hand(&self) -> Vec<BlobId> {
        let in_use = |depot: MutexGuard<Depot>| depot.in_use().take(MAX_LISTED_BLOBS).collect();
        self.depot.try_lock().map(in_use).unwrap_or_default()
    }

    /// Mends the files of the libraries that are in use.
    pub fn scrub(&self) -> io::Result<()> {
        self.depot().scrub(true)
    }

    /// Writes again those of the files that are gone or overwritten. It does not wait for one that is being written.
    pub fn restore(&self) -> io::Result<()> {
        (self.depot.try_lock()).map_or(Ok(()), |mut depot| depot.scrub(false))
    }

    /// The names of the files that `group` has asked for since the start.
    pub fn files_of(&self, group: GroupId) -> Vec<String> {
        self.depot().files_of(group)
    }

    /// The blobs of those files.
    pub fn blobs_of(&self, group: GroupId) -> Vec<BlobId> {
        self.depot().blobs_of(group)
    }

    /// Whether all these `blobs` are intact. They are then kept and scrubbed for `group`.
    pub fn keep_for(&self, group: GroupId, blobs: &[BlobId]) -> bool {
        blobs
            .iter()
            .all(|&id| matches!(self.depot().get(id, Some(group)), Ok(Some(_))))
    }

    /// Forgets the libraries of deleted groups. While no replica can take one up, `remove` has the names
    /// of the files that were in use, and of those that still are. Every group that lives must have
    /// read its root since the start.
    pub fn prune(
        &self,
        is_deleted: impl Fn(GroupId) -> bool,
        remove: impl FnOnce(&BTreeSet<String>, &BTreeSet<String>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut depot = self.depot();
        let used = depot.forget_unused(|_| false);
        remove(&used, &depot.forget_unused(is_deleted))
    }

    /// A turn to ask peers for `blobs`, unless enough of this node's replicas have one.
    pub(crate) fn turn_to_ask(&self, blobs: &[BlobId]) -> Option<Turn> {
        let mut turns = self.turns.lock();
        turns.retain(|_, held| held.strong_count() > 0);
        let held = turns.entry(blobs.to_vec()).or_default();
        (held.strong_count() < ASKERS).then(|| {
            let turn = held.upgrade().unwrap_or_default();
            *held = Arc::downgrade(&turn);
            Turn { _held: turn }
        })
    }

    pub(crate) fn depot(&self) -> MutexGuard<'_, Depot> {
        self.depot.lock()
    }

    /// The checker for the library in the joined blobs of [`Root::library_text`](crate::Root). The
    /// error says what is wrong with them.
    pub fn checker(&self, blobs: &[u8]) -> Result<Arc<Checker>, String> {
        let ids: Vec<_> = blobs.chunks(MAX_BLOB_BYTES).map(BlobId::of).collect();
        // The lock is held while parsing, so that a batch's groups do not all parse at once.
        let mut kept = self.checkers.lock();
        if let Some((_, checker)) = kept.iter().find(|(known, _)| *known == ids) {
            return Ok(checker.clone());
        }
        let checker = unpack(blobs).map_err(|error| format!("the rule library: {error}"))?;
        if let Some((number, cause)) = checker.refused_lemma() {
            return Err(format!("the rule library: lemma {number}: {cause}"));
        }
        keep(&mut kept, ids, &checker);
        Ok(checker)
    }

    /// The memory that a caller must find before it asks for the [checker](Self::checker) of these `blobs`.
    pub fn bytes_to_load(&self, blobs: &[u8]) -> u64 {
        let ids: Vec<_> = blobs.chunks(MAX_BLOB_BYTES).map(BlobId::of).collect();
        let measure = || {
            io::copy(
                &mut zstd::Decoder::new(blobs)?.take(MAX_TEXT_BYTES),
                &mut io::sink(),
            )
        };
        // What is wrong with the blobs shows when they are read.
        self.cached(&ids)
            .map_or_else(|| measure().map_or(0, library_bytes), |_| 0)
    }

    /// The checker for the library in the blobs `ids`, if it is at hand.
    pub fn cached(&self, ids: &[BlobId]) -> Option<Arc<Checker>> {
        let kept = self.checkers.lock();
        let found = kept.iter().find(|(known, _)| known == ids);
        found.map(|(_, checker)| checker.clone())
    }

    /// Lets this process's replicas share `circuit`, for as long as it lives, instead of decoding a
    /// copy. `packed` must be what [`Input::pack`](crate::Input::pack) made of it.
    pub fn lend(&self, circuit: &Arc<Circuit>, packed: &[Batch]) {
        if let Some(Record::Root(root)) = packed.last().and_then(|batch| batch.records.last()) {
            let mut lent = self.lent.lock();
            if lent.len() == lent.capacity() {
                lent.retain(|_, circuit| circuit.strong_count() > 0);
                let room = lent.len();
                lent.reserve(room);
            }
            lent.insert(root.circuit.clone(), Arc::downgrade(circuit));
        }
    }

    /// The circuit that `blobs` encode, if it has been lent.
    pub(crate) fn lent(&self, blobs: &[BlobId]) -> Option<Arc<Circuit>> {
        self.lent.lock().get(blobs)?.upgrade()
    }
}

fn unpack(blobs: &[u8]) -> Result<Arc<Checker>, Box<dyn Error>> {
    let mut text = String::new();
    let length = zstd::Decoder::new(blobs)?
        .take(MAX_TEXT_BYTES)
        .read_to_string(&mut text)?;
    if length as u64 == MAX_TEXT_BYTES {
        return Err(format!("its text is over {MAX_TEXT_BYTES} bytes").into());
    }
    match Checker::find_shared(|library| library.text() == text) {
        Some(checker) => Ok(checker),
        None => Ok(Checker::shared(&Library::parse(&text)?.into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_library_is_refused_if_a_lemma_does_not_follow_by_its_steps() {
        let checker = |steps: &str| {
            let rules = "regraft-rules 1\ngate cx cost 1\ncx 0 1; cx 0 1 -> nothing\n";
            let text = format!("{rules}lemmas 1\ncx 0 1 -> cx 0 1; cx 0 1; cx 0 1 by | {steps}\n");
            Libraries::default().checker(&zstd::bulk::compress(text.as_bytes(), 1).unwrap())
        };
        assert_eq!(checker("0@0").unwrap().library().rules().len(), 2);
        let refusal = checker("0@2").err().unwrap();
        assert!(
            refusal.starts_with("the rule library: lemma 1: "),
            "{refusal}"
        );
    }
}
