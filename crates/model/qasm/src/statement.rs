//! Statements that are kept as text: measurements, resets, barriers, delays and conditions.

use std::ops::Range;
use std::sync::Arc;

use regraft_circuit::real::Real;

use crate::body::Survey;
use crate::definition::{Definition, Wording};
use crate::era::Era;
use crate::error::Result;
use crate::expression::Names;
use crate::lexer::{Cursor, Token};
use crate::limits::MAX_NESTING;
use crate::pair_finder::PairFinder;
use crate::registers::{Holds, Operand, Operands, Registers, rounds};
use crate::runs::two_qubit_gates;
use crate::scope::{Scope, check_qubits};
use crate::version::Version;
use crate::words::comma_list;

/// A statement, in a spelling that does not depend on how the file spelt it.
#[derive(Default)]
pub(crate) struct Statement {
    pub text: String,
    /// Everything that it reads or changes.
    pub operands: Vec<Operand>,
    /// The gates that it names.
    pub gates: Vec<Arc<Definition>>,
    /// The parts of the text that differ in the standard [`Wording`], in order, and what it has there.
    pub reworded: Vec<(Range<usize>, String)>,
    /// The two-qubit gates that it runs.
    pub two_qubit: u64,
}

/// An action that, on whole registers, is the same action on each wire in turn.
#[derive(Clone)]
pub(crate) enum Action {
    Measure { qubit: Operand, bit: Operand },
    Reset(Operand),
}

impl Action {
    pub fn operands(&self) -> Vec<Operand> {
        match self.clone() {
            Action::Measure { qubit, bit } => vec![qubit, bit],
            Action::Reset(qubit) => vec![qubit],
        }
    }

    /// The part of the action that falls on the `round`th wire of each register.
    pub fn part(&self, round: u32) -> Action {
        let wire = |operand: &Operand| Operand::Wire(operand.wire(round));
        match self {
            Action::Measure { qubit, bit } => Action::Measure {
                qubit: wire(qubit),
                bit: wire(bit),
            },
            Action::Reset(qubit) => Action::Reset(wire(qubit)),
        }
    }
}

impl Statement {
    pub fn call(
        gate: &Arc<Definition>,
        arguments: &[Real],
        operands: Vec<Operand>,
        registers: &Registers,
        version: Version,
    ) -> Statement {
        let names = comma_list(operands.iter().map(|operand| registers.text(operand)));
        let own = gate.worded(Wording::Own);
        let mut statement = Statement {
            two_qubit: two_qubit_gates(gate).saturating_mul(most_rounds(&operands)),
            operands,
            ..Statement::default()
        };
        statement.text = own.call_text(arguments, &names, (version, Wording::Own));
        let standard = gate.worded(Wording::Standard);
        let standard = standard.call_text(arguments, &names, (version, Wording::Standard));
        if standard != statement.text {
            statement.reworded = vec![(0..statement.text.len(), standard)];
        }
        statement.gates.push(gate.clone());
        statement
    }

    /// Gives each control of a [call](Statement::call) that lowering has kept a modifier of its own.
    /// PennyLane takes `ctrl(2)` for one control.
    pub fn with_single_controls(mut self) -> Statement {
        /// Modifiers nest, and more than this many could pass the limit on that.
        const MOST_CONTROLS: usize = MAX_NESTING as usize / 2;
        let modifier = (self.text.strip_prefix("ctrl(")).and_then(|it| it.split_once(") @ "));
        if let Some((count, rest)) = modifier
            && let Ok(count @ 2..=MOST_CONTROLS) = count.parse()
        {
            let standard = self.standard_text().unwrap_or_else(|| self.text.clone());
            self.text = "ctrl @ ".repeat(count) + rest;
            self.reworded = vec![(0..self.text.len(), standard)];
        }
        self
    }

    /// Appends the name of `gate`.
    pub fn push_name(&mut self, gate: &Arc<Definition>) {
        let [own, standard] = [Wording::Own, Wording::Standard].map(|it| &gate.worded(it).name);
        let start = self.text.len();
        self.text.push_str(own);
        if own != standard {
            (self.reworded).push((start..self.text.len(), standard.clone()));
        }
    }

