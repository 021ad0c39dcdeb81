//! A checked set of rules over a gate set.

use std::fmt;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use regraft_circuit::GateSet;

use crate::header::Header;
use crate::text::{self, MAGIC, VERSION};
use crate::{Definition, Rule, RuleIx};

/// The most rules in a library.
pub const MAX_RULES: usize = 1 << 20;

/// The most bytes in a library's file.
pub const MAX_TEXT_BYTES: usize = 256 << 20;

/// The name of the library that is used unless another is asked for.
const DEFAULT_NAME: &str = "h-x-rz-cx";

static BUILTINS: [(&str, LazyLock<Arc<Library>>); 1] =
    [(DEFAULT_NAME, LazyLock::new(|| builtin(include_str!("../libraries/h-x-rz-cx.rules"))))];

fn builtin(text: &str) -> Arc<Library> {
    Arc::new(Library::parse(text).expect("built-in libraries are sound"))
}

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
    #[error("{0}")]
    Io(io::Error),
    /// One of the other errors, in a file.
    #[error("rule library {}: {cause}", path.display())]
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
    /// The built-in library for `h`, `x`, `rz` and `cx`.
    pub fn builtin() -> Arc<Library> {
        Arc::clone(&BUILTINS[0].1)
    }

    /// The names of the built-in libraries, the default first.
    pub fn builtin_names() -> impl Iterator<Item = &'static str> {
        BUILTINS.iter().map(|(name, _)| *name)
    }

    /// The built-in library with this name.
    pub fn named(name: &str) -> Option<Arc<Library>> {
        let (_, library) = BUILTINS.iter().find(|(known, _)| *known == name)?;
        Some(Arc::clone(library))
    }

    /// The library that a `--rules` argument stands for: the default if there is none, else the
    /// built-in library of that name, else the file at that path.
    pub fn resolve(argument: Option<&Path>) -> Result<Arc<Library>, LibraryError> {
        let Some(path) = argument else { return Ok(Self::builtin()) };
        if let Some(library) = path.to_str().and_then(Self::named) {
            return Ok(library);
        }
        let library = read_text(path).and_then(|text| Self::parse(&text));
        let in_file = |cause| LibraryError::InFile { path: path.into(), cause: Box::new(cause) };
        library.map(Arc::new).map_err(in_file)
    }

    /// Reads a library and proves each of its rules and definitions, for all angles.
    pub fn parse(text: &str) -> Result<Library, LibraryError> {
        let (header, rules) = text::parse(text)?;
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
            rules.iter().try_for_each(|rule| writeln!(f, "{}", rule.display(&gate_set)))
        })
        .to_string();
        let mut id = LibraryId([0; 16]);
        blake3::Hasher::new().update(text.as_bytes()).finalize_xof().fill(&mut id.0);
        Ok(Library { header, gate_set, rules, text, id })
    }

    /// The canonical text, which [`Library::parse`] reads back to the same library.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// What identifies this library in proofs and stores.
    pub fn id(&self) -> LibraryId {
        self.id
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

/// The text of a file of at most [`MAX_TEXT_BYTES`].
pub fn read_text(path: &Path) -> Result<String, LibraryError> {
    let mut bytes = Vec::new();
    let read = |file: File| file.take(MAX_TEXT_BYTES as u64 + 1).read_to_end(&mut bytes);
    if File::open(path).and_then(read).map_err(LibraryError::Io)? > MAX_TEXT_BYTES {
        let limit = MAX_TEXT_BYTES >> 20;
        return Err(LibraryError::Invalid(format!("it is larger than the limit of {limit} MiB")));
    }
    String::from_utf8(bytes).map_err(|error| LibraryError::Invalid(format!("not text: {error}")))
}
