//! Proving a result of any length, in [instalments](Instalments) of one rewrite each.

use std::collections::VecDeque;

use regraft_diff::MAX_REWRITE_STEPS;
use regraft_diff::graph::Node;
use regraft_provers::Proposal;
use regraft_provers::Propose;
use regraft_provers::clifford::scouted::{AXES, STEPS_A_GAIN, for_prover, for_scout, number_of};
use regraft_provers::clifford::{Cast, Outline, Sort};
use regraft_scout::{Instalments, Part};
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use regraft_tile::window::{Cutting, cut_out};
use rustc_hash::FxHashMap;

use crate::PassRules;

/// The most old gates in one rewrite.
pub(super) const MAX_GATES: usize = 48_000;
/// An instalment whose proof is too long is halved, unless it takes in fewer gates than this.
const LEAST_GATES: usize = 2_000;
/// The steps that an instalment should have.
const USUAL_STEPS: usize = MAX_REWRITE_STEPS / 2;

/// A result, as far as it has not been placed.
pub(super) struct Proof {
    result: Instalments,
    /// The gates that it stands for, in time order: the last instalment's landing, and then old gates.
    landing: Vec<Node>,
    old: VecDeque<Node>,
    /// The result's wire for each qubit.
    wires: FxHashMap<u32, u32>,
    /// For each of those, the result's name for each axis where the landing starts.
    names: Vec<[u8; 4]>,
    /// The old gates that the next instalment takes in.
    gates: usize,
    /// The steps that the result is still worth.
    steps: usize,
    /// The two-qubit gates that its instalments have removed so far. The first often add some.
    removed: i64,
}

/// The qubit of each wire.
pub(super) fn qubits(tile: &Tokened, cutting: &Cutting) -> impl Iterator<Item = u32> {
    (cutting.ends.iter()).map(|(first, _)| tile.graph.wires(first.node())[first.side()])
}

impl Proof {
    /// For a `result` with so much `gain` on the wires that [`cut_out`] gives the `old` gates, which are one
    /// stretch of each qubit. The first instalment takes in so many `gates`.
    pub fn new(
        tile: &Tokened,
        old: Vec<Node>,
        result: Vec<Part>,
        gain: usize,
        gates: usize,
    ) -> Self {
        let cutting = cut_out(tile, &old);
        Self {
            result: Instalments::new(cutting.ends.len(), result),
            landing: Vec::new(),
            old: old.into(),
            wires: qubits(tile, &cutting).zip(0..).collect(),
            names: vec![[0, 1, 2, 3]; cutting.ends.len()],
            gates,
            steps: STEPS_A_GAIN * gain,
            removed: 0,
        }
    }

    /// Whether all of the result has been placed.
    pub fn is_done(&self) -> bool {
        self.old.is_empty()
    }

