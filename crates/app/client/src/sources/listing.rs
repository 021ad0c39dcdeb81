//! Which proofs the folder of `--from` stands for: its own, and those that its mark names elsewhere.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use regraft_owner::earlier::Role;
use regraft_runtime::collections::HashSet;

use super::unfinished::{Entry, Mark, real_path};
use super::warn;
use crate::headroom::Headroom;
use crate::inputs::{InputFile, files_under};
use crate::source::Source;
use crate::uncarried::{is_copy, stem_of};

/// Whether the argument of `--from` on a cluster is a folder, and not `latest` or a job's ID. A folder hides the job of
/// its name only if it may hold results.
pub(crate) fn is_folder(from: &Path) -> bool {
    let may_hold_results = || {
        let has_a_proof =
            |files: Vec<PathBuf>| files.iter().any(|it| stem_of(it).is_some() || it.is_dir());
        !Mark::read(from).0.is_empty()
            || files_under(from, None).map_or_else(|it| may_pass(&it), has_a_proof)
    };
    match from.to_str() {
        Some("latest") => false,
        name => name.is_none_or(|it| it.contains('/')) || may_hold_results(),
    }
}

/// The real paths of the folders that are there, but may have proofs that could not be listed.
pub(super) type Unlisted = BTreeSet<PathBuf>;

fn may_pass(error: &io::Error) -> bool {
    !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// The proofs in `folder` and its subfolders, in order of name, each with its name in a mark.
fn list(
    folder: &Path,
    headroom: &Arc<Headroom>,
    unlisted: &mut Unlisted,
) -> io::Result<Vec<(Source, Entry)>> {
    let real = real_path(folder)?;
    let paths = files_under(folder, None).inspect_err(|cause| {
        unlisted.extend(may_pass(cause).then(|| real.clone()));
    })?;
    let open = |path: &PathBuf| {
        let stem = stem_of(path.strip_prefix(folder).ok()?);
        let source = stem.and_then(|it| Source::at(path, &it, headroom));
        if source.is_none()
            && path
                .metadata()
                .map_or_else(|it| may_pass(&it), |it| it.is_dir())
        {
            warn(path, "it cannot be read");
            unlisted.insert(real.clone());
        }
        let entry = Entry::proof(&real, &source.as_ref()?.stem);
        Some((source?, entry))
    };
    Ok(paths.iter().filter_map(open).collect())
}

/// The proofs that `mark` names.
pub(super) fn marked(
    mark: &Mark,
    headroom: &Arc<Headroom>,
    unlisted: &mut Unlisted,
) -> Vec<(Source, Entry)> {
    let folders = mark.folders().into_iter();
    let proofs = folders
        .flat_map(|it| list(it, headroom, unlisted))
        .flatten();
    proofs.filter(|(_, entry)| mark.has(entry)).collect()
}

/// Those of a `folder` that has this `mark`, each in its role for the inputs with these `stems`. It fails if there are none.
pub(super) fn of(
    (folder, mark): (&Path, &Mark),
    stems: &[&str],
    headroom: &Arc<Headroom>,
    unlisted: &mut Unlisted,
) -> anyhow::Result<Vec<(Source, Entry)>> {
    // Nothing that its mark names is looked at if it fails.
    let mut proofs = list(folder, headroom, unlisted)
        .inspect_err(|_| unlisted.extend(mark.folders().into_iter().map(Path::to_owned)))?;
    let (real, others) = (real_path(folder)?, marked(mark, headroom, unlisted));
    proofs.extend(others.into_iter().filter(|(_, entry)| entry.folder != real));
    ensure!(!proofs.is_empty(), "it holds no proofs");
    let names = HashSet::from_iter(stems.iter().copied());
    for (source, entry) in &mut proofs {
        let is_current = entry.folder == real && names.contains(&*source.stem);
        if is_copy(&source.path) || !is_current && mark.has(entry) {
            source.role = Role::LeftOver;
        } else if is_current {
            source.role = Role::Current;
        }
    }
    Ok(proofs)
}

/// The same for a job that has no output folder.
pub(crate) fn proofs_in_folder(
    folder: &Path,
    inputs: &[InputFile],
) -> anyhow::Result<Arc<[Source]>> {
    let (mark, unlisted) = (Mark::read(folder), &mut Unlisted::new());
    let stems = Vec::from_iter(inputs.iter().map(InputFile::stem));
    let proofs = of((folder, &mark), &stems, &Headroom::new(1), unlisted)?;
    Ok(proofs.into_iter().map(|it| it.0).collect())
}
