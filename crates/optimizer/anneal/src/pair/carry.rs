//! Proves a new path, by carrying its difference from the old one along the two wires.
//!
//! The difference is a few entanglers that lead from the new path's class to the old one's. It takes in
//! each old entangler, gives off each new one, and is then at most two entanglers, which a guest can pass.

use super::frame::{Atlas, Axis, Class, Frame, X, Y, Z};
use super::route::Leg;
use super::sketch::{Id, Sketch};
use crate::pair_lemmas::Lemma;

/// More rounds than it takes to shorten any difference.
const MAX_ROUNDS: usize = 32;

pub(super) struct Carrier<'a, 's> {
    atlas: &'a Atlas,
    sketch: &'a mut Sketch<'s>,
    wires: [usize; 2],
    /// For each wire, the place at which its frame was [`Frame::START`].
    origins: [usize; 2],
    /// The entanglers of the difference.
    entanglers: Vec<Id>,
    /// The class before each of them, and after the last.
    classes: Vec<Class>,
}

impl<'a, 's> Carrier<'a, 's> {
    /// Lays `legs` in place of the old path, whose classes count from just before the gate `origin`.
    pub fn lay(
        atlas: &'a Atlas,
        sketch: &'a mut Sketch<'s>,
        wires: [usize; 2],
        origin: Id,
        legs: &[Leg],
    ) -> Option<()> {
        let origins = wires.map(|wire| sketch.place(wire, origin));
        let mut carrier = Self {
            atlas,
            sketch,
            wires,
            origins,
            entanglers: Vec::new(),
            classes: Vec::new(),
        };
        let start = carrier.frame_before(legs.first()?.event.slot.into())?;
        carrier.classes.push(atlas.class(&start));
        for Leg { event, class } in legs {
            if event.hosts.is_none() {
                carrier.entanglers.push(event.slot.into());
                carrier.classes.push(event.class);
            }
            while carrier.classes[0] != *class {
                carrier.give_off(atlas.towards(&carrier.classes[..1], *class)?)?;
            }
            carrier.shorten()?;
            if event.hosts.is_some() {
                carrier.pass(event.slot.into())?;
            }
        }
        Some(())
    }

    /// The frame just before an entangler. No lemma touches what lies before the origins.
    fn frame_before(&self, entangler: Id) -> Option<Frame> {
        let (mut frame, mut places) = (Frame::START, self.origins);
        let is_shared = |id: Id| {
            self.wires
                .iter()
                .all(|wire| self.sketch.gates[id].wires().any(|own| own == *wire))
        };
        loop {
            let mut shared = 0;
            for (side, place) in places.iter_mut().enumerate() {
                let rest = self.sketch.lanes[self.wires[side]].get(*place..)?;
                let count = rest.iter().position(|&id| is_shared(id))?;
                for local in rest[..count].iter().filter_map(|&id| self.sketch.local(id)) {
                    local.turn(&mut frame, side);
                }
                (shared, *place) = (rest[count], *place + count + 1);
            }
            if shared == entangler {
                return Some(frame);
            }
            frame.entangler(self.by_wire(shared, [Z, X]));
        }
    }

    /// Puts axes that are listed by an entangler's ports in the order of the wires, or the other way round.
    fn by_wire(&self, entangler: Id, [a, b]: [Axis; 2]) -> [Axis; 2] {
        if self.sketch.first_wire(entangler) == self.wires[0] {
            [a, b]
        } else {
            [b, a]
        }
    }

    /// Leaves behind an entangler to a neighbouring class.
    fn give_off(&mut self, class: Class) -> Option<()> {
        if *self.classes.get(1)? != class || self.entanglers.len() == 1 {
            self.insert(0, class)?;
        }
        self.entanglers.remove(0);
        self.classes.remove(0);
        Some(())
    }

    /// Puts two entanglers before entangler `at`, to a neighbouring class and back.
    fn insert(&mut self, at: usize, class: Class) -> Option<()> {
        let mut entangler = self.entanglers[at];
        let made = loop {
            let axes = self.frame_before(entangler)?.axes_to(self.atlas, class)?;
            let lemma = match self.by_wire(entangler, axes) {
                [Z, X] => Lemma::InsertAlike,
                [Z, Z] => Lemma::InsertSkew,
                [X, Z] => Lemma::InsertOpposed,
                [_, X] => Lemma::Reverse,
                [Y, _] => Lemma::TwistFirst,
                _ => Lemma::TwistSecond,
            };
            let made = self.sketch.apply(lemma, &[entangler])?;
            let made: Vec<Id> = made.filter(|&id| self.sketch.local(id).is_none()).collect();
            match made[..] {
                [only] => entangler = only,
                _ => break made,
            }
        };
        self.entanglers.splice(at..=at, made);
        self.classes.splice(at..at, [self.classes[at], class]);
        Some(())
    }

