//! The steps that move a rotation back to another on the same parity.
//!
//! On its way the rotation is a *gadget*: CNOTs from some *spokes* onto a *pivot*, the rotation on
//! the pivot, and the same CNOTs again. Each gate that it passes is left as it was, and may add a
//! wire to the gadget or take one away. When only the pivot is left, the gadget is a rotation again.

use regraft_circuit::{Circuit, Gate};
use regraft_diff::Step;
use regraft_provers::Unproved;
use regraft_rules::RuleIx;
use regraft_tile::faces::Face;
use regraft_tile::recorder::Recorder;

use super::PassRules;
use super::rules::GadgetRules;

/// The steps that merge the last gate of `circuit` into the first. Every gate between them must
/// touch the gadget when its turn comes.
pub(super) fn prove(rules: &PassRules, circuit: &Circuit) -> Result<Vec<Step>, Unproved> {
    carry(rules, circuit).ok_or(Unproved::Stuck)
}

fn carry(rules: &PassRules, circuit: &Circuit) -> Option<Vec<Step>> {
    let [_, passed @ .., last] = &circuit.gates[..] else {
        return None;
    };
    let mut gadget = Gadget {
        proof: GadgetProof {
            rules,
            moves: rules.gadgets?,
            recorder: Recorder::new(circuit.gates.len()),
        },
        pivot: last.wires[0],
        ladders: Default::default(),
    };
    for (at, gate) in passed.iter().enumerate().rev() {
        gadget.pass(gate, at as u32 + 1)?;
    }
    let rz = (gadget.proof.moves.rz, 0);
    gadget.proof.apply::<1>(rules.merge(rz, rz)?, 0);
    gadget.proof.recorder.finish().ok()
}

struct GadgetProof<'a> {
    rules: &'a PassRules,
    moves: GadgetRules,
    recorder: Recorder,
}

/// One of a gadget's CNOTs.
#[derive(Clone, Copy)]
struct Rung {
    spoke: u32,
    number: u32,
}

impl GadgetProof<'_> {
    /// Adds a step whose rule makes `N` gates, and returns their numbers.
    fn apply<const N: usize>(&mut self, rule: RuleIx, anchor: u32) -> [u32; N] {
        let first = self.recorder.record(rule, anchor, N).start;
        std::array::from_fn(|at| first + at as u32)
    }

    /// Moves the gate `number` past the rung that follows it, at the rung's `side`. Returns the
    /// gate's new number.
    fn cross(&mut self, face: Face, number: u32, rung: &mut Rung, side: usize) -> Option<u32> {
        let [crossed, moved] = self.apply(self.rules.swap(face, (self.moves.cnot, side))?, number);
        rung.number = crossed;
        Some(moved)
    }

    /// Cancels the CNOT `number` with the one that follows it.
    fn cancel(&mut self, number: u32) -> Option<()> {
        let face = (self.moves.cnot, 0);
        self.apply::<0>(self.rules.merge(face, face)?, number);
        Some(())
    }

    /// Moves the rung of `spoke` to the start or the end of its ladder, and takes it out of the list.
    fn take_rung(&mut self, ladder: &mut Vec<Rung>, spoke: u32, to_end: bool) -> Option<Rung> {
        let at = ladder.iter().position(|rung| rung.spoke == spoke)?;
        let (mut rung, face) = (ladder.remove(at), (self.moves.cnot, 1));
        if to_end {
            for other in &mut ladder[at..] {
                rung.number = self.cross(face, rung.number, other, 1)?;
            }
        } else {
            for other in ladder[..at].iter_mut().rev() {
                other.number = self.cross(face, other.number, &mut rung, 1)?;
            }
        }
        Some(rung)
    }
}

struct Gadget<'a> {
    proof: GadgetProof<'a>,
    pivot: u32,
    /// The CNOTs before the rotation and those after it, each in time order.
    ladders: [Vec<Rung>; 2],
}

