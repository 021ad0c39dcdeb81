//! Applies a matched move to a window.

use std::cmp::Reverse;

use arrayvec::ArrayVec;
use fastrand::Rng;
use regraft_circuit::{Coupling, Kind};
use regraft_rules::{AngleExpr, MAX_GATES, MAX_VARIABLES, MAX_WIRES, Pattern};

use crate::find::Match;
use crate::log::Log;
use crate::matcher::Matcher;
use crate::moves::{MAX_LEFT, MatchedPort, Move};
use crate::trie::Key;
use crate::window::{Label, MAX_LIVE_GATES, PortIx, RunIx, SPACING, Slot, TAKEN, Window, members};

/// Where one wire of a move lies in the window.
#[derive(Clone, Copy, Default)]
struct Cut {
    wire: u16,
    /// The first and last run of the match.
    runs: [RunIx; 2],
    /// If the move splits a run: its other gates go after the move when their labels reach this.
    pivot: Option<Label>,
}

/// A match that is ready to be applied.
struct Site {
    /// The port by which each gate was found.
    ports: [PortIx; MAX_LEFT],
    variables: [u64; MAX_VARIABLES],
    cuts: ArrayVec<Cut, MAX_WIRES>,
}

impl Site {
    /// Whether `pairs` has the wires of every two-qubit gate that a move makes.
    fn is_routed(&self, found: &Move, pairs: &Coupling) -> bool {
        let wire = |wire: u8| u32::from(self.cuts[usize::from(wire)].wire) - 1;
        let mut gates = found.right.iter().filter(|gate| gate.arity() == 2);
        gates.all(|gate| pairs.allows(wire(gate.wires[0]), wire(gate.wires[1])))
    }

    #[inline]
    fn port(&self, port: MatchedPort) -> PortIx {
        self.ports[usize::from(port / 2)] ^ PortIx::from(port % 2)
    }
}

impl Window {
    /// Applies a move that the trie has found at `ports`, unless its angles do not fit, it needs a
    /// pair of wires that `pairs` lacks, or its gates cannot be brought together.
    pub fn apply(
        &mut self,
        matcher: &Matcher,
        found: &Match,
        pairs: Option<&Coupling>,
        rng: &mut Rng,
        log: &mut Log,
    ) -> bool {
        let (ports, found) = (found.ports, &matcher.moves[found.index as usize]);
        let angle = |place: u8| self.gates[ports[usize::from(place)] / 2].angle;
        let variables = found.binders.map(angle);
        let fits = |(place, expr): &(u8, AngleExpr)| expr.eval_turns(&variables) == angle(*place);
        if !found.tests.iter().all(fits) || self.slots.in_use() + found.right.len() > MAX_LIVE_GATES
        {
            return false;
        }
        let mut site = Site {
            ports,
            variables,
            cuts: ArrayVec::new(),
        };
        let matched = &ports[..found.left.len()];
        self.mark(matched, |_| [TAKEN; 2]);
        self.cut(&mut site, found, rng);
        let possible =
            pairs.is_none_or(|pairs| site.is_routed(found, pairs)) && self.is_convex(&site);
        if possible {
            self.splice(matcher, &site, found, log);
        } else {
            self.mark(matched, |kind| matcher.kinds[kind].codes);
        }
        possible
    }

    /// Sets the codes of the gates of some ports.
    #[inline]
    fn mark(&mut self, ports: &[PortIx], codes: impl Fn(Kind) -> [Key; 2]) {
        for &port in ports {
            [self.ports[port & !1].code, self.ports[port | 1].code] =
                codes(Kind(self.gates[port / 2].kind));
        }
    }

    /// Finds the ends of a move's wires, and draws where to split the runs that it must split.
    #[inline]
    fn cut(&self, site: &mut Site, found: &Move, rng: &mut Rng) {
        for stretch in &found.stretches {
            let port = |end: u8| self.ports[site.port(end)];
            let [first, last] = stretch.ends.map(port);
            let len = self.runs[first.run].len;
            let pivot = (first.run == last.run && !stretch.keeps_run && len > 1).then(|| {
                let drawn = self.members(first.run).nth(rng.u16(..len).into());
                let other = drawn.filter(|&port| self.ports[port].code != TAKEN);
                other.map_or(Label::MAX, |port| self.gates[port / 2].label)
            });
            site.cuts.push(Cut {
                wire: first.wire,
                runs: [first.run, last.run],
                pivot,
            });
        }
    }

