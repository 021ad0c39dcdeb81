//! The result of a brief search, which stands for a slice until a long one is over.
//!
//! The long search goes on from the old gates, whose periods still show. Both results have their rotations, so the
//! Clifford prover leads from one to the other.

use regraft_diff::MAX_REWRITE_STEPS;
use regraft_diff::graph::Node;
use regraft_provers::clifford::Outline;
use regraft_provers::clifford::scouted::for_prover;
use regraft_provers::sets::Sets;
use regraft_provers::{Proposal, Propose};
use regraft_scout::Part;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use regraft_tile::window::cut_out;
use rustc_hash::FxHashMap;

use super::proof::{MAX_GATES, Proof, qubits};
use crate::PassRules;

pub(super) struct Foretaste {
    /// The gates that stand for the slice, in time order, and their CNOTs.
    gates: Vec<Node>,
    cnots: usize,
    /// The qubit of each wire that the old gates had.
    qubits: Vec<u32>,
}

fn cnots_of(parts: &[Part]) -> usize {
    parts.iter().filter(|it| it.is_entangler()).count()
}

impl Foretaste {
    /// Puts a `result` in place of the `old` gates, if it is cheaper and any other could follow it.
    pub fn place(
        old: &[Node],
        result: Vec<Part>,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
    ) -> Option<Self> {
        let cutting = cut_out(&placer.draft.tile, old);
        let (wires, cnots) = (cutting.ends.len(), cnots_of(&result));
        let pairs = || (cutting.circuit.gates.iter()).filter(|it| it.arity() == 2);
        let mut joined = Sets::new(wires);
        for part in &result {
            if let &Part::Entangler(wires, _) = part {
                joined.connect(wires);
            }
        }
        // No proof could join two wires again.
        (cnots < pairs().count() && !pairs().any(|it| joined.connect(it.wires))).then_some(())?;
        let qubits = qubits(&placer.draft.tile, &cutting).collect();
        let proposal = Proposal {
            region: old,
            replacement: Outline {
                wires,
                parts: result.into_iter().map(for_prover).collect(),
            },
            most_steps: MAX_REWRITE_STEPS / 3,
            is_instalment: true,
        };
        let placed = placer.propose(rules, &proposal);
        (!placed.wins.is_empty()).then(|| Self {
            gates: placed.standing(old, &placer.draft.tile.graph),
            cnots,
            qubits,
        })
    }

    /// The way on to a `result` with so much `gain` on the old gates. `None` if that is no cheaper.
    pub fn proof(self, tile: &Tokened, result: Vec<Part>, gain: usize) -> Option<Proof> {
        (cnots_of(&result) < self.cnots).then_some(())?;
        let wires = FxHashMap::from_iter(qubits(tile, &cut_out(tile, &self.gates)).zip(0..));
        let wire_of = |wire: u32| wires.get(&self.qubits[wire as usize]).copied();
        let mut used = result.iter().flat_map(Part::wires);
        used.all(|&it| wire_of(it).is_some()).then_some(())?;
        let renamed = |it: Part| it.renamed(|wire, axis| (wire_of(wire).unwrap_or(0), axis));
        let result = result.into_iter().map(renamed).collect();
        Some(Proof::new(tile, self.gates, result, gain, MAX_GATES))
    }
}
