//! What Braket does with integers in the kept text of a whole file.

use rustc_hash::FxHashMap;

use super::typing::{Type, Typing};
use super::{Finding, OwnGates, Suspects};
use crate::alike::{after_annotations, defined_gate};
use crate::dialect::Dialect;
use crate::frame::Frame;
use crate::lexer::{Cursor, Token};
use crate::words::{is_among, words};

/// Whether two files whose texts are equal for real numbers also do the same to integers in Braket.
pub(crate) fn compute_alike(frames: [&Frame; 2]) -> bool {
    if frames.iter().any(|it| it.manner.dialect != Dialect::Braket) {
        return true;
    }
    let mut numbers = Default::default();
    let [ours, theirs] = frames.map(|frame| {
        let (mut gates, types) = (own_gates(frame), declared_types(frame));
        let types = |name: &str| types.get(name).copied();
        std::mem::swap(&mut gates.numbers, &mut numbers);
        let statements = frame.texts.statements.iter();
        let findings = statements.map(|text| gates.findings(text, Suspects::All, &types));
        let findings = Vec::from_iter(findings);
        numbers = gates.numbers;
        findings
    });
    ours == theirs && (ours.iter().flatten()).all(|(_, it)| *it != Finding::Unknown)
}

fn own_gates(frame: &Frame) -> OwnGates<'_> {
    let mut gates = OwnGates::default();
    for (text, position) in frame.texts.declarations.iter().zip(0..) {
        if defined_gate(text).is_some() && !frame.manner.unwritten.contains(&position) {
            let mut cursor = after_annotations(text);
            cursor.take();
            let is_made_up = |word: &str| word.starts_with("qubit_") && word.ends_with("_0");
            gates.define(cursor, !words(text).any(is_made_up));
        }
    }
    gates
}

/// The type of each name that is declared in any scope. It is a float only if it is one in all.
fn declared_types(frame: &Frame) -> FxHashMap<&str, Type> {
    let registers = frame.registers.iter();
    let mut types = FxHashMap::from_iter(registers.map(|it| (&*it.name, Type::integer(None))));
    let declarations = frame.texts.declarations.iter();
    let texts = declarations.filter(|text| defined_gate(text).is_none());
    for text in texts.chain(&frame.texts.statements) {
        let mut cursor = Cursor::new(text);
        while cursor.peek() != Token::End {
            if let Some((name, new)) = declaration(&mut cursor, &types) {
                let known = types.entry(name).or_insert(new);
                if *known != new {
                    *known = Type::integer(None);
                }
            }
        }
    }
    types
}

/// Takes a token, or the type and the name that begin a declaration.
fn declaration<'a>(
    cursor: &mut Cursor<'a>,
    known: &FxHashMap<&str, Type>,
) -> Option<(&'a str, Type)> {
    let (is_constant, is_loop) = (cursor.accept_word("const"), cursor.accept_word("for"));
    let has_type = is_among("bit bool int uint float angle complex array", cursor.text());
    if !has_type && !is_loop {
        cursor.take();
        return None;
    }
    let (mut is_float, mut depth) = (false, 0);
    while has_type && cursor.peek() != Token::End {
        let (token, word) = (cursor.peek(), cursor.take());
        is_float |= is_among("float angle complex", word);
        depth += i64::from(token == Token::OpenSquare) - i64::from(token == Token::CloseSquare);
        if depth <= 0 && cursor.peek() != Token::OpenSquare {
            break;
        }
    }
    let name = (cursor.peek() == Token::Name).then(|| cursor.take())?;
    let types = |name: &str| known.get(name).copied();
    let (mut ahead, mut typing) = (cursor.clone(), Typing::new(&types));
    ahead.take();
    let found = if is_loop && ahead.peek() != Token::Name {
        // Braket does not convert a loop's values to the type of its variable.
        is_float &= ahead.peek() == Token::OpenCurly;
        while is_float && (ahead.accept(Token::OpenCurly) || ahead.accept(Token::Comma)) {
            is_float = typing.expression(&mut ahead) == Type::Float;
        }
        None
    } else {
        (is_constant.then(|| typing.expression(&mut ahead))).and_then(Type::value)
    };
    match is_float {
        true => Some((name, Type::Float)),
        false => Some((name, Type::integer(found))),
    }
}