    /// The text in the standard [`Wording`], if that differs.
    pub fn standard_text(&self) -> Option<String> {
        let (mut text, mut done) = (String::new(), 0);
        for (part, instead) in &self.reworded {
            text.extend([&self.text[done..part.start], instead]);
            done = part.end;
        }
        (!self.reworded.is_empty()).then(|| text + &self.text[done..])
    }

    pub fn action(action: Action, registers: &Registers, version: Version) -> Statement {
        let name = |operand| registers.text(operand);
        let text = match (&action, version) {
            (Action::Reset(qubit), _) => format!("reset {};", name(qubit)),
            (Action::Measure { qubit, bit }, Version::Two) => {
                format!("measure {} -> {};", name(qubit), name(bit))
            }
            (Action::Measure { qubit, bit }, Version::Three) => {
                format!("{} = measure {};", name(bit), name(qubit))
            }
        };
        Statement {
            text,
            operands: action.operands(),
            ..Statement::default()
        }
    }

    /// Appends a brace, which only the standard wording has unless it `is_written`.
    fn push_brace(&mut self, brace: &str, is_written: bool) {
        let end = self.text.len();
        match is_written {
            true => self.text.push_str(brace),
            false => self.reworded.push((end..end, brace.to_owned())),
        }
    }

    pub fn prepend(&mut self, text: &str) {
        let rest = std::mem::take(self);
        self.text.push_str(text);
        self.append(rest);
    }

    fn append(&mut self, other: Statement) {
        let shift = self.text.len();
        let shifted =
            |(part, text): (Range<usize>, _)| (part.start + shift..part.end + shift, text);
        self.reworded
            .extend(other.reworded.into_iter().map(shifted));
        self.text.push_str(&other.text);
        self.operands.extend(other.operands);
        self.gates.extend(other.gates);
        self.two_qubit = self.two_qubit.saturating_add(other.two_qubit);
    }
}

/// Reads statements without lowering them.
pub(crate) struct StatementReader<'r, 'a> {
    pub registers: &'r mut Registers<'a>,
    pub scope: &'r Scope<'a>,
    pub symbols: Names<'r>,
    pub pairs: &'r mut PairFinder,
    /// Whether a condition is not flat if one of its blocks is a [body](crate::body).
    pub leaves_bodies: bool,
}

impl StatementReader<'_, '_> {
    /// Reads a measurement or a reset, if one is next.
    pub fn action(&mut self, cursor: &mut Cursor) -> Result<Option<Action>> {
        let registers = &mut *self.registers;
        let action = if cursor.accept_word("reset") {
            Action::Reset(registers.operand(cursor, Holds::Qubits, self.symbols)?)
        } else if cursor.accept_word("measure") {
            let qubit = registers.operand(cursor, Holds::Qubits, self.symbols)?;
            if !cursor.accept(Token::Arrow) {
                return Err(cursor.not_flat("expected `->` and a bit for the result"));
            }
            Action::Measure {
                qubit,
                bit: registers.operand(cursor, Holds::Bits, self.symbols)?,
            }
        } else if begins_with_bits(cursor, registers) {
            let bit = registers.operand(cursor, Holds::Bits, self.symbols)?;
            if !(cursor.accept(Token::Assign) && cursor.accept_word("measure")) {
                return Err(cursor.not_flat("expected a measurement"));
            }
            Action::Measure {
                qubit: registers.operand(cursor, Holds::Qubits, self.symbols)?,
                bit,
            }
        } else {
            return Ok(None);
        };
        if let Action::Measure { qubit, bit } = &action
            && qubit.size() != bit.size()
        {
            return Err(cursor.error("the numbers of qubits and bits in the measurement differ"));
        }
        cursor.end_statement()?;
        Ok(Some(action))
    }

    /// Reads any statement but a declaration.
    pub fn statement(&mut self, cursor: &mut Cursor) -> Result<Statement> {
        if let Some(action) = self.action(cursor)? {
            refuse_lists(cursor, &action.operands())?;
            return Ok(Statement::action(action, self.registers, cursor.version));
        }
        match (cursor.text(), cursor.version) {
            ("if", Version::Two) => self.register_test(cursor),
            ("if", Version::Three) => cursor.nested(|cursor| self.branches(cursor)),
            ("barrier", _) | ("delay", Version::Three) => self.pause(cursor),
            _ => self.call(cursor),
        }
    }

