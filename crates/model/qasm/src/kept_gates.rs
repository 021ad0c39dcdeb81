//! The gates on three qubits that stay whole, as fences.
//!
//! A comment in the file lists them, so whoever reads a text reads it alike. An option is
//! [imposed](KeptGates::imposed_on) by adding that comment, and a result has it too.

use std::fmt;
use std::io::{self, Read};
use std::str::FromStr;

use regraft_circuit::FileBytes;

use crate::definition::Definition;
use crate::error::QasmError;
use crate::words::comma_list;

/// The standard gates that can be kept. Each is its own inverse. Their order is that of the stored bits.
const NAMES: [&str; 3] = ["ccx", "ccz", "cswap"];
/// What begins the comment.
pub(crate) const MARK: &str = "// regraft_keep_gates";
/// The comment is looked for within so many bytes of either end of a file.
const NEAR_BYTES: usize = 64 << 10;

/// A set of gates that are not lowered.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct KeptGates(u8);

/// A name of no gate that can be kept.
#[derive(Debug, thiserror::Error)]
#[error("`{0}` is no gate that can be kept: expected ccx, ccz or cswap")]
pub struct CannotBeKept(String);

impl KeptGates {
    /// Whether all gates are lowered.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Its one byte when it is stored.
    pub fn bits(self) -> u8 {
        self.0
    }

    /// Reads [`Self::bits`].
    pub fn from_bits(bits: u8) -> Option<Self> {
        (bits >> NAMES.len() == 0).then_some(Self(bits))
    }

    pub(crate) fn names(self) -> impl Iterator<Item = &'static str> {
        let all = NAMES.into_iter().enumerate();
        all.filter_map(move |(bit, name)| (self.0 >> bit & 1 == 1).then_some(name))
    }

    #[inline]
    pub(crate) fn has(self, gate: &Definition) -> bool {
        !self.is_empty() && gate.standard().is_some() && self.names().any(|it| it == gate.name)
    }

    /// Those that `text` lists, among the comments that it begins with or in its last line.
    pub fn marked_in(text: &[u8]) -> Result<Self, QasmError> {
        let is_a_line_end = |byte: &u8| matches!(byte, b'\n' | b'\r');
        let head = &text[..text.len().min(NEAR_BYTES)];
        let head = head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(head);
        let first = head.split(is_a_line_end).map(<[u8]>::trim_ascii);
        let is_before_all =
            |it: &&[u8]| it.is_empty() || it.starts_with(b"//") || it.starts_with(b"OPENQASM");
        let tail = text[text.len().saturating_sub(NEAR_BYTES)..].trim_ascii_end();
        let last = tail.rsplit(is_a_line_end).next().map(<[u8]>::trim_ascii);
        let mut all = Self::default();
        for line in first.take_while(is_before_all).chain(last) {
            if let Some(list) = line.strip_prefix(MARK.as_bytes()) {
                let before = &text[..line.as_ptr().addr() - text.as_ptr().addr()];
                let own = String::from_utf8_lossy(list).parse::<Self>();
                all.0 |= own.map_err(|cause| QasmError::after(before, cause))?.0;
            }
        }
        Ok(all)
    }

    /// The file `text` with a last line that keeps these gates too, unless it needs none. No line gets another number.
    pub fn imposed_on(self, text: &[u8]) -> io::Result<Option<FileBytes>> {
        let own = (!self.is_empty()).then(|| Self::marked_in(text).ok());
        // A wrong comment is left for the reader to refuse.
        let Some(own) = own.flatten().filter(|own| self.0 & !own.0 != 0) else {
            return Ok(None);
        };
        // A file that mixes line ends may be refused.
        let has = |byte| FileBytes::windows(text).any(|it| it.contains(&byte));
        let end = if has(b'\n') || !has(b'\r') {
            '\n'
        } else {
            '\r'
        };
        let line = format!("{end}{MARK} {}{end}", Self(self.0 | own.0));
        let bytes = (text.len() + line.len()) as u64;
        FileBytes::spooled(text.chain(line.as_bytes()), bytes).map(Some)
    }
}

impl FromStr for KeptGates {
    type Err = CannotBeKept;

    fn from_str(list: &str) -> Result<Self, CannotBeKept> {
        let mut names = list.split(',').map(str::trim);
        names.try_fold(Self::default(), |all, name| {
            let bit = NAMES.iter().position(|&it| it == name);
            Ok(Self(
                all.0 | 1 << bit.ok_or_else(|| CannotBeKept(name.into()))?,
            ))
        })
    }
}

impl fmt::Display for KeptGates {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&comma_list(self.names()))
    }
}
