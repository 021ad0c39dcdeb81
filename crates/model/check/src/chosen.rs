//! The live graph of one selection, and the check of each change to it.

mod graph;
mod sketch;

use hashbrown::HashMap;
use regraft_circuit::{Circuit, Cost};
use regraft_diff::{DiffId, Selection, SelectionId, Snapshot};

use self::graph::{Exchange, LiveGraph};
pub use self::sketch::Sketch;
use crate::error::{CheckError, Invalid};
use crate::ledger::{DiffIx, GateIx, Ledger};
use crate::shelf::Shelf;

/// How many moves are read before the first is made, so that their cache misses overlap.
const MOVES_AT_ONCE: usize = 16;

/// A diff joining the set (true) or leaving it (false).
type Move = (DiffIx, bool);

/// A compatible set of a ledger's diffs whose graph has no cycle. Every method must be given the
/// ledger that `new` was given.
///
/// A refused selection changes nothing. After [`CheckError::Shelf`] the set must be dropped.
#[derive(Clone)]
pub struct Chosen {
    graph: LiveGraph,
    /// A bit for each diff, in words of 64 by their number. Most may never be needed.
    diffs: HashMap<u32, u64>,
    cost: Cost,
    head: Option<(SelectionId, u64)>,
    scratch: [Exchange; MOVES_AT_ONCE],
}

impl Chosen {
    /// The empty set, whose graph is the root.
    pub fn new<S: Shelf>(ledger: &Ledger<S>) -> Self {
        let root = ledger.root();
        Self {
            graph: LiveGraph::new(root),
            diffs: HashMap::new(),
            cost: ledger.library().gate_set().cost_of(root),
            head: None,
            scratch: Default::default(),
        }
    }

    /// The ID and the number of the selection that this is, or `None` for the bare root.
    pub fn head(&self) -> Option<(SelectionId, u64)> {
        self.head
    }

    /// The cost of the graph.
    pub fn cost(&self) -> Cost {
        self.cost
    }

    /// Whether a diff is in the set.
    pub fn contains(&self, ix: DiffIx) -> bool {
        let word = self.diffs.get(&(ix.0 / u64::BITS));
        word.is_some_and(|word| word >> (ix.0 % u64::BITS) & 1 == 1)
    }

    /// The diffs of the set, parents first.
    pub fn diffs(&self) -> impl Iterator<Item = DiffIx> {
        let mut words: Vec<_> = self.diffs.iter().collect();
        words.sort_unstable();
        words.into_iter().flat_map(|(number, word)| {
            let bits = (0..u64::BITS).filter(move |bit| word >> bit & 1 == 1);
            bits.map(move |bit| DiffIx(number * u64::BITS + bit))
        })
    }

