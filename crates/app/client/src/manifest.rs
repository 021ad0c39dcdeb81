//! A manifest gives files or folders of a batch their own choices.
//!
//! ```toml
//! [[input]]
//! path = "ibm"
//! rules = "rz-sx-x-cz"
//! coupling = "maps/heron.map"
//! layout = "free"
//! max_depth = 1.2
//! zero = "anc,resets"
//! keep_gates = "ccx,ccz"
//! ```

use std::fmt::Display;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, anyhow, bail, ensure};
use regraft_owner::{CouplingChoice, LayoutChoice, MaxDepth, Recipe, Syndromes};
use regraft_qasm::{KeptGates, ZeroList};
use regraft_rules::{Library, RulesChoice};
use regraft_runtime::collections::HashMap;
use serde::Deserialize;
use toml::{Spanned, Value};

/// Enough for an entry for each circuit of the largest batch.
const MAX_BYTES: u64 = 16 << 20;

type LibraryLoader = fn(&Path) -> anyhow::Result<Arc<Library>>;

static LOADER: OnceLock<LibraryLoader> = OnceLock::new();

/// Has the library files that manifests name read by `load`, as from a cache. It must add their lemmas.
pub fn load_libraries_with(load: LibraryLoader) {
    LOADER.get_or_init(|| load);
}

/// The choices that a manifest makes for an input. The others are the command's.
#[derive(Clone, Default)]
pub struct Overrides {
    /// Its library.
    pub rules: Option<RulesChoice>,
    /// Its pairs of qubits.
    pub coupling: Option<CouplingChoice>,
    /// Whether its qubits may move.
    pub layout: Option<LayoutChoice>,
    /// Its qubits that are 0.
    pub zero: Option<ZeroList>,
    kept_gates: Option<KeptGates>,
    syndromes: Option<Syndromes>,
    max_depth: Option<MaxDepth>,
}

impl Overrides {
    /// These, and those of `outer` where these are silent.
    pub(crate) fn or(self, outer: Self) -> Self {
        Self {
            rules: self.rules.or(outer.rules),
            coupling: self.coupling.or(outer.coupling),
            layout: self.layout.or(outer.layout),
            zero: self.zero.or(outer.zero),
            kept_gates: self.kept_gates.or(outer.kept_gates),
            syndromes: self.syndromes.or(outer.syndromes),
            max_depth: self.max_depth.or(outer.max_depth),
        }
    }

    pub(crate) fn apply_to(self, recipe: Recipe) -> Recipe {
        Recipe {
            rules: self.rules.unwrap_or(recipe.rules),
            coupling: self.coupling.unwrap_or(recipe.coupling),
            layout: self.layout.unwrap_or(recipe.layout),
            zero: self.zero.unwrap_or(recipe.zero),
            kept_gates: self.kept_gates.unwrap_or(recipe.kept_gates),
            syndromes: self.syndromes.unwrap_or(recipe.syndromes),
            max_depth: self.max_depth.unwrap_or(recipe.max_depth),
            ..recipe
        }
    }
}

/// One `[[input]]`.
pub struct Entry {
    /// A file or a folder.
    pub path: PathBuf,
    /// The line of that path, from 1.
    pub line: usize,
    /// What holds for all that it stands for.
    pub overrides: Overrides,
    /// The library and the map that have yet to be read, each with its line.
    rules: Option<(PathBuf, usize)>,
    coupling: Option<(PathBuf, usize)>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    input: Vec<WrittenEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table with a `path`")]
struct WrittenEntry {
    path: Spanned<PathBuf>,
    rules: Option<Spanned<PathBuf>>,
    coupling: Option<Spanned<PathBuf>>,
    layout: Option<LayoutChoice>,
    syndromes: Option<Syndromes>,
    #[serde(alias = "max-depth")]
    max_depth: Option<WrittenDepth>,
    zero: Option<WrittenList<ZeroList>>,
    #[serde(alias = "keep-gates")]
    keep_gates: Option<WrittenList<KeptGates>>,
}

/// A list as its option takes it, one number, or an array of those. An empty one lists nothing.
#[derive(Deserialize)]
#[serde(try_from = "Value", bound = "T: FromStr<Err: Display> + Default")]
struct WrittenList<T>(T);

impl<T: FromStr<Err: Display> + Default> TryFrom<Value> for WrittenList<T> {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let word = |item: &Value| match item {
            Value::String(text) => Ok(text.clone()),
            Value::Integer(number) => Ok(number.to_string()),
            _ => Err("expected a list, with commas in one string or as an array".to_owned()),
        };
        let items = (value.as_array()).map_or(std::slice::from_ref(&value), Vec::as_slice);
        let words: Vec<_> = items.iter().map(word).collect::<Result<_, _>>()?;
        match &*words.join(",") {
            "" => Ok(Self(T::default())),
            list => list.parse().map(Self).map_err(|it| format!("{it}")),
        }
    }
}

