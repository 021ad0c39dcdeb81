//! A rotation about a product, on its way back through entanglers.

use super::fabric::{End, Fabric};
use super::shuffle::Shuffle;
use super::spokes::{Spokes, bit};

/// A rotation on the hub of two equal fans, one before it and one after.
pub(super) struct Star {
    pub rotation: End,
    fans: [Spokes; 2],
}

impl Star {
    pub fn new(rotation: End) -> Self {
        Self {
            rotation,
            fans: Default::default(),
        }
    }

    /// The [`bit`] of each of its wires.
    pub fn filter(&self, fabric: &Fabric<'_>) -> u64 {
        self.fans[0].filter | bit(fabric.wire(self.rotation))
    }

    pub fn is_on_one_wire(&self) -> bool {
        self.fans[0].any().is_none()
    }

    /// Takes an entangler that is just before the star past it, and returns the entangler.
    pub fn let_pass(&mut self, fabric: &mut Fabric<'_>, entangler: End) -> End {
        let Some(end) = fabric.end_on(entangler, fabric.wire(self.rotation)) else {
            (self.fans.iter_mut()).for_each(|fan| fan.let_pass(fabric, entangler, true));
            return entangler;
        };
        let far = fabric.wire(end.far());
        let other = self.fans[0].wires().find(|&wire| wire != far);
        if let Some(wire) = other {
            self.move_hub(fabric, wire);
            return self.let_pass(fabric, entangler);
        }
        let [Some(mut opening), Some(mut closing)] = [0, 1].map(|at| self.fans[at].get(far)) else {
            self.let_pass_bare(fabric, end);
            return entangler;
        };
        // The entangler is to fuse with the first spoke, for which they must agree on one wire.
        if !fabric.agrees(end, opening, true) && !fabric.agrees(end.far(), opening.far(), true) {
            if fabric.agrees(end, self.rotation, true) {
                self.move_hub(fabric, far);
                return self.let_pass(fabric, entangler);
            }
            let axis = fabric.carried(fabric.axis(end), [end, opening], true);
            let [outer, inner] = fabric.fork(opening, axis);
            fabric.commute(inner, true);
            let joined = fabric.join([inner.far(), closing.far()], true);
            (opening, closing) = (outer, joined.expect("the axes differ").far());
        }
        let hub = fabric.wire(end);
        self.fans = Default::default();
        let Some(fused) = fabric.fuse([end, opening]).entangler else {
            return closing;
        };
        let fused = fabric.end_on(fused, hub).expect("it keeps its wires");
        self.let_pass_bare(fabric, fused);
        fabric
            .fuse([fused, closing])
            .entangler
            .expect("it is the entangler again")
    }

    /// Takes a rotation that is beside the star past it. `None` unless they commute.
    pub fn let_overtake(
        &mut self,
        fabric: &mut Fabric<'_>,
        rotation: End,
        forwards: bool,
    ) -> Option<()> {
        let wire = fabric.wire(rotation);
        let spoke = self.fans[0].wires().next();
        if let Some(spoke) = spoke.filter(|_| wire == fabric.wire(self.rotation)) {
            self.move_hub(fabric, spoke);
        }
        let is_hub = wire == fabric.wire(self.rotation);
        for _ in 0..usize::from(is_hub) + 2 * usize::from(self.fans[0].get(wire).is_some()) {
            (fabric.agrees(rotation, fabric.beside(rotation, forwards), forwards)).then_some(())?;
            fabric.commute(rotation, forwards);
        }
        Some(())
    }

    /// Takes it back past the swaps, which are just before it.
    pub fn pass_swaps(&mut self, fabric: &mut Fabric<'_>, shuffle: &Shuffle) {
        let fans = std::mem::take(&mut self.fans).map(|fan| fan.in_order(fabric, true));
        for &gate in fans[0].iter().chain([&self.rotation]).chain(&fans[1]) {
            shuffle.let_pass(fabric, gate);
        }
        for (fan, spokes) in self.fans.iter_mut().zip(fans) {
            (spokes.into_iter()).for_each(|end| _ = fan.set(fabric.wire(end.far()), Some(end)));
        }
    }

    /// Takes the end that is just before the rotation past it. The star must have no spokes.
    fn let_pass_bare(&mut self, fabric: &mut Fabric<'_>, end: End) {
        if fabric.agrees(end, self.rotation, true) {
            return fabric.commute(end, true);
        }
        let (wire, spokes) = (fabric.wire(end), fabric.sprout(end));
        for (fan, spoke) in self.fans.iter_mut().zip(spokes) {
            fan.set(wire, Some(spoke));
        }
    }

    /// Makes the wire of a spoke the hub. Each old spoke passes the new star and meets its twin.
    fn move_hub(&mut self, fabric: &mut Fabric<'_>, wire: usize) {
        let [mut opening, closing] = std::mem::take(&mut self.fans);
        let first = opening.set(wire, None).expect("it has that spoke");
        fabric.gather([first, self.rotation], true);
        self.let_pass_bare(fabric, first);
        let cancel = |fabric: &mut Fabric<'_>, spoke: End| {
            let twin = closing.get(fabric.wire(spoke.far()));
            fabric.join([spoke, twin.expect("the fans are equal")], true);
        };
        cancel(fabric, first);
        for spoke in opening.in_order(fabric, false) {
            self.let_pass(fabric, spoke);
            cancel(fabric, spoke);
        }
    }
}
