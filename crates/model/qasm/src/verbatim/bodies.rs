//! Takes a copied statement apart at its [bodies](crate::body).
//!
//! An edge is on all the wires of its statement, which are known only at the end. So the parts are
//! listed here, and the reader appends them afterwards.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::Copier;
use crate::body::{MODIFIERS, Survey, mark, marked_qubits};
use crate::error::Result;
use crate::fences::distinct_wires;
use crate::lexer::{Cursor, Token};
use crate::limits::{MAX_CALLS_IN_GATE, MAX_FORMAL_QUBITS};
use crate::pair_finder::PairFinder;
use crate::registers::{CLASSICAL, Holds, Operand, Registers, VARIABLES};
use crate::statement::{Statement, StatementReader, begins_with_bits, check_operands};
use crate::words::is_among;

/// Which blocks may be bodies.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Opening {
    #[default]
    None,
    OutsideSubroutines,
    All,
}

/// A stretch of a statement that has bodies.
pub(crate) enum Part {
    /// What follows it runs so many `times`, unless it is a body that `may_not_run`.
    Edge {
        statement: Statement,
        times: u64,
        may_not_run: bool,
    },
    /// Any other fence.
    Kept(Statement),
    /// The offsets of calls in a row whose gates, angles and qubits are all known.
    Calls(Range<usize>),
}

impl Part {
    /// At least the number of wires of its fence.
    pub fn width(&self) -> u64 {
        match self {
            Part::Edge { statement, .. } | Part::Kept(statement) => {
                (statement.operands.iter().map(|it| u64::from(it.size()))).sum()
            }
            Part::Calls(_) => 0,
        }
    }
}

/// One statement that is being copied, at the top or directly in a body.
#[derive(Default)]
struct Open {
    /// The positions of its edges so far.
    edges: Vec<usize>,
    operands: Vec<Operand>,
    /// Those of the `operands` that are one wire.
    seen: FxHashSet<u32>,
    /// Whether it may leave its block, or reach a subroutine's qubits by other names.
    is_on_all_wires: bool,
}

impl Open {
    fn touch(&mut self, operands: &[Operand]) {
        let seen = &mut self.seen;
        let is_new = |it: &&Operand| !matches!(it, Operand::Wire(wire) if !seen.insert(*wire));
        self.operands
            .extend(operands.iter().filter(is_new).cloned());
    }
}

/// What has been found of the bodies of one statement at the top.
#[derive(Default)]
pub(crate) struct Bodies<'a> {
    /// Which of the blocks from here on may be bodies.
    pub(super) opening: Opening,
    /// How many formal qubits the earlier subroutines have.
    pub(super) earlier_formals: u32,
    /// Whether a condition stands between the next block and the start of its statement.
    pub(super) may_not_run: bool,
    /// The whole statement, unless it has no body.
    pub parts: Vec<Part>,
    /// The qubits of a subroutine that has a body, each on a wire of its own.
    pub formals: Option<Registers<'a>>,
    /// The names that its blocks and loops declare.
    pub locals: Vec<&'a str>,
    /// Those of a subroutine's parameters.
    pub parameters: Vec<&'a str>,
    open: Open,
    /// The positions of the parts that are on all the wires of the statement at the top.
    on_all_wires: Vec<usize>,
}

impl<'a> Bodies<'a> {
    pub fn new(opening: Opening, earlier_formals: u32) -> Self {
        Self {
            opening,
            earlier_formals,
            ..Self::default()
        }
    }

    /// Lets no gate of any body around the statement that is being copied cross it.
    pub(super) fn hold_all_wires(&mut self) {
        self.open.is_on_all_wires = true;
    }

    fn set_wires(&mut self, position: usize, wires: &Operand) {
        if let Part::Edge { statement, .. } | Part::Kept(statement) = &mut self.parts[position] {
            statement.operands = vec![wires.clone()];
        }
    }
}

