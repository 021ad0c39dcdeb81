//! Keeps at most one rotation of a kind in each run, and none by zero.

use regraft_circuit::Kind;

use crate::log::Log;
use crate::matcher::Matcher;
use crate::window::{PortIx, RunIx, Slot, TAKEN, Window};

impl Window {
    /// Merges the rotations of a run, if it still has members.
    #[inline]
    pub fn tidy_run(&mut self, matcher: &Matcher, run: RunIx, log: &mut Log) {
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
        let (facts, own) = (&matcher.kinds[Kind(kind)], self.ports[2 * slot]);
        let Some(merge) = facts.merge.filter(|_| own.code != TAKEN) else {
            return;
        };
        let cost = facts.cost;
        let alike = |window: &Self, port| port != 2 * slot && window.ports[port].code == own.code;
        while let Some(port) = { self.members(own.run).find(|&port| alike(self, port)) } {
            let (other, gate) = (self.gates[port / 2], &mut self.gates[slot]);
            log.begin(merge, [gate.number, other.number].into_iter());
            (gate.angle, gate.number) = (gate.angle.wrapping_add(other.angle), self.numbered);
            self.numbered += 1;
            self.remove_gate(port / 2);
            self.note_angle(matcher, slot);
            self.gain += cost;
        }
        if let Some(zero) = facts.zero.filter(|_| self.gates[slot].angle == 0) {
            log.begin(zero, [self.gates[slot].number].into_iter());
            self.remove_gate(slot);
            self.gain += cost;
            if self.runs[own.run].len == 0 {
                let before = self.remove_run(own.run);
                self.absorb_next(before);
            }
        }
    }
}
