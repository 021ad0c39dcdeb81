//! The residual Clifford: the operation that leads from the new circuit so far to the old one, in a
//! normal form.
//!
//! The wires have an order, and each has two fans to the wires *below* it. One stands on the early
//! side and one on the late side, both outside those of the wires below, and their axes on the hub
//! differ. Swaps come last. This is the LU factorisation of the operation, so it has no entangler if the
//! operation needs none.
//!
//! An entangler comes in from either side, and passes fans until it meets that of one of its own wires.
//! If it cannot join that, both its wires sink. So the wires in use stay at the bottom, where fans
//! are short.

use super::fabric::{End, Fabric};
use super::moves::Swap;
use super::shuffle::Shuffle;
use super::spokes::{Spokes, bit};
use super::star::Star;

/// The order is pruned whenever more wires than this have joined it.
const PRUNE_WIRES: usize = 8;

/// A side, as the direction that leads inwards from it.
type Side = bool;
pub(super) const EARLY: Side = true;
pub(super) const LATE: Side = false;

pub(super) struct Residual {
    /// The wires in use, the top one first.
    order: Vec<usize>,
    /// By wire, whether it is among those.
    is_listed: Vec<bool>,
    /// How many wires have joined them since they were last pruned.
    joined: usize,
    /// By side and hub.
    fans: [Vec<Spokes>; 2],
    pub shuffle: Shuffle,
}

impl Residual {
    pub fn new(wires: usize) -> Self {
        Self {
            order: Vec::new(),
            is_listed: vec![false; wires],
            joined: 0,
            fans: [(); 2].map(|()| vec![Spokes::default(); wires]),
            shuffle: Shuffle::default(),
        }
    }

    fn fan(&mut self, side: Side, hub: usize) -> &mut Spokes {
        &mut self.fans[usize::from(side)][hub]
    }

    /// Whether the operation is one of local Cliffords.
    pub fn is_empty(&mut self) -> bool {
        self.prune();
        self.order.is_empty() && self.shuffle.firsts().is_empty()
    }

    /// Takes the wires that no fan touches out of the order.
    fn prune(&mut self) {
        (self.order.iter()).for_each(|&wire| self.is_listed[wire] = false);
        for &hub in &self.order {
            for wire in self.fans.iter().flat_map(|fans| fans[hub].wires()) {
                (self.is_listed[hub], self.is_listed[wire]) = (true, true);
            }
        }
        self.order.retain(|&wire| self.is_listed[wire]);
        self.joined = 0;
    }

    /// Takes a star that is just after the fans back past them.
    pub fn let_pass(&mut self, fabric: &mut Fabric<'_>, star: &mut Star) {
        let late = self.order.iter().map(|&hub| (LATE, hub));
        for (side, hub) in late.chain(self.order.iter().rev().map(|&hub| (EARLY, hub))) {
            let fan = &mut self.fans[usize::from(side)][hub];
            if fan.filter == 0 || (fan.filter | bit(hub)) & star.filter(fabric) == 0 {
                continue;
            }
            for spoke in fan.in_order(fabric, false) {
                let wire = fabric.wire(spoke.far());
                let entangler = star.let_pass(fabric, spoke);
                fan.set(wire, fabric.end_on(entangler, hub));
            }
        }
    }

