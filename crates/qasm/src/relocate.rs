//! Moves a file's kept statements onto other qubits.
//!
//! A statement is kept as text, so its operands are named anew there. The moved file is then written and
//! read, which gives it just the fences that its results will have.
//!
//! ```text
//! qreg a[2];                  qreg a[5];
//! barrier a;                  barrier a[3],a[1];
//! measure a[0] -> c[0];       measure a[3] -> c[0];
//! ```

use std::ops::Range;

use regraft_circuit::fence::{apex, statement_number};
use regraft_circuit::{Circuit, Gate, Kind, Op};
use rustc_hash::FxHashMap;

use crate::alike::{declare_alike, defined_gate};
use crate::basis::Basis;
use crate::frame::{Frame, Program};
use crate::lexer::{Cursor, Token};
use crate::read::read_qasm_with_phase;
use crate::registers::{Form, Holds, Register};
use crate::version::Version;
use crate::words::{comma_list, is_among, words};
use crate::writer::write_qasm;

/// With one of these words, OpenQASM 3 may act on qubits that it does not name, or stop before they are
/// in their final places.
const OPAQUE_WORDS: &str = "cal def defcal end for let pragma";
/// How much of a statement an error shows.
const SHOWN_CHARACTERS: usize = 60;
/// The most that the moved statements of one file may take.
const MAX_TEXT_BYTES: usize = 1 << 30;

/// Why a file cannot be put on other qubits.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Immovable {
    /// A statement or a declaration, which begins so, does not list its qubits.
    #[error("`{0}` cannot follow its qubits, since it does not name them one by one")]
    Statement(String),
    /// The moved file does not read back, for this reason.
    #[error("it cannot be written on other qubits: {0}")]
    Unwritable(String),
}

/// A kept statement, and the qubits that it names.
pub struct Movable<'a> {
    text: &'a str,
    /// Each part of the text that names qubits, with those.
    operands: Vec<(Range<usize>, Range<u32>)>,
    /// The variable that it measures a whole register into, if that is all it does. It is moved as one
    /// statement for each qubit.
    outcomes: Option<&'a str>,
    /// Whether a result has it [in a gate](super::frame::Manner::in_gates).
    is_in_a_gate: bool,
}

impl Movable<'_> {
    /// Its qubits, each once. A barrier with no operands has none.
    pub fn qubits(&self) -> Vec<u32> {
        let mut qubits = Vec::from_iter(self.operands.iter().flat_map(|it| it.1.clone()));
        qubits.sort_unstable();
        qubits.dedup();
        qubits
    }

    /// Whether it is a barrier or a delay, and so needs no pair of a device.
    pub fn is_pause(&self) -> bool {
        is_pause(self.text)
    }
}

fn is_pause(text: &str) -> bool {
    matches!(words(text).next(), Some("barrier" | "delay"))
}

/// The `c` of a `text` that is `c = measure q;` or `measure q -> c;`.
fn outcomes_of(text: &str) -> Option<&str> {
    let mut cursor = Cursor::new(text);
    let tokens = std::iter::from_fn(|| (cursor.peek() != Token::End).then(|| cursor.take()));
    match Vec::from_iter(tokens.take(6))[..] {
        [bits, "=", "measure", _, ";"] | ["measure", _, "->", bits, ";"] => Some(bits),
        _ => None,
    }
}

fn immovable(text: &str) -> Immovable {
    let line = text.lines().next().unwrap_or_default();
    Immovable::Statement(line.chars().take(SHOWN_CHARACTERS).collect())
}

