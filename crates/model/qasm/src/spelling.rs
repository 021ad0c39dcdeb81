//! Arguments inside a definition as its file wrote them, whatever its parameters are called.

use regraft_circuit::real::Real;
use rustc_hash::FxHashMap;

use crate::lexer::{Cursor, Token};
use crate::version::Version;

/// The position of each parameter, or of each qubit, of a definition.
pub(crate) type Positions<'a> = FxHashMap<&'a str, u32>;

/// The value that a name has, if it is the variable of a loop.
type Turn<'t> = &'t dyn Fn(&str) -> Option<i64>;

#[derive(Debug, Clone)]
enum Word {
    Parameter(u32),
    Other(Box<str>),
}

/// The tokens of some arguments.
#[derive(Debug, Clone, Default)]
pub(crate) struct Spelling(Vec<Word>);

impl Spelling {
    /// All from `cursor` on.
    fn of(mut cursor: Cursor, parameters: &Positions, turn: Turn) -> Self {
        let word = |text: &str| match (turn(text), parameters.get(text)) {
            (Some(value), _) => Word::Other(format!("({value})").into()),
            (None, Some(&position)) => Word::Parameter(position),
            (None, None) => Word::Other(text.into()),
        };
        let texts = std::iter::from_fn(|| (cursor.peek() != Token::End).then(|| cursor.take()));
        Self(texts.map(word).collect())
    }

    /// The arguments in the `head` of a call, with their brackets.
    pub fn of_call(head: &str, parameters: &Positions, turn: Turn) -> Self {
        let mut cursor = Cursor::new(head);
        let mut at_name = cursor.clone();
        while cursor.peek() != Token::End {
            if cursor.take() == "@" {
                at_name = cursor.clone();
            }
        }
        at_name.take();
        Self::of(at_name, parameters, turn)
    }

    pub fn has_parameter(&self) -> bool {
        self.0.iter().any(|it| matches!(it, Word::Parameter(_)))
    }

    /// The text in a definition that has these `parameters`.
    pub fn text(&self, parameters: &[Real]) -> String {
        let mut text = String::new();
        for word in &self.0 {
            match word {
                Word::Parameter(position) => {
                    text += &Version::Three
                        .text(&parameters[*position as usize])
                        .to_string();
                }
                // `++` is a token of its own.
                Word::Other(plus) if &**plus == "+" && text.ends_with('+') => text += " +",
                Word::Other(other) => text += other,
            }
        }
        text
    }
}