impl Gadget<'_> {
    fn holds(&self, wire: u32) -> bool {
        wire == self.pivot || self.ladders[0].iter().any(|rung| rung.spoke == wire)
    }

    /// Moves the gadget from just after `gate` to just before it.
    fn pass(&mut self, gate: &Gate, number: u32) -> Option<()> {
        let (moves, kind, [first, second]) = (self.proof.moves, gate.op.kind, gate.wires);
        match moves.flip {
            Some((flip, negate)) if kind == flip => {
                self.pivot_on(first)?;
                self.pass_flip((kind, 0), negate, number)
            }
            _ if kind != moves.cnot || !self.holds(second) => {
                let side = usize::from(!self.holds(first));
                self.pass_diagonal((kind, side), gate.wires[side], number)
            }
            _ if self.holds(first) => {
                self.pivot_on(second)?;
                self.proof.take_rung(&mut self.ladders[0], first, false)?;
                self.proof.take_rung(&mut self.ladders[1], first, true)?;
                self.proof.cancel(number)
            }
            _ if self.ladders[0].is_empty() => {
                let [before, _, after, _] = self.proof.apply(moves.sprout, number);
                self.start(first, second, [before, after]);
                Some(())
            }
            _ => {
                self.pivot_off(second)?;
                self.branch(first, second, number).map(drop)
            }
        }
    }

    fn start(&mut self, pivot: u32, spoke: u32, numbers: [u32; 2]) {
        self.pivot = pivot;
        self.ladders = numbers.map(|number| vec![Rung { spoke, number }]);
    }

    /// Passes a flip of the pivot.
    fn pass_flip(&mut self, face: Face, negate: RuleIx, mut number: u32) -> Option<()> {
        for rung in &mut self.ladders[0] {
            number = self.proof.cross(face, number, rung, 1)?;
        }
        [_, number] = self.proof.apply(negate, number);
        for rung in &mut self.ladders[1] {
            number = self.proof.cross(face, number, rung, 1)?;
        }
        Some(())
    }

    /// Passes a gate that leaves the value of `wire` as it is.
    fn pass_diagonal(&mut self, face: Face, wire: u32, mut number: u32) -> Option<()> {
        if self.ladders[0].is_empty() {
            let rule = self.proof.rules.swap(face, (self.proof.moves.rz, 0))?;
            self.proof.apply::<2>(rule, number);
            return Some(());
        }
        self.pivot_off(wire)?;
        for rung in self
            .ladders
            .iter_mut()
            .flatten()
            .filter(|rung| rung.spoke == wire)
        {
            number = self.proof.cross(face, number, rung, 0)?;
        }
        Some(())
    }

    /// Passes a CNOT from outside onto a spoke, which makes `from` a spoke too. Returns the CNOT's
    /// new number.
    fn branch(&mut self, from: u32, spoke: u32, mut number: u32) -> Option<u32> {
        for ladder in &mut self.ladders {
            let at = ladder.iter().position(|rung| rung.spoke == spoke)?;
            let [new, old, moved] = self.proof.apply(self.proof.moves.branch, number);
            ladder[at].number = old;
            ladder.insert(
                at,
                Rung {
                    spoke: from,
                    number: new,
                },
            );
            number = moved;
        }
        Some(number)
    }

    fn pivot_off(&mut self, wire: u32) -> Option<()> {
        if self.pivot == wire {
            self.pivot_on(self.ladders[0].last()?.spoke)
        } else {
            Some(())
        }
    }

    /// Mirrors the innermost three gates, then passes each other CNOT through them to its twin.
    fn pivot_on(&mut self, wire: u32) -> Option<()> {
        let old = self.pivot;
        if wire == old {
            return Some(());
        }
        let [mut early, mut late] = std::mem::take(&mut self.ladders);
        let inner = self.proof.take_rung(&mut early, wire, true)?;
        self.proof.take_rung(&mut late, wire, false)?;
        let [before, _, after] = self.proof.apply(self.proof.moves.mirror, inner.number);
        self.start(wire, old, [before, after]);
        for rung in early.into_iter().rev() {
            self.proof.take_rung(&mut late, rung.spoke, false)?;
            let number = self.branch(rung.spoke, old, rung.number)?;
            self.proof.cancel(number)?;
        }
        Some(())
    }
}
