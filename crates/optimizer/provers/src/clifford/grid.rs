//! A residual for dense Clifford operations, whose every gate has a fixed spelling and a fixed place.
//!
//! It is the same LU factorisation as the [sparse one](super::residual). But since spokes are spelt alike and
//! sorted, two neighbouring fans change places in one step for each target, with nothing to clear or gather.
//!
//! ```text
//!           early half                            late half
//! new ──●───●───────s──H──┐       ┌──s───────●───●── old
//! new ──X───┼───●───s──H──┤ swaps ├──s───●───┼───Y── old
//! new ──────Z───Y───s──H──┘       └──s───X───X────── old
//! ```
//!
//! A gate comes in from either side. It must keep the `Z` of its upper wire, and then joins that wire's fan.
//! If only its lower wire has that axis, the upper one *sinks* below it. If neither has, the lower one first
//! sinks to the bottom, where its axes can be *tilted*. See `journal/grid.md`.

mod half;
mod identities;

use std::sync::Arc;

use regraft_rules::Library;

use self::half::{Half, quarters};
use self::identities::{Family, Identities, MAYBE, ONE, Piece, X, Y, Z};
use super::idle_pair::IdlePairs;
use super::shuffle::Shuffle;
use super::tip::Tip;
use super::{Axis, End, Entangler, Fabric, Lemma, Sort};

type Side = usize;
const EARLY: Side = 0;
const LATE: Side = 1;

/// The swaps lead from the wire at each level of the early half to the wire at that level of the late one.
pub struct Grid {
    identities: Arc<Identities>,
    halves: [Half; 2],
    shuffle: Shuffle,
    tips: Vec<Tip>,
    pairs: IdlePairs,
}

impl Grid {
    /// An empty one, before all gates. `None` if the library lacks its lemmas.
    pub fn new(fabric: &mut Fabric<'_>, library: &Library) -> Option<Self> {
        let identities = Arc::new(Identities::find(library, fabric.rules.cast)?);
        let starts = Vec::from_iter((0..fabric.wires()).map(|wire| fabric.start(wire)));
        let slots = Vec::from_iter(starts.iter().map(|&start| {
            let first = fabric.next(start, true);
            let face = fabric.face_of(first)? as u8;
            let lemma = (Family::Open, &[face / 4, face % 4][..]);
            let made = identities.apply(fabric, lemma, true, &[Piece::of(first)], [ONE; 3]);
            Some([made[0].end, made[2].end])
        }));
        let half = |side: Side| {
            let slots = Vec::from_iter(slots.iter().map(|both| both.map(|both| both[side])));
            Half::new(identities.clone(), side == EARLY, &slots)
        };
        Some(Self {
            halves: [EARLY, LATE].map(half),
            identities,
            shuffle: Shuffle::default(),
            tips: starts.into_iter().map(Tip::new).collect(),
            pairs: IdlePairs::default(),
        })
    }

    /// About how many steps it takes to fetch a CNOT that is next on both its wires.
    pub fn price(&self, fabric: &Fabric<'_>, cnot: End) -> usize {
        let late = &self.halves[LATE];
        let mut ends = [cnot, cnot.far()];
        ends.sort_by_key(|&end| late.levels[fabric.wire(end)]);
        let areas = ends.map(|end| (late.order.len() - late.levels[fabric.wire(end)]).pow(2));
        match (ends.iter()).position(|&end| self.old_axis(fabric, end) == Axis::Z) {
            Some(hub) => areas[0] - areas[hub],
            None => areas[0] + areas[1],
        }
    }

