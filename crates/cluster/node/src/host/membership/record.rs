//! The file `member` of a data folder: who the folder is, which history it has followed, and where the
//! others were. So a node that starts while control is away still finds its peers.
//!
//! It holds [`TITLE`], a checksum and a [`Record`]. A folder whose file is missing or damaged has followed
//! no history. Unless it has [kept its ID](folder), it joins as its node's replacement.

mod folder;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use regraft_control::{FolderId, Holding};
use regraft_controller::{Orders, Position};
use regraft_runtime::fs::{identity, is_put_back, is_put_back_since, is_same_inode, read_dir};
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use regraft_store::{BlobId, GroupId, Wire};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::founding::Founders;
use crate::cluster::{Keys, write_private};
use crate::host::data::{CONTROL_FOLDER, MEMBER_FILE, OWNER_FILE};
use crate::host::deleted::Hidden;
use crate::network::Network;
use crate::{Address, Host, NodeName};

const TITLE: &[u8] = b"regraft member 1\n";
/// The identity of no file.
const ELSEWHERE: u128 = 0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Record {
    /// The ID of its cluster.
    cluster: String,
    folder: FolderId,
    /// A hash of each key that it has run with, the latest last.
    keys: Vec<BlobId>,
    /// The earliest moment that is known to explain all that the folder holds, and a digest of that. With
    /// a later one, copies of folders that were made minutes apart would seem to be from two histories.
    followed: Option<(Position, u128)>,
    contacts: Vec<String>,
    addresses: BTreeMap<NodeName, Address>,
    /// The identity of its file `owner` when control last gave it orders. No copy has the same.
    home: Option<u128>,
    /// How often its node had joined by then.
    joins: u64,
    /// So that it shows no deleted job while control is away.
    hidden: Hidden,
    /// Until it has had orders: the voters of each founding that it has agreed to, and how often. So each
    /// agreement takes a write, and a node whose disk has failed is left out of the next attempt.
    foundings: BTreeMap<Founders, u64>,
}

impl Wire for Record {}

impl Record {
    fn new(folder: Option<FolderId>) -> Self {
        Self {
            cluster: String::new(),
            folder: folder.unwrap_or_else(|| FolderId(random())),
            keys: Vec::new(),
            followed: None,
            contacts: Vec::new(),
            addresses: BTreeMap::new(),
            home: None,
            joins: 0,
            hidden: Hidden::new(),
            foundings: BTreeMap::new(),
        }
    }

    fn decode(file: &[u8]) -> Option<Self> {
        let (checksum, body) = file.strip_prefix(TITLE)?.split_first_chunk()?;
        (BlobId::of(body).0 == *checksum).then(|| Self::from_bytes(body).ok())?
    }

    fn encode(&self) -> Vec<u8> {
        seal(&self.to_bytes())
    }
}

/// The ID of the cluster that the file in the folder `data` names, if it can be read.
pub(in crate::host) fn cluster_of(data: &Path) -> Option<String> {
    Some(Record::decode(&std::fs::read(data.join(MEMBER_FILE)).ok()?)?.cluster)
}

/// Whether the folder `data` has had a restore that writes only what differs, and so leaves `owner` alone.
///
/// This file is new after the first orders of each start. But a node votes before those, so a short run may change
/// only control's log. A log that nobody writes keeps its sign for good, which therefore ends with this file's next write.
fn has_files_put_back(data: &Path) -> bool {
    let path = data.join(MEMBER_FILE);
    let logs = read_dir(&data.join(CONTROL_FOLDER)).unwrap_or_default();
    is_put_back(&path) || (logs.iter()).any(|it| is_put_back_since(&it.path(), &path))
}

/// Does `rewrite` to the file `owner` of the folder `data`. A folder that was no copy does not become one by that.
pub(crate) fn keeping_home<T>(
    data: &Path,
    rewrite: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let (owner, path) = (data.join(OWNER_FILE), data.join(MEMBER_FILE));
    let (before, outcome) = (identity(&owner)?, rewrite()?);
    let record = std::fs::read(&path).ok().and_then(|it| Record::decode(&it));
    if let Some(record) = record.filter(|it| it.home == Some(before) && !has_files_put_back(data)) {
        let home = Some(identity(&owner)?);
        let _or_it_passes_for_a_copy = write_private(&path, &Record { home, ..record }.encode());
    }
    Ok(outcome)
}

fn seal(body: &[u8]) -> Vec<u8> {
    [TITLE, &BlobId::of(body).0, body].concat()
}

