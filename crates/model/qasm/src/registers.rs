//! Registers, and the operands that name their wires.

use std::fmt::{self, Display};
use std::sync::Arc;

use regraft_circuit::limits::{MAX_GATES, MAX_WIRES};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::definition::{Body, Definition};
use crate::error::Result;
use crate::expression::{Meaning, Names};
use crate::lexer::{Cursor, Token, same_text};
use crate::subscript::{Subscript, subscript};
use crate::version::Version;
use crate::words::comma_list;

/// Marks a classical bit while a file is read, since the number of qubits is not known yet.
pub(crate) const CLASSICAL: u32 = 1 << 31;

/// The wire that stands for all classical variables. It comes after the last bit, and before the qubits
/// of subroutines.
pub(crate) const VARIABLES: u32 = CLASSICAL | MAX_WIRES;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Holds {
    Qubits,
    Bits,
}

/// How the wires of a register are named.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    /// `name[0]`, `name[1]`, and so on.
    Array,
    /// One wire, called `name`.
    Single,
    /// `$0`, `$1`, and so on. Not declared; as large as the highest one used requires.
    Hardware,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Register {
    pub name: String,
    pub holds: Holds,
    pub form: Form,
    pub size: u32,
}

impl Register {
    pub fn is_qubit_array(&self) -> bool {
        (self.holds, self.form) == (Holds::Qubits, Form::Array)
    }

    /// The statement that declares it, without its semicolon.
    pub fn declaration(&self, version: Version) -> String {
        let Register { name, size, .. } = self;
        let (old, new) = match self.holds {
            Holds::Qubits => ("qreg", "qubit"),
            Holds::Bits => ("creg", "bit"),
        };
        match (self.form, version) {
            (_, Version::Two) => format!("{old} {name}[{size}]"),
            (Form::Array, _) => format!("{new}[{size}] {name}"),
            _ => format!("{new} {name}"),
        }
    }

    /// The name of the wire at `index`.
    pub fn wire_name(&self, index: u32) -> impl Display {
        fmt::from_fn(move |f| match self.form {
            Form::Array => write!(f, "{}[{index}]", self.name),
            Form::Single => f.write_str(&self.name),
            Form::Hardware => write!(f, "${index}"),
        })
    }
}

/// One wire, a whole register, or any other list of wires.
#[derive(Debug, Clone)]
pub(crate) enum Operand {
    Wire(u32),
    Whole {
        register: u32,
        first: u32,
        size: u32,
    },
    List(Arc<[u32]>),
}

pub(crate) type Operands = SmallVec<[Operand; 4]>;

impl Operand {
    /// So many wires in a row, which have no name.
    pub fn run(first: u32, size: u32) -> Operand {
        Operand::Whole {
            register: u32::MAX,
            first,
            size,
        }
    }

    /// The number of wires.
    pub fn size(&self) -> u32 {
        match self {
            Operand::Wire(_) => 1,
            Operand::Whole { size, .. } => *size,
            Operand::List(wires) => wires.len() as u32,
        }
    }

    /// The wire that the `round`th repetition of a statement acts on.
    #[inline]
    pub fn wire(&self, round: u32) -> u32 {
        match self {
            Operand::Wire(wire) => *wire,
            Operand::Whole { first, .. } => first + round,
            Operand::List(wires) => wires[round as usize],
        }
    }

    pub fn wires(&self) -> impl Iterator<Item = u32> {
        (0..self.size()).map(|round| self.wire(round))
    }
}

/// How many times a statement on `operands` repeats: once for each wire of its whole registers.
#[inline]
pub(crate) fn rounds(cursor: &Cursor, operands: &[Operand]) -> Result<u32> {
    let several = |operand: &&Operand| !matches!(operand, Operand::Wire(_));
    let mut sizes = operands.iter().filter(several).map(Operand::size);
    let rounds = sizes.next().unwrap_or(1);
    match sizes.all(|size| size == rounds) {
        true => Ok(rounds),
        false => Err(cursor.error("the registers differ in size")),
    }
}

