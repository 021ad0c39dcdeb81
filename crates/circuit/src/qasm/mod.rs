//! OpenQASM in and out.
//!
//! `reader` walks the statements. Gate calls go through `lower`, which expands `definition`s until
//! only library gates are left; whatever cannot be expanded is a `statement` that `fences` keeps as
//! text in the `frame`. Loops and classical code are copied `verbatim`, and kept likewise. `writer` puts
//! frame and circuit together again, in the input's `dialect`, and joins what reading has `split`.
//! The `namespace` says what a name stands
//! for, and `clashes` whether a result can keep it. `integers` finds the calls whose arguments must keep
//! their types. `relocate` moves kept statements onto other qubits, and `audit` confirms that it has.

mod alike;
mod audit;
mod clashes;
mod declarations;
mod definition;
mod dialect;
mod effects;
mod equivalence;
mod expression;
mod fences;
mod formals;
mod frame;
mod integers;
mod kept_calls;
mod lexer;
pub mod limits;
mod lower;
mod modifier;
mod namespace;
mod needed;
mod outline;
mod pairs;
mod reader;
mod registers;
mod relocate;
mod routes;
mod scope;
mod spelling;
mod split;
mod standard;
mod statement;
mod subscript;
mod verbatim;
mod vocabulary;
mod writer;

pub use audit::{Audit, Misplaced};
pub use effects::{Effect, Effects};
pub use frame::{Frame, Program, WrittenCounts};
pub(crate) use lexer::is_identifier;
pub use outline::WrittenDirections;
pub use reader::{
    NativeCalls, read_as_written, read_input, read_input_within, read_qasm, read_qasm_as_in,
    read_qasm_with_phase, read_with_vocabulary, written_extent,
};
pub use relocate::{Immovable, Movable, Relocation};
pub(crate) use routes::Routes;
pub(crate) use standard::standard_signature;
pub use vocabulary::Vocabulary;
pub use writer::write_qasm;

/// A version of OpenQASM.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Version {
    /// OpenQASM 2.0.
    #[default]
    Two,
    /// OpenQASM 3.
    Three,
}

/// Which releases a file is lowered like, oldest first. Each gives the file's meaning, but in other gates
/// and fences for a few files, and a proof starts from those of the release that made it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Era {
    /// Up to `e74ece1`. As in the next, and:
    ///
    /// - A call of a gate with the name of some bits is a fence.
    /// - A gate such as `h_custom` is the file's own, and only a kept gate takes a name from another.
    /// - A standard gate is that on whatever pairs the file defines it.
    /// - A file whose names Braket resolves in its own way is a standard one.
    First,
    /// Up to `a729cc34`. Quantinuum's `cp` and its like are lowered, and a file with no version line is
    /// OpenQASM 2 if it can be, whatever it includes. A file is still read so if it cannot be routed with
    /// those calls as they are.
    Second,
    /// This release.
    #[default]
    Current,
}

/// Why a file cannot be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct QasmError {
    /// The line at fault, from 1.
    pub line: usize,
    /// What is wrong there.
    pub cause: String,
}

impl QasmError {
    /// An error just after the text `before`.
    #[cold]
    fn after(before: &[u8], cause: impl ToString) -> QasmError {
        let ends_a_line = |&(at, &byte): &(usize, &u8)| {
            byte == b'\n' || byte == b'\r' && before.get(at + 1) != Some(&b'\n')
        };
        let line = 1 + before.iter().enumerate().filter(ends_a_line).count();
        QasmError {
            line,
            cause: cause.to_string(),
        }
    }
}

type Result<T, E = QasmError> = std::result::Result<T, E>;

/// Whether `word` is one of the `words`, which have spaces between them.
fn is_among(words: &str, word: &str) -> bool {
    words.split_ascii_whitespace().any(|listed| listed == word)
}

/// The names and numbers in `text`.
fn words(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.filter(|word| !word.is_empty())
}

/// As much of a `statement` as an error shows.
fn beginning(statement: &str) -> String {
    const SHOWN_CHARACTERS: usize = 60;
    let line = statement.lines().next().unwrap_or_default();
    line.chars().take(SHOWN_CHARACTERS).collect()
}

/// The items, with commas between them.
fn comma_list<T: std::fmt::Display>(items: impl IntoIterator<Item = T>) -> String {
    items
        .into_iter()
        .map(|item| item.to_string())
        .collect::<Vec<_>>()
        .join(",")
}
