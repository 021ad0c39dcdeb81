//! Reads large files quickly, and writes files so that no reader finds a part of one, even after a
//! power loss.

#![cfg_attr(test, allow(clippy::disallowed_methods, clippy::disallowed_types))]

mod acl;
mod disk;
mod lock;
mod part;

use std::collections::BTreeMap;
use std::fs::{File, Metadata, Permissions};
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use rayon::prelude::*;
use rustix::fs::{Advice, PROC_SUPER_MAGIC, fadvise, statfs};

pub use self::disk::Disk;
use self::disk::GivenUp;
pub use self::lock::Lock;
pub use self::part::HiddenFolder;
use self::part::Part;

/// How much of a file one thread reads at a time.
const PIECE_BYTES: usize = 4 << 20;
/// Past this, a lack of memory must be an error and not an abort.
const MOST_PIECED_BYTES: usize = 1 << 30;

/// A file's bytes. A large one is read on all cores, which share the cost of fresh memory.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut file = File::open(path)?;
    let (metadata, mut bytes) = (file.metadata()?, Vec::new());
    if metadata.is_file() && (PIECE_BYTES..=MOST_PIECED_BYTES).contains(&(metadata.len() as usize))
    {
        // The spare byte lets the end of the file be found without a copy.
        bytes = vec![0; metadata.len() as usize + 1];
        bytes.pop();
        let pieces = bytes.par_chunks_mut(PIECE_BYTES).enumerate();
        pieces.try_for_each(|(number, piece)| {
            file.read_exact_at(piece, (number * PIECE_BYTES) as u64)
        })?;
        file.seek(SeekFrom::Start(metadata.len()))?;
    }
    file.read_to_end(&mut bytes).map(|_| bytes)
}

/// A folder that several processes may write results into.
pub struct Folder {
    path: PathBuf,
}

