//! One side of a grid: a fan for each wire, the top one outermost.

use std::sync::Arc;

use super::identities::{Family, I, Identities, MAYBE, ONE, Pauli, Piece, X, Z, clash};
use crate::clifford::{End, Fabric, Lemma, Sort};

/// Going inwards, a wire meets the spokes of the wires above it from the top down, then its own spokes by
/// the numbers of their targets, and then its *slot*, which is one turn by some quarters. It meets nothing else.
pub(super) struct Half {
    identities: Arc<Identities>,
    /// The direction of time that leads inwards.
    pub inwards: bool,
    /// The wires, the top one first, and the place of each there.
    pub order: Vec<usize>,
    pub levels: Vec<usize>,
    /// By hub and target.
    fans: Vec<Vec<Piece>>,
    pub slots: Vec<End>,
}

/// What a carrier and a spoke of its control become as it passes that and the spoke of its target.
#[inline]
fn after_cell(family: Family, [carrier, own, other]: [Pauli; 3]) -> [Pauli; 2] {
    let is_twisted = family == Family::Exchange && clash(own, other);
    [
        carrier ^ (Z * u8::from(is_twisted)),
        own ^ (other * (carrier & X)),
    ]
}

pub(super) fn quarters(fabric: &Fabric<'_>, slot: End) -> u8 {
    match fabric.sort(slot) {
        Sort::Quarters(count) => count,
        _ => unreachable!("a slot is a turn"),
    }
}

impl Half {
    /// With no spoke, and the wires that have `slots`.
    pub fn new(identities: Arc<Identities>, inwards: bool, slots: &[Option<End>]) -> Self {
        let order = Vec::from_iter((0..slots.len()).filter(|&wire| slots[wire].is_some()));
        let level = |wire| order.partition_point(|&other| other < wire);
        Self {
            identities,
            inwards,
            levels: (0..slots.len()).map(level).collect(),
            order,
            fans: vec![vec![Piece::default(); slots.len()]; slots.len()],
            slots: slots.iter().map(|slot| slot.unwrap_or_default()).collect(),
        }
    }

    pub fn has_spokes(&self, hub: usize) -> bool {
        self.fans[hub].iter().any(|spoke| spoke.exists())
    }

    /// The outermost gate on a wire.
    pub fn rim(&self, fabric: &Fabric<'_>, wire: usize) -> End {
        let mut above = (self.order[..self.levels[wire]].iter()).map(|&hub| self.fans[hub][wire]);
        let own = || Some(self.fans[wire].iter().find(|spoke| spoke.exists())?.end);
        let target = above.find(|spoke| spoke.exists());
        (target.map(|spoke| spoke.rim(fabric, !self.inwards)))
            .or_else(own)
            .unwrap_or(self.slots[wire])
    }

    /// Notes that the wire at `level` has changed places with the next.
    pub fn reorder(&mut self, level: usize) {
        self.levels.swap(self.order[level], self.order[level + 1]);
        self.order.swap(level, level + 1);
    }

    /// Takes a turn or a control along a hub, past spokes for as long as it `passes` their targets.
    pub fn slide(
        &self,
        fabric: &mut Fabric<'_>,
        gate: End,
        forwards: bool,
        passes: impl Fn(usize) -> bool,
    ) {
        let fan = &self.fans[fabric.wire(gate)];
        let is_control = u8::from(fabric.sort(gate) == Sort::Cnot);
        loop {
            let (mut left, mut count) = ([Piece::of(gate); 5], 1);
            while count < left.len()
                && let next = fabric.next(left[count - 1].end, forwards)
                && fabric.sort(next) == Sort::Cnot
                && let wire = fabric.wire(next.far())
                && fan[wire].exists()
                && fan[wire].end == next
                && passes(wire)
            {
                (left[count].end, count) = (next, count + 1);
            }
            if count == 1 {
                return;
            }
            let lemma = (Family::Slide, &[is_control, count as u8 - 2][..]);
            (self.identities).apply(fabric, lemma, forwards, &left[..count], []);
        }
    }

    /// Adds a turn that may stand among a hub's spokes to its slot.
    fn bank(&mut self, fabric: &mut Fabric<'_>, hub: usize, turn: Piece) {
        if turn.exists() {
            self.slide(fabric, turn.end, self.inwards, |_| true);
            let mut both = [self.slots[hub], turn.end];
            both.rotate_left(usize::from(self.inwards));
            self.slots[hub] = fabric.apply(Lemma::MergeTurns, &both)[0];
        }
    }

    /// Takes a spoke out of its fan, to the outer end.
    pub fn take_out(&mut self, fabric: &mut Fabric<'_>, [hub, wire]: [usize; 2]) -> Piece {
        let spoke = std::mem::take(&mut self.fans[hub][wire]);
        if spoke.exists() {
            self.slide(fabric, spoke.end, !self.inwards, |_| true);
        }
        spoke
    }

