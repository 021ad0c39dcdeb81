//! A node's data folder: a lock, the name of its owner, the libraries, and a folder for each replica.

mod catalogue;
mod deleted;
mod inputs;
mod jobs;
mod libraries;
mod listing;
mod reserve;

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use nix::unistd::{AccessFlags, access};
use regraft_runtime::fs::{modified, read_dir, sync_all};
use regraft_runtime::sync::Mutex;
use regraft_store::{
    ClusterTag, Disk, Folder, GroupId, Libraries, adopt_catalogue, catalogue_owner, first_seat,
    is_unmarked_catalogue,
};

use self::inputs::Inputs;
pub(super) use self::reserve::no_room;
use super::owner;
use super::stall::{self, Stopwatch};
use crate::cluster::write_private;
use crate::{Cluster, Listing, NodeName};

const LOCK_FILE: &str = "lock";
const OWNER_FILE: &str = "owner";
/// Stands in a folder that began empty, until all of its replicas have caught up.
const COPYING_FILE: &str = "copying";
const GROUPS_FOLDER: &str = "groups";
const LIBRARIES_FOLDER: &str = "libraries";

const LOG_FILE: &str = "log";
/// Stands in the folder of a replica that has caught up while others are still copying.
const COPIED_FILE: &str = "copied";
/// In the catalogue's folder, if an older node has gained that seat and is yet to catch up in it.
const ADDED_FILE: &str = "added";

pub(super) struct DataFolder {
    path: PathBuf,
    groups: PathBuf,
    /// Where deleted groups are set aside. It is locked while anything enters or leaves.
    deleted: Mutex<PathBuf>,
    /// The contents of its `owner` file.
    owner: String,
    pub cluster: ClusterTag,
    pub libraries: Arc<Libraries>,
    pub inputs: Inputs,
    /// It times the calls that all replicas depend on.
    pub stopwatch: Stopwatch,
    is_copying: AtomicBool,
    lock: Mutex<File>,
}

