//! A cluster of processes on this machine, each standing in for a machine of its own.

mod copy;
mod folder;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::Path;
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use regraft_control::Node;
use regraft_node::{Client, Cluster, Member, NodeName, NodeStatus};
use regraft_store::SAVED_COPIES;

use self::folder::NodeFolder;
use super::Target;
use super::init::warn_if_few_replicas;
use crate::outlet::Stdout;

/// Below the ports that the system gives to outgoing connections, which could otherwise take a
/// node's port while it is down.
const PORTS: Range<u16> = 10_000..32_000;
const READY_TIMEOUT: Duration = Duration::from_secs(300);
/// For how long a node may go on saying that a replica has stopped.
const STOPPED_TIMEOUT: Duration = Duration::from_secs(10);
/// For how long all nodes may run with no leader among them.
const LEADER_TIMEOUT: Duration = Duration::from_secs(45);
/// How long ready nodes are given to share out the votes and the seats.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(15);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const START_ATTEMPTS: usize = 4;
const POLL: Duration = Duration::from_millis(25);

/// What `cluster up` is asked for. Where that is `None`, a cluster stays as it is.
pub struct Plan {
    pub nodes: usize,
    pub threads: Option<usize>,
    pub zones: Option<usize>,
    pub repair_after: Option<Duration>,
}

/// Starts those of the nodes in `dir` that are down, and waits until all are ready.
pub fn up(dir: &Path, plan: &Plan) -> anyhow::Result<()> {
    let nodes = plan.nodes;
    let enter = || {
        fs::create_dir_all(dir)?;
        // NFS locks only what is open for writing. The file stays, since a full disk may refuse a new one.
        let turn = File::options()
            .append(true)
            .create(true)
            .open(dir.join(".lock"))?;
        turn.lock()?;
        fs::canonicalize(dir).map(|dir| (dir, turn))
    };
    let (dir, _turn) = enter().with_context(|| dir.display().to_string())?;
    let present = load_local(&dir)?.map_or(0, |it| it.members().len());
    ensure!(
        present <= nodes,
        "{} has {present} nodes, and a cluster cannot shrink",
        dir.display()
    );
    copy::separate_from_original(&dir)?;
    refuse_another_release(&dir)?;
    let cluster = Cluster::plan(&dir, plan_members(&dir, plan)?, nodes < SAVED_COPIES)?;
    let mut cluster = cluster.repairing_after(plan.repair_after);
    cluster.write()?;
    let started = Target::of(cluster.path())
        .run(async |client| start_all(&client, &mut cluster, &dir, present == 0).await)?;
    warn_if_few_replicas(&cluster);
    writeln!(
        Stdout,
        "{nodes} nodes are ready ({started} started now): --cluster {}",
        cluster.path().display()
    )?;
    Ok(())
}

/// Stops every node in `dir`, also one that has left the cluster file.
pub fn down(dir: &Path) -> anyhow::Result<()> {
    let file = Cluster::file_in(dir);
    let cluster = load_local(dir)?.with_context(|| format!("there is no {}", file.display()))?;
    let mut names = BTreeSet::from_iter(cluster.members().iter().map(|it| it.name.clone()));
    let others = fs::read_dir(dir).with_context(|| dir.display().to_string())?;
    let others = others.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    names.extend(others.filter(|name| NodeFolder::new(dir, name).has_data()));
    let mut folders = Vec::from_iter(names.iter().map(|name| NodeFolder::new(dir, name)));

    let (deadline, mut stopped, mut failure) = (Instant::now() + STOP_TIMEOUT, None, None);
    while !folders.is_empty() {
        folders.retain(|folder| {
            let cause = match folder.stop() {
                Ok(false) if Instant::now() < deadline => return true,
                Ok(false) => anyhow::anyhow!("its pid file is still locked"),
                Ok(true) => return false,
                Err(cause) => cause,
            };
            failure.get_or_insert(cause.context(format!("cannot stop {}", folder.name)));
            false
        });
        stopped.get_or_insert(folders.len());
        std::thread::sleep(POLL);
    }
    failure.map_or(Ok(()), Err)?;
    writeln!(Stdout, "stopped {} nodes", stopped.unwrap_or(0))?;
    Ok(())
}

/// The cluster in `dir`, if there is one. It must be on this machine.
fn load_local(dir: &Path) -> anyhow::Result<Option<Cluster>> {
    let Some(cluster) = Cluster::in_folder(dir)? else {
        return Ok(None);
    };
    let is_local = cluster.members().iter().all(Member::is_on_loopback);
    ensure!(
        is_local,
        "{} names other machines, whose nodes are started and stopped there",
        cluster.path().display()
    );
    Ok(Some(cluster))
}

/// Fails if a node in `dir` may run another release. It would never answer, and that release could not
/// read the cluster file once this one has written it.
fn refuse_another_release(dir: &Path) -> anyhow::Result<()> {
    let Some(cluster) = load_local(dir)? else {
        return Ok(());
    };
    let names = cluster.members().iter().map(|member| &member.name);
    let is_running = |name: &&NodeName| NodeFolder::new(dir, name).is_running().unwrap_or(false);
    let running = Vec::from_iter(names.filter(is_running));
    let statuses = Target::of(cluster.path())
        .run(async |client| Ok(join_all(running.iter().map(|name| client.status(name))).await))?;
    for (name, status) in running.iter().zip(statuses) {
        ensure!(
            !status.as_ref().is_err_and(|it| it.is_of_another_release()),
            "{name} runs another release of regraft; run `cluster down` first"
        );
        ensure!(
            status.is_ok() || !cluster.has_earlier_format(),
            "{name} does not answer, and may run an earlier release; run `cluster down` first"
        );
    }
    Ok(())
}