    pub fn call(&mut self, cursor: &mut Cursor) -> Result<Statement> {
        let (gate, arguments) = self.scope.head(cursor, self.symbols)?;
        let operands = self.registers.operands_of(&gate, cursor, self.symbols)?;
        refuse_lists(cursor, &operands)?;
        check_operands(cursor, &gate, &operands)?;
        self.pairs.add(gate.pairs(), &operands);
        Ok(Statement::call(
            &gate,
            &arguments,
            operands.to_vec(),
            self.registers,
            cursor.version,
        ))
    }

    /// Reads a barrier or a delay. With no operands, it is on every qubit.
    fn pause(&mut self, cursor: &mut Cursor) -> Result<Statement> {
        let mut head = cursor.take().to_owned();
        if head == "delay" {
            head += &duration(cursor)?;
        }
        let mut operands = match cursor.version {
            Version::Two => self.wire_list(cursor)?,
            Version::Three => self.registers.qubit_list(cursor, self.symbols)?,
        };
        let is_bare = operands.is_empty();
        if is_bare {
            let [qubits, _] = self.registers.everything();
            operands = qubits.wires().map(Operand::Wire).collect::<Operands>();
        }
        let names = comma_list(operands.iter().map(|operand| self.registers.text(operand)));
        let mut statement = Statement {
            operands: operands.to_vec(),
            ..Statement::default()
        };
        // A list would bring idle qubits into Braket's circuit, and leave some hardware qubits out.
        if is_bare && cursor.version == Version::Three {
            statement.reworded = vec![(head.len()..head.len(), format!(" {names}"))];
            statement.text = head + ";";
        } else {
            statement.text = format!("{head} {names};");
        }
        Ok(statement)
    }

    /// Reads the operands of a barrier, among which pytket writes bits.
    fn wire_list(&mut self, cursor: &mut Cursor) -> Result<Operands> {
        if cursor.accept(Token::Semicolon) {
            return Ok(Operands::new());
        }
        let operands = cursor.list(|cursor| {
            let holds = self.registers.holds(cursor.text()).unwrap_or(Holds::Qubits);
            self.registers.operand(cursor, holds, self.symbols)
        })?;
        cursor.end_statement().map(|()| operands.into())
    }

    /// Reads `if(register==value) statement`.
    fn register_test(&mut self, cursor: &mut Cursor) -> Result<Statement> {
        cursor.take();
        cursor.expect(Token::OpenRound, "`(`")?;
        let bits = self.registers.operand(cursor, Holds::Bits, self.symbols)?;
        refuse_lists(cursor, std::slice::from_ref(&bits))?;
        if !cursor.accept(Token::Equals) {
            return Err(cursor.not_flat("expected `==`"));
        }
        let value = cursor.expect(Token::Integer, "a whole number")?;
        cursor.expect(Token::CloseRound, "`)`")?;
        if cursor.text() == "if" {
            return Err(cursor.unexpected("a gate, a measurement or a reset"));
        }
        let text = format!("if({}=={value}) ", self.registers.text(&bits));
        let mut statement = Statement {
            text,
            operands: vec![bits],
            ..Statement::default()
        };
        statement.append(self.statement(cursor)?);
        Ok(statement)
    }

    /// Reads `if (condition) block`, and `else block` if that follows.
    fn branches(&mut self, cursor: &mut Cursor) -> Result<Statement> {
        cursor.take();
        let mut statement = Statement {
            text: "if ".to_owned(),
            ..Statement::default()
        };
        self.condition(cursor, &mut statement)?;
        self.block(cursor, &mut statement)?;
        if cursor.accept_word("else") {
            statement.text.push_str(" else");
            self.block(cursor, &mut statement)?;
        }
        Ok(statement)
    }

