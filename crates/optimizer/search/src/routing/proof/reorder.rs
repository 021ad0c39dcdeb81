//! Bringing an interaction to the front of a qubit, past gates that commute with it.

use regraft_passes::unswap::Stepper;

use super::Prover;
use super::wiring::{Port, Slot};
use crate::routing::rules::Face;

impl Prover<'_> {
    /// Moves the CNOT or gadget that starts with `first` back along `wire`, until at most an H lies
    /// between it and the gate `stop`.
    pub(super) fn bring_forward(&mut self, first: Slot, wire: u32, stop: Slot) -> Option<()> {
        if self.is_at(stop, (first, self.wiring.side(first, wire))) {
            return Some(());
        }
        let second = self.gadgets.get(&first).map(|&[_, second]| second);
        if second.is_some() && self.wiring.side(first, wire) == 1 {
            self.turn_gadget(first);
        }
        let side = self.wiring.side(first, wire);
        self.move_back((first, side), stop)?;
        second.map_or(Some(()), |second| self.move_back((second, side), first))
    }

    fn is_at(&self, stop: Slot, port: Port) -> bool {
        let earlier = self.wiring.prev(port);
        earlier.0 == stop || self.is_hadamard(earlier) && self.wiring.prev(earlier).0 == stop
    }

    fn is_hadamard(&self, port: Port) -> bool {
        self.face(port) == Some(Face::Hadamard)
    }

    /// After this the gadget's control is where its target was. Its gates keep their slots.
    fn turn_gadget(&mut self, first: Slot) {
        (self.wiring).apply(self.rules.turn_gadget, first, &[(0, 0), (1, 1), (2, 2)]);
    }

    fn move_back(&mut self, cnot: Port, stop: Slot) -> Option<()> {
        while !self.is_at(stop, cnot) {
            let mut earlier = self.wiring.prev(cnot);
            let is_across = self.is_hadamard(earlier);
            if is_across {
                earlier = self.wiring.prev(earlier);
            }
            let face = self.face(earlier)?;
            if face == Face::Hadamard {
                self.wiring
                    .step::<0>(self.rules.cancel_hadamards, earlier.0);
            } else if let Some(&[first, _]) = self
                .gadgets
                .get(&earlier.0)
                .filter(|_| face == Face::Target)
            {
                self.turn_gadget(first);
            } else {
                let rule = self.rules.exchange[cnot.1][face as usize];
                let kept = if is_across {
                    [(0, 3), (2, 1)]
                } else {
                    [(0, 1), (1, 0)]
                };
                let last = self.wiring.apply(rule, earlier.0, &kept).get(4).copied();
                if let Some(last) =
                    last.filter(|&last| self.is_hadamard(self.wiring.next((last, 0))))
                {
                    self.wiring.step::<0>(self.rules.cancel_hadamards, last);
                }
            }
        }
        Some(())
    }
}
