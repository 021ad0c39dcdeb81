//! The proof that a mirror's chosen pairs can be dropped or relaxed, in a number of steps that is linear in its size.
//!
//! A dead pair adds to its target a function of the *differences* between the two readings of its
//! controls. Each wire of the mirror gets a *probe*: two CNOTs that add such a difference to a spare
//! stretch of wire. A pair is absorbed by its controls' probes, and leaves only a *wrap* around them:
//! two equal gates, which cancel once the probes are gone. A probe that moves inwards past a pair of
//! writes spawns one more pair to absorb. In the middle its two CNOTs meet and cancel.
//!
//! Probes can only be made two at a time, so a second set goes inwards afterwards, and absorbs only
//! what it spawns. All this passes through graphs with cycles. `journal/mirrors.md` has the algebra.

use rustc_hash::FxHashMap;

use super::growth::Pair;
use super::plan::Aim;
use crate::prover::toffoli::atom::{Atom, Leg, Shape};
use crate::prover::toffoli::net::Net;

/// The CNOT that reads a wire early, and the one that reads it late. On their target they are neighbours.
type Probe = [Atom; 2];

/// What the first set of probes does at a pair. The second set only passes.
struct Stop {
    pair: [Atom; 2],
    is_passed: bool,
    is_dead: bool,
    /// Gadgets on either side that are to cancel, outermost first.
    phases: Vec<[Atom; 2]>,
}

pub(super) fn prove(net: &mut Net, pairs: &[Pair], aim: Aim) -> Option<()> {
    let (mut sets, mut stops) = (
        [(); 2].map(|()| FxHashMap::<u32, Probe>::default()),
        Vec::new(),
    );
    for pair in pairs {
        let mut stop = Stop {
            pair: [pair.early, pair.late],
            is_passed: pair.is_passed && sets[0].contains_key(&net.wire_of(pair.early.target())),
            is_dead: pair.is_chosen && aim == Aim::Drop,
            phases: Vec::new(),
        };
        if pair.is_chosen && aim == Aim::Relax {
            relax(net, &mut stop)?;
        }
        for [early, late] in std::iter::once(stop.pair).chain(stop.phases.iter().copied()) {
            for early in early.controls() {
                let wire = net.wire_of(early);
                if !sets[0].contains_key(&wire) {
                    let late = late.legs().find(|&leg| net.wire_of(leg) == wire)?;
                    for (set, probe) in sets.iter_mut().zip(make_probes(net, early, late)?) {
                        set.insert(wire, probe);
                    }
                }
            }
        }
        stops.push(stop);
    }
    for (probes, is_first) in sets.into_iter().zip([true, false]) {
        let mut sweep = Sweep {
            net,
            probes,
            wraps: Vec::new(),
        };
        let mut phases = Vec::new();
        for stop in &stops {
            match (stop.is_dead, stop.is_passed) {
                (true, _) if is_first => sweep.drop_dead(stop)?,
                (false, true) => sweep.pass(stop.pair)?,
                _ => {}
            }
            for &gadgets in stop.phases.iter().filter(|_| is_first) {
                phases.push(sweep.exchange_controls(gadgets)?);
            }
        }
        sweep.finish()?;
        for [early, late] in phases {
            net.rewrite("reverse_gadget", &[late], &[late])?;
            net.cancel(early, late)?;
        }
    }
    Some(())
}

/// Splits two Toffolis into Margolus gates and the gadgets inside those.
fn relax(net: &mut Net, stop: &mut Stop) -> Option<()> {
    net.lead_with(stop.pair[1], net.wire_of(stop.pair[0].leg(0)))?;
    let gadgets = [(); 2].map(|()| stop.pair.map(|_| net.fresh(Shape::Gadget, 0)));
    for (half, toffoli) in stop.pair.iter_mut().enumerate() {
        let margolus = net.fresh(Shape::Margolus, net.time(toffoli.first));
        let [a, b, c] = [(); 3].map(|()| net.fresh(Shape::Rz, 0));
        let [outer, inner] = gadgets.map(|pair| pair[half]);
        match half {
            0 => net.rewrite(
                "relax_early",
                &[*toffoli],
                &[margolus, a, b, c, outer, inner],
            )?,
            _ => net.rewrite(
                "relax_late",
                &[*toffoli],
                &[inner, outer, a, b, c, margolus],
            )?,
        }
        *toffoli = margolus;
    }
    stop.phases = gadgets.into();
    Some(())
}

