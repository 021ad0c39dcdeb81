//! Where libraries and recipes come from: the program itself, or a file.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use regraft_qasm::Vocabulary;

use crate::{Library, LibraryError, LibraryId, generate};

/// The most bytes in a file of rules.
pub const MAX_TEXT_BYTES: usize = 256 << 20;

/// A library that the program carries, and the recipe that made it.
struct Builtin {
    name: &'static str,
    recipe: &'static str,
    text: &'static str,
    /// Its [image](Library::image), if the program has one.
    image: OnceLock<&'static [u8]>,
    id: OnceLock<LibraryId>,
    loaded: OnceLock<Arc<Library>>,
    with_lemmas: OnceLock<Arc<Library>>,
}

macro_rules! builtin {
    ($name:literal) => {
        Builtin {
            name: $name,
            recipe: include_str!(concat!("../libraries/", $name, ".recipe")),
            text: include_str!(concat!("../libraries/", $name, ".rules")),
            image: OnceLock::new(),
            id: OnceLock::new(),
            loaded: OnceLock::new(),
            with_lemmas: OnceLock::new(),
        }
    };
}

/// The default comes first.
static BUILTINS: [Builtin; 9] = [
    builtin!("h-x-rz-cx"),
    builtin!("rz-sx-x-cz"),
    builtin!("rz-sx-x-ecr"),
    builtin!("rz-sx-x-cx"),
    builtin!("rz-rx-cz"),
    builtin!("rz-sx-x-cz-rzz"),
    builtin!("rz-sx-x-rx-cz-rzz"),
    builtin!("rz-rx-rzz"),
    builtin!("rz-rx-rxx"),
];

impl Builtin {
    fn named(name: &Path) -> Option<&'static Self> {
        BUILTINS
            .iter()
            .find(|builtin| name.as_os_str() == builtin.name)
    }

    /// Its text is canonical, so this takes no parsing.
    fn id(&self) -> LibraryId {
        *(self.id).get_or_init(|| LibraryId::of(blake3::Hasher::new().update(self.text.as_bytes())))
    }

    /// The one that is the library `id`, or a later edition of it.
    fn with_edition(id: LibraryId) -> Option<&'static Self> {
        let is_it = |it: &&Self| it.id() == id;
        let has_it = |it: &&Self| it.library().edition(id).is_some();
        (BUILTINS.iter().find(is_it)).or_else(|| BUILTINS.iter().find(has_it))
    }

    fn library(&self) -> Arc<Library> {
        let load = || Arc::new(Library::parse(self.text).expect("built-in libraries are sound"));
        Arc::clone(self.loaded.get_or_init(load))
    }

    fn library_with_lemmas(&self) -> Arc<Library> {
        let load = || match self.image.get() {
            Some(image) => Library::from_image(image).expect("it was built with the program"),
            None => self.library().with_lemmas(),
        };
        Arc::clone(self.with_lemmas.get_or_init(|| load().into()))
    }
}

/// How each circuit gets its library. A built-in one is loaded when it is first asked for.
#[derive(Clone, Debug, Default)]
pub enum RulesChoice {
    /// The built-in library for a device's gates if the circuit is written in those, and else the default.
    #[default]
    Auto,
    /// This one, whatever the circuit.
    Named(Arc<Library>),
}

impl RulesChoice {
    /// What a `--rules` argument stands for. A named library has no lemmas yet.
    pub fn resolve(argument: &Path) -> Result<Self, LibraryError> {
        match argument.as_os_str() == "auto" {
            true => Ok(Self::Auto),
            false => Library::resolve(Some(argument)).map(Self::Named),
        }
    }

    /// The same for a search, which needs [lemmas](Library::with_lemmas), unless it stands for a file.
    pub fn builtin_with_lemmas(argument: &Path) -> Option<Self> {
        match argument.as_os_str() == "auto" {
            true => Some(Self::Auto),
            false => Some(Self::Named(Builtin::named(argument)?.library_with_lemmas())),
        }
    }

    /// The library by which a circuit in these gates is searched.
    pub fn for_circuit(&self, gates: &Vocabulary) -> Arc<Library> {
        let for_device = |gates: &str| Builtin::named(gates.as_ref());
        match self {
            Self::Auto => (gates.device_gates().and_then(for_device))
                .unwrap_or(&BUILTINS[0])
                .library_with_lemmas(),
            Self::Named(library) => library.clone(),
        }
    }

    /// The one among [those](RulesChoice::for_circuit) that has the [edition](Library::edition) `id`.
    pub fn with_edition(&self, id: LibraryId) -> Option<Arc<Library>> {
        match self {
            Self::Auto => Builtin::with_edition(id).map(Builtin::library_with_lemmas),
            Self::Named(library) => (id == library.listed_id() || library.edition(id).is_some())
                .then(|| library.clone()),
        }
    }

    /// The library by which to check a proof that names the library `id`, if it names any.
    pub fn for_proof(&self, id: Option<LibraryId>) -> Arc<Library> {
        match self {
            Self::Auto => (id.and_then(Builtin::with_edition).unwrap_or(&BUILTINS[0])).library(),
            Self::Named(library) => library.clone(),
        }
    }
}

impl Library {
    /// The built-in library for `h`, `x`, `rz` and `cx`, [with lemmas](Library::with_lemmas).
    pub fn builtin() -> Arc<Library> {
        BUILTINS[0].library_with_lemmas()
    }

    /// Has the built-in library with this name take its lemmas from an [image](Library::image), and not
    /// derive them.
    pub fn set_builtin_image(name: &str, image: &'static [u8]) {
        let builtin = Builtin::named(name.as_ref()).expect("it is built in");
        builtin.image.get_or_init(|| image);
    }

    /// The names of the built-in libraries, the default first.
    pub fn builtin_names() -> impl Iterator<Item = &'static str> {
        BUILTINS.iter().map(|builtin| builtin.name)
    }

    /// Its name if it is built in, and else the ID of its listed rules.
    pub fn name(&self) -> String {
        let builtin = BUILTINS.iter().find(|it| it.id() == self.listed_id());
        builtin.map_or_else(|| self.listed_id().to_string(), |it| it.name.into())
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
