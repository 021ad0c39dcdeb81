//! Keeping each neighbourhood of a region from melting.
//!
//! The heat that suits a molecule on a dozen wires ruins a wide adder beside it: there the entanglers that
//! are added drift apart along runs that commute, and never cancel again. So the region is cut into
//! *cells*, and one that has swollen past its allowance gets less heat. A cell that has gained has that
//! much more room. See `journal/scout-clusters.md`.

use std::collections::VecDeque;

use crate::web::{PortIx, Web};

/// The entanglers in a cell.
const CELL: usize = 192;
/// The least, the first and the most factor on a cell's heat.
const FACTORS: [f32; 3] = [0.02, 0.3, 1.0];
/// In each round, the logarithm of that moves by so many times the share by which the cell is off.
const RESPONSE: f32 = 4.0;

/// A cell by its number.
pub(crate) type Cell = u32;

pub(crate) struct Thermostat {
    /// The cell of each rotation and each start of a wire, by port. Entanglers come and go, and these stay.
    marks: Vec<Cell>,
    /// For each cell, the entanglers that it began with, and the factor on its heat.
    sizes: Vec<u32>,
    pub factors: Vec<f32>,
}

impl Thermostat {
    pub fn new(web: &Web) -> Self {
        let (cells, count) = partition(web);
        let mut marks = vec![0; web.entanglers as usize];
        for wire in 0..web.wires() as PortIx {
            let first = web.along(wire).find(|&port| web.is_entangler(port));
            let mut cell = first.map_or(0, |port| cells[web.number(port)]);
            marks[2 * wire as usize] = cell;
            for port in web.along(wire) {
                match marks.get_mut(port as usize) {
                    Some(mark) => *mark = cell,
                    None => cell = cells[web.number(port)],
                }
            }
        }
        let mut new = Self {
            marks,
            sizes: Vec::new(),
            factors: vec![FACTORS[1]; count],
        };
        new.sizes = new.count(&new.cells(web));
        new
    }

    /// Steers each cell towards being this share larger than it began. Returns each entangler's cell.
    pub fn adjust(&mut self, web: &Web, swelling: f32) -> Vec<Cell> {
        let cells = self.cells(web);
        let sizes = self.count(&cells).into_iter().zip(&self.sizes);
        for (factor, (now, &first)) in self.factors.iter_mut().zip(sizes) {
            let room = 1.0 + swelling - now as f32 / first.max(1) as f32;
            *factor = (*factor * (RESPONSE * room).exp()).clamp(FACTORS[0], FACTORS[2]);
        }
        cells
    }

    /// The cell of each entangler: that of the nearer mark before it.
    fn cells(&self, web: &Web) -> Vec<Cell> {
        let mut nearest = vec![(u32::MAX, 0); web.cost()];
        for wire in 0..web.wires() as PortIx {
            let (mut distance, mut cell) = (0, self.marks[2 * wire as usize]);
            for port in web.along(wire) {
                distance += 1;
                if let Some(&mark) = self.marks.get(port as usize) {
                    (distance, cell) = (0, mark);
                } else if distance < nearest[web.number(port)].0 {
                    nearest[web.number(port)] = (distance, cell);
                }
            }
        }
        nearest.into_iter().map(|(_, cell)| cell).collect()
    }

    fn count(&self, cells: &[Cell]) -> Vec<u32> {
        let mut counts = vec![0; self.factors.len()];
        cells.iter().for_each(|&cell| counts[cell as usize] += 1);
        counts
    }
}

/// A cell for each entangler, grown breadth first, and how many there are. A scrap joins a neighbour.
fn partition(web: &Web) -> (Vec<Cell>, usize) {
    let size = CELL;
    let (mut cells, mut count) = (vec![Cell::MAX; web.cost()], 0);
    for seed in web.order().into_iter().filter(|&it| web.is_entangler(it)) {
        let (mut queue, mut members, mut beside) = (VecDeque::from([seed]), Vec::new(), None);
        while let Some(port) = queue.pop_front().filter(|_| members.len() < size) {
            let cell = &mut cells[web.number(port)];
            if *cell == Cell::MAX {
                *cell = count;
                members.push(web.number(port));
                let nexts = (0..4).map(|at| web.timed(port ^ (at / 2), at % 2 == 1));
                queue.extend(nexts.filter(|&next| web.is_entangler(next)));
            } else if *cell != count {
                beside = Some(*cell);
            }
        }
        match beside.filter(|_| members.len() < size / 3) {
            Some(other) => members.into_iter().for_each(|it| cells[it] = other),
            None => count += 1,
        }
    }
    (cells, count as usize)
}
