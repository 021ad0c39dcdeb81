//! The mark of an output folder whose results lack some of what `--from` had.
//!
//! It names where that is: proofs, or whole folders, each ended by a zero byte. A `--from` of the marked
//! folder reads those too. A run names its folders before anything else, so that a kill loses nothing, and
//! at its end leaves only the proofs that it has not carried.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use regraft_files::Staged;

use crate::uncarried::stem_of;

const NAME: &str = ".regraft-uncarried";

/// What a mark names. Folders go by their real paths.
#[derive(Default)]
pub(crate) struct Mark(BTreeSet<PathBuf>);

/// The name in a mark of the proof at `path`. Its copies have the same, since it may become one.
fn entry(path: &Path) -> Option<PathBuf> {
    Some(path.with_file_name(format!("{}.proof", stem_of(path)?)))
}

impl Mark {
    fn read(folder: &Path) -> Self {
        let read = || {
            let folder = folder.canonicalize().ok()?;
            let bytes = fs::read(folder.join(NAME)).ok()?;
            let paths = bytes.split(|&byte| byte == 0).filter(|it| !it.is_empty());
            Some(paths.map(|it| folder.join(OsStr::from_bytes(it))).collect())
        };
        Self(read().unwrap_or_default())
    }

    /// Whether it names the proof at `path`, or its folder.
    pub fn has(&self, path: &Path) -> bool {
        let names = entry(path).into_iter().chain(path.parent().map(Into::into));
        names.into_iter().any(|it| self.0.contains(&it))
    }

    /// The folders of all that it names.
    pub fn folders(&self) -> BTreeSet<&Path> {
        let paths = self.0.iter();
        (paths.filter_map(|it| {
            if it.is_dir() {
                Some(&**it)
            } else {
                it.parent()
            }
        }))
        .collect()
    }

    /// Gives it to `out`. The next sync of that folder serves its name too.
    fn write(&self, out: &Path) {
        let write = || {
            let (out, mut bytes) = (out.canonicalize()?, Vec::new());
            for path in &self.0 {
                // What is in the folder itself moves with it.
                let path =
                    (path.strip_prefix(&out)).map_or(path.clone(), |it| Path::new(".").join(it));
                bytes.extend([path.as_os_str().as_bytes(), &[0]].concat());
            }
            let mut file = Staged::new(&out.join(NAME));
            file.append(|out| Ok(out.write_all(&bytes)?))?;
            file.start_sync();
            let part = file.part().expect("it was written");
            anyhow::Ok(fs::rename(part, out.join(NAME))?)
        };
        if self.0.is_empty() {
            let _costs_the_next_run_only_time = fs::remove_file(out.join(NAME));
        } else if let Err(cause) = write() {
            let out = out.display();
            tracing::warn!("cannot note in {out} what it goes on from: {cause:#}");
        }
    }
}

/// The marks of a run's two folders, as it found them.
#[derive(Default)]
pub(crate) struct Marks {
    /// Whether the run has marked its output folder.
    pub is_begun: bool,
    pub of_from: Mark,
    pub of_out: Mark,
}

impl Marks {
    /// Marks `out` as going on `from` a folder, and from whatever that has yet to carry.
    pub fn begin(out: &Path, from: &Path) -> Self {
        let (of_from, of_out) = (Mark::read(from), Mark::read(out));
        let earlier = of_from.0.union(&of_out.0).cloned();
        Mark(earlier.chain(from.canonicalize()).collect()).write(out);
        Self {
            is_begun: true,
            of_from,
            of_out,
        }
    }

    /// Leaves these `proofs` as all that the mark of `out` names.
    pub fn end<'a>(out: &Path, proofs: impl Iterator<Item = &'a Path>) {
        Mark(proofs.filter_map(entry).collect()).write(out);
    }
}