    /// Whether the matched gates can be brought together: no gate must come both after and before
    /// them. Their ports must be marked as taken.
    fn is_convex(&mut self, site: &Site) -> bool {
        self.search += 2;
        let (is_before, is_after) = (self.search, self.search + 1);
        let mut latest = Label::MIN;
        let mut stack = std::mem::take(&mut self.stack);
        stack.clear();
        for cut in &site.cuts {
            self.neighbours(cut, 0, |slot| stack.push(slot));
        }
        for slot in stack.drain(..) {
            self.gates[slot].seen = is_before;
            latest = latest.max(self.gates[slot].label);
        }
        for cut in &site.cuts {
            self.neighbours(cut, 1, |slot| {
                if self.gates[slot].label <= latest {
                    stack.push(slot);
                }
            });
        }
        let mut convex = true;
        while let Some(slot) = stack.pop() {
            let seen = std::mem::replace(&mut self.gates[slot].seen, is_after);
            if seen == is_before {
                convex = false;
                break;
            } else if seen != is_after {
                self.adjacent(slot, 1, |next, label| {
                    if label <= latest {
                        stack.push(next);
                    }
                });
            }
        }
        self.stack = stack;
        convex
    }

    /// Visits the gates that stand right before (side 0) or after (side 1) a cut.
    #[inline]
    fn neighbours(&self, cut: &Cut, side: usize, mut visit: impl FnMut(Slot)) {
        let mut any = false;
        if cut.runs[0] != cut.runs[1] || cut.pivot.is_some() {
            for port in self.members(cut.runs[side]) {
                let late = |pivot| self.gates[port / 2].label >= pivot;
                if self.ports[port].code != TAKEN
                    && cut.pivot.is_none_or(|at| late(at) == (side == 1))
                {
                    visit(port / 2);
                    any = true;
                }
            }
        }
        if !any {
            self.members(self.runs[cut.runs[side]].beside[side])
                .for_each(|port| visit(port / 2));
        }
    }

    /// Visits the gates in the runs before (side 0) or after (side 1) those of a gate.
    #[inline]
    fn adjacent(&self, slot: Slot, side: usize, mut visit: impl FnMut(Slot, Label)) {
        for port in [2 * slot, 2 * slot + 1] {
            for other in self.members(self.beside(port, side)) {
                visit(other / 2, self.gates[other / 2].label);
            }
        }
    }

    /// Replaces the matched gates, which must be convex, with the move's right side.
    fn splice(&mut self, matcher: &Matcher, site: &Site, found: &Move, log: &mut Log) {
        for port in found
            .left
            .iter()
            .map(|&port| site.port(port))
            .filter(|port| port % 2 == 1)
        {
            let gate = &mut self.gates[port / 2];
            let turn = matcher.kinds[Kind(gate.kind)]
                .turn
                .expect("only a gate that turns matches either way round");
            log.begin(turn, [gate.number].into_iter());
            gate.number = self.numbered;
            self.numbered += 1;
        }
        let matched = found.left.iter().map(|&port| site.port(port) / 2);
        log.begin(
            found.rule,
            matched.clone().map(|slot| self.gates[slot].number),
        );
        matched.for_each(|slot| self.remove_gate(slot));
        let mut tails: ArrayVec<RunIx, MAX_WIRES> =
            site.cuts.iter().map(|cut| self.open(cut, log)).collect();
        let mut made: ArrayVec<Slot, MAX_GATES> = ArrayVec::new();
        for pattern in &found.right {
            let slot = self.new_gate(
                matcher,
                pattern.kind,
                pattern.angle.eval_turns(&site.variables),
            );
            for (port, wire) in (2 * slot..).zip(pattern.wires) {
                if wire != Pattern::NO_WIRE {
                    let (tail, cut) =
                        (&mut tails[usize::from(wire)], &site.cuts[usize::from(wire)]);
                    *tail = self.append(matcher, *tail, port, cut.wire);
                }
            }
            made.push(slot);
        }
        tails.iter().for_each(|&tail| self.absorb_next(tail));
        made.iter().for_each(|&slot| self.label(slot));
        self.gain = self.gain + found.gain;
        for &slot in &made {
            self.tidy(matcher, slot, log);
        }
        for &tail in &tails {
            self.tidy_run(matcher, tail, log);
        }
    }

