//! The cluster file: the cluster's ID and settings, and the nodes through which it is founded and found.
//! Who is a member is for control to say.

mod address;
mod contacts;
mod hosts;
pub(crate) mod keys;
mod token;

#[cfg(test)]
mod tests;

use std::fmt;
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use regraft_control::Settings;
use regraft_runtime::collections::HashSet;
use regraft_runtime::fs::{read_dir, sync_all};
use regraft_runtime::net::resolve;
use regraft_runtime::random::random;
use regraft_store::SAVED_COPIES;
use serde::{Deserialize, Serialize};

pub use address::Address;
pub use hosts::parse_hosts;
pub(crate) use keys::{CONTROL_PROTOCOL, Keys, PROTOCOL, Role};

/// The port of a node whose line in the hosts file names none.
pub const DEFAULT_PORT: u16 = 7411;
/// The most nodes that a cluster may have.
pub const MAX_NODES: usize = 10_000;

const FILE_NAME: &str = "cluster.toml";
/// Version 3 is the same without `repair_after` and `zone`, version 2 without `allow_few_hosts` too, and
/// version 1 without `machine`.
const FORMAT_VERSION: u32 = 4;
/// Longer than a restart or a short partition, and far shorter than a job.
const DEFAULT_REPAIR_AFTER: Duration = Duration::from_secs(60);

/// Why a cluster's files could not be read or made.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// A file could not be read or written, or its contents are wrong.
    #[error("{}: {cause}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        cause: String,
    },
    /// The list of nodes breaks a rule.
    #[error("{0}")]
    Nodes(String),
}

impl ClusterError {
    pub(crate) fn at(path: &Path, cause: impl fmt::Display) -> Self {
        Self::File {
            path: path.to_owned(),
            cause: cause.to_string(),
        }
    }
}

/// A node's name. It is safe as a file name, and a replacement machine takes it over.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct NodeName(Arc<str>);

impl NodeName {
    /// The one node of a run without a cluster.
    pub fn local() -> Self {
        Self("local".into())
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for NodeName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let plain = text
            .chars()
            .all(|c| c.is_ascii_alphanumeric() || "._-".contains(c));
        if plain && text.len() <= 128 && text.starts_with(|c: char| c.is_ascii_alphanumeric()) {
            return Ok(Self(text.into()));
        }
        Err(format!(
            "{text:?} is not a node name: use 1 to 128 letters, digits, '.', '_' and '-', \
             starting with a letter or digit"
        ))
    }
}

impl TryFrom<String> for NodeName {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// One node's entry in the cluster file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The node's name.
    pub name: NodeName,
    /// The host name or IP address at which the others reach it.
    pub host: String,
    /// Its port.
    pub port: u16,
    /// The machine that it runs on, where `host` does not tell.
    pub machine: Option<String>,
    /// The machines that may all be lost with its own.
    pub zone: Option<String>,
    /// Whether it holds replicas.
    #[serde(default = "yes")]
    pub store: bool,
    /// Whether it runs search threads.
    #[serde(default = "yes")]
    pub search: bool,
    /// How many search threads it runs; one for each core if absent.
    pub threads: Option<usize>,
}

fn yes() -> bool {
    true
}

impl Member {
    /// A name that two nodes share just when they share a machine.
    pub fn machine(&self) -> String {
        let name = self.machine.as_ref().unwrap_or(&self.host);
        let name = name.trim_end_matches('.').to_ascii_lowercase();
        match name.parse::<IpAddr>().map(|ip| ip.to_canonical()) {
            Ok(ip) if ip == Ipv4Addr::LOCALHOST || ip == Ipv6Addr::LOCALHOST => "localhost".into(),
            Ok(ip) => ip.to_string(),
            Err(_) => name,
        }
    }

    /// Where the others reach it.
    pub fn address(&self) -> Address {
        Address {
            host: self.host.clone(),
            port: self.port,
        }
    }

    /// How control's callers name it.
    pub(crate) fn contact(&self) -> String {
        regraft_controller::peer_of(self.name.as_str(), &self.address().to_string()).address
    }

    /// Whether only its own machine can reach it.
    pub fn is_on_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    /// Where the node listens: on loopback if that is how it is reached, else on all interfaces.
    /// It may look up the host's name.
    pub fn listen_address(&self) -> SocketAddr {
        let ip = if self.is_on_loopback() {
            self.host.parse().unwrap_or(Ipv4Addr::LOCALHOST.into())
        } else {
            all_interfaces(&resolve(&self.host))
        };
        SocketAddr::new(ip, self.port)
    }
}

