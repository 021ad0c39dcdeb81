//! The values that the variables of `for` loops take, where the file says them.

use std::ops::Range;

use crate::expression::{Meaning, Names, whole_number};
use crate::lexer::{Cursor, Token};
use crate::namespace::Namespace;
use crate::pair_finder::PairFinder;

/// The most turns of a loop whose values depend on the loops around it, with theirs.
const MAX_LISTED_TURNS: usize = 1 << 20;

/// Whole numbers that the type at `cursor` holds without rounding or wrapping.
pub(crate) fn range_of_type(mut cursor: Cursor) -> Option<Range<i64>> {
    let kind = cursor.take();
    let bits = match cursor.peek() {
        Token::OpenSquare => cursor.plain_index()?.clamp(1, 32),
        _ => 32,
    };
    match kind {
        "int" => Some(-(1 << (bits - 1))..1 << (bits - 1)),
        "uint" => Some(0..1 << bits),
        // A variable with no type is an `int`.
        _ if cursor.text() == "in" => Some(i32::MIN.into()..i32::MAX.into()),
        _ => None,
    }
}

/// The whole numbers that one loop goes through.
pub(crate) enum Values {
    Set(Vec<i32>),
    Range {
        first: i64,
        step: i64,
        turns: usize,
    },
    /// Those that depend on the loops around it, each after the turn of those loops that it is in.
    ByTurn(Vec<(usize, i64)>),
}

impl Values {
    /// Reads the range or set at `cursor`, if it has only small constants.
    pub fn read(cursor: &mut Cursor, names: Names) -> Option<Values> {
        cursor.divides_whole_numbers = true;
        let (is_set, mut parts) = (cursor.accept(Token::OpenCurly), Vec::new());
        let (separator, end) = match is_set {
            true => (Token::Comma, Token::CloseCurly),
            false => (Token::Colon, Token::CloseSquare),
        };
        let mut more = is_set || cursor.accept(Token::OpenSquare);
        while more {
            parts.push(i32::try_from(whole_number(cursor, names).ok()?).ok()?);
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
    pub fn are_within(&self, range: &Range<i64>) -> bool {
        match self {
            Values::Range { turns: 0, .. } => true,
            Values::Range { turns, .. } => [0, turns - 1]
                .iter()
                .all(|&it| range.contains(&self.at(it))),
            _ => (0..self.turns()).all(|it| range.contains(&self.at(it))),
        }
    }

    pub fn turns(&self) -> usize {
        match self {
            Values::Set(values) => values.len(),
            Values::Range { turns, .. } => *turns,
            Values::ByTurn(values) => values.len(),
        }
    }

    pub fn at(&self, turn: usize) -> i64 {
        match self {
            Values::Set(values) => values[turn].into(),
            Values::Range { first, step, .. } => first + step * turn as i64,
            Values::ByTurn(values) => values[turn].1,
        }
    }
}

/// The loops around a statement whose values are known, each with its variable.
#[derive(Default)]
pub(super) struct Loops<'a>(pub Vec<(&'a str, Values)>);

impl Loops<'_> {
    /// The values of an inner loop, whose range or set is at `cursor`, if they are known and within `range`.
    pub fn values_inside(
        &self,
        cursor: &Cursor,
        range: Range<i64>,
        namespace: &Namespace,
        pairs: &mut PairFinder,
    ) -> Option<Values> {
        if let Some(values) = Values::read(&mut cursor.clone(), &|name| namespace.meaning(name)) {
            return values.are_within(&range).then_some(values);
        }
        (!self.0.is_empty() && self.turns() <= MAX_LISTED_TURNS).then_some(())?;
        let mut listed = Vec::new();
        for turn in 0..self.turns() {
            let mut ahead = cursor.clone();
            let values = Values::read(&mut ahead, &|name| self.meaning(name, turn, namespace))?;
            let fits = values.are_within(&range)
                && listed.len() + values.turns() <= MAX_LISTED_TURNS
                && pairs.affords(ahead.start() - cursor.start() + values.turns());
            fits.then_some(())?;
            listed.extend((0..values.turns()).map(|own| (turn, values.at(own))));
        }
        Some(Values::ByTurn(listed))
    }

    /// How many ways there are to give each variable a value.
    pub fn turns(&self) -> usize {
        (self.0.iter()).fold(1, |turns, (_, values)| match values {
            Values::ByTurn(_) => values.turns(),
            _ => turns.saturating_mul(values.turns()),
        })
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.iter().any(|(own, _)| *own == name)
    }

    /// What `name` means in one of those ways.
    pub fn meaning(&self, name: &str, turn: usize, namespace: &Namespace) -> Meaning {
        match self.has(name) {
            true => {
                (self.value(name, turn)).map_or(Meaning::Other, |it| Meaning::Number(it.into()))
            }
            false => namespace.meaning(name),
        }
    }

    fn value(&self, name: &str, mut turn: usize) -> Option<i64> {
        for (own, values) in self.0.iter().rev() {
            if *own == name {
                return Some(values.at(turn.checked_rem(values.turns())?));
            }
            turn = match values {
                Values::ByTurn(listed) => listed.get(turn)?.0,
                _ => turn.checked_div(values.turns())?,
            };
        }
        None
    }
}