/// The registers declared so far.
#[derive(Clone, Default)]
pub(crate) struct Registers<'a> {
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
    aliases: FxHashMap<&'a str, (Holds, Operand)>,
    /// The wires of all lists so far.
    listed: usize,
    /// The numbers of qubits and bits when [`Registers::everything`] was first asked for.
    assumed_totals: Option<[u32; 2]>,
    /// Whether these are all the file's registers, from an earlier reading of it.
    pub is_complete: bool,
}

const HARDWARE: &str = "$";

impl<'a> Registers<'a> {
    /// Those of a frame.
    pub fn of(list: &'a [Register]) -> Self {
        let mut all = Self::default();
        list.iter().for_each(|it| all.add(&it.name, it.clone()));
        all
    }

    fn add(&mut self, name: &'a str, register: Register) {
        let (position, holds) = (self.list.len() as u32, register.holds);
        self.by_name.insert(name, position);
        self.holding[holds as usize].push(position);
        self.firsts
            .push(self.count(holds) | if holds == Holds::Bits { CLASSICAL } else { 0 });
        self.totals[holds as usize] += register.size;
        self.list.push(register);
    }

    /// The one that has been declared as `name`.
    pub fn register(&self, name: &str) -> &Register {
        &self.list[self.by_name[name] as usize]
    }

    pub fn count(&self, holds: Holds) -> u32 {
        self.totals[holds as usize]
    }

    pub fn totals(&self) -> [u32; 2] {
        self.totals
    }

    /// Every qubit and bit. The file must be read again if more are declared later.
    pub fn everything(&mut self) -> [Operand; 2] {
        let [qubits, bits] = *self.assumed_totals.get_or_insert(self.totals);
        [(0, qubits), (CLASSICAL, bits)].map(|(first, size)| Operand::run(first, size))
    }

    /// The parameters of a subroutine, on the wires from `first` on.
    pub fn moved_to(&self, first: u32) -> Self {
        let mut moved = self.clone();
        moved.firsts.iter_mut().for_each(|it| *it += first);
        moved
    }

    /// All the wires of such parameters.
    pub fn all_formals(&self) -> Operand {
        Operand::run(self.firsts[0], self.count(Holds::Qubits))
    }

    /// Whether [`Registers::everything`] has left out a wire.
    pub fn has_outgrown_everything(&self) -> bool {
        self.assumed_totals.is_some_and(|it| it != self.totals)
    }

