//! The live gates of a set of diffs, and the exchange of one side of a diff for the other.

use regraft_circuit::{Circuit, Cost, DenseWires, Gate, Kind, NO_WIRE};

use super::Sketch;
use crate::error::CheckError;
use crate::ledger::{DiffIx, GateIx, Ledger, OpIx, OpTable};
use crate::network::{Port, Slot};
use crate::order::{Graph, Labelled, Order};
use crate::shelf::Shelf;
use crate::slots::{CONSUMED, Slots};

/// Where a live gate's operation is. With its links and its label it fills half a cache line.
#[derive(Clone, Copy)]
enum Source {
    Root(u32),
    Table(OpIx),
}

/// A gate on one side of a diff, with the rewrite's wires.
#[derive(Clone, Copy)]
struct Piece {
    gate: GateIx,
    op: OpIx,
    wires: [u32; 2],
}

impl Piece {
    fn source(&self) -> Source {
        match self.gate.diff {
            DiffIx::ROOT => Source::Root(self.gate.index),
            _ => Source::Table(self.op),
        }
    }
}

/// What a diff takes out of the graph and puts in, each in time order, as it joins or leaves.
#[derive(Clone, Default)]
pub(super) struct Exchange {
    taken: Vec<Piece>,
    put: Vec<Piece>,
    wires: usize,
    pub gain: Cost,
}

impl Exchange {
    pub fn load<S: Shelf>(
        &mut self,
        ledger: &Ledger<S>,
        diff: DiffIx,
        joins: bool,
    ) -> Result<(), CheckError> {
        let (taken, put) = (&mut self.taken, &mut self.put);
        let (consumed, made) = if joins { (taken, put) } else { (put, taken) };
        consumed.clear();
        made.clear();
        let rewrite = ledger.for_each_spent(diff, |spent| {
            consumed.push(Piece {
                gate: spent.gate,
                op: OpTable::PLACEHOLDER,
                wires: [spent.placeholder_on.unwrap_or(NO_WIRE), NO_WIRE],
            });
        })?;
        ledger.with_outline(rewrite, |outline| {
            let gates = consumed
                .iter_mut()
                .filter(|piece| piece.wires[0] == NO_WIRE);
            for (piece, record) in gates.zip(outline.before()) {
                (piece.op, piece.wires) = (record.op(), record.wires());
            }
            made.extend(outline.made().enumerate().map(|(index, record)| Piece {
                gate: GateIx {
                    diff,
                    index: index as u32,
                },
                op: record.op(),
                wires: record.wires(),
            }));
            self.wires = outline.wires;
            self.gain = if joins { outline.gain } else { -outline.gain };
        })
    }
}

/// A network of gates that can be found by name. It may hold a cycle until it is asked.
#[derive(Clone)]
pub(super) struct LiveGraph {
    network: Graph<Source>,
    wires: DenseWires,
    order: Order,
    slots: Slots,
    /// The slots of the gates at hand.
    found: Vec<Slot>,
    cursors: Vec<Port>,
}

impl LiveGraph {
    pub fn new(root: &Circuit) -> Self {
        let wires = DenseWires::of(root);
        let root = wires.narrow(root);
        let filler = Labelled::new(Source::Table(OpTable::PLACEHOLDER));
        let mut network = Graph::new(root.wires, root.gates.len(), filler);
        let mut cursors: Vec<_> = network.ends().collect();
        let insert = |(index, gate): (usize, &Gate)| {
            let value = Labelled::at(index as u32, Source::Root(index as u32));
            network.insert(value, gate.wires, &mut cursors)
        };
        Self {
            slots: Slots::new(root.gates.iter().enumerate().map(insert).collect()),
            network,
            wires,
            order: Order::default(),
            found: Vec::new(),
            cursors,
        }
    }

    pub fn is_acyclic(&mut self) -> bool {
        self.order.is_acyclic(&mut self.network)
    }

