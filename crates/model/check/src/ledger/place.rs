//! Checks a diff from its parents alone.
//!
//! In a compatible set each edge joins exactly two live ports, so two gates are neighbours exactly
//! when one's output edge is the other's input edge. A diff whose ancestors conflict may pass this
//! check, but no selection can ever hold it.

use std::ops::Range;

use hashbrown::HashMap;
use regraft_circuit::{NO_WIRE, Op};
use regraft_diff::{Diff, DiffId, GateId, MAX_PLACEHOLDERS};
use smallvec::{SmallVec, smallvec};

use super::Ledger;
use super::entry::{Boundaries, Boundary, DiffIx, EdgeId, EntryReader, GateIx, Spent, SpentList};
use super::outline::{FIRST, OpTable, Outline};
use crate::error::{CheckError, Invalid, Mismatch};
use crate::shelf::{Shelf, Table};

/// How many of a diff's parents are found by a scan. A large folded diff can have thousands.
const SCANNED_PARENTS: usize = 16;

struct Parent<'a, S: Shelf + 'a> {
    id: DiffId,
    ix: DiffIx,
    outline: S::Bytes<'a>,
    boundary: Range<usize>,
}

/// The parents met so far in checking one diff.
struct Parents<'a, S: Shelf> {
    ledger: &'a Ledger<S>,
    known: SmallVec<[Parent<'a, S>; 8]>,
    /// The places in `known` of those that are not scanned.
    later: HashMap<DiffId, usize>,
    boundaries: SmallVec<[Boundary; 64]>,
}

/// A consumed gate as its maker left it: at each port, the edges in and out and the wire.
struct Found<'a> {
    gate: GateIx,
    op: &'a Op,
    ports: [Option<Boundary>; 2],
}

fn mismatch(cause: Mismatch) -> CheckError {
    Invalid::Diff(cause).into()
}

impl<'a, S: Shelf> Parents<'a, S> {
    #[inline]
    fn position(&mut self, id: DiffId) -> Result<usize, CheckError> {
        let mut scanned = self.known.iter().take(SCANNED_PARENTS);
        let position = scanned.position(|parent| parent.id == id);
        match position.or_else(|| self.later.get(&id).copied()) {
            Some(position) => Ok(position),
            None => self.meet(id),
        }
    }

    fn meet(&mut self, id: DiffId) -> Result<usize, CheckError> {
        if self.known.len() >= SCANNED_PARENTS {
            self.later.insert(id, self.known.len());
        }
        let shelf = &self.ledger.shelf;
        let ix = self.ledger.find(id)?.ok_or(CheckError::MissingDiff(id))?;
        let (_, bytes) = shelf.entry(Table::Diffs, ix.0)?;
        let mut entry = EntryReader::new(ix, &bytes)?;
        let (_, outline) = shelf.entry(Table::Rewrites, entry.rewrite.0)?;
        let start = self.boundaries.len();
        entry.boundary(|wire| self.boundaries.push(wire))?;
        self.known.push(Parent {
            id,
            ix,
            outline,
            boundary: start..self.boundaries.len(),
        });
        Ok(self.known.len() - 1)
    }

    #[inline(always)]
    fn gate(&mut self, &GateId { diff, index }: &GateId) -> Result<Found<'a>, CheckError> {
        let found = if diff == self.ledger.root_id {
            self.root_gate(index)
        } else {
            let position = self.position(diff)?;
            self.made_gate(&self.known[position], index)
        };
        found.ok_or_else(|| mismatch(Mismatch::NoSuchGate))
    }

    #[inline(always)]
    fn root_gate(&self, index: u32) -> Option<Found<'a>> {
        let (diff, root) = (DiffIx::ROOT, &self.ledger.root);
        let gate = root.gates.get(index as usize)?;
        let at = |port: usize| {
            let wire = Some(gate.wires[port]).filter(|&wire| wire != NO_WIRE)?;
            let input = match self.ledger.root_prev[index as usize][port] {
                FIRST => 2 * root.gates.len() as u32 + wire,
                prev => prev,
            };
            Some(Boundary {
                input: EdgeId { diff, index: input },
                output: EdgeId {
                    diff,
                    index: 2 * index + port as u32,
                },
                wire,
            })
        };
        Some(Found {
            gate: GateIx { diff, index },
            op: &gate.op,
            ports: [at(0), at(1)],
        })
    }

    #[inline(always)]
    fn made_gate(&self, parent: &Parent<'a, S>, index: u32) -> Option<Found<'a>> {
        let diff = parent.ix;
        let record = Outline::read(&parent.outline).made_gate(index)?;
        let boundary = &self.boundaries[parent.boundary.clone()];
        let at = |port: usize| {
            let mut edges = *boundary.get(record.wires()[port] as usize)?;
            if let Some(index) = record.prev(port) {
                edges.input = EdgeId { diff, index };
            }
            if !record.is_last(port) {
                edges.output = EdgeId {
                    diff,
                    index: 2 * index + port as u32,
                };
            }
            Some(edges)
        };
        Some(Found {
            gate: GateIx { diff, index },
            op: self.ledger.ops.get(record.op()),
            ports: [at(0), at(1)],
        })
    }

    /// Consumes the placeholders that lead from `stretch`'s output to the edge `target`.
    #[inline(never)]
    fn bridge<'d>(
        &mut self,
        stretch: &mut Boundary,
        target: EdgeId,
        placeholders: &mut impl Iterator<Item = &'d GateId>,
        mut spend: impl FnMut(GateIx),
    ) -> Result<(), CheckError> {
        while stretch.output != target {
            let found = self.gate(
                placeholders
                    .next()
                    .ok_or_else(|| mismatch(Mismatch::Wiring))?,
            )?;
            match found.ports {
                [Some(edges), None]
                    if edges.input == stretch.output
                        && found.op == self.ledger.ops.get(OpTable::PLACEHOLDER) =>
                {
                    stretch.output = edges.output;
                    spend(found.gate);
                }
                _ => return Err(mismatch(Mismatch::Wiring)),
            }
        }
        Ok(())
    }
}

