//! Stacking rows of Toffolis.
//!
//! A *row* is a run of Toffolis that share one wire, its *spine*. Each needs phases on four parities
//! of its wires `p`, `q` and `r`. With any other value `z`, phases on `z+q+r` and `z+p+q+r` will do,
//! if each of `q` and `r` gets one on its sum with `z` before, and the opposite one on its sum with
//! `z+p` after. Let `z` be the sum of the spines so far, and that *closing* of one row cancels the
//! *opening* of the next. So a Toffoli whose two wires come from the row before costs three CNOTs.
//!
//! The first row's spine holds `z`. Each `r` is a *carrier*: it holds `z+r` between the rows.

mod differences;
mod proof;
mod rules;

use regraft_diff::graph::{Node, Port};
use regraft_provers::Unproved;
use regraft_tile::derivation::Outcome;
use regraft_tile::instances::Instances;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use rustc_hash::{FxHashMap, FxHashSet};

use self::differences::Differences;
pub(super) use self::proof::reorder;
pub(super) use self::rules::StackRules;
use super::stage::{Setting, Stage, start_if};
use super::toffoli::{self, Toffoli};
use super::{PassRules, PortSet};

/// The most Toffolis in a row, which is one rewrite.
const MAX_ROW: usize = 256;
/// The CNOTs in a Toffoli as it is found.
const CNOTS: i64 = 6;
/// The quarters of a CNOT that walks leave of such a Toffoli. A stack must do better.
const QUARTERS_AFTER_WALKS: i64 = 19;
/// A plan is given up after this many rows that do not make it better.
const MAX_IDLE_ROWS: usize = 6;

/// A Toffoli, and one of its three wires.
type Slot = (usize, usize);

/// A Toffoli's part in a row.
#[derive(Clone, Copy)]
struct Member {
    toffoli: usize,
    /// Which of its wires are `p`, `q` and `r`.
    roles: [usize; 3],
    /// Whether `q` and `r` come straight from the same roles in the row before.
    is_open: [bool; 2],
}

type Row = Vec<Member>;

/// How far the stacking has come in one tile: first every Toffoli is found, and then rows are placed.
#[derive(Default)]
pub(super) struct Stacks {
    toffolis: Vec<Toffoli>,
    /// The gates that belong to one, by their first ports.
    claimed: PortSet,
    /// For each wire of each Toffoli, the Toffolis before and after it with only rotations between.
    beside: Vec<[[Option<Slot>; 2]; 3]>,
    /// The Toffolis that have been rewritten, or are in the plan that is being made.
    is_taken: Vec<bool>,
    /// How many Toffolis have been tried as the start of a stack.
    tried: usize,
    /// The rows of the present stack that are yet to be placed, last first.
    rows: Vec<Row>,
    /// The latest row, while there is no credit to place the rest of it.
    unplaced: Option<Outcome>,
    /// The `q` wires of the present stack's first row.
    first_row: Vec<u32>,
    /// The gates that the present stack's rows have made. Later rows have consumed some.
    made: Vec<Node>,
    /// What is left to do for the last stack, once its rows are placed.
    differences: Option<Differences>,
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.stack.is_some() && at.is_free(), Stacks::default)
}

impl Stage for Stacks {
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        _: &mut Vec<Node>,
    ) {
        self.read(rules, &placer.draft.tile, node);
    }

    fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        self.stack(rules, placer)
    }
}

impl Stacks {
    /// Notes the Toffoli that the gate starts, if any.
    pub fn read(&mut self, rules: &PassRules, tile: &Tokened, node: Node) {
        let is_free = |gate: &Node| !self.claimed.has(Port::new(*gate, 0));
        let found = rules
            .gadgets
            .and_then(|kinds| Toffoli::at(kinds, tile, node, is_free));
        if let Some(toffoli) = found {
            for gate in toffoli.gates {
                *self.claimed.at(Port::new(gate, 0)) = true;
            }
            self.toffolis.push(toffoli);
        }
    }

