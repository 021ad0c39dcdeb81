//! A cluster of processes on this machine, each standing in for a machine of its own.
//!
//! A node's standard input is its `pid` file, locked. The lock lasts exactly as long as the process,
//! so a process ID that has been reused is never taken for a node's.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use regraft_node::{Client, Cluster, Member, NodeName};

use super::{Target, warn_if_few_replicas};

/// Below the ports that the system gives to outgoing connections, which could otherwise take a
/// node's port while it is down.
const PORTS: Range<u16> = 10_000..32_000;
const READY_TIMEOUT: Duration = Duration::from_secs(300);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const START_ATTEMPTS: usize = 4;
const POLL: Duration = Duration::from_millis(25);

/// One node's folder, which holds `pid`, `log` and `data`.
struct NodeFolder {
    name: NodeName,
    path: PathBuf,
}

impl NodeFolder {
    fn new(dir: &Path, member: &Member) -> Self {
        Self {
            name: member.name.clone(),
            path: dir.join(member.name.as_str()),
        }
    }

    /// The locked `pid` file, unless the node is running.
    fn claim(&self) -> anyhow::Result<Option<File>> {
        fs::create_dir_all(&self.path)?;
        let file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(self.path.join("pid"))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) => Err(cause.into()),
        }
    }

    /// Starts the node, unless it is running.
    fn start(&self, cluster: &Cluster) -> anyhow::Result<Option<Child>> {
        let Some(mut pid_file) = self.claim()? else {
            return Ok(None);
        };
        let log = File::options()
            .append(true)
            .create(true)
            .open(self.path.join("log"))?;
        let child = Command::new(std::env::current_exe()?)
            .args(["node", "--name", self.name.as_str(), "--cluster"])
            .arg(cluster.path())
            .arg("--data")
            .arg(self.path.join("data"))
            .stdin(pid_file.try_clone()?)
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()?;
        pid_file.set_len(0)?;
        pid_file.write_all(format!("{}\n", child.id()).as_bytes())?;
        Ok(Some(child))
    }

    /// Kills the node, and tells whether it was running. A node has nothing to flush, and this
    /// ends a paused one too.
    fn kill(&self) -> anyhow::Result<bool> {
        if self.claim()?.is_some() {
            return Ok(false);
        }
        let pid: i32 = fs::read_to_string(self.path.join("pid"))?.trim().parse()?;
        ensure!(pid > 1, "its pid file is damaged");
        match kill(Pid::from_raw(pid), Signal::SIGKILL) {
            Ok(()) | Err(nix::Error::ESRCH) => Ok(true),
            Err(cause) => Err(cause.into()),
        }
    }

    fn last_words(&self) -> String {
        let log = fs::read_to_string(self.path.join("log")).unwrap_or_default();
        let line = log.lines().last().unwrap_or("its log is empty");
        line.trim_start_matches("error: ").to_owned()
    }
}

/// Starts those of the `nodes` nodes in `dir` that are down, and waits until all are ready.
pub fn up(dir: &Path, nodes: usize, threads: Option<usize>) -> anyhow::Result<()> {
    let dir = std::path::absolute(dir)?;
    let mut cluster = Cluster::init(&dir, plan_members(&dir, nodes, threads)?)?;
    let target = Target {
        cluster: cluster.path().to_owned(),
        timeout: Duration::from_secs(5),
    };
    let started = target.run(async |client| start_all(&client, &mut cluster, &dir).await)?;
    writeln!(
        std::io::stdout(),
        "{nodes} nodes are ready ({started} started now): --cluster {}",
        cluster.path().display()
    )?;
    warn_if_few_replicas(&cluster);
    Ok(())
}

