//! The checked history of one circuit.

mod entry;
mod outline;
mod place;

use std::sync::{Arc, Mutex, PoisonError};

use regraft_circuit::codec::Reader;
use regraft_circuit::{Circuit, Cost, Coupling, Op};
use regraft_diff::{Diff, DiffId, GateId, Placed, Rewrite, RewriteId, root_id};
use regraft_rules::Library;

use entry::EntryReader;
pub use entry::{Boundary, DiffIx, EdgeId, RewriteIx};
pub(crate) use entry::{GateIx, Spent, SpentList};
pub(crate) use outline::{OpIx, OpTable, Outline};

use crate::checker::{CheckedRewrite, Checker};
use crate::error::{CheckError, Invalid};
use crate::shelf::{MemoryShelf, Shelf, Table};

/// How many diffs to give [`Ledger::prefetch`] at once.
pub const PREFETCH_DIFFS: usize = 32;

/// How many decoded rewrites a ledger keeps, and the size of the largest that it will keep.
const RECENT_REWRITES: usize = 512;
const RECENT_REWRITE_BYTES: usize = 64 << 10;

type Decoded = (RewriteIx, Arc<Rewrite>);

/// Where a record is, and whether this call put it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Added<Ix> {
    /// The record's place.
    pub ix: Ix,
    /// False if the ledger held the record already.
    pub new: bool,
}

/// The rewrites and diffs of one circuit. Everything in it has been checked, and every diff's
/// ancestors come before it. A refused record changes nothing.
///
/// Methods that take a [`DiffIx`] or a [`RewriteIx`] need one from this ledger, and not the root's
/// unless they say so.
pub struct Ledger<S = MemoryShelf> {
    checker: Arc<Checker>,
    root: Arc<Circuit>,
    root_id: DiffId,
    /// The port before each port of the root.
    root_prev: Vec<[u32; 2]>,
    coupling: Option<Arc<Coupling>>,
    ops: OpTable,
    shelf: S,
    /// Lets the placements of one rewrite share one decoded copy.
    recent: Mutex<Vec<Option<Decoded>>>,
    scratch: Vec<u8>,
}

impl<S: Shelf> Ledger<S> {
    /// A history of `root`. With a `coupling`, a diff may make two-qubit gates only on its pairs.
    ///
    /// The shelf must hold no rewrites. It may hold the diffs of an earlier ledger of this root, if
    /// that ledger's rewrites are added again, in the same order, before anything else is done.
    pub fn new(
        checker: Arc<Checker>,
        root: Arc<Circuit>,
        coupling: Option<Arc<Coupling>>,
        shelf: S,
    ) -> Self {
        assert_eq!(
            shelf.count(Table::Rewrites),
            0,
            "a ledger numbers its own rewrites"
        );
        Self {
            root_id: root_id(&root, checker.library().id()),
            root_prev: outline::chain(&root).0,
            checker,
            root,
            coupling,
            ops: OpTable::new(),
            shelf,
            recent: Mutex::new(vec![None; RECENT_REWRITES]),
            scratch: Vec::new(),
        }
    }

    /// Checks a rewrite and adds it. If its ID is known the earlier proof stays, and this one is
    /// not looked at.
    pub fn add_rewrite(&mut self, rewrite: &Arc<Rewrite>) -> Result<Added<RewriteIx>, CheckError> {
        match self.find_rewrite(rewrite.id())? {
            Some(ix) => Ok(Added { ix, new: false }),
            None => self.add_checked(&self.checker.check(Arc::clone(rewrite))?),
        }
    }

    /// Adds a rewrite that was checked elsewhere: on another thread, or for another circuit.
    pub fn add_checked(
        &mut self,
        checked: &CheckedRewrite,
    ) -> Result<Added<RewriteIx>, CheckError> {
        self.file(checked, true)
    }

    /// Adds only what placing a checked rewrite needs, for a caller that keeps its proof elsewhere.
    /// Asking the ledger for the rewrite itself is then an error.
    pub fn add_outline(
        &mut self,
        checked: &CheckedRewrite,
    ) -> Result<Added<RewriteIx>, CheckError> {
        self.file(checked, false)
    }

    fn file(
        &mut self,
        checked: &CheckedRewrite,
        whole: bool,
    ) -> Result<Added<RewriteIx>, CheckError> {
        let (rewrite, library) = (checked.rewrite(), self.checker.library());
        if checked.library() != library.id() {
            return Err(Invalid::OtherLibrary.into());
        }
        if let Some(ix) = self.find_rewrite(rewrite.id())? {
            return Ok(Added { ix, new: false });
        }
        let ix = RewriteIx(self.next_number(Table::Rewrites)?);
        self.scratch.clear();
        Outline::write(
            rewrite,
            library.gate_set(),
            &mut self.ops,
            &mut self.scratch,
        )?;
        if whole {
            rewrite.encode(&mut self.scratch);
        }
        self.shelf
            .push(Table::Rewrites, rewrite.id().0, &self.scratch)?;
        Ok(Added { ix, new: true })
    }

