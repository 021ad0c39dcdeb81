//! What stands before a result's declarations, so that the readers of its input know its gates.

use std::collections::BTreeSet;

use regraft_circuit::{Gate, Gates};

use crate::alike::defined_gate;
use crate::basis::Basis;
use crate::definition::OWN_SUFFIX;
use crate::dialect::{Dialect, Preamble};
use crate::formals::Formals;
use crate::frame::Frame;
use crate::registers::Register;
use crate::standard::standard_signature;
use crate::version::{Version, is_included};
use crate::words::words;

/// A maker's [spelling](Dialect::spelling) of `p` is read as `u1`, and that of `cp` as `cu1`.
/// Where that would not give `gate` back, the result has its own name, defined as that spelling.
pub(super) fn needs_own_name(frame: &Frame, gate_set: &Basis, gate: &Gate) -> bool {
    let (name, twin) = match gate_set.name(gate.op.kind) {
        "p" => ("p", "u1"),
        "cp" => ("cp", "cu1"),
        _ => return false,
    };
    frame.manner.dialect.spelling(name) != name
        && (gate.op.angle.is_zero() || gate_set.routes().has(twin))
}

/// PennyLane runs a gate that it lacks on the wrong wires, if that is defined and is called with an index.
fn is_misplaced_if_defined(frame: &Frame, name: &str) -> bool {
    frame.version == Version::Three
        && !is_included(name, frame.version)
        && frame.registers.iter().any(Register::is_qubit_array)
}

/// How a result writes the standard gate `name`.
pub(super) fn spelling(frame: &Frame, name: &str) -> String {
    let (manner, usual) = (&frame.manner, frame.manner.dialect.spelling(name));
    let is_a_value =
        || !defines(frame, name) && global_texts(frame).flat_map(words).any(|it| it == name);
    match manner.preamble {
        Preamble::Shared => name.into(),
        Preamble::BuiltIn if is_included(name, frame.version) && is_a_value() => {
            [name, OWN_SUFFIX].concat()
        }
        _ => {
            let second = manner.dialect.second_spelling(name);
            second
                .filter(|_| defines(frame, usual))
                .unwrap_or(usual)
                .into()
        }
    }
}

pub(super) fn written_declarations(frame: &Frame) -> impl Iterator<Item = &str> {
    let all = frame.texts.declarations.iter().zip(0..);
    all.filter(|(_, position)| !frame.manner.unwritten.contains(position))
        .map(|(text, _)| &**text)
}

/// Whether a written declaration defines the gate `name`.
pub(super) fn defines(frame: &Frame, name: &str) -> bool {
    written_declarations(frame).any(|it| defined_gate(it) == Some(name))
}

/// All the text of `frame` that can have a name.
pub(super) fn texts(frame: &Frame) -> impl Iterator<Item = &str> {
    let texts = (frame.texts.declarations.iter()).chain(&frame.texts.statements);
    let registers = frame.registers.iter().map(|it| &it.name);
    registers.chain(texts).map(String::as_str)
}

/// The same without the definitions of gates, which declare no other global name.
pub(super) fn global_texts(frame: &Frame) -> impl Iterator<Item = &str> {
    texts(frame).filter(|text| defined_gate(text).is_none())
}

/// A name that begins with `stem`, and that `frame` does not have.
pub(super) fn new_name(frame: &Frame, stem: &str) -> String {
    let mut name = stem.to_owned();
    while texts(frame).any(|text| text.contains(&name)) {
        name.push('_');
    }
    name
}

/// The line that defines a gate with so many angles and qubits. In its `body`, `#t` stands for the
/// angle, and `#a` and `#b` for the qubits.
pub(super) fn definition(
    frame: &Frame,
    name: &str,
    signature: (usize, usize),
    body: &str,
) -> String {
    let formals = Formals::avoiding(global_texts(frame));
    format!("gate {name}{} {{ {body} }}\n", operands(signature))
        .replace("#t", &formals.angle(0, 1))
        .replace("#a", &formals.qubits(&[0]))
        .replace("#b", &formals.qubits(&[1]))
}