#[derive(Deserialize)]
#[serde(try_from = "Value")]
struct WrittenDepth(MaxDepth);

impl TryFrom<Value> for WrittenDepth {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let depth = value.as_str().unwrap_or(&value.to_string()).parse();
        depth.map(Self)
    }
}

/// The entries of a manifest's `bytes`, without a look at any file that they name. An error begins with its line.
pub fn parse(bytes: &[u8]) -> anyhow::Result<Vec<Entry>> {
    // This follows a byte-order mark, and lets a comment have any bytes.
    let text = &*encoding_rs::UTF_8.decode(bytes).0;
    let ends = Vec::from_iter(text.match_indices('\n').map(|it| it.0));
    let line = |span: Range<usize>| 1 + ends.partition_point(|&end| end < span.start);
    let written: Written = toml::from_str(text)
        .map_err(|it| anyhow!("line {}: {}", it.span().map_or(1, line), it.message()))?;
    let placed = |path: Spanned<PathBuf>| (path.get_ref().clone(), line(path.span()));
    let entry = |it: WrittenEntry| {
        let (path, line) = placed(it.path);
        ensure!(path != Path::new(""), "line {line}: the path is empty");
        Ok(Entry {
            path,
            line,
            overrides: Overrides {
                layout: it.layout,
                zero: it.zero.map(|it| it.0),
                kept_gates: it.keep_gates.map(|it| it.0),
                syndromes: it.syndromes,
                max_depth: it.max_depth.map(|it| it.0),
                ..Overrides::default()
            },
            rules: it.rules.map(placed),
            coupling: it.coupling.map(placed),
        })
    };
    written.input.into_iter().map(entry).collect()
}

/// Reads manifests, and each library and map that they name once.
#[derive(Default)]
pub(crate) struct Manifests {
    /// Whether the libraries will only check proofs, and so need no lemmas.
    pub only_verifies: bool,
    libraries: HashMap<PathBuf, RulesChoice>,
    maps: HashMap<PathBuf, CouplingChoice>,
}

fn once<T: Clone>(
    known: &mut HashMap<PathBuf, T>,
    path: PathBuf,
    read: impl FnOnce(&Path) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let value = known.get(&path).cloned().map_or_else(|| read(&path), Ok)?;
    known.insert(path, value.clone());
    Ok(value)
}

impl Manifests {
    /// The entries of the manifest at `path`. The paths in it start from its folder.
    pub fn read(&mut self, path: &Path) -> anyhow::Result<Vec<Entry>> {
        let (folder, name) = (path.parent().unwrap_or(path), path.display());
        if !path.is_file() || path.metadata()?.len() > MAX_BYTES {
            bail!(
                "the manifest {name} is no file of at most {} MiB",
                MAX_BYTES >> 20
            );
        }
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {name}"))?;
        let mut entries = parse(&bytes).with_context(|| name.to_string())?;
        let at = |line| format!("{name}: line {line}");
        for entry in &mut entries {
            entry.path = folder.join(&entry.path);
            let cause = || format!("{}: cannot read {}", at(entry.line), entry.path.display());
            entry.path.metadata().with_context(cause)?;
            if let Some((word, line)) = entry.coupling.take() {
                let read = |_: &Path| CouplingChoice::read(&word, folder);
                let map = once(&mut self.maps, folder.join(&word), read);
                entry.overrides.coupling = Some(map.with_context(|| at(line))?);
            }
        }
        // Last, since a library can take seconds.
        for entry in &mut entries {
            if let Some((word, line)) = entry.rules.take() {
                entry.overrides.rules = Some(self.rules(&word, folder).with_context(|| at(line))?);
            }
        }
        Ok(entries)
    }

    fn rules(&mut self, word: &Path, folder: &Path) -> anyhow::Result<RulesChoice> {
        let is_builtin = (Library::builtin_names().chain(["auto"])).any(|name| word == name);
        let file = if is_builtin {
            word.into()
        } else {
            folder.join(word)
        };
        once(&mut self.libraries, file, |file| {
            if self.only_verifies {
                return Ok(RulesChoice::resolve(file)?);
            }
            Ok(
                match (RulesChoice::builtin_with_lemmas(file), LOADER.get()) {
                    (Some(builtin), _) => builtin,
                    (None, Some(load)) => RulesChoice::Named(load(file)?),
                    (None, None) => {
                        RulesChoice::Named(Library::resolve(Some(file))?.with_lemmas().into())
                    }
                },
            )
        })
    }
}
