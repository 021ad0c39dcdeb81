//! Turning a region into its planned network, one move at a time.
//!
//! The circuit equals the region after every move, so the steps can be placed in instalments. Under a
//! coupling each must end on the device's pairs, which the residual does not keep to. So it ends with a
//! *landing*: provisional gates that close the network, and that the next instalment takes in again.

use std::collections::VecDeque;

use regraft_provers::clifford::{
    Axis, Cloth, End, Entangler, Fabric, Lemma, NetworkRules, Rebuild, Sort, Unwritten,
};
use regraft_rules::Library;
use regraft_tile::derivation::Derivation;
use regraft_tile::instances::Instances;
use regraft_tile::reuse::Placer;

use super::dense_proof::DenseProgress;
use super::device::Parts;
use super::plan::{Move, Plan, Style};

pub(super) struct NetworkProof {
    cloth: Cloth,
    way: Way,
}

/// By the form of the residual.
enum Way {
    Sparse(Box<Progress>),
    Dense(Box<DenseProgress>),
}

struct Progress {
    plan: Plan,
    /// How many of its moves have been made.
    moves: usize,
    /// The region's CNOTs and rotations that are ahead, each after its place there.
    ahead: VecDeque<(usize, End)>,
    /// The gates of the last landing that are ahead. They come before those.
    landed: VecDeque<End>,
    /// The rotations that have left `ahead`, each with whether it is ahead no more.
    rotations: Vec<(End, bool)>,
    /// Under a coupling, what the fetched gates have joined, and the *ties*: pairs of entanglers that
    /// cancel, and keep it joined should those gates cancel first.
    parts: Option<Parts>,
    ties: Vec<[End; 2]>,
    rebuild: Rebuild,
}

impl NetworkProof {
    /// `None` if the library lacks the lemmas for the plan's style.
    pub fn new(plan: Plan, rules: &NetworkRules, library: &Library) -> Option<Self> {
        let region = &plan.region;
        let gates = region.gates.iter().zip(&region.nodes);
        let gates = gates.map(|(gate, &node)| (gate.sort, gate.wires.map(u32::from), node));
        let (mut cloth, firsts) = Cloth::new(region.wires, gates);
        let fabric = &mut Fabric::new(rules, &mut cloth);
        let way = match plan.style == Style::DENSE {
            true => Way::Dense(DenseProgress::new(plan, &firsts, fabric, library)?.into()),
            false => Way::Sparse(Progress::new(plan, firsts, fabric).into()),
        };
        Some(Self { cloth, way })
    }

    /// How many of the plan's moves and the region's gates are yet to be taken.
    pub fn left(&self) -> usize {
        match &self.way {
            Way::Sparse(progress) => progress.left(),
            Way::Dense(progress) => progress.left(),
        }
    }

    /// Takes one of them. `None` if the plan does not fit the region.
    pub fn advance(&mut self, rules: &NetworkRules) -> Option<()> {
        let fabric = &mut Fabric::new(rules, &mut self.cloth);
        let progress = match &mut self.way {
            Way::Sparse(progress) => progress,
            Way::Dense(progress) => return progress.advance(fabric),
        };
        progress.advance(fabric)?;
        if progress.left() == 0 {
            (progress.ties.drain(..)).for_each(|tie| Rebuild::cancel(fabric, tie));
        }
        Some(())
    }

    /// Leaves no gate that breaks the coupling, if there is one. `None` if that fails.
    pub fn land(&mut self, rules: &NetworkRules) -> Option<()> {
        match &mut self.way {
            Way::Sparse(it) if it.left() > 0 && it.plan.region.device.is_some() => {
                it.land(&mut Fabric::new(rules, &mut self.cloth))
            }
            _ => Some(()),
        }
    }

    pub fn unwritten(&self) -> Unwritten {
        self.cloth.unwritten()
    }

    /// Places the steps so far. `None` if the tile refuses them.
    pub fn place(&mut self, rules: &NetworkRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let Placer { draft, meter, .. } = placer;
        let fabric = &mut Fabric::new(rules, &mut self.cloth);
        match &self.way {
            Way::Sparse(_) => fabric.shorten_new(),
            Way::Dense(progress) => progress.pause(fabric),
        }
        let mut derivation = Derivation::new(&draft.tile);
        self.cloth.write(&mut derivation);
        let mut outcome = derivation.fold(&draft.library, &mut Instances::default(), meter)?;
        outcome.place_all(draft, meter)?;
        self.cloth.follow(&draft.tile, &outcome)
    }
}

