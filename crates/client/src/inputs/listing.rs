//! Which files one path of the command line stands for, and what manifests say of each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, bail, ensure};

use super::InputFile;
use crate::manifest::{Manifests, Overrides};

/// The endings of the files that a folder stands for.
const ENDINGS: [&str; 4] = ["qasm", "qasm2", "qasm3", "openqasm"];
/// A manifest of this name is read with its folder.
const MANIFEST: &str = "regraft.toml";

fn has_ending(path: &Path, endings: &[&str]) -> bool {
    (path.extension()).is_some_and(|own| endings.iter().any(|it| own.eq_ignore_ascii_case(it)))
}

fn has_reports(folder: &Path) -> bool {
    ["report.json", "report.html"]
        .iter()
        .all(|it| folder.join(it).is_file())
}

/// The files in `root` and its subfolders, in order. It leaves out what is hidden, subfolders that hold a job's
/// reports, and the folder `skipped`. Links are followed, but no folder is read twice.
pub fn files_under(root: &Path, skipped: Option<&Path>) -> io::Result<Vec<PathBuf>> {
    let real = root.canonicalize()?;
    let mut seen = BTreeSet::from_iter(real.ancestors().map(Path::to_owned));
    seen.extend(skipped.and_then(|it| it.canonicalize().ok()));
    let (mut files, mut folders) = (Vec::new(), VecDeque::from([root.to_owned()]));
    while let Some(folder) = folders.pop_front() {
        if folder != root && (!seen.insert(folder.canonicalize()?) || has_reports(&folder)) {
            continue;
        }
        let mut paths = match regraft_runtime::fs::read_dir(&folder) {
            Err(cause) if folder != root => {
                tracing::warn!("{} is left out: {cause}", folder.display());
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
    for chunk in relative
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

/// All its keys are [`normal`].
struct Listing<'a> {
    manifests: &'a mut Manifests,
    out: &'a Path,
    /// Each file's path as it was found, and the folder that its name starts from.
    files: BTreeMap<PathBuf, (PathBuf, PathBuf)>,
    /// By a file or a folder, what holds for it and where that is said.
    overrides: BTreeMap<PathBuf, (Overrides, String)>,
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
        read_manifests: BTreeSet::new(),
    };
    let metadata = path.metadata();
    let is_folder = metadata
        .with_context(|| format!("cannot read {}", path.display()))?
        .is_dir();
    let base = normal(&path.join(if is_folder { "." } else { ".." }))?;
    match has_ending(path, &["toml"]) && !is_folder {
        true => listing.add_manifest(path, &base)?,
        false => listing.add(path, &base)?,
    }
    ensure!(
        !listing.files.is_empty(),
        "{} holds no .qasm file",
        path.display()
    );
    let input = |(key, (path, base)): (PathBuf, (PathBuf, PathBuf))| {
        let bytes = path.metadata().map_or(0, |it| it.len());
        let said = key.ancestors().filter_map(|it| listing.overrides.get(it));
        Ok(InputFile {
            overrides: said.fold(Overrides::default(), |all, it| all.or(it.0.clone())),
            ..InputFile::new(path, result_name(key.strip_prefix(base)?), bytes)
        })
    };
    listing.files.into_iter().map(input).collect()
}

impl Listing<'_> {
    /// Adds a circuit, or all that a folder holds.
    fn add(&mut self, path: &Path, base: &Path) -> anyhow::Result<()> {
        if !path.is_dir() {
            self.files
                .entry(normal(path)?)
                .or_insert((path.into(), base.into()));
            return Ok(());
        }
        let files = files_under(path, Some(self.out));
        let holds_results = has_reports(path);
        // A job that was killed has left no reports beside its results.
        let is_result = |file: &Path| {
            !holds_results && file.parent() != Some(path) && file.with_extension("proof").is_file()
        };
        for file in files.with_context(|| format!("cannot read {}", path.display()))? {
            if file.ends_with(MANIFEST) {
                self.add_manifest(&file, base)?;
            } else if has_ending(&file, &ENDINGS) && !is_result(&file) {
                self.add(&file, base)?;
            }
        }
        Ok(())
    }

    fn add_manifest(&mut self, path: &Path, base: &Path) -> anyhow::Result<()> {
        let folder = normal(&path.join(".."))?.canonicalize()?;
        if !self
            .read_manifests
            .insert(folder.join(path.file_name().unwrap_or_default()))
        {
            return Ok(());
        }
        for entry in self.manifests.read(path)? {
            let (key, name) = (normal(&entry.path)?, entry.path.display());
            let place = format!("{}: line {}", path.display(), entry.line);
            if let Some((_, other)) = self
                .overrides
                .insert(key.clone(), (entry.overrides, place.clone()))
            {
                bail!("{place}: {name} has an entry already ({other})");
            }
            // What lies elsewhere is named as if it lay here.
            let base = key
                .parent()
                .filter(|_| !key.starts_with(base))
                .unwrap_or(base);
            self.add(&entry.path, base)?;
            let first = self.files.range(key.clone()..).next();
            ensure!(
                first.is_some_and(|it| it.0.starts_with(&key)),
                "{place}: {name} holds no .qasm file"
            );
        }
        Ok(())
    }
}