    /// Takes in such a CNOT.
    pub fn fetch(&mut self, fabric: &mut Fabric<'_>, cnot: End) {
        let mut ends = [cnot, cnot.far()];
        let ports = ends.map(|end| (fabric.wire(end), self.old_axis(fabric, end)));
        ends.rotate_left(self.make_way(fabric, LATE, ports));
        let wires = ends.map(|end| fabric.wire(end));
        let rims = wires.map(|wire| self.halves[LATE].rim(fabric, wire));
        fabric.sparing(rims, |fabric| {
            fabric.face(ends[0], Axis::Z);
            ends.iter().rev().for_each(|&end| fabric.pass_locals(end));
        });
        let (mut spoke, local) = (Piece::of(ends[0]), fabric.next(ends[1], false));
        if local != rims[1] {
            let (member, pauli) = match fabric.sort(local) {
                Sort::Quarters(count) => (count.div_ceil(2), Y),
                _ => (0, Z),
            };
            let (lemma, left) = ((Family::Dress, &[member][..]), [Piece::of(local), spoke]);
            [spoke] = self.identities.apply(fabric, lemma, true, &left, [pauli]);
        }
        self.halves[LATE].absorb(fabric, wires, spoke);
    }

    /// Adds an entangler to the new gates, and its twin to the grid. `None` if no gates join its wires.
    pub fn make(&mut self, fabric: &mut Fabric<'_>, entangler: Entangler) -> Option<()> {
        let mut planned = [0, 1].map(|at| (entangler.wires[at] as usize, entangler.axes[at]));
        let ports = planned.map(|port| (port.0, self.new_axis(fabric, port)));
        planned.rotate_left(self.make_way(fabric, EARLY, ports));
        let (wires, axis) = (planned.map(|it| it.0), self.new_axis(fabric, planned[1]));
        let rims = wires.map(|wire| self.halves[EARLY].rim(fabric, wire));
        let mut twins = self.pairs.make_before(fabric, rims)?.map(Piece::of);
        if let pauli @ (Y | Z) = [X, Y, Z][axis as usize] {
            let lemma = (Family::Twins, &[pauli][..]);
            twins = (self.identities).apply(fabric, lemma, true, &twins, [pauli; 2]);
        }
        self.halves[EARLY].absorb(fabric, wires, twins[1]);
        for (end, (wire, axis)) in [twins[0].end, twins[0].end.far()].into_iter().zip(planned) {
            fabric.pass_locals(end);
            self.tips[wire].extend(end, axis);
        }
        Some(())
    }

    /// Puts a rotation that is next on its wire among the new gates. `None` unless its axis lies on one wire there.
    pub fn rotate(&mut self, fabric: &mut Fabric<'_>, rotation: End) -> Option<()> {
        let wire = fabric.wire(rotation);
        self.tilt(fabric, LATE, (wire, self.old_axis(fabric, rotation)));
        for level in (0..self.halves[LATE].levels[wire]).rev() {
            self.sink(fabric, level, LATE);
        }
        let [early, late] = &self.halves;
        let top = Some(early.order[0]).filter(|&top| !early.has_spokes(top))?;
        fabric.sparing([late.rim(fabric, wire)], |it| it.pass_locals(rotation));
        late.slide(fabric, rotation, false, |_| true);
        fabric.apply(Lemma::RzPastRz, &[late.slots[wire], rotation]);
        let left = [Piece::of(self.pass_swaps(fabric, rotation, false))];
        let made = (self.identities).apply(fabric, (Family::Renew, &[]), true, &left, [ONE; 3]);
        self.halves[EARLY].slots[top] = made[2].end;
        Some(())
    }

    /// Adds steps that change nothing, but make all earlier steps in a fan parts of one rewrite. Two fans may have
    /// changed places in steps that share no gate, and any one of those alone would close a cycle.
    pub fn bind(&self, fabric: &mut Fabric<'_>) {
        for half in &self.halves {
            for &hub in &half.order {
                for forwards in [!half.inwards, half.inwards] {
                    half.slide(fabric, half.slots[hub], forwards, |_| true);
                }
            }
        }
    }

    /// Leaves a few local Cliffords of it. `None` unless the new gates do all that the fetched ones did.
    pub fn dissolve(&self, fabric: &mut Fabric<'_>) -> Option<()> {
        let has_spokes = |half: &Half| half.order.iter().any(|&hub| half.has_spokes(hub));
        (!self.halves.iter().any(has_spokes) && self.shuffle.firsts().is_empty()).then_some(())?;
        for &wire in &self.halves[EARLY].order {
            fabric.shorten(fabric.beside(self.halves[EARLY].slots[wire], false));
        }
        Some(())
    }

