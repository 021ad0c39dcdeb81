//! The cluster file: which nodes there are, where they listen and what they do.

mod hosts;
mod keys;

use std::collections::HashSet;
use std::fmt;
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use regraft_store::MAX_REPLICAS;
use serde::{Deserialize, Serialize};

pub use hosts::parse_hosts;
pub(crate) use keys::{Keys, PROTOCOL, Role};

/// The port of a node whose line in the hosts file names none.
pub const DEFAULT_PORT: u16 = 7411;
/// The most nodes that a cluster may have.
pub const MAX_NODES: usize = 10_000;

const FILE_NAME: &str = "cluster.toml";
const FORMAT_VERSION: u32 = 1;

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

    pub(crate) fn keys(&self, role: Role) -> Result<Keys, ClusterError> {
        Keys::load(&self.keys_dir(), role)
    }

    fn keys_dir(&self) -> PathBuf {
        self.path.with_file_name("keys")
    }
}

fn choose_replicas(
    members: &[Member],
    key: &[u8],
    preferred: impl Fn(&NodeName) -> bool,
) -> Vec<NodeName> {
    let mut names: Vec<_> = members
        .iter()
        .filter(|m| m.store)
        .map(|m| &m.name)
        .collect();
    names.sort_by_cached_key(|name| {
        let weight = blake3::Hasher::new()
            .update(key)
            .update(name.0.as_bytes())
            .finalize();
        (!preferred(name), *weight.as_bytes())
    });
    names.into_iter().take(MAX_REPLICAS).cloned().collect()
}

impl Contents {
    fn validate(&self) -> Result<(), String> {
        if self.version != FORMAT_VERSION {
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
    fn replicas_are_storing_nodes_and_live_ones_first() {
        let mut members = members(8);
        members[0].store = false;
        for key in 0..100u8 {
            let chosen = choose_replicas(&members, &[key], |name| name.as_str() != "m1");
            assert_eq!(chosen.iter().collect::<HashSet<_>>().len(), MAX_REPLICAS);
            assert!(
                chosen
                    .iter()
                    .all(|name| !["m0", "m1"].contains(&name.as_str()))
            );
        }
        assert_eq!(
            choose_replicas(&members, b"k", |_| false).len(),
            MAX_REPLICAS
        );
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