/// Each register of qubits by its name, with its first wire.
type Qubits<'a> = FxHashMap<&'a str, (u32, &'a Register)>;

fn parse<'a>(text: &'a str, registers: &Qubits, is_in_a_gate: bool) -> Option<Movable<'a>> {
    let (mut cursor, mut operands, mut outcomes) = (Cursor::new(text), Vec::new(), None);
    while cursor.peek() != Token::End {
        let (token, start, word) = (cursor.peek(), cursor.start(), cursor.take());
        let qubits = match (token, registers.get(word), cursor.peek()) {
            (Token::HardwareQubit, ..) => word[1..].parse().ok().map(|it| it..it + 1)?,
            // A gate may have the name of a register.
            (_, _, Token::Name | Token::OpenRound) => continue,
            (Token::Name, Some(&(first, register)), Token::OpenSquare) => {
                cursor.take();
                let index: u32 = cursor.take().parse().ok()?;
                (index < register.size && cursor.accept(Token::CloseSquare)).then_some(())?;
                first + index..first + index + 1
            }
            (Token::Name, Some(&(first, register)), _) => {
                outcomes = (register.size > 1).then(|| outcomes_of(text)).flatten();
                (register.size == 1 || is_pause(text) || outcomes.is_some())
                    .then_some(first..first + register.size)?
            }
            _ => continue,
        };
        operands.push((start..cursor.taken(), qubits));
    }
    Some(Movable {
        text,
        operands,
        outcomes,
        is_in_a_gate,
    })
}

/// A file on its way onto other qubits.
pub struct Relocation<'a> {
    /// Those of the file as it was, by number.
    statements: Vec<Movable<'a>>,
    /// With the new registers, and one text for each statement that has been moved.
    frame: Frame,
    text_bytes: usize,
}

impl<'a> Relocation<'a> {
    /// Onto the file's own qubits, or else onto the `sites` of a device, which become one register.
    pub fn new(old: &'a Frame, sites: Option<u32>) -> Result<Self, Immovable> {
        let (mut registers, mut first) = (Qubits::default(), 0);
        for register in old.holding(Holds::Qubits) {
            registers.insert(&register.name, (first, register));
            first += register.size;
        }
        let is_opaque = |text: &str| {
            old.version == Version::Three && words(text).any(|it| is_among(OPAQUE_WORDS, it))
        };
        let is_tied =
            |text: &&String| text.contains('$') || defined_gate(text).is_none() && is_opaque(text);
        if let Some(text) = old.texts.declarations.iter().find(is_tied) {
            return Err(immovable(text));
        }
        let statements = (old.texts.statements.iter().zip(0..)).map(|(text, number)| {
            let is_in_a_gate = old.manner.in_gates.binary_search(&number).is_ok();
            let is_in_range = |it: &Movable| it.operands.iter().all(|it| it.1.end <= first);
            let parsed = parse(text, &registers, is_in_a_gate).filter(is_in_range);
            (parsed.filter(|_| !text.starts_with('@') && !is_opaque(text)))
                .ok_or_else(|| immovable(text))
        });
        let mut frame = old.clone();
        frame.texts.statements.clear();
        frame.manner.in_gates.clear();
        if let Some(size) = sites {
            frame.registers.retain(|it| it.holds == Holds::Bits);
            let place = old
                .registers
                .iter()
                .position(|it| it.holds == Holds::Qubits);
            (frame.registers).insert(place.unwrap_or(0), device_register(old, size));
        }
        Ok(Self {
            statements: statements.collect::<Result<_, _>>()?,
            frame,
            text_bytes: 0,
        })
    }

