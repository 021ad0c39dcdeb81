//! A cluster of real processes, driven only through the command line.

mod placement;
mod probe;

use std::collections::BTreeMap;
use std::io::{Read, Seek, Write};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

pub use self::probe::{AMPLE_TIME, Probe, is_down_to};

const PATIENCE: Duration = Duration::from_secs(60);

pub fn regraft() -> Command {
    Command::new(env!("CARGO_BIN_EXE_regraft"))
}

pub fn succeed(command: &mut Command) -> Output {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    output
}

/// Polls until `condition` holds.
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Runs `command` with `input` as its lines, and returns the lines that it prints.
pub fn exchange(command: &mut Command, input: &[Value]) -> Vec<Value> {
    let mut file = tempfile::tempfile().unwrap();
    input
        .iter()
        .for_each(|line| writeln!(file, "{line}").unwrap());
    file.rewind().unwrap();
    let output = command.stdin(file).output().unwrap();
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let mut lines: Vec<Value> = lines.map(Result::unwrap).collect();
    let failed = lines.iter().any(|line| line.get("error").is_some());
    assert_eq!(
        output.status.code(),
        Some(failed.into()),
        "{command:?}: {output:?}"
    );
    lines.sort_by_key(|line| line["line"].as_u64());
    lines
}

/// A node that is killed when this is dropped.
pub struct Node(pub std::process::Child);

impl Node {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    /// Waits for a process whose two outputs are piped.
    pub fn output(mut self) -> Output {
        let read = |pipe: &mut dyn Read| {
            let mut bytes = Vec::new();
            pipe.read_to_end(&mut bytes).unwrap();
            bytes
        };
        let (mut stdout, mut stderr) = (self.0.stdout.take(), self.0.stderr.take());
        std::thread::scope(|scope| {
            let stderr = scope.spawn(|| read(stderr.as_mut().unwrap()));
            Output {
                stdout: read(stdout.as_mut().unwrap()),
                stderr: stderr.join().unwrap(),
                status: self.0.wait().unwrap(),
            }
        })
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Nodes that are stopped when this is dropped.
pub struct Cluster {
    dir: tempfile::TempDir,
    threads: &'static str,
    /// Those of nodes that have been stopped, which another test's cluster could otherwise draw.
    ports: Mutex<BTreeMap<u16, TcpListener>>,
}

impl Cluster {
    /// Nodes that only store.
    pub fn new(nodes: usize) -> Self {
        Self::start(nodes, "0")
    }

    /// Nodes that also search, on one thread each.
    pub fn searching(nodes: usize) -> Self {
        Self::start(nodes, "1")
    }

    /// Nodes that only store, with further `options` for their first `cluster up`.
    pub fn with_options(nodes: usize, options: &[&str]) -> Self {
        let cluster = Self::unstarted();
        succeed(cluster.up_command(nodes).args(options));
        cluster
    }

    /// The same for nodes that also search.
    pub fn searching_with(nodes: usize, options: &[&str]) -> Self {
        let mut cluster = Self::unstarted();
        cluster.threads = "1";
        succeed(cluster.up_command(nodes).args(options));
        cluster
    }

    /// An empty folder, for nodes that only store.
    pub fn unstarted() -> Self {
        Self {
            dir: tempfile::tempdir().unwrap(),
            threads: "0",
            ports: Mutex::default(),
        }
    }

    fn start(nodes: usize, threads: &'static str) -> Self {
        let mut cluster = Self::unstarted();
        cluster.threads = threads;
        cluster.up(nodes);
        cluster
    }

    pub fn up(&self, nodes: usize) {
        let output = self.try_up(nodes);
        assert!(output.status.success(), "{output:?}");
    }

    pub fn try_up(&self, nodes: usize) -> Output {
        self.up_command(nodes).output().unwrap()
    }

    fn up_command(&self, nodes: usize) -> Command {
        let mut command = regraft();
        command.args(["cluster", "up", "--threads", self.threads]);
        command.args(["--nodes", &nodes.to_string(), "--dir"]);
        command.arg(self.dir.path());
        command
    }

    /// Starts one node that is down, and no other.
    pub fn run(&self, node: &str) -> Node {
        Node::spawn(&mut self.node_command(node))
    }

    /// The command for a node that only stores.
    pub fn node_command(&self, node: &str) -> Command {
        let mut command = self.command(&["node", "--threads", "0", "--name", node]);
        command.arg("--data").arg(self.path(node).join("data"));
        command
    }

    pub fn down(&self) -> Output {
        let output = regraft()
            .args(["cluster", "down", "--dir"])
            .arg(self.dir.path())
            .output();
        self.hold_ports();
        output.unwrap()
    }

    fn hold_ports(&self) {
        let file = regraft_node::Cluster::load(&self.path("cluster.toml"));
        let ports = file.iter().flat_map(|it| it.members()).map(|it| it.port);
        let held = ports.filter_map(|it| Some((it, regraft_node::testing::hold_port(it).ok()?)));
        self.ports.lock().unwrap().extend(held);
    }

    pub fn file(&self) -> regraft_node::Cluster {
        regraft_node::Cluster::load(&self.path("cluster.toml")).unwrap()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = regraft();
        command
            .args(args)
            .arg("--cluster")
            .arg(self.path("cluster.toml"));
        command
    }

    pub fn status(&self) -> Value {
        serde_json::from_slice(&succeed(&mut self.command(&["status", "--json"])).stdout).unwrap()
    }

    pub fn signal(&self, node: &str, signal: Signal) {
        let pid = std::fs::read_to_string(self.path(node).join("pid")).unwrap();
        kill(Pid::from_raw(pid.trim().parse().unwrap()), signal).unwrap();
    }

    /// Kills a node and waits until it is gone.
    pub fn kill(&self, node: &str) {
        self.kill_all(&[node]);
    }

    /// Kills these nodes at one moment, and waits until they are gone.
    pub fn kill_all(&self, nodes: &[impl AsRef<str>]) {
        let nodes = || nodes.iter().map(AsRef::as_ref);
        nodes().for_each(|node| self.signal(node, Signal::SIGKILL));
        nodes().for_each(|node| self.await_exit(node));
    }

    /// Has the machines of these nodes, which are down, lose power. Their disks then cannot be told from old ones.
    pub fn cut_power(&self, nodes: impl IntoIterator<Item = impl AsRef<str>>) {
        let file = regraft_node::Cluster::load(&self.path("cluster.toml")).unwrap();
        for node in nodes {
            regraft_node::testing::reboot(&file, &node.as_ref().parse().unwrap());
        }
    }

    pub fn await_exit(&self, node: &str) {
        let pid = std::fs::File::open(self.path(node).join("pid"));
        pid.unwrap().lock().unwrap();
        self.hold_ports();
    }

    /// Keeps a `node` that holds no group from taking any, while control goes on. Returns the file that is in the way.
    pub fn block_groups(&self, node: &str) -> PathBuf {
        let groups = self.path(node).join("data/groups");
        let _may_not_exist_yet = std::fs::remove_dir(&groups);
        std::fs::write(&groups, "in the way").unwrap();
        groups
    }

    /// Kills a node and loses its disk.
    pub fn destroy(&self, node: &str) {
        self.kill(node);
        std::fs::remove_dir_all(self.path(node)).unwrap();
    }

    /// Has the deleted `job` purged, as a full disk would.
    pub fn purge(&self, job: &str) {
        let file = self.file();
        let purge = async {
            regraft_node::testing::purge_job(&regraft_node::Client::connect(&file).unwrap(), job)
                .await
        };
        tokio::runtime::Runtime::new().unwrap().block_on(purge);
    }

    /// A new group whose circuit is `body` on two qubits.
    pub fn create(&self, body: &str) -> Group<'_> {
        let file = self.path("circuit.qasm");
        std::fs::write(
            &file,
            format!("OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];\n{body}"),
        )
        .unwrap();
        let created = exchange(self.command(&["store", "create"]).arg(file), &[]).remove(0);
        Group {
            cluster: self,
            created,
        }
    }

    /// A new group whose circuit is `pairs` pairs of cx that cancel.
    pub fn create_pairs(&self, pairs: usize) -> Group<'_> {
        self.create(&"cx q[0],q[1];\n".repeat(2 * pairs))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.down();
    }
}