/// Those of IPv4, unless the `addresses` of a host show that others can reach it only by IPv6.
fn all_interfaces(addresses: &[IpAddr]) -> IpAddr {
    let mut outer = addresses.iter().filter(|ip| !ip.is_loopback()).peekable();
    match outer.peek().is_some() && outer.all(IpAddr::is_ipv6) {
        true => Ipv6Addr::UNSPECIFIED.into(),
        false => Ipv4Addr::UNSPECIFIED.into(),
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    version: u32,
    id: String,
    #[serde(default)]
    allow_few_hosts: bool,
    #[serde(
        default,
        with = "humantime_serde",
        skip_serializing_if = "Option::is_none"
    )]
    repair_after: Option<Duration>,
    /// Only in a cluster that an earlier release made.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    catalogue: Vec<NodeName>,
    #[serde(rename = "node")]
    members: Vec<Member>,
}

/// A cluster file. Its keys are in the folder `keys` beside it.
#[derive(Clone, Debug)]
pub struct Cluster {
    path: PathBuf,
    contents: Contents,
}

impl Cluster {
    /// The path of the cluster file in `dir`.
    pub fn file_in(dir: &Path) -> PathBuf {
        dir.join(FILE_NAME)
    }

    /// Reads and validates a cluster file.
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        let text = std::fs::read_to_string(path).map_err(|e| ClusterError::at(path, e))?;
        let contents: Contents = toml::from_str(&text).map_err(|e| ClusterError::at(path, e))?;
        contents.validate().map_err(|e| ClusterError::at(path, e))?;
        Ok(Self {
            path: path.to_owned(),
            contents,
        })
    }

    /// [Plans](Self::plan) and [writes](Self::write) a cluster, which allows few hosts if `members`
    /// store on few.
    pub fn init(dir: &Path, members: Vec<Member>) -> Result<Self, ClusterError> {
        let has_few_hosts = storing_machines(&members) < SAVED_COPIES;
        let cluster = Self::plan(dir, members, has_few_hosts)?;
        cluster.write()?;
        Ok(cluster)
    }

    /// The cluster of `members` in `dir`, not yet written. One that is already there keeps its ID
    /// and settings.
    pub fn plan(
        dir: &Path,
        members: Vec<Member>,
        allow_few_hosts: bool,
    ) -> Result<Self, ClusterError> {
        let path = Self::file_in(dir);
        let contents = match Self::in_folder(dir)? {
            Some(Self { contents: old, .. }) => Contents {
                version: FORMAT_VERSION,
                id: old.id,
                allow_few_hosts: allow_few_hosts || old.allow_few_hosts,
                repair_after: old.repair_after,
                catalogue: old.catalogue,
                members,
            },
            None => Contents {
                version: FORMAT_VERSION,
                id: format!("{:016x}", random::<u64>()),
                allow_few_hosts,
                repair_after: None,
                catalogue: Vec::new(),
                members,
            },
        };
        contents.validate().map_err(ClusterError::Nodes)?;
        Ok(Self { path, contents })
    }

    /// The cluster whose file is in `dir`, if there is one.
    pub fn in_folder(dir: &Path) -> Result<Option<Self>, ClusterError> {
        let path = Self::file_in(dir);
        let exists = path.try_exists().map_err(|e| ClusterError::at(&path, e))?;
        exists.then(|| Self::load(&path)).transpose()
    }

    /// Writes the cluster file, and keys if there are none.
    pub fn write(&self) -> Result<(), ClusterError> {
        let text = toml::to_string(&self.contents).map_err(|e| ClusterError::at(&self.path, e))?;
        if !(self.path.try_exists()).map_err(|e| ClusterError::at(&self.path, e))? {
            self.provide_keys()?;
        }
        // So that `cluster up` can start the nodes of a full disk, to have jobs deleted.
        if std::fs::read(&self.path).is_ok_and(|old| old == text.as_bytes()) {
            return Ok(());
        }
        write_private(&self.path, text.as_bytes()).map_err(|e| ClusterError::at(&self.path, e))
    }

    /// Keys that are there may be the only copy of another cluster's, so they are never replaced.
    fn provide_keys(&self) -> Result<(), ClusterError> {
        let dir = self.keys_dir();
        if read_dir(&dir).unwrap_or_default().is_empty() {
            return self.renew_keys();
        }
        let keys = self.keys(Role::Node).and(self.keys(Role::Client));
        keys.map(drop).map_err(|cause| {
            ClusterError::at(
                &dir,
                format!("move this folder away, to have new keys made: {cause}"),
            )
        })
    }

    /// Replaces the keys, so that whoever holds the old ones and this cluster cannot talk.
    pub fn renew_keys(&self) -> Result<(), ClusterError> {
        keys::generate(&self.keys_dir())
    }

    /// Whether a group on fewer than three machines may save, on all that it has.
    pub fn allows_few_hosts(&self) -> bool {
        self.contents.allow_few_hosts
    }

    /// What it asks of control.
    pub fn settings(&self) -> Settings {
        let repair_after = self.contents.repair_after.unwrap_or(DEFAULT_REPAIR_AFTER);
        Settings {
            repair_after_ms: repair_after.as_millis().try_into().unwrap_or(u64::MAX),
            allows_few_hosts: self.allows_few_hosts(),
        }
    }

    /// The same cluster, not yet written, in which a dead node's seats go to others after `time`, if given.
    pub fn repairing_after(mut self, time: Option<Duration>) -> Self {
        self.contents.repair_after = time.or(self.contents.repair_after);
        self
    }

    /// A node that the file does not list. It shares the machine of the listed nodes on its host, unless
    /// each of those stands for a machine of its own, as after `cluster up`.
    pub fn newcomer(&self, name: NodeName, Address { host, port }: Address) -> Member {
        let mut member = Member {
            name,
            host,
            port,
            machine: None,
            zone: None,
            store: true,
            search: true,
            threads: None,
        };
        let is_near = |it: &&Member| {
            it.host == member.host || (it.is_on_loopback() && member.is_on_loopback())
        };
        let near = Vec::from_iter(self.members().iter().filter(is_near));
        let machines = HashSet::from_iter(near.iter().map(|it| it.machine()));
        let are_apart = machines.len() == near.len() && near.iter().all(|it| it.machine.is_some());
        member.machine = match near.first() {
            Some(_) if are_apart && member.is_on_loopback() => Some(member.name.to_string()),
            _ => near
                .iter()
                .find(|it| it.host == member.host)
                .map(|it| it.machine()),
        };
        member
    }

    /// Whether an earlier release wrote the file, and could not read it once this one has.
    pub fn has_earlier_format(&self) -> bool {
        self.contents.version < FORMAT_VERSION
    }

    /// The file that this was read from.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The random name that tells this cluster's data folders from another's.
    pub fn id(&self) -> &str {
        &self.contents.id
    }

    /// Every node, in the file's order.
    pub fn members(&self) -> &[Member] {
        &self.contents.members
    }

    /// The node of that name.
    pub fn member(&self, name: &NodeName) -> Option<&Member> {
        self.members().iter().find(|member| member.name == *name)
    }

    /// The nodes on which an earlier release kept its list of jobs, if one made the cluster.
    pub fn catalogue_replicas(&self) -> &[NodeName] {
        &self.contents.catalogue
    }

    pub(crate) fn keys(&self, role: Role) -> Result<Keys, ClusterError> {
        Keys::load(&self.keys_dir(), role)
    }

    fn keys_dir(&self) -> PathBuf {
        self.path.with_file_name("keys")
    }
}

