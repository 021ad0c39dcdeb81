//! The live graph of one selection, and the check of each change to it.

use fixedbitset::FixedBitSet;
use regraft_circuit::{Circuit, Cost, Gate, Kind, NO_WIRE};
use regraft_diff::{DiffId, GateId, Selection, SelectionId, Snapshot};

use crate::error::{CheckError, Invalid};
use crate::ledger::{DiffIx, GateIx, Ledger, OpIx, OpTable};
use crate::network::{Network, Port, Slot};
use crate::order::Order;
use crate::shelf::Shelf;
use crate::slots::{CONSUMED, Slots};

#[derive(Clone, Copy)]
struct Live {
    gate: GateIx,
    op: OpIx,
}

/// A gate on one side of a diff, with the rewrite's wires.
type Piece = (Live, [u32; 2]);

/// A diff joining the set (true) or leaving it (false).
type Move = (DiffIx, bool);

/// A compatible set of a ledger's diffs whose graph has no cycle. Every method must be given the
/// ledger that `new` was given.
///
/// A refused selection changes nothing. After [`CheckError::Shelf`] the set must be dropped.
#[derive(Clone)]
pub struct Chosen {
    network: Network<Live>,
    order: Order,
    slots: Slots,
    diffs: FixedBitSet,
    cost: Cost,
    head: Option<(SelectionId, u64)>,
    scratch: Scratch,
}

#[derive(Clone, Default)]
struct Scratch {
    consumed: Vec<Piece>,
    made: Vec<Piece>,
    /// Those of `consumed`, then those of `made`.
    slots: Vec<Slot>,
    cursors: Vec<Port>,
}

impl Chosen {
    /// The empty set, whose graph is the root.
    pub fn new<S: Shelf>(ledger: &Ledger<S>) -> Self {
        let root = ledger.root();
        let live = |index| Live {
            gate: GateIx {
                diff: DiffIx::ROOT,
                index,
            },
            op: OpTable::PLACEHOLDER,
        };
        let mut network = Network::new(root.wires, root.gates.len(), live(0));
        let mut cursors: Vec<_> = network.ends().collect();
        let insert =
            |(gate, index): (&Gate, u32)| network.insert(live(index), gate.wires, &mut cursors);
        let root_slots = root.gates.iter().zip(0..).map(insert).collect();
        Self {
            order: Order::new(&network),
            network,
            slots: Slots::new(root_slots),
            diffs: FixedBitSet::new(),
            cost: ledger.library().gate_set().cost_of(root),
            head: None,
            scratch: Scratch::default(),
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
        self.diffs.contains(ix.0 as usize)
    }

    /// The diffs of the set, parents first.
    pub fn diffs(&self) -> impl Iterator<Item = DiffIx> {
        self.diffs.ones().map(|ix| DiffIx(ix as u32))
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
            if self.order.is_acyclic(&self.network) {
                Ok(())
            } else {
                Err(Invalid::Cycle.into())
            }
        })();
        if outcome.is_err() {
            self.head = head;
            for (ix, joined) in done.into_iter().rev() {
                let reverted = self.toggle(ledger, (ix, !joined))?;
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
        for (&id, joins) in removed
            .map(|id| (id, false))
            .chain(added.map(|id| (id, true)))
        {
            let ix = ledger.find_after(id, done.last().map(|last| last.0))?;
            if !self.toggle(ledger, (ix, joins))? {
                return Err(if joins {
                    Invalid::Overlap(id)
                } else {
                    Invalid::NotRemovable(id)
                }
                .into());
            }
            done.push((ix, joins));
        }
        Ok(())
    }

    /// Makes one move, if every gate that it takes out is live. For a joining diff that means its
    /// parents are chosen and it overlaps nothing; for a leaving one, that it is chosen and none of
    /// its children is.
    fn toggle<S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        (ix, joins): Move,
    ) -> Result<bool, CheckError> {
        let mut scratch = std::mem::take(&mut self.scratch);
        let (wires, gain) = scratch.load(ledger, ix)?;
        if !joins {
            std::mem::swap(&mut scratch.consumed, &mut scratch.made);
        }
        let moved = self.exchange(&mut scratch, wires);
        if moved {
            self.cost -= if joins { gain } else { -gain };
            self.diffs.grow(ledger.diff_count() as usize);
            self.diffs.set(ix.0 as usize, joins);
        }
        self.scratch = scratch;
        Ok(moved)
    }

