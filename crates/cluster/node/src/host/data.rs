//! A node's data folder: a lock, the name of its owner, the libraries, and a folder for each replica.

mod imported;
mod libraries;
mod reserve;
mod seats;

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nix::unistd::{AccessFlags, access};
use regraft_runtime::fs::{modified, read_dir, sync_all};
use regraft_runtime::sync::Mutex;
use regraft_store::{
    BlobId, ClusterTag, Folder, FormerLog, Generations, GroupId, Libraries, Wire, catalogue_owner,
    first_seat, open_existing,
};

pub(super) use self::reserve::no_room;
pub(super) use self::seats::SeatsFile;
pub use self::seats::{check_seats_file, is_at_rest, sample_seats_files};
use super::owner;
use super::stall::{self, Stopwatch};
use super::tenure::Tenure;
use crate::cluster::write_private;
use crate::{Cluster, GroupSpec, NodeName};

const LOCK_FILE: &str = "lock";
pub(super) const OWNER_FILE: &str = "owner";
pub(super) const MEMBER_FILE: &str = "member";
pub(super) const FOLDER_FILE: &str = "folder";
pub(super) const CONTROL_FOLDER: &str = "control";
/// An operator's list of jobs that the next start is to undelete.
const UNDELETE_FILE: &str = "undelete";
pub(super) const GROUPS_FOLDER: &str = "groups";
const LIBRARIES_FOLDER: &str = "libraries";

const LOG_FILE: &str = "log";
/// That of a group's folder while it is being removed.
const REMOVED_EXTENSION: &str = "removed";

/// A file's inode, length and time. One of them changes if it is replaced, cut or written to.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct FileState(u64, u64, (i64, i64));

pub(super) struct DataFolder {
    path: PathBuf,
    groups: PathBuf,
    /// The contents of its `owner` file.
    owner: String,
    /// Whether that file has yet to be given them.
    is_earlier: Mutex<bool>,
    pub cluster: ClusterTag,
    pub libraries: Arc<Libraries>,
    /// It times the calls that all replicas depend on.
    pub stopwatch: Stopwatch,
    lock: Mutex<File>,
}

