//! The cluster file: which nodes there are, where they listen and what they do.

mod hosts;
mod keys;
mod placement;

use std::collections::HashSet;
use std::fmt;
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use regraft_store::{MAX_REPLICAS, Machines};
use serde::{Deserialize, Serialize};

pub use hosts::parse_hosts;
pub(crate) use keys::{Keys, PROTOCOL, Role};
use placement::choose_replicas;

/// The port of a node whose line in the hosts file names none.
pub const DEFAULT_PORT: u16 = 7411;
/// The most nodes that a cluster may have.
pub const MAX_NODES: usize = 10_000;

const FILE_NAME: &str = "cluster.toml";
/// Version 1 is the same without `machine`.
const FORMAT_VERSION: u32 = 2;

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
    /// Whether new groups are placed on it.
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

    /// Where the node listens: on loopback if that is how it is reached, else on all interfaces.
    pub fn listen_address(&self) -> SocketAddr {
        let ip = match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, self.port)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    version: u32,
    id: String,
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

    /// Writes a cluster file and keys into `dir`. A cluster that is already there keeps its keys
    /// and its catalogue's replicas, so this is also how nodes are added or readdressed.
    pub fn init(dir: &Path, members: Vec<Member>) -> Result<Self, ClusterError> {
        let path = Self::file_in(dir);
        let is_new = !path.exists();
        let contents = if is_new {
            let id = format!("{:016x}", rand::random::<u64>());
            let catalogue = choose_replicas(&members, b"catalogue", |_| true);
            Contents {
                version: FORMAT_VERSION,
                id,
                catalogue,
                members,
            }
        } else {
            Contents {
                version: FORMAT_VERSION,
                members,
                ..Self::load(&path)?.contents
            }
        };
        contents.validate().map_err(ClusterError::Nodes)?;
        let text = toml::to_string(&contents).map_err(|e| ClusterError::at(&path, e))?;
        let cluster = Self { path, contents };
        if is_new {
            keys::generate(&cluster.keys_dir())?;
        }
        write_private(&cluster.path, text.as_bytes())
            .map_err(|e| ClusterError::at(&cluster.path, e))?;
        Ok(cluster)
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

    /// The nodes that hold the catalogue.
    pub fn catalogue_replicas(&self) -> &[NodeName] {
        &self.contents.catalogue
    }

    /// The nodes for a new group with the ID `key`, by rendezvous hashing over the storing nodes.
    /// Nodes that are not `preferred` are taken only to make up the number.
    pub fn replicas(&self, key: &[u8], preferred: impl Fn(&NodeName) -> bool) -> Vec<NodeName> {
        choose_replicas(self.members(), key, preferred)
    }

    /// The machines of a group's `nodes`. A node that has left the file counts as one of its own.
    pub fn machines_of(&self, nodes: &[NodeName]) -> Machines {
        let machine = |node| self.member(node).map(Member::machine).ok_or(node);
        Machines::named(&Vec::from_iter(nodes.iter().map(machine)))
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
        let (mut names, mut addresses) = (HashSet::new(), HashSet::new());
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
        if !(1..=MAX_REPLICAS).contains(&self.catalogue.len()) {
            return Err(format!("the catalogue needs 1 to {MAX_REPLICAS} replicas"));
        }
        match self.catalogue.iter().find(|name| !names.remove(name)) {
            Some(name) => Err(format!(
                "{name} holds the catalogue, so it must be among the nodes, and hold it only once"
            )),
            None => Ok(()),
        }
    }
}

/// Replaces the file at `path`, atomically and durably, by one that only its owner can read.
pub(crate) fn write_private(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let dir = path.parent().unwrap_or(&path);
    std::fs::create_dir_all(dir)?;
    let mut file = tempfile::NamedTempFile::new_in(dir)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    std::fs::File::open(dir)?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn members(count: usize) -> Vec<Member> {
        parse_hosts(&(0..count).map(|i| format!("m{i}\n")).collect::<String>()).unwrap()
    }

    #[test]
    fn adding_nodes_keeps_the_keys_and_the_catalogue() {
        let dir = tempfile::tempdir().unwrap();
        let key_file = dir.path().join("keys/node.pem");
        let small = Cluster::init(dir.path(), members(6)).unwrap();
        let key = std::fs::read(&key_file).unwrap();
        Cluster::init(dir.path(), members(60)).unwrap();

        let large = Cluster::load(small.path()).unwrap();
        assert_eq!(large.members().len(), 60);
        assert_eq!(large.catalogue_replicas(), small.catalogue_replicas());
        assert_eq!(std::fs::read(&key_file).unwrap(), key);
        assert_eq!(
            key_file.metadata().unwrap().permissions().mode() & 0o777,
            0o600
        );
    }

    #[test]
    fn a_holder_of_the_catalogue_cannot_be_dropped() {
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::init(dir.path(), members(5)).unwrap();
        let error = Cluster::init(dir.path(), members(4)).unwrap_err();
        assert!(
            error.to_string().contains("m4 holds the catalogue"),
            "{error}"
        );
        assert_eq!(Cluster::load(cluster.path()).unwrap().members().len(), 5);
    }

    #[test]
    fn spellings_of_one_address_are_one_machine() {
        let text = "localhost:1\n127.0.0.1:2\n[::1]:3 name=c\nBox\nbox.:4\nother machine=box\nlast";
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::init(dir.path(), parse_hosts(text).unwrap()).unwrap();
        assert_eq!(storing_machines(cluster.members()), 3);
        assert_eq!(cluster.catalogue_replicas().len(), 3);
    }

    #[test]
    fn a_file_of_version_1_opens_and_its_shared_hosts_count_once() {
        let dir = tempfile::tempdir().unwrap();
        let node =
            |name, host, port| format!("[[node]]\nname='{name}'\nhost='{host}'\nport={port}\n");
        let head = "version=1\nid='0'\ncatalogue=['a','b','c']\n".to_owned();
        let text = head + &node("a", "x", 1) + &node("b", "x", 2) + &node("c", "y", 1);
        std::fs::write(Cluster::file_in(dir.path()), text).unwrap();
        let cluster = Cluster::load(&Cluster::file_in(dir.path())).unwrap();
        let machines = cluster.machines_of(cluster.catalogue_replicas());
        assert_eq!(machines, Machines::named(b"xxy"));
    }

    #[test]
    fn only_nodes_reached_from_outside_listen_beyond_loopback() {
        let members = parse_hosts("127.0.0.1:7000\nlocalhost\nbox").unwrap();
        let ips: Vec<_> = members
            .iter()
            .map(|m| m.listen_address().ip().is_loopback())
            .collect();
        assert_eq!(ips, [true, true, false]);
    }
}
