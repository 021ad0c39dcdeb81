//! The gates that a file may use without defining them.

use std::sync::LazyLock;

use super::definition::{Body, Definition};
use super::lexer::{Cursor, Token};
use super::scope::Scope;
use super::{Result, Version};

/// The standard gates. Each has its own `standard` position.
pub(super) static STANDARD: LazyLock<Scope<'static>> =
    LazyLock::new(|| read(include_str!("standard.inc")).expect("the standard gates are valid"));

fn read(source: &'static str) -> Result<Scope<'static>> {
    let mut scope = Scope::default();
    scope.insert("barrier", Definition::new("barrier", 0, 0, Body::Barrier));
    scope.insert("gphase", Definition::new("gphase", 1, 0, Body::GlobalPhase));
    let mut cursor = Cursor::new(source);
    while cursor.peek() != Token::End {
        let (name, definition) = scope.definition(&mut cursor)?;
        scope.insert(
            name,
            Definition {
                standard: Some(scope.len()),
                ..definition
            },
        );
    }
    scope.retain(|name| !name.starts_with('_'));
    Ok(scope)
}

/// The numbers of angles and of qubits that the standard gate `name` takes.
pub(crate) fn standard_signature(name: &str) -> Option<(usize, usize)> {
    STANDARD
        .get(name)
        .map(|gate| (gate.parameters, gate.qubits))
}

/// The file that every output includes.
pub(super) fn include_file(version: Version) -> &'static str {
    match version {
        Version::Two => "qelib1.inc",
        Version::Three => "stdgates.inc",
    }
}

/// Whether every reader knows the gate `name` once it has read [`include_file`].
pub(super) fn is_included(name: &str, version: Version) -> bool {
    const BOTH: &str = "U CX u1 u2 u3 id x y z h s sdg t tdg rx ry rz cx cy cz ch crz ccx";
    let more = match version {
        Version::Two => "cu1 cu3",
        Version::Three => "p phase sx cp cphase crx cry cu swap cswap",
    };
    BOTH.split(' ')
        .chain(more.split(' '))
        .any(|included| included == name)
}
