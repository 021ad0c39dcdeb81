//! Which files one path of the command line stands for, and what manifests say of each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, bail, ensure};
use rayon::prelude::*;
use rustix::io::Errno;

use super::InputFile;
use super::compressed::{is_compressed, plain_name, text_bytes};
use crate::manifest::{Manifests, Overrides};

/// The endings of the files that a folder stands for, before any of compression.
const ENDINGS: [&str; 4] = ["qasm", "qasm2", "qasm3", "openqasm"];
/// A manifest of this name, in any case, is read with its folder.
const MANIFEST: &str = "regraft.toml";

fn has_ending(path: &Path, endings: &[&str]) -> bool {
    (path.extension()).is_some_and(|own| endings.iter().any(|it| own.eq_ignore_ascii_case(it)))
}

fn has_reports(folder: &Path) -> bool {
    ["report.json", "report.html"]
        .iter()
        .all(|it| folder.join(it).is_file())
}

/// Whether `path` is a link whose target is gone, as when a disk is not mounted.
fn leads_nowhere(path: &Path) -> bool {
    let is_absent =
        |it: io::Error| matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory);
    path.is_symlink() && path.metadata().is_err_and(is_absent)
}

/// Whether `path` is a folder, or cannot be examined and may well be one. A link to nothing is judged by its name:
/// `notes.txt` is a file's, and `team` and `v1.2` are not.
fn may_be_a_folder(path: &Path) -> bool {
    match path.metadata() {
        Ok(metadata) => metadata.is_dir(),
        Err(_) if leads_nowhere(path) => {
            let ending = path.extension().and_then(|it| it.as_bytes().first());
            !ending.is_some_and(u8::is_ascii_alphabetic)
        }
        Err(error) => {
            let is_absent = matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory);
            let is_a_loop = error.raw_os_error() == Some(Errno::LOOP.raw_os_error());
            !is_absent && !is_a_loop && !has_ending(&plain_name(path), &ENDINGS)
        }
    }
}

/// The files in `root` and its subfolders, in order. It leaves out what is hidden, subfolders that hold a job's
/// reports, and the folder `skipped`. Links are followed, but no folder is read twice. A subfolder that cannot be
/// listed or entered is among them in place of its files.
pub fn files_under(root: &Path, skipped: Option<&Path>) -> io::Result<Vec<PathBuf>> {
    let real = root.canonicalize()?;
    let mut seen = BTreeSet::from_iter(real.ancestors().map(Path::to_owned));
    seen.extend(skipped.and_then(|it| it.canonicalize().ok()));
    let (mut files, mut folders) = (Vec::new(), VecDeque::from([root.to_owned()]));
    while let Some(folder) = folders.pop_front() {
        if folder != root && (!seen.insert(folder.canonicalize()?) || has_reports(&folder)) {
            continue;
        }
        // This fails too for a folder that shows its names, but lets nobody examine them.
        let inside = folder.join(".");
        let entries = inside
            .metadata()
            .and(regraft_runtime::fs::read_dir(&folder));
        let mut paths = match entries {
            Err(_) if folder != root => {
                files.push(inside);
                continue;
            }
            entries => Vec::from_iter(entries?.iter().map(|it| it.path())),
        };
        paths.retain(|it| {
            !it.file_name()
                .is_some_and(|it| it.as_bytes().starts_with(b"."))
        });
        paths.sort();
        for path in paths {
            match path.is_dir() {
                false => files.push(path),
                // So a folder goes by its own name, rather than by a link's.
                true if path.is_symlink() => folders.push_back(path),
                true => folders.push_front(path),
            }
        }
    }
    files.sort();
    Ok(files)
}

/// The name of the result of the file at a `relative` path. Each byte that is not UTF-8 is `%FF` or the like.
fn result_name(relative: &Path) -> String {
    let mut name = String::new();
    for chunk in plain_name(relative)
        .with_extension("qasm")
        .as_os_str()
        .as_bytes()
        .utf8_chunks()
    {
        name.push_str(chunk.valid());
        name.extend(chunk.invalid().iter().map(|byte| format!("%{byte:02X}")));
    }
    name
}

/// `path` from the root of the file system, with no `.` or `..`. Links stay as they are.
fn normal(path: &Path) -> io::Result<PathBuf> {
    let mut normal = PathBuf::new();
    for part in std::path::absolute(Path::new(".").join(path))?.components() {
        match part {
            Component::ParentDir => _ = normal.pop(),
            part => normal.push(part),
        }
    }
    Ok(normal)
}

/// What a file or folder is, by whichever links to folders it is reached. A link to a file is a file of its own.
fn identity(path: &Path) -> io::Result<PathBuf> {
    match path
        .parent()
        .zip(path.file_name())
        .filter(|_| !path.is_dir())
    {
        Some((folder, name)) => Ok(Path::new(".").join(folder).canonicalize()?.join(name)),
        None => path.canonicalize(),
    }
}

struct Listing<'a> {
    manifests: &'a mut Manifests,
    out: &'a Path,
    /// By its [`identity`], each file's path as it was first found, and the name of its result.
    files: BTreeMap<PathBuf, (PathBuf, String)>,
    /// By the [`identity`] of a file or a folder, what holds for it and where that is said.
    overrides: BTreeMap<PathBuf, (Overrides, String)>,
    /// For a file that an entry reaches through a link: how far below that entry it is, and the entry.
    linked: BTreeMap<PathBuf, Vec<(usize, PathBuf)>>,
    read_manifests: BTreeSet<PathBuf>,
}