impl DataFolder {
    /// Claims the folder at `path`. It refuses one that is in use, or is another node's. It tidies nothing,
    /// since the folder may yet be refused as another history's.
    pub fn open(path: &Path, cluster: &Cluster, name: &NodeName) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let lock = take_lock(path)?;
        reserve::release_if_full(path, reserve::free_bytes(path))?;
        let mut data = Self {
            path: path.to_owned(),
            groups: path.join(GROUPS_FOLDER),
            owner: owner::contents(name, cluster),
            is_earlier: Mutex::new(false),
            cluster: ClusterTag::of(cluster.id()),
            libraries: Arc::default(),
            stopwatch: Stopwatch::default(),
            lock: Mutex::new(lock),
        };
        data.claim(cluster, name)?;
        Folder::open(&data.groups)?;
        let libraries = data
            .stopwatch
            .watch(Folder::open(path.join(LIBRARIES_FOLDER))?);
        data.libraries = Arc::new(Libraries::default().on(libraries));
        Folder::open(path.join(CONTROL_FOLDER))?;
        data.make_private()?;
        sync_all(&File::open(path)?)?;
        sync_all(&File::open(path.join(".."))?)?;
        Ok(data)
    }

    /// Makes the folder say that it is this node's, unless it may be another's. An earlier release's stays
    /// as it is until [`Self::raise_format`], since the import may yet be given up.
    fn claim(&self, cluster: &Cluster, name: &NodeName) -> io::Result<()> {
        let path = self.path.join(OWNER_FILE);
        let found = match fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => None,
            found => Some(found?),
        };
        let is_current = found.as_deref() == Some(self.owner.as_bytes());
        if let Some(found) = found.as_ref().filter(|_| !is_current) {
            owner::check(found, name, cluster, || self.author())?;
        }
        // A log that cannot be read is its replica's trouble, and not the node's.
        let named = (self.log(GroupId::CATALOGUE).ok().flatten())
            .and_then(|log| catalogue_owner(&*log).ok()?);
        let member = super::membership::cluster_of(&self.path).map(|id| ClusterTag::of(&id));
        if named
            .iter()
            .chain(&member)
            .any(|named| *named != self.cluster)
        {
            return Err(io::Error::other(
                "it belongs to another cluster. Restore this node's own folder, or start with an \
                 empty one",
            ));
        }
        if is_current {
            return Ok(());
        }
        if found.is_none() && named.or(member).is_none() && self.may_be_anothers()? {
            return Err(io::Error::other(format!(
                "its file `{OWNER_FILE}` is missing, so it may be another cluster's. Restore that \
                 file, or start with an empty folder. If the folder is certainly this node's, an \
                 empty file `{OWNER_FILE}` will do"
            )));
        }
        let Some(found) = found else {
            return write_private(&path, self.owner.as_bytes());
        };
        *self.is_earlier.lock() = true;
        if member.is_some() || !owner::is_earlier(&found, name, cluster) {
            super::membership::keeping_home(&self.path, || self.raise_format())?;
        }
        Ok(())
    }

    /// Whether an earlier release can still run on it. This one has then changed none of that release's files.
    pub fn is_earlier(&self) -> bool {
        *self.is_earlier.lock()
    }

    /// Makes earlier releases refuse the folder, and tells whether they did not.
    pub fn raise_format(&self) -> io::Result<bool> {
        let mut is_earlier = self.is_earlier.lock();
        if *is_earlier {
            // In place, since its disk may be full. A file that is torn counts as damaged.
            let mut file = (File::options().write(true)).open(self.path.join(OWNER_FILE))?;
            file.write_all(self.owner.as_bytes())?;
            file.set_len(self.owner.len() as u64)?;
            sync_all(&file)?;
        }
        Ok(std::mem::take(&mut is_earlier))
    }

    /// Whether it has a log whose folder does not show that it is this cluster's.
    fn may_be_anothers(&self) -> io::Result<bool> {
        if !self.groups.try_exists()? {
            return Ok(false);
        }
        let is_doubtful = |folder: &PathBuf| {
            folder.join(LOG_FILE).exists() && SeatsFile::read(folder, self.cluster).is_none()
        };
        Ok((read_dir(&self.groups)?.iter()).any(|entry| is_doubtful(&entry.path())))
    }

    /// The node that began the logs of the first release, whose `owner` file may not tell.
    fn author(&self) -> Option<NodeName> {
        #[derive(serde::Serialize, serde::Deserialize)]
        struct Listing(String, String, GroupSpec, BlobId);
        impl Wire for Listing {}

        read_dir(&self.groups).ok()?.into_iter().find_map(|folder| {
            let bytes = fs::read(folder.path().join("listing")).ok()?;
            let Listing(_, _, spec, _) = Listing::from_bytes(&bytes).ok()?;
            let seat = first_seat(&*self.log(spec.id).ok()??).ok()??;
            spec.replicas.get(seat.index()).cloned()
        })
    }

    pub fn log(&self, group: GroupId) -> io::Result<Option<Box<dyn regraft_store::File>>> {
        open_existing(self.path_of(group).join(LOG_FILE))
    }

    /// How the log of `group` looks now, if there is one.
    pub fn log_state(&self, group: GroupId) -> Option<FileState> {
        let look = || fs::metadata(self.path_of(group).join(LOG_FILE));
        let found = self.stopwatch.time(look).ok()?;
        Some(FileState(
            found.ino(),
            found.len(),
            (found.mtime(), found.mtime_nsec()),
        ))
    }

    /// Keeps other users out. A folder that holds their files too stays as it is, but for the parts
    /// with circuits and libraries.
    fn make_private(&self) -> io::Result<()> {
        let own = [
            LOCK_FILE,
            OWNER_FILE,
            reserve::FILE,
            MEMBER_FILE,
            FOLDER_FILE,
            CONTROL_FOLDER,
            GROUPS_FOLDER,
            LIBRARIES_FOLDER,
            UNDELETE_FILE,
            imported::FOLDER,
        ];
        let is_own = |entry: fs::DirEntry| own.iter().any(|name| entry.file_name() == *name);
        let is_all_own = read_dir(&self.path)?.into_iter().all(is_own);
        let parts =
            [CONTROL_FOLDER, GROUPS_FOLDER, LIBRARIES_FOLDER].map(|name| self.path.join(name));
        for folder in parts.iter().chain(is_all_own.then_some(&self.path)) {
            let mode = fs::metadata(folder)?.permissions().mode();
            if mode & 0o077 != 0
                && let Err(cause) =
                    fs::set_permissions(folder, PermissionsExt::from_mode(mode & !0o077))
            {
                tracing::warn!(folder = %folder.display(), %cause, "cannot make a folder private");
            }
        }
        Ok(())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether the replica of `group` has a log.
    pub fn has_log(&self, group: GroupId) -> bool {
        self.path_of(group).join(LOG_FILE).exists()
    }

    /// The groups that have a folder here whose seats are intact, the newest first. A summary is left
    /// out unless the log is at least as long as it says.
    pub fn stored_groups(&self) -> io::Result<Vec<SeatsFile>> {
        let mut stored = Vec::new();
        for entry in read_dir(&self.groups)? {
            let folder = entry.path();
            if let Some(mut file) = SeatsFile::read(&folder, self.cluster) {
                let log = folder.join(LOG_FILE);
                (file.summary).take_if(|it| {
                    !log.metadata()
                        .is_ok_and(|log| log.is_file() && log.len() >= it.log_bytes)
                });
                stored.push((modified(&folder.join(seats::FILE)).ok(), file));
            }
        }
        stored.sort_by_key(|(written, _)| Reverse(*written));
        Ok(stored.into_iter().map(|(_, file)| file).collect())
    }

    /// The folder of a group's replica, made if need be, and what that now says of the seats. One that
    /// `resumes` needs no room.
    pub fn folder(&self, tenure: &Arc<Tenure>, resumes: bool) -> io::Result<(Folder, SeatsFile)> {
        self.hold_on()?;
        if !(resumes && self.has_log(tenure.spec.id)) {
            self.keep_reserve()?;
        }
        let path = self.path_of(tenure.spec.id);
        let folder = Folder::open(&path)?;
        let is_current =
            |it: &SeatsFile| it.tenure.has_seats_of(tenure) && self.has_log(tenure.spec.id);
        if let Some(stored) = SeatsFile::read(&path, self.cluster).filter(is_current) {
            return Ok((folder, stored));
        }
        let file = SeatsFile {
            tenure: tenure.clone(),
            summary: None,
        };
        file.write(&path, self.cluster).map(|()| (folder, file))
    }

    pub fn store_seats(&self, file: &SeatsFile) -> io::Result<()> {
        self.hold_on()?;
        file.write(&self.path_of(file.tenure.spec.id), self.cluster)
    }

    /// The log of `group`, if there is one, whose seat has moved by these `generations`.
    pub fn former_log(
        &self,
        group: GroupId,
        generations: Generations,
    ) -> io::Result<Option<FormerLog>> {
        self.check()?;
        let open = || FormerLog::open(&mut Folder::open(self.path_of(group))?, group, generations);
        let exists = self.path_of(group).join(LOG_FILE).try_exists()?;
        exists.then(open).transpose()
    }

    /// Fails unless the node's folder is at its path, or a copy of one that is no more. It is never
    /// made anew: a move to another file system looks like a removal, and what was saved in a new
    /// folder would be lost when the node is started on the old.
    pub fn hold_on(&self) -> io::Result<()> {
        self.stopwatch.time(|| self.keep_lock())
    }

    /// The same, but it does not join a call that has stalled.
    pub fn check(&self) -> io::Result<()> {
        match self.stopwatch.has_stalled() {
            true => Err(io::Error::new(io::ErrorKind::TimedOut, stall::CAUSE)),
            false => self.hold_on(),
        }
    }

    fn keep_lock(&self) -> io::Result<()> {
        let mut lock = self.lock.lock();
        let (held, owner) = (lock.metadata()?, self.path.join(OWNER_FILE));
        let is_held = |found: fs::Metadata| (found.dev(), found.ino()) == (held.dev(), held.ino());
        let is_in_place = fs::metadata(self.path.join(LOCK_FILE)).is_ok_and(is_held);
        if is_in_place && owner.exists() {
            return Ok(());
        }
        if held.nlink() > 0 || !fs::read(owner).is_ok_and(|it| it == self.owner.as_bytes()) {
            let cause =
                "its data folder has been moved or removed; put it back, or restart the node";
            return Err(io::Error::new(io::ErrorKind::NotFound, cause));
        }
        *lock = take_lock(&self.path)?;
        Ok(())
    }

    /// Fails if a new circuit's replica could not be opened.
    pub fn check_room(&self) -> io::Result<()> {
        self.check()?;
        if self.groups.try_exists()? {
            // Only a folder can be entered, whoever asks.
            access(&self.groups.join("."), AccessFlags::W_OK)?;
        }
        self.keep_reserve()?;
        reserve::check_bytes(&self.path)
    }

    fn keep_reserve(&self) -> io::Result<()> {
        reserve::check_inodes(&self.path)?;
        reserve::keep(&self.path, reserve::free_bytes(&self.path))
    }

    /// Gives the room that is kept back to control's log, if that needs it.
    pub fn release_reserve_if_full(&self) {
        let _tried_again = reserve::release_if_full(&self.path, reserve::free_bytes(&self.path));
    }

    /// Whether its disk is not nearly full.
    pub fn has_room(&self) -> bool {
        let free_bytes = || reserve::free_bytes(&self.path);
        !self.stopwatch.has_stalled()
            && reserve::is_ample(&self.path, self.stopwatch.time(free_bytes))
    }

    /// The IDs in the file `undelete`, if there is one.
    pub fn jobs_to_undelete(&self) -> io::Result<Option<Vec<String>>> {
        jobs_to_undelete(&self.path)
    }

    pub fn end_undeleting(&self) -> io::Result<()> {
        fs::remove_file(self.path.join(UNDELETE_FILE))
    }

    /// Finishes the removals that a kill has cut short.
    pub fn finish_removals(&self) {
        let folders = read_dir(&self.groups)
            .into_iter()
            .flatten()
            .map(|it| it.path());
        (folders.filter(|it| it.extension() == Some(REMOVED_EXTENSION.as_ref())))
            .for_each(|it| remove_group_folder(&it));
    }

    /// Removes a group's folder, if it is there.
    pub fn remove(&self, group: GroupId) {
        if self.path_of(group).exists() {
            self.release_library(group);
        }
        remove_group_folder(&self.path_of(group));
    }

    fn path_of(&self, group: GroupId) -> PathBuf {
        self.groups.join(group.to_string())
    }
}