    /// Copies a bracketed expression over bits. Only the bits that it reads matter here.
    fn condition(&mut self, cursor: &mut Cursor, statement: &mut Statement) -> Result<()> {
        statement
            .text
            .push_str(cursor.expect(Token::OpenRound, "`(`")?);
        loop {
            while matches!(cursor.text(), "!" | "~") {
                statement.text.push_str(cursor.take());
            }
            match (cursor.peek(), cursor.text()) {
                (Token::OpenRound, _) => {
                    cursor.nested(|cursor| self.condition(cursor, statement))?
                }
                (Token::Integer, _) | (_, "true" | "false") => {
                    statement.text.push_str(cursor.take())
                }
                _ if self.registers.holds(cursor.text()).is_none() => {
                    return Err(cursor.not_flat("expected a classical bit"));
                }
                _ => {
                    let bits = self.registers.operand(cursor, Holds::Bits, self.symbols)?;
                    refuse_lists(cursor, std::slice::from_ref(&bits))?;
                    statement.text.push_str(&self.registers.text(&bits));
                    statement.operands.push(bits);
                }
            }
            if !matches!(cursor.peek(), Token::Logic | Token::Equals | Token::Caret) {
                break;
            }
            statement.text.extend([" ", cursor.take(), " "]);
        }
        if !cursor.accept(Token::CloseRound) {
            return Err(cursor.not_flat("expected `)`"));
        }
        statement.text.push(')');
        Ok(())
    }

    fn block(&mut self, cursor: &mut Cursor, statement: &mut Statement) -> Result<()> {
        let survey = Survey {
            scope: self.scope,
            registers: self.registers,
            names: self.symbols,
        };
        if self.leaves_bodies
            && cursor.peek() == Token::OpenCurly
            && survey.finds_a_body(cursor.clone())
        {
            return Err(cursor.not_flat("a block is a body"));
        }
        // Cirq's reader takes no braces, so none are added.
        let is_braced = cursor.accept(Token::OpenCurly);
        statement.push_brace(" {", is_braced);
        while !(is_braced && cursor.accept(Token::CloseCurly)) {
            statement.text.push(' ');
            statement.append(self.statement(cursor)?);
            if !is_braced {
                break;
            }
        }
        statement.push_brace(" }", is_braced);
        Ok(())
    }
}

/// Whether the next statement begins with bits, and not with a gate that has their name.
pub(crate) fn begins_with_bits(cursor: &Cursor, registers: &Registers) -> bool {
    cursor.version == Version::Three
        && registers.holds(cursor.text()) == Some(Holds::Bits)
        && (cursor.era == Era::First
            || !matches!(
                cursor.peek_second(),
                Token::Name | Token::HardwareQubit | Token::OpenRound
            ))
}

/// Checks that each repetition of a call of `gate` has the qubits that it takes.
pub(crate) fn check_operands(
    cursor: &Cursor,
    gate: &Definition,
    operands: &[Operand],
) -> Result<()> {
    (0..rounds(cursor, operands)?).try_for_each(|round| {
        let qubits: Vec<u32> = operands.iter().map(|operand| operand.wire(round)).collect();
        check_qubits(cursor, gate, &qubits)
    })
}

/// How many times a call on `operands` repeats, if they are of one size.
pub(crate) fn most_rounds(operands: &[Operand]) -> u64 {
    operands.iter().map(Operand::size).max().unwrap_or(1).into()
}

/// A list of wires has no spelling of its own, so a statement that needs one is copied instead.
fn refuse_lists(cursor: &mut Cursor, operands: &[Operand]) -> Result<()> {
    match operands
        .iter()
        .any(|operand| matches!(operand, Operand::List(_)))
    {
        true => Err(cursor.not_flat("expected a register or one of its wires")),
        false => Ok(()),
    }
}

/// Reads a length of time in square brackets, such as `[160dt]`.
fn duration(cursor: &mut Cursor) -> Result<String> {
    const WANTED: &str = "a fixed length of time, such as `[160dt]`";
    cursor.expect(Token::OpenSquare, WANTED)?;
    if !matches!(cursor.peek(), Token::Integer | Token::Decimal) {
        return Err(cursor.not_flat(format!("expected {WANTED}")));
    }
    let amount = cursor.take();
    if !matches!(cursor.text(), "dt" | "ns" | "us" | "µs" | "ms" | "s") {
        return Err(cursor.not_flat("expected a unit of time"));
    }
    let unit = cursor.take();
    if !cursor.accept(Token::CloseSquare) {
        return Err(cursor.not_flat("expected `]`"));
    }
    Ok(format!("[{amount}{unit}]"))
}
