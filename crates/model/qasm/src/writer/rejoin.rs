//! Joins the statements that reading has [split](crate::split). The text reads as the same graph.

use std::borrow::Cow;
use std::collections::BTreeSet;

use regraft_circuit::fence::{apex, statement_at};
use regraft_circuit::{Circuit, Gate, Gates, Slice, SlicedCircuit};
use rustc_hash::{FxHashMap, FxHashSet};

use super::preamble::new_name;
use super::wholes::Wholes;
use crate::alike::{declared_bits, declares_a_value};
use crate::conduct::steers;
use crate::formals::Formals;
use crate::frame::Frame;
use crate::lexer::{Cursor, Token};
use crate::registers::{Holds, Register};
use crate::version::Version;
use crate::words::words;

/// The gates of a result in the order of its text, and the statements of its fences.
pub(super) struct Body<'a> {
    /// `None` if they are the circuit's own.
    pub gates: Option<SlicedCircuit>,
    pub statements: Cow<'a, [String]>,
    /// The lines that define the gates which only these statements call.
    pub definitions: String,
    /// The names of the registers that these statements or the frame's declarations declare.
    pub declared: FxHashSet<&'a str>,
    version: Version,
    /// By register.
    annotations: FxHashMap<&'a String, &'a String>,
}

impl<'a> Body<'a> {
    pub fn new(frame: &'a Frame, circuit: &impl Gates) -> Self {
        let mut body = Self {
            gates: None,
            statements: Cow::from(&frame.texts.statements),
            definitions: String::new(),
            declared: (frame
                .texts
                .declarations
                .iter()
                .chain(&frame.texts.statements))
            .filter(|_| frame.version == Version::Three)
            .filter_map(|it| declared_bits(it))
            .collect(),
            version: frame.version,
            annotations: (frame.manner.annotations.iter())
                .map(|it| (&it.0, &it.1))
                .collect(),
        };
        let split = &frame.manner.split;
        if !(split.measurements.is_empty() && split.resets.is_empty()) {
            let wholes = Wholes::new(frame, |text| body.add(text));
            let mut joiner = wholes.joiner();
            body.gates = Some(rewritten(circuit, |gates, is_last| {
                joiner.take(gates, is_last)
            }));
        }
        if !split.initialised.is_empty() {
            body.gates = Some(match body.gates.take() {
                Some(joined) => body.join_initialisers(frame, &joined),
                None => body.join_initialisers(frame, circuit),
            });
        }
        if !split.inner_barriers.is_empty() {
            body.wrap_barriers(frame);
        }
        body
    }

    /// Writes the `lines` that each [branch](crate::branches) has after the statement that begins it.
    pub fn begin_branches_with(&mut self, circuit: &impl Gates, lines: impl Fn(u32) -> String) {
        let (joined, mut turns) = (self.gates.take(), 0);
        let mut extend = |gate: &Gate| {
            let text = statement_at(&gate.op).and_then(|it| self.statements.get(it));
            let text = text.filter(|it| steers(it))?;
            turns += 1;
            let text = text.clone() + &Some(lines(turns)).filter(|it| !it.is_empty())?;
            Some(self.add(text))
        };
        let rewrite = |gates: &[Gate], _| {
            Vec::from_iter(
                gates
                    .iter()
                    .map(|it| extend(it).unwrap_or_else(|| it.clone())),
            )
        };
        self.gates = Some(match joined {
            Some(joined) => rewritten(&joined, rewrite),
            None => rewritten(circuit, rewrite),
        });
    }

    /// That of `register`, with its annotations and without its semicolon.
    pub fn declaration(&self, register: &Register) -> String {
        let lines = self.annotations.get(&register.name).map_or("", |it| it);
        format!("{lines}{}", register.declaration(self.version))
    }

    /// A gate that is written as `text`.
    fn add(&mut self, text: String) -> Gate {
        self.statements.to_mut().push(text);
        Gate::one(apex(self.statements.len() - 1), 0)
    }

    /// Declares bits where they get their first value. Registers keep their order, so the bits that are
    /// declared next follow there, and none may have been named yet, nor any other value declared.
    fn join_initialisers(&mut self, frame: &'a Frame, circuit: &impl Gates) -> SlicedCircuit {
        let bits = Vec::from_iter(
            frame
                .holding(Holds::Bits)
                .filter(|it| !self.declared.contains(&*it.name)),
        );
        let is_initialised = |it: &Register| frame.manner.split.initialised.contains(&it.name);
        let mut unseen = FxHashSet::from_iter(bits.iter().map(|it| &*it.name));
        let (mut first_uses, mut position, mut earliest) = (FxHashMap::default(), 0, usize::MAX);
        circuit.each_gate(|gate| {
            if let Some(number) = statement_at(&gate.op)
                && let Some(text) = self.statements.get(number)
            {
                if earliest == usize::MAX && declares_a_value(text) {
                    earliest = position;
                }
                first_uses.extend(
                    words(text).filter_map(|it| Some((unseen.take(it)?, (position, number)))),
                );
            }
            position += 1;
        });
        let mut replaced = Vec::new();
        let mut waiting = Vec::new();
        for &register in bits.iter().rev() {
            let first = first_uses.get(&*register.name).copied();
            let assignment = first
                .filter(|it| is_initialised(register) && it.0 < earliest)
                .and_then(|(position, number)| {
                    Some((
                        position,
                        value_of(&register.name, &self.statements[number])?,
                    ))
                });
            earliest = earliest.min(first.map_or(usize::MAX, |it| it.0));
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
            replaced.push((position, self.add(text)));
        }
        let mut end = 0;
        rewritten(circuit, |gates, _| {
            let (start, mut gates) = (end, gates.to_vec());
            end += gates.len();
            while let Some((position, gate)) = replaced.pop_if(|it| it.0 < end) {
                gates[position - start] = gate;
            }
            gates
        })
    }

    fn wrap_barriers(&mut self, frame: &Frame) {
        let (stem, mut sizes) = (new_name(frame, "barrier_on"), BTreeSet::new());
        for text in self.statements.to_mut() {
            if frame.manner.split.inner_barriers.contains(text) {
                let size = text.split(',').count();
                *text = text.replacen("barrier", &format!("{stem}_{size}"), 1);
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

/// What `rewrite` makes of each slice of `circuit`, and of whether that is the last. Several are packed.
fn rewritten(
    circuit: &impl Gates,
    mut rewrite: impl FnMut(&[Gate], bool) -> Vec<Gate>,
) -> SlicedCircuit {
    let (wires, mut slices, mut packed) =
        (circuit.width(), circuit.slices().peekable(), Vec::new());
    while let Some(slice) = slices.next() {
        let gates = rewrite(&slice, slices.peek().is_none());
        if packed.is_empty() && slices.peek().is_none() {
            return Circuit { wires, gates }.into();
        }
        packed.extend(Slice::pack(&gates));
    }
    SlicedCircuit::of(wires, packed)
}

/// What follows `name` in `statement`, if that assigns to all of it.
fn value_of<'t>(name: &str, statement: &'t str) -> Option<&'t str> {
    let mut cursor = Cursor::new(statement);
    let is_assigned = cursor.accept_word(name) && cursor.peek() == Token::Assign;
    (is_assigned && cursor.text() == "=").then(|| &statement[cursor.start()..])
}
