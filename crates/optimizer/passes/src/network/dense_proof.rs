//! The moves of a network's proof where a [`Grid`] holds the residual.

use regraft_provers::clifford::{End, Fabric, Grid, Sort};
use regraft_rules::Library;

use super::plan::{Move, Plan};
use super::proof::widened;

/// It fetches every CNOT that waits for no rotation, the cheapest first, and then makes moves.
pub(super) struct DenseProgress {
    /// Those not made yet, last first. The rotations must be in the region's order.
    moves: Vec<Move>,
    /// For each wire, the ends of the CNOTs and rotations that are ahead, last first.
    ahead: Vec<Vec<End>>,
    cnots: usize,
    rotations: Vec<End>,
    grid: Grid,
}

impl DenseProgress {
    /// `firsts` are the region's gates. `None` if the library lacks a grid's lemmas.
    pub fn new(
        plan: Plan,
        firsts: &[End],
        fabric: &mut Fabric<'_>,
        library: &Library,
    ) -> Option<Self> {
        let mut ahead = vec![Vec::new(); plan.region.wires];
        let gates = firsts.iter().copied();
        for first in gates
            .clone()
            .rev()
            .filter(|&it| !fabric.sort(it).is_local())
        {
            let ports = 1 + usize::from(fabric.sort(first) == Sort::Cnot);
            for &end in &[first, first.far()][..ports] {
                ahead[fabric.wire(end)].push(end);
            }
        }
        Some(Self {
            ahead,
            cnots: plan.region.cnots(),
            moves: plan.moves.into_iter().rev().collect(),
            rotations: (gates.filter(|&it| fabric.sort(it) == Sort::Rotation)).collect(),
            grid: Grid::new(fabric, library)?,
        })
    }

    pub fn left(&self) -> usize {
        self.cnots + self.moves.len()
    }

    /// Makes the steps so far fit to be placed.
    pub fn pause(&self, fabric: &mut Fabric<'_>) {
        if self.left() > 0 {
            self.grid.bind(fabric);
        }
    }

    pub fn advance(&mut self, fabric: &mut Fabric<'_>) -> Option<()> {
        let is_ready = |end: &End| {
            fabric.sort(*end) == Sort::Cnot
                && fabric.first(*end) == *end
                && self.ahead[fabric.wire(end.far())].last() == Some(&end.far())
        };
        let nexts = self.ahead.iter().filter_map(|ends| ends.last().copied());
        if let Some(cnot) = (nexts.filter(is_ready)).min_by_key(|&it| self.grid.price(fabric, it)) {
            for end in [cnot, cnot.far()] {
                self.ahead[fabric.wire(end)].pop();
            }
            self.cnots -= 1;
            self.grid.fetch(fabric, cnot);
        } else {
            match self.moves.pop()? {
                Move::Rotate(number) => {
                    let rotation = self.rotations[number];
                    self.ahead[fabric.wire(rotation)].pop_if(|next| *next == rotation)?;
                    self.grid.rotate(fabric, rotation)?;
                }
                Move::Entangler(it) | Move::Close(it) => self.grid.make(fabric, widened(it))?,
            }
        }
        match self.left() {
            0 => self.grid.dissolve(fabric),
            _ => Some(()),
        }
    }
}