/// The strings of a JSON array.
pub fn strings(array: &Value) -> Vec<&str> {
    array
        .as_array()
        .unwrap()
        .iter()
        .map(|item| item.as_str().unwrap())
        .collect()
}

pub struct Group<'a> {
    cluster: &'a Cluster,
    /// What `store create` printed.
    pub created: Value,
}

impl<'a> Group<'a> {
    /// The one of which `store create` printed this.
    pub fn of(cluster: &'a Cluster, created: Value) -> Self {
        Self { cluster, created }
    }

    pub fn field(&self, name: &str) -> &str {
        self.created[name].as_str().unwrap()
    }

    pub fn replicas(&self) -> Vec<&str> {
        strings(&self.created["replicas"])
    }

    /// The folder of the replica at `node`.
    pub fn folder(&self, node: &str) -> PathBuf {
        self.cluster
            .path(node)
            .join("data/groups")
            .join(self.field("group").split('@').next().unwrap())
    }

    /// The ID of the input's gate `index`.
    pub fn gate(&self, index: usize) -> String {
        format!("{}:{index}", self.field("root"))
    }

    /// The diffs that cancel the given pairs of [`Cluster::create_pairs`].
    pub fn cancellations(&self, pairs: std::ops::Range<usize>) -> Vec<Value> {
        let cancel = |pair| json!({"rule": "cx 0 1; cx 0 1 -> nothing", "consumes": [self.gate(2 * pair), self.gate(2 * pair + 1)]});
        pairs.map(cancel).collect()
    }

    pub fn store(&self, action: &str, options: &[&str], input: &[Value]) -> Vec<Value> {
        exchange(
            self.cluster
                .command(&["store", action, self.field("group")])
                .args(options),
            input,
        )
    }

    /// Saves `lines`, all of which must be acknowledged by three replicas.
    pub fn save(&self, lines: &[Value]) -> Vec<Value> {
        let answers = self.store("save", &[], lines);
        assert_eq!(answers.len(), lines.len());
        for answer in &answers {
            assert_eq!(answer["status"], "saved", "{answer}");
            assert!(strings(&answer["holders"]).len() >= 3, "{answer}");
        }
        answers
    }

    /// Waits until each of `nodes` shows exactly the acknowledged diffs.
    pub fn expect_contents(&self, nodes: &[&str], acknowledged: &[Value]) {
        let ids = |lines: &[Value]| {
            let mut ids: Vec<_> = lines.iter().map(|line| line["id"].to_string()).collect();
            ids.sort();
            ids
        };
        for node in nodes {
            eventually(&format!("{node} shows what was saved"), || {
                ids(&self.store("contents", &["--node", node], &[])) == ids(acknowledged)
            });
        }
    }

    pub fn best(&self) -> Value {
        self.store("best", &[], &[]).remove(0)
    }
}
