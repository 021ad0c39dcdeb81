//! The mark of an output folder whose results lack some of what `--from` had.
//!
//! It names where that is: proofs, or whole folders, each ended by a zero byte. A `--from` of the marked
//! folder reads those too. A run names its folders before anything else, so that a kill loses nothing, and
//! at its end leaves only the proofs that it has not carried.
//!
//! ```text
//! /results/monday                    a whole folder
//! /results/monday/a.proof            one proof, with its copies
//! /results/monday/./sub/a.proof      one in a subfolder: its name begins after the dot
//! ./a.proof                          one in the marked folder itself, which may be moved
//! ```

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use regraft_files::Staged;

use crate::uncarried::stem_of;

const NAME: &str = ".regraft-uncarried";

/// The real path of a `folder`, or its absolute one while the way to it is closed.
pub(super) fn real_path(folder: &Path) -> std::io::Result<PathBuf> {
    folder.canonicalize().or_else(|cause| match cause.kind() {
        std::io::ErrorKind::NotFound => Err(cause),
        _ => std::path::absolute(folder),
    })
}

/// One thing that a mark names.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    /// The real path of an output folder.
    pub folder: PathBuf,
    /// The name of one of its circuits, unless all are meant.
    stem: Option<String>,
}

impl Entry {
    pub fn proof(folder: &Path, stem: &str) -> Self {
        Self {
            folder: folder.into(),
            stem: Some(stem.into()),
        }
    }

    fn whole(folder: PathBuf) -> Self {
        Self { folder, stem: None }
    }

    /// Reads one of the mark of the `marked` folder.
    fn parse(bytes: &[u8], marked: &Path) -> Option<Self> {
        let as_path = |bytes| Path::new(OsStr::from_bytes(bytes));
        let (path, dot) = (as_path(bytes), bytes.windows(3).position(|it| it == b"/./"));
        let (folder, name) = match (bytes.strip_prefix(b"./"), dot) {
            (Some(name), _) => (marked, as_path(name)),
            (_, Some(dot)) => (as_path(&bytes[..dot]), as_path(&bytes[dot + 3..])),
            _ if path.is_dir() || stem_of(path).is_none() => (path, Path::new("")),
            _ => (path.parent()?, Path::new(path.file_name()?)),
        };
        match name.as_os_str().is_empty() {
            true => Some(Self::whole(folder.into())),
            false => Some(Self::proof(folder, &stem_of(name)?)),
        }
    }

    fn to_bytes(&self, marked: &Path) -> Vec<u8> {
        let name = self
            .stem
            .as_ref()
            .map_or_else(String::new, |it| format!("{it}.proof"));
        let (folder, joint) = match &*name {
            _ if self.folder == marked => (Path::new("."), "/"),
            "" => (&*self.folder, ""),
            _ => (&*self.folder, if name.contains('/') { "/./" } else { "/" }),
        };
        [
            folder.as_os_str().as_bytes(),
            joint.as_bytes(),
            name.as_bytes(),
            &[0],
        ]
        .concat()
    }
}

/// What a mark names.
#[derive(Default)]
pub(crate) struct Mark(pub BTreeSet<Entry>);

impl Mark {
    /// That of `folder`, with those of the whole folders that it names. They may not have been readable at the time.
    pub fn read(folder: &Path) -> Self {
        let own = folder.canonicalize().ok().map(Entry::whole);
        let mut all = Self::read_alone(folder).0;
        let mut due = Vec::from_iter(all.iter().cloned());
        while let Some(entry) = due.pop() {
            if entry.stem.is_none() {
                let named = Self::read_alone(&entry.folder).0.into_iter();
                due.extend(named.filter(|it| Some(it) != own.as_ref() && all.insert(it.clone())));
            }
        }
        Self(all)
    }

    fn read_alone(folder: &Path) -> Self {
        let read = || {
            let folder = folder.canonicalize().ok()?;
            let bytes = fs::read(folder.join(NAME)).ok()?;
            let entries = bytes.split(|&byte| byte == 0).filter(|it| !it.is_empty());
            Some(entries.filter_map(|it| Entry::parse(it, &folder)).collect())
        };
        Self(read().unwrap_or_default())
    }

    /// Whether it names `proof`, or its folder.
    pub fn has(&self, proof: &Entry) -> bool {
        self.0.contains(proof) || self.0.contains(&Entry::whole(proof.folder.clone()))
    }

    /// The folders of all that it names.
    pub fn folders(&self) -> BTreeSet<&Path> {
        self.0.iter().map(|it| &*it.folder).collect()
    }

    /// Gives it to `out`. The next sync of that folder serves its name too.
    pub fn write(&self, out: &Path) {
        let write = || {
            let out = out.canonicalize()?;
            let bytes = Vec::from_iter(self.0.iter().flat_map(|it| it.to_bytes(&out)));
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
    /// What it has marked that with.
    pub begun: Mark,
}

impl Marks {
    /// Marks `out` as going on `from` a folder, if it does, and from whatever that has yet to carry.
    pub fn begin(out: &Path, from: Option<&Path>) -> Self {
        let Some(from) = from else {
            return Self::default();
        };
        let (of_from, of_out) = (Mark::read(from), Mark::read(out));
        let earlier = of_from.0.union(&of_out.0).cloned();
        let begun = Mark(earlier.chain(real_path(from).map(Entry::whole)).collect());
        begun.write(out);
        Self {
            is_begun: true,
            of_from,
            of_out,
            begun,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_tells_a_subfolder_from_a_folder_and_moves_with_its_own() {
        let desk = tempfile::tempdir().unwrap();
        let [other, out, moved] =
            ["other", "out", "moved"].map(|it| desk.path().canonicalize().unwrap().join(it));
        [&other, &out]
            .into_iter()
            .try_for_each(fs::create_dir)
            .unwrap();
        let entries = |own: &Path| {
            let of = |it: &Path| {
                [
                    Entry::whole(it.into()),
                    Entry::proof(it, "a"),
                    Entry::proof(it, "sub/a"),
                ]
            };
            BTreeSet::from_iter([of(own), of(&other)].concat())
        };
        Mark(entries(&out)).write(&out);
        fs::rename(&out, &moved).unwrap();
        assert!(Mark::read(&moved).0 == entries(&moved));
    }
}
