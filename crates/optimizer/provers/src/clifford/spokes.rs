//! Fans of entanglers from one wire, the *hub*, that all keep the same axis there.

use super::fabric::{End, Fabric};
use super::sort::Sort;

/// At most one entangler to each other wire. They are neighbours on the hub, in any order.
#[derive(Clone, Default)]
pub(super) struct Spokes {
    /// The [`bit`] of each of those wires.
    pub filter: u64,
    /// Each of them with its entangler's end on the hub, in the order of their bits.
    ends: Vec<(u32, End)>,
}

/// A bit that one wire in 64 has.
#[inline]
pub(super) fn bit(wire: usize) -> u64 {
    1 << (wire % 64)
}

impl Spokes {
    #[inline]
    fn place(&self, wire: usize) -> Option<usize> {
        (self.filter & bit(wire) != 0).then_some(())?;
        let least = (self.filter & (bit(wire) - 1)).count_ones() as usize;
        (least..self.ends.len()).find(|&at| self.ends[at].0 as usize == wire)
    }

    #[inline]
    pub fn get(&self, wire: usize) -> Option<End> {
        Some(self.ends[self.place(wire)?].1)
    }

    #[inline]
    pub fn any(&self) -> Option<End> {
        Some(self.ends.first()?.1)
    }

    pub fn wires(&self) -> impl Iterator<Item = usize> {
        self.ends.iter().map(|&(wire, _)| wire as usize)
    }

    /// Returns the spoke that it replaces.
    #[inline]
    pub fn set(&mut self, wire: usize, end: Option<End>) -> Option<End> {
        match (self.place(wire), end) {
            (Some(at), Some(end)) => Some(std::mem::replace(&mut self.ends[at].1, end)),
            (Some(at), None) => {
                let old = self.ends.remove(at).1;
                let mut beside = self.ends[at.saturating_sub(1)..].iter().take(2);
                if beside.all(|other| bit(other.0 as usize) != bit(wire)) {
                    self.filter ^= bit(wire);
                }
                Some(old)
            }
            (None, end) => {
                let at = (self.ends).partition_point(|other| bit(other.0 as usize) < bit(wire));
                self.ends.insert(at, (wire as u32, end?));
                self.filter |= bit(wire);
                None
            }
        }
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