impl DataFolder {
    /// Claims the folder at `path`. It refuses one that is in use, or is another node's.
    pub fn open(path: &Path, cluster: &Cluster, name: &NodeName) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let lock = take_lock(path)?;
        let mut data = Self {
            path: path.to_owned(),
            groups: path.join(GROUPS_FOLDER),
            deleted: Mutex::new(path.join(deleted::FOLDER)),
            owner: owner::contents(name, cluster),
            cluster: ClusterTag::of(cluster.id()),
            libraries: Arc::default(),
            inputs: Inputs::read(path),
            stopwatch: Stopwatch::default(),
            is_copying: AtomicBool::new(path.join(COPYING_FILE).exists()),
            lock: Mutex::new(lock),
        };
        reserve::release_if_full(path, reserve::free_bytes(path))?;
        data.claim(cluster, name)?;
        data.purge_for_room();
        let is_emptied = cluster.catalogue_replicas().contains(name)
            && read_dir(&data.groups).is_ok_and(|groups| groups.is_empty());
        if is_emptied || !data.groups.exists() {
            data.begin_copying()?;
        }
        let libraries = data
            .stopwatch
            .watch(Folder::open(path.join(LIBRARIES_FOLDER))?);
        data.libraries = Arc::new(Libraries::default().on(libraries));
        data.make_private()?;
        sync_all(&File::open(path)?)?;
        sync_all(&File::open(path.join(".."))?)?;
        Ok(data)
    }

    /// Makes the folder and its catalogue's log say that they are this node's, unless they may be
    /// another's.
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
        if named.is_some_and(|named| named != self.cluster) {
            return Err(io::Error::other(
                "its catalogue belongs to another cluster. Restore this node's own folder, or start \
                 with an empty one",
            ));
        }
        if is_current {
            return Ok(());
        }
        if found.is_none() && named.is_none() && self.may_be_anothers()? {
            return Err(io::Error::other(format!(
                "its file `{OWNER_FILE}` is missing, so it may be another cluster's. Restore that \
                 file, or start with an empty folder. If the folder is certainly this node's, an \
                 empty file `{OWNER_FILE}` will do"
            )));
        }
        if let Some(mut log) = self.log(GroupId::CATALOGUE)? {
            log.reload()?;
            if is_unmarked_catalogue(&*log)? {
                adopt_catalogue(&mut *log, self.cluster)?;
            }
        }
        match write_private(&path, self.owner.as_bytes()) {
            // An earlier release kept no room back, but its file has a block to spare.
            Err(cause) if cause.kind() == io::ErrorKind::StorageFull && found.is_some() => {
                let mut file = File::options().write(true).open(&path)?;
                file.write_all(self.owner.as_bytes())?;
                file.set_len(self.owner.len() as u64)?;
                sync_all(&file)
            }
            outcome => outcome,
        }
    }

    /// Whether it has a log whose folder does not show that it is this cluster's.
    fn may_be_anothers(&self) -> io::Result<bool> {
        if !self.groups.try_exists()? {
            return Ok(false);
        }
        let is_doubtful = |folder: &PathBuf| {
            folder.join(LOG_FILE).exists() && !listing::is_of(folder, self.cluster)
        };
        Ok((read_dir(&self.groups)?.iter()).any(|entry| is_doubtful(&entry.path())))
    }

    /// The node that began the logs.
    fn author(&self) -> Option<NodeName> {
        self.listings().ok()?.into_iter().find_map(|listing| {
            let seat = first_seat(&*self.log(listing.spec.id).ok()??).ok()??;
            listing.spec.replicas.get(seat.index()).cloned()
        })
    }

    fn log(&self, group: GroupId) -> io::Result<Option<Box<dyn regraft_store::File>>> {
        let open = || Folder::open(self.path_of(group))?.open(LOG_FILE);
        let exists = self.path_of(group).join(LOG_FILE).try_exists()?;
        exists.then(open).transpose()
    }

    /// Keeps other users out. A folder that holds their files too stays as it is, but for the parts
    /// with circuits and libraries.
    fn make_private(&self) -> io::Result<()> {
        let own = [
            LOCK_FILE,
            OWNER_FILE,
            COPYING_FILE,
            reserve::FILE,
            inputs::FILE,
            jobs::FOLDER,
            deleted::FOLDER,
            deleted::UNDELETE_FILE,
            GROUPS_FOLDER,
            LIBRARIES_FOLDER,
        ];
        let is_own = |entry: fs::DirEntry| own.iter().any(|name| entry.file_name() == *name);
        let is_all_own = read_dir(&self.path)?.into_iter().all(is_own);
        let parts = [GROUPS_FOLDER, LIBRARIES_FOLDER].map(|name| self.path.join(name));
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

    fn begin_copying(&self) -> io::Result<()> {
        self.is_copying.store(true, Relaxed);
        private_file(&self.path.join(COPYING_FILE))?;
        Folder::open(&self.groups).map(drop)
    }

    /// Whether the folder began empty, and not all of its replicas have caught up since.
    pub fn is_copying(&self) -> bool {
        self.is_copying.load(Relaxed)
    }

    /// Whether that holds of the replica of `group`. It does of a seat that the catalogue has gained.
    pub fn is_new_to(&self, group: GroupId) -> bool {
        let has = |file| self.path_of(group).join(file).exists();
        (self.is_copying() && !has(COPIED_FILE)) || (group == GroupId::CATALOGUE && has(ADDED_FILE))
    }

    /// Notes that the replica of `group` has caught up. A note that is lost only costs a wait.
    pub fn note_copied(&self, group: GroupId) {
        if group == GroupId::CATALOGUE {
            let _mostly_absent = fs::remove_file(self.path_of(group).join(ADDED_FILE));
        }
        if self.is_copying()
            && let Err(cause) = private_file(&self.path_of(group).join(COPIED_FILE))
        {
            tracing::warn!(%group, %cause, "cannot note that a replica has caught up");
        }
    }

    /// Likewise for all of the node's replicas.
    pub fn end_copying(&self) {
        if self.is_copying.swap(false, Relaxed)
            && let Err(cause) = fs::remove_file(self.path.join(COPYING_FILE))
        {
            tracing::warn!(%cause, "cannot note that the node has caught up");
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether the replica of `group` has a log.
    pub fn has_log(&self, group: GroupId) -> bool {
        self.path_of(group).join(LOG_FILE).exists()
    }

    /// The groups that have a folder here with an intact listing, the newest first.
    pub fn listings(&self) -> io::Result<Vec<Listing>> {
        let mut listings = Vec::new();
        for entry in read_dir(&self.groups)? {
            let folder = entry.path();
            let made = modified(&folder.join(listing::FILE));
            listings.extend(made.ok().zip(listing::read(&folder, self.cluster)));
        }
        listings.sort_by_key(|(made, _)| Reverse(*made));
        Ok(listings.into_iter().map(|(_, listing)| listing).collect())
    }

    /// The folder of a group's replica, made if need be.
    pub fn folder(&self, listing: &Listing) -> io::Result<Folder> {
        self.hold_on()?;
        if !self.groups.try_exists()? {
            self.begin_copying()?;
        }
        if listing.spec.id != GroupId::CATALOGUE {
            self.bring_back(listing.spec.id)?;
            self.keep_reserve()?;
        }
        let path = self.path_of(listing.spec.id);
        let folder = Folder::open(&path)?;
        if listing::read(&path, self.cluster).is_none() {
            let id = listing.spec.id;
            if id == GroupId::CATALOGUE && !self.is_copying() && !self.has_log(id) {
                private_file(&path.join(ADDED_FILE))?;
            }
            listing::write(&path, listing, self.cluster)?;
        }
        Ok(folder)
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
        self.purge_for_room();
        reserve::check_inodes(&self.path)?;
        reserve::keep(&self.path, reserve::free_bytes(&self.path))
    }

    /// Whether its disk is not nearly full.
    pub fn has_room(&self) -> bool {
        self.can_spare(0)
    }

    /// Whether that would hold with so many more `bytes` on it.
    pub fn can_spare(&self, bytes: u64) -> bool {
        let free_bytes = || Some(reserve::free_bytes(&self.path)?.saturating_sub(bytes));
        !self.stopwatch.has_stalled() && reserve::is_ample(self.stopwatch.time(free_bytes))
    }

    /// Whether little is left of the room that was kept back.
    pub fn is_reserve_nearly_spent(&self) -> bool {
        let look = || reserve::is_nearly_spent(&self.path);
        !self.stopwatch.has_stalled() && self.stopwatch.time(look)
    }

    /// Gives up the room that is kept back, and tells whether there was any.
    pub fn release_reserve(&self) -> bool {
        fs::remove_file(self.path.join(reserve::FILE)).is_ok()
    }

    fn path_of(&self, group: GroupId) -> PathBuf {
        self.groups.join(group.to_string())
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