impl<'a> Copier<'_, 'a> {
    /// Runs `inner`, which copies what [must stay as written](super::seals).
    pub(super) fn sealed(&mut self, inner: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let outer = std::mem::replace(&mut self.seals.is_inside, true);
        let outcome = self.without_bodies(inner);
        self.seals.is_inside = outer;
        outcome
    }

    /// Runs `inner`, in which no block is a body.
    pub(super) fn without_bodies(
        &mut self,
        inner: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let outer = take(&mut self.bodies.opening);
        let outcome = inner(self);
        self.bodies.opening = outer;
        outcome
    }

    /// Whether the block at `cursor` is a body.
    pub(super) fn is_a_body(&self, cursor: &Cursor<'a>) -> bool {
        let survey = Survey {
            scope: self.scope,
            registers: self.bodies.formals.as_ref().unwrap_or(self.registers),
            names: &|name| self.namespace.meaning(name),
        };
        self.bodies.opening > Opening::None && survey.finds_a_body(cursor.clone())
    }

    /// Copies the block of the subroutine whose parameters have just been read.
    pub(super) fn block_of_a_subroutine(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let (own, earlier) = (self.parameters.as_ref(), self.bodies.earlier_formals);
        let own = own.map(|it| &it.qubits).filter(|it| {
            (1..=MAX_FORMAL_QUBITS - earlier).contains(&it.count(Holds::Qubits))
                && self.bodies.opening == Opening::All
                && self.copy.text.starts_with("def")
                && self.bodies.parts.is_empty()
                && !self.defined.is_some_and(|it| self.seals.holds(it))
        });
        if let Some(own) = own {
            self.bodies.formals = Some(own.moved_to(VARIABLES + 1 + earlier));
            if self.is_a_body(cursor) {
                self.seals.note_body(self.defined);
                return self.body(cursor);
            }
            self.bodies.formals = None;
        }
        self.without_bodies(|copier| copier.block(cursor))
    }

    /// Reads the block at `cursor` as a body.
    pub(super) fn body(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        self.scoped(|copier| {
            copier.take(cursor)?;
            copier.touch_marked_qubits(cursor);
            copier.end_edge();
            while cursor.peek() != Token::CloseCurly {
                if !copier.flat_call(cursor) && !copier.flat_fence(cursor) {
                    copier.inner_statement(cursor)?;
                }
            }
            copier.take(cursor)
        })
    }

    fn touch_marked_qubits(&mut self, cursor: &Cursor<'a>) {
        // A subroutine's bodies are on all its qubits.
        if let Some(formals) = &self.bodies.formals {
            return self.copy.operands.push(formals.all_formals());
        }
        for run in marked_qubits(cursor).into_iter().flatten() {
            let mut qubits = self.registers.count(Holds::Qubits);
            if *run.end() >= qubits {
                // A later statement may name higher hardware qubits.
                qubits = self.registers.everything()[0].size();
            }
            let (first, end) = (*run.start(), run.end().saturating_add(1).min(qubits));
            (self.copy.operands).extend((first < end).then(|| Operand::run(first, end - first)));
        }
    }

    /// Makes an edge of all that has been copied since the last.
    fn end_edge(&mut self) {
        let (statement, times, bodies) = (take(&mut self.copy), self.times(), &mut self.bodies);
        bodies.open.touch(&statement.operands);
        bodies.open.edges.push(bodies.parts.len());
        bodies.parts.push(Part::Edge {
            statement,
            times,
            may_not_run: bodies.may_not_run,
        });
    }

    /// Gives the statement that has just been copied its last edge, and all its edges their wires. Returns those.
    fn close(&mut self) -> Operand {
        self.end_edge();
        let bodies = &mut self.bodies;
        let wires: Arc<[u32]> = distinct_wires(take(&mut bodies.open.operands)).into();
        let mark = mark(&wires[..wires.partition_point(|&it| it < CLASSICAL)]);
        let (edges, wires) = (take(&mut bodies.open.edges), Operand::List(wires));
        for (&position, left) in edges.iter().zip((0..edges.len()).rev()) {
            bodies.set_wires(position, &wires);
            if let Part::Edge { statement, .. } = &mut bodies.parts[position]
                && left > 0
            {
                statement.text.push_str(&mark);
            }
        }
        (bodies.on_all_wires).extend(edges.iter().filter(|_| bodies.open.is_on_all_wires));
        wires
    }

    /// Ends the statement at the top.
    pub(super) fn close_the_outermost(&mut self) {
        if !self.bodies.open.edges.is_empty() {
            let wires = self.close();
            for position in take(&mut self.bodies.on_all_wires) {
                self.bodies.set_wires(position, &wires);
            }
        }
    }

    /// Copies one statement of a body.
    fn inner_statement(&mut self, cursor: &mut Cursor<'a>) -> Result<()> {
        let mut outer = take(&mut self.bodies.open);
        self.whole_statement(cursor)?;
        if self.bodies.open.edges.is_empty() {
            let bodies = &mut self.bodies;
            outer.touch(&self.copy.operands);
            (bodies.on_all_wires).extend(bodies.open.is_on_all_wires.then_some(bodies.parts.len()));
            bodies.parts.push(Part::Kept(take(&mut self.copy)));
        } else {
            outer.touch(&[self.close()]);
        }
        outer.is_on_all_wires |= self.bodies.open.is_on_all_wires;
        self.bodies.open = outer;
        Ok(())
    }

    /// Whether a subroutine's statement at `cursor` may name qubits that are not its own.
    fn leaves_its_formals(&self, cursor: &Cursor<'a>) -> bool {
        self.bodies.formals.is_some() && {
            let mut ahead = cursor.clone();
            while !matches!(
                ahead.peek(),
                Token::Semicolon | Token::End | Token::HardwareQubit
            ) {
                ahead.take();
            }
            ahead.peek() != Token::Semicolon
        }
    }

    /// Takes a call, if one is next that depends on nothing but what is known at the top of the file.
    fn flat_call(&mut self, cursor: &mut Cursor<'a>) -> bool {
        let (start, word, mut ahead) = (cursor.start(), cursor.text(), cursor.clone());
        let is_call = word != "barrier" && self.gate_named(word).is_some();
        if !(is_call || is_among(MODIFIERS, word)) || self.leaves_its_formals(cursor) {
            return false;
        }
        let (namespace, scope) = (&*self.namespace, self.scope);
        let registers = self.bodies.formals.as_mut().unwrap_or(self.registers);
        let read = registers.without_counting(|registers| {
            let names = &|name: &str| namespace.meaning(name);
            let (gate, _) = scope.head(&mut ahead, names).ok()?;
            let head = ahead.taken_since(start);
            let operands = registers.operands_of(&gate, &mut ahead, names).ok()?;
            check_operands(&ahead, &gate, &operands).ok()?;
            Some((gate, head, operands))
        });
        let Some((gate, head, operands)) = read else {
            return false;
        };
        if gate.calls > MAX_CALLS_IN_GATE
            || gate.without_modifiers().standard().is_none()
                && self.integers.are_lost(head, self.dialect, namespace)
        {
            return false;
        }
        if self.bodies.formals.is_some() {
            // Each call of the subroutine has these pairs on other qubits.
            self.place_gate(cursor.clone());
        }
        self.bodies.open.touch(&operands);
        *cursor = ahead;
        match self.bodies.parts.last_mut() {
            Some(Part::Calls(span)) => span.end = cursor.taken(),
            _ => self.bodies.parts.push(Part::Calls(start..cursor.taken())),
        }
        true
    }

    /// Takes a measurement, a reset, a pause or a condition, if one is next that would not be copied at the top either.
    fn flat_fence(&mut self, cursor: &mut Cursor<'a>) -> bool {
        let (start, word, mut ahead) = (cursor.start(), cursor.text(), cursor.clone());
        let is_one = match self.bodies.formals {
            // Lowering makes barriers, which must read back as they were.
            Some(_) => word == "barrier" && cursor.peek_second() == Token::Name,
            None => {
                is_among("measure reset barrier delay if", word)
                    || begins_with_bits(cursor, self.registers)
            }
        };
        if !is_one || self.leaves_its_formals(cursor) {
            return false;
        }
        let (namespace, scope, mut pairs) = (&*self.namespace, self.scope, PairFinder::default());
        let registers = self.bodies.formals.as_mut().unwrap_or(self.registers);
        let read = registers.without_counting(|registers| {
            let mut reader = StatementReader {
                registers,
                scope,
                symbols: &|name| namespace.meaning(name),
                pairs: &mut pairs,
                leaves_bodies: true,
            };
            reader.statement(&mut ahead).ok()
        });
        let Some(mut statement) = read else {
            return false;
        };
        if (self.integers).are_lost(ahead.taken_since(start), self.dialect, namespace) {
            return false;
        }
        self.pairs.pairs.add(&pairs.pairs, |wire| wire as u32);
        statement.two_qubit = statement.two_qubit.saturating_mul(self.times());
        self.bodies.open.touch(&statement.operands);
        self.bodies.parts.push(Part::Kept(statement));
        *cursor = ahead;
        true
    }

    /// Whether the `box` at `cursor` has a duration, or has anything that takes one.
    pub(super) fn is_timed(&self, mut cursor: Cursor) -> bool {
        cursor.take();
        let mut depth = 0;
        while cursor.peek() == Token::OpenCurly || depth > 0 && cursor.peek() != Token::End {
            match cursor.take() {
                "{" => depth += 1,
                "}" if depth == 1 => return false,
                "}" => depth -= 1,
                word if self.seals.takes_a_duration(word) => break,
                _ => {}
            }
        }
        true
    }
}