    /// Tries one more instalment. `None` if the rest is given up.
    pub fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let (cast, tile) = (rules.network.as_ref()?.cast, &placer.draft.tile);
        let taken = (self.old.len()).div_ceil(self.old.len().div_ceil(self.gates));
        let region = Vec::from_iter(self.landing.iter().chain(self.old.range(..taken)).copied());
        let cutting = cut_out(tile, &region);
        let wires = Vec::from_iter(qubits(tile, &cutting).map(|qubit| self.wires[&qubit]));
        let outward = |wire: u32, axis: u8| {
            let wire = wires[wire as usize];
            (wire, self.names[wire as usize][usize::from(axis)])
        };
        let ports = (0..wires.len() as u32).flat_map(|wire| [1, 2, 3].map(|axis| (wire, axis)));
        let inward = FxHashMap::from_iter(ports.map(|port| (outward(port.0, port.1), port)));
        let old = Outline::of(cast, &cutting.circuit).ok()?.parts.into_iter();
        let old = Vec::from_iter(old.map(|part| for_scout(part).renamed(outward)));
        let next = (taken < self.old.len()).then(|| self.result.next(&old));
        let new = (next.as_ref()).map_or_else(|| self.result.rest().to_vec(), |it| it.0.concat());
        let is_within = |&wire: &u32| inward.contains_key(&(wire, 1));
        new.iter()
            .flat_map(Part::wires)
            .all(is_within)
            .then_some(())?;
        let parts = new
            .iter()
            .map(|part| part.renamed(|wire, axis| inward[&(wire, axis)]));
        let proposal = Proposal {
            region: &region,
            replacement: Outline {
                wires: wires.len(),
                parts: parts.map(for_prover).collect(),
            },
            // Stopping at a loss would leave gates that no extractor chooses, nor any later win on them.
            most_steps: match self.removed < 0 {
                true => MAX_REWRITE_STEPS,
                false => self.steps,
            },
            is_instalment: next.is_some(),
        };
        let cost = placer.draft.cost;
        let placed = placer.propose(rules, &proposal);
        self.removed += (cost - placer.draft.cost).two_qubit;
        if placed.wins.is_empty() {
            // A landing would leave a coupling's pairs.
            let is_too_long = placed.steps >= MAX_REWRITE_STEPS && !placer.draft.is_coupled();
            self.gates = taken / 2;
            return (is_too_long && taken >= LEAST_GATES).then_some(());
        }
        self.old.drain(..taken);
        self.steps = self.steps.saturating_sub(placed.steps);
        if let Some(([staying, _], rest)) = next {
            let tile = &placer.draft.tile;
            let standing = placed.standing(&region, &tile.graph);
            self.landing = self.pass(cast, tile, standing, &new, staying.len())?;
            self.result = rest;
            let fitting = (taken * USUAL_STEPS / placed.steps.max(1)).max(taken / 2 + 1);
            self.gates = fitting.min(MAX_GATES.checked_sub(self.landing.len())? + 1);
        }
        Some(())
    }

    /// Moves past the gates of the first so many `staying` of the `parts`, and returns the others that are
    /// `standing`. `None` if they are not those parts one for one, as when two rotations have merged.
    fn pass(
        &mut self,
        cast: Cast,
        tile: &Tokened,
        standing: Vec<Node>,
        parts: &[Part],
        staying: usize,
    ) -> Option<Vec<Node>> {
        let mut lanes = vec![Vec::new(); self.names.len()];
        for (at, part) in parts.iter().enumerate().rev() {
            (part.wires().iter()).for_each(|&wire| lanes[wire as usize].push(at));
        }
        let mut landing = Vec::new();
        for node in standing {
            let wires = tile.graph.wires(node).iter();
            let mut wires = wires.map(|qubit| self.wires[qubit] as usize);
            let (sort, wire, other) = (cast.sort(tile, node)?, wires.next()?, wires.next());
            let next = lanes[wire].last().copied();
            if !sort.is_local() {
                let is_alike = parts[lanes[wire].pop()?].is_entangler() == (sort == Sort::Cnot);
                (is_alike && other.is_none_or(|it| lanes[it].pop() == next)).then_some(())?;
            }
            if next.is_none_or(|at| at >= staying) {
                landing.push(node);
            } else {
                let names = &mut self.names[wire];
                let [x, z, y] = AXES.map(|axis| names[usize::from(number_of(sort.carry(axis)))]);
                *names = [0, x, z, y];
            }
        }
        lanes.iter().all(Vec::is_empty).then_some(landing)
    }
}

#[cfg(test)]
mod tests {
    use regraft_qasm::read_qasm;
    use regraft_rules::Library;
    use regraft_tile::fixture::Fixture;

    use super::*;

    #[test]
    fn a_proof_that_runs_out_of_steps_at_a_loss_goes_on_until_it_pays() {
        let library = Library::builtin();
        let read = |gates: String| {
            let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; {gates}");
            let input = read_qasm(text.as_bytes(), library.gate_set());
            input.unwrap().circuit
        };
        let round = "cx q[0],q[1]; rz(0.1) q[0]; rz(0.2) q[1]; h q[1]; cx q[1],q[2]; rz(0.3) q[2];
                     cx q[2],q[3]; rx(0.4) q[3];";
        // The result has two CNOTs that commute with every round, and lacks four at the end.
        let (rounds, spare) = (round.repeat(8), "cx q[1],q[2];".repeat(4));
        let old = read(format!("{rounds} {spare}"));
        let new = read(format!("cx q[0],q[3]; {rounds} cx q[0],q[3];"));
        let rules = PassRules::new(&library);
        let outline = Outline::of(rules.network.as_ref().unwrap().cast, &new).unwrap();
        let result = outline.parts.into_iter().map(for_scout).collect();
        let nodes = Vec::from_iter((0..old.gates.len() as u32).map(Node));
        let mut fixture = Fixture::new(&old, &nodes, None);
        let mut proof = Proof::new(&fixture.draft.tile, nodes, result, 2, 50);
        proof.advance(&rules, &mut fixture.placer()).unwrap();
        assert!(proof.removed < 0);
        proof.steps = 0;
        while !proof.is_done() && proof.advance(&rules, &mut fixture.placer()).is_some() {}
        assert_eq!(fixture.draft.cost.two_qubit, 26);
    }
}
