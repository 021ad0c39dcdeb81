//! Where libraries and recipes come from: the program itself, or a file.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use crate::{Library, LibraryError, generate};

/// The most bytes in a file of rules.
pub const MAX_TEXT_BYTES: usize = 256 << 20;

/// A library that the program carries, and the recipe that made it.
struct Builtin {
    name: &'static str,
    recipe: &'static str,
    text: &'static str,
    loaded: OnceLock<Arc<Library>>,
    with_lemmas: OnceLock<Arc<Library>>,
}

macro_rules! builtin {
    ($name:literal) => {
        Builtin {
            name: $name,
            recipe: include_str!(concat!("../libraries/", $name, ".recipe")),
            text: include_str!(concat!("../libraries/", $name, ".rules")),
            loaded: OnceLock::new(),
            with_lemmas: OnceLock::new(),
        }
    };
}

/// The default comes first.
static BUILTINS: [Builtin; 3] = [
    builtin!("h-x-rz-cx"),
    builtin!("rz-sx-x-cz"),
    builtin!("rz-sx-x-ecr"),
];

impl Builtin {
    fn named(name: &Path) -> Option<&'static Self> {
        BUILTINS
            .iter()
            .find(|builtin| name.as_os_str() == builtin.name)
    }

    fn library(&self) -> Arc<Library> {
        let load = || Arc::new(Library::parse(self.text).expect("built-in libraries are sound"));
        Arc::clone(self.loaded.get_or_init(load))
    }

    fn library_with_lemmas(&self) -> Arc<Library> {
        let derive = || Arc::new(self.library().with_lemmas());
        Arc::clone(self.with_lemmas.get_or_init(derive))
    }
}

impl Library {
    /// The built-in library for `h`, `x`, `rz` and `cx`, [with lemmas](Library::with_lemmas).
    pub fn builtin() -> Arc<Library> {
        BUILTINS[0].library_with_lemmas()
    }

    /// The names of the built-in libraries, the default first.
    pub fn builtin_names() -> impl Iterator<Item = &'static str> {
        BUILTINS.iter().map(|builtin| builtin.name)
    }

    /// The built-in library with this name, as it is listed.
    pub fn named(name: &str) -> Option<Arc<Library>> {
        Builtin::named(name.as_ref()).map(Builtin::library)
    }

    /// The library that a `--rules` argument stands for: the default if there is none, else the
    /// built-in library of that name, else the file at that path. It has no lemmas.
    pub fn resolve(argument: Option<&Path>) -> Result<Arc<Library>, LibraryError> {
        let Some(path) = argument else {
            return Ok(BUILTINS[0].library());
        };
        match Builtin::named(path) {
            Some(builtin) => Ok(builtin.library()),
            None => from_file(path, Library::parse).map(|library| Arc::new(library).listed()),
        }
    }
}

/// Runs [`generate`] on a recipe that is found the way [`Library::resolve`] finds a library.
pub fn generate_from(argument: Option<&Path>) -> Result<Library, LibraryError> {
    let Some(path) = argument else {
        return generate(BUILTINS[0].recipe);
    };
    match Builtin::named(path) {
        Some(builtin) => generate(builtin.recipe),
        None => from_file(path, generate),
    }
}

/// What `read` makes of a file's text. Errors name the file.
pub fn from_file<T>(
    path: &Path,
    read: impl FnOnce(&str) -> Result<T, LibraryError>,
) -> Result<T, LibraryError> {
    let text = read_text(path).map_err(|cause| LibraryError::Unreadable {
        path: path.into(),
        cause,
    })?;
    read(&text).map_err(|cause| LibraryError::InFile {
        path: path.into(),
        cause: Box::new(cause),
    })
}

fn read_text(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    if File::open(path)?
        .take(MAX_TEXT_BYTES as u64 + 1)
        .read_to_end(&mut bytes)?
        > MAX_TEXT_BYTES
    {
        let limit = MAX_TEXT_BYTES >> 20;
        return Err(io::Error::other(format!(
            "it is larger than the limit of {limit} MiB"
        )));
    }
    String::from_utf8(bytes).map_err(io::Error::other)
}
