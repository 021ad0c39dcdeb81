//! Which proofs the folder of `--from` stands for: its own, and those that its mark names elsewhere.

use std::path::Path;
use std::sync::Arc;

use anyhow::ensure;
use regraft_owner::earlier::Role;
use regraft_runtime::collections::HashSet;

use super::unfinished::{Entry, Mark};
use crate::headroom::Headroom;
use crate::inputs::{InputFile, files_under};
use crate::source::Source;
use crate::uncarried::{is_copy, stem_of};

/// Whether the argument of `--from` is a folder, and not a job's ID or `latest`.
pub(crate) fn is_folder(from: &Path) -> bool {
    from.exists() || from.to_str().is_none_or(|it| it.contains('/'))
}

/// The proofs in `folder` and its subfolders, in order of name, each with its name in a mark.
fn list(folder: &Path, headroom: &Arc<Headroom>) -> std::io::Result<Vec<(Source, Entry)>> {
    let real = folder.canonicalize()?;
    let open = |path: &Path| {
        let stem = stem_of(path.strip_prefix(folder).ok()?)?;
        Some((
            Source::at(path, &stem, headroom)?,
            Entry::proof(&real, &stem),
        ))
    };
    Ok(files_under(folder, None)?
        .iter()
        .filter_map(|it| open(it))
        .collect())
}

/// The proofs that `mark` names.
pub(super) fn marked<'a>(
    mark: &'a Mark,
    headroom: &'a Arc<Headroom>,
) -> impl Iterator<Item = (Source, Entry)> {
    let proofs = mark
        .folders()
        .into_iter()
        .flat_map(|it| list(it, headroom))
        .flatten();
    proofs.filter(|(_, entry)| mark.has(entry))
}

/// Those of a `folder` that has this `mark`, each in its role for these `inputs`. It fails if there are none.
pub(super) fn of(
    (folder, mark): (&Path, &Mark),
    inputs: &[InputFile],
    headroom: &Arc<Headroom>,
) -> anyhow::Result<Vec<(Source, Entry)>> {
    let (real, mut proofs) = (folder.canonicalize()?, list(folder, headroom)?);
    proofs.extend(marked(mark, headroom).filter(|(_, entry)| entry.folder != real));
    ensure!(!proofs.is_empty(), "it holds no proofs");
    let names = HashSet::from_iter(inputs.iter().map(InputFile::stem));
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
    let proofs = of((folder, &Mark::read(folder)), inputs, &Headroom::new(1))?;
    Ok(proofs.into_iter().map(|it| it.0).collect())
}
