//! One process's links to the nodes of a cluster.

mod control;
mod directory;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::Handle;
use tokio::time::{sleep, timeout};

pub(crate) use self::control::{Channel, Line, Lines};
use self::directory::Directory;
use crate::cluster::{Keys, Role};
use crate::host::membership::Ask;
use crate::transport::{Health, Link, Traffic};
use crate::{Address, Cluster, ClusterError, Member, NodeName};

/// How often control is asked for the nodes that do not answer. It is this for each node of the cluster,
/// and no less than the second, so that a dead zone costs the leader 200 calls a second at most.
const SEARCH_GAP: (Duration, Duration) = (Duration::from_millis(5), Duration::from_secs(1));

pub(crate) struct Network {
    pub keys: Keys,
    pub traffic: Arc<Traffic>,
    pub runtime: Handle,
    /// Where control and its connections run, if that is apart from all else.
    pub control_runtime: Option<Handle>,
    pub control: Arc<regraft_controller::Link>,
    pub lines: Arc<Lines>,
    dialer: Arc<Dialer>,
    links: Mutex<HashMap<NodeName, Arc<Link>>>,
}

/// All that it takes to make a link.
struct Dialer {
    cluster_id: String,
    traffic: Arc<Traffic>,
    directory: Mutex<Directory>,
}

/// The keys and the runtime of one kind of link.
struct Way(Keys, Handle);

impl Dialer {
    fn dial(self: &Arc<Self>, way: &Way, node: &NodeName, said: Option<Address>) -> Arc<Link> {
        let (dialer, name) = (self.clone(), node.clone());
        let link = Link::new(
            self.full_name(node),
            self.size(),
            Box::new(move || dialer.directory.lock().addresses(&name, said.as_ref())),
            way.0.clone(),
            self.traffic.clone(),
            way.1.clone(),
        );
        let dialer = self.clone();
        (link.meet).get_or_init(|| Box::new(move |name, address| dialer.meet(name, address)));
        link
    }

    /// Notes where a node with this `full_name` has answered in another's place, if it is of this cluster.
    fn meet(&self, full_name: &str, address: &Address) {
        let node = full_name.split(' ').next().and_then(|it| it.parse().ok());
        if let Some(node) = node.filter(|it| self.full_name(it) == full_name) {
            self.directory.lock().meet(node, address.clone());
        }
    }

    fn full_name(&self, node: &NodeName) -> String {
        format!("{node} of cluster {}", self.cluster_id)
    }

    fn size(&self) -> usize {
        let mut directory = self.directory.lock();
        (directory.members).unwrap_or_else(|| directory.cluster().members().len())
    }
}

impl Network {
    /// Loads the key of `role`. Must be called within a runtime.
    pub fn new(cluster: &Cluster, role: Role) -> Result<Arc<Self>, ClusterError> {
        Self::with_control_on(None, cluster, role)
    }

    /// The same, with control's connections on a runtime of their own, if one is given.
    pub fn with_control_on(
        control_runtime: Option<Handle>,
        cluster: &Cluster,
        role: Role,
    ) -> Result<Arc<Self>, ClusterError> {
        raise_open_file_limit();
        let (keys, runtime) = (cluster.keys(role)?, Handle::current());
        let dialer = Arc::new(Dialer {
            cluster_id: cluster.id().into(),
            traffic: Arc::default(),
            directory: Mutex::new(Directory::new(cluster)),
        });
        let lines_runtime = control_runtime.as_ref().unwrap_or(&runtime).clone();
        let lines = Lines::new(dialer.clone(), Way(keys.for_control(), lines_runtime));
        let contacts = cluster.contacts();
        // A node must be able to join a cluster that is smaller than its file says.
        let machines = match role {
            Role::Client => crate::storing_machines(cluster.members()),
            Role::Node => 0,
        };
        let network = Arc::new(Self {
            keys,
            traffic: dialer.traffic.clone(),
            runtime,
            control_runtime,
            control: regraft_controller::Link::new(Channel(lines.clone(), Ask::Leader), contacts)
                .expecting(machines)
                .into(),
            lines,
            dialer,
            links: Mutex::default(),
        });
        network
            .runtime
            .spawn(seek_silent_nodes(Arc::downgrade(&network)));
        Ok(network)
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        self.dialer.directory.lock().cluster()
    }

    /// About how many nodes there are.
    pub fn size(&self) -> usize {
        self.dialer.size()
    }

    pub fn learn_size(&self, members: usize) {
        self.dialer.directory.lock().members = Some(members);
    }

