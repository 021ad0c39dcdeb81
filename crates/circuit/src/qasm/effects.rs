//! Which of a file's kept statements measure or reset their qubits.

use rustc_hash::{FxHashMap, FxHashSet};

use super::fences::statement_number;
use super::frame::Frame;
use super::words;
use crate::{Kind, Op};

/// A kept statement, and what it may do to its qubits. That goes by the words in its text, so a
/// condition or a loop that holds a measurement counts as one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Effect {
    /// The statement's number in its frame.
    pub statement: usize,
    /// Whether it has the word `measure`.
    pub measures: bool,
    /// Whether it has the word `reset`.
    pub resets: bool,
    /// Whether it has a block or calls a subroutine, and so may treat each of its qubits in another way.
    pub is_compound: bool,
}

/// The [`Effect`] of each statement of a frame.
#[derive(Debug, Clone)]
pub struct Effects(Vec<Effect>);

impl Effects {
    /// Those of `frame`.
    pub fn of(frame: &Frame) -> Self {
        Self::by_words(frame, |it| it == "measure", |it| it == "reset", |_| false)
    }

    /// The same, but a statement also has the effects of the subroutines that it names.
    pub(crate) fn with_subroutines(frame: &Frame) -> Self {
        let [measuring, resetting] = ["measure", "reset"].map(|it| names_for(frame, it));
        let names = FxHashSet::from_iter(subroutines(frame).map(|it| it.0));
        Self::by_words(
            frame,
            |it| measuring.contains(it),
            |it| resetting.contains(it),
            |it| names.contains(it),
        )
    }

    fn by_words(
        frame: &Frame,
        measures: impl Fn(&str) -> bool,
        resets: impl Fn(&str) -> bool,
        is_subroutine: impl Fn(&str) -> bool,
    ) -> Self {
        let effect = |(statement, text): (usize, &String)| Effect {
            statement,
            measures: words(text).any(&measures),
            resets: words(text).any(&resets),
            is_compound: text.contains('{') || words(text).any(&is_subroutine),
        };
        let statements = frame.texts.statements.iter().enumerate();
        Self(statements.map(effect).collect())
    }

    /// The number of distinct statements.
    pub fn statements(&self) -> usize {
        self.0.len()
    }

    /// Whether any statement measures.
    pub fn has_measurements(&self) -> bool {
        self.0.iter().any(|it| it.measures)
    }

    /// That of the statement which is written at `op`. Of a fence's gates, only one has a statement.
    #[inline]
    pub fn at(&self, op: &Op) -> Option<Effect> {
        let number = (op.kind == Kind::FENCE).then(|| statement_number(op))??;
        self.0.get(number).copied()
    }
}

/// `verb`, and the subroutines that lead to it.
fn names_for<'a>(frame: &'a Frame, verb: &'a str) -> FxHashSet<&'a str> {
    let mut users = FxHashMap::<&str, Vec<&str>>::default();
    for (name, body) in subroutines(frame) {
        body.for_each(|word| users.entry(word).or_default().push(name));
    }
    let (mut names, mut due) = (FxHashSet::default(), vec![verb]);
    while let Some(name) = due.pop() {
        names.insert(name);
        due.extend(users.remove(name).into_iter().flatten());
    }
    names
}

/// The name of each subroutine, and the words after it.
fn subroutines(frame: &Frame) -> impl Iterator<Item = (&str, impl Iterator<Item = &str>)> {
    let texts = &frame.texts;
    (texts.declarations.iter().chain(&texts.statements)).filter_map(|text| {
        let mut rest = words(text).skip_while(|&word| word != "def").skip(1);
        Some((rest.next()?, rest))
    })
}
