//! The values that the variables of `for` loops take, where the file says them.

use crate::qasm::expression::{Names, whole_number};
use crate::qasm::lexer::{Cursor, Token};

/// The whole numbers that one loop goes through.
pub(super) enum Values {
    Set(Vec<i32>),
    Range { first: i64, step: i64, turns: usize },
}

impl Values {
    /// Reads the range or set at `cursor`, if it has only small constants.
    pub fn read(mut cursor: Cursor, names: Names) -> Option<Values> {
        let (is_set, mut parts) = (cursor.accept(Token::OpenCurly), Vec::new());
        let (separator, end) = match is_set {
            true => (Token::Comma, Token::CloseCurly),
            false => (Token::Colon, Token::CloseSquare),
        };
        let mut more = is_set || cursor.accept(Token::OpenSquare);
        while more {
            parts.push(i32::try_from(whole_number(&mut cursor, names).ok()?).ok()?);
            more = cursor.accept(separator);
        }
        cursor.accept(end).then_some(())?;
        let [first, step, last] = match parts[..] {
            _ if is_set => return Some(Values::Set(parts)),
            [first, last] => [first, 1, last].map(i64::from),
            [first, step, last] if step != 0 => [first, step, last].map(i64::from),
            _ => return None,
        };
        let turns = ((last - first) * step.signum()).div_euclid(step.abs()) + 1;
        let turns = turns.max(0) as usize;
        Some(Values::Range { first, step, turns })
    }

    /// Whether all are within `range`.
    pub fn are_within(&self, range: std::ops::Range<i64>) -> bool {
        match self {
            Values::Set(values) => values.iter().all(|&value| range.contains(&value.into())),
            Values::Range { turns: 0, .. } => true,
            Values::Range { turns, .. } => [0, turns - 1]
                .iter()
                .all(|&it| range.contains(&self.at(it))),
        }
    }

    fn turns(&self) -> usize {
        match self {
            Values::Set(values) => values.len(),
            Values::Range { turns, .. } => *turns,
        }
    }

    fn at(&self, turn: usize) -> i64 {
        match self {
            Values::Set(values) => values[turn].into(),
            Values::Range { first, step, .. } => first + step * turn as i64,
        }
    }
}

/// The loops around a statement whose values are known, each with its variable.
#[derive(Default)]
pub(super) struct Loops<'a>(pub Vec<(&'a str, Values)>);

impl Loops<'_> {
    /// How many ways there are to give each variable a value.
    pub fn turns(&self) -> usize {
        (self.0.iter()).fold(1, |turns, (_, values)| turns.saturating_mul(values.turns()))
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.iter().any(|(own, _)| *own == name)
    }

    /// The value of `name` in one of those ways.
    pub fn value(&self, name: &str, mut turn: usize) -> Option<i64> {
        for (own, values) in self.0.iter().rev() {
            if *own == name {
                return Some(values.at(turn.checked_rem(values.turns())?));
            }
            turn = turn.checked_div(values.turns())?;
        }
        None
    }
}
