//! Joins the statements that reading has [split](crate::qasm::split). The text reads as the same graph.

use std::borrow::Cow;
use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};

use super::preamble::new_name;
use super::wholes::Wholes;
use crate::qasm::fences::{apex, statement_at};
use crate::qasm::formals::Formals;
use crate::qasm::frame::Frame;
use crate::qasm::lexer::{Cursor, Token};
use crate::qasm::registers::{Form, Holds, Register};
use crate::qasm::{Version, words};
use crate::{Circuit, Gate};

/// The gates of a result in the order of its text, and the statements of its fences.
pub(super) struct Body<'a> {
    pub gates: Cow<'a, [Gate]>,
    pub statements: Cow<'a, [String]>,
    /// The lines that define the gates which only these statements call.
    pub definitions: String,
    /// The names of the registers that these statements declare.
    pub declared: FxHashSet<&'a str>,
    version: Version,
    /// By register.
    annotations: FxHashMap<&'a String, &'a String>,
}

impl<'a> Body<'a> {
    pub fn new(frame: &'a Frame, circuit: &'a Circuit) -> Self {
        let mut body = Self {
            gates: Cow::from(&circuit.gates),
            statements: Cow::from(&frame.texts.statements),
            definitions: String::new(),
            declared: FxHashSet::default(),
            version: frame.version,
            annotations: (frame.manner.annotations.iter())
                .map(|it| (&it.0, &it.1))
                .collect(),
        };
        let split = &frame.manner.split;
        if !(split.measurements.is_empty() && split.resets.is_empty()) {
            let wholes = Wholes::new(frame, |text| body.add(text));
            body.gates = wholes.joined(&circuit.gates).into();
        }
        if !split.initialised.is_empty() {
            body.join_initialisers(frame);
        }
        if !split.inner_barriers.is_empty() {
            body.wrap_barriers(frame);
        }
        body
    }

    /// That of `register`, with its annotations and without its semicolon.
    pub fn declaration(&self, register: &Register) -> String {
        let Register { name, size, .. } = register;
        let lines = self.annotations.get(name).map_or("", |it| it);
        let (old, new) = match register.holds {
            Holds::Qubits => ("qreg", "qubit"),
            Holds::Bits => ("creg", "bit"),
        };
        match (register.form, self.version) {
            (_, Version::Two) => format!("{lines}{old} {name}[{size}]"),
            (Form::Array, _) => format!("{lines}{new}[{size}] {name}"),
            _ => format!("{lines}{new} {name}"),
        }
    }

    fn text_at(&self, gate: &Gate) -> Option<&String> {
        self.statements.get(statement_at(&gate.op)?)
    }

    /// A gate that is written as `text`.
    fn add(&mut self, text: String) -> Gate {
        self.statements.to_mut().push(text);
        Gate::one(apex(self.statements.len() - 1), 0)
    }

    /// Declares bits where they get their first value. Registers keep their order, so the bits that are
    /// declared next follow there, and none may have been named yet.
    fn join_initialisers(&mut self, frame: &'a Frame) {
        let bits = Vec::from_iter(frame.holding(Holds::Bits));
        let is_initialised = |it: &Register| frame.manner.split.initialised.contains(&it.name);
        let mut unseen = FxHashSet::from_iter(bits.iter().map(|it| &*it.name));
        let mut first_uses = FxHashMap::default();
        for (position, gate) in self.gates.iter().enumerate() {
            let names = self.text_at(gate).into_iter().flat_map(|it| words(it));
            first_uses.extend(names.filter_map(|it| Some((unseen.take(it)?, position))));
        }
        let (mut waiting, mut earliest) = (Vec::new(), usize::MAX);
        for &register in bits.iter().rev() {
            let first = first_uses.get(&*register.name).copied();
            let assignment = first
                .filter(|&it| is_initialised(register) && it < earliest)
                .and_then(|it| {
                    Some((
                        it,
                        value_of(&register.name, self.text_at(&self.gates[it])?)?,
                    ))
                });
            earliest = earliest.min(first.unwrap_or(usize::MAX));
            let Some((position, value)) = assignment else {
                waiting.push(register);
                continue;
            };
            let mut text = format!("{} {value}", self.declaration(register));
            self.declared.insert(&register.name);
            for next in waiting.drain(..).rev() {
                text += &format!("\n{};", self.declaration(next));
                self.declared.insert(&next.name);
            }
            self.gates.to_mut()[position] = self.add(text);
        }
    }

    fn wrap_barriers(&mut self, frame: &Frame) {
        let (stem, mut sizes) = (new_name(frame, "barrier_on"), BTreeSet::new());
        for text in self.statements.to_mut() {
            if frame.manner.split.inner_barriers.contains(text) {
                let size = text.split(',').count();
                text.replace_range(.."barrier".len(), &format!("{stem}_{size}"));
                sizes.insert(size);
            }
        }
        let formals = Formals::avoiding(frame.registers.iter().map(|it| &*it.name));
        for size in sizes {
            let qubits = formals.qubits(&Vec::from_iter(0..size as u32));
            self.definitions += &format!("gate {stem}_{size} {qubits} {{ barrier {qubits}; }}\n");
        }
    }
}

/// What follows `name` in `statement`, if that assigns to all of it.
fn value_of<'t>(name: &str, statement: &'t str) -> Option<&'t str> {
    let mut cursor = Cursor::new(statement);
    let is_assigned = cursor.accept_word(name) && cursor.peek() == Token::Assign;
    (is_assigned && cursor.text() == "=").then(|| &statement[cursor.start()..])
}
