//! Applies a matched move to a window.

use arrayvec::ArrayVec;
use fastrand::Rng;
use regraft_circuit::{Coupling, Kind};
use regraft_rules::{AngleExpr, MAX_GATES, MAX_VARIABLES, MAX_WIRES, Pattern};

use crate::key::Key;
use crate::log::Log;
use crate::matcher::Matcher;
use crate::moves::{MatchedPort, Move};
use crate::order::Cut;
use crate::side::MAX_LEFT;
use crate::window::{Label, MAX_LIVE_GATES, PortIx, RunIx, Slot, TAKEN, Window};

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
    /// Applies a move that the trie found when so many gates had been `numbered`, unless it
    /// matches no longer, its angles do not fit, it needs a pair of wires that `pairs` lacks, or its
    /// gates cannot be brought together.
    pub fn apply(
        &mut self,
        matcher: &Matcher,
        (found, ports): (&Move, [PortIx; MAX_LEFT]),
        numbered: u32,
        pairs: Option<&Coupling>,
        rng: &mut Rng,
        log: &mut Log,
    ) -> bool {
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
        if !self.still_matches(&site, found, numbered) {
            return false;
        }
        self.mark(matched, |_| [TAKEN; 2]);
        self.cut(&mut site, found, rng);
        let possible =
            pairs.is_none_or(|pairs| site.is_routed(found, pairs)) && self.is_convex(&site.cuts);
        if possible {
            self.splice(matcher, &site, found, log);
        } else {
            self.mark(matched, |kind| matcher.kinds[kind].codes);
        }
        possible
    }

    /// Whether the gates of a site are distinct, are those that were found when so many had been
    /// `numbered`, and still stand together.
    #[inline]
    fn still_matches(&mut self, site: &Site, found: &Move, numbered: u32) -> bool {
        self.search += 2;
        let mut holds = true;
        for &port in &site.ports[..found.left.len()] {
            let gate = &mut self.gates[port / 2];
            let is_twice = std::mem::replace(&mut gate.seen, self.search) == self.search;
            holds &= !is_twice & (gate.number < numbered) & (self.ports[port].code != TAKEN);
        }
        for joint in &found.joints {
            let [first, second] = joint.ports.map(|port| self.ports[site.port(port)].run);
            let run = &self.runs[first];
            holds &= (run.len <= joint.most) & ((second == first) | (second == run.beside[1]));
        }
        holds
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

    /// Replaces the matched gates, which must be convex, with the move's right side.
    fn splice(&mut self, matcher: &Matcher, site: &Site, found: &Move, log: &mut Log) {
        self.turn_to_fit(matcher, site, found, log);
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
        self.gain += found.gain;
        for &slot in &made {
            self.tidy(matcher, slot, log);
        }
        for &tail in &tails {
            self.tidy_run(matcher, tail, log);
        }
    }

    /// Logs a turn of each gate that was matched the other way round.
    #[inline]
    fn turn_to_fit(&mut self, matcher: &Matcher, site: &Site, found: &Move, log: &mut Log) {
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
}
