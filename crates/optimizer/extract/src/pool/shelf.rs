//! Diffs that have left the pool but can be read again, so that no choice is ever closed.
//!
//! A shelved diff keeps its number, its gates' holders, its claims and its references. Only its
//! [`Entry`] goes, which has its circuits and the gates that it consumes.

use regraft_circuit::{Cost, GateSet, NonClifford};
use regraft_diff::Placed;
use rustc_hash::FxHashMap;

use super::{DiffIx, Entry, Fate, GateIx, Pool};

/// Reads a diff again, given how many distinct diffs were offered before it. If it gives `None`, the
/// diff stays as it is, chosen or not.
pub type Archive<'a> = &'a mut dyn FnMut(u32) -> Option<Placed>;

/// What is known of a diff without reading it again.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Summary {
    pub arrival: u64,
    pub gain: Cost,
    pub rotations_saved: NonClifford,
    /// See [`Entry::size`].
    pub size: u32,
    pub fate: Fate,
    claiming: bool,
}

/// Those parts of an entry that the diff does not tell. Most diffs have none.
#[derive(Debug, Default)]
struct Findings {
    gaps: Box<[(u32, u32)]>,
    watched: Vec<GateIx>,
}

#[derive(Debug, Default)]
pub(super) struct Shelf {
    /// Whether diffs that leave the pool come here.
    pub(super) is_open: bool,
    summaries: Vec<Option<Summary>>,
    findings: FxHashMap<DiffIx, Findings>,
}

impl Entry {
    fn summary(&self) -> Summary {
        Summary {
            arrival: self.arrival,
            gain: self.effect.gain,
            rotations_saved: self.effect.rotations_saved,
            size: self.size() as u32,
            fate: self.fate,
            claiming: self.claiming,
        }
    }
}

impl Shelf {
    fn put(&mut self, diff: DiffIx, entry: Entry) {
        let place = diff.0 as usize;
        if self.summaries.len() <= place {
            self.summaries.resize(place + 1, None);
        }
        self.summaries[place] = Some(entry.summary());
        let Entry { gaps, watched, .. } = entry;
        if !gaps.is_empty() || !watched.is_empty() {
            self.findings.insert(diff, Findings { gaps, watched });
        }
    }

    fn get(&self, diff: DiffIx) -> Option<Summary> {
        *self.summaries.get(diff.0 as usize)?
    }
}

impl Pool {
    /// From now on, diffs that leave the pool are shelved.
    pub fn open_shelf(&mut self) {
        self.shelf.is_open = true;
    }

    /// From now on they are frozen or forgotten, for which parents must go first.
    pub fn close_shelf(&mut self) {
        let mut queue = std::mem::take(&mut self.queue);
        (queue.make_contiguous()).sort_unstable_by_key(|&diff| self.entry(diff).arrival);
        (self.queue, self.shelf.is_open) = (queue, false);
        self.has_closed_choices |= !self.shelf.summaries.is_empty();
    }

    pub(super) fn shelve(&mut self, diff: DiffIx, entry: Entry) {
        self.maker_mut(diff).references += 1;
        self.shelf.put(diff, entry);
    }

    /// Of a diff in the pool or on the shelf. `None` if it is frozen or forgotten.
    pub fn summary(&self, diff: DiffIx) -> Option<Summary> {
        (self.get(diff).map(Entry::summary)).or_else(|| self.shelf.get(diff))
    }

    /// Every diff in the pool or on the shelf.
    pub fn summaries(&self) -> impl Iterator<Item = (DiffIx, Summary)> {
        let diffs = (0..self.makers.len() as u32).map(DiffIx);
        diffs.filter_map(|diff| Some((diff, self.summary(diff)?)))
    }

    /// Brings the diff back from the shelf, unless it is in the pool. `None` if that cannot be done.
    pub fn recall(&mut self, diff: DiffIx, reader: &mut Reader) -> Option<()> {
        if self.get(diff).is_some() {
            return Some(());
        }
        let summary = self.shelf.get(diff)?;
        let placed =
            (reader.archive)(summary.arrival as u32).filter(|it| it.id == self.id(diff))?;
        let spent = self.local_names(&placed)?;
        self.shelf.summaries[diff.0 as usize] = None;
        let Findings { gaps, watched } = self.shelf.findings.remove(&diff).unwrap_or_default();
        let entry = Entry {
            arrival: summary.arrival,
            effect: self.effect(&placed.rewrite, reader.gate_set),
            spent,
            gaps,
            fate: summary.fate,
            watched,
            claiming: summary.claiming,
        };
        self.enqueue(diff, entry);
        self.release(diff, 1);
        Some(())
    }
}

/// All that it takes to [recall](Pool::recall) a diff.
pub(crate) struct Reader<'a> {
    pub archive: Archive<'a>,
    pub gate_set: &'a GateSet,
}