impl<S: Shelf> Ledger<S> {
    /// Checks that `diff` consumes exactly the `before` of `outline`, and finds its boundary.
    pub(super) fn place(
        &self,
        diff: &Diff,
        outline: &Outline,
    ) -> Result<(Boundaries, SpentList), CheckError> {
        if diff.consumed.len() != outline.before().len()
            || diff.placeholders.len() > MAX_PLACEHOLDERS
        {
            return Err(mismatch(Mismatch::Count));
        }
        let mut parents = Parents {
            ledger: self,
            known: SmallVec::new(),
            later: HashMap::new(),
            boundaries: SmallVec::new(),
        };
        let mut placeholders = diff.placeholders.iter();
        // The first gate on each wire overwrites this, and a rewrite uses every wire.
        let edge = EdgeId {
            diff: DiffIx::ROOT,
            index: 0,
        };
        let mut boundary: Boundaries =
            smallvec![Boundary { input: edge, output: edge, wire: 0 }; outline.wires];
        let mut spent = SpentList::new();
        for (id, record) in diff.consumed.iter().zip(outline.before()) {
            let found = parents.gate(id)?;
            let wires = record.wires();
            if found.op != self.ops.get(record.op())
                || found.ports[1].is_some() != (wires[1] != NO_WIRE)
            {
                return Err(mismatch(Mismatch::Op));
            }
            for (port, edges) in found.ports.into_iter().flatten().enumerate() {
                let stretch = &mut boundary[wires[port] as usize];
                if record.prev(port).is_none() {
                    *stretch = edges;
                } else if stretch.output == edges.input {
                    stretch.output = edges.output;
                } else {
                    let spend = |gate| {
                        spent.push(Spent {
                            gate,
                            placeholder_on: Some(wires[port]),
                        })
                    };
                    parents.bridge(stretch, edges.input, &mut placeholders, spend)?;
                    stretch.output = edges.output;
                }
            }
            spent.push(Spent {
                gate: found.gate,
                placeholder_on: None,
            });
        }
        if placeholders.next().is_some() {
            return Err(mismatch(Mismatch::Count));
        }
        if has_repeat(&spent) {
            return Err(mismatch(Mismatch::Consumed));
        }
        self.check_coupling(outline, &boundary)?;
        Ok((boundary, spent))
    }

    fn check_coupling(&self, outline: &Outline, boundary: &[Boundary]) -> Result<(), Invalid> {
        let Some(coupling) = &self.coupling else {
            return Ok(());
        };
        for wires in outline
            .made()
            .map(|record| record.wires())
            .filter(|wires| wires[1] != NO_WIRE)
        {
            let [a, b] = wires.map(|wire| boundary[wire as usize].wire);
            if !coupling.allows(a, b) {
                return Err(Invalid::Coupling(a, b));
            }
        }
        Ok(())
    }
}

fn has_repeat(spent: &[Spent]) -> bool {
    let key = |spent: &Spent| u64::from(spent.gate.diff.0) << 32 | u64::from(spent.gate.index);
    let mut keys: SmallVec<[u64; 48]> = spent.iter().map(key).collect();
    keys.sort_unstable();
    keys.array_windows().any(|[a, b]| a == b)
}