    /// Puts `scratch.made` in the place of `scratch.consumed`, if all of that is live.
    fn exchange(&mut self, scratch: &mut Scratch, wires: usize) -> bool {
        scratch.slots.clear();
        scratch.cursors.resize(wires, 0);
        for (live, wires) in &scratch.consumed {
            let Some(slot) = self.slots.get(live.gate) else {
                return false;
            };
            scratch.slots.push(slot);
            for (port, &wire) in (2 * slot..)
                .zip(wires)
                .filter(|(_, wire)| **wire != NO_WIRE)
            {
                scratch.cursors[wire as usize] = port;
            }
        }
        for &(live, wires) in &scratch.made {
            let slot = self.network.insert(live, wires, &mut scratch.cursors);
            self.slots.set(live.gate, slot);
            scratch.slots.push(slot);
        }
        for ((live, _), &slot) in scratch.consumed.iter().zip(&scratch.slots) {
            self.network.remove(slot);
            self.slots.set(live.gate, CONSUMED);
        }
        // Both sides of a diff have a gate or a placeholder on every wire.
        self.order
            .admit(&self.network, &scratch.slots[scratch.consumed.len()..]);
        true
    }

    /// Shows `take` each live gate in time order. Equal graphs give equal orders.
    fn visit<S: Shelf>(&self, ledger: &Ledger<S>, mut take: impl FnMut(GateIx, Gate)) {
        let acyclic = self.network.sweep(|slot, wires| {
            let live = self.network.value(slot);
            take(
                live.gate,
                Gate {
                    op: ledger.op(live.gate, live.op).clone(),
                    wires,
                },
            );
        });
        assert!(acyclic, "a chosen set has no cycle");
    }

    /// The graph as a circuit to hand out: with its fences, without placeholders.
    pub fn circuit<S: Shelf>(&self, ledger: &Ledger<S>) -> Circuit {
        let mut gates = Vec::with_capacity(self.network.len());
        self.visit(ledger, |_, gate| {
            if gate.op.kind != Kind::PLACEHOLDER {
                gates.push(gate);
            }
        });
        Circuit {
            wires: ledger.root().wires,
            gates,
        }
    }

    /// The graph to build on: every live gate and placeholder, with its ID.
    pub fn snapshot<S: Shelf>(&self, ledger: &Ledger<S>) -> Result<Snapshot, CheckError> {
        let count = self.network.len();
        let (mut gates, mut ids, mut makers) = (
            Vec::with_capacity(count),
            Vec::with_capacity(count),
            Vec::new(),
        );
        self.visit(ledger, |live, gate| {
            if live.diff != DiffIx::ROOT {
                makers.push((live.diff, gates.len() as u32));
            }
            ids.push(GateId {
                diff: ledger.root_id(),
                index: live.index,
            });
            gates.push(gate);
        });
        // In this order the shelf is read once, from front to back.
        makers.sort_unstable();
        for run in makers.chunk_by(|a, b| a.0 == b.0) {
            let id = ledger.id(run[0].0)?;
            run.iter()
                .for_each(|&(_, position)| ids[position as usize].diff = id);
        }
        Ok(Snapshot {
            circuit: Circuit {
                wires: ledger.root().wires,
                gates,
            },
            ids,
        })
    }
}

impl Scratch {
    /// Lists both sides of a diff in time order. Returns its number of wires and its gain.
    fn load<S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        diff: DiffIx,
    ) -> Result<(usize, Cost), CheckError> {
        let (rewrite, spent) = ledger.spent(diff)?;
        ledger.with_outline(rewrite, |outline| {
            let mut before = outline.before();
            self.consumed.clear();
            self.consumed.extend(spent.iter().map(|spent| {
                let (op, wires) = match spent.placeholder_on {
                    Some(wire) => (OpTable::PLACEHOLDER, [wire, NO_WIRE]),
                    None => before
                        .next()
                        .map(|gate| (gate.op(), gate.wires()))
                        .expect("the diff was checked"),
                };
                (
                    Live {
                        gate: spent.gate,
                        op,
                    },
                    wires,
                )
            }));
            self.made.clear();
            self.made
                .extend(outline.made().zip(0..).map(|(gate, index)| {
                    (
                        Live {
                            gate: GateIx { diff, index },
                            op: gate.op(),
                        },
                        gate.wires(),
                    )
                }));
            (outline.wires, outline.gain)
        })
    }
}
