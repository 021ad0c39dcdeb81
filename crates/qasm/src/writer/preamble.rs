//! What stands before a result's declarations, so that the readers of its input know its gates.

use std::collections::BTreeSet;

use regraft_circuit::{Gate, Gates};

use crate::alike::defined_gate;
use crate::basis::Basis;
use crate::dialect::{Dialect, Preamble};
use crate::formals::Formals;
use crate::frame::Frame;
use crate::standard::standard_signature;
use crate::version::Version;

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

/// How a result writes the standard gate `name`.
pub(super) fn spelling<'a>(frame: &Frame, name: &'a str) -> &'a str {
    let (manner, usual) = (&frame.manner, frame.manner.dialect.spelling(name));
    if manner.preamble == Preamble::Shared {
        return name;
    }
    let second = manner.dialect.second_spelling(name);
    second.filter(|_| defines(frame, usual)).unwrap_or(usual)
}

/// Whether a written declaration defines the gate `name`.
pub(super) fn defines(frame: &Frame, name: &str) -> bool {
    let defines_it = |(text, position): (&String, u32)| {
        defined_gate(text) == Some(name) && !frame.manner.unwritten.contains(&position)
    };
    frame.texts.declarations.iter().zip(0..).any(defines_it)
}

/// All the text of `frame` that can have a name.
pub(super) fn texts(frame: &Frame) -> impl Iterator<Item = &str> {
    let texts = (frame.texts.declarations.iter()).chain(&frame.texts.statements);
    let registers = frame.registers.iter().map(|it| &it.name);
    registers.chain(texts).map(String::as_str)
}

/// A name that begins with `stem`, and that `frame` does not have.
pub(super) fn new_name(frame: &Frame, stem: &str) -> String {
    let mut name = stem.to_owned();
    while texts(frame).any(|text| text.contains(&name)) {
        name.push('_');
    }
    name
}

/// The names inside a definition that a result adds.
pub(super) fn formals(frame: &Frame) -> Formals {
    Formals::avoiding(texts(frame).filter(|text| defined_gate(text).is_none()))
}

/// The line that defines a gate with so many angles and qubits. In its `body`, `#t` stands for the
/// angle, and `#a` and `#b` for the qubits.
pub(super) fn definition(
    frame: &Frame,
    name: &str,
    signature: (usize, usize),
    body: &str,
) -> String {
    let formals = formals(frame);
    format!("gate {name}{} {{ {body} }}\n", operands(signature))
        .replace("#t", &formals.angle(0, 1))
        .replace("#a", &formals.qubits(&[0]))
        .replace("#b", &formals.qubits(&[1]))
}

fn operands((angles, qubits): (usize, usize)) -> String {
    [["", "(#t)"][angles], [" #a", " #a,#b"][qubits - 1]].concat()
}

/// A [body](Preamble::body) for OpenQASM 2, with `CX` in the place of its controlled phase.
fn without_modifiers(body: &str) -> String {
    let cz = "U(pi/2,0,pi) #b; CX #a,#b; U(pi/2,0,pi) #b;";
    let cp = "U(0,0,-#t) #a; CX #a,#b; U(0,0,#t) #b; CX #a,#b; U(0,0,-#t) #b;";
    body.replace("ctrl @ ctrl @ gphase(pi) #a,#b;", cz)
        .replace("ctrl @ ctrl @ gphase(-2*#t) #a,#b;", cp)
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
    let needs_a_definition = |name: &&str| {
        // The other readers of OpenQASM 2 lack `ecr`.
        Dialect::Braket.spelling(name) != *name || frame.version == Version::Two && *name == "ecr"
    };
    let mut text = String::new();
    let defined = match frame.manner.preamble {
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
            // With no name that Braket lacks, the result would be read as Braket's.
            let brakets = Dialect::Braket.gates();
            if all_names().iter().all(|name| brakets.defines(name)) {
                let name = new_name(frame, "standard_names");
                text = definition(frame, &name, (0, 1), "id #a;");
            }
            BTreeSet::new()
        }
        Preamble::Shared => all_names().into_iter().filter(needs_a_definition).collect(),
        Preamble::BuiltIn if frame.version == Version::Two => all_names(),
        // So would one that defines no gate.
        Preamble::BuiltIn => all_names().into_iter().chain(["id"]).collect(),
    };
    for name in defined.into_iter().filter(|name| !defines(frame, name)) {
        let signature = standard_signature(name).expect("a library's gates are standard");
        let body = match frame.manner.preamble.body(name) {
            Some(body) if frame.version == Version::Two => without_modifiers(body),
            Some(body) => body.to_owned(),
            None => format!("{}{};", dialect.spelling(name), operands(signature)),
        };
        text += &definition(frame, name, signature, &body);
    }
    text
}