/// For fuzzing: the bodies of valid files.
#[doc(hidden)]
pub fn sample_member_files() -> Vec<Vec<u8>> {
    let address = Address {
        host: "a".into(),
        port: 1,
    };
    let (contacts, addresses) = (
        vec!["local@a:1".into()],
        [(NodeName::local(), address)].into(),
    );
    vec![
        Record {
            cluster: "1".into(),
            folder: FolderId(1),
            keys: vec![BlobId::of(b"key")],
            followed: None,
            contacts,
            addresses,
            home: Some(7),
            joins: 2,
            hidden: Hidden::new(),
            foundings: [(["local".into()].into(), 1)].into(),
        }
        .to_bytes(),
    ]
}

/// For fuzzing: whether a file with this `body` and a true checksum is read. If so, it must read back.
#[doc(hidden)]
pub fn check_member_file(body: &[u8]) -> bool {
    let record = Record::decode(&seal(body));
    assert_eq!(
        record.as_ref().and_then(|it| Record::decode(&it.encode())),
        record
    );
    record.is_some()
}

/// The decisions that leave a trace in a folder: its groups' seats, and which jobs are deleted.
#[derive(Default)]
struct Decisions {
    groups: BTreeMap<GroupId, (regraft_control::JobKey, u128)>,
    jobs: u128,
}

#[derive(Serialize, Deserialize)]
struct Hashed<T>(T);

impl<T: Serialize + serde::de::DeserializeOwned> Wire for Hashed<T> {}

fn hash(value: impl Serialize + serde::de::DeserializeOwned) -> u128 {
    u128::from_le_bytes(BlobId::of(&Hashed(value).to_bytes()).0)
}

impl Decisions {
    /// Takes `orders`, and returns a digest of all.
    fn update(&mut self, orders: &Orders) -> u128 {
        let assignment = &orders.assignment;
        if orders.is_whole {
            self.groups.clear();
        }
        for (&id, Holding { job, seats, .. }) in &assignment.groups {
            let seats = Vec::from_iter(seats.iter().map(|it| (it.node, it.generation)));
            self.groups.insert(id, (*job, hash((id, seats))));
        }
        if let Some(jobs) = &assignment.jobs {
            self.groups.retain(|_, (job, _)| !jobs.is_purged(*job));
            self.jobs = hash(jobs.clone());
        }
        let rest = self.jobs ^ hash(assignment.version.recoveries);
        self.groups.values().fold(rest, |all, it| all ^ it.1)
    }
}

/// Keeps the file up to date.
pub(super) struct Keeper {
    path: PathBuf,
    home: Mutex<u128>,
    current: Mutex<(Record, Decisions)>,
    /// What the file holds. It is locked during a write.
    written: tokio::sync::Mutex<Option<Record>>,
    pub has_news: Notify,
}

