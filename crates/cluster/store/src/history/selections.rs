//! The tree of checked selections. It forks when two extractors work at once.

use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashSet};
use regraft_check::{CheckError, Chosen, DiffIx, Invalid};
use regraft_circuit::codec::{DecodeError, Reader, put_signed, put_varint};
use regraft_circuit::{Cost, NonClifford};
use regraft_diff::{DiffId, Rank, Selection, SelectionId};

use super::{Fault, Ledger};
use crate::memory::{GRAPH_BYTES_A_GATE, INPUT_BYTES_A_GATE};
use crate::planted::Bug;
use crate::shelf::Stack;
use crate::{Allowance, RecordId};

/// A selection by its order of arrival, or `None` for the bare root.
pub(crate) type Place = Option<u32>;

/// What a selection changes, by the ledger's own numbers.
#[derive(Default)]
pub(super) struct Change {
    pub removed: Vec<u32>,
    pub added: Vec<u32>,
    /// The rewrites of `added` that no ancestor of the selection used.
    pub introduced: Vec<u32>,
}

impl Change {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for list in [&self.removed, &self.added, &self.introduced] {
            put_varint(&mut bytes, list.len() as u64);
            let mut last = 0;
            for number in list.iter().copied().map(i64::from) {
                put_signed(&mut bytes, number - std::mem::replace(&mut last, number));
            }
        }
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let mut list = || -> Result<Vec<u32>, DecodeError> {
            let mut last = 0;
            let numbers = (0..reader.count(usize::MAX)?).map(|_| {
                last += reader.signed()?;
                Ok(last as u32)
            });
            numbers.collect()
        };
        Ok(Self {
            removed: list()?,
            added: list()?,
            introduced: list()?,
        })
    }
}

/// The way from one selection to another.
pub(super) struct Path {
    /// The selections to undo, latest first.
    pub back: Vec<u32>,
    /// The selections to apply then, earliest first.
    pub forward: Vec<u32>,
}

pub(crate) struct Selections {
    pub root_cost: Cost,
    /// Each selection's parent and rank.
    tree: Vec<(Place, Rank)>,
    changes: Stack,
    /// One live graph, moved to wherever it is needed. It is not built until then.
    live: Option<(Place, Chosen)>,
    /// How many fewer rotations each selection has than the root. It is not counted until needed.
    rotations: Vec<NonClifford>,
    /// The rewrites that one selection and its ancestors use, moved likewise.
    used: (Place, HashSet<u32>),
    memory: Allowance,
}

impl Selections {
    pub fn new(ledger: &Ledger, changes: Stack, memory: Allowance) -> Self {
        Self {
            root_cost: ledger.library().gate_set().cost_of(ledger.root()),
            tree: Vec::new(),
            changes,
            live: None,
            rotations: Vec::new(),
            used: Default::default(),
            memory,
        }
    }

    /// Drops the live graph. It is built again when it is next needed.
    pub fn rest(&mut self) {
        self.live = None;
    }

    /// Where a selection is, if it is held.
    pub fn find(&self, id: Option<SelectionId>) -> Result<Option<Place>, CheckError> {
        match id {
            Some(id) => Ok(self.changes.find(&id.0)?.map(Some)),
            None => Ok(Some(None)),
        }
    }

    /// The rank of a selection, if it is held.
    pub fn rank_of(&self, id: SelectionId) -> Result<Option<Rank>, CheckError> {
        let place = self.changes.find(&id.0)?;
        Ok(place.map(|place| self.tree[place as usize].1))
    }

    /// Checks a selection, unless it has `passed` before, and adds it. Returns its rank if it is new.
    pub fn add(
        &mut self,
        ledger: &Ledger,
        selection: &Selection,
        passed: bool,
    ) -> Result<Option<Rank>, Fault> {
        let rank = selection.rank();
        if self.find(Some(rank.id))?.is_some() {
            return Ok(None);
        }
        let parent = self.parent(selection)?;
        let removed = numbers(ledger, &selection.removed)?;
        let added = numbers(ledger, &selection.added)?;
        let place = Some(self.tree.len() as u32);
        if !passed {
            match self.switch(ledger, parent, Some((place, selection))) {
                Err(CheckError::Invalid(Invalid::Cycle)) if Bug::SkipCycleCheck.is_planted() => {}
                outcome => drop(outcome?),
            }
        }
        let introduced = self.introduce(ledger, parent, &added)?;
        self.used.0 = place;
        self.changes.push(
            rank.id.0,
            &Change {
                removed,
                added,
                introduced,
            }
            .encode(),
        )?;
        self.tree.push((parent, rank));
        Ok(Some(rank))
    }

    /// How many fewer rotations than the root the parent of `selection` has, and it would have itself.
    pub fn rotations_saved(
        &mut self,
        ledger: &Ledger,
        selection: &Selection,
    ) -> Result<[NonClifford; 2], Fault> {
        let parent = self.parent(selection)?;
        let of = |all: &[NonClifford], place: Place| {
            place.map_or_else(NonClifford::default, |place| all[place as usize])
        };
        for place in self.rotations.len() as u32..parent.map_or(0, |parent| parent + 1) {
            let (change, parent) = (self.change(place)?, self.tree[place as usize].0);
            let saved =
                rotations_of(ledger, &change.added)? - rotations_of(ledger, &change.removed)?;
            self.rotations.push(of(&self.rotations, parent) + saved);
        }
        let removed = rotations_of(ledger, &numbers(ledger, &selection.removed)?)?;
        let added = rotations_of(ledger, &numbers(ledger, &selection.added)?)?;
        let before = of(&self.rotations, parent);
        Ok([before, before + added - removed])
    }