/// The inputs that `path` stands for: a circuit, a folder or a manifest.
pub(super) fn list(
    path: &Path,
    out: &Path,
    manifests: &mut Manifests,
) -> anyhow::Result<Vec<InputFile>> {
    let mut listing = Listing {
        manifests,
        out,
        files: BTreeMap::new(),
        overrides: BTreeMap::new(),
        linked: BTreeMap::new(),
        read_manifests: BTreeSet::new(),
    };
    let metadata = path.metadata();
    let is_folder = metadata
        .with_context(|| format!("cannot read {}", path.display()))?
        .is_dir();
    let base = normal(&path.join(if is_folder { "." } else { ".." }))?;
    match has_ending(path, &["toml"]) && !is_folder {
        true => listing.add_manifest(path, &base)?,
        false => drop(listing.add(path, &base)?),
    }
    ensure!(
        !listing.files.is_empty(),
        "{} holds no .qasm file",
        path.display()
    );
    let paths = Vec::from_iter(listing.files.values().map(|it| &*it.0));
    let lengths: Vec<_> = match paths.iter().any(|it| is_compressed(it)) {
        true => paths.into_par_iter().map(text_bytes).collect(),
        false => paths.into_iter().map(text_bytes).collect(),
    };
    let input = |((key, (path, name)), bytes): ((&PathBuf, &(PathBuf, String)), _)| {
        Ok(InputFile {
            overrides: listing.overrides_of(key, path)?,
            ..InputFile::new(path.clone(), name.clone(), bytes)
        })
    };
    listing.files.iter().zip(lengths).map(input).collect()
}

impl Listing<'_> {
    /// Adds a circuit, or all that a folder holds. Returns the identity of each, and how far below `path` it is.
    fn add(&mut self, path: &Path, base: &Path) -> anyhow::Result<Vec<(PathBuf, usize)>> {
        let cannot_read = || format!("cannot read {}", path.display());
        let (mut circuits, mut manifests) = (vec![path.to_owned()], Vec::new());
        if path.is_dir() {
            circuits = files_under(path, Some(self.out)).with_context(cannot_read)?;
            let is_manifest = |it: &mut PathBuf| {
                it.file_name()
                    .is_some_and(|it| it.eq_ignore_ascii_case(MANIFEST))
            };
            manifests.extend(circuits.extract_if(.., is_manifest));
            let holds_results = has_reports(path);
            // A job that was killed has left no reports beside its results.
            let is_result = |file: &Path| {
                !holds_results
                    && file.parent() != Some(path)
                    && file.with_extension("proof").is_file()
            };
            circuits.retain(|it| {
                let plain = plain_name(it);
                // `gzip -k` leaves both.
                let is_a_copy = plain != *it && plain.is_file();
                // A subfolder that cannot be listed fails as a file that cannot be read does.
                let is_input = has_ending(&plain, &ENDINGS) && !is_result(&plain) && !is_a_copy
                    || may_be_a_folder(it);
                if !is_input && leads_nowhere(it) {
                    tracing::warn!("{} is a link to nothing, and is left out", it.display());
                }
                is_input
            });
        }
        let mut added = Vec::new();
        for file in circuits {
            let mut named = normal(&file)?;
            named.extend(may_be_a_folder(&file).then_some("*"));
            let (key, name) = (
                identity(&file).with_context(cannot_read)?,
                result_name(named.strip_prefix(base)?),
            );
            added.push((key.clone(), file.strip_prefix(path)?.components().count()));
            self.files.entry(key).or_insert((file, name));
        }
        // Last, so that a file is not named by a link that an entry takes to it.
        (manifests.iter()).try_for_each(|it| self.add_manifest(it, base))?;
        Ok(added)
    }

    fn add_manifest(&mut self, path: &Path, base: &Path) -> anyhow::Result<()> {
        if !self.read_manifests.insert(identity(path)?) {
            return Ok(());
        }
        for entry in self.manifests.read(path)? {
            let (key, name) = (identity(&entry.path)?, entry.path.display());
            let place = format!("{}: line {}", path.display(), entry.line);
            if let Some((_, other)) =
                (self.overrides).insert(key.clone(), (entry.overrides, place.clone()))
            {
                bail!("{place}: {name} has an entry already ({other})");
            }
            // What lies elsewhere is named as if it lay here.
            let named = normal(&entry.path)?;
            let base = named
                .parent()
                .filter(|_| !named.starts_with(base))
                .unwrap_or(base);
            let added = self.add(&entry.path, base)?;
            let first = self.files.range(key.clone()..).next();
            ensure!(
                !added.is_empty() || first.is_some_and(|it| it.0.starts_with(&key)),
                "{place}: {name} holds no .qasm file"
            );
            for (file, depth) in added.into_iter().filter(|it| !it.0.starts_with(&key)) {
                self.linked
                    .entry(file)
                    .or_default()
                    .push((depth, key.clone()));
            }
        }
        Ok(())
    }

    /// What the entries above the file with this identity say of it, where the nearest wins. It was found at `path`.
    fn overrides_of(&self, key: &Path, path: &Path) -> anyhow::Result<Overrides> {
        let linked = self
            .linked
            .get(key)
            .into_iter()
            .flatten()
            .map(|(depth, it)| (*depth, &**it));
        let above = key.ancestors().enumerate().chain(linked);
        let mut said =
            Vec::from_iter(above.filter_map(|(depth, it)| Some((depth, self.overrides.get(it)?))));
        said.sort_by_key(|it| it.0);
        if let Some([(_, (_, one)), (_, (_, other))]) =
            said.array_windows().find(|[a, b]| a.0 == b.0)
        {
            bail!(
                "{other}: {} has an entry already, through a link ({one})",
                path.display()
            );
        }
        Ok((said.into_iter()).fold(Overrides::default(), |all, (_, it)| all.or(it.0.clone())))
    }
}
