//! The steps that add one row to a stack.

use regraft_diff::graph::{Node, Port};
use regraft_rules::RuleIx;
use regraft_tile::derivation::{Derivation, Handle};
use regraft_tile::faces::Face;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashMap;

use super::rules::{ADDER, CORE_CNOT, Move, OPEN, ORDERS, SHUTTLE};
use super::{MAX_ROW, Member, StackRules};
use crate::PassRules;
use crate::rules::GadgetRules;
use crate::toffoli::Toffoli;

/// The most gates on the wire of `z` between the first and the last closing that a row takes.
const MAX_SORTED: usize = 16 * MAX_ROW;

/// The steps for a row, all of whose rows before have been placed.
pub(super) fn derive<'a>(
    rules: &PassRules,
    tile: &'a Tokened,
    toffolis: &[Toffoli],
    row: &[Member],
) -> Option<Derivation<'a>> {
    let mut proof = StackProof::new(rules, tile)?;
    if row[0].is_open == [false; 2] {
        for member in row {
            let spelt = proof.respell(&toffolis[member.toffoli], member.roles)?;
            proof.apply(proof.moves.start, &spelt.gates);
        }
    } else {
        proof.stack(toffolis, row)?;
    }
    Some(proof.steps)
}

/// The steps that make these of a Toffoli's wires its `p`, `q` and `r`.
pub(crate) fn reorder<'a>(
    rules: &PassRules,
    tile: &'a Tokened,
    toffoli: &Toffoli,
    roles: [usize; 3],
) -> Option<Derivation<'a>> {
    let mut proof = StackProof::new(rules, tile)?;
    proof.respell(toffoli, roles)?;
    Some(proof.steps)
}

/// A Toffoli in the spelling that the stacking rules take.
struct Spelt {
    gates: Vec<Handle>,
    /// For `p`, `q` and `r`, the rotations just before it, in time order.
    before: [Vec<Handle>; 3],
    /// The rotations that the steps have put just after it on `p`.
    after: Vec<Handle>,
}

struct StackProof<'a, 'b> {
    rules: &'b PassRules,
    kinds: GadgetRules,
    moves: StackRules,
    steps: Derivation<'a>,
}

impl<'a, 'b> StackProof<'a, 'b> {
    fn new(rules: &'b PassRules, tile: &'a Tokened) -> Option<Self> {
        Some(Self {
            rules,
            kinds: rules.gadgets?,
            moves: rules.stack?,
            steps: Derivation::new(tile),
        })
    }

    /// Adds a step on the gates `left`, and returns those that it makes.
    fn apply(&mut self, (rule, count): Move, left: &[Handle]) -> Vec<Handle> {
        self.steps
            .consume(left.iter().filter_map(|&gate| match gate {
                Handle::Standing(node) => Some(node),
                Handle::Made(_) => None,
            }));
        self.steps.apply_many(rule, left[0], count).collect()
    }

    /// Exchanges two neighbours, and returns them in their new order.
    fn exchange(&mut self, faces: [Face; 2], gates: [Handle; 2]) -> Option<[Handle; 2]> {
        let rule: RuleIx = self.rules.swap(faces[0], faces[1])?;
        self.apply((rule, 2), &gates).try_into().ok()
    }

    /// Merges neighbouring rotations into one.
    fn merge(&mut self, turns: impl IntoIterator<Item = Handle>) -> Option<Handle> {
        let face = (self.kinds.rz, 0);
        let merge = (self.rules.merge(face, face)?, 1);
        turns
            .into_iter()
            .reduce(|sum, rz| self.apply(merge, &[sum, rz])[0])
    }

    fn is_rz(&self, port: &Port) -> bool {
        self.steps.tile.token(port.node()).kind() == self.kinds.rz
    }

    /// Moves the rotations that stand amid the Toffoli on one wire out through its square, and
    /// returns them in time order.
    fn clear(
        &mut self,
        toffoli: &Toffoli,
        wire: usize,
        gates: &mut [Handle],
    ) -> Option<Vec<Handle>> {
        let (tile, forwards) = (self.steps.tile, !toffoli.is_pair_first);
        let [from, to] = [!forwards, forwards].map(|end| toffoli.ends[wire][usize::from(end)]);
        let lane = std::iter::once(from).chain(tile.along(from, forwards));
        let (mut passed, mut cleared) = (Vec::new(), Vec::new());
        let [cnot, rz] = [(self.kinds.cnot, 0), (self.kinds.rz, 0)];
        for node in lane.take_while(|&at| at != to).map(Port::node) {
            if let Some(own) = toffoli.gates.iter().position(|&gate| gate == node) {
                passed.push(own);
                continue;
            }
            let mut moving = Handle::Standing(node);
            for &own in passed.iter().rev() {
                match forwards {
                    true => {
                        [moving, gates[own]] = self.exchange([cnot, rz], [gates[own], moving])?
                    }
                    false => {
                        [gates[own], moving] = self.exchange([rz, cnot], [moving, gates[own]])?
                    }
                }
            }
            cleared.insert(if forwards { cleared.len() } else { 0 }, moving);
        }
        Some(cleared)
    }

