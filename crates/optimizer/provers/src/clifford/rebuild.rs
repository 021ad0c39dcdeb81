//! The moves that take old gates in and put new ones out. The circuit is equal after each.

use super::fabric::{End, Fabric};
use super::idle_pair::IdlePairs;
use super::outline::Entangler;
use super::residual::{EARLY, LATE, Residual};
use super::sort::{Axis, Sort};
use super::star::Star;
use super::tip::Tip;

pub struct Rebuild {
    tips: Vec<Tip>,
    /// In time order, each with the number of its rotation.
    stars: Vec<(usize, Star)>,
    residual: Residual,
    pairs: IdlePairs,
}

impl Rebuild {
    /// With every gate ahead.
    pub fn new(fabric: &Fabric<'_>) -> Self {
        Self {
            tips: Vec::from_iter((0..fabric.wires()).map(|wire| Tip::new(fabric.start(wire)))),
            stars: Vec::new(),
            residual: Residual::new(fabric.wires()),
            pairs: IdlePairs::default(),
        }
    }

    /// Whether the new gates do all that the fetched ones did.
    pub fn is_done(&mut self) -> bool {
        self.stars.is_empty() && self.residual.is_empty()
    }

    /// Runs `moves`, which must leave nothing fetched, and puts the new gates that they make ahead again.
    /// Returns those in time order.
    pub fn provisionally(
        &mut self,
        fabric: &mut Fabric<'_>,
        moves: impl FnOnce(&mut Self, &mut Fabric<'_>) -> Option<Vec<End>>,
    ) -> Option<Vec<End>> {
        let tips = self.tips.clone();
        let made = moves(self, fabric).filter(|_| self.is_done())?;
        made.iter().for_each(|&gate| fabric.set_ahead(gate, true));
        self.tips = tips;
        Some(made)
    }

    /// Takes out two equal entanglers that were made in a row, by their ends on one wire. No more may be made.
    pub fn cancel(fabric: &mut Fabric<'_>, pair: [End; 2]) {
        fabric.fuse(pair);
    }

    /// The end of the last new gate on a wire.
    pub fn tip(&self, wire: usize) -> End {
        self.tips[wire].end
    }

    /// Takes in an old gate that commutes with any ahead before it. A rotation goes by that `number`.
    pub fn fetch(&mut self, fabric: &mut Fabric<'_>, gate: End, number: usize) {
        self.residual.shuffle.let_pass(fabric, gate);
        if fabric.sort(gate) == Sort::Cnot {
            self.residual.absorb(fabric, gate, LATE);
        } else {
            let mut star = Star::new(gate);
            self.residual.let_pass(fabric, &mut star);
            self.stars.push((number, star));
        }
    }

    /// Takes in three old CNOTs in a row that are a swap. That is far cheaper than one at a time.
    pub fn fetch_swap(&mut self, fabric: &mut Fabric<'_>, swap: [End; 3]) {
        let shuffle = &mut self.residual.shuffle;
        swap.iter().for_each(|&cnot| shuffle.let_pass(fabric, cnot));
        shuffle.add(fabric, swap);
    }

    /// Fetches a rotation from behind the `earlier` gates, last first, which stay ahead. `None` unless
    /// it commutes with the rotations among them.
    pub fn pull<'a>(
        &mut self,
        fabric: &mut Fabric<'_>,
        rotation: End,
        number: usize,
        earlier: impl Iterator<Item = &'a mut End>,
    ) -> Option<()> {
        let mut star = Star::new(rotation);
        for gate in earlier {
            if fabric.sort(*gate) == Sort::Cnot {
                *gate = star.let_pass(fabric, *gate);
                fabric.set_ahead(*gate, true);
            } else {
                star.let_overtake(fabric, *gate, true)?;
            }
        }
        star.pass_swaps(fabric, &self.residual.shuffle);
        self.residual.let_pass(fabric, &mut star);
        self.stars.push((number, star));
        Some(())
    }

    /// Fetches an old CNOT. It becomes the next new gate if it is `entangler` and commutes with all
    /// in between, and this returns whether it has.
    pub fn keep(&mut self, fabric: &mut Fabric<'_>, gate: End, entangler: Entangler) -> bool {
        self.residual.shuffle.let_pass(fabric, gate);
        let clear_end = |side: usize| {
            let wire = entangler.wires[side] as usize;
            let (tip, end) = (self.tips[wire], fabric.end_on(gate, wire)?);
            let back = std::iter::successors(Some(end), |&at| {
                (at != tip.end).then(|| fabric.beside(at, false))
            });
            let is_clear = back
                .filter(|&at| at != tip.end)
                .all(|at| fabric.agrees(end, at, false));
            (is_clear && tip.seen(fabric, entangler.axes[side], end) == fabric.axis(end))
                .then_some(end)
        };
        let Some(ends) = clear_end(0).zip(clear_end(1)) else {
            self.residual.absorb(fabric, gate, LATE);
            return false;
        };
        for (side, end) in [ends.0, ends.1].into_iter().enumerate() {
            let tip = &mut self.tips[entangler.wires[side] as usize];
            while fabric.beside(end, false) != tip.end {
                fabric.commute(end, false);
            }
            tip.extend(end, entangler.axes[side]);
        }
        true
    }

    /// Puts a rotation among the new gates. `None` unless its star has shrunk to one wire.
    pub fn rotate(&mut self, fabric: &mut Fabric<'_>, number: usize) -> Option<()> {
        let place = self.stars.iter().position(|star| star.0 == number)?;
        let star = self.stars.remove(place).1;
        star.is_on_one_wire().then_some(())?;
        for (_, earlier) in self.stars[..place].iter_mut().rev() {
            earlier.let_overtake(fabric, star.rotation, false)?;
        }
        self.tips[fabric.wire(star.rotation)].end = star.rotation;
        Some(())
    }

    /// Adds an entangler to the new gates, and its twin to the residual. `None`, with nothing changed,
    /// if no gates join its wires.
    pub fn make(&mut self, fabric: &mut Fabric<'_>, mut entangler: Entangler) -> Option<()> {
        // A pair is born with its control on the first wire.
        let first = self.tips[entangler.wires[0] as usize];
        if first.seen(fabric, entangler.axes[0], first.end) != Axis::Z {
            entangler.wires.reverse();
            entangler.axes.reverse();
        }
        let wires = entangler.wires.map(|wire| wire as usize);
        let edges = wires.map(|wire| fabric.next(self.tips[wire].end, true));
        let mut pair = self.pairs.make_before(fabric, edges)?;
        for (wire, axis) in wires.into_iter().zip(entangler.axes) {
            let axis = self.tips[wire].seen(fabric, axis, pair[0]);
            pair = fabric.aim(pair, axis).map(End::far);
        }
        self.tips[wires[0]].extend(pair[0], entangler.axes[0]);
        self.tips[wires[1]].extend(pair[0].far(), entangler.axes[1]);
        let mut twin = pair[1];
        for (_, star) in &mut self.stars {
            twin = star.let_pass(fabric, twin);
        }
        self.residual.absorb(fabric, twin, EARLY);
        Some(())
    }
}