/// The IDs in the file `undelete` of the `data` folder, if there is one.
pub fn jobs_to_undelete(data: &Path) -> io::Result<Option<Vec<String>>> {
    match fs::read_to_string(data.join(UNDELETE_FILE)) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        text => Ok(Some(text?.split_whitespace().map(Into::into).collect())),
    }
}

/// Removes a group's `folder`, if it is there. It is renamed first: a kill could else leave a log without
/// the file that tells whose it is, and nothing would ever remove that.
pub fn remove_group_folder(folder: &Path) {
    let doomed = folder.with_extension(REMOVED_EXTENSION);
    // A full disk may lack the room for the new name.
    let folder = fs::rename(folder, &doomed).map_or(folder, |()| &doomed);
    if let Err(cause) = fs::remove_dir_all(folder)
        && cause.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(folder = %folder.display(), %cause, "cannot remove a deleted group's folder");
    }
}

fn take_lock(folder: &Path) -> io::Result<File> {
    let lock = private_file(&folder.join(LOCK_FILE))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(fs::TryLockError::WouldBlock) => Err(io::Error::new(
            io::ErrorKind::ResourceBusy,
            "another node is running in it",
        )),
        Err(fs::TryLockError::Error(cause)) => Err(cause),
    }
}

/// Makes or empties a file that only its owner can read.
fn private_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(path)
}
