//! Parses a kept statement, to find its qubit operands.
//!
//! Only its place in the grammar makes a name an operand. With a register `s`, the last `s` is the only one in
//!
//! ```text
//! box { { int s = 1; } delay[2s] s[0]; }
//! ```

use std::ops::Range;

use crate::keywords::{begins_a_declaration, is_built_in};
use crate::lexer::{Cursor, Token};
use crate::registers::{Holds, Operand, Registers};
use crate::version::Version;
use crate::words::is_among;

/// A statement of OpenQASM 3 that begins so may act on qubits that it does not name, or stop before they
/// are in their final places.
pub(super) const OPAQUE_WORDS: &str = "# cal def defcal end for let pragma";

/// A part of a statement that names qubits.
pub(super) struct QubitOperand<'a> {
    pub span: Range<usize>,
    pub qubits: Operand,
    /// Whether a list may stand for it, as in a barrier.
    pub takes_a_list: bool,
    /// Whether the qubits only wait.
    pub is_idle: bool,
    /// The registers that cannot be named there.
    pub hidden: Vec<&'a str>,
    /// Where the name of the bits ends, if OpenQASM 2 measures a whole register into another.
    pub whole_bits_end: Option<usize>,
}

impl QubitOperand<'_> {
    /// Whether other qubits can only stand for it as a set, such as `q[{3,1}]`.
    pub fn needs_a_set(&self) -> bool {
        let is_one = matches!(
            self.qubits,
            Operand::Wire(_) | Operand::Whole { size: 1, .. }
        );
        !is_one && !self.takes_a_list
    }
}

/// A kept statement, and the qubits that it names.
#[derive(Default)]
pub struct Movable<'a> {
    pub(super) text: &'a str,
    pub(super) operands: Vec<QubitOperand<'a>>,
    /// The registers of qubits whose names it declares anew.
    pub(super) hidden: Vec<&'a str>,
    /// The first three qubits of its gates on several.
    joined: Vec<u32>,
    has_bare_pause: bool,
}

impl<'a> Movable<'a> {
    /// `None` unless the text says on which qubits it acts.
    pub(super) fn parse(
        text: &'a str,
        version: Version,
        registers: &mut Registers<'a>,
    ) -> Option<Self> {
        let mut parser = Parser {
            cursor: Cursor::new(text),
            registers,
            hidden: Vec::new(),
            found: Movable::default(),
        };
        (parser.cursor.version, parser.found.text) = (version, text);
        parser.statement()?;
        (parser.cursor.peek() == Token::End).then_some(parser.found)
    }

    /// The qubits that it names, perhaps repeated.
    pub fn qubits(&self) -> impl Iterator<Item = u32> {
        self.operands.iter().flat_map(|it| it.qubits.wires())
    }

    /// Those on which it has more than barriers and delays.
    pub fn busy_qubits(&self) -> impl Iterator<Item = u32> {
        let busy = self.operands.iter().filter(|it| !it.is_idle);
        busy.flat_map(|it| it.qubits.wires())
    }

    /// Whether no gate on any qubit may cross it: it names none, or has a barrier or a delay that does not.
    pub fn holds_every_qubit(&self) -> bool {
        self.has_bare_pause || self.operands.is_empty()
    }

    /// The two qubits that its gates join, as first written, unless those join none or more.
    pub fn pair(&self) -> Option<[u32; 2]> {
        self.joined[..].try_into().ok()
    }
}

struct Parser<'r, 'a> {
    cursor: Cursor<'a>,
    registers: &'r mut Registers<'a>,
    /// The registers of qubits whose names the open blocks have declared anew.
    hidden: Vec<&'a str>,
    found: Movable<'a>,
}