/// The nodes that `dir` has already, and new ones up to `nodes`.
fn plan_members(
    dir: &Path,
    &Plan {
        nodes,
        threads,
        zones,
        ..
    }: &Plan,
) -> anyhow::Result<Vec<Member>> {
    let mut members = load_local(dir)?.map_or(Vec::new(), |it| it.members().to_vec());
    let present = BTreeSet::from_iter(members.iter().flat_map(|it| &it.zone)).len();
    let zone = |index: usize| {
        index
            .checked_rem(zones.unwrap_or(present))
            .map(|it| format!("zone{it}"))
    };
    let share = (std::thread::available_parallelism()?.get() / nodes).max(1);
    for index in members.len().. {
        if members.len() == nodes {
            break;
        }
        let name = format!("node{index}").parse().map_err(anyhow::Error::msg)?;
        if members.iter().any(|member| member.name == name) {
            continue;
        }
        let (host, port) = (Ipv4Addr::LOCALHOST.to_string(), free_port(&members)?);
        members.push(Member {
            name,
            host,
            port,
            machine: None,
            zone: zone(index),
            store: true,
            search: true,
            threads: Some(share),
        });
    }
    for (place, member) in members.iter_mut().enumerate() {
        member.machine = Some(member.name.to_string());
        if zones.is_some() {
            let number = member
                .name
                .as_str()
                .strip_prefix("node")
                .and_then(|it| it.parse().ok());
            member.zone = zone(number.unwrap_or(place));
        }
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
        // Unlike a listener, this also shuns the port of another cluster's node that has just stopped.
        let bind = |it: tokio::net::TcpSocket| it.bind((Ipv4Addr::LOCALHOST, *port).into());
        members.iter().all(|member| member.port != *port)
            && tokio::net::TcpSocket::new_v4().and_then(bind).is_ok()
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
    /// Since when it has had a stopped replica.
    harmed: Option<Instant>,
    /// The process that last answered for it from another folder.
    stranger: Option<u32>,
}

impl Starting {
    /// Whether the `status` from this node's address is its own, and says that it is ready.
    fn is_ready(&mut self, status: &NodeStatus) -> anyhow::Result<bool> {
        if !self.folder.is_served_by(status.process) {
            // The first answer may be the last words of the node's own process.
            let is_alive = self.stranger.replace(status.process) == Some(status.process);
            ensure!(!is_alive, copy::stranger(&self.folder, status.process));
            return Ok(false);
        }
        if self.folder.has_started(status.process) {
            let _only_a_hint = self.folder.name_process(status.process);
        }
        match status.stopped.first_key_value() {
            Some((id, cause))
                if self.harmed.get_or_insert_with(Instant::now).elapsed() > STOPPED_TIMEOUT =>
            {
                let name = &self.folder.name;
                bail!("{name} is running, but its replica of {id} has stopped: {cause}")
            }
            _ => Ok(status.is_ready()),
        }
    }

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

/// Returns how many nodes it started. A cluster that `is_new` need not wait to be sure of that.
async fn start_all(
    client: &Client,
    cluster: &mut Cluster,
    dir: &Path,
    mut is_new: bool,
) -> anyhow::Result<usize> {
    let starting = |member: &Member| Starting {
        folder: NodeFolder::new(dir, &member.name),
        child: None,
        attempts: 0,
        harmed: None,
        stranger: None,
    };
    let mut waiting: Vec<_> = cluster.members().iter().map(starting).collect();
    let (deadline, mut started) = (Instant::now() + READY_TIMEOUT, 0);
    let mut hopeful = Instant::now();
    while let Some(Starting { folder, .. }) = waiting.first() {
        ensure!(
            Instant::now() < deadline,
            "{} is not ready; see {}",
            folder.name,
            folder.log().display()
        );
        let statuses = join_all(waiting.iter().map(|node| client.status(&node.folder.name))).await;
        if statuses.iter().all(Result::is_ok) && std::mem::take(&mut is_new) {
            let _else_by_themselves = client.found_cluster(&folder.name).await;
        }
        let is_leaderless =
            |it: &NodeStatus| it.control.obstacle.is_some() && it.control.log.leader.is_none();
        if statuses
            .iter()
            .flatten()
            .filter(|it| is_leaderless(it))
            .count()
            < statuses.len()
        {
            hopeful = Instant::now();
        }
        ensure!(
            hopeful.elapsed() < LEADER_TIMEOUT,
            "the nodes are running, but control has no leader; `regraft status` says why, and whether to run `cluster recover`"
        );
        for (mut node, status) in std::mem::take(&mut waiting).into_iter().zip(statuses) {
            match status {
                Ok(status) if node.is_ready(&status)? => {
                    started += usize::from(node.attempts > 0);
                    continue;
                }
                Ok(_) => {}
                Err(_) => (node.keep_running(cluster, dir))
                    .with_context(|| format!("cannot start {}", node.folder.name))?,
            }
            waiting.push(node);
        }
        tokio::time::sleep(POLL).await;
    }
    let _status_shows_it = tokio::time::timeout(SETTLING_TIMEOUT, settle(client)).await;
    Ok(started)
}

/// Returns once the cluster would bear the faults that one of its size can, or lacks a member for that.
async fn settle(client: &Client) {
    while let Ok(it) = client.overview().await {
        let are_heard = it.followers.iter().all(|it| it.lag == 0);
        let is_settled = it.are_voters_settled && are_heard && it.health.short_groups == 0;
        let is_missed = |node: &Node| !node.is_up() && !it.dispensable.contains(&node.profile.name);
        if is_settled || it.nodes.iter().any(|it| is_missed(&it.1)) {
            return;
        }
        tokio::time::sleep(POLL).await;
    }
}
