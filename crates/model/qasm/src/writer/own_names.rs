//! Calls a file's own gates by their standard names again, if one of them lowers to one fence of `U`.
//!
//! PennyLane has no `U`. It reads such a file only because it runs its own gate for that name.
//!
//! ```text
//! the input                       its frame                     the result
//! gate cx a,b { ctrl @ U(..) }
//! cx q,r;                         ctrl(1) @ U(..) q,r;          cx q,r;
//! if (c) cx q,r;                  if (c) cx_custom q,r;         if (c) cx q,r;
//! ```
//!
//! Reading the result gives that frame again.

use std::borrow::Cow;

use regraft_circuit::Gates;

use super::preamble::{defines, gate_names, global_texts, texts};
use crate::basis::Basis;
use crate::definition::OWN_SUFFIX;
use crate::formals::Formals;
use crate::frame::{Frame, OwnName};
use crate::words::words;

/// The `frame` with the texts that the result `circuit` has. All names come back or none, since PennyLane would run
/// a gate such as `cz_custom` on the wrong wires, and only a `U` makes it refuse.
pub(super) fn with_own_names<'a>(
    frame: &'a Frame,
    circuit: &impl Gates,
    gate_set: &Basis,
) -> Cow<'a, Frame> {
    let all = &frame.manner.own_names.0;
    if all.iter().all(|it| it.head.is_none()) {
        return Cow::Borrowed(frame);
    }
    let library = gate_names(circuit, gate_set, |_| true);
    let has_word = |word: &str| texts(frame).flat_map(words).any(|it| it == word);
    let is_used = |own: &&OwnName| {
        let is_its_fence = |text: &String| operands(own, text).is_some();
        has_word(&[&own.name, OWN_SUFFIX].concat())
            || frame.texts.statements.iter().any(is_its_fence)
    };
    // Under a modifier, Qiskit too would go by the name.
    let is_free = |OwnName { name, .. }: &OwnName| {
        let modified = format!("@ {name}{OWN_SUFFIX}");
        !(library.contains(&**name)
            || has_word(name)
            || texts(frame).any(|it| it.contains(&modified)))
    };
    let (used, mut written) = (
        Vec::from_iter(all.iter().filter(is_used)),
        Cow::Borrowed(frame),
    );
    if used.iter().all(|it| is_free(it)) {
        used.into_iter()
            .for_each(|it| restore(written.to_mut(), it));
    }
    written
}

/// The rest of a `statement`, if it is the fence of the `own` gate.
fn operands<'a>(own: &OwnName, statement: &'a str) -> Option<&'a str> {
    statement
        .strip_prefix(own.head.as_ref()?)?
        .strip_prefix(' ')
}

fn restore(frame: &mut Frame, own @ OwnName { name, head, qubits }: &OwnName) {
    let (texts, old) = (&mut frame.texts, format!("{name}{OWN_SUFFIX}"));
    for text in texts.declarations.iter_mut().chain(&mut texts.statements) {
        let uses = words(text).filter(|&word| word == old);
        let starts = Vec::from_iter(uses.map(|it| it.as_ptr().addr() - text.as_ptr().addr()));
        for start in starts.into_iter().rev() {
            text.replace_range(start..start + old.len(), name);
        }
    }
    let mut is_called = false;
    for text in &mut texts.statements {
        if let Some(operands) = operands(own, text) {
            (*text, is_called) = (format!("{name} {operands}"), true);
        }
    }
    if let Some(head) = head.as_ref().filter(|_| is_called && !defines(frame, name)) {
        let qubits = Formals::avoiding(global_texts(frame)).qubits(&Vec::from_iter(0..*qubits));
        let definition = format!("gate {name} {qubits} {{ {head} {qubits}; }}");
        frame.texts.declarations.push(definition);
    }
}
