//! OpenQASM in and out.

/// A version of OpenQASM.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Version {
    /// OpenQASM 2.0.
    #[default]
    Two,
    /// The flat part of OpenQASM 3.
    Three,
}

pub(crate) fn is_identifier(text: &str) -> bool {
    text.chars().all(char::is_alphanumeric)
}
