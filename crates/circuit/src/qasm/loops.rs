//! The values that the variables of `for` loops take, where the file says them.

use super::expression::{Names, whole_number};
use super::lexer::{Cursor, Token};

/// The most values of one loop that are followed.
const MAX_VALUES: i64 = 1 << 16;

/// The values of the range or set at `cursor`, if they are few whole numbers.
pub(super) fn values(mut cursor: Cursor, names: Names) -> Option<Vec<i64>> {
    if cursor.accept(Token::OpenCurly) {
        let values = cursor.list(|cursor| whole_number(cursor, names)).ok()?;
        return cursor.accept(Token::CloseCurly).then_some(values);
    }
    let mut parts = Vec::new();
    let mut more = cursor.accept(Token::OpenSquare);
    while more {
        parts.push(
            i32::try_from(whole_number(&mut cursor, names).ok()?)
                .ok()?
                .into(),
        );
        more = cursor.accept(Token::Colon);
    }
    let (first, step, last): (i64, i64, i64) = match parts[..] {
        [first, last] => (first, 1, last),
        [first, step, last] if step != 0 => (first, step, last),
        _ => return None,
    };
    let turns = ((last - first) * step.signum()).div_euclid(step.abs()) + 1;
    (cursor.accept(Token::CloseSquare) && turns <= MAX_VALUES)
        .then(|| (0..turns).map(|turn| first + turn * step).collect())
}

/// The loops around a statement whose values are known, each with its variable.
#[derive(Default)]
pub(super) struct Loops<'a>(pub Vec<(&'a str, Vec<i64>)>);

impl Loops<'_> {
    /// How many ways there are to give each variable a value.
    pub fn turns(&self) -> usize {
        (self.0.iter()).fold(1, |turns, (_, values)| turns.saturating_mul(values.len()))
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.iter().any(|(own, _)| *own == name)
    }

    /// The value of `name` in one of those ways.
    pub fn value(&self, name: &str, mut turn: usize) -> Option<i64> {
        for (own, values) in self.0.iter().rev() {
            if *own == name {
                return Some(values[turn % values.len()]);
            }
            turn /= values.len();
        }
        None
    }
}
