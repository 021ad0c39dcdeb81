//! Why a file cannot be read, and where.

use regraft_circuit::FileBytes;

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
    pub(crate) fn after(before: &[u8], cause: impl ToString) -> QasmError {
        let ends_a_line = |&(at, &byte): &(usize, &u8)| {
            byte == b'\n' || byte == b'\r' && before.get(at + 1) != Some(&b'\n')
        };
        let bytes = FileBytes::windows(before).flatten();
        let line = 1 + bytes.enumerate().filter(ends_a_line).count();
        QasmError {
            line,
            cause: cause.to_string(),
        }
    }
}

pub(crate) type Result<T, E = QasmError> = std::result::Result<T, E>;