    /// Checks a selection that follows this one (ancestry, overlap, cost and cycles) and becomes it.
    pub fn apply<S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        selection: &Selection,
    ) -> Result<(), CheckError> {
        self.apply_all(ledger, [selection])
    }

    /// Becomes the last of a chain of selections, or stays as it is. Only the last one's graph is
    /// searched for cycles, so this is no check of the others.
    pub fn apply_all<'a, S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        selections: impl IntoIterator<Item = &'a Selection>,
    ) -> Result<(), CheckError> {
        self.switch(ledger, [], selections)
    }

    /// Becomes the parent of `selection`, which must be the one that this is.
    pub fn undo<S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        selection: &Selection,
    ) -> Result<(), CheckError> {
        self.switch(ledger, [selection], [])
    }

    /// Crosses a fork: undoes `back` (latest first) and applies `forward`, all or nothing, with one
    /// search for cycles at the end.
    pub fn switch<'a, S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        back: impl IntoIterator<Item = &'a Selection>,
        forward: impl IntoIterator<Item = &'a Selection>,
    ) -> Result<(), CheckError> {
        let (head, mut done) = (self.head, Vec::new());
        let outcome = (|| {
            back.into_iter()
                .try_for_each(|selection| self.step_back(ledger, selection, &mut done))?;
            forward
                .into_iter()
                .try_for_each(|selection| self.step_forward(ledger, selection, &mut done))?;
            if self.graph.is_acyclic() {
                Ok(())
            } else {
                Err(Invalid::Cycle.into())
            }
        })();
        if outcome.is_err() {
            self.head = head;
            for (ix, joined) in done.into_iter().rev() {
                self.scratch[0].load(ledger, ix, !joined)?;
                let reverted = self.toggle(0, (ix, !joined));
                assert!(reverted, "the last move can always be taken back");
            }
        }
        outcome
    }

    fn step_forward<S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        selection: &Selection,
        done: &mut Vec<Move>,
    ) -> Result<(), CheckError> {
        let (parent, number) = self.head.unzip();
        if selection.parent != parent || selection.number != number.unwrap_or(0) + 1 {
            return Err(Invalid::WrongParent.into());
        }
        self.change(
            ledger,
            selection.removed.iter(),
            selection.added.iter(),
            done,
        )?;
        if selection.cost != self.cost {
            return Err(Invalid::Cost {
                claimed: selection.cost,
                actual: self.cost,
            }
            .into());
        }
        self.head = Some((selection.id(), selection.number));
        Ok(())
    }

    fn step_back<S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        selection: &Selection,
        done: &mut Vec<Move>,
    ) -> Result<(), CheckError> {
        if self.head != Some((selection.id(), selection.number)) {
            return Err(Invalid::WrongParent.into());
        }
        self.change(
            ledger,
            selection.added.iter().rev(),
            selection.removed.iter().rev(),
            done,
        )?;
        self.head = selection
            .parent
            .map(|parent| (parent, selection.number - 1));
        Ok(())
    }

    fn change<'a, S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        removed: impl Iterator<Item = &'a DiffId>,
        added: impl Iterator<Item = &'a DiffId>,
        done: &mut Vec<Move>,
    ) -> Result<(), CheckError> {
        let leaving = removed.map(|&id| (id, false));
        let mut wanted = leaving.chain(added.map(|&id| (id, true))).peekable();
        let (mut moves, mut last) = (Vec::with_capacity(MOVES_AT_ONCE), None);
        while wanted.peek().is_some() {
            for (exchange, (id, joins)) in self.scratch.iter_mut().zip(&mut wanted) {
                let ix = ledger.find_after(id, last)?;
                last = Some(ix);
                exchange.load(ledger, ix, joins)?;
                moves.push((id, (ix, joins)));
            }
            self.graph.prefetch(&self.scratch[..moves.len()]);
            for (position, (id, (ix, joins))) in moves.drain(..).enumerate() {
                match self.toggle(position, (ix, joins)) {
                    true => done.push((ix, joins)),
                    false if joins => return Err(Invalid::Overlap(id).into()),
                    false => return Err(Invalid::NotRemovable(id).into()),
                }
            }
        }
        Ok(())
    }

    /// Makes the move that is loaded at `position`, if every gate that it takes out is live. For a
    /// joining diff that means its parents are chosen and it overlaps nothing; for a leaving one,
    /// that it is chosen and none of its children is.
    fn toggle(&mut self, position: usize, (ix, joins): Move) -> bool {
        let exchange = &self.scratch[position];
        let moved = self.graph.exchange(exchange);
        if moved {
            self.cost -= exchange.gain;
            let (word, bit) = (
                self.diffs.entry(ix.0 / u64::BITS).or_default(),
                ix.0 % u64::BITS,
            );
            *word = *word & !(1 << bit) | u64::from(joins) << bit;
        }
        moved
    }

    /// The graph as a circuit to hand out: with its fences, without placeholders.
    pub fn circuit<S: Shelf>(&self, ledger: &Ledger<S>) -> Circuit {
        self.graph.circuit(ledger)
    }

    /// [`Chosen::circuit`], and which of the ledger's gates each of its gates is.
    pub(crate) fn traced<S: Shelf>(&self, ledger: &Ledger<S>) -> (Circuit, Vec<GateIx>) {
        self.graph.traced(ledger)
    }

    /// The graph to build on: every live gate and placeholder, with its ID.
    pub fn snapshot<S: Shelf>(&self, ledger: &Ledger<S>) -> Result<Snapshot, CheckError> {
        let mut sketch = self.sketch(ledger);
        sketch.name(ledger, usize::MAX)?;
        Ok(sketch.finish())
    }

    /// The part of [`Chosen::snapshot`] that reads no history.
    pub fn sketch<S: Shelf>(&self, ledger: &Ledger<S>) -> Sketch {
        self.graph.sketch(ledger)
    }
}
