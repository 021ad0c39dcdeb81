//! A machine's disk: a real folder, and a record of how much of it has been synced.
//!
//! It promises no more than POSIX does. A sync of a file saves its contents and not its name. A sync of a
//! folder saves its names and nothing in them. A loss of power keeps or undoes each other change by chance.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempPath;

/// All that a file or a folder holds. By default, an empty folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Image {
    /// A file's bytes.
    File(Vec<u8>),
    /// A folder's entries, by name.
    Folder(BTreeMap<OsString, Image>),
}

impl Default for Image {
    fn default() -> Self {
        Self::Folder(BTreeMap::new())
    }
}

impl Image {
    fn read(path: &Path) -> io::Result<Self> {
        if !path.is_dir() {
            return fs::read(path).map(Self::File);
        }
        let read = |entry: fs::DirEntry| Ok((entry.file_name(), Self::read(&entry.path())?));
        let entries = fs::read_dir(path)?.map(|entry| read(entry?));
        entries.collect::<io::Result<_>>().map(Self::Folder)
    }

    /// Makes `path` hold just this. Files that are there already stay the same files.
    fn write(&self, path: &Path) -> io::Result<()> {
        let entries = match self {
            Self::File(bytes) if fs::read(path).is_ok_and(|old| old == *bytes) => return Ok(()),
            Self::File(bytes) => return fs::write(path, bytes),
            Self::Folder(entries) => entries,
        };
        fs::create_dir_all(path)?;
        for old in fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()? {
            match (entries.get(&old.file_name()), old.path().is_dir()) {
                (Some(Self::Folder(_)), true) | (Some(Self::File(_)), false) => {}
                (_, true) => fs::remove_dir_all(old.path())?,
                (_, false) => fs::remove_file(old.path())?,
            }
        }
        (entries.iter()).try_for_each(|(name, image)| image.write(&path.join(name)))
    }
}

/// An inode's number, and when it was made if the file system tells. A removed folder's number is used again.
type Inode = (u64, Option<SystemTime>);

fn inode_of(found: &Metadata) -> Inode {
    (found.ino(), found.created().ok())
}

/// Returns once whatever is made from now on is younger than `born`. File systems go by a clock that ticks
/// every few milliseconds.
fn await_tick_after(born: SystemTime) {
    let now =
        || Duration::try_from(clock_gettime(ClockId::RealtimeCoarse)).map(|it| UNIX_EPOCH + it);
    while now().is_ok_and(|now| now <= born) {
        std::thread::sleep(Duration::from_micros(200));
    }
}

#[derive(Clone)]
enum Contents {
    File(Vec<u8>),
    Folder(BTreeMap<OsString, Inode>),
}

/// Keeps a file or a folder readable, and nothing else from passing for it after its removal.
enum Handle {
    /// A second name, outside the disk. Unlike an open file, it counts against no limit.
    Link(TempPath),
    /// Where a folder was last seen. It cannot be linked, but it is known by its birth, and empty once removed.
    Folder(PathBuf),
    /// For a file with no name, or a folder with no time of birth.
    Open(File),
}

impl Handle {
    /// For what was `found` at `path`. A link is made in the folder `links`.
    fn new(path: &Path, found: &Metadata, links: &Path) -> io::Result<Self> {
        if let (true, Ok(born)) = (found.is_dir() && found.nlink() > 0, found.created()) {
            await_tick_after(born);
            return path.canonicalize().map(Self::Folder);
        }
        if found.is_dir() || found.nlink() == 0 {
            return File::open(path).map(Self::Open);
        }
        let name = path.canonicalize()?;
        let link = tempfile::Builder::new().make_in(links, |link| fs::hard_link(&name, link))?;
        Ok(Self::Link(link.into_temp_path()))
    }

    fn path(&self) -> PathBuf {
        match self {
            Self::Link(path) => path.to_path_buf(),
            Self::Folder(path) => path.clone(),
            Self::Open(file) => path_of(file),
        }
    }
}

struct Tracked {
    handle: Handle,
    synced: Contents,
    /// The number of the sync that saved that.
    sync: u64,
}

/// What a sync will have saved once it ends.
pub(crate) struct BegunSync(Inode, Contents, u64);

pub(crate) struct Disk {
    /// Holds the folder, and those that it has replaced, so that no new file gets the inode of one of theirs.
    parent: PathBuf,
    replacements: u32,
    tracked: BTreeMap<Inode, Tracked>,
    syncs: u64,
}

/// A path to `file` that does not depend on its name.
fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

impl Disk {
    /// An empty one, within the new folder `parent`.
    pub fn new(parent: PathBuf) -> io::Result<Self> {
        let disk = Self {
            parent,
            replacements: 0,
            tracked: BTreeMap::new(),
            syncs: 0,
        };
        fs::create_dir_all(disk.folder()).map(|()| disk)
    }

    pub fn folder(&self) -> PathBuf {
        self.parent.join("disk")
    }

    /// What a running program would read.
    pub fn image(&self) -> io::Result<Image> {
        Image::read(&self.folder())
    }

    /// Takes the folder away, with all of its files.
    pub fn retire(&mut self) -> io::Result<()> {
        self.replacements += 1;
        fs::rename(
            self.folder(),
            self.parent.join(self.replacements.to_string()),
        )
    }

    /// Makes `image` all that it holds, and all of that synced.
    pub fn restore(&mut self, image: &Image) -> io::Result<()> {
        self.tracked.clear();
        image.write(&self.folder())?;
        let root = self.track(&self.folder())?;
        self.sync_tree(root)
    }