    /// Takes in an entangler that is just outside the fans.
    pub fn absorb(&mut self, fabric: &mut Fabric<'_>, entangler: End, side: Side) {
        if self.joined > PRUNE_WIRES {
            self.prune();
        }
        for wire in [entangler, entangler.far()].map(|end| fabric.wire(end)) {
            if !std::mem::replace(&mut self.is_listed[wire], true) {
                self.order.push(wire);
                self.joined += 1;
            }
        }
        let bottom = self.order.len() - 2;
        for level in 0..bottom {
            let mut is_first_try = true;
            while let Some(end) = fabric.end_on(entangler, self.order[level]) {
                let [hub, below] = [self.order[level], self.order[level + 1]];
                let fits = match [side, !side].map(|side| self.fan(side, hub).any()) {
                    [Some(own), _] => fabric.agrees(end, own, side),
                    [_, other] => other.is_none_or(|other| !fabric.agrees(end, other, side)),
                };
                if fits {
                    return self.fan(side, hub).add(fabric, end, side);
                }
                // If its other wire is next and offers no place either, that one makes way first.
                let next = self.fan(side, below).any().filter(|_| is_first_try);
                if fabric.wire(end.far()) == below
                    && !next.is_some_and(|own| fabric.agrees(end.far(), own, side))
                {
                    self.sink(fabric, level + 1, side);
                }
                self.sink(fabric, level, side);
                is_first_try = false;
            }
            self.fan(side, self.order[level])
                .let_pass(fabric, entangler, side);
        }
        self.absorb_at_bottom(fabric, entangler, side);
    }

    /// Fuses an entangler with those of the lowest two wires.
    fn absorb_at_bottom(&mut self, fabric: &mut Fabric<'_>, entangler: End, side: Side) {
        let [upper, lower] = *self.order.last_chunk().expect("an entangler has two wires");
        let [near, far] = [side, !side].map(|side| self.fan(side, upper).set(lower, None));
        let mut entanglers = [Some(entangler), near, far];
        if side == LATE {
            entanglers.reverse();
        }
        let fuse = |early: Option<End>, late: End| match early {
            Some(early) => self.fuse(fabric, [early, late], upper).0,
            None => Some(late),
        };
        let fused = entanglers.into_iter().flatten().fold(None, fuse);
        let end = fused.and_then(|entangler| fabric.end_on(entangler, upper));
        self.fan(EARLY, upper).set(lower, end);
    }

    /// Fuses two entanglers in the middle that touch `wire`. Also tells whether a swap has come of it.
    fn fuse(
        &mut self,
        fabric: &mut Fabric<'_>,
        entanglers: [End; 2],
        wire: usize,
    ) -> (Option<End>, bool) {
        let ends = entanglers
            .map(|entangler| fabric.end_on(entangler, wire).expect("it touches the wire"));
        let fused = fabric.fuse(ends);
        fused
            .swap
            .into_iter()
            .for_each(|swap| self.expel(fabric, swap));
        (fused.entangler, fused.swap.is_some())
    }

    /// Takes a swap from the middle out through the late side.
    fn expel(&mut self, fabric: &mut Fabric<'_>, swap: Swap) {
        let [a, b] = [swap[0], swap[0].far()].map(|end| fabric.wire(end));
        let fans = &mut self.fans[usize::from(LATE)];
        fans.swap(a, b);
        (self.order.iter()).for_each(|&hub| fans[hub].exchange(a, b));
        self.shuffle.add(fabric, swap);
    }

    /// Exchanges the wire at `level`, as it is known outside `side`, with the one below it.
    fn sink(&mut self, fabric: &mut Fabric<'_>, level: usize, side: Side) {
        let [upper, lower] = [self.order[level], self.order[level + 1]];
        let strays = self.strays(fabric, [upper, lower]);
        for (side, stray) in [EARLY, LATE].into_iter().zip(strays) {
            if let Some(end) = stray {
                self.sweep(fabric, end, side, side);
                while let next = fabric.beside(end, side)
                    && self.fan(side, upper).holds(fabric, next)
                {
                    fabric.commute(end, side);
                }
            }
        }
        // The sides whose fans must change places, and the entangler in the middle with its new side.
        let (sides, middle): (&[Side], _) = match strays {
            [Some(early), Some(late)] => {
                let entangler = self.fuse(fabric, [early, late], upper).0;
                // The swap has put the late side in the new order, but its wires have changed names.
                match side {
                    EARLY => (&[EARLY], entangler.map(|entangler| (entangler, EARLY))),
                    LATE => (&[LATE], entangler.map(|entangler| (entangler, LATE))),
                }
            }
            [early, late] => {
                let middle = early
                    .map(|end| (end, LATE))
                    .or(late.map(|end| (end, EARLY)));
                (&[EARLY, LATE], middle)
            }
        };
        if sides != [LATE] {
            self.order.swap(level, level + 1);
        }
        let [upper, lower] = [self.order[level], self.order[level + 1]];
        (sides.iter()).for_each(|&side| self.raise(fabric, [upper, lower], side));
        if let Some((entangler, side)) = middle {
            let end = fabric
                .end_on(entangler, upper)
                .expect("it joins the two wires");
            self.sweep(fabric, end, side, !side);
            self.fan(side, upper).add(fabric, end, !side);
        }
    }