impl<'a> Parser<'_, 'a> {
    fn statement(&mut self) -> Option<()> {
        while self.cursor.peek() == Token::At {
            self.cursor.take_line();
        }
        match (self.cursor.text(), self.cursor.version) {
            ("barrier", _) | ("delay" | "nop", Version::Three) => self.pause(),
            ("measure", _) => self.expression_to(Token::Semicolon),
            ("if", _) => {
                self.conditioned()?;
                match self.cursor.accept_word("else") {
                    true => self.scoped(Self::statement),
                    false => Some(()),
                }
            }
            (_, Version::Two) => self.call_or_assignment(),
            ("while" | "switch", _) => self.conditioned(),
            ("{", _) => self.block(),
            ("box" | "case" | "default", _) => {
                self.cursor.take();
                while self.cursor.peek() != Token::OpenCurly {
                    self.term()?;
                }
                self.block()
            }
            (word, _) if is_among(OPAQUE_WORDS, word) => None,
            (word, _) if begins_a_declaration(word) => self.declaration(),
            _ => self.call_or_assignment(),
        }
    }

    fn scoped(&mut self, inner: impl FnOnce(&mut Self) -> Option<()>) -> Option<()> {
        let outer = self.hidden.len();
        inner(self)?;
        self.hidden.truncate(outer);
        Some(())
    }

    fn block(&mut self) -> Option<()> {
        self.expect(Token::OpenCurly)?;
        self.scoped(|parser| {
            while !parser.cursor.accept(Token::CloseCurly) {
                parser.statement()?;
            }
            Some(())
        })
    }

    fn conditioned(&mut self) -> Option<()> {
        self.cursor.take();
        self.brackets(Token::OpenRound)?;
        self.scoped(Self::statement)
    }

    fn declaration(&mut self) -> Option<()> {
        while begins_a_declaration(self.cursor.text()) {
            self.cursor.take();
            self.brackets(Token::OpenSquare)?;
        }
        let name = self.cursor.take();
        if self.registers.holds(name) == Some(Holds::Qubits) {
            self.hidden.push(name);
            self.found.hidden.push(name);
        }
        self.expression_to(Token::Semicolon)
    }

    fn pause(&mut self) -> Option<()> {
        self.cursor.take();
        self.brackets(Token::OpenSquare)?;
        self.found.has_bare_pause |= self.cursor.peek() == Token::Semicolon;
        while !self.cursor.accept(Token::Semicolon) {
            // Besides commas, pytket writes bits here.
            if self.is_at_qubits() {
                let operand = self.operand()?;
                (operand.takes_a_list, operand.is_idle) = (true, true);
            } else {
                self.term()?;
            }
        }
        Some(())
    }

    /// A reset has the form of a call.
    fn call_or_assignment(&mut self) -> Option<()> {
        let name = self.cursor.take();
        self.brackets(Token::OpenRound)?;
        if self.cursor.accept(Token::At) {
            return self.call_or_assignment();
        }
        let first = self.found.operands.len();
        while matches!(self.cursor.peek(), Token::Name | Token::HardwareQubit) {
            // OpenQASM 2 has its delay as an opaque gate.
            self.operand()?.is_idle = name == "delay";
            self.cursor.accept(Token::Comma);
        }
        if let several @ [_, _, ..] = &self.found.operands[first..] {
            for qubit in several.iter().flat_map(|it| it.qubits.wires()) {
                let joined = &mut self.found.joined;
                joined.extend((joined.len() < 3 && !joined.contains(&qubit)).then_some(qubit));
            }
        }
        self.expression_to(Token::Semicolon)
    }

    /// Takes classical code, and its `end`.
    fn expression_to(&mut self, end: Token) -> Option<()> {
        while !self.cursor.accept(end) {
            self.term()?;
        }
        Some(())
    }

    /// Takes a pair of brackets that `open` so, if one is next.
    fn brackets(&mut self, open: Token) -> Option<()> {
        match self.cursor.peek() == open {
            true => self.term(),
            false => Some(()),
        }
    }

    /// One token of classical code, or a measurement, or a pair of brackets with all between them.
    fn term(&mut self) -> Option<()> {
        let (token, names_qubits) = (self.cursor.peek(), self.is_at_qubits());
        match (token, self.cursor.take(), self.cursor.peek()) {
            (Token::End | Token::Unknown, ..) => None,
            (Token::OpenRound, ..) => self.expression_to(Token::CloseRound),
            (Token::OpenSquare, ..) => self.expression_to(Token::CloseSquare),
            (Token::OpenCurly, ..) => self.expression_to(Token::CloseCurly),
            (_, "measure", _) => self.measurement(),
            (_, "durationof", Token::OpenRound) => {
                self.cursor.take();
                self.block()?;
                self.expect(Token::CloseRound)
            }
            // Qubits as a value, as in `sizeof(q)`, would not keep it.
            (_, word, next) if names_qubits && !is_built_in(word) && next != Token::OpenRound => {
                None
            }
            _ => Some(()),
        }
    }

    fn measurement(&mut self) -> Option<()> {
        let is_whole = matches!(self.operand()?.qubits, Operand::Whole { .. });
        if is_whole && self.cursor.version == Version::Two && self.cursor.accept(Token::Arrow) {
            self.cursor.take();
            let end = (self.cursor.peek() == Token::Semicolon).then_some(self.cursor.taken());
            self.found.operands.last_mut()?.whole_bits_end = end;
        }
        Some(())
    }

    fn is_at_qubits(&self) -> bool {
        let name = self.cursor.text();
        self.cursor.peek() == Token::HardwareQubit
            || self.registers.holds(name) == Some(Holds::Qubits) && !self.hidden.contains(&name)
    }

    fn expect(&mut self, token: Token) -> Option<()> {
        self.cursor.accept(token).then_some(())
    }

    fn operand(&mut self) -> Option<&mut QubitOperand<'a>> {
        self.is_at_qubits().then_some(())?;
        let (start, cursor) = (self.cursor.start(), &mut self.cursor);
        let qubits = self.registers.fixed_operand(cursor)?;
        self.found.operands.push(QubitOperand {
            span: start..cursor.taken(),
            qubits,
            takes_a_list: false,
            is_idle: false,
            hidden: self.hidden.clone(),
            whole_bits_end: None,
        });
        self.found.operands.last_mut()
    }
}