fn operands((angles, qubits): (usize, usize)) -> String {
    [["", "(#t)"][angles], [" #a", " #a,#b"][qubits - 1]].concat()
}

/// The names of the gates of `circuit` that are wanted.
pub(super) fn gate_names<'a>(
    circuit: &impl Gates,
    gate_set: &'a Basis,
    is_wanted: impl Fn(&Gate) -> bool,
) -> BTreeSet<&'a str> {
    let mut is_used = [false; 1 << u8::BITS];
    circuit.each_gate(|gate| {
        is_used[usize::from(gate.op.kind.0)] |= gate_set.admits(gate) && is_wanted(gate);
    });
    let kinds = gate_set.kinds().filter(|it| is_used[usize::from(it.0)]);
    kinds.map(|it| gate_set.name(it)).collect()
}

/// The include and the definitions that `circuit` needs, and `id` if the result `has_identity`.
pub(super) fn preamble(
    frame: &Frame,
    circuit: &impl Gates,
    gate_set: &Basis,
    has_identity: bool,
) -> String {
    let dialect = frame.manner.dialect;
    let all_names = || {
        let mut names = gate_names(circuit, gate_set, |_| true);
        names.extend(has_identity.then_some("id"));
        names
    };
    let is_respelt = |name: &&str| Dialect::Braket.spelling(name) != *name;
    let mut text = String::new();
    // PennyLane refuses an include.
    let misleads_pennylane = || {
        all_names()
            .iter()
            .any(|it| is_misplaced_if_defined(frame, it) && defines(frame, it))
    };
    let preamble = match frame.manner.preamble {
        Preamble::Bare if misleads_pennylane() => Preamble::Usual,
        preamble => preamble,
    };
    let defined = match preamble {
        Preamble::Usual => {
            let file = dialect.include_file(frame.version);
            text.extend(file.map(|file| format!("include \"{file}\";\n")));
            match dialect {
                Dialect::Standard => BTreeSet::new(),
                _ => gate_names(circuit, gate_set, |gate| {
                    needs_own_name(frame, gate_set, gate)
                }),
            }
        }
        Preamble::Bare => {
            // The frame leaves these out if the include would clash.
            let lacking = (gate_set.kinds().map(|it| gate_set.name(it))).filter(|it| {
                is_misplaced_if_defined(frame, it)
                    && !defines(frame, it)
                    && preamble.body(it, frame.version).is_some()
            });
            let (lacking, brakets) = (BTreeSet::from_iter(lacking), Dialect::Braket.gates());
            // With no name that Braket lacks, the result would be read as Braket's.
            if (all_names().iter()).all(|name| brakets.defines(name) || lacking.contains(name)) {
                let name = new_name(frame, "standard_names");
                text = definition(frame, &name, (0, 1), "id #a;");
            }
            lacking
        }
        Preamble::Shared => {
            let calls_cx = |text| defined_gate(text).is_some() && words(text).any(|it| it == "cx");
            let in_definitions = written_declarations(frame).any(calls_cx).then_some("cx");
            all_names()
                .into_iter()
                .filter(is_respelt)
                .chain(in_definitions)
                .collect()
        }
        // So would one that defines no gate.
        Preamble::BuiltIn => all_names().into_iter().chain(["id"]).collect(),
    };
    for name in defined.into_iter().filter(|name| !defines(frame, name)) {
        let signature = standard_signature(name).expect("a library's gates are standard");
        let body = match frame.manner.preamble.body(name, frame.version) {
            // PennyLane refuses `U`, and the other readers of such a file do not.
            Some(body) if preamble != Preamble::BuiltIn && is_misplaced_if_defined(frame, name) => {
                format!("U(0,0,0) #a; {body}")
            }
            Some(body) => body.to_owned(),
            None => format!("{}{};", dialect.spelling(name), operands(signature)),
        };
        let spelt = spelling(frame, name);
        text += &match spelt.ends_with(OWN_SUFFIX) {
            // Only with another phase is such a gate read as the standard one.
            true => definition(frame, &spelt, signature, &format!("U(2*pi,0,0) #a; {body}")),
            false => definition(frame, name, signature, &body),
        };
    }
    text
}