    /// Takes out of the upper wire's two fans what cannot stay on its side once the lower wire is
    /// above it: the entanglers to that wire that do not agree with its fan. They are given by their ends
    /// on the upper wire, the early one first.
    fn strays(&mut self, fabric: &mut Fabric<'_>, [upper, lower]: [usize; 2]) -> [Option<End>; 2] {
        // An end that shows each side's axis on the lower wire, if anything does.
        let mut shown = [LATE, EARLY].map(|side| self.fan(side, lower).any());
        [EARLY, LATE].map(|side| {
            let end = self.fan(side, upper).get(lower)?;
            let [own, other] = [side, !side].map(|side| shown[usize::from(side)]);
            let agrees = |shown: End| fabric.agrees(end.far(), shown, side);
            let (agrees_own, agrees_other) = (own.map(agrees), other.map(agrees));
            if agrees_own.unwrap_or(agrees_other != Some(true)) {
                shown[usize::from(side)].get_or_insert(end.far());
                return None;
            }
            shown[usize::from(!side)].get_or_insert(end.far());
            let (stays, stray) = match (agrees_other, shown[usize::from(EARLY)]) {
                (Some(false), Some(early)) => {
                    let axis = fabric.carried(fabric.axis(early), [early, end.far()], !side);
                    let [early, late] = fabric.fork(end.far(), axis).map(End::far);
                    if side == EARLY {
                        (Some(early), late)
                    } else {
                        (Some(late), early)
                    }
                }
                _ => (None, end),
            };
            self.fan(side, upper).set(lower, stays);
            Some(stray)
        })
    }

    /// Takes the far end of an entangler through that wire's fan. What it spawns joins the fan of `end`.
    fn sweep(&mut self, fabric: &mut Fabric<'_>, end: End, side: Side, forwards: bool) {
        let [upper, lower] = [end, end.far()].map(|end| fabric.wire(end));
        for spoke in self.fan(side, lower).in_order(fabric, forwards) {
            let fan = self.fan(side, upper);
            if let Some(twin) = fan.get(fabric.wire(spoke.far())) {
                fabric.gather([end, twin], forwards);
            }
            if let Some(spawn) = fabric.cross(end.far(), forwards, !side) {
                fan.add(fabric, spawn.far(), !forwards);
            }
        }
    }

    /// Takes the fan of the new upper wire outside that of the lower, whose entangler to it changes hubs.
    fn raise(&mut self, fabric: &mut Fabric<'_>, [upper, lower]: [usize; 2], side: Side) {
        let mut between = self.fan(side, lower).set(upper, None);
        if self.fan(side, upper).filter & self.fan(side, lower).filter != 0 {
            for spoke in self.fan(side, upper).in_order(fabric, side) {
                let is_shared = self
                    .fan(side, lower)
                    .get(fabric.wire(spoke.far()))
                    .is_some();
                if let Some(spawn) = is_shared
                    .then(|| fabric.cross(spoke.far(), !side, !side))
                    .flatten()
                {
                    between = between.map_or(Some(spawn), |old| fabric.join([spawn, old], !side));
                }
            }
        }
        if let Some(end) = between {
            while let next = fabric.beside(end, !side)
                && self.fan(side, lower).holds(fabric, next)
            {
                fabric.commute(end, !side);
            }
            self.fan(side, upper).set(lower, Some(end.far()));
        }
    }
}