    /// Checks a diff against its rewrite and its parents, and adds it.
    pub fn add_diff(&mut self, diff: &Diff) -> Result<Added<DiffIx>, CheckError> {
        let rewrite = self
            .find_rewrite(diff.rewrite)?
            .ok_or(CheckError::MissingRewrite(diff.rewrite))?;
        let (boundary, spent) =
            self.with_outline(rewrite, |outline| self.place(diff, outline))??;
        // A copy would come after its parents, so most of a long history need not be searched.
        // The root is the greatest number, and wraps to zero.
        let first = spent.iter().map(|spent| spent.gate.diff.0.wrapping_add(1));
        let (id, first) = (diff.id(), first.max().unwrap_or(0));
        if let Some(ix) = self
            .shelf
            .find_from(Table::Diffs, &id.0, first)?
            .map(DiffIx)
        {
            return Ok(Added { ix, new: false });
        }
        let ix = DiffIx(self.next_number(Table::Diffs)?);
        self.scratch.clear();
        entry::write(ix, rewrite, &boundary, &spent, &mut self.scratch);
        self.shelf.push(Table::Diffs, id.0, &self.scratch)?;
        Ok(Added { ix, new: true })
    }

    /// Loads the root's gates that `diffs` consume into the processor's cache. Called for a few
    /// dozen diffs before they are added, it lets their misses overlap.
    pub fn prefetch<'a>(&self, diffs: impl Iterator<Item = &'a Diff>) {
        let mut sum = 0;
        for gate in diffs.flat_map(|diff| &diff.consumed) {
            let index = usize::from(gate.diff == self.root_id) * gate.index as usize;
            if let Some((gate, prev)) = self.root.gates.get(index).zip(self.root_prev.get(index)) {
                sum ^= u32::from(gate.op.kind.0) ^ gate.wires[0] ^ prev[0];
            }
        }
        std::hint::black_box(sum);
    }

    /// Adds a diff and, if it is new, its rewrite.
    pub fn add_placed(&mut self, placed: &Placed) -> Result<Added<DiffIx>, CheckError> {
        self.add_rewrite(&placed.rewrite)?;
        self.add_diff(&placed.diff)
    }

    fn next_number(&self, table: Table) -> Result<u32, Invalid> {
        Some(self.shelf.count(table))
            .filter(|&count| count < DiffIx::ROOT.0)
            .ok_or(Invalid::Full)
    }

    /// The checker of this ledger's rewrites.
    pub fn checker(&self) -> &Arc<Checker> {
        &self.checker
    }

    /// The rules that every step follows.
    pub fn library(&self) -> &Arc<Library> {
        self.checker.library()
    }

    /// The input circuit.
    pub fn root(&self) -> &Arc<Circuit> {
        &self.root
    }

    /// The ID under which diffs name the input's gates.
    pub fn root_id(&self) -> DiffId {
        self.root_id
    }

    /// The pairs of qubits that diffs may make gates on, if they are limited.
    pub fn coupling(&self) -> Option<&Arc<Coupling>> {
        self.coupling.as_ref()
    }

    /// The storage.
    pub fn shelf(&self) -> &S {
        &self.shelf
    }

    /// The number of diffs, without the root.
    pub fn diff_count(&self) -> u32 {
        self.shelf.count(Table::Diffs)
    }

    /// The number of rewrites.
    pub fn rewrite_count(&self) -> u32 {
        self.shelf.count(Table::Rewrites)
    }

    /// Where a diff is. The root is not a diff, so its ID is not found.
    pub fn find(&self, id: DiffId) -> Result<Option<DiffIx>, CheckError> {
        Ok(self.shelf.find(Table::Diffs, &id.0)?.map(DiffIx))
    }

    /// Where a diff is that must be there. Lists of diffs are mostly in order of arrival, so the one
    /// after the list's `last` is tried before the index.
    pub fn find_after(&self, id: DiffId, last: Option<DiffIx>) -> Result<DiffIx, CheckError> {
        let next = last.map_or(0, |last| last.0.saturating_add(1));
        if next < self.diff_count() && self.id(DiffIx(next))? == id {
            return Ok(DiffIx(next));
        }
        self.find(id)?.ok_or(CheckError::MissingDiff(id))
    }

    /// Where a rewrite is.
    pub fn find_rewrite(&self, id: RewriteId) -> Result<Option<RewriteIx>, CheckError> {
        Ok(self.shelf.find(Table::Rewrites, &id.0)?.map(RewriteIx))
    }

    /// The ID of a diff, or of the root.
    pub fn id(&self, ix: DiffIx) -> Result<DiffId, CheckError> {
        if ix == DiffIx::ROOT {
            return Ok(self.root_id);
        }
        Ok(DiffId(self.shelf.entry(Table::Diffs, ix.0)?.0))
    }

    /// The ID of a rewrite.
    pub fn rewrite_id(&self, ix: RewriteIx) -> Result<RewriteId, CheckError> {
        Ok(RewriteId(self.shelf.entry(Table::Rewrites, ix.0)?.0))
    }

    /// A diff, as it was added.
    pub fn diff(&self, ix: DiffIx) -> Result<Diff, CheckError> {
        let (rewrite, spent) = self.spent(ix)?;
        self.name_diff(rewrite, &spent)
    }

    fn name_diff(&self, rewrite: RewriteIx, spent: &SpentList) -> Result<Diff, CheckError> {
        let mut diff = Diff {
            rewrite: self.rewrite_id(rewrite)?,
            consumed: Vec::with_capacity(spent.len()),
            placeholders: Vec::new(),
        };
        for run in spent.chunk_by(|a, b| a.gate.diff == b.gate.diff) {
            let parent = self.id(run[0].gate.diff)?;
            for spent in run {
                let list = if spent.placeholder_on.is_some() {
                    &mut diff.placeholders
                } else {
                    &mut diff.consumed
                };
                list.push(GateId {
                    diff: parent,
                    index: spent.gate.index,
                });
            }
        }
        Ok(diff)
    }

    /// A diff with its ID and its rewrite.
    pub fn placed(&self, ix: DiffIx) -> Result<Placed, CheckError> {
        let (rewrite, spent) = self.spent(ix)?;
        Ok(Placed {
            diff: self.name_diff(rewrite, &spent)?,
            id: self.id(ix)?,
            rewrite: self.rewrite(rewrite)?,
        })
    }

    /// A rewrite, with the first valid proof that came.
    pub fn rewrite(&self, ix: RewriteIx) -> Result<Arc<Rewrite>, CheckError> {
        let mut recent = self.recent.lock().unwrap_or_else(PoisonError::into_inner);
        let slot = &mut recent[ix.0 as usize % RECENT_REWRITES];
        if let Some((_, rewrite)) = slot.as_ref().filter(|(held, _)| *held == ix) {
            return Ok(Arc::clone(rewrite));
        }
        let rewrite = Arc::new(self.decode_rewrite(ix)?);
        if rewrite.memory_bytes() <= RECENT_REWRITE_BYTES {
            *slot = Some((ix, Arc::clone(&rewrite)));
        }
        Ok(rewrite)
    }

    fn decode_rewrite(&self, ix: RewriteIx) -> Result<Rewrite, CheckError> {
        Ok(self.with_outline(ix, |outline| {
            Rewrite::decode(&mut Reader::new(outline.encoded))
        })??)
    }

    /// A rewrite as [`Rewrite::encode`] writes it, at the cost of a copy.
    pub fn rewrite_bytes(&self, ix: RewriteIx) -> Result<Vec<u8>, CheckError> {
        self.with_outline(ix, |outline| outline.encoded.to_vec())
    }

    /// The rewrite that a diff places.
    pub fn rewrite_of(&self, ix: DiffIx) -> Result<RewriteIx, CheckError> {
        Ok(EntryReader::new(ix, &self.shelf.entry(Table::Diffs, ix.0)?.1)?.rewrite)
    }

    /// The cost that a diff removes.
    pub fn gain(&self, ix: DiffIx) -> Result<Cost, CheckError> {
        self.with_outline(self.rewrite_of(ix)?, |outline| outline.gain)
    }

    /// The diffs that made what this one consumes, in order, without the root.
    pub fn parents(&self, ix: DiffIx) -> Result<Vec<DiffIx>, CheckError> {
        let makers = self.spent(ix)?.1.into_iter().map(|spent| spent.gate.diff);
        let mut parents: Vec<_> = makers.filter(|&diff| diff != DiffIx::ROOT).collect();
        parents.sort_unstable();
        parents.dedup();
        Ok(parents)
    }

    /// Where each wire of a diff's rewrite is placed.
    pub fn boundary(&self, ix: DiffIx) -> Result<Vec<Boundary>, CheckError> {
        let mut boundary = Vec::new();
        EntryReader::new(ix, &self.shelf.entry(Table::Diffs, ix.0)?.1)?
            .boundary(|wire| boundary.push(wire))?;
        Ok(boundary)
    }

    /// A diff's rewrite, and what it consumes in time order.
    pub(crate) fn spent(&self, ix: DiffIx) -> Result<(RewriteIx, SpentList), CheckError> {
        let mut list = SpentList::new();
        Ok((self.for_each_spent(ix, |spent| list.push(spent))?, list))
    }

    /// Shows `take` what a diff consumes, in time order, and returns its rewrite.
    #[inline]
    pub(crate) fn for_each_spent(
        &self,
        ix: DiffIx,
        take: impl FnMut(Spent),
    ) -> Result<RewriteIx, CheckError> {
        let (_, bytes) = self.shelf.entry(Table::Diffs, ix.0)?;
        let mut entry = EntryReader::new(ix, &bytes)?;
        entry.skip_boundary()?;
        entry.spent(take)?;
        Ok(entry.rewrite)
    }

    pub(crate) fn with_outline<T>(
        &self,
        ix: RewriteIx,
        read: impl FnOnce(&Outline) -> T,
    ) -> Result<T, CheckError> {
        Ok(read(&Outline::read(
            &self.shelf.entry(Table::Rewrites, ix.0)?.1,
        )))
    }

    #[inline]
    pub(crate) fn op(&self, op: OpIx) -> &Op {
        self.ops.get(op)
    }
}