impl Folder {
    /// Opens the folder at `path`.
    pub fn new(path: &Path) -> Arc<Self> {
        part::open(path);
        lock::remove_unheld(path);
        Arc::new(Self { path: path.into() })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Removes the files that threads of this process have yet to finish. It writes no more here.
    pub fn sweep(&self) {
        part::sweep(&self.path);
    }
}

/// The context for an error in writing `path`.
pub fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

fn folder_of(path: &Path) -> &Path {
    let parent = path.parent().filter(|name| !name.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

/// `path`, and where each link on its way points.
fn hops(path: &Path) -> impl Iterator<Item = PathBuf> {
    const MOST_LINKS: usize = 40;

    let next = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    std::iter::successors(Some(path.to_owned()), next).take(MOST_LINKS)
}

/// Where `path` leads, even if nothing is there.
pub fn followed(path: &Path) -> PathBuf {
    hops(path).last().expect("there is a first")
}

/// Whether `path` stands for a file that is open, as `/dev/stdout` does. A new file of its name would be another.
pub fn is_descriptor(path: &Path) -> bool {
    hops(path).any(|hop| statfs(folder_of(&hop)).is_ok_and(|it| it.f_type == PROC_SUPER_MAGIC))
}

/// Makes a folder and any that it lies in, so that they survive a power loss.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let is_new = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.exists();
    let new: Vec<_> = path.ancestors().take_while(is_new).collect();
    std::fs::create_dir_all(path)?;
    (new.iter())
        .try_for_each(|folder| regraft_runtime::fs::sync_all(&File::open(folder_of(folder))?))
}

/// A file that does not have its name yet. It is removed if it is dropped.
pub struct Staged {
    /// Made at the first write, and closed between writes: a job can have thousands.
    part: Option<Part>,
    path: PathBuf,
    /// The file whose mode, group and ACL it takes, if there is one.
    model: PathBuf,
}

impl Staged {
    /// An empty file that will be `path`, with the mode of the file that it replaces.
    pub fn new(path: &Path) -> Self {
        Self::like(path, path)
    }

    /// An empty file that will be `path`, with the mode of `model`.
    pub fn like(path: &Path, model: &Path) -> Self {
        Self {
            part: None,
            path: path.into(),
            model: model.into(),
        }
    }

    /// Where the file is, once it has been appended to.
    pub fn part(&self) -> Option<&Path> {
        self.part.as_ref().map(|part| &*part.path)
    }

    fn model(&self) -> Option<Metadata> {
        self.model.metadata().ok().filter(Metadata::is_file)
    }

    fn open(&mut self) -> io::Result<File> {
        if let Some(part) = self.part() {
            // Not in append mode, which keeps the kernel from copying between files.
            let mut file = File::options().write(true).open(part)?;
            return file.seek(SeekFrom::End(0)).map(|_| file);
        }
        // What replaces a file is private until it takes that one's mode.
        let mode = self.model().map_or(0o666, |_| 0o600);
        let mut options = File::options();
        options.write(true).create_new(true).mode(mode);
        let (file, part) = Part::create(folder_of(&self.path), &options)?;
        self.part = Some(part);
        Ok(file)
    }

    /// Runs `write` on the end of the file.
    pub fn append<T>(
        &mut self,
        write: impl FnOnce(&mut dyn Write) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let append = || {
            let mut out = BufWriter::new(self.open()?);
            let value = write(&mut out)?;
            out.flush()?;
            anyhow::Ok(value)
        };
        append().with_context(|| cannot_write(&self.path))
    }

    /// Appends `source` from `offset` on. Returns how many bytes that was.
    pub fn append_file(&mut self, source: &Path, offset: u64) -> anyhow::Result<u64> {
        self.append_piece(source, offset, u64::MAX)
    }

    /// The same, for at most `length` bytes.
    pub fn append_piece(&mut self, source: &Path, offset: u64, length: u64) -> anyhow::Result<u64> {
        let copied = File::open(source).and_then(|mut source| {
            source.seek(SeekFrom::Start(offset))?;
            io::copy(&mut source.take(length), &mut self.open()?)
        });
        copied.with_context(|| cannot_write(&self.path))
    }

    /// Another file for the same name, with what this one holds so far.
    pub fn fork(&self) -> anyhow::Result<Self> {
        let mut fork = Self::like(&self.path, &self.model);
        if let Some(part) = self.part() {
            fork.append_file(part, 0)?;
        }
        Ok(fork)
    }

    /// Starts what is written on its way to the disk, so that a later sync has little to wait for.
    pub fn start_sync(&self) {
        if let Some(Ok(part)) = self.part().map(File::open) {
            let _only_advice = fadvise(part, 0, None, Advice::DontNeed);
        }
    }

    /// Gives the file its mode, and returns it to be synced.
    fn finish(&mut self) -> io::Result<File> {
        let file = self.open()?;
        if let Some(model) = self.model() {
            let mut mode = model.mode() & 0o777;
            let _only_root_can = fchown(&file, Some(model.uid()), None);
            if file.metadata()?.gid() != model.gid()
                && fchown(&file, None, Some(model.gid())).is_err()
            {
                // Those rights were meant for another group.
                mode &= !0o070;
            }
            if acl::copy(&self.model, &file).is_err() {
                // Those bits may be the most that an ACL gave to anyone, and not the group's own.
                mode &= !0o070;
            }
            // Some file systems have one mode for all files, and refuse to be told.
            if file.metadata()?.mode() & 0o777 != mode {
                file.set_permissions(Permissions::from_mode(mode))?;
            }
        }
        Ok(file)
    }

    /// Gives files their names. All are on the disk first, and so is each name before the next.
    pub fn commit_in_order(files: impl Into<Vec<Self>>) -> anyhow::Result<()> {
        Synced::new(files.into())?.name()
    }

    /// Gives the file its name once it is on the disk. Fails if something has that name.
    pub fn commit_new(mut self) -> anyhow::Result<()> {
        let path = self.path.clone();
        let commit = || {
            let folder = folder_of(&path);
            disk::sync(folder, vec![self.finish()?])?;
            let part = self.part.expect("it was finished");
            part.path.persist_noclobber(&path)?;
            disk::sync(folder, vec![File::open(folder)?])
        };
        commit().with_context(|| cannot_write(&path))
    }

    /// Like [`Staged::commit_in_order`], but if the disk is given up they get their names all
    /// the same, and may not survive a power loss.
    pub fn commit_anyhow(mut files: Vec<Self>) -> anyhow::Result<()> {
        let Some(first) = files.first().map(|file| file.path.clone()) else {
            return Ok(());
        };
        let sync = |files| match disk::sync(folder_of(&first), files) {
            Err(cause) if cause.get_ref().is_some_and(|it| it.is::<GivenUp>()) => Ok(()),
            synced => synced.with_context(|| cannot_write(&first)),
        };
        sync(Self::finish_all(&mut files)?)?;
        files.into_iter().try_for_each(|file| {
            let path = file.name()?;
            sync(vec![
                File::open(folder_of(&path)).context(cannot_write(&path))?,
            ])
        })
    }

    fn finish_all(files: &mut [Self]) -> anyhow::Result<Vec<File>> {
        let finish = |file: &mut Self| file.finish().with_context(|| cannot_write(&file.path));
        files.iter_mut().map(finish).collect()
    }

    /// Returns the name.
    fn name(self) -> anyhow::Result<PathBuf> {
        let Self { part, path, .. } = self;
        let named = part.expect("it was finished").path.persist(&path);
        named
            .map_err(|failure| failure.error)
            .with_context(|| cannot_write(&path))?;
        Ok(path)
    }
}

/// Files of one folder that are on the disk, and are to get their names one after another.
pub struct Synced(std::vec::IntoIter<Staged>);

impl Synced {
    /// Syncs `files`.
    pub fn new(mut files: Vec<Staged>) -> anyhow::Result<Self> {
        let finished = Staged::finish_all(&mut files)?;
        if let Some(Staged { path, .. }) = files.first() {
            disk::sync(folder_of(path), finished).with_context(|| cannot_write(path))?;
        }
        Ok(Self(files.into_iter()))
    }

    /// Gives them their names. Each is on the disk before the next.
    pub fn name(self) -> anyhow::Result<()> {
        Self::name_all(vec![self]).remove(0)
    }

    /// Does [`Synced::name`] for `lists` side by side, so that those of one folder share its syncs.
    pub fn name_all(mut lists: Vec<Self>) -> Vec<anyhow::Result<()>> {
        let mut outcomes: Vec<_> = lists.iter().map(|_| Ok(())).collect();
        loop {
            let mut named = Vec::new();
            for (list, outcome) in lists.iter_mut().zip(&mut outcomes) {
                if let Some(file) = list.0.next().filter(|_| outcome.is_ok()) {
                    match file.name() {
                        Ok(path) => named.push((path, outcome)),
                        Err(failure) => *outcome = Err(failure),
                    }
                }
            }
            if named.is_empty() {
                return outcomes;
            }
            let mut synced = BTreeMap::new();
            for (path, outcome) in named {
                let folder = folder_of(&path);
                let sync = || disk::sync(folder, vec![File::open(folder)?]);
                if let Err(cause) = synced.entry(folder.to_owned()).or_insert_with(sync) {
                    *outcome = Err(anyhow::anyhow!("{cause}")).context(cannot_write(&path));
                }
            }
        }
    }
}

/// Copies files of one folder, with their modes, to `NAME.WORD-N` for the first N that is free for all.
pub fn set_aside<const N: usize>(paths: [&Path; N], word: &str) -> anyhow::Result<[PathBuf; N]> {
    let mut names = (1..).map(|n| paths.map(|it| it.with_added_extension(format!("{word}-{n}"))));
    let free = names.find(|names| names.iter().all(|name| name.symlink_metadata().is_err()));
    let free = free.expect("there is no end to the names");
    let copy = |(name, path): (&PathBuf, &Path)| {
        let mut copy = Staged::like(name, path);
        copy.append_file(path, 0).map(|_| copy)
    };
    let copies: anyhow::Result<Vec<_>> = free.iter().zip(paths).map(copy).collect();
    Staged::commit_in_order(copies?).map(|()| free)
}

/// Replaces the file at `path` with `bytes`.
pub fn replace(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let mut file = Staged::new(path);
    file.append(|out| Ok(out.write_all(bytes)?))?;
    Staged::commit_in_order([file])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_replaces_files_but_no_folder_and_leaves_nothing_else() {
        let folder = tempfile::tempdir().unwrap();
        let commit = |names: [&str; 2], text: &str| {
            Staged::commit_in_order(names.map(|name| {
                let mut file = Staged::new(&folder.path().join(name));
                file.append(|out| Ok(write!(out, "{text} {name}")?))
                    .unwrap();
                file
            }))
        };
        let text = |name| std::fs::read_to_string(folder.path().join(name)).unwrap();
        commit(["a", "b"], "old").unwrap();
        commit(["b", "c"], "new").unwrap();
        assert_eq!(["a", "b", "c"].map(text), ["old a", "new b", "new c"]);
        std::fs::create_dir(folder.path().join("d")).unwrap();
        assert!(commit(["d", "a"], "newer").is_err());
        assert!(folder.path().join("d").is_dir() && text("a") == "old a");
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 4);
    }

    #[test]
    fn a_name_that_fails_stops_only_the_later_ones_of_its_own_list() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join("taken")).unwrap();
        let stage = |name: &&str| Staged::new(&folder.path().join(name));
        let list = |names: &[&str]| Synced::new(names.iter().map(stage).collect()).unwrap();
        let lists = [&["a", "taken", "b"][..], &["c", "d", "e"], &["f"]].map(list);
        let outcomes = Synced::name_all(lists.into());
        assert!(matches!(outcomes[..], [Err(_), Ok(()), Ok(())]));
        let entries = std::fs::read_dir(folder.path()).unwrap();
        let mut names: Vec<_> = entries.map(|it| it.unwrap().file_name()).collect();
        names.sort();
        assert_eq!(names, ["a", "c", "d", "e", "f", "taken"]);
    }

    #[test]
    fn files_of_any_number_of_pieces_come_back_as_they_were_written() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        for length in [0, 5, PIECE_BYTES, 2 * PIECE_BYTES + 1] {
            let bytes: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            let mut file = Staged::new(&path);
            for half in <[_; 2]>::from(bytes.split_at(length / 2)) {
                file.append(|out| Ok(out.write_all(half)?)).unwrap();
            }
            Staged::commit_in_order([file]).unwrap();
            assert!(read(&path).unwrap() == bytes);
        }
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}