    /// Places one more row, or one more change to a finished stack. `None` once all is done.
    pub fn stack(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        if self.beside.len() < self.toffolis.len() {
            self.link(rules, &placer.draft.tile)?;
        }
        if let Some(mut differences) = self.differences.take() {
            self.differences = differences.advance(rules, placer).map(|()| differences);
            return Some(());
        }
        while self.is_between_stacks() {
            self.toffolis.get(self.tried)?;
            self.rows = self.best_plan(self.tried, &mut placer.meter.tries);
            self.tried += 1;
            let first_row = self.rows.last().into_iter().flatten();
            self.first_row = first_row
                .map(|member| self.qubit((member.toffoli, member.roles[1])))
                .collect();
        }
        if self.place_row(rules, placer).is_none() {
            self.rows.clear();
        }
        if self.is_between_stacks() {
            placer.meter.tries += self.made.len() as u64 / 4;
            self.differences = Differences::plan(
                rules,
                &placer.draft.tile,
                std::mem::take(&mut self.made),
                &self.first_row,
            );
        }
        Some(())
    }

    fn is_between_stacks(&self) -> bool {
        self.rows.is_empty() && self.unplaced.is_none()
    }

    fn link(&mut self, rules: &PassRules, tile: &Tokened) -> Option<()> {
        // By its second CNOT a Toffoli has met all three wires, so this is a time order.
        (self.toffolis).sort_by_key(|toffoli| tile.graph.label(toffoli.gates[2]));
        let (kinds, count) = (rules.gadgets?, self.toffolis.len());
        let slots = || (0..count).flat_map(|at| (0..3).map(move |wire| (at, wire)));
        let ends = |(at, wire): Slot| self.toffolis[at].ends[wire];
        let starts: FxHashMap<Port, Slot> = slots().map(|slot| (ends(slot)[0], slot)).collect();
        self.beside = vec![[[None; 2]; 3]; count];
        self.is_taken = vec![false; count];
        for slot in slots() {
            let next = toffoli::past_turns(kinds, tile, ends(slot)[1], true);
            if let Some(&next) = next.and_then(|port| starts.get(&port)) {
                self.beside[slot.0][slot.1][1] = Some(next);
                self.beside[next.0][next.1][0] = Some(slot);
            }
        }
        Some(())
    }

    fn place_row(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let Placer { draft, meter, .. } = placer;
        let mut outcome = match self.unplaced.take() {
            Some(outcome) => outcome,
            None => {
                let row = self.rows.pop()?;
                self.mark(&row, true);
                let mut gates = row
                    .iter()
                    .flat_map(|member| self.toffolis[member.toffoli].gates);
                gates
                    .all(|gate| draft.tile.graph.is_live(gate))
                    .then_some(())?;
                let proof = proof::derive(rules, &draft.tile, &self.toffolis, &row);
                meter.proved(proof.ok_or(Unproved::Stuck))?.fold(
                    &draft.library,
                    &mut Instances::default(),
                    meter,
                )?
            }
        };
        outcome.place(draft, meter)?;
        match outcome.is_placed() {
            true => self.made.extend(outcome.made()),
            false => self.unplaced = Some(outcome),
        }
        Some(())
    }

    fn mark(&mut self, row: &Row, is_taken: bool) {
        for member in row {
            self.is_taken[member.toffoli] = is_taken;
        }
    }

    /// The neighbour along a wire, unless it is taken.
    fn free_beside(&self, (at, wire): Slot, forwards: bool) -> Option<Slot> {
        self.beside[at][wire][usize::from(forwards)].filter(|&(next, _)| !self.is_taken[next])
    }

    fn qubit(&self, (at, wire): Slot) -> u32 {
        self.toffolis[at].qubits[wire]
    }

    /// The best stack that starts with the Toffoli, last row first. Empty if none pays.
    fn best_plan(&mut self, first: usize, tries: &mut u64) -> Vec<Row> {
        let mut best = (0, Vec::new());
        for head in (0..3).map(|wire| (first, wire)) {
            if !self.is_taken[first] && self.free_beside(head, false).is_none() {
                best = std::cmp::max_by_key(self.plan(head, tries), best, |plan| plan.0);
            }
        }
        best.1.reverse();
        best.1
    }

