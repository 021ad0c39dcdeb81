//! Registers, and the operands that name their wires.

use std::fmt::{self, Display};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Result;
use super::lexer::{Cursor, Token, same_text};
use super::limits::MAX_WIRES;

/// Marks a classical bit while a file is read, since the number of qubits is not known yet.
pub(super) const CLASSICAL: u32 = 1 << 31;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Holds {
    Qubits,
    Bits,
}

/// How the wires of a register are named.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Form {
    /// `name[0]`, `name[1]`, and so on.
    Array,
    /// One wire, called `name`.
    Single,
    /// `$0`, `$1`, and so on. Not declared; as large as the highest one used requires.
    Hardware,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Register {
    pub name: String,
    pub holds: Holds,
    pub form: Form,
    pub size: u32,
}

impl Register {
    /// The name of the wire at `index`.
    pub fn wire_name(&self, index: u32) -> impl Display {
        fmt::from_fn(move |f| match self.form {
            Form::Array => write!(f, "{}[{index}]", self.name),
            Form::Single => f.write_str(&self.name),
            Form::Hardware => write!(f, "${index}"),
        })
    }
}

/// One wire, or a whole register.
#[derive(Debug, Clone, Copy)]
pub(super) enum Operand {
    Wire(u32),
    Whole {
        register: u32,
        first: u32,
        size: u32,
    },
}

pub(super) type Operands = SmallVec<[Operand; 4]>;

impl Operand {
    pub fn wires(self) -> std::ops::Range<u32> {
        match self {
            Operand::Wire(wire) => wire..wire + 1,
            Operand::Whole { first, size, .. } => first..first + size,
        }
    }

    /// The wire that the `round`th repetition of a statement acts on.
    #[inline]
    pub fn wire(self, round: u32) -> u32 {
        match self {
            Operand::Wire(wire) => wire,
            Operand::Whole { first, .. } => first + round,
        }
    }
}

/// How many times a statement on `operands` repeats: once for each wire of its whole registers.
#[inline]
pub(super) fn rounds(cursor: &Cursor, operands: &[Operand]) -> Result<u32> {
    let mut sizes = operands.iter().filter_map(|operand| match operand {
        Operand::Wire(_) => None,
        Operand::Whole { size, .. } => Some(*size),
    });
    let rounds = sizes.next().unwrap_or(1);
    match sizes.all(|size| size == rounds) {
        true => Ok(rounds),
        false => Err(cursor.error("the registers differ in size")),
    }
}

/// The registers declared so far.
#[derive(Default)]
pub(super) struct Registers<'a> {
    pub list: Vec<Register>,
    by_name: FxHashMap<&'a str, u32>,
    /// The first wire of each register.
    firsts: Vec<u32>,
    /// The positions in `list` of the registers of qubits, and of bits.
    holding: [Vec<u32>; 2],
    /// The number of qubits, and of bits.
    totals: [u32; 2],
    /// The name and the position of the register of the last operand.
    last: (&'a str, u32),
}

const HARDWARE: &str = "$";

impl<'a> Registers<'a> {
    pub fn count(&self, holds: Holds) -> u32 {
        self.totals[holds as usize]
    }

    pub fn holds(&self, name: &str) -> Option<Holds> {
        self.by_name
            .get(name)
            .map(|&register| self.list[register as usize].holds)
    }

    /// Adds a register of `size` wires, or a single wire if there is no size.
    pub fn declare(
        &mut self,
        cursor: &Cursor,
        name: &'a str,
        holds: Holds,
        size: Option<u64>,
    ) -> Result<()> {
        let register = self.list.len() as u32;
        if self.by_name.insert(name, register).is_some() {
            return Err(cursor.error(format!("the name `{name}` is declared twice")));
        }
        self.holding[holds as usize].push(register);
        if self.by_name.contains_key(HARDWARE) && self.holding[Holds::Qubits as usize].len() > 1 {
            return Err(cursor.error("hardware qubits and declared qubits cannot be mixed"));
        }
        let form = match size {
            _ if name == HARDWARE => Form::Hardware,
            Some(_) => Form::Array,
            None => Form::Single,
        };
        self.firsts
            .push(self.count(holds) | if holds == Holds::Bits { CLASSICAL } else { 0 });
        self.list.push(Register {
            name: name.to_owned(),
            holds,
            form,
            size: 0,
        });
        self.grow(cursor, register, size.unwrap_or(1))
    }