/// Two probes that read a wire just before these two legs. Their spare stretch is of the same wire,
/// just before them.
fn make_probes(net: &mut Net, early: Leg, late: Leg) -> Option<[Probe; 2]> {
    let [a, b, c, d, one, two, three, four] = [(); 8].map(|()| net.fresh(Shape::Cx, 0));
    let cnot = early.end(false).0;
    for [first, second] in [[a, b], [c, d]] {
        net.apply("triple_cx", &[cnot], &[first.first, second.first, cnot])?;
    }
    net.rewrite("tether", &[a, b, c, d], &[one, two])?;
    net.rewrite("triple_cx", &[two], &[two, three, four])?;
    loop {
        let (gate, side) = net.beside((four.first, 0), true)?;
        if (gate, side) == late.end(false) {
            break;
        }
        let lemma = match (net.shape(gate), side) {
            (Shape::Rz, _) => "idle_pair_past_rz",
            (Shape::X, _) => "idle_pair_past_x",
            (Shape::H, _) => "idle_pair_past_h",
            (_, 0) => "idle_pair_past_control",
            _ => "idle_pair_past_target",
        };
        net.apply(
            lemma,
            &[three.first, four.first, gate],
            &[gate, three.first, four.first],
        )?;
    }
    net.exchange(two.target(), three.target())?;
    Some([[two, four], [one, three]])
}

/// One set of probes on its way inwards.
struct Sweep<'a> {
    net: &'a mut Net,
    probes: FxHashMap<u32, Probe>,
    /// Outermost first.
    wraps: Vec<[Atom; 2]>,
}