    /// Takes a spoke from anywhere on its hub to its place.
    pub fn put_in(&mut self, fabric: &mut Fabric<'_>, [hub, wire]: [usize; 2], spoke: Piece) {
        self.fans[hub][wire] = spoke;
        if spoke.exists() {
            self.slide(fabric, spoke.end, self.inwards, |other| other < wire);
            self.slide(fabric, spoke.end, !self.inwards, |other| other > wire);
        }
    }

    /// Takes in a spoke that is just outside, and whose control is above its target.
    pub fn absorb(&mut self, fabric: &mut Fabric<'_>, [hub, wire]: [usize; 2], mut spoke: Piece) {
        for level in 0..self.levels[hub] {
            spoke = self.let_pass(fabric, self.order[level], [hub, wire], spoke);
        }
        let old = self.fans[hub][wire];
        self.put_in(fabric, [hub, wire], spoke);
        if old.exists() {
            let lemma = (Family::Merge, &[spoke.pauli, old.pauli][..]);
            let shapes = [spoke.pauli ^ old.pauli, MAYBE];
            let [merged, turn] =
                (self.identities).apply(fabric, lemma, self.inwards, &[spoke, old], shapes);
            self.fans[hub][wire] = merged;
            self.bank(fabric, hub, turn);
        }
    }

    /// Takes a spoke on two `wires` inwards through the fan of a `hub` above them.
    fn let_pass(
        &mut self,
        fabric: &mut Fabric<'_>,
        hub: usize,
        wires: [usize; 2],
        mut spoke: Piece,
    ) -> Piece {
        let ([a, b], none) = (wires.map(|wire| self.fans[hub][wire]), Piece::default());
        let changes = [
            Z * u8::from(clash(b.pauli, spoke.pauli)),
            spoke.pauli * (a.pauli & X),
        ];
        // Spokes that stay as they are need not meet.
        let meetings = match changes {
            [I, I] => [[a, none], [none, b]],
            _ => [[a, b], [none; 2]],
        };
        for [a, b] in meetings {
            if a.exists() && b.exists() {
                self.slide(fabric, a.end, self.inwards, |other| other < wires[1]);
                self.slide(fabric, a.end, !self.inwards, |other| other >= wires[1]);
            } else if !a.exists() && !b.exists() {
                continue;
            }
            let lemma = (Family::Pass, &[spoke.pauli, a.pauli, b.pauli][..]);
            let shapes = [
                a.pauli ^ changes[0],
                b.pauli ^ changes[1],
                MAYBE,
                spoke.pauli,
            ];
            let made = (self.identities).apply(fabric, lemma, self.inwards, &[spoke, a, b], shapes);
            let met = (0..2).filter(|&at| [a, b][at].exists() || made[at].exists());
            (met.clone()).for_each(|at| self.fans[hub][wires[at]] = made[at]);
            self.bank(fabric, hub, made[2]);
            met.for_each(|at| self.put_in(fabric, [hub, wires[at]], made[at]));
            spoke = made[3];
        }
        spoke
    }

    /// Takes a local Clifford that keeps one axis from just outside the bottom slot to the outside.
    pub fn expel(&mut self, fabric: &mut Fabric<'_>, mut local: Piece, kept: Pauli) {
        let wire = fabric.wire(local.end);
        for level in (0..self.levels[wire]).rev() {
            let (hub, outwards) = (self.order[level], !self.inwards);
            let spoke = self.fans[hub][wire];
            if spoke.exists() {
                let turned = spoke.pauli ^ (kept * u8::from(spoke.pauli != kept));
                let (lemma, shapes) = (
                    (Family::Local, &[kept, spoke.pauli][..]),
                    [turned, MAYBE, ONE],
                );
                let made =
                    (self.identities).apply(fabric, lemma, outwards, &[local, spoke], shapes);
                (self.fans[hub][wire], local) = (made[0], made[2]);
                self.bank(fabric, hub, made[1]);
            }
        }
    }

    /// The wires in the order in which one meets their spokes.
    fn targets(&self, forwards: bool) -> impl Iterator<Item = usize> + use<> {
        let (count, rises) = (self.fans.len(), forwards == self.inwards);
        (0..count).map(move |at| if rises { at } else { count - 1 - at })
    }

    /// Takes a *carrier* through the fans of its two `hubs`, which are neighbours. That is a phase and a spoke.
    pub fn sweep(
        &mut self,
        fabric: &mut Fabric<'_>,
        family: Family,
        hubs: [usize; 2],
        [mut phase, mut spoke]: [Piece; 2],
        forwards: bool,
    ) -> [Piece; 2] {
        // The place of the control's spoke among the two, before and after.
        let (old, new) = (
            usize::from(family == Family::Leave),
            usize::from(family != Family::Enter),
        );
        for wire in self.targets(forwards) {
            let both = hubs.map(|hub| self.fans[hub][wire]);
            let paulis = [spoke.pauli, both[0].pauli, both[1].pauli];
            if paulis.iter().filter(|&&pauli| pauli != I).count() < 2 {
                continue;
            }
            let [carrier, own] = after_cell(family, paulis);
            let (left, after) = ([phase, spoke, both[old], both[1 - old]], [own, paulis[2]]);
            let shapes = [after[new], after[1 - new], phase.pauli, carrier];
            let made = (self.identities).apply(fabric, (family, &paulis), forwards, &left, shapes);
            self.fans[hubs[0]][wire] = made[new];
            self.fans[hubs[1]][wire] = made[1 - new];
            (phase, spoke) = (made[2], made[3]);
        }
        [phase, spoke]
    }

