//! The frame in which a plan names the axes of a wire.

use super::fabric::{End, Fabric};
use super::sort::{Axis, Sort};

/// Where the new gates end on one wire, and what its frame is there.
#[derive(Clone, Copy)]
pub(super) struct Tip {
    pub end: End,
    /// The latest ends that keep two different axes, each with that axis as the plan names it.
    marks: [(End, Axis); 2],
}

impl Tip {
    /// At the start of a wire.
    pub fn new(end: End) -> Self {
        let marks = [(end, Axis::X), (end, Axis::Z)];
        Self { end, marks }
    }

    /// Moves on to the end of an entangler that keeps `axis`.
    pub fn extend(&mut self, end: End, axis: Axis) {
        let other = self.marks[usize::from(self.marks[0].1 == axis)];
        (self.end, self.marks) = (end, [(end, axis), other]);
    }

    /// An axis of the plan, as it is seen from a later end.
    pub fn seen(&self, fabric: &Fabric<'_>, axis: Axis, from: End) -> Axis {
        let seen = |(end, axis): (End, Axis)| {
            let is_start = fabric.sort(end) == Sort::Edge;
            fabric.carried(
                if is_start { axis } else { fabric.axis(end) },
                [end, from],
                true,
            )
        };
        match self.marks.into_iter().find(|mark| mark.1 == axis) {
            Some(mark) => seen(mark),
            None => seen(self.marks[0]).turned(seen(self.marks[1])),
        }
    }
}
