//! Puts gates of a file's own back where a reader goes by them, and not by what they lower to.
//!
//! PennyLane has no `U`, and runs its own gate for one with a standard name. Braket ignores a barrier
//! inside a gate, and counts the qubits of any other.
//!
//! ```text
//! the input                       its frame                     the result
//! gate cx a,b { ctrl @ U(..) }
//! cx q,r;                         ctrl(1) @ U(..) q,r;          cx q,r;
//! if (c) cx q,r;                  if (c) cx_custom q,r;         if (c) cx q,r;
//! gate f a,b { barrier a,b; }
//! f q,r;                          barrier q,r;                  barrier_on_2 q,r;
//! ```
//!
//! Reading the result gives that frame again.

use std::borrow::Cow;
use std::collections::BTreeMap;

use regraft_circuit::Gates;

use super::preamble::{defines, formals, gate_names, new_name, texts};
use crate::basis::Basis;
use crate::definition::OWN_SUFFIX;
use crate::frame::{Frame, Renamed};
use crate::words::words;

/// The `frame` with the texts that the result `circuit` has.
pub(super) fn with_own_gates<'a>(
    frame: &'a Frame,
    circuit: &impl Gates,
    gate_set: &Basis,
) -> Cow<'a, Frame> {
    let manner = &frame.manner;
    if manner.renamed.is_empty() && manner.in_gates.is_empty() {
        return Cow::Borrowed(frame);
    }
    let mut taken = gate_names(circuit, gate_set, |_| true);
    taken.extend(texts(frame).flat_map(words).chain(["id", "U"]));
    let is_free = |it: &&Renamed| !taken.contains(&*it.name);
    let renamed = Vec::from_iter(manner.renamed.iter().filter(is_free));

    let mut written = frame.clone();
    for Renamed { name, .. } in &renamed {
        let (texts, old) = (&mut written.texts, format!("{name}{OWN_SUFFIX}"));
        let all = texts.declarations.iter_mut().chain(&mut texts.statements);
        all.for_each(|text| rename(text, &old, name));
    }
    put_in_gates(&mut written, &renamed);
    Cow::Owned(written)
}

fn rename(text: &mut String, old: &str, new: &str) {
    let uses = words(text).filter(|&word| word == old);
    let starts = Vec::from_iter(uses.map(|it| it.as_ptr().addr() - text.as_ptr().addr()));
    for start in starts.into_iter().rev() {
        text.replace_range(start..start + old.len(), new);
    }
}

/// Makes a call of each statement that belongs in a gate, and defines those gates.
fn put_in_gates(frame: &mut Frame, renamed: &[&Renamed]) {
    let (stem, formals) = (new_name(frame, "barrier_on_"), formals(frame));
    let mut called = BTreeMap::new();
    for &number in &frame.manner.in_gates {
        let Some(text) = frame.texts.statements.get_mut(number as usize) else {
            continue;
        };
        let count = |operands: &str| operands.split(',').count() as u32;
        let barrier = (text.strip_prefix("barrier "))
            .map(|operands| (format!("{stem}{}", count(operands)), "barrier", operands));
        let own = (renamed.iter())
            .find_map(|it| Some((it.name.clone(), &*it.fence, it.operands_in(text)?)));
        if let Some((name, head, operands)) = barrier.or(own) {
            let call = format!("{name} {operands}");
            called.insert(name, (head, count(operands)));
            *text = call;
        }
    }
    called.retain(|name, _| !defines(frame, name));
    for (name, (head, qubits)) in called {
        let qubits = formals.qubits(&Vec::from_iter(0..qubits));
        (frame.texts.declarations).push(format!("gate {name} {qubits} {{ {head} {qubits}; }}"));
    }
}