    /// The stack whose first row starts at `head`, and the quarters of a CNOT that it saves.
    fn plan(&mut self, head: Slot, tries: &mut u64) -> (i64, Vec<Row>) {
        let mut spines = FxHashSet::default();
        let mut next = Some(self.row_from(head, &spines, |(toffoli, spine)| {
            let [q, r] = others(spine);
            Some(Member {
                toffoli,
                roles: [spine, q, r],
                is_open: [false; 2],
            })
        }));
        let (mut rows, mut saved, mut best) = (Vec::new(), 0, (0, 0));
        while let Some(row) = next.take().filter(|_| rows.len() <= best.1 + MAX_IDLE_ROWS) {
            let most = CNOTS * row.len() as i64;
            let cost = if rows.is_empty() { most } else { cost(&row) };
            if cost > most {
                break;
            }
            *tries += row.len() as u64 / 2;
            saved += QUARTERS_AFTER_WALKS * row.len() as i64 - 4 * cost;
            best = best.max((saved, rows.len() + 1));
            self.mark(&row, true);
            spines.insert(self.qubit((row[0].toffoli, row[0].roles[0])));
            next = self.row_after(&row, &spines);
            rows.push(row);
        }
        rows.iter().for_each(|row| self.mark(row, false));
        rows.truncate(best.1);
        (best.0, rows)
    }

    /// Follows a spine for as long as `member` accepts, and no qubit comes twice or is in `spines`.
    fn row_from(
        &self,
        head: Slot,
        spines: &FxHashSet<u32>,
        member: impl Fn(Slot) -> Option<Member>,
    ) -> Row {
        let mut seen = FxHashSet::default();
        let mut is_new = |qubit| !spines.contains(&qubit) && seen.insert(qubit);
        std::iter::successors(Some(head), |&slot| self.free_beside(slot, true))
            .take(MAX_ROW)
            .take_while(|&(at, spine)| {
                others(spine)
                    .iter()
                    .all(|&wire| is_new(self.qubit((at, wire))))
            })
            .map_while(member)
            .collect()
    }

    /// The row on the spine that most of the Toffolis straight after `row` share.
    fn row_after(&self, row: &Row, spines: &FxHashSet<u32>) -> Option<Row> {
        // For each wire that leads on to a Toffoli: where it comes from, and its role there.
        let mut sources: FxHashMap<Slot, (usize, usize)> = FxHashMap::default();
        let mut votes: FxHashMap<u32, (usize, Slot)> = FxHashMap::default();
        for (source, role) in row.iter().flat_map(|member| [(member, 1), (member, 2)]) {
            let Some((at, wire)) = self.free_beside((source.toffoli, source.roles[role]), true)
            else {
                continue;
            };
            sources.insert((at, wire), (source.toffoli, role));
            for spine in others(wire).map(|spine| (at, spine)) {
                votes.entry(self.qubit(spine)).or_insert((0, spine)).0 += 1;
            }
        }
        votes.retain(|qubit, _| !spines.contains(qubit));
        let member = |(toffoli, spine): Slot| {
            let mut wires = others(spine);
            let mut from = wires.map(|wire| sources.get(&(toffoli, wire)).copied());
            // Two Toffolis on one pair of wires merge, which is better still.
            let is_repeat = matches!(from, [Some(q), Some(r)] if q.0 == r.0);
            let is_crossed = match from {
                [Some((_, role)), _] => role == 2,
                [None, other] => other?.1 == 1,
            };
            if is_crossed {
                wires.reverse();
                from.reverse();
            }
            (!is_repeat).then(|| Member {
                toffoli,
                roles: [spine, wires[0], wires[1]],
                is_open: [1, 2].map(|role| from[role - 1].is_some_and(|source| source.1 == role)),
            })
        };
        let (_, middle) = votes.into_values().max()?;
        let back = std::iter::successors(Some(middle), |&slot| self.free_beside(slot, false));
        let head = back
            .take(MAX_ROW)
            .take_while(|&slot| member(slot).is_some())
            .last()?;
        Some(self.row_from(head, spines, member)).filter(|row| !row.is_empty())
    }
}

/// The other two of a Toffoli's wires.
fn others(wire: usize) -> [usize; 2] {
    [[1, 2], [0, 2], [0, 1]][wire]
}

/// The CNOTs that a row adds to a stack: two for its spine, three for each Toffoli, and those that
/// open and close its new wires.
fn cost(row: &Row) -> i64 {
    let of = |&Member {
                  is_open: [q, r], ..
              }: &Member| 3 + 6 * i64::from(!q) + 3 * i64::from(!r);
    2 + row.iter().map(of).sum::<i64>()
}