    /// The axis of an old gate that is next on its wire, as the late half sees it.
    fn old_axis(&self, fabric: &Fabric<'_>, end: End) -> Axis {
        let outside = fabric.next(self.halves[LATE].rim(fabric, fabric.wire(end)), true);
        fabric.carried(fabric.axis(end), [end, outside], false)
    }

    /// An axis of the plan, as the early half sees it.
    fn new_axis(&self, fabric: &Fabric<'_>, (wire, axis): (usize, Axis)) -> Axis {
        let outside = fabric.next(self.halves[EARLY].rim(fabric, wire), false);
        self.tips[wire].seen(fabric, axis, outside)
    }

    /// Makes the upper of an entangler's two ports keep `Z`, and returns which that is.
    fn make_way(
        &mut self,
        fabric: &mut Fabric<'_>,
        side: Side,
        ports: [(usize, Axis); 2],
    ) -> usize {
        let levels = |grid: &Self| ports.map(|(wire, _)| grid.halves[side].levels[wire]);
        let upper = usize::from(!levels(self).is_sorted());
        if ports[upper].1 == Axis::Z {
            return upper;
        }
        self.tilt(fabric, side, ports[1 - upper]);
        for level in levels(self)[upper]..levels(self)[1 - upper] {
            self.sink(fabric, level, side);
        }
        1 - upper
    }

    /// Makes an axis of a wire its `Z` on one side.
    fn tilt(&mut self, fabric: &mut Fabric<'_>, side: Side, (wire, axis): (usize, Axis)) {
        if axis == Axis::Z {
            return;
        }
        let (bottom, outwards) = (self.halves[side].order.len() - 1, side == LATE);
        for level in self.halves[side].levels[wire]..bottom {
            self.sink(fabric, level, side);
        }
        if axis == Axis::Y {
            let (lemma, slot) = ((Family::Shed, &[][..]), self.halves[side].slots[wire]);
            let made =
                (self.identities).apply(fabric, lemma, outwards, &[Piece::of(slot)], [ONE; 2]);
            self.halves[side].expel(fabric, made[1], Z);
        }
        let slots = (self.halves.each_ref()).map(|half| half.slots[half.order[bottom]]);
        self.pass_swaps(fabric, slots[LATE], false);
        let left = [
            slots[1 - side],
            fabric.next(slots[EARLY], true),
            slots[side],
        ];
        let lemma = (
            Family::Tilt,
            &[0, 2].map(|at| quarters(fabric, left[at]))[..],
        );
        let shapes = [MAYBE, ONE, ONE, ONE, ONE];
        let made = (self.identities).apply(fabric, lemma, outwards, &left.map(Piece::of), shapes);
        for (side, mut pieces) in [(1 - side, [made[0], made[1]]), (side, [made[4], made[3]])] {
            for piece in pieces.iter_mut().filter(|it| side == LATE && it.exists()) {
                piece.end = self.pass_swaps(fabric, piece.end, true);
            }
            let ([hadamard, slot], half) = (pieces, &mut self.halves[side]);
            half.slots[half.order[bottom]] = slot.end;
            if hadamard.exists() {
                half.expel(fabric, hadamard, Y);
            }
        }
    }

