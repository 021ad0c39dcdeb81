//! The steps that turn a linear region into its plan, by way of its *matrix*.
//!
//! In the matrix each wire has all its controls first and all its targets after them, so a CNOT adds
//! one wire's first value to another's last. No two CNOTs are alike, which leaves one for each entry in
//! which the sums differ from the identity. The matrix is no circuit: it has cycles, and the CNOT for an
//! entry on the diagonal has both its ends on one wire. Steps may pass through such graphs.
//!
//! The old gates are absorbed one by one, and then the new ones are peeled off. Either way a control
//! passes the targets on its wire, and each of those leaves a copy on the control's other wire.

use regraft_circuit::Circuit;
use regraft_diff::Step;

use super::Unproved;
use crate::faces::Face;
use crate::first_pass::PassRules;
use crate::first_pass::carry::FlipRules;
use crate::first_pass::rules::ShuttleRules;
use crate::first_pass::script::{Name, Script};

/// The control and the target.
type Cnot = [usize; 2];

/// The sides of a CNOT. A flip has only the second.
const CONTROL: usize = 0;
const TARGET: usize = 1;

#[derive(Clone, Copy)]
struct Entry {
    /// `None` for a flip.
    from: Option<usize>,
    onto: usize,
}

struct Matrix<'a> {
    rules: &'a PassRules,
    moves: ShuttleRules,
    flips: FlipRules,
    /// By name.
    gates: Vec<Entry>,
    /// By side and wire, the gates in their order.
    lines: [Vec<Vec<Name>>; 2],
    script: Script,
}

/// `plan` lists its CNOTs last first. Any flips come before them.
pub(crate) fn prove(
    rules: &PassRules,
    circuit: &Circuit,
    plan: &[Cnot],
) -> Result<Vec<Step>, Unproved> {
    let mut matrix = Matrix {
        rules,
        moves: rules.shuttle.ok_or(Unproved::LacksRules)?,
        flips: rules.flips.ok_or(Unproved::LacksRules)?,
        gates: Vec::new(),
        lines: [(); 2].map(|()| vec![Vec::new(); circuit.wires as usize]),
        script: Script::new(circuit.gates.len()),
    };
    matrix.rebuild(circuit, plan).ok_or(Unproved::Differs)?;
    Ok(matrix.script.steps)
}