    /// Adds wires to the last register of its kind.
    fn grow(&mut self, cursor: &Cursor, register: u32, more: u64) -> Result<()> {
        if more > u64::from(MAX_WIRES - self.totals[0] - self.totals[1]) {
            return Err(cursor.error(format!(
                "the file is over the limit of {MAX_WIRES} qubits and bits"
            )));
        }
        let register = &mut self.list[register as usize];
        register.size += more as u32;
        self.totals[register.holds as usize] += more as u32;
        Ok(())
    }

    /// Reads an operand that `holds` qubits or bits.
    #[inline]
    pub fn operand(&mut self, cursor: &mut Cursor, holds: Holds) -> Result<Operand> {
        if cursor.peek() == Token::HardwareQubit && holds == Holds::Qubits {
            return self.hardware_qubit(cursor);
        }
        let wanted = if holds == Holds::Qubits {
            "a qubit"
        } else {
            "a classical bit"
        };
        let name = cursor.expect(Token::Name, wanted)?;
        if !same_text(name, self.last.0) {
            let unknown = || cursor.error(format!("unknown register `{name}`"));
            let (&name, &position) = self.by_name.get_key_value(name).ok_or_else(unknown)?;
            self.last = (name, position);
        }
        let position = self.last.1;
        let (register, first) = (
            &self.list[position as usize],
            self.firsts[position as usize],
        );
        let size = register.size;
        if register.holds != holds {
            return Err(cursor.error(format!("expected {wanted}, found `{name}`")));
        }
        match cursor.index()? {
            Some(index) if index < u64::from(size) => Ok(Operand::Wire(first + index as u32)),
            Some(index) => Err(cursor.error(format!(
                "index {index} is out of range: `{name}` has size {size}"
            ))),
            None if register.form == Form::Single => Ok(Operand::Wire(first)),
            None => Ok(Operand::Whole {
                register: position,
                first,
                size,
            }),
        }
    }

    fn hardware_qubit(&mut self, cursor: &mut Cursor) -> Result<Operand> {
        if cursor.version == super::Version::Two {
            return Err(cursor.unexpected("a qubit"));
        }
        let index = cursor.take()[1..].parse().unwrap_or(u32::MAX);
        if !self.by_name.contains_key(HARDWARE) {
            self.declare(cursor, HARDWARE, Holds::Qubits, Some(0))?;
        }
        let missing = (u64::from(index) + 1).saturating_sub(self.count(Holds::Qubits).into());
        self.grow(cursor, self.by_name[HARDWARE], missing)?;
        Ok(Operand::Wire(index))
    }

    /// Reads the qubit operands up to the end of a statement, and its semicolon.
    #[inline]
    pub fn qubit_list(&mut self, cursor: &mut Cursor) -> Result<Operands> {
        let mut operands = Operands::new();
        let mut more = cursor.peek() != Token::Semicolon;
        while more {
            operands.push(self.operand(cursor, Holds::Qubits)?);
            more = cursor.accept(Token::Comma);
        }
        cursor.end_statement()?;
        Ok(operands)
    }

    /// The operand as a file writes it.
    pub fn text(&self, operand: Operand) -> String {
        match operand {
            Operand::Whole { register, .. } => self.list[register as usize].name.clone(),
            Operand::Wire(wire) => {
                let holding = &self.holding[usize::from(wire & CLASSICAL != 0)];
                let after =
                    holding.partition_point(|&register| self.firsts[register as usize] <= wire);
                let register = holding[after - 1] as usize;
                self.list[register]
                    .wire_name(wire - self.firsts[register])
                    .to_string()
            }
        }
    }
}
