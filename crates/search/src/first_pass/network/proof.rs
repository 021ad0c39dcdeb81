//! Turning a region into its planned network, one move at a time.
//!
//! The circuit equals the region after every move, so the steps can be placed in instalments.

use std::collections::VecDeque;

use super::plan::{Move, Plan};
use crate::derivation::Derivation;
use crate::instances::Instances;
use crate::prover::clifford::{
    Cloth, End, Entangler, Fabric, Lemma, NetworkRules, Rebuild, Sort, Unwritten,
};
use crate::reuse::Placer;

pub(super) struct NetworkProof {
    cloth: Cloth,
    progress: Progress,
}

struct Progress {
    moves: VecDeque<Move>,
    /// The CNOTs and rotations that are ahead, each with whether a quarter turn is to be split off.
    ahead: VecDeque<(End, bool)>,
    /// How many rotations are no longer ahead.
    fetched: usize,
    rebuild: Rebuild,
}

impl NetworkProof {
    pub fn new(plan: Plan, rules: &NetworkRules) -> Self {
        let (region, style) = (plan.region, plan.style);
        let gates = region.gates.iter().zip(&region.nodes);
        let gates = gates.map(|(gate, &node)| (gate.sort, gate.wires.map(u32::from), node));
        let (mut cloth, firsts) = Cloth::new(region.wires, gates);
        let fabric = Fabric::new(rules, &mut cloth);
        let gates = firsts.into_iter().zip(&region.gates);
        let ahead = gates.filter(|(_, gate)| !gate.sort.is_local());
        let progress = Progress {
            moves: plan.moves.into(),
            ahead: ahead
                .map(|(first, gate)| (first, style.unskews && gate.is_skewed))
                .collect(),
            fetched: 0,
            rebuild: Rebuild::new(&fabric),
        };
        Self { cloth, progress }
    }

    /// How many moves and old gates are yet to be taken.
    pub fn left(&self) -> usize {
        self.progress.moves.len() + self.progress.ahead.len()
    }

    /// Takes one of them. `None` if the plan does not fit the region.
    pub fn advance(&mut self, rules: &NetworkRules) -> Option<()> {
        self.progress
            .advance(&mut Fabric::new(rules, &mut self.cloth))
    }

    pub fn unwritten(&self) -> Unwritten {
        self.cloth.unwritten()
    }

    /// Places the steps so far. `None` if the tile refuses them.
    pub fn place(&mut self, rules: &NetworkRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let Placer { draft, meter, .. } = placer;
        Fabric::new(rules, &mut self.cloth).shorten_new();
        let mut derivation = Derivation::new(&draft.tile);
        self.cloth.write(&mut derivation);
        let mut outcome = derivation.fold(&draft.library, &mut Instances::default(), meter)?;
        outcome.place_all(draft, meter)?;
        self.cloth.follow(&draft.tile, &outcome)
    }
}

impl Progress {
    /// Makes the next move, or takes the next old gate that it needs.
    fn advance(&mut self, fabric: &mut Fabric<'_>) -> Option<()> {
        let is_made = match self.moves.front() {
            Some(&Move::Rotate(number)) if number < self.fetched => {
                self.rebuild.rotate(fabric, number)?;
                true
            }
            Some(&(Move::Entangler(entangler) | Move::Close(entangler)))
                if self.ahead.is_empty() =>
            {
                let (rebuild, entangler) = (&mut self.rebuild, widened(entangler));
                (rebuild.make(fabric, entangler))
                    .or_else(|| rebuild.make_by_swaps(fabric, entangler))?;
                true
            }
            Some(&Move::Entangler(entangler)) => {
                self.rebuild.make(fabric, widened(entangler)).is_some()
            }
            _ => false,
        };
        match is_made {
            true => self.moves.pop_front().map(drop),
            false => self.fetch(fabric),
        }
    }

    fn fetch(&mut self, fabric: &mut Fabric<'_>) -> Option<()> {
        let (gate, is_split) = self.ahead.pop_front()?;
        if is_split {
            fabric.apply(Lemma::SplitQuarter, &[gate]);
        }
        let number = self.fetched;
        self.fetched += usize::from(fabric.sort(gate) == Sort::Rotation);
        self.rebuild.fetch(fabric, gate, number);
        Some(())
    }
}

fn widened(entangler: super::pauli::Entangler) -> Entangler {
    Entangler {
        wires: entangler.wires.map(u32::from),
        axes: entangler.axes,
    }
}