    /// The statement that is written at `op`. Of a fence's gates, only one has a statement.
    pub fn statement(&self, op: &Op) -> Option<&Movable<'a>> {
        (self.statements).get((op.kind == Kind::FENCE).then(|| statement_number(op))??)
    }

    /// The two qubits of a statement, with the control first if the file's statements agree on that.
    pub fn in_direction(&self, [a, b]: [u32; 2]) -> [u32; 2] {
        match self.frame.findings.pairs.known.contains(&(a, b)) {
            true => [a, b],
            false => [b, a],
        }
    }

    /// What stands for `gate` where each qubit is on the site that `site_of` has for it. A fence becomes
    /// one gate, which only [`Relocation::finish`] understands.
    pub fn moved(&mut self, gate: &Gate, site_of: &[u32]) -> Result<Option<Gate>, Immovable> {
        if gate.op.kind.is_gate() {
            return Ok(Some(gate.map_wires(|qubit| site_of[qubit as usize])));
        }
        let Some(statement) = self.statement(&gate.op) else {
            return Ok(None);
        };
        let (mut text, mut done) = (String::new(), 0);
        for (part, qubits) in &statement.operands {
            let name = |qubit: u32| self.frame.wire_name(site_of[qubit as usize]);
            if let Some(bits) = statement.outcomes {
                let line = |(bit, qubit)| {
                    format!(
                        "{bits}[{bit}] = measure {};\n",
                        name(qubit).expect("a site is a qubit")
                    )
                };
                (text, done) = (
                    qubits.clone().enumerate().map(line).collect(),
                    statement.text.len(),
                );
                break;
            }
            text += &statement.text[done..part.start];
            text += &comma_list(
                qubits
                    .clone()
                    .map(|it| name(it).expect("a site is a qubit")),
            );
            done = part.end;
        }
        text += &statement.text[done..];
        if statement.is_in_a_gate {
            (self.frame.manner.in_gates).push(self.frame.texts.statements.len() as u32);
        }
        self.text_bytes += text.len();
        if self.text_bytes > MAX_TEXT_BYTES {
            let cause = "its kept statements would take over 1 GiB";
            return Err(Immovable::Unwritable(cause.into()));
        }
        let texts = &mut self.frame.texts.statements;
        texts.push(text);
        Ok(Some(Gate::one(apex(texts.len() - 1), 0)))
    }

    /// The file that has these `gates`, and whose qubits end on `site_of`.
    pub fn finish(
        mut self,
        gates: Vec<Gate>,
        site_of: &[u32],
        gate_set: &Basis,
    ) -> Result<Program, Immovable> {
        let unwritable = |cause: &dyn ToString| Immovable::Unwritable(cause.to_string());
        let manner = &mut self.frame.manner;
        for qubit in manner.busy.iter_mut().chain(&mut manner.phased) {
            *qubit = site_of.get(*qubit as usize).copied().unwrap_or(*qubit);
        }
        let (wires, mut text) = (self.frame.qubits().max(1), Vec::new());
        let circuit = Circuit { wires, gates };
        write_qasm(&self.frame, &circuit, gate_set, &mut text).map_err(|it| unwritable(&it))?;
        let (mut read, _) = read_qasm_with_phase(&text, gate_set).map_err(|it| unwritable(&it))?;
        let [ours, theirs] =
            [&circuit, &read.circuit].map(|it| it.gates.iter().filter(|it| it.op.kind.is_gate()));
        let declarations = [&self.frame, &read.frame].map(|it| &it.texts.declarations);
        if !ours.eq(theirs) || !declare_alike(declarations[0], declarations[1]) {
            return Err(unwritable(&"it reads back as another circuit"));
        }
        read.frame.written = self.frame.written;
        Ok(read)
    }
}

/// The file's only register with another `size`, or else one with a new name.
fn device_register(frame: &Frame, size: u32) -> Register {
    if let [only] = Vec::from_iter(frame.holding(Holds::Qubits))[..]
        && only.form != Form::Single
    {
        let only = only.clone();
        return Register { size, ..only };
    }
    let is_taken = |name: &str| {
        let texts = (frame.texts.declarations.iter()).chain(&frame.texts.statements);
        match frame.registers.iter().find(|it| it.name == name) {
            Some(register) => register.holds == Holds::Bits,
            None => texts.flat_map(|it| words(it)).any(|it| it == name),
        }
    };
    let mut name = String::from("q");
    while is_taken(&name) {
        name.push('_');
    }
    Register {
        name,
        holds: Holds::Qubits,
        form: Form::Array,
        size,
    }
}