    fn sync_tree(&mut self, inode: Inode) -> io::Result<()> {
        let contents = self.read(inode)?;
        if let Contents::Folder(names) = &contents {
            names.values().try_for_each(|&it| self.sync_tree(it))?;
        }
        self.end_sync(BegunSync(inode, contents, self.syncs));
        Ok(())
    }

    pub fn begin_sync(&mut self, file: &File) -> io::Result<BegunSync> {
        let inode = self.track_as(file.metadata()?, || path_of(file))?;
        self.syncs += 1;
        Ok(BegunSync(inode, self.read(inode)?, self.syncs))
    }

    pub fn end_sync(&mut self, BegunSync(inode, contents, sync): BegunSync) {
        if let Some(tracked) = self.tracked.get_mut(&inode).filter(|it| it.sync <= sync) {
            (tracked.synced, tracked.sync) = (contents, sync);
        }
    }

    fn track(&mut self, path: &Path) -> io::Result<Inode> {
        self.track_as(path.metadata()?, || path.into())
    }

    fn track_as(&mut self, found: Metadata, path: impl Fn() -> PathBuf) -> io::Result<Inode> {
        let inode = inode_of(&found);
        match self.tracked.get_mut(&inode).map(|it| &mut it.handle) {
            // It may have been renamed.
            Some(Handle::Folder(last)) if found.nlink() > 0 => *last = path().canonicalize()?,
            Some(_) => {}
            None => {
                let synced = match found.is_dir() {
                    true => Contents::Folder(BTreeMap::new()),
                    false => Contents::File(Vec::new()),
                };
                let (handle, sync) = (Handle::new(&path(), &found, &self.parent)?, 0);
                let tracked = Tracked {
                    handle,
                    synced,
                    sync,
                };
                self.tracked.insert(inode, tracked);
            }
        }
        Ok(inode)
    }

    /// Notes where `folder` and all folders in it are now.
    fn track_folders(&mut self, folder: &Path) -> io::Result<Inode> {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                self.track_folders(&entry.path())?;
            }
        }
        self.track(folder)
    }

    /// What `inode` holds now.
    fn read(&mut self, inode: Inode) -> io::Result<Contents> {
        let Tracked { handle, synced, .. } = &self.tracked[&inode];
        if let Contents::File(_) = synced {
            return fs::read(handle.path()).map(Contents::File);
        }
        let (mut names, path) = (BTreeMap::new(), handle.path());
        if !path.metadata().is_ok_and(|it| inode_of(&it) == inode) {
            return Ok(Contents::Folder(names));
        }
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            names.insert(
                entry.file_name(),
                self.track_as(entry.metadata()?, || entry.path())?,
            );
        }
        Ok(Contents::Folder(names))
    }

    /// Whether the file at `path` is there, with its name synced, and with `bytes` in its synced part.
    pub fn has_synced(&self, path: &Path, bytes: &[u8]) -> bool {
        let synced = |inode: &Inode| Some(&self.tracked.get(inode)?.synced);
        let root = self
            .folder()
            .metadata()
            .ok()
            .and_then(|it| synced(&inode_of(&it)));
        let file = root.and_then(|root| {
            path.iter().try_fold(root, |folder, name| match folder {
                Contents::Folder(names) => synced(names.get(name)?),
                Contents::File(_) => None,
            })
        });
        matches!(file, Some(Contents::File(all)) if memchr::memmem::find(all, bytes).is_some())
            && self.folder().join(path).exists()
    }

    /// What a loss of power might leave. With no `luck`, that is only what has been synced.
    pub fn remains(&mut self, luck: Option<u64>) -> io::Result<Image> {
        let root = self.track_folders(&self.folder())?;
        self.remains_of(root, luck)
    }

    fn remains_of(&mut self, inode: Inode, luck: Option<u64>) -> io::Result<Image> {
        let synced = self.tracked[&inode].synced.clone();
        let written = match luck {
            Some(_) => self.read(inode)?,
            None => synced.clone(),
        };
        match (synced, written) {
            (Contents::File(synced), Contents::File(written)) => {
                let random = Xoshiro256PlusPlus::seed_from_u64(luck.unwrap_or(0));
                Ok(Image::File(tear(synced, written, random)))
            }
            (Contents::Folder(synced), Contents::Folder(written)) => {
                let mut entries = BTreeMap::new();
                for name in BTreeSet::from_iter(synced.keys().chain(written.keys())) {
                    let (old, new) = (synced.get(name), written.get(name));
                    let luck = luck.map(|luck| luck_of(name, luck));
                    if let Some(&kept) = if luck.is_some_and(|it| it % 2 == 0) {
                        new
                    } else {
                        old
                    } {
                        entries.insert(name.clone(), self.remains_of(kept, luck)?);
                    }
                }
                Ok(Image::Folder(entries))
            }
            _ => unreachable!("an inode keeps its kind"),
        }
    }
}

/// That of the entry `name`, in a folder with this `luck`. A temporary file's name begins with a dot, and the
/// rest of it differs from run to run.
fn luck_of(name: &OsString, luck: u64) -> u64 {
    let name = Some(name).filter(|it| !it.as_encoded_bytes().starts_with(b"."));
    BuildHasherDefault::<DefaultHasher>::new().hash_one((luck, name))
}

/// A file with none, all or the first part of the changes from `synced` to `written`.
fn tear(mut synced: Vec<u8>, written: Vec<u8>, mut random: impl Rng) -> Vec<u8> {
    if synced == written {
        return synced;
    }
    let same = synced.iter().zip(&written).take_while(|(a, b)| a == b);
    let reached = random.random_range(same.count()..=written.len());
    match random.random_range(0..4) {
        0 => written,
        1 => {
            synced.resize(synced.len().max(reached), 0);
            synced[..reached].copy_from_slice(&written[..reached]);
            synced
        }
        _ => synced,
    }
}