/// The number of machines with a storing node among `members`.
pub fn storing_machines(members: &[Member]) -> usize {
    let storing = members.iter().filter(|member| member.store);
    storing.map(Member::machine).collect::<HashSet<_>>().len()
}

impl Contents {
    fn validate(&self) -> Result<(), String> {
        if !(1..=FORMAT_VERSION).contains(&self.version) {
            return Err(format!("version {} is not supported", self.version));
        }
        if self.members.len() > MAX_NODES {
            return Err(format!("a cluster has at most {MAX_NODES} nodes"));
        }
        let (mut names, mut addresses) = (HashSet::default(), HashSet::default());
        for Member {
            name,
            host,
            port,
            threads,
            ..
        } in &self.members
        {
            if !names.insert(name) {
                return Err(format!("two nodes are named {name}"));
            }
            if !addresses.insert((host, port)) {
                return Err(format!("two nodes have the address {host}:{port}"));
            }
            if *port == 0 || *threads == Some(0) {
                return Err(format!(
                    "node {name}: its port and threads must be above zero"
                ));
            }
        }
        if !self.members.iter().any(|member| member.store) {
            return Err("at least one node must store".into());
        }
        Ok(())
    }
}

/// Replaces the file at `path`, atomically and durably, by one that only its owner can read.
pub(crate) fn write_private(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let dir = path.parent().unwrap_or(&path);
    std::fs::create_dir_all(dir)?;
    let mut file = tempfile::NamedTempFile::new_in(dir)?;
    file.write_all(bytes)?;
    sync_all(file.as_file())?;
    file.persist(&path)?;
    sync_all(&std::fs::File::open(dir)?)
}