impl Sweep<'_> {
    fn probe(&self, leg: Leg) -> Option<Probe> {
        self.probes.get(&self.net.wire_of(leg)).copied()
    }

    fn drop_dead(
        &mut self,
        &Stop {
            pair: [early, late],
            is_passed,
            ..
        }: &Stop,
    ) -> Option<()> {
        let (probe, wraps) = (self.probe(early.target()), self.wraps.len());
        self.net.bring(late.target(), early.target(), true)?;
        self.absorb([early, late])?;
        // The new wraps stand in the way of the target's own probe. What they spawn cancels as they do.
        if let Some([first, _]) = probe.filter(|_| is_passed) {
            let wraps = self.wraps[wraps..].to_vec();
            let mut pass = |wrap: &[Atom; 2], half: usize| self.pass_early(first, wrap[half]);
            let opens: Vec<_> = wraps
                .iter()
                .map(|wrap| pass(wrap, 0))
                .collect::<Option<_>>()?;
            let closes: Vec<_> = wraps
                .iter()
                .rev()
                .map(|wrap| pass(wrap, 1))
                .collect::<Option<_>>()?;
            (self.wraps).extend(
                opens
                    .into_iter()
                    .zip(closes.into_iter().rev())
                    .map(<[Atom; 2]>::from),
            );
        }
        Some(())
    }

    fn absorb(&mut self, [early, late]: [Atom; 2]) -> Option<()> {
        match early.shape {
            Shape::X => self.wraps.push([early, late]),
            Shape::Cx => self.absorb_cnots(early, late)?,
            _ => self.absorb_toffolis(early, late)?,
        }
        Some(())
    }

    /// Takes a probe past two writes, and absorbs what they spawn on either side of it.
    fn pass(&mut self, [early, late]: [Atom; 2]) -> Option<()> {
        let [first, last] = self.probe(early.target())?;
        let before = self.pass_early(first, early)?;
        let (after, [_, lemma]) = self.spawn(late);
        self.net.bring(last.leg(0), late.target(), true)?;
        self.net
            .rewrite(lemma, &[late, last], &[last, after, late])?;
        self.absorb([before, after])
    }

    fn pass_early(&mut self, cnot: Atom, write: Atom) -> Option<Atom> {
        let (spawn, [lemma, _]) = self.spawn(write);
        self.net.bring(cnot.leg(0), write.target(), false)?;
        self.net
            .rewrite(lemma, &[cnot, write], &[write, spawn, cnot])?;
        Some(spawn)
    }

    /// What a probe spawns at a write, and the lemmas for passing that forwards and backwards.
    fn spawn(&mut self, write: Atom) -> (Atom, [&'static str; 2]) {
        let (shape, lemmas) = match write.shape {
            Shape::X => (Shape::X, ["probe_past_x", "x_past_probe"]),
            Shape::Cx => (Shape::Cx, ["control_past_target", "cx_past_probe"]),
            Shape::Toffoli => (Shape::Toffoli, ["probe_past_toffoli", "toffoli_past_probe"]),
            _ => (
                Shape::Toffoli,
                ["probe_past_margolus", "margolus_past_probe"],
            ),
        };
        (self.net.fresh(shape, 0), lemmas)
    }

    /// Makes each of two gadgets read its control in the other half. Each has its rotation on the
    /// other's control, so they are then on the same two stretches.
    fn exchange_controls(&mut self, [early, late]: [Atom; 2]) -> Option<[Atom; 2]> {
        let [early_probe, late_probe] = [self.probe(early.leg(0))?, self.probe(late.leg(0))?];
        self.net.bring(early_probe[0].leg(0), early.leg(0), false)?;
        self.net.bring(late_probe[1].leg(0), late.leg(0), false)?;
        self.net.bring(late_probe[0].leg(0), early.target(), true)?;
        self.net
            .bring(early_probe[1].leg(0), late.target(), false)?;
        let early = self.move_control(early, early_probe)?;
        let [first, last] = late_probe;
        self.net.exchange(first.target(), last.target())?;
        let late = self.move_control(late, [last, first])?;
        self.net.exchange(last.target(), first.target())?;
        Some([early, late])
    }

    /// Moves a gadget's control from beside one CNOT of a probe to beside the other. That leaves a
    /// wrap on either side of the gadget.
    fn move_control(&mut self, gadget: Atom, [near, far]: Probe) -> Option<Atom> {
        let net = &mut *self.net;
        net.ungroup(gadget);
        let moved = [(); 2].map(|()| net.fresh(Shape::Cx, 0));
        for (place, moved) in [0, 2].into_iter().zip(moved) {
            let cnot = net.atom(gadget.first + place);
            let [open, close] = [(); 2].map(|()| net.fresh(Shape::Cx, 0));
            net.rewrite("join_controls", &[near, cnot], &[open, near, close])?;
            net.rewrite("control_past_target", &[close, far], &[far, moved, close])?;
            match place {
                0 => net.exchange(moved.target(), close.target())?,
                _ => net.exchange(open.target(), moved.target())?,
            }
            self.wraps.push([open, close]);
        }
        net.exchange(moved[1].leg(0), moved[0].leg(0))?;
        Some(net.group(
            Shape::Gadget,
            &[moved[0].first, gadget.first + 1, moved[1].first],
            0,
        ))
    }

    fn absorb_cnots(&mut self, early: Atom, late: Atom) -> Option<()> {
        let [first, last] = self.probe(early.leg(0))?;
        let net = &mut *self.net;
        let [open, close] = [(); 2].map(|()| net.fresh(Shape::Cx, 0));
        net.bring(first.leg(0), early.leg(0), false)?;
        net.rewrite("join_controls", &[first, early], &[open, first, close])?;
        net.bring(close.target(), late.target(), false)?;
        net.bring(last.leg(0), late.leg(0), false)?;
        net.rewrite("absorb_cx", &[close, last, late], &[last, close])?;
        self.wraps.push([open, close]);
        Some(())
    }

    /// With `a` and `b` read early, and `c` and `d` late: `ab + cd = (a + c)b + c(b + d)`.
    fn absorb_toffolis(&mut self, early: Atom, late: Atom) -> Option<()> {
        let ([a, c], [b, d]) = (self.probe(early.leg(0))?, self.probe(early.leg(1))?);
        let net = &mut *self.net;
        net.lead_with(late, net.wire_of(early.leg(0)))?;
        let [open, close, mixed, inner_open, inner_close] =
            [(); 5].map(|()| net.fresh(Shape::Toffoli, 0));
        net.bring(a.leg(0), early.leg(0), true)?;
        net.rewrite("wrap_probe", &[early, a], &[open, a, close])?;
        net.bring(c.leg(0), late.leg(0), false)?;
        net.rewrite("wrap_past_probe", &[close, c], &[c, mixed, close])?;
        net.bring(b.leg(0), mixed.leg(0), true)?;
        net.rewrite("wrap_probe", &[mixed, b], &[inner_open, b, inner_close])?;
        net.bring(close.target(), late.target(), true)?;
        net.bring(inner_close.target(), late.target(), false)?;
        net.bring(d.leg(0), late.leg(1), false)?;
        net.rewrite("absorb_toffoli", &[inner_close, d, late], &[d, inner_close])?;
        self.wraps
            .extend([[open, close], [inner_open, inner_close]]);
        Some(())
    }

    fn finish(self) -> Option<()> {
        let mut pairs = self
            .probes
            .into_values()
            .chain(self.wraps.into_iter().rev());
        pairs.try_for_each(|[early, late]| self.net.cancel(early, late))
    }
}
