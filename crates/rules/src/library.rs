//! A checked set of rules over a gate set.

use std::fmt;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use regraft_circuit::GateSet;

use crate::header::Header;
use crate::text::{self, MAGIC, VERSION};
use crate::{Definition, Rule, RuleIx};

/// The most rules in a library.
pub const MAX_RULES: usize = 1 << 20;

/// Why a library was refused.
#[derive(Debug, thiserror::Error)]
pub enum LibraryError {
    /// A line is malformed, or states something false.
    #[error("line {line}: {cause}")]
    Line {
        /// Counted from one.
        line: usize,
        /// What is wrong there.
        cause: String,
    },
    /// The library as a whole is unusable.
    #[error("{0}")]
    Invalid(String),
    /// The file could not be read.
    #[error("cannot read the rules in {}: {cause}", path.display())]
    Unreadable {
        /// The file.
        path: PathBuf,
        /// Why not.
        cause: io::Error,
    },
    /// One of the other errors, in a file.
    #[error("{}: {cause}", path.display())]
    InFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        cause: Box<LibraryError>,
    },
}

/// The hash of a library's canonical text. Comments and spacing take no part in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LibraryId(pub [u8; 16]);

impl LibraryId {
    fn of(text: &blake3::Hasher) -> Self {
        let mut id = Self([0; 16]);
        text.finalize_xof().fill(&mut id.0);
        id
    }
}

impl fmt::Display for LibraryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// A gate set with its costs and definitions, and rules that were all proved true.
pub struct Library {
    pub(crate) header: Header,
    gate_set: GateSet,
    rules: Vec<Rule>,
    text: String,
    id: LibraryId,
}

impl Library {
    /// Reads a library and proves each of its rules and definitions, for all angles.
    pub fn parse(text: &str) -> Result<Library, LibraryError> {
        let (header, rules) = text::parse(text, None)?;
        Self::assemble(header, rules)
    }

    /// `rules` must have been admitted by `header`.
    pub(crate) fn assemble(header: Header, rules: Vec<Rule>) -> Result<Library, LibraryError> {
        if header.meanings.is_empty() {
            return Err(LibraryError::Invalid("the library declares no gate".into()));
        }
        let gate_set = header.gate_set().map_err(LibraryError::Invalid)?;
        let text = fmt::from_fn(|f| {
            writeln!(f, "{MAGIC} {VERSION}")?;
            header.write(&gate_set, f)?;
            rules
                .iter()
                .try_for_each(|rule| writeln!(f, "{}", rule.display(&gate_set)))
        })
        .to_string();
        let id = LibraryId::of(blake3::Hasher::new().update(text.as_bytes()));
        Ok(Library {
            header,
            gate_set,
            rules,
            text,
            id,
        })
    }

    /// The canonical text, which [`Library::parse`] reads back to the same library.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// What identifies this library in proofs and stores.
    pub fn id(&self) -> LibraryId {
        self.id
    }

    /// The library with this ID, if it is this one or became this one by rules being added at its
    /// end. Whatever an earlier edition proves, this one proves by the same steps.
    pub fn edition(self: &Arc<Self>, id: LibraryId) -> Option<Arc<Library>> {
        if id == self.id {
            return Some(Arc::clone(self));
        }
        let mut text = blake3::Hasher::new();
        let lines = self.text.split_inclusive('\n');
        let mut ids = lines.map(|line| LibraryId::of(text.update(line.as_bytes())));
        ids.find(|&other| other == id)?;
        let rules = self.rules.len().checked_sub(ids.count())?;
        let edition = Self::assemble(self.header.clone(), self.rules[..rules].to_vec());
        edition.ok().map(Arc::new)
    }

    /// The gates, their costs, and how other gates are lowered into them.
    pub fn gate_set(&self) -> &GateSet {
        &self.gate_set
    }

    /// The library's own definitions of gates outside its gate set.
    pub fn definitions(&self) -> &[Definition] {
        &self.header.definitions
    }

    /// The rules, by [`RuleIx`].
    pub fn rules(&self) -> &[Rule] {
        &self.rules
    }

    /// The rule at `index`, if one is listed there.
    pub fn rule(&self, index: RuleIx) -> Option<&Rule> {
        self.rules.get(index.0 as usize)
    }
}

impl fmt::Debug for Library {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Library({}, {} rules)", self.id, self.rules.len())
    }
}
