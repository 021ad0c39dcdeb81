//! The two ways in which [the second era](crate::Era::Second) took unequal files for equal ones. Its proofs hold, so
//! only the texts show these.

use regraft_circuit::SlicedCircuit;

use crate::basis::Basis;
use crate::dialect::{Dialect, QIBO_SIGNATURE};
use crate::era::Era;
use crate::error::Result;
use crate::expression::read_angle;
use crate::keywords::TYPES;
use crate::lexer::{Cursor, Token};
use crate::read::slices::{SlicedFile, read_sliced_as_in};
use crate::version::Version;
use crate::words::is_among;

/// Why a result of 0.3.0 or earlier is wrong, though its proof holds.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EarlyFault {
    /// See [`QIBO_SIGNATURE`].
    #[error(
        "the input is from Qibo, and the output has taken its `cu3` for Qiskit's; optimise it again"
    )]
    LoweredCu3,
    /// The first name that is out of place.
    #[error(
        "the output declares `{0}` in another place than the input, so Microsoft's QDK returns its \
         values in another order; optimise it again"
    )]
    MovedValue(String),
}

/// What is wrong with a `result` that the first two eras hold equal to its `input`.
pub fn early_fault(input: &[u8], result: &[u8]) -> Result<Option<EarlyFault>> {
    let read = |text: &[u8]| {
        read_sliced_as_in(
            text,
            &Basis::nam(),
            SlicedCircuit::MAX_LISTED_GATES,
            Era::Third,
        )
    };
    // The first era read a few files that are refused today.
    let Ok(given) = read(input) else {
        return Ok(None);
    };
    if given.program.frame.manner.dialect == Dialect::Qibo {
        let result = result.strip_prefix("\u{feff}".as_bytes()).unwrap_or(result);
        let result = read(&[QIBO_SIGNATURE.as_bytes(), b"\n", result].concat())?;
        let has_lost_one = disputed_calls(&given) != disputed_calls(&result);
        return Ok(has_lost_one.then_some(EarlyFault::LoweredCu3));
    }
    if given.program.frame.version == Version::Two {
        return Ok(None);
    }
    let [input, result] = [input, result].map(String::from_utf8_lossy);
    let (ours, theirs) = (returned_values(&input), returned_values(&result));
    let moved = ours.iter().zip(&theirs).find(|(a, b)| a != b);
    Ok(moved.map(|it| EarlyFault::MovedValue(it.0.to_string())))
}

/// The calls of `cu3` in a `file` from Qibo that are not Qiskit's too.
fn disputed_calls(file: &SlicedFile) -> Vec<String> {
    let is_disputed = |arguments: &str| match Vec::from_iter(arguments.split(','))[..] {
        [_, last, first] => {
            !read_angle(&format!("(({last})+({first}))/2")).is_ok_and(|it| it.is_zero())
        }
        _ => true,
    };
    let mut calls = file.program.kept_statements();
    calls.retain(|call| {
        let arguments = call.strip_prefix("cu3(").and_then(|it| it.rsplit_once(')'));
        arguments.is_some_and(|it| is_disputed(it.0))
    });
    calls
}

/// The names of the values that a program in OpenQASM 3 returns, in their order: its `output`s, or else all that it
/// declares at the top.
fn returned_values(text: &str) -> Vec<&str> {
    let mut cursor = Cursor::new(text.trim_start_matches('\u{feff}'));
    let (mut outputs, mut all) = (Vec::new(), Vec::new());
    while cursor.peek() != Token::End {
        let word = cursor.text();
        if cursor.peek() == Token::At || matches!(word, "pragma" | "#pragma" | "#") {
            cursor.take_line();
            continue;
        }
        let name = take_statement(&mut cursor);
        match word {
            "qubit" | "qreg" => {}
            "output" => outputs.extend(name),
            _ if word == "const" || is_among(TYPES, word) => all.extend(name),
            _ => {}
        }
    }
    if outputs.is_empty() { all } else { outputs }
}

/// Takes all up to the end of a statement or a block. Returns its last name that is outside brackets and before any `=`.
fn take_statement<'a>(cursor: &mut Cursor<'a>) -> Option<&'a str> {
    let (mut depth, mut name, mut has_a_value) = (0, None, false);
    loop {
        let (token, text) = (cursor.peek(), cursor.take());
        match token {
            Token::OpenRound | Token::OpenSquare | Token::OpenCurly => depth += 1,
            Token::CloseRound | Token::CloseSquare | Token::CloseCurly => depth -= 1,
            Token::Assign => has_a_value = true,
            Token::Name if depth == 0 && !has_a_value => name = Some(text),
            _ => {}
        }
        if token == Token::End
            || depth <= 0 && matches!(token, Token::Semicolon | Token::CloseCurly)
        {
            return name;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fault(input: &str, result: &str) -> Option<EarlyFault> {
        early_fault(input.as_bytes(), result.as_bytes()).unwrap()
    }

    #[test]
    fn only_a_cu3_with_a_phase_on_its_control_must_stay() {
        let file = |call: &str| {
            format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; {call} q[0],q[1];")
        };
        let qibos = |call| format!("{QIBO_SIGNATURE}\n{}", file(call));
        for (call, result, is_wrong) in [
            ("cu3(1,0.3,0.4)", "cx", true),
            ("cu3(1,pi,pi)", "cx", true),
            ("cu3(1,0.3,0.4)", "cu3(1,0.3,0.4)", false),
            ("cu3(1,0.3,-0.3)", "cx", false),
            ("cu3(1,pi,3*pi)", "cx", false),
        ] {
            assert_eq!(
                fault(&qibos(call), &file(result)).is_some(),
                is_wrong,
                "{call}"
            );
            assert_eq!(fault(&file(call), &file(result)), None);
        }
    }

    #[test]
    fn only_values_that_are_returned_must_keep_their_order() {
        let file = |body: &str| format!("OPENQASM 3.0; include \"stdgates.inc\"; {body}");
        for (input, result, moved) in [
            (
                "bool a; bit[2] b; qubit q;",
                "bit[2] b; qubit q; bool a;",
                Some("a"),
            ),
            (
                "bit b; const int k = 1; qubit q;",
                "const int k = 1; bit b; qubit q;",
                Some("b"),
            ),
            (
                "qubit q; creg b[2]; bool a;",
                "bit[2] b; qubit q; bool a;",
                None,
            ),
            (
                "bool a; output bit b; qubit q;",
                "output bit b; qubit q; bool a;",
                None,
            ),
            (
                "bit b; input float t; qubit q;",
                "input float t; bit b; qubit q;",
                None,
            ),
            (
                "def f() { int n; }\npragma a;b\nbit b; qubit q;",
                "bit b; qubit q; def f() { int n; }",
                None,
            ),
        ] {
            let moved = moved.map(|it| EarlyFault::MovedValue(it.into()));
            assert_eq!(fault(&file(input), &file(result)), moved, "{input}");
        }
    }
}
