//! Applies a matched move to a window.

use arrayvec::ArrayVec;
use fastrand::Rng;
use regraft_circuit::{Cost, Kind};
use regraft_rules::{MAX_GATES, MAX_VARIABLES, MAX_WIRES, Pattern};

use crate::log::Log;
use crate::matcher::Matcher;
use crate::moves::{MAX_LEFT, Move};
use crate::window::{Label, PortIx, RunIx, SPACING, Slot, TAKEN, Window, members};

/// Where one wire of a move lies in the window.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cut {
    pub wire: u16,
    /// The first and last run of the match.
    runs: [RunIx; 2],
    /// If the move splits a run: its other gates go after the move when their labels reach this.
    pivot: Option<Label>,
}

/// A match that is ready to be applied.
#[derive(Default)]
pub(crate) struct Site {
    /// In the order of matching.
    pub slots: [Slot; MAX_LEFT],
    pub variables: [u64; MAX_VARIABLES],
    pub cuts: ArrayVec<Cut, MAX_WIRES>,
}

impl Window {
    /// Binds the variables of a move that the trie has found, and tests the remaining angles.
    #[inline]
    pub fn bind(&self, site: &mut Site, found: &Move) -> bool {
        let angle = |place: u8| self.gates[site.slots[usize::from(place)]].angle;
        let variables = found.binders.map(angle);
        let fits = found
            .tests
            .iter()
            .all(|(place, expr)| expr.eval_turns(&variables) == angle(*place));
        site.variables = variables;
        fits
    }

    /// Finds the ends of a move's wires, and draws where to split the runs that it must split.
    #[inline]
    pub fn cut(&self, site: &mut Site, found: &Move, rng: &mut Rng) {
        site.cuts.clear();
        for stretch in &found.stretches {
            let port =
                |end: u8| self.ports[2 * site.slots[usize::from(end / 2)] + u16::from(end % 2)];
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
    pub fn is_convex(&mut self, site: &Site) -> bool {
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
    pub fn splice(&mut self, matcher: &Matcher, site: &Site, found: &Move, log: &mut Log) -> ArrayVec<Slot, MAX_GATES> {
        let matched = found
            .places
            .iter()
            .map(|&place| site.slots[usize::from(place)]);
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
        made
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

    fn push_later(&mut self, slot: Slot) {
        self.stack.clear();
        self.stack.push(slot);
        while let Some(slot) = self.stack.pop() {
            let floor = self.gates[slot].label;
            for port in [2 * slot, 2 * slot + 1] {
                for next in members(&self.ports, self.runs[self.beside(port, 1)].head) {
                    if self.gates[next / 2].label <= floor {
                        self.gates[next / 2].label = floor + SPACING / 16;
                        self.stack.push(next / 2);
                    }
                }
            }
        }
    }

    /// Merges the rotations of a run, if it still has members.
    #[inline]
    fn tidy_run(&mut self, matcher: &Matcher, run: RunIx, log: &mut Log) {
        let merges = |&port: &PortIx| {
            matcher.tidy[usize::from(self.gates[port / 2].kind)]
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
        let (tidy, own) = (matcher.tidy[usize::from(kind)], self.ports[2 * slot]);
        let Some(merge) = tidy.merge.filter(|_| own.code != TAKEN) else {
            return;
        };
        let cost: Cost = matcher.library.gate_set().cost(Kind(kind));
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