/// Stops every node in `dir`.
pub fn down(dir: &Path) -> anyhow::Result<()> {
    let folders: Vec<_> = load_local(dir)?
        .iter()
        .map(|member| NodeFolder::new(dir, member))
        .collect();
    let mut stopped = 0;
    for folder in &folders {
        stopped += usize::from(
            folder
                .kill()
                .with_context(|| format!("cannot stop {}", folder.name))?,
        );
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for folder in &folders {
        while folder.claim()?.is_none() {
            ensure!(
                Instant::now() < deadline,
                "{} is still running",
                folder.name
            );
            std::thread::sleep(POLL);
        }
        fs::remove_file(folder.path.join("pid"))?;
    }
    writeln!(std::io::stdout(), "stopped {stopped} nodes")?;
    Ok(())
}

fn load_local(dir: &Path) -> anyhow::Result<Vec<Member>> {
    let cluster = Cluster::load(&Cluster::file_in(dir))?;
    let is_local = cluster
        .members()
        .iter()
        .all(|member| member.listen_address().ip().is_loopback());
    ensure!(
        is_local,
        "{} names other machines, whose nodes are started and stopped there",
        cluster.path().display()
    );
    Ok(cluster.members().to_vec())
}

/// The nodes that `dir` has already, and new ones up to `nodes`.
fn plan_members(dir: &Path, nodes: usize, threads: Option<usize>) -> anyhow::Result<Vec<Member>> {
    let mut members = if Cluster::file_in(dir).exists() {
        load_local(dir)?
    } else {
        Vec::new()
    };
    ensure!(
        members.len() <= nodes,
        "{} has {} nodes, and a cluster cannot shrink",
        dir.display(),
        members.len()
    );
    let share = (std::thread::available_parallelism()?.get() / nodes).max(1);
    for index in members.len()..nodes {
        let name = format!("node{index}").parse().map_err(anyhow::Error::msg)?;
        let (host, port) = (Ipv4Addr::LOCALHOST.to_string(), free_port(&members)?);
        members.push(Member {
            name,
            host,
            port,
            machine: None,
            store: true,
            search: true,
            threads: Some(share),
        });
    }
    for member in &mut members {
        member.machine = Some(member.name.to_string());
    }
    if let Some(threads) = threads {
        for member in &mut members {
            member.search = threads > 0;
            member.threads = (threads > 0).then_some(threads);
        }
    }
    Ok(members)
}

fn free_port(members: &[Member]) -> anyhow::Result<u16> {
    let is_free = |port: &u16| {
        members.iter().all(|member| member.port != *port)
            && TcpListener::bind((Ipv4Addr::LOCALHOST, *port)).is_ok()
    };
    PORTS
        .map(|_| rand::random_range(PORTS))
        .find(is_free)
        .context("no port is free")
}

/// Gives `node` another port if something else has taken its own.
fn move_if_blocked(cluster: &mut Cluster, dir: &Path, node: &NodeName) -> anyhow::Result<()> {
    let mut members = cluster.members().to_vec();
    let port = free_port(&members)?;
    let blocked = |member: &&mut Member| {
        member.name == *node && TcpListener::bind(member.listen_address()).is_err()
    };
    if let Some(member) = members.iter_mut().find(blocked) {
        member.port = port;
        *cluster = Cluster::init(dir, members)?;
    }
    Ok(())
}

/// A node that is not ready yet.
struct Starting {
    folder: NodeFolder,
    child: Option<Child>,
    attempts: usize,
}

impl Starting {
    /// Starts the node if it is not running. It may need more than one attempt: another cluster may
    /// have picked the same port, or the node's last process may still have been dying.
    fn keep_running(&mut self, cluster: &mut Cluster, dir: &Path) -> anyhow::Result<()> {
        if let Some(child) = &mut self.child {
            if child.try_wait()?.is_none() {
                return Ok(());
            }
            ensure!(
                self.attempts < START_ATTEMPTS,
                "{}",
                self.folder.last_words()
            );
            move_if_blocked(cluster, dir, &self.folder.name)?;
        }
        self.child = self.folder.start(cluster)?;
        self.attempts += usize::from(self.child.is_some());
        Ok(())
    }
}

/// Returns how many nodes it started.
async fn start_all(client: &Client, cluster: &mut Cluster, dir: &Path) -> anyhow::Result<usize> {
    let starting = |member| Starting {
        folder: NodeFolder::new(dir, member),
        child: None,
        attempts: 0,
    };
    let mut waiting: Vec<_> = cluster.members().iter().map(starting).collect();
    let (deadline, mut started) = (Instant::now() + READY_TIMEOUT, 0);
    while let Some(Starting { folder, .. }) = waiting.first() {
        ensure!(
            Instant::now() < deadline,
            "{} is not ready; see {}",
            folder.name,
            folder.path.join("log").display()
        );
        for node in &mut waiting {
            node.keep_running(cluster, dir)
                .with_context(|| format!("cannot start {}", node.folder.name))?;
        }
        tokio::time::sleep(POLL).await;
        let statuses = join_all(waiting.iter().map(|node| client.status(&node.folder.name))).await;
        let mut ready = statuses
            .into_iter()
            .map(|status| status.is_ok_and(|status| status.is_caught_up()));
        started += waiting
            .extract_if(.., |_| ready.next() == Some(true))
            .filter(|node| node.attempts > 0)
            .count();
    }
    Ok(started)
}
