//! What a trek starts from, and what it ends with.

use crate::frames::{Axis, Local};
use crate::passage::{Exits, Passage};
use crate::web::{PortIx, TIMELESS, Web};

/// A gate without the local Cliffords around it. An axis is 1 for `X`, 2 for `Z` and 3 for `Y`, as they
/// are at the start of the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// A CNOT up to local Cliffords, by its two wires and the axis that it keeps on each.
    Entangler([u32; 2], [u8; 2]),
    /// A rotation, by its wire and axis.
    Rotation(u32, u8),
}

impl Part {
    /// Whether it costs a CNOT.
    pub fn is_entangler(&self) -> bool {
        matches!(self, Part::Entangler(..))
    }

    /// With another wire and axis for each of its own.
    pub fn renamed(self, port: impl Fn(u32, u8) -> (u32, u8)) -> Self {
        match self {
            Part::Rotation(wire, axis) => Part::Rotation(port(wire, axis).0, port(wire, axis).1),
            Part::Entangler(wires, axes) => {
                let ports = [0, 1].map(|side| port(wires[side], axes[side]));
                Part::Entangler(ports.map(|it| it.0), ports.map(|it| it.1))
            }
        }
    }

    /// Each of its wires with the axis that it keeps there.
    pub(crate) fn ports(&self) -> impl Iterator<Item = (u32, u8)> {
        let axes = match self {
            Part::Entangler(_, axes) => axes,
            Part::Rotation(_, axis) => std::slice::from_ref(axis),
        };
        self.wires().iter().copied().zip(axes.iter().copied())
    }

    /// Its one wire or two.
    pub fn wires(&self) -> &[u32] {
        match self {
            Part::Entangler(wires, _) => wires,
            Part::Rotation(wire, _) => std::slice::from_ref(wire),
        }
    }
}

/// One wire of a region. A path outside the region may lead from one stretch to another, so the
/// stretch's gates must stay between two times.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stretch {
    /// They come after this.
    pub after: Option<u64>,
    /// They come before this.
    pub before: Option<u64>,
}

/// For each wire, the others that an entangler may join it to, unless it may join any two.
pub type Neighbours = Option<Vec<Vec<u32>>>;

/// Some gates of a circuit.
#[derive(Clone, Debug, Default)]
pub struct Region {
    /// At most 65,536.
    pub wires: Vec<Stretch>,
    /// Each after its time, which rises along each wire.
    pub parts: Vec<(u64, Part)>,
    /// The pairs that a coupling allows.
    pub neighbours: Neighbours,
}

impl Region {
    pub(crate) fn web(&self) -> Web {
        let is_rotation = |(_, part): &&(u64, Part)| matches!(part, Part::Rotation(..));
        let mut web = Web::new(
            self.wires.len(),
            self.parts.iter().filter(is_rotation).count(),
        );
        // Of equal times, a stretch's end comes first: one gate outside may lead from it to a start.
        let mut timed = Vec::new();
        for (start, stretch) in (0..).step_by(2).zip(&self.wires) {
            timed.extend(stretch.before.map(|time| (time, 0, start + 1)));
            timed.extend(stretch.after.map(|time| (time, 2, start)));
        }
        let mut rotation = web.rotations;
        let append = |web: &mut Web, port, wire: u32, axis| {
            web.insert(port, web[2 * wire + 1].beside[0], axis)
        };
        for &(time, part) in &self.parts {
            match part {
                Part::Rotation(wire, axis) => {
                    append(&mut web, rotation, wire, axis);
                    rotation += 1;
                }
                Part::Entangler(wires, axes) => {
                    let first = web.add_entangler();
                    (0..2).for_each(|side| {
                        append(&mut web, first + side as PortIx, wires[side], axes[side])
                    });
                    timed.push((time, 1, first));
                }
            }
        }
        timed.sort_unstable();
        web.set_times(&Vec::from_iter(timed.into_iter().map(|(_, _, port)| port)));
        web
    }
}

impl Web {
    /// With every wire open.
    pub fn of(passage: Passage) -> Self {
        let region = Region {
            wires: vec![Stretch::default(); passage.exits.len()],
            parts: (0..).zip(passage.parts).collect(),
            neighbours: None,
        };
        Self::leading(&region, passage.exits)
    }

    /// That of a region whose wires lead to the `exits` of a [`Passage`].
    pub fn leading(region: &Region, exits: Exits) -> Self {
        let mut web = region.web();
        let last = |&(wire, _): &(u32, Local)| web[2 * wire + 1].beside[0];
        let lasts = Vec::from_iter(exits.iter().map(last));
        for ((last, (_, local)), end) in lasts.into_iter().zip(exits).zip((1..).step_by(2)) {
            web[last].exit = local.inverse();
            web.join(last, end);
        }
        web
    }

    /// Each port must know its wire.
    pub fn passage(&self) -> Passage {
        let (region, exits) = self.region();
        let parts = region.parts.into_iter().map(|it| it.1).collect();
        Passage { parts, exits }
    }

    /// The same with the bounds of its wires, and no coupling.
    pub fn region(&self) -> (Region, Exits) {
        // For each wire, its latest port, and the way from the axes there to those at the start.
        let mut fronts =
            Vec::from_iter((0..self.wires() as PortIx).map(|wire| (2 * wire, Local::IDENTITY)));
        let mut parts = Vec::new();
        let mut reach = |parts: &mut Vec<Part>, wire: u32| -> Axis {
            let (port, back) = &mut fronts[wire as usize];
            loop {
                (*port, *back) = (
                    self[*port].beside[1],
                    self[*port].exit.inverse().then(*back),
                );
                let axis = back.of(self[*port].axis);
                if self[*port].time != TIMELESS {
                    return axis;
                }
                parts.push(Part::Rotation(wire, axis));
            }
        };
        // A part's time is its place in the high half. That leaves room for the bounds in their order.
        let mut wires = vec![Stretch::default(); self.wires()];
        for (first, place) in self.order().into_iter().zip(1..) {
            if self.is_entangler(first) {
                let wires = [first, first + 1].map(|port| self[port].wire.into());
                let axes = wires.map(|wire| reach(&mut parts, wire));
                parts.push(Part::Entangler(wires, axes));
            } else if first % 2 == 0 {
                wires[first as usize / 2].after = Some((parts.len() as u64) << 32 | place);
            } else {
                reach(&mut parts, first / 2);
                wires[first as usize / 2].before = Some((parts.len() as u64) << 32 | place);
            }
        }
        for (wire, _) in (0..).zip(&wires).filter(|it| it.1.before.is_none()) {
            reach(&mut parts, wire);
        }
        let mut exits = Passage::new(self.wires(), Vec::new()).exits;
        for (wire, (end, back)) in (0..).zip(fronts) {
            exits[end as usize / 2] = (wire, back);
        }
        let region = Region {
            wires,
            parts: (1..).map(|place| place << 32).zip(parts).collect(),
            neighbours: None,
        };
        (region, exits)
    }
}