    fn parent(&self, selection: &Selection) -> Result<Place, Fault> {
        let id = RecordId::Selection(selection.parent.unwrap_or_default());
        self.find(selection.parent)?.ok_or(Fault::Missing(id))
    }

    /// The live graph of a selection that is held.
    pub fn chosen(&mut self, ledger: &Ledger, rank: Option<Rank>) -> Result<&Chosen, CheckError> {
        let place = self
            .find(rank.map(|rank| rank.id))?
            .expect("the selection is held");
        self.switch(ledger, place, None)
    }

    /// Moves the live graph to `to`, and on through the check of `child`; or leaves it as it is.
    fn switch(
        &mut self,
        ledger: &Ledger,
        to: Place,
        child: Option<(Place, &Selection)>,
    ) -> Result<&Chosen, CheckError> {
        let path = self.path(self.live.as_ref().and_then(|live| live.0), to);
        let load = |places: &[u32]| -> Result<Vec<Selection>, CheckError> {
            places
                .iter()
                .map(|&place| self.selection(ledger, place))
                .collect()
        };
        let (back, forward) = (load(&path.back)?, load(&path.forward)?);
        let gates = ledger.root().gates.len() as u64 * u64::from(self.live.is_none());
        let room = (self.memory).reserve(gates * INPUT_BYTES_A_GATE, gates * GRAPH_BYTES_A_GATE);
        let _room = room.map_err(CheckError::Shelf)?;
        let (at, chosen) = self.live.get_or_insert_with(|| (None, Chosen::new(ledger)));
        chosen.switch(
            ledger,
            &back,
            forward.iter().chain(child.map(|child| child.1)),
        )?;
        *at = child.map_or(to, |child| child.0);
        Ok(chosen)
    }

    fn introduce(
        &mut self,
        ledger: &Ledger,
        parent: Place,
        added: &[u32],
    ) -> Result<Vec<u32>, CheckError> {
        let path = self.path(self.used.0, parent);
        for place in path.back {
            for rewrite in self.change(place)?.introduced {
                self.used.1.remove(&rewrite);
            }
        }
        for place in path.forward {
            let introduced = self.change(place)?.introduced;
            self.used.1.extend(introduced);
        }
        let mut introduced = Vec::new();
        for &diff in added {
            let rewrite = ledger.rewrite_of(DiffIx(diff))?.0;
            if self.used.1.insert(rewrite) {
                introduced.push(rewrite);
            }
        }
        Ok(introduced)
    }

    pub(super) fn path(&self, mut from: Place, mut to: Place) -> Path {
        let mut path = Path {
            back: Vec::new(),
            forward: Vec::new(),
        };
        while from != to {
            // A parent arrives before its child, so the later of the two is no ancestor of the other.
            let (end, list) = if from > to {
                (&mut from, &mut path.back)
            } else {
                (&mut to, &mut path.forward)
            };
            let place = end.expect("the greater of two places is not the root");
            list.push(place);
            *end = self.tree[place as usize].0;
        }
        path.forward.reverse();
        path
    }

    pub(super) fn change(&self, place: u32) -> Result<Change, CheckError> {
        Ok(Change::decode(&self.changes.entry(place)?.1)?)
    }

    pub(super) fn parent_id(&self, place: u32) -> Option<SelectionId> {
        self.tree[place as usize]
            .0
            .map(|parent| self.tree[parent as usize].1.id)
    }

    /// A selection, as it was added.
    pub(super) fn selection(&self, ledger: &Ledger, place: u32) -> Result<Selection, CheckError> {
        let ids = |diffs: &[u32]| -> Result<Vec<DiffId>, CheckError> {
            diffs.iter().map(|&diff| ledger.id(DiffIx(diff))).collect()
        };
        let (change, rank) = (self.change(place)?, self.tree[place as usize].1);
        Ok(Selection {
            parent: self.parent_id(place),
            number: rank.number.0,
            removed: ids(&change.removed)?,
            added: ids(&change.added)?,
            cost: rank.cost,
        })
    }
}

/// How many more rotations `diffs` consume than they make.
fn rotations_of(ledger: &Ledger, diffs: &[u32]) -> Result<NonClifford, CheckError> {
    let (gate_set, mut known) = (ledger.library().gate_set(), HashMap::default());
    diffs.iter().try_fold(NonClifford::default(), |sum, &diff| {
        let ix = ledger.rewrite_of(DiffIx(diff))?;
        let saved = match known.entry(ix.0) {
            Entry::Occupied(saved) => *saved.get(),
            Entry::Vacant(slot) => *slot.insert(ledger.rewrite(ix)?.rotations_saved(gate_set)),
        };
        Ok(sum + saved)
    })
}

fn numbers(ledger: &Ledger, diffs: &[DiffId]) -> Result<Vec<u32>, CheckError> {
    let mut last = None;
    diffs
        .iter()
        .map(|&id| {
            let ix = ledger.find_after(id, last)?;
            last = Some(ix);
            Ok(ix.0)
        })
        .collect()
}