    /// Takes control's word for where `node` is.
    pub fn learn(&self, node: &NodeName, address: Address) {
        let has_moved = self.dialer.directory.lock().learn(node, address);
        if has_moved && let Some(link) = self.links.lock().get(node) {
            link.redial();
        }
    }

    /// Takes anyone's word for where `node` is, unless it has had one.
    pub fn suggest(&self, node: &NodeName, address: Address) {
        (self.dialer.directory.lock().learnt.entry(node.clone())).or_insert(address);
    }

    /// Does [`Network::learn`] from text. What cannot be read is passed over, since nothing can be reached by it.
    pub fn learn_text(&self, node: &str, address: &str) {
        if let (Ok(node), Ok(address)) = (node.parse(), address.parse()) {
            self.learn(&node, address);
        }
    }

    /// All that it has been told so.
    pub fn learnt(&self) -> BTreeMap<NodeName, Address> {
        self.dialer.directory.lock().learnt.clone()
    }

    /// The link to `node`, which connects when it is first used.
    pub fn link(&self, node: &NodeName) -> Arc<Link> {
        let mut links = self.links.lock();
        let link = links.entry(node.clone());
        link.or_insert_with(|| self.dial(node)).clone()
    }

    fn dial(&self, node: &NodeName) -> Arc<Link> {
        let way = Way(self.keys.clone(), self.runtime.clone());
        self.dialer.dial(&way, node, None)
    }

    /// The same, after asking control for a node of which no address is known.
    pub async fn find(&self, node: &NodeName) -> Arc<Link> {
        let is_new = !self.links.lock().contains_key(node);
        if is_new
            && self
                .dialer
                .directory
                .lock()
                .addresses(node, None)
                .is_empty()
        {
            self.seek(vec![node.to_string()]).await;
        }
        self.link(node)
    }

    async fn seek(&self, nodes: Vec<String>) {
        if let Ok(Ok(found)) = timeout(SEARCH_GAP.1, self.control.find(nodes)).await {
            found
                .iter()
                .for_each(|(node, address)| self.learn_text(node, address));
        }
    }

    /// A connection to `node` that nothing else shares.
    pub fn line(&self, node: &NodeName) -> Line {
        Line(self.dial(node))
    }

    /// What `node` answers to. Clusters may share their keys, and their nodes' names.
    pub fn full_name(&self, node: &NodeName) -> String {
        self.dialer.full_name(node)
    }

    /// Ends the connections to the nodes that `new` has at another address than `old`.
    pub fn redial_moved(&self, old: &Cluster, new: &Cluster) {
        let address =
            |cluster: &Cluster, node: &NodeName| cluster.member(node).map(Member::address);
        let has_moved = |node: &NodeName| {
            address(old, node)
                .zip(address(new, node))
                .is_some_and(|it| it.0 != it.1)
        };
        for (node, link) in self.links.lock().iter() {
            if has_moved(node) {
                link.redial();
            }
        }
        self.lines.redial(has_moved);
    }

    /// The nodes that were down when they were last tried.
    pub fn silent(&self) -> Vec<NodeName> {
        let links = self.links.lock();
        let silent = links.iter().filter(|it| it.1.health() == Health::Down);
        silent.map(|it| it.0.clone()).collect()
    }

    /// What is known of `node`, without contacting it.
    pub fn health(&self, node: &NodeName) -> Health {
        self.links
            .lock()
            .get(node)
            .map_or(Health::Up, |link| link.health())
    }
}

/// Asks control where the nodes are that are needed and do not answer, for as long as `network` is used.
async fn seek_silent_nodes(network: Weak<Network>) -> Option<()> {
    loop {
        let size = network.upgrade()?.size() as u32;
        sleep(SEARCH_GAP.1.max(SEARCH_GAP.0 * size)).await;
        let network = network.upgrade()?;
        let silent = Vec::from_iter(network.silent().iter().map(NodeName::to_string));
        if !silent.is_empty() {
            network.seek(silent).await;
        }
    }
}

/// The usual soft limit of 1,024 is less than a large cluster's connections and replicas need.
fn raise_open_file_limit() {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};

    let raise =
        |(soft, hard)| setrlimit(RLIMIT_NOFILE, std::cmp::min(hard, 1 << 16).max(soft), hard);
    if let Err(cause) = getrlimit(RLIMIT_NOFILE).and_then(raise) {
        tracing::debug!(%cause, "cannot raise the limit on open files");
    }
}
