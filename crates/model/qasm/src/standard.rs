//! The gates that a file may use without defining them.

use std::sync::LazyLock;

use crate::definition::{Body, Definition, Origin};
use crate::error::Result;
use crate::expression::NO_NAMES;
use crate::lexer::{Cursor, Token};
use crate::scope::Scope;

/// The standard gates. Each has its own `standard` position.
pub(crate) static STANDARD: LazyLock<Scope<'static>> =
    LazyLock::new(|| read(include_str!("standard.inc")).expect("the standard gates are valid"));

/// `ecr` with the same phase and no `gphase`, which Cirq and OpenQASM 2 lack. Lowering has the other
/// definition, on which proofs depend.
pub(crate) static WRITTEN_ECR: LazyLock<Definition> = LazyLock::new(|| {
    let mut cursor = Cursor::new("gate ecr c,q { rz(pi/2) c; sx q; cx c,q; x c; }");
    let read = Scope::inside(&STANDARD).definition(&mut cursor, NO_NAMES);
    let standard = STANDARD.get("ecr").expect("it is standard");
    read.expect("it is valid").1.with_origin(standard.origin)
});

fn read(source: &'static str) -> Result<Scope<'static>> {
    let mut scope = Scope::default();
    for (name, angles, body) in [
        ("barrier", 0, Body::Barrier),
        ("gphase", 1, Body::GlobalPhase),
    ] {
        let origin = Origin::Standard(scope.len());
        scope.insert(
            name,
            Definition::new(name, angles, 0, body).with_origin(origin),
        );
    }
    let mut cursor = Cursor::new(source);
    while cursor.peek() != Token::End {
        let (name, definition) = scope.definition(&mut cursor, NO_NAMES)?;
        scope.insert(name, definition.with_origin(Origin::Standard(scope.len())));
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
