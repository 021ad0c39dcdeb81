//! Fans of entanglers from one wire, the *hub*, that all keep the same axis there.

use super::fabric::{End, Fabric};
use super::pauli::{MAX_WIRES, ones};
use super::program::Sort;

/// At most one entangler to each other wire. They are neighbours on the hub, in any order.
#[derive(Clone)]
pub(super) struct Spokes {
    /// The set of those wires.
    pub wires: u64,
    /// For each of them, its entangler's end on the hub.
    ends: [End; MAX_WIRES],
}

impl Default for Spokes {
    fn default() -> Self {
        Self {
            wires: 0,
            ends: [End::default(); MAX_WIRES],
        }
    }
}

impl Spokes {
    #[inline]
    pub fn get(&self, wire: usize) -> Option<End> {
        (self.wires >> wire & 1 == 1).then(|| self.ends[wire])
    }

    pub fn any(&self) -> Option<End> {
        self.get(ones(self.wires).next()?)
    }

    /// Returns the spoke that it replaces.
    #[inline]
    pub fn set(&mut self, wire: usize, end: Option<End>) -> Option<End> {
        let old = self.get(wire);
        self.wires = self.wires & !(1 << wire) | u64::from(end.is_some()) << wire;
        self.ends[wire] = end.unwrap_or_default();
        old
    }

    /// Follows a swap of two wires that has passed.
    pub fn exchange(&mut self, a: usize, b: usize) {
        let other = self.set(a, self.get(b));
        self.set(b, other);
    }

    pub fn holds(&self, fabric: &Fabric<'_>, end: End) -> bool {
        fabric.sort(end) == Sort::Cnot && self.get(fabric.wire(end.far())) == Some(end)
    }

    /// Their ends on the hub, as one meets them in that direction.
    pub fn in_order(&self, fabric: &Fabric<'_>, forwards: bool) -> Vec<End> {
        let along = |start: Option<End>, forwards: bool| {
            let next = move |&end: &End| Some(fabric.beside(end, forwards));
            std::iter::successors(start, next).take_while(|&end| self.holds(fabric, end))
        };
        along(along(self.any(), !forwards).last(), forwards).collect()
    }

    /// Takes in an entangler by its end on the hub. Its far end is beside that of any spoke to its wire.
    pub fn add(&mut self, fabric: &mut Fabric<'_>, end: End, forwards: bool) {
        let wire = fabric.wire(end.far());
        let joined = (self.get(wire)).map_or(Some(end), |old| fabric.join([end, old], forwards));
        self.set(wire, joined);
    }

    /// Takes an entangler that does not touch the hub through the fan. Only the fan changes.
    pub fn let_pass(&mut self, fabric: &mut Fabric<'_>, entangler: End, forwards: bool) {
        let ends = [entangler, entangler.far()];
        let spokes = ends.map(|end| self.get(fabric.wire(end)));
        if let [Some(a), Some(b)] = spokes
            && !(fabric.agrees(entangler, a.far(), forwards)
                && fabric.agrees(entangler.far(), b.far(), forwards))
        {
            fabric.gather([a, b], forwards);
        }
        let cross =
            |at: usize| spokes[at].and_then(|_| fabric.cross(ends[at], forwards, !forwards));
        for spawn in [0, 1].map(cross).into_iter().flatten() {
            self.add(fabric, spawn, forwards);
        }
    }
}