    /// Takes a stray from the outer end of its fan to inside the slots, where it is a bare CNOT. Also returns the
    /// `Z` spoke that it has left behind for that, if any.
    pub fn enter(
        &mut self,
        fabric: &mut Fabric<'_>,
        family: Family,
        hubs: [usize; 2],
        stray: Piece,
    ) -> (End, Piece) {
        let (identities, inwards) = (self.identities.clone(), self.inwards);
        let turn = quarters(fabric, self.slots[hubs[1]]);
        let cells = self.fans[hubs[0]].iter().zip(&self.fans[hubs[1]]);
        let start = cells.fold(X ^ (Z * (turn & 1)), |carrier, (own, other)| {
            after_cell(family, [carrier, own.pauli, other.pauli])[0]
        });
        let lemma = (Family::Launch, &[stray.pauli, stray.pauli ^ start][..]);
        let shapes = [stray.pauli ^ start, ONE, start];
        let [behind, phase, spoke] = identities.apply(fabric, lemma, inwards, &[stray], shapes);
        let [phase, spoke] = self.sweep(fabric, family, hubs, [phase, spoke], inwards);
        let [phase, cnot] = self.pass_slot(fabric, hubs[1], [phase, spoke], inwards);
        let left = [Piece::of(self.slots[hubs[0]]), cnot];
        identities.apply(fabric, (Family::Slide, &[0, 0]), !inwards, &left, []);
        self.bank(fabric, hubs[0], phase);
        (cnot.end, behind)
    }

    /// Takes a CNOT from inside the slots out through the two fans, and makes it a spoke with the `Z` spoke
    /// that is `waiting` there.
    pub fn leave(
        &mut self,
        fabric: &mut Fabric<'_>,
        family: Family,
        hubs: [usize; 2],
        cnot: End,
        waiting: Piece,
    ) {
        let (identities, outwards) = (self.identities.clone(), !self.inwards);
        let loan = self.phase_of_leaving(fabric, family, hubs, waiting);
        let lemma = (Family::Borrow, &[loan.wrapping_neg() % 4][..]);
        let left = [cnot, self.slots[hubs[0]]].map(Piece::of);
        let [slot, phase, spoke] = identities.apply(fabric, lemma, outwards, &left, [ONE; 3]);
        self.slots[hubs[0]] = slot.end;
        let carrier = self.pass_slot(fabric, hubs[1], [phase, spoke], outwards);
        let mut carrier = self.sweep(fabric, family, hubs, carrier, outwards);
        if waiting.exists() {
            let (pauli, left) = (carrier[1].pauli, [carrier[0], carrier[1], waiting]);
            let lemma = (Family::Join, &[pauli][..]);
            carrier = identities.apply(fabric, lemma, outwards, &left, [ONE, pauli ^ Z]);
        }
        fabric.apply(Lemma::DropZero, &[carrier[0].end]);
        self.put_in(fabric, hubs, carrier[1]);
    }

    /// The quarter turns that a carrier will gather as it leaves. It borrows their opposite from the
    /// slot, so that none has to go back there.
    fn phase_of_leaving(
        &self,
        fabric: &Fabric<'_>,
        family: Family,
        hubs: [usize; 2],
        waiting: Piece,
    ) -> u8 {
        let turn = |family, paulis: &[Pauli]| self.identities.turn((family, paulis), !self.inwards);
        let slot = quarters(fabric, self.slots[hubs[1]]);
        let (mut carrier, mut sum) = (X ^ (Z * (slot & 1)), turn(Family::Slot, &[X, slot]));
        for wire in self.targets(!self.inwards) {
            let [own, other] = hubs.map(|hub| self.fans[hub][wire].pauli);
            if own | other != I {
                sum = sum.wrapping_add(turn(family, &[carrier, own, other]));
                carrier = after_cell(family, [carrier, own, other])[0];
            }
        }
        sum.wrapping_add(u8::from(waiting.exists()) * turn(Family::Join, &[carrier]))
    }

    /// Takes a carrier past the slot of its `target`.
    fn pass_slot(
        &mut self,
        fabric: &mut Fabric<'_>,
        target: usize,
        [phase, spoke]: [Piece; 2],
        forwards: bool,
    ) -> [Piece; 2] {
        let slot = Piece::of(self.slots[target]);
        let paulis = [spoke.pauli, quarters(fabric, slot.end)];
        let shapes = [ONE, ONE, spoke.pauli ^ (Z * (paulis[1] & 1))];
        let (lemma, left) = ((Family::Slot, &paulis[..]), [phase, spoke, slot]);
        let [slot, phase, spoke] = (self.identities).apply(fabric, lemma, forwards, &left, shapes);
        self.slots[target] = slot.end;
        [phase, spoke]
    }
}