impl Keeper {
    /// It fails if the folder has left `keys` for others. To a cluster that has stood still since, the log
    /// of a copy that has run apart looks like its own continuation, and nothing else would show that.
    pub fn read(data: &Path, keys: &Keys) -> io::Result<Self> {
        let path = data.join(MEMBER_FILE);
        let found = match std::fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => None,
            file => Record::decode(&file?),
        };
        let (mut record, key) = (
            (found.clone()).unwrap_or_else(|| Record::new(folder::read(data))),
            BlobId::of(&keys.secret),
        );
        if has_files_put_back(data) {
            record.home = record.home.and(Some(ELSEWHERE));
        }
        if record.keys.last() != Some(&key) {
            if record.keys.contains(&key) {
                return Err(io::Error::other(format!(
                    "it has run with newer keys than these, so it is from another history of the cluster, or \
                     this machine's keys are out of date. Nothing in it was changed. If all nodes have gone back \
                     to these keys, remove its file `{MEMBER_FILE}`"
                )));
            }
            record.keys.push(key);
        }
        Ok(Self {
            path,
            home: Mutex::new(identity(&data.join(OWNER_FILE))?),
            current: Mutex::new((record, Decisions::default())),
            written: found.into(),
            has_news: Notify::new(),
        })
    }

    pub fn folder(&self) -> FolderId {
        self.current.lock().0.folder
    }

    pub fn position(&self) -> Option<Position> {
        self.current.lock().0.followed.map(|it| it.0)
    }

    /// Has the folder fit any history of its cluster, as one does that has never had orders.
    pub fn forget_history(&self) {
        self.current.lock().0.followed = None;
    }

    /// See [`regraft_consensus::Config::is_copy`].
    pub fn is_copy(&self) -> bool {
        let home = *self.home.lock();
        self.current.lock().0.home.is_some_and(|it| it != home)
    }

    /// See [`regraft_consensus::Config::is_in_place`].
    pub fn is_in_place(&self) -> bool {
        let home = *self.home.lock();
        (self.current.lock().0.home).is_some_and(|it| is_same_inode(it, home))
    }

    pub fn foundings(&self) -> Vec<Founders> {
        self.current.lock().0.foundings.keys().cloned().collect()
    }

    pub fn note_founding(&self, voters: Founders) {
        let record = &mut self.current.lock().0;
        let count = record.foundings.entry(voters).or_default();
        *count = count.wrapping_add(1);
    }

    /// Tells `network` what an earlier start had learnt.
    pub fn teach(&self, network: &Network) {
        let Record {
            contacts,
            addresses,
            ..
        } = self.current.lock().0.clone();
        network.control.learn(contacts);
        addresses
            .into_iter()
            .for_each(|(node, address)| network.learn(&node, address));
    }

    /// Whether the folder is a copy, or lacks some of its node's `earlier_joins`. That ends with its first orders.
    fn is_restored(&self, earlier_joins: u64) -> bool {
        self.is_copy() || self.position().is_some() && earlier_joins > self.current.lock().0.joins
    }

    /// Whether the deletions in `orders` may be another history's: the folder is restored, it has never
    /// followed control, or it has yet to follow a recovery.
    pub fn doubts(&self, orders: &Orders, earlier_joins: u64) -> bool {
        let (known, now) = (self.position(), orders.assignment.version);
        self.is_restored(earlier_joins) || known.is_none_or(|it| it.0.recoveries != now.recoveries)
    }

    /// The jobs that were hidden when the folder last had orders.
    fn hidden(&self) -> Hidden {
        self.current.lock().0.hidden.clone()
    }

    /// Notes that the folder has had orders after so many `joins`, and tells whether that is news.
    pub fn note_joins(&self, joins: u64) -> bool {
        std::mem::replace(&mut self.current.lock().0.joins, joins) != joins
    }

    /// Notes `orders`, and tells whether they have moved its position.
    pub fn note(&self, orders: &Orders) -> bool {
        if orders.assignment.groups.is_empty()
            && orders.assignment.jobs.is_none()
            && !orders.is_whole
        {
            return false;
        }
        let (record, decisions) = &mut *self.current.lock();
        let digest = decisions.update(orders);
        if let Some(jobs) = &orders.assignment.jobs {
            record.hidden.clone_from(jobs.hidden());
        }
        let is_news = record.followed.is_none_or(|it| it.1 != digest);
        if is_news {
            record.followed = Some(((orders.assignment.version, orders.stamp), digest));
            record.foundings.clear();
        }
        let home = *self.home.lock();
        if record.home.replace(home) != Some(home) || is_news {
            self.has_news.notify_one();
        }
        is_news
    }
}

impl Host {
    /// The jobs that were hidden when the node last had orders.
    pub(in crate::host) fn hidden_at_start(&self) -> Hidden {
        let keeper = self.0.membership.keeper.as_ref();
        keeper.map_or_else(Hidden::new, Keeper::hidden)
    }

    /// Ends the time in which an earlier release can run on the folder. It blocks.
    pub(super) fn raise_format(&self) -> io::Result<()> {
        if let (Some(data), Some(keeper)) = (&self.0.data, &self.0.membership.keeper) {
            let mut home = keeper.home.lock();
            if data.raise_format()? {
                *home = identity(&data.path().join(OWNER_FILE))?;
            }
        }
        Ok(())
    }

    /// Writes the file, if it has changed, and tells whether it is up to date. A member goes on if it is not, so
    /// that a full disk can be cleared. An earlier release's folder gets none before it has agreed to a founding.
    pub(super) async fn store_record(&self) -> bool {
        let (Some(keeper), Some(network)) = (&self.0.membership.keeper, self.network()) else {
            return true;
        };
        let mut written = keeper.written.lock().await;
        let mut record = keeper.current.lock().0.clone();
        (record.contacts, record.addresses) = (network.control.learnt(), network.learnt());
        record.contacts.sort();
        record.cluster = network.cluster().id().into();
        let is_unbound =
            record.foundings.is_empty() && self.0.data.iter().any(|it| it.is_earlier());
        if is_unbound || written.as_ref() == Some(&record) {
            return true;
        }
        let (host, path, bytes) = (self.clone(), keeper.path.clone(), record.encode());
        // Until it has followed control, its ID stands for its foundings, and must go if those do.
        let id = record.followed.map(|_| record.folder);
        let write = move || {
            host.0.data.iter().try_for_each(|data| data.check())?;
            host.raise_format()?;
            write_private(&path, &bytes)?;
            if let Some((data, id)) = host.0.data.as_ref().zip(id) {
                let _or_with_the_next = folder::write(data.path(), id);
            }
            io::Result::Ok(())
        };
        match spawn_blocking(write)
            .await
            .unwrap_or_else(|it| Err(it.into()))
        {
            Ok(()) => *written = Some(record),
            Err(cause) => {
                tracing::debug!(%cause, "cannot note how far the node has followed control");
                return false;
            }
        }
        true
    }
}
