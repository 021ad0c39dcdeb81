//! A circuit that may end on permuted wires, as a piece that others can follow.

use crate::frames::Local;
use crate::region::Part;

/// For each wire of what follows, the wire that leads to it, and from its axes to that one's.
pub(crate) type Exits = Vec<(u32, Local)>;

#[derive(Clone)]
pub(crate) struct Passage {
    /// In time order.
    pub parts: Vec<Part>,
    pub exits: Exits,
}

/// A part of what follows, in the names that hold before these `exits`.
fn renamed(part: Part, exits: &[(u32, Local)]) -> Part {
    part.renamed(|wire, axis| (exits[wire as usize].0, exits[wire as usize].1.of(axis)))
}

impl Passage {
    /// One that permutes nothing.
    pub fn new(wires: usize, parts: Vec<Part>) -> Self {
        let exits = (0..wires as u32)
            .map(|wire| (wire, Local::IDENTITY))
            .collect();
        Self { parts, exits }
    }

    /// The number of entanglers.
    pub fn cost(&self) -> usize {
        self.parts.iter().filter(|part| part.is_entangler()).count()
    }

    pub fn then(mut self, next: &Passage) -> Self {
        let exits = &self.exits;
        (self.parts).extend(next.parts.iter().map(|&part| renamed(part, exits)));
        let through = |&(wire, local): &(u32, Local)| {
            let (earlier, back) = exits[wire as usize];
            (earlier, local.then(back))
        };
        self.exits = next.exits.iter().map(through).collect();
        self
    }

    /// Its entanglers alone.
    pub fn skeleton(&self) -> Self {
        let mut skeleton = self.clone();
        skeleton.parts.retain(Part::is_entangler);
        skeleton
    }

    /// The entanglers that undo it.
    pub fn undoing(&self) -> Self {
        let mut exits = self.exits.clone();
        for (wire, &(own, local)) in (0..).zip(&self.exits) {
            exits[own as usize] = (wire, local.inverse());
        }
        let entanglers = self.parts.iter().rev().filter(|part| part.is_entangler());
        let parts = entanglers.map(|&part| renamed(part, &exits)).collect();
        Self { parts, exits }
    }

    /// Without the entanglers that no rotation comes after. It then ends in another frame.
    pub fn trimmed(mut self) -> Self {
        let mut is_needed = vec![false; self.exits.len()];
        self.parts.reverse();
        self.parts.retain(|part| {
            let is_kept =
                !part.is_entangler() || part.wires().iter().any(|&wire| is_needed[wire as usize]);
            (part.wires().iter()).for_each(|&wire| is_needed[wire as usize] = is_kept);
            is_kept
        });
        self.parts.reverse();
        self
    }

    /// Takes its first `count` parts away, and returns them.
    pub fn split_off_start(&mut self, count: usize) -> Self {
        Self::new(self.exits.len(), self.parts.drain(..count).collect())
    }
}
