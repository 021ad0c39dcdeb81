//! Appends the gates and fences of a statement that has [bodies](crate::body).

use std::mem::{replace, take};
use std::ops::Range;

use rustc_hash::FxHashSet;

use super::Reader;
use crate::error::Result;
use crate::keywords::is_in_angles;
use crate::lexer::Cursor;
use crate::namespace::Role;
use crate::registers::{Holds, Register};
use crate::verbatim::bodies::{Bodies, Opening, Part};
use crate::verbatim::seals::Seals;

/// Each statement with an unknown index is a fence on a whole register, so bodies can take far more memory than their
/// text. Fences on at least so many wires may have so many in all.
const WIDE_FENCE: u64 = 64;
const MAX_WIDE_WIRES: u64 = 1 << 22;
/// The gates of the built-in libraries. A result may be spelt in others than it was searched in.
const USUAL_GATES: &str = "h x sx rz rx cx cz ecr rxx rzz";

/// What the bodies so far have in common.
#[derive(Default)]
pub(super) struct Opened<'a> {
    pub opening: Opening,
    pub seals: Seals<'a>,
    /// See [`crate::frame::Bodies::are_refused`].
    pub is_refused: bool,
    /// The parameters of the subroutines that are qubits, in the order of their wires.
    pub formals: Vec<Register>,
    /// The names that are declared in the statements.
    locals: FxHashSet<&'a str>,
    /// Those of the subroutines' parameters.
    parameters: FxHashSet<&'a str>,
    /// The wires of all their wide fences. Past the limit, bodies are left out, and the file is read again.
    wide_wires: u64,
    /// Whether a gate has been defined anew that a subroutine may have called. Braket would run the later one.
    pub has_redefined_a_gate: bool,
    /// Whether there has been any.
    has_any: bool,
}

impl<'a> Reader<'a> {
    /// Appends the parts of the statement that `cursor` has just taken.
    pub(super) fn append_bodies(&mut self, cursor: &Cursor<'a>, bodies: Bodies<'a>) -> Result<()> {
        self.opened.has_any = true;
        self.opened.locals.extend(bodies.locals);
        self.opened.parameters.extend(bodies.parameters);
        let widths = bodies.parts.iter().map(Part::width);
        self.opened.wide_wires += widths.filter(|&it| it >= WIDE_FENCE).sum::<u64>();
        if self.opened.wide_wires > MAX_WIDE_WIRES {
            return Ok(());
        }
        let Some(formals) = bodies.formals else {
            return self.append_parts(cursor, bodies.parts);
        };
        self.opened.formals.extend(formals.list.iter().cloned());
        self.lowered.fences.formals += formals.count(Holds::Qubits);
        // The subroutine's pairs count where it is called.
        let outer = (
            replace(&mut self.registers, formals),
            take(&mut self.lowered.fences.pairs),
        );
        let outcome = self.append_parts(cursor, bodies.parts);
        (self.registers, self.lowered.fences.pairs) = outer;
        outcome
    }

    fn append_parts(&mut self, cursor: &Cursor<'a>, parts: Vec<Part>) -> Result<()> {
        let (last, mut turns) = (parts.len() - 1, 1);
        for (position, part) in parts.into_iter().enumerate() {
            self.lowered.fences.is_in_a_body = (1..last).contains(&position);
            match part {
                Part::Edge {
                    statement,
                    times,
                    may_not_run,
                } => {
                    self.used.branches.pass(&statement.text, may_not_run);
                    self.push_fence(cursor, statement)?;
                    self.lowered
                        .fences
                        .runs
                        .pass_an_edge(times, position == last);
                    turns = times;
                }
                Part::Kept(statement) => {
                    self.used.branches.pass(&statement.text, false);
                    self.push_fence(cursor, statement)?;
                }
                Part::Calls(span) => self.append_calls(cursor.clone(), span, turns)?,
            }
            self.make_room(cursor)?;
        }
        self.calls_in_a_row = 0;
        Ok(())
    }

    fn append_calls(
        &mut self,
        mut cursor: Cursor<'a>,
        span: Range<usize>,
        times: u64,
    ) -> Result<()> {
        let surplus = self.lowered.vocabulary.surplus;
        self.lowered.fences.runs.repeat(times);
        cursor.go_back_to(span.start);
        while cursor.start() < span.end {
            (self.flat_statement(&mut cursor)).map_err(|error| cursor.locate(error))?;
        }
        let runs = &mut self.lowered.fences.runs;
        runs.add_surplus(self.lowered.vocabulary.surplus - surplus);
        runs.repeat(1);
        Ok(())
    }

    /// Whether a body may get a call of a gate with this `name`, though the file has none there.
    fn may_lower_to(&self, name: &str) -> bool {
        let library = self.gate_set.kinds().map(|it| self.gate_set.name(it));
        let kept = (self.lowered.fences.named.iter()).filter(|_| !self.keeps_calls);
        let kept = kept.map(|it| &*it.without_modifiers().name);
        (library.chain(USUAL_GATES.split(' ')).chain(kept))
            .any(|it| it == name || self.dialect.spelling(it) == name)
    }

    /// The fewer blocks that may be bodies, if the file has shown that its bodies are not safe, or too large.
    pub(super) fn narrower_opening(&self) -> Option<Opening> {
        // A gate that is written where such a name is hidden would be another.
        let is_in_gates = |name: &&str| {
            self.registers.holds(name).is_some()
                || match self.namespace.role(name) {
                    Some(Role::Number(value)) => !value.is_constant(),
                    role => matches!(role, Some(Role::Subroutine)),
                }
        };
        let (opened, pairs) = (&self.opened, &self.lowered.fences.pairs);
        // A parameter may hide any other name, since a subroutine's gates are on its own qubits.
        let mut all = opened.locals.iter().chain(&opened.parameters);
        if opened.locals.iter().any(is_in_gates)
            || all.any(|name| is_in_angles(name) || self.may_lower_to(name))
            || opened.has_redefined_a_gate
            || opened.seals.may_be_anywhere && opened.has_any
            || opened.wide_wires > MAX_WIDE_WIRES
        {
            return Some(Opening::None);
        }
        // Gates on two formal qubits change places, and so must be on two qubits.
        let is_doubtful = pairs.pairs.has_unknown || pairs.may_pass_a_qubit_twice;
        (is_doubtful && !opened.formals.is_empty()).then_some(Opening::OutsideSubroutines)
    }
}
