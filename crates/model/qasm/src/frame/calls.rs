//! Which qubits a kept statement gives a subroutine that has a body, going by its text.

use std::ops::Range;

use super::Frame;
use crate::words::words;

/// What a call of one subroutine looks like.
pub(super) struct Signature<'a> {
    name: &'a str,
    /// For each parameter, whether it is of qubits.
    is_quantum: Vec<bool>,
    /// Those of its qubits.
    pub wires: Range<u32>,
}

/// What stands before the first round bracket of `text`, and the items from there to its mate.
fn head_and_items(text: &str) -> Option<(&str, Vec<&str>)> {
    let (head, rest) = text.split_once('(')?;
    let (mut items, mut start, mut depth) = (Vec::new(), 0, 0);
    for (at, sign) in rest.char_indices() {
        match (sign, depth) {
            (',' | ')', 0) => {
                items.push(rest[start..at].trim());
                start = at + 1;
                if sign == ')' {
                    return Some((head, items));
                }
            }
            ('(' | '[' | '{', _) => depth += 1,
            (')' | ']' | '}', _) => depth -= 1,
            _ => {}
        }
    }
    None
}

impl<'a> Signature<'a> {
    /// That of the subroutine which begins at this `edge` of a `frame`. Its qubits have the wires from `first` on.
    pub fn of(edge: &'a str, frame: &Frame, first: u32) -> Option<Self> {
        let (head, parameters) = head_and_items(edge)?;
        let has_qubits = |it: &&str| words(it).any(|it| matches!(it, "qubit" | "qreg"));
        let is_quantum = Vec::from_iter(parameters.iter().map(has_qubits));
        let ends = (frame.bodies.formals.iter()).scan(frame.formal_wires().start, |end, it| {
            *end += it.size;
            Some(*end)
        });
        let count = is_quantum.iter().filter(|&&it| it).count();
        let end = ends.filter(|&it| it > first).take(count).last();
        Some(Self {
            name: words(head).last()?,
            is_quantum,
            wires: first..end.unwrap_or(first),
        })
    }

    /// The wire that each of its own stands for, if the `statement` on these `wires` is one call with known qubits.
    pub fn arguments(&self, statement: &str, wires: &[u32], frame: &Frame) -> Option<Vec<u32>> {
        let head = statement.split_once('(')?.0;
        (words(head).last() == Some(self.name) && !statement.contains('{')).then_some(())?;
        let names = Vec::from_iter(wires.iter().map(|&it| frame.wire_name(it)));
        let mut given = Vec::new();
        let items = head_and_items(statement)?.1;
        for (item, _) in items.iter().zip(&self.is_quantum).filter(|it| *it.1) {
            let item = item.replace(char::is_whitespace, "");
            let is_meant = |name: &String| {
                (name.strip_prefix(&item)).is_some_and(|it| it.is_empty() || it.starts_with('['))
            };
            let meant = (wires.iter().zip(&names)).filter(|it| it.1.as_ref().is_some_and(is_meant));
            given.extend(meant.map(|it| *it.0));
        }
        (given.len() == self.wires.len()).then_some(given)
    }
}