    fn respell(&mut self, toffoli: &Toffoli, roles: [usize; 3]) -> Option<Spelt> {
        let mut gates = toffoli.gates.map(Handle::Standing).to_vec();
        let mut before = toffoli.ends.map(|[first, _]| {
            let turns = self
                .steps
                .tile
                .along(first, false)
                .take_while(|at| self.is_rz(at));
            let mut turns: Vec<Handle> = turns.map(|at| Handle::Standing(at.node())).collect();
            turns.reverse();
            turns
        });
        let mut after = [(); 3].map(|()| Vec::new());
        for wire in 0..2 {
            let side = if toffoli.is_pair_first {
                &mut after
            } else {
                &mut before
            };
            side[wire].extend(self.clear(toffoli, wire, &mut gates)?);
        }
        if toffoli.is_mirrored {
            let pair = gates.split_off(7);
            gates.extend(self.apply((self.kinds.mirror, 3), &pair));
        }
        if toffoli.is_pair_first {
            gates.rotate_right(3);
            gates = self.apply(self.moves.pass_pair, &gates);
        }
        if toffoli.is_negated {
            gates = self.apply(self.moves.negate, &gates);
            (after.iter_mut().zip(gates.split_off(10))).for_each(|(after, rz)| after.insert(0, rz));
        }
        if let Some(order) = ORDERS.iter().position(|&order| order == roles) {
            gates = self.apply(self.moves.reorder[order], &gates);
        }
        Some(Spelt {
            gates,
            before: roles.map(|wire| std::mem::take(&mut before[wire])),
            after: std::mem::take(&mut after[roles[0]]),
        })
    }

    /// The closings that a member takes, without the rotations after them. Empty where it is not open.
    fn closings(&self, toffoli: &Toffoli, member: &Member) -> [Vec<Node>; 2] {
        [(0, 3), (1, 2)].map(|(role, count)| {
            let way = self
                .steps
                .tile
                .along(toffoli.ends[member.roles[role + 1]][0], false);
            let count = if member.is_open[role] { count } else { 0 };
            let mut gates: Vec<Node> = way
                .skip_while(|at| self.is_rz(at))
                .take(count)
                .map(Port::node)
                .collect();
            gates.reverse();
            gates
        })
    }

    /// Brings `cnots`, which all leave from one wire, into this order there, with nothing between.
    /// Returns what each is then called.
    fn line_up(&mut self, cnots: &[Node]) -> Option<FxHashMap<Node, Handle>> {
        let tile = self.steps.tile;
        let ranks: FxHashMap<Node, usize> = cnots.iter().copied().zip(1..).collect();
        let first = Port::new(
            *cnots.iter().min_by_key(|&&cnot| tile.graph.label(cnot))?,
            0,
        );
        let mut lane = std::iter::once(first)
            .chain(tile.along(first, true))
            .take(MAX_SORTED);
        let (mut sorted, mut missing) = (Vec::<(usize, Face, Handle)>::new(), cnots.len());
        while missing > 0 {
            let port = lane.next()?;
            let rank = ranks.get(&port.node()).copied().unwrap_or(0);
            let face = (tile.token(port.node()).kind(), port.side());
            let (mut moving, place) = (
                Handle::Standing(port.node()),
                sorted.partition_point(|gate| gate.0 <= rank),
            );
            for (_, passed, gate) in sorted[place..].iter_mut().rev() {
                [moving, *gate] = self.exchange([*passed, face], [*gate, moving])?;
            }
            sorted.insert(place, (rank, face, moving));
            missing -= usize::from(rank > 0);
        }
        let lined = sorted[sorted.len() - cnots.len()..]
            .iter()
            .map(|gate| gate.2);
        Some(cnots.iter().copied().zip(lined).collect())
    }

    /// Launches a shuttle at the first member, and sweeps it through the others.
    fn stack(&mut self, toffolis: &[Toffoli], row: &[Member]) -> Option<()> {
        let closings = row
            .iter()
            .map(|member| self.closings(&toffolis[member.toffoli], member));
        let closings: Vec<[Vec<Node>; 2]> = closings.collect();
        let gates = closings.iter().flatten().flatten().copied();
        let cnots: Vec<Node> = gates
            .filter(|&gate| !self.is_rz(&Port::new(gate, 0)))
            .collect();
        let lined = self.line_up(&cnots)?;
        let named = |gate| lined.get(&gate).copied().unwrap_or(Handle::Standing(gate));
        // The CNOT that adds the spine to `z` is taken along past the cores, unless an opening needs it
        // first. Then no core waits for `z`, which leaves them free to be sorted into phases.
        let is_adder_late = row[1..].iter().all(|member| member.is_open == [true; 2]);
        let (mut shuttle, mut trailing, mut adder) = (Vec::new(), Vec::new(), None);
        for (member, closings) in row.iter().zip(closings) {
            let spelt = self.respell(&toffolis[member.toffoli], member.roles)?;
            let ([on_p, on_q, on_r], mut left) = (spelt.before, shuttle);
            let moves = if left.is_empty() {
                self.moves.launch
            } else {
                self.moves.sweep
            };
            if let Some(rz) = left.last_mut() {
                *rz = self.merge([*rz].into_iter().chain(trailing).chain(on_p))?;
            }
            for (closing, turns) in closings.into_iter().zip([on_q, on_r]) {
                if !closing.is_empty() {
                    left.extend(closing.into_iter().map(named));
                    left.push(self.merge(turns)?);
                }
            }
            left.extend(spelt.gates);
            let case = OPEN.iter().position(|&is_open| is_open == member.is_open)?;
            let mut made = self.apply(moves[case], &left);
            let from_end = |place| made[made.len() - place];
            if is_adder_late {
                let gates = [
                    adder.unwrap_or_else(|| from_end(ADDER)),
                    from_end(CORE_CNOT),
                ];
                adder = Some(self.exchange([(self.kinds.cnot, 0); 2], gates)?[1]);
            }
            (shuttle, trailing) = (made.split_off(made.len() - SHUTTLE), spelt.after);
        }
        Some(())
    }
}