    /// Exchanges the wire at `level` of one side with the next.
    ///
    /// The spoke between them is a *stray* unless it is a `Z`, since it cannot stay in its half. It goes through the
    /// middle to the other. Two strays meet there and give a swap, so that the other side keeps its order.
    fn sink(&mut self, fabric: &mut Fabric<'_>, level: usize, side: Side) {
        let old = (self.halves.each_ref()).map(|half| [half.order[level], half.order[level + 1]]);
        let new = old.map(|[upper, lower]| [lower, upper]);
        let spokes = [EARLY, LATE].map(|side| self.halves[side].take_out(fabric, old[side]));
        let are_strays = spokes.map(|spoke| spoke.pauli & X == X);
        if are_strays == [true; 2] {
            let [(early, one), (late, other)] = [EARLY, LATE].map(|at| {
                let family = [Family::Enter, Family::Exchange][usize::from(at == side)];
                self.halves[at].enter(fabric, family, old[at], spokes[at])
            });
            let early = self.pass_hadamards(fabric, early, true);
            let late = self.pass_swaps(fabric, late, false);
            let [cnot, a, b, c, ..] = fabric.apply(Lemma::MakeSwap, &[early, late]);
            self.shuffle.sort_in(fabric, [a, b, c]);
            let cnot = match side {
                EARLY => self.pass_hadamards(fabric, cnot, false),
                _ => self.pass_swaps(fabric, cnot, true),
            };
            let waiting = self.turn(fabric, [one, other][side]);
            self.halves[side].leave(fabric, Family::Leave, new[side], cnot, waiting);
            self.halves[1 - side].put_in(fabric, old[1 - side], [other, one][side]);
            return self.halves[side].reorder(level);
        } else if let Some(from) = are_strays.iter().position(|&is_stray| is_stray) {
            let to = 1 - from;
            let (mut cnot, behind) =
                self.halves[from].enter(fabric, Family::Exchange, old[from], spokes[from]);
            let mut way = [Self::pass_hadamards, Self::pass_swaps];
            way.rotate_left(from);
            for pass in way {
                cnot = pass(self, fabric, cnot, from == EARLY);
            }
            let [behind, waiting] = [behind, spokes[to]].map(|spoke| self.turn(fabric, spoke));
            self.halves[from].put_in(fabric, new[from], behind);
            self.halves[to].leave(fabric, Family::Exchange, new[to], cnot, waiting);
        } else {
            (0..2).for_each(|at| self.exchange(fabric, at, new[at], spokes[at]));
        }
        self.halves.iter_mut().for_each(|half| half.reorder(level));
    }

    /// Takes the fan of the first of two `hubs` outside the other's, where no stray is `between` them.
    fn exchange(&mut self, fabric: &mut Fabric<'_>, side: Side, hubs: [usize; 2], between: Piece) {
        let (outwards, nothing) = (side == LATE, Piece::default());
        let old = self.turn(fabric, between);
        let half = &mut self.halves[side];
        let [_, new] = half.sweep(fabric, Family::Exchange, hubs, [nothing; 2], outwards);
        if new.exists() && old.exists() {
            (self.identities).apply(fabric, (Family::Cancel, &[]), outwards, &[new, old], []);
        } else {
            half.put_in(fabric, hubs, if new.exists() { new } else { old });
        }
    }

    /// Makes the target of a `Z` spoke its control, if there is one.
    fn turn(&self, fabric: &mut Fabric<'_>, spoke: Piece) -> Piece {
        match spoke.exists() {
            true => (self.identities).apply(fabric, (Family::Turn, &[]), true, &[spoke], [Z])[0],
            false => spoke,
        }
    }

    fn pass_hadamards(&self, fabric: &mut Fabric<'_>, cnot: End, forwards: bool) -> End {
        let [one, other] = [cnot, cnot.far()].map(|end| fabric.next(end, forwards));
        let left = [cnot, one, other].map(Piece::of);
        (self.identities).apply(fabric, (Family::Middle, &[]), forwards, &left, [ONE; 3])[2].end
    }

    fn pass_swaps(&self, fabric: &mut Fabric<'_>, mut gate: End, forwards: bool) -> End {
        for port in 0..1 + usize::from(fabric.sort(gate) == Sort::Cnot) {
            while let end = [gate, gate.far()][port]
                && let next = fabric.next(end, forwards)
                && let Some([a, b, c]) = self.shuffle.met_at(fabric, next, forwards)
                && let Some(face) = fabric.face_of(end)
            {
                let lemma = (Family::Swap, &[face as u8, u8::from(next != a)][..]);
                let left = [gate, a, b, c].map(Piece::of);
                gate = (self.identities).apply(fabric, lemma, forwards, &left, [ONE; 4])[3].end;
            }
        }
        gate
    }
}
