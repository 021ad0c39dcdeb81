//! Turning a region into its planned network, one move at a time.
//!
//! The circuit always has four parts: the new gates, the stars of rotations that have been fetched
//! early, the [`Residual`], and the old gates that are still *ahead*. It equals the region after
//! every move, so the steps can be placed in instalments.

use std::collections::VecDeque;

use super::fabric::{Cloth, End, Fabric, Unwritten};
use super::lemmas::{Lemma, NetworkRules};
use super::pair::{Tip, Ways};
use super::pauli::Entangler;
use super::plan::{Move, Plan};
use super::program::Sort;
use super::residual::{EARLY, LATE, Residual};
use super::star::Star;
use crate::derivation::Derivation;
use crate::instances::Instances;
use crate::reuse::Placer;

pub(super) struct NetworkProof {
    cloth: Cloth,
    progress: Progress,
}

struct Progress {
    moves: VecDeque<Move>,
    /// The CNOTs and rotations that are ahead, each with whether a quarter turn is to be split off.
    ahead: VecDeque<(End, bool)>,
    /// In time order, each with the number of its rotation.
    stars: Vec<(usize, Star)>,
    /// How many rotations are no longer ahead.
    fetched: usize,
    tips: Vec<Tip>,
    residual: Residual,
    ways: Ways,
}

impl NetworkProof {
    pub fn new(plan: Plan, rules: &NetworkRules) -> Self {
        let (region, style) = (plan.region, plan.style);
        let (mut cloth, firsts) = Cloth::new(region.wires, &region.gates, &region.nodes);
        let fabric = Fabric::new(rules, &mut cloth);
        let gates = firsts.into_iter().zip(&region.gates);
        let ahead = gates.filter(|(_, gate)| !gate.sort.is_local());
        let progress = Progress {
            moves: plan.moves.into(),
            ahead: ahead
                .map(|(first, gate)| (first, style.unskews && gate.is_skewed))
                .collect(),
            stars: Vec::new(),
            fetched: 0,
            tips: (0..region.wires)
                .map(|wire| Tip::new(fabric.start(wire)))
                .collect(),
            residual: Residual::new(region.wires),
            ways: Ways::default(),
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
        self.tidy(rules);
        let mut derivation = Derivation::new(&draft.tile);
        self.cloth.write(&mut derivation);
        let mut outcome = derivation.fold(&draft.library, &mut Instances::default(), meter)?;
        outcome.place_all(draft, meter)?;
        self.cloth.follow(&draft.tile, &outcome)
    }

    /// Shortens the words that the unwritten steps have had a part in.
    fn tidy(&mut self, rules: &NetworkRules) {
        let mut fabric = Fabric::new(rules, &mut self.cloth);
        for wire in 0..self.progress.tips.len() {
            let mut end = fabric.start(wire);
            while !fabric.is_ahead(end) {
                let next = fabric.beside(end, true);
                let after = |&at: &End| (at != next).then(|| fabric.next(at, true));
                if std::iter::successors(Some(end), after).any(|at| fabric.is_new(at)) {
                    fabric.shorten(end);
                }
                end = next;
            }
        }
    }
}

impl Progress {
    /// Makes the next move, or takes the next old gate that it needs.
    fn advance(&mut self, fabric: &mut Fabric<'_>) -> Option<()> {
        let is_made = match self.moves.front() {
            Some(&Move::Rotate(number)) if number < self.fetched => {
                self.rotate(fabric, number)?;
                true
            }
            Some(&(Move::Entangler(entangler) | Move::Close(entangler)))
                if self.ahead.is_empty() =>
            {
                self.entangler(fabric, entangler)
                    .or_else(|| self.entangler_by_swaps(fabric, entangler))?;
                true
            }
            Some(&Move::Entangler(entangler)) => self.entangler(fabric, entangler).is_some(),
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
        self.residual.shuffle.let_pass(fabric, gate);
        if fabric.sort(gate) == Sort::Cnot {
            self.residual.absorb(fabric, gate, LATE);
        } else {
            let mut star = Star::new(gate);
            self.residual.let_pass(fabric, &mut star);
            self.stars.push((self.fetched, star));
            self.fetched += 1;
        }
        Some(())
    }

    /// Puts a rotation whose star has shrunk to one wire among the new gates.
    fn rotate(&mut self, fabric: &mut Fabric<'_>, number: usize) -> Option<()> {
        let place = self.stars.iter().position(|star| star.0 == number)?;
        let star = self.stars.remove(place).1;
        star.wires(fabric).is_power_of_two().then_some(())?;
        for (_, earlier) in self.stars[..place].iter_mut().rev() {
            earlier.let_overtake(fabric, star.rotation);
        }
        self.tips[fabric.wire(star.rotation)].end = star.rotation;
        Some(())
    }

    /// Adds an entangler to the new gates, and its twin to the residual. `None`, with nothing changed,
    /// while only gates ahead join its wires.
    fn entangler(&mut self, fabric: &mut Fabric<'_>, entangler: Entangler) -> Option<()> {
        let mut twin = self.ways.make(fabric, &mut self.tips, entangler)?;
        for (_, star) in &mut self.stars {
            twin = star.let_pass(fabric, twin);
        }
        self.residual.absorb(fabric, twin, EARLY);
        Some(())
    }

    /// The same where only swaps join the wires. Each lends a pair, which comes out before them all.
    fn entangler_by_swaps(&mut self, fabric: &mut Fabric<'_>, entangler: Entangler) -> Option<()> {
        let lend = |first: End| {
            let pair = fabric.insert_pair(first, fabric.axis(first));
            (pair.iter()).for_each(|&end| self.residual.shuffle.let_pass(fabric, end));
            pair
        };
        let pairs: Vec<_> = self
            .residual
            .shuffle
            .firsts()
            .into_iter()
            .map(lend)
            .collect();
        let made = self.entangler(fabric, entangler);
        pairs.into_iter().for_each(|pair| _ = fabric.fuse(pair));
        made
    }
}