    /// The registers to read the file again with: all of them from its first line on, as a result
    /// has them.
    pub fn for_another_reading(&self) -> Registers<'a> {
        Registers {
            aliases: FxHashMap::default(),
            listed: 0,
            assumed_totals: None,
            is_complete: true,
            ..self.clone()
        }
    }

    pub fn has_hardware_qubits(&self) -> bool {
        self.by_name.contains_key(HARDWARE)
    }

    pub fn holds(&self, name: &str) -> Option<Holds> {
        self.by_name
            .get(name)
            .map(|&register| self.list[register as usize].holds)
            .or_else(|| Some(self.aliases.get(name)?.0))
    }

    /// Adds a register of `size` wires, or a single wire if there is no size.
    pub fn declare(
        &mut self,
        cursor: &Cursor,
        name: &'a str,
        holds: Holds,
        size: Option<u64>,
    ) -> Result<()> {
        if self.is_complete {
            return Ok(());
        }
        let has_qubits = !self.holding[Holds::Qubits as usize].is_empty();
        if holds == Holds::Qubits && has_qubits && (name == HARDWARE || self.has_hardware_qubits())
        {
            return Err(cursor.error("hardware qubits and declared qubits cannot be mixed"));
        }
        let register = self.list.len() as u32;
        let form = match size {
            _ if name == HARDWARE => Form::Hardware,
            Some(_) => Form::Array,
            None => Form::Single,
        };
        let empty = Register {
            name: name.to_owned(),
            holds,
            form,
            size: 0,
        };
        self.add(name, empty);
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
    pub fn operand(&mut self, cursor: &mut Cursor, holds: Holds, names: Names) -> Result<Operand> {
        if cursor.peek() == Token::HardwareQubit && holds == Holds::Qubits {
            return self.hardware_qubit(cursor);
        }
        let wanted = if holds == Holds::Qubits {
            "a qubit"
        } else {
            "a classical bit"
        };
        let name = cursor.expect(Token::Name, wanted)?;
        let (held, mut whole) = self.named(cursor, name)?;
        if held != holds {
            return Err(cursor.error(format!("expected {wanted}, found `{name}`")));
        }
        loop {
            match subscript(cursor, names, name, whole.size())? {
                None => return Ok(whole),
                Some(Subscript::One(position)) => return Ok(Operand::Wire(whole.wire(position))),
                Some(Subscript::Several(positions)) => {
                    whole = self.list_of(cursor, positions.iter().map(|&it| whole.wire(it)))?;
                }
            }
        }
    }

    /// Reads an operand of qubits or bits, if one is next whose subscripts name nothing.
    pub fn fixed_operand(&mut self, cursor: &mut Cursor) -> Option<Operand> {
        let holds = match cursor.peek() {
            Token::HardwareQubit => self.holds(HARDWARE)?,
            _ => self.holds(cursor.text())?,
        };
        (self.without_counting(|it| it.operand(cursor, holds, &|_| Meaning::Other))).ok()
    }

    #[inline]
    fn named(&mut self, cursor: &mut Cursor, name: &str) -> Result<(Holds, Operand)> {
        if !same_text(name, self.last.0) {
            let Some((&name, &position)) = self.by_name.get_key_value(name) else {
                let alias = self.aliases.get(name).cloned();
                return alias.ok_or_else(|| cursor.not_flat(format!("unknown register `{name}`")));
            };
            self.last = (name, position);
        }
        let register = self.last.1;
        let first = self.firsts[register as usize];
        let Register {
            holds, form, size, ..
        } = self.list[register as usize];
        Ok(match form {
            Form::Single => (holds, Operand::Wire(first)),
            _ => (
                holds,
                Operand::Whole {
                    register,
                    first,
                    size,
                },
            ),
        })
    }

    fn list_of(&mut self, cursor: &Cursor, wires: impl Iterator<Item = u32>) -> Result<Operand> {
        let wires: Arc<[u32]> = wires.take(MAX_GATES + 1 - self.listed).collect();
        if self.listed + wires.len() > MAX_GATES {
            let cause = format!("slices and aliases are over the limit of {MAX_GATES} wires");
            return Err(cursor.error(cause));
        }
        self.listed += wires.len();
        Ok(Operand::List(wires))
    }

    /// The wires that the operand at `cursor` can be, whatever values the variables have.
    pub fn widest_operand(
        &mut self,
        mut cursor: Cursor,
        holds: Holds,
        names: Names,
    ) -> Result<Operand> {
        let name = cursor.text();
        match self.operand(&mut cursor, holds, names) {
            Err(_) if cursor.was_not_flat() => Ok(self.named(&mut cursor, name)?.1),
            operand => operand,
        }
    }

    /// All the wires of the register or alias at `cursor`.
    pub fn whole(&mut self, mut cursor: Cursor) -> Result<Operand> {
        let name = cursor.text();
        Ok(self.named(&mut cursor, name)?.1)
    }

    /// Reads what a `let` stands for, from its `=` on: operands joined by `++`, or a set of them.
    pub fn aliased(&mut self, cursor: &mut Cursor, names: Names) -> Result<(Holds, Operand)> {
        cursor.expect(Token::Assign, "`=`")?;
        let is_set = cursor.accept(Token::OpenCurly);
        let holds = self.holds(cursor.text()).unwrap_or(Holds::Qubits);
        let mut parts = vec![self.operand(cursor, holds, names)?];
        while cursor.accept_separator() || cursor.accept(Token::Plus) && cursor.accept(Token::Plus)
        {
            parts.push(self.operand(cursor, holds, names)?);
        }
        if is_set {
            cursor.expect(Token::CloseCurly, "`}`")?;
        }
        cursor.end_statement()?;
        match &parts[..] {
            [only] if !is_set => Ok((holds, only.clone())),
            _ => Ok((
                holds,
                self.list_of(cursor, parts.iter().flat_map(Operand::wires))?,
            )),
        }
    }

    pub fn declare_alias(&mut self, name: &'a str, holds: Holds, operand: Operand) {
        self.aliases.insert(name, (holds, operand));
    }

    fn hardware_qubit(&mut self, cursor: &mut Cursor) -> Result<Operand> {
        if cursor.version == Version::Two {
            return Err(cursor.unexpected("a qubit"));
        }
        let index = cursor.take()[1..].parse().unwrap_or(u32::MAX);
        if !self.has_hardware_qubits() {
            self.declare(cursor, HARDWARE, Holds::Qubits, Some(0))?;
        }
        let missing = (u64::from(index) + 1).saturating_sub(self.count(Holds::Qubits).into());
        self.grow(cursor, self.by_name[HARDWARE], missing)?;
        Ok(Operand::Wire(index))
    }

    /// Reads the qubit operands up to the end of a statement, and its semicolon.
    #[inline]
    pub fn qubit_list(&mut self, cursor: &mut Cursor, names: Names) -> Result<Operands> {
        let mut operands = Operands::new();
        if cursor.continues_an_assignment() {
            return Err(cursor.not_flat(format!("expected a qubit, found `{}`", cursor.text())));
        }
        let mut more = cursor.peek() != Token::Semicolon;
        while more {
            operands.push(self.operand(cursor, Holds::Qubits, names)?);
            more = cursor.accept_separator();
        }
        cursor.end_statement()?;
        Ok(operands)
    }

    /// Takes the end of a statement if it is as plain as `q[1],q[20];`, with valid qubits of the register that
    /// was named last. That is a short cut through [`Registers::qubit_list`], which reads all else.
    #[inline]
    pub fn plain_qubits<'w>(
        &self,
        cursor: &mut Cursor,
        wires: &'w mut [u32; 3],
    ) -> Option<&'w [u32]> {
        let (name, position) = (self.last.0, self.last.1 as usize);
        let register = self.list.get(position)?;
        if name.is_empty() || (register.holds, register.form) != (Holds::Qubits, Form::Array) {
            return None;
        }
        let (text, mut at) = (cursor.rest(), 0);
        let byte = |at: usize| text.as_bytes().get(at).copied().unwrap_or(0);
        for count in 1..=wires.len() {
            let is_named = name.bytes().zip(at..).all(|(own, at)| byte(at) == own);
            at += name.len() + 1;
            if !(is_named && byte(at - 1) == b'[' && byte(at).is_ascii_digit()) {
                return None;
            }
            let mut index = 0;
            while byte(at).is_ascii_digit() && index < register.size {
                (index, at) = (10 * index + u32::from(byte(at) - b'0'), at + 1);
            }
            if index >= register.size || byte(at) != b']' {
                return None;
            }
            wires[count - 1] = self.firsts[position] + index;
            match byte(at + 1) {
                b',' => at += 2 + usize::from(byte(at + 2) == b' '),
                b';' => {
                    cursor.take_head(&text[..at + 2]);
                    return Some(&wires[..count]);
                }
                _ => return None,
            }
        }
        None
    }

    /// Runs `read`, whose slices are not kept and so do not count against the limit.
    pub fn without_counting<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> T {
        let listed = self.listed;
        let outcome = read(self);
        self.listed = listed;
        outcome
    }

    /// As [`Registers::qubit_list`], for a call of `gate`. A global phase may name any, to no effect.
    #[inline]
    pub fn operands_of(
        &mut self,
        gate: &Definition,
        cursor: &mut Cursor,
        names: Names,
    ) -> Result<Operands> {
        let mut operands = self.qubit_list(cursor, names)?;
        if matches!(gate.body, Body::GlobalPhase) {
            operands.clear();
        }
        Ok(operands)
    }

    /// The operand as a file writes it.
    pub fn text(&self, operand: &Operand) -> String {
        match *operand {
            Operand::List(ref wires) => {
                comma_list(wires.iter().map(|&wire| self.text(&Operand::Wire(wire))))
            }
            Operand::Whole { register, .. } => self.list[register as usize].name.clone(),
            Operand::Wire(wire) => {
                let holding = &self.holding[usize::from((CLASSICAL..VARIABLES).contains(&wire))];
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