    /// Clears the emptied runs of a cut, splits its run if need be, and returns the run after which
    /// the right side goes.
    #[inline]
    fn open(&mut self, cut: &Cut, log: &mut Log) -> RunIx {
        let [first, mut last] = cut.runs;
        if let Some(pivot) = cut.pivot {
            last = self.insert_run(first, self.runs[first].colour);
            let mut port = self.runs[first].head;
            while port != 0 {
                let (gate, next) = (self.gates[port / 2], self.ports[port].next);
                log.place(gate.number, gate.label >= pivot);
                if gate.label >= pivot {
                    self.leave(port);
                    self.join(port, last);
                }
                port = next;
            }
        }
        if first != last {
            while self.runs[first].beside[1] != last {
                self.remove_run(self.runs[first].beside[1]);
            }
            if self.runs[last].len == 0 {
                self.remove_run(last);
            }
        }
        if self.runs[first].len == 0 {
            self.remove_run(first)
        } else {
            first
        }
    }

    /// Labels a new gate between its neighbours, and pushes later labels up if there is no room.
    #[inline]
    fn label(&mut self, slot: Slot) {
        let (mut floor, mut ceiling) = (Label::MIN, Label::MAX);
        self.adjacent(slot, 0, |_, label| floor = floor.max(label));
        self.adjacent(slot, 1, |_, label| ceiling = ceiling.min(label));
        if floor == Label::MIN {
            floor = if ceiling == Label::MAX {
                0
            } else {
                ceiling - 2 * SPACING
            };
        }
        let room = (ceiling.saturating_sub(floor) / 2).min(SPACING);
        self.gates[slot].label = floor + if room > 0 { room } else { SPACING / 16 };
        if room <= 0 {
            self.push_later(slot);
        }
    }

    /// Goes through the gates in their old order, so that each is raised for good before its turn.
    fn push_later(&mut self, slot: Slot) {
        self.raised.push(Reverse((0, slot)));
        while let Some(Reverse((_, slot))) = self.raised.pop() {
            let floor = self.gates[slot].label;
            for port in [2 * slot, 2 * slot + 1] {
                for next in members(&self.ports, self.runs[self.beside(port, 1)].head) {
                    let label = &mut self.gates[next / 2].label;
                    if *label <= floor {
                        self.raised.push(Reverse((*label, next / 2)));
                        *label = floor + SPACING / 16;
                    }
                }
            }
        }
    }

    /// Merges the rotations of a run, if it still has members.
    #[inline]
    fn tidy_run(&mut self, matcher: &Matcher, run: RunIx, log: &mut Log) {
        let merges = |&port: &PortIx| {
            matcher.kinds[Kind(self.gates[port / 2].kind)]
                .merge
                .is_some()
        };
        if let Some(port) = { self.members(run).find(merges) } {
            self.tidy(matcher, port / 2, log);
        }
    }

    /// Merges the other rotations of its run into a rotation, and drops it if that leaves zero.
    #[inline]
    pub fn tidy(&mut self, matcher: &Matcher, slot: Slot, log: &mut Log) {
        let kind = self.gates[slot].kind;
        let (tidy, own) = (&matcher.kinds[Kind(kind)], self.ports[2 * slot]);
        let Some(merge) = tidy.merge.filter(|_| own.code != TAKEN) else {
            return;
        };
        let cost = tidy.cost;
        let alike = |window: &Self, port| port != 2 * slot && window.ports[port].code == own.code;
        while let Some(port) = { self.members(own.run).find(|&port| alike(self, port)) } {
            let (other, gate) = (self.gates[port / 2], &mut self.gates[slot]);
            log.begin(merge, [gate.number, other.number].into_iter());
            (gate.angle, gate.number) = (gate.angle.wrapping_add(other.angle), self.numbered);
            self.numbered += 1;
            self.remove_gate(port / 2);
            self.note_angle(matcher, slot);
            self.gain = self.gain + cost;
        }
        if let Some(zero) = tidy.zero.filter(|_| self.gates[slot].angle == 0) {
            log.begin(zero, [self.gates[slot].number].into_iter());
            self.remove_gate(slot);
            self.gain = self.gain + cost;
            if self.runs[own.run].len == 0 {
                let before = self.remove_run(own.run);
                self.absorb_next(before);
            }
        }
    }
}
