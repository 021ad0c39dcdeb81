//! Keeps a window free of cycles, with labels that rise along every dependency.

use std::cmp::Reverse;

use crate::window::{Label, RunIx, SPACING, Slot, TAKEN, Window, members};

/// How far a label is pushed past the one before it. Small, so that a push soon dies out.
const NUDGE: Label = SPACING / 16;

/// Where one wire of a move lies in the window.
pub(crate) struct Cut {
    pub wire: u16,
    /// The first and last run of the match.
    pub runs: [RunIx; 2],
    /// If the move splits a run: its other gates go after the move when their labels reach this.
    pub pivot: Option<Label>,
}

impl Window {
    /// Whether the matched gates can be brought together: no gate must come both after and before
    /// them. Their ports must be marked as taken.
    pub fn is_convex(&mut self, cuts: &[Cut]) -> bool {
        self.search += 2;
        let (is_before, is_after) = (self.search, self.search + 1);
        let mut latest = Label::MIN;
        let mut stack = std::mem::take(&mut self.stack);
        stack.clear();
        for cut in cuts {
            self.neighbours(cut, 0, |slot| stack.push(slot));
        }
        for slot in stack.drain(..) {
            self.gates[slot].seen = is_before;
            latest = latest.max(self.gates[slot].label);
        }
        for cut in cuts {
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

    /// Labels a new gate between its neighbours, and pushes later labels up if there is no room.
    #[inline]
    pub fn label(&mut self, slot: Slot) {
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
        self.gates[slot].label = floor + if room > 0 { room } else { NUDGE };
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
                        *label = floor + NUDGE;
                    }
                }
            }
        }
    }
}