    /// Makes the difference as short as its ends allow.
    fn shorten(&mut self) -> Option<()> {
        for _ in 0..MAX_ROUNDS {
            let (atlas, classes) = (self.atlas, &self.classes);
            let height = |at: usize| atlas.distance(classes[0], classes[at]);
            let corners = || 1..self.entanglers.len();
            if let Some(at) =
                corners().find(|&at| atlas.distance(classes[at - 1], classes[at + 1]) < 2)
            {
                self.merge(at - 1)?;
            } else if let Some(at) = corners().find(|&at| height(at + 1) <= height(at)) {
                // The corner moves nearer to the start, through two triangles.
                self.insert(at, atlas.towards(&classes[at - 1..=at + 1], classes[0])?)?;
                self.merge(at + 1)?;
                self.merge(at - 1)?;
            } else {
                return Some(());
            }
        }
        None
    }

    /// Makes one entangler, or none, of entangler `at` and the next.
    fn merge(&mut self, at: usize) -> Option<()> {
        let ([mut first, mut second], hadamards) = self.align(at)?;
        let sketch = &mut *self.sketch;
        if hadamards == [true, false] {
            sketch.reverse(&mut first)?;
            sketch.reverse(&mut second)?;
        }
        sketch.simplify(sketch.first_wire(first), first)?;
        let made = match sketch.simplify(sketch.gates[first].wires[1].into(), first)?[..] {
            [(hadamard, _)] => sketch
                .apply(Lemma::MergeEntanglers, &[first, hadamard, second])?
                .nth(1),
            _ => sketch
                .apply(Lemma::CancelEntanglers, &[first, second])?
                .next(),
        };
        self.entanglers.splice(at..at + 2, made);
        self.classes
            .drain(at + 1..at + 3 - usize::from(made.is_some()));
        Some(())
    }

    /// Turns entangler `at` and the next the same way, with at most a Hadamard between them on each wire.
    /// Returns them, and whether there is one between their first ports and between their second.
    fn align(&mut self, at: usize) -> Option<([Id; 2], [bool; 2])> {
        let (sketch, [mut first, mut second]) = (
            &mut *self.sketch,
            [self.entanglers[at], self.entanglers[at + 1]],
        );
        for wire in sketch.gates[first].wires() {
            if sketch.is_mirrored(wire, first).is_none() {
                sketch.face(wire, &mut first)?;
                sketch.face(wire, &mut second)?;
                sketch.clear(wire, first, &mut second)?;
            }
        }
        sketch.face(sketch.first_wire(first), &mut second)?;
        let [a, b] = sketch.gates[first]
            .wires
            .map(|wire| sketch.is_mirrored(wire.into(), first));
        Some(([first, second], [a?, b?]))
    }

    /// Takes the difference past the guest that follows it.
    fn pass(&mut self, mut guest: Id) -> Option<()> {
        let Some(last) = self.entanglers.len().checked_sub(1) else {
            return Some(());
        };
        let wire = self.sketch.gates[guest]
            .wires()
            .find(|wire| self.wires.contains(wire))?;
        if last == 1 && !self.is_opposed() {
            let ([first, mut second], _) = self.align(0)?;
            self.sketch.reverse(&mut second)?;
            self.entanglers = vec![first, second];
        }
        if self
            .sketch
            .is_mirrored(wire, self.entanglers[last])
            .is_none()
        {
            if self.sketch.first_wire(self.entanglers[last]) != wire {
                self.reverse_all()?;
            }
            self.sketch.face(wire, &mut guest)?;
            self.sketch.clear(wire, self.entanglers[last], &mut guest)?;
        }
        if self.sketch.is_mirrored(wire, self.entanglers[last])? {
            self.reverse_all()?;
            self.sketch.simplify(wire, self.entanglers[last])?;
        }
        let [first, second] = self.entanglers[..] else {
            return self.sketch.commute(wire, self.entanglers[0]);
        };
        self.is_opposed().then_some(())?;
        let lemma = match self.sketch.gates[guest]
            .wires()
            .position(|own| own == wire)?
        {
            _ if self.sketch.gates[guest].kind == self.sketch.lemmas.cast.rotation => {
                Lemma::HopRotation
            }
            0 => Lemma::HopFirst,
            _ => Lemma::HopSecond,
        };
        self.entanglers = self
            .sketch
            .apply(lemma, &[first, second, guest])?
            .skip(1)
            .collect();
        Some(())
    }

    /// Whether the first two entanglers face opposite ways, with only local Cliffords that cancel
    /// between them.
    fn is_opposed(&mut self) -> bool {
        let (sketch, first) = (&mut *self.sketch, self.entanglers[0]);
        let is_bare = self
            .wires
            .map(|wire| sketch.is_mirrored(wire, first) == Some(false));
        is_bare == [true; 2] && sketch.first_wire(first) != sketch.first_wire(self.entanglers[1])
    }

    fn reverse_all(&mut self) -> Option<()> {
        self.entanglers
            .iter_mut()
            .try_for_each(|entangler| self.sketch.reverse(entangler))
    }
}
