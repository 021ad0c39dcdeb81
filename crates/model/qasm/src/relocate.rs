//! Moves a file's kept statements onto other qubits.
//!
//! A statement is kept as text, so its operands are named anew there. The moved file is then written and
//! read, which gives it just the fences that its results will have.
//!
//! ```text
//! qreg a[2];                  qreg a[5];
//! barrier a;                  barrier a[3],a[1];
//! measure a[0] -> c[0];       measure a[3] -> c[0];
//! o = measure a;              o = measure a[{3,1}];
//! ```

mod operands;

pub use operands::Movable;
use operands::{OPAQUE_WORDS, QubitOperand};
use regraft_circuit::fence::{apex, statement_at};
use regraft_circuit::{Circuit, Gate, Op};

use crate::alike::{declare_alike, defined_gate};
use crate::basis::Basis;
use crate::body::begins_a_body;
use crate::era::Era;
use crate::frame::{Frame, Program};
use crate::read::read_qasm_as_in;
use crate::registers::{Form, Holds, Operand, Register, Registers};
use crate::version::Version;
use crate::words::{beginning, comma_list, is_among, words};
use crate::writer::write_qasm;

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

fn immovable(text: &str) -> Immovable {
    Immovable::Statement(beginning(text))
}

fn unwritable(cause: &dyn ToString) -> Immovable {
    Immovable::Unwritable(cause.to_string())
}

/// A file on its way onto other qubits.
pub struct Relocation<'a> {
    old: &'a Frame,
    /// Those of the file as it was, by number.
    statements: Vec<Movable<'a>>,
    /// With the new registers, and one text for each statement that has been moved.
    frame: Frame,
    /// The qubits of that. A site from here on holds a qubit that only waits, and is left out.
    width: u32,
    text_bytes: usize,
}

impl<'a> Relocation<'a> {
    /// Onto the file's own qubits.
    pub fn new(old: &'a Frame) -> Result<Self, Immovable> {
        let is_opaque = |text: &str| {
            old.version == Version::Three && words(text).any(|it| is_among(OPAQUE_WORDS, it))
        };
        let is_tied = |text: &&String| {
            let mut code = text.lines().filter(|it| !it.starts_with('@'));
            code.any(|it| it.contains('$') || defined_gate(text).is_none() && is_opaque(it))
        };
        if let Some(text) = old.texts.declarations.iter().find(is_tied) {
            return Err(immovable(text));
        }
        // A swap in a body would move a qubit on some runs only.
        if let Some(text) = old.texts.statements.iter().find(|it| begins_a_body(it)) {
            return Err(immovable(text.trim_start()));
        }
        let (mut registers, qubits) = (Registers::of(&old.registers), old.qubits());
        // OpenQASM 2 has no sets of qubits.
        let can_be_named = |it: &QubitOperand| old.version == Version::Three || !it.needs_a_set();
        let statements = (old.texts.statements.iter()).map(|text| {
            Movable::parse(text, old.version, &mut registers)
                .filter(|it| it.qubits().all(|it| it < qubits))
                .filter(|it| it.operands.iter().all(can_be_named))
                .ok_or_else(|| immovable(text))
        });
        let mut frame = old.clone();
        frame.texts.statements.clear();
        frame.manner.split.measurements.clear();
        Ok(Self {
            old,
            statements: statements.collect::<Result<_, _>>()?,
            frame,
            width: qubits,
            text_bytes: 0,
        })
    }

    /// Whether some statement can only follow its qubits within one register: it names a set of them,
    /// or hides a register.
    pub fn needs_one_register(&self) -> bool {
        let mut operands = self.statements.iter().flat_map(|it| &it.operands);
        operands.any(|it| it.needs_a_set() || !it.hidden.is_empty())
    }

    /// Onto one register of this `size` instead.
    pub fn onto_one_register(mut self, size: u32) -> Self {
        let register = Register {
            size,
            ..self.only_register()
        };
        self.width = size;
        let registers = &mut self.frame.registers;
        let place = registers.iter().position(|it| it.holds == Holds::Qubits);
        registers.retain(|it| it.holds == Holds::Bits);
        registers.insert(place.unwrap_or(0), register);
        self
    }

