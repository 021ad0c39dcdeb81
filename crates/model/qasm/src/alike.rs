//! Compares the declarations of two files, whose gates may be defined in different orders.

use std::collections::{BTreeMap, BTreeSet};

use crate::keywords::TYPES;
use crate::lexer::{Cursor, Token};
use crate::words::is_among;

/// A declaration, and the gates that it calls which are defined before it.
type Placed<'a> = (&'a str, Vec<&'a str>);

/// Whether the two differ at most in an order of gates that changes the meaning of no name.
pub(crate) fn declare_alike(ours: &[String], theirs: &[String]) -> bool {
    ours == theirs || unordered(ours).is_some_and(|it| Some(it) == unordered(theirs))
}

pub(crate) fn after_annotations(declaration: &str) -> Cursor<'_> {
    let mut cursor = Cursor::new(declaration);
    while cursor.peek() == Token::At {
        cursor.take_line();
    }
    cursor
}

/// The name of the gate that `declaration` defines, if it is of a gate.
pub(crate) fn defined_gate(declaration: &str) -> Option<&str> {
    let mut cursor = after_annotations(declaration);
    matches!(cursor.take(), "gate" | "opaque").then(|| cursor.take())
}

/// Whether `text` declares bits, a constant or a variable, which a program with no `output` returns.
pub(crate) fn declares_a_value(text: &str) -> bool {
    let word = after_annotations(text).text();
    word == "const" || is_among(TYPES, word)
}

/// The name of the bits that `text`, which is OpenQASM 3, declares.
pub(crate) fn declared_bits(text: &str) -> Option<&str> {
    let mut cursor = text
        .starts_with(['b', '@'])
        .then(|| after_annotations(text))?;
    cursor.accept_word("bit").then_some(())?;
    cursor.plain_index();
    Some(cursor.text())
}

/// The name of the constant that `text` declares, if it is of a constant.
pub(crate) fn declared_constant(text: &str) -> Option<&str> {
    let mut cursor = text
        .starts_with(['c', '@'])
        .then(|| after_annotations(text))?;
    cursor.accept_word("const").then_some(())?;
    let mut name = None;
    while !matches!(cursor.peek(), Token::Assign | Token::End) {
        name = Some(cursor.take());
    }
    name
}

/// One use of a name.
pub(crate) struct Name<'a> {
    pub text: &'a str,
    /// Whether it stands where a gate is called: first in a statement, or after a modifier. Any other is a value
    /// or a qubit, whatever gates there are.
    pub is_called: bool,
}

/// The names in a `declaration`, but for those of a gate's own parameters and qubits.
pub(crate) fn outer_names(declaration: &str) -> impl Iterator<Item = Name<'_>> {
    let (mut cursor, mut before) = (after_annotations(declaration), Token::Semicolon);
    let mut own = BTreeSet::new();
    if defined_gate(declaration).is_some() {
        let _keyword_and_name = [cursor.take(), cursor.take()];
        while !matches!(cursor.peek(), Token::OpenCurly | Token::End) {
            own.insert(cursor.take());
        }
    }
    std::iter::from_fn(move || {
        while cursor.peek() != Token::End {
            let token = cursor.peek();
            let (text, before) = (cursor.take(), std::mem::replace(&mut before, token));
            let is_called = matches!(before, Token::OpenCurly | Token::Semicolon | Token::At);
            if token == Token::Name && (is_called || !own.contains(text)) {
                return Some(Name { text, is_called });
            }
        }
        None
    })
}

/// The gates by name, and the other declarations in order. `None` if two gates have one name.
fn unordered(declarations: &[String]) -> Option<(BTreeMap<&str, Placed<'_>>, Vec<Placed<'_>>)> {
    let (mut gates, mut others) = (BTreeMap::new(), Vec::new());
    for text in declarations {
        let called = outer_names(text)
            .filter(|it| it.is_called)
            .map(|it| it.text);
        let earlier = called.filter(|name| gates.contains_key(name));
        let placed = (text.as_str(), earlier.collect());
        match defined_gate(text) {
            Some(name) if gates.contains_key(name) => return None,
            Some(name) => drop(gates.insert(name, placed)),
            None => others.push(placed),
        }
    }
    Some((gates, others))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_counts_where_it_changes_a_meaning() {
        let swap_alike =
            |a: &str, b: &str| declare_alike(&[a.into(), b.into()], &[b.into(), a.into()]);
        assert!(swap_alike("gate a q { h q; }", "gate b q { x q; }"));
        assert!(!swap_alike("gate a q { h q; }", "gate h q { x q; }"));
        assert!(!swap_alike("gate a q { h q; }", "gate a q { x q; }"));
        for (text, calls_it) in [
            ("gate a(h) q { pow(h) @ x q; }", false),
            ("gate a h,q { cx h,q; }", false),
            ("gate a q { rx(h) q; }", false),
            ("gate a(h) q { x q; pow(h)@h q; }", true),
            ("gate a q {x q;h q;}", true),
        ] {
            assert_eq!(swap_alike(text, "gate h q { y q; }"), !calls_it, "{text}");
        }
        assert!(!swap_alike("input float a;", "input float b;"));
        assert!(!swap_alike(
            "@gate.a\ninput float a;",
            "@gate.b\ninput float b;"
        ));
        assert!(!declare_alike(
            &["gate a q { h q; }".into()],
            &["gate a q { x q; }".into()]
        ));
    }
}
