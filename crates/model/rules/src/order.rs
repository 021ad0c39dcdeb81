//! Which gates may pass each other, and so which circuits are mere reorderings of one another.

use crate::header::Header;
use crate::meaning::Meaning;
use crate::sound::phase_between;
use crate::{AngleExpr, Pattern};
use regraft_circuit::Kind;

/// The rotations whose axes a port may share. Ports on one axis commute.
const AXES: [&str; 2] = ["rz", "rx"];

/// The commutation of a gate set.
pub(crate) struct Order {
    /// By kind and port: a position in [`AXES`].
    axes: Vec<[Option<usize>; 2]>,
    /// By kind: whether the gate is the same with its two wires exchanged.
    symmetric: Vec<bool>,
}

impl Order {
    pub fn new(header: &Header) -> Self {
        let axis = |meaning: &'static Meaning, port: u8| {
            let axes = AXES.iter().filter_map(|name| Meaning::of(name));
            let has_port = usize::from(port) < meaning.arity;
            axes.into_iter()
                .position(|axis| has_port && commutes(meaning, port, axis))
        };
        Self {
            axes: header
                .meanings
                .iter()
                .map(|gate| [axis(gate, 0), axis(gate, 1)])
                .collect(),
            symmetric: header
                .meanings
                .iter()
                .map(|gate| is_symmetric(gate))
                .collect(),
        }
    }

    pub fn axis(&self, kind: Kind, port: usize) -> Option<usize> {
        self.axes.get(usize::from(kind.0))?[port]
    }

    pub fn is_symmetric(&self, kind: Kind) -> bool {
        self.symmetric[usize::from(kind.0)]
    }

    /// `gate`, with its lower wire first if it may be either way round.
    pub fn upright(&self, mut gate: Pattern) -> Pattern {
        if self.is_symmetric(gate.kind) {
            gate.wires.sort_unstable();
        }
        gate
    }

    /// The gates that can be moved to the front, with their positions.
    pub fn firsts<'a>(&self, gates: &'a [Pattern]) -> impl Iterator<Item = (usize, &'a Pattern)> {
        self.outermost(gates.iter().enumerate())
    }

    /// The gates that can be moved to the back, with their positions.
    pub fn lasts<'a>(&self, gates: &'a [Pattern]) -> impl Iterator<Item = (usize, &'a Pattern)> {
        self.outermost(gates.iter().enumerate().rev())
    }

    fn outermost<'a>(
        &self,
        gates: impl Iterator<Item = (usize, &'a Pattern)>,
    ) -> impl Iterator<Item = (usize, &'a Pattern)> {
        // The wires that are closed to a port on each axis, and last to a port on none.
        let mut closed = [0u32; AXES.len() + 1];
        gates.filter(move |(_, gate)| {
            let mut is_free = true;
            for (&wire, axis) in gate.wires().iter().zip(self.axes[usize::from(gate.kind.0)]) {
                is_free &= closed[axis.unwrap_or(AXES.len())] >> wire & 1 == 0;
                for (other, wires) in closed.iter_mut().enumerate() {
                    *wires |= u32::from(axis != Some(other)) << wire;
                }
            }
            is_free
        })
    }

    /// The one reordering of `gates` that always takes the least gate that can come next.
    pub fn least(&self, mut gates: Vec<Pattern>) -> Vec<Pattern> {
        gates
            .iter_mut()
            .for_each(|gate| *gate = self.upright(*gate));
        for done in 0..gates.len() {
            let ready = self.firsts(&gates[done..]);
            let next = ready
                .min_by_key(|(_, gate)| (gate.wires, gate.kind))
                .map_or(0, |(at, _)| at);
            gates[done..=done + next].rotate_right(1);
        }
        gates
    }

    /// Where a gate that both circuits can start or end with stands in each. A rule between such
    /// circuits says no more than a shorter one.
    pub fn shared_end(&self, one: &[Pattern], other: &[Pattern]) -> Option<[usize; 2]> {
        let first = |(at, gate)| {
            Some([
                at,
                self.firsts(other).find(|&(_, theirs)| theirs == gate)?.0,
            ])
        };
        let last =
            |(at, gate)| Some([at, self.lasts(other).find(|&(_, theirs)| theirs == gate)?.0]);
        self.firsts(one)
            .find_map(first)
            .or_else(|| self.lasts(one).find_map(last))
    }

    /// The position of a gate of `gates` that `next` can reach and differs from only by its angle.
    pub fn merges_with(&self, gates: &[Pattern], next: &Pattern) -> Option<usize> {
        let mut lasts = self.lasts(gates);
        Some(
            lasts
                .find(|(_, last)| (last.kind, last.wires) == (next.kind, next.wires))?
                .0,
        )
    }
}

/// Whether `gate` commutes with every rotation about `axis` on one of its ports.
fn commutes(gate: &'static Meaning, port: u8, axis: &'static Meaning) -> bool {
    let (own, meanings) = (gate.pattern(Kind(0), 0), [gate, axis]);
    let rotation = Pattern {
        kind: Kind(1),
        wires: [port, Pattern::NO_WIRE],
        angle: AngleExpr::variable(1),
    };
    phase_between(
        2,
        (&[own, rotation], &meanings),
        (&[rotation, own], &meanings),
    )
    .is_ok()
}

fn is_symmetric(gate: &'static Meaning) -> bool {
    let own = gate.pattern(Kind(0), 0);
    let turned = Pattern {
        wires: [1, 0],
        ..own
    };
    gate.arity == 2 && phase_between(2, (&[own], &[gate]), (&[turned], &[gate])).is_ok()
}