    /// Loads the gates that `exchanges` take, and their neighbours, into the processor's cache.
    pub fn prefetch(&mut self, exchanges: &[Exchange]) {
        self.found.clear();
        for exchange in exchanges {
            let slot = |piece: &Piece| self.slots.get(piece.gate).unwrap_or(CONSUMED);
            self.found.extend(exchange.taken.iter().map(slot));
        }
        let touch = |sum, slot: Slot| sum ^ self.network.neighbour(2 * slot, true);
        let mut sum = self.found.iter().copied().fold(0, touch);
        for &slot in &self.found {
            let beside = [false, true].map(|forward| self.network.beside(slot, forward));
            sum = beside.as_flattened().iter().copied().fold(sum, touch);
        }
        std::hint::black_box(sum);
    }

    /// Makes the exchange, if all that it takes is live.
    pub fn exchange(&mut self, exchange: &Exchange) -> bool {
        self.found.clear();
        // The extra cursor takes the second port of one-wire gates.
        self.cursors.resize(exchange.wires + 1, 0);
        for piece in &exchange.taken {
            let Some(slot) = self.slots.get(piece.gate) else {
                return false;
            };
            self.found.push(slot);
            self.cursors[piece.wires[0] as usize] = 2 * slot;
            self.cursors[exchange.wires.min(piece.wires[1] as usize)] = 2 * slot + 1;
        }
        for piece in &exchange.put {
            let value = Labelled::new(piece.source());
            let slot = self.network.insert(value, piece.wires, &mut self.cursors);
            self.found.push(slot);
        }
        let (taken, put) = self.found.split_at(exchange.taken.len());
        // The last gate first, so that room is made once for each diff.
        for (piece, &slot) in exchange.put.iter().zip(put).rev() {
            self.slots.put(piece.gate, slot);
        }
        for (piece, &slot) in exchange.taken.iter().zip(taken) {
            self.network.remove(slot);
            self.slots.take(piece.gate);
        }
        // Both sides of a diff have a gate or a placeholder on every wire.
        self.order.admit(&mut self.network, put);
        true
    }

    /// Lists the gates that `keep` takes, in time order. Equal graphs give equal orders.
    fn list<S: Shelf>(
        &self,
        ledger: &Ledger<S>,
        mut keep: impl FnMut(Slot, Kind) -> bool,
    ) -> Circuit {
        let (root, mut gates) = (ledger.root(), Circuit::room_for(self.network.len()));
        let acyclic = self.network.sweep(|slot, wires| {
            let op = match self.network.value(slot).value {
                Source::Root(index) => &root.gates[index as usize].op,
                Source::Table(op) => ledger.op(op),
            };
            if keep(slot, op.kind) {
                let op = op.clone();
                gates.push(Gate { op, wires });
            }
        });
        assert!(acyclic, "a chosen set has no cycle");
        let wires = self.wires.count();
        self.wires.widen(Circuit { wires, gates })
    }

    pub fn circuit<S: Shelf>(&self, ledger: &Ledger<S>) -> Circuit {
        self.list(ledger, |_, kind| kind != Kind::PLACEHOLDER)
    }

    pub fn traced<S: Shelf>(&self, ledger: &Ledger<S>) -> (Circuit, Vec<GateIx>) {
        let (mut by_slot, mut gates) = (vec![None; self.network.slots()], Vec::new());
        (self.slots.iter()).for_each(|(gate, slot)| by_slot[slot as usize] = Some(gate));
        let circuit = self.list(ledger, |slot, kind| {
            gates.extend(by_slot[slot as usize].filter(|_| kind != Kind::PLACEHOLDER));
            kind != Kind::PLACEHOLDER
        });
        (circuit, gates)
    }

    pub fn sketch<S: Shelf>(&self, ledger: &Ledger<S>) -> Sketch {
        let (mut positions, mut count) = (vec![0; self.network.slots()], 0_u32);
        let circuit = self.list(ledger, |slot, _| {
            positions[slot as usize] = count;
            count += 1;
            true
        });
        let gates = self.slots.iter();
        let gates = gates.map(|(gate, slot)| (gate, positions[slot as usize]));
        Sketch::new(circuit, gates.collect())
    }
}