    /// How many qubits the moved file has.
    pub fn width(&self) -> u32 {
        self.width
    }

    /// The file's only register, or else one with a name that means nothing else in any scope.
    fn only_register(&self) -> Register {
        let is_hidden = |name: &str| self.statements.iter().any(|it| it.hidden.contains(&name));
        if let [only] = Vec::from_iter(self.old.holding(Holds::Qubits))[..]
            && only.form != Form::Single
        {
            return only.clone();
        }
        let Frame {
            texts, registers, ..
        } = self.old;
        let is_taken = |name: &str| match registers.iter().find(|it| it.name == name) {
            Some(register) => register.holds == Holds::Bits || is_hidden(name),
            None => (texts.declarations.iter().chain(&texts.statements))
                .any(|text| words(text).any(|it| it == name)),
        };
        let mut name = String::from("q");
        while is_taken(&name) {
            name.push('_');
        }
        Register {
            name,
            holds: Holds::Qubits,
            form: Form::Array,
            size: 0,
        }
    }

    /// The statement that is written at `op`. Of a fence's gates, only one has a statement.
    pub fn statement(&self, op: &Op) -> Option<&Movable<'a>> {
        self.statements.get(statement_at(op)?)
    }

    /// The [pair](Movable::pair) of a statement, turned round if a gate's definition does that.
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
        let is_left_out = |qubit: u32| site_of[qubit as usize] >= self.width;
        if matches!(words(statement.text).next(), Some("barrier" | "delay"))
            && !statement.holds_every_qubit()
            && statement.qubits().all(is_left_out)
        {
            return Ok(None);
        }
        let (mut text, mut done) = (String::new(), 0);
        for operand in &statement.operands {
            text += &statement.text[done..operand.span.start];
            done = operand.span.end;
            if operand.takes_a_list && operand.qubits.wires().all(is_left_out) {
                // Its comma goes with it.
                match text.trim_end().strip_suffix(',') {
                    Some(before) => text.truncate(before.len()),
                    None => {
                        let rest = statement.text[done..].trim_start_matches([' ', ',']);
                        done = statement.text.len() - rest.len();
                    }
                }
                continue;
            }
            text += &self.name(operand, site_of).ok_or_else(|| {
                let statement = beginning(statement.text);
                Immovable::Unwritable(format!(
                    "`{statement}` cannot name those of another register"
                ))
            })?;
            if let Some(end) = operand.whole_bits_end {
                text.extend([&statement.text[done..end], "[0]"]);
                done = end;
            }
        }
        text += &statement.text[done..];
        self.text_bytes += text.len();
        if self.text_bytes > MAX_TEXT_BYTES {
            let cause = "its kept statements would take over 1 GiB";
            return Err(Immovable::Unwritable(cause.into()));
        }
        let texts = &mut self.frame.texts.statements;
        texts.push(text);
        Ok(Some(Gate::one(apex(texts.len() - 1), 0)))
    }

    /// What `operand` becomes, unless its sites cannot be named where it stands.
    fn name(&self, operand: &QubitOperand, site_of: &[u32]) -> Option<String> {
        let sites = (operand.qubits.wires()).map(|it| self.frame.wire(site_of[it as usize]));
        let sites: Vec<_> = sites.collect::<Option<_>>()?;
        let is_hidden = |register: &Register| operand.hidden.contains(&&*register.name);
        (!sites.iter().any(|it| is_hidden(it.0))).then_some(())?;
        if !operand.needs_a_set() {
            return Some(comma_list(sites.iter().map(|it| it.0.wire_name(it.1))));
        }
        let (register, indices) = (sites.first()?.0, || sites.iter().map(|it| it.1));
        (register.form == Form::Array && sites.iter().all(|it| it.0 == register)).then_some(())?;
        let was_whole = matches!(operand.qubits, Operand::Whole { .. });
        Some(match was_whole && indices().eq(0..register.size) {
            true => register.name.clone(),
            false => format!("{}[{{{}}}]", register.name, comma_list(indices())),
        })
    }

    /// The text of the whole file, which has this `circuit`, with each qubit on its site throughout.
    pub fn renamed(
        mut self,
        circuit: &Circuit,
        site_of: &[u32],
        gate_set: &Basis,
    ) -> Result<Vec<u8>, Immovable> {
        let gates = (circuit.gates.iter()).filter_map(|it| self.moved(it, site_of).transpose());
        let gates = gates.collect::<Result<_, _>>()?;
        self.text(gates, site_of, gate_set)
    }

    /// The text of the file that has these `gates`, and whose qubits end on `site_of`.
    pub fn text(
        mut self,
        gates: Vec<Gate>,
        site_of: &[u32],
        gate_set: &Basis,
    ) -> Result<Vec<u8>, Immovable> {
        self.end_on(site_of);
        let (wires, mut text) = (self.frame.qubits().max(1), Vec::new());
        write_qasm(&self.frame, &Circuit { wires, gates }, gate_set, &mut text)
            .map_err(|it| unwritable(&it))?;
        Ok(text)
    }

    fn end_on(&mut self, site_of: &[u32]) {
        let manner = &mut self.frame.manner;
        for qubit in manner.busy.iter_mut().chain(&mut manner.phased) {
            *qubit = site_of.get(*qubit as usize).copied().unwrap_or(*qubit);
        }
    }

    /// The file that has these `gates`, and whose qubits end on `site_of`, if `confirm` accepts it.
    pub fn finish<E: From<Immovable>>(
        mut self,
        gates: Vec<Gate>,
        site_of: &[u32],
        gate_set: &Basis,
        confirm: impl Fn(&Program) -> Result<(), E>,
    ) -> Result<Program, E> {
        self.end_on(site_of);
        let acted_on = gates.iter().filter(|it| it.op.kind.is_gate());
        let mut acted_on =
            (acted_on.flat_map(Gate::wires).copied()).chain(self.frame.busy_qubits());
        if acted_on.any(|site| site >= self.width) {
            return Err(unwritable(&"it acts on a qubit that is left out").into());
        }
        drop(acted_on);
        let wires = self.frame.qubits().max(1);
        let circuit = Circuit { wires, gates };
        let confirmed = |frame: &Frame| {
            let read = read_back(frame, &circuit, gate_set)?;
            confirm(&read).map(|()| read)
        };
        // Writing joins the resets of a whole register, which may reorder the list. Proofs number gates by
        // the joined list wherever that is accepted.
        match confirmed(&self.frame) {
            Err(_) if !self.frame.manner.split.resets.is_empty() => {
                let resets = std::mem::take(&mut self.frame.manner.split.resets);
                let mut read = confirmed(&self.frame)?;
                read.frame.manner.split.resets = resets;
                Ok(read)
            }
            outcome => outcome,
        }
    }
}

/// What the text of `circuit` in its `frame` reads as, if that has the same gates in the same order.
fn read_back(frame: &Frame, circuit: &Circuit, gate_set: &Basis) -> Result<Program, Immovable> {
    let mut text = Vec::new();
    write_qasm(frame, circuit, gate_set, &mut text).map_err(|it| unwritable(&it))?;
    if frame.has_lowered_a_huge_call() {
        text = crate::as_of_0_4_0(&text);
    }
    let (mut read, _) =
        read_qasm_as_in(&text, gate_set, Era::Third).map_err(|it| unwritable(&it))?;
    let [ours, theirs] =
        [circuit, &read.circuit].map(|it| it.gates.iter().filter(|it| it.op.kind.is_gate()));
    let declarations = [frame, &read.frame].map(|it| &it.texts.declarations);
    if !ours.eq(theirs) || !declare_alike(declarations[0], declarations[1]) {
        return Err(unwritable(&"it reads back as another circuit"));
    }
    read.frame.written = frame.written;
    Ok(read)
}