impl Progress {
    /// `firsts` are the region's gates.
    fn new(plan: Plan, firsts: Vec<End>, fabric: &Fabric<'_>) -> Self {
        let (region, gates) = (&plan.region, firsts.into_iter().enumerate());
        Self {
            ahead: (gates.filter(|&(at, _)| !region.gates[at].sort.is_local())).collect(),
            parts: region.device.as_ref().map(|_| Parts::new(region.wires)),
            ties: Vec::new(),
            plan,
            moves: 0,
            landed: VecDeque::new(),
            rotations: Vec::new(),
            rebuild: Rebuild::new(fabric),
        }
    }

    fn left(&self) -> usize {
        (self.plan.moves.len() - self.moves + self.ahead.len()).max(self.landed.len().min(1))
    }

    /// Makes the next move, or takes the next old gate that it needs.
    fn advance(&mut self, fabric: &mut Fabric<'_>) -> Option<()> {
        let is_last = self.ahead.is_empty() && self.landed.is_empty();
        let is_made = match self.plan.moves.get(self.moves) {
            Some(&Move::Rotate(number)) if self.rotations.get(number).is_some_and(|it| it.1) => {
                self.rebuild.rotate(fabric, number)?;
                true
            }
            Some(&(Move::Entangler(entangler) | Move::Close(entangler))) if is_last => {
                self.rebuild.make(fabric, widened(entangler))?;
                true
            }
            Some(&Move::Entangler(entangler)) => {
                self.rebuild.make(fabric, widened(entangler)).is_some()
            }
            _ => false,
        };
        self.moves += usize::from(is_made);
        is_made.then_some(()).or_else(|| self.fetch(fabric))
    }

    fn fetch(&mut self, fabric: &mut Fabric<'_>) -> Option<()> {
        let (gate, number) = match self.landed.pop_front() {
            Some(gate) if fabric.sort(gate) == Sort::Rotation => (
                gate,
                self.rotations.iter().rposition(|it| *it == (gate, false))?,
            ),
            Some(gate) => (gate, 0),
            None => {
                let (at, gate) = self.ahead.pop_front()?;
                if self.plan.style.unskews && self.plan.region.gates[at].is_skewed {
                    fabric.apply(Lemma::SplitQuarter, &[gate]);
                }
                let wires = self.plan.region.gates[at].wires;
                if self.parts.as_mut().is_some_and(|parts| parts.join(wires)) {
                    self.rebuild.fetch(fabric, gate, 0);
                    return self.tie(fabric, wires.map(u32::from));
                }
                if self.plan.region.is_swap(at) {
                    let [second, third] = [self.ahead.pop_front()?, self.ahead.pop_front()?];
                    self.rebuild.fetch_swap(fabric, [gate, second.1, third.1]);
                    return Some(());
                }
                (gate, self.rotations.len())
            }
        };
        if fabric.sort(gate) == Sort::Rotation {
            self.rotations
                .resize(self.rotations.len().max(number + 1), (gate, true));
            self.rotations[number].1 = true;
        }
        self.rebuild.fetch(fabric, gate, number);
        Some(())
    }

    fn tie(&mut self, fabric: &mut Fabric<'_>, wires: [u32; 2]) -> Option<()> {
        let entangler = Entangler {
            wires,
            axes: [Axis::Z; 2],
        };
        let mut make = || {
            self.rebuild.make(fabric, entangler)?;
            Some(self.rebuild.tip(wires[0] as usize))
        };
        let tie = [make()?, make()?];
        self.ties.push(tie);
        Some(())
    }

    fn land(&mut self, fabric: &mut Fabric<'_>) -> Option<()> {
        while !self.landed.is_empty() {
            self.fetch(fabric)?;
        }
        let gates = (self.ahead.front()).map_or(self.plan.region.gates.len(), |next| next.0);
        let moves = self.plan.landing(self.moves, gates)?;
        let rotations = &mut self.rotations;
        let landed = self.rebuild.provisionally(fabric, |rebuild, fabric| {
            let make = |step: Move| match step {
                Move::Rotate(number) => {
                    rotations[number].1 = false;
                    rebuild.rotate(fabric, number).map(|()| rotations[number].0)
                }
                Move::Entangler(entangler) | Move::Close(entangler) => {
                    rebuild.make(fabric, widened(entangler))?;
                    Some(rebuild.tip(entangler.wires[0].into()))
                }
            };
            moves.into_iter().map(make).collect()
        });
        self.landed = landed?.into();
        Some(())
    }
}

pub(super) fn widened(entangler: super::pauli::Entangler) -> Entangler {
    Entangler {
        wires: entangler.wires.map(u32::from),
        axes: entangler.axes,
    }
}