impl Matrix<'_> {
    fn rebuild(&mut self, circuit: &Circuit, plan: &[Cnot]) -> Option<()> {
        for (number, gate) in (0..).zip(&circuit.gates) {
            let (&onto, from) = gate.wires().split_last()?;
            let (from, onto) = (from.first().map(|&from| from as usize), onto as usize);
            self.gates.push(Entry { from, onto });
            let name = self.script.name(Some(number));
            self.absorb(name)?;
        }
        plan.iter().try_for_each(|&cnot| self.peel(cnot))
    }

    fn name(&mut self, from: Option<usize>, onto: usize) -> Name {
        self.gates.push(Entry { from, onto });
        self.script.name(None)
    }

    fn face(&self, gate: Name, side: usize) -> Face {
        match self.gates[gate].from {
            Some(_) => (self.moves.cnot, side),
            None => (self.flips.flip, 0),
        }
    }

    /// The line that has that side of the gate, and its place there.
    fn place(&mut self, gate: Name, side: usize) -> Option<(&mut Vec<Name>, usize)> {
        let Entry { from, onto } = self.gates[gate];
        let line = &mut self.lines[side][[from, Some(onto)][side]?];
        let place = line.iter().position(|&other| other == gate)?;
        Some((line, place))
    }

    /// The gates on `onto` that add `from`.
    fn entries(&self, from: Option<usize>, onto: usize) -> impl Iterator<Item = Name> {
        let line = self.lines[TARGET][onto].iter().copied();
        line.filter(move |&gate| self.gates[gate].from == from)
    }

    /// Moves one side of the gate along its line to the place `goal`, or to the end.
    fn slide(&mut self, gate: Name, side: usize, goal: usize) -> Option<()> {
        let (line, place) = self.place(gate, side)?;
        let goal = goal.min(line.len() - 1);
        for at in (goal..place).rev().chain(place..goal) {
            let line = self.place(gate, side)?.0;
            let (early, late) = (line[at], line[at + 1]);
            line.swap(at, at + 1);
            let rule = (self.rules).swap(self.face(early, side), self.face(late, side))?;
            self.script.apply(rule, early, &[late, early]);
        }
        Some(())
    }

    /// Moves one side of `late` to just after that of `early`.
    fn line_up(&mut self, early: Name, late: Name, side: usize) -> Option<()> {
        let [goal, place] = [early, late].map(|gate| Some(self.place(gate, side)?.1));
        self.slide(late, side, goal? + usize::from(place > goal))
    }

    /// Cancels the gate with its like, if there is one other than `spared`.
    fn settle(&mut self, gate: Name, spared: Option<Name>) -> Option<()> {
        let Entry { from, onto } = self.gates[gate];
        let mut alike = self.entries(from, onto).filter(|&at| Some(at) != spared);
        let Some((early, late)) = alike.next().zip(alike.next()) else {
            return Some(());
        };
        drop(alike);
        for side in usize::from(from.is_none())..2 {
            self.line_up(early, late, side)?;
            let (line, place) = self.place(early, side)?;
            line.drain(place..place + 2);
        }
        let face = self.face(gate, CONTROL);
        self.script.apply(self.rules.merge(face, face)?, early, &[]);
        Some(())
    }

    /// Takes the control of `cnot`, which is in no line, past the targets `passed`.
    fn pass(&mut self, cnot: Name, passed: Vec<Name>, forwards: bool) -> Option<()> {
        let (way, mut copies) = (usize::from(forwards), Vec::new());
        for gate in passed {
            let from = self.gates[gate].from;
            let copy = self.name(from, self.gates[cnot].onto);
            let (rule, made) = match from {
                Some(_) => (self.moves.copy, [[copy, cnot, gate], [gate, copy, cnot]]),
                None => (self.flips.pass, [[cnot, gate, copy], [gate, cnot, copy]]),
            };
            self.script.apply(rule[way], [gate, cnot][way], &made[way]);
            if let Some((line, place)) = self.place(gate, CONTROL) {
                line.insert(place + way, copy);
            }
            let (line, place) = self.place(cnot, TARGET)?;
            line.insert(place + usize::from(from.is_none()), copy);
            copies.push(copy);
        }
        (copies.into_iter()).try_for_each(|copy| self.settle(copy, Some(cnot)))
    }

    /// Takes in the gate that follows the matrix.
    fn absorb(&mut self, gate: Name) -> Option<()> {
        let Entry { from, onto } = self.gates[gate];
        self.lines[TARGET][onto].push(gate);
        if let Some(from) = from {
            let passed = self.lines[TARGET][from].iter().rev().copied().collect();
            self.pass(gate, passed, false)?;
            self.lines[CONTROL][from].push(gate);
        }
        self.settle(gate, None)
    }

    /// Takes that CNOT out, so that it follows the matrix.
    fn peel(&mut self, [from, onto]: Cnot) -> Option<()> {
        let standing = self.entries(Some(from), onto).next();
        let cnot = match standing {
            Some(cnot) => {
                self.slide(cnot, CONTROL, usize::MAX)?;
                self.lines[CONTROL][from].pop()?
            }
            None => self.launch([from, onto])?,
        };
        let passed = self.lines[TARGET][from][usize::from(standing.is_none())..].to_vec();
        self.pass(cnot, passed, true)?;
        self.slide(cnot, TARGET, usize::MAX)?;
        self.lines[TARGET][onto].pop().map(drop)
    }

    /// Makes two such CNOTs of a value that both wires take. One stays in the matrix. The other, which
    /// is returned, has passed the first target on its control's wire.
    fn launch(&mut self, [from, onto]: Cnot) -> Option<Name> {
        let (kept, spent) = self.lines[TARGET][from].iter().find_map(|&kept| {
            let source = self.gates[kept].from?;
            Some((kept, self.entries(Some(source), onto).next()?))
        })?;
        self.slide(kept, TARGET, 0)?;
        self.line_up(kept, spent, CONTROL)?;
        let [staying, cnot] = [(); 2].map(|()| self.name(Some(from), onto));
        self.script
            .apply(self.moves.launch[1], kept, &[staying, kept, cnot]);
        for (side, new) in [(CONTROL, &[][..]), (TARGET, &[staying, cnot])] {
            let (line, place) = self.place(spent, side)?;
            line.splice(place..=place, new.iter().copied());
        }
        self.lines[CONTROL][from].push(staying);
        Some(cnot)
    }
}
