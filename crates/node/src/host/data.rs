//! A node's data folder: a lock, the name of its owner, the libraries, and a folder for each replica.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use regraft_store::{BlobId, Folder, GroupId, Libraries, Wire};
use serde::{Deserialize, Serialize};

use crate::cluster::write_private;
use crate::{Cluster, Listing, NodeName};

const FORMAT: u32 = 2;
const LISTING_FILE: &str = "listing";

/// A copy of a group's entry in the catalogue, so that its replica can start while the catalogue
/// is out of reach. A damaged copy is ignored and written again.
#[derive(Serialize, Deserialize)]
struct StoredListing {
    listing: Listing,
    checksum: BlobId,
}

impl Wire for Listing {}
impl Wire for StoredListing {}

pub(super) struct DataFolder {
    groups: PathBuf,
    pub libraries: Arc<Libraries>,
    _lock: File,
}

impl DataFolder {
    /// Claims the folder at `path`. It refuses one that is in use, or is another node's.
    pub fn open(path: &Path, cluster: &Cluster, name: &NodeName) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let lock = File::create(path.join("lock"))?;
        lock.try_lock().map_err(|cause| match cause {
            fs::TryLockError::WouldBlock => io::Error::other("another node is running in it"),
            fs::TryLockError::Error(cause) => cause,
        })?;
        claim(&path.join("owner"), cluster, name)?;
        let groups = path.join("groups");
        Folder::open(&groups)?;
        let libraries = Box::new(Folder::open(path.join("libraries"))?);
        File::open(path)?.sync_all()?;
        File::open(path.join(".."))?.sync_all()?;
        Ok(Self {
            groups,
            libraries: Arc::new(Libraries::default().on(libraries)),
            _lock: lock,
        })
    }

    /// The groups that have a folder here with an intact listing, the newest first.
    pub fn listings(&self) -> io::Result<Vec<Listing>> {
        let mut listings = Vec::new();
        for entry in fs::read_dir(&self.groups)? {
            let folder = entry?.path();
            let made = fs::metadata(folder.join(LISTING_FILE)).and_then(|file| file.modified());
            listings.extend(made.ok().zip(read_listing(&folder)));
        }
        listings.sort_by_key(|(made, _)| Reverse(*made));
        Ok(listings.into_iter().map(|(_, listing)| listing).collect())
    }

    /// The folder of a group's replica, made if need be.
    pub fn folder(&self, listing: &Listing) -> io::Result<Folder> {
        let path = self.path_of(listing.spec.id);
        let folder = Folder::open(&path)?;
        if read_listing(&path).is_none() {
            let stored = StoredListing {
                listing: listing.clone(),
                checksum: BlobId::of(&listing.to_bytes()),
            };
            fs::write(path.join(LISTING_FILE), stored.to_bytes())?;
        }
        Ok(folder)
    }

    /// Removes a deleted group's folder, if it is there.
    pub fn remove(&self, group: GroupId) {
        match fs::remove_dir_all(self.path_of(group)) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(%group, %cause, "cannot remove a deleted group's folder");
            }
            _ => {}
        }
    }

    fn path_of(&self, group: GroupId) -> PathBuf {
        self.groups.join(group.to_string())
    }
}

/// Makes the file at `path` say that its folder is this node's, unless it names another.
///
/// The line stands twice, so that damage cannot make it name another node. A folder whose file is
/// damaged is taken over, which is as safe as any old disk: its replicas catch up before they count.
fn claim(path: &Path, cluster: &Cluster, name: &NodeName) -> io::Result<()> {
    let line = line_of(name, cluster, FORMAT);
    let (wanted, found) = (line.repeat(2), fs::read(path).unwrap_or_default());
    if found == wanted.as_bytes() {
        return Ok(());
    }
    if let Some(owner) = owner(&found, cluster).filter(|owner| *owner != line_of(name, cluster, 1))
    {
        return Err(io::Error::other(format!(
            "it belongs to {}; this is {}",
            owner.trim(),
            line.trim()
        )));
    }
    write_private(path, wanted.as_bytes())
}

fn line_of(name: &NodeName, cluster: &Cluster, format: u32) -> String {
    format!("node {name} of cluster {}, format {format}\n", cluster.id())
}

/// The line in an `owner` file, unless that is damaged.
fn owner<'a>(file: &'a [u8], cluster: &Cluster) -> Option<&'a str> {
    let text = str::from_utf8(file).ok()?;
    if let Some((first, second)) = text.split_at_checked(text.len() / 2)
        && first == second
    {
        return first.starts_with("node ").then_some(first);
    }
    // Format 1 has the line once. It is believed if it names a node of this cluster, or a cluster
    // whose ID is too unlike this one's to be a damaged copy.
    let (name, id) =
        (text.strip_prefix("node ")?.strip_suffix(", format 1\n")?).split_once(" of cluster ")?;
    let own = cluster.id().to_string();
    let differences = id.bytes().zip(own.bytes()).filter(|(a, b)| a != b).count();
    let is_member = name
        .parse()
        .is_ok_and(|name| cluster.member(&name).is_some());
    let is_foreign = differences > own.len() / 2 && id.bytes().all(|at| at.is_ascii_hexdigit());
    (is_foreign || (id == own && is_member)).then_some(text)
}

fn read_listing(folder: &Path) -> Option<Listing> {
    let stored = StoredListing::from_bytes(&fs::read(folder.join(LISTING_FILE)).ok()?).ok()?;
    (stored.checksum == BlobId::of(&stored.listing.to_bytes())).then_some(stored.listing)
}
