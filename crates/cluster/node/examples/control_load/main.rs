//! Measures control's leader through one job and the loss of a zone, with the real log, disk and TLS.
//! The nodes [ask what real ones would](stand_in), but hold and search nothing.
//!
//!     cargo run --release -p regraft-node --example control_load -- --nodes 1000 --circuits 3000
//!
//! Each first voter has threads of its own, so its time includes the kernel's for its sockets and syncs.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod stand_in;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use regraft_consensus::{Role, voter_count};
use regraft_control::{
    ClusterEpoch, Command, FolderId, NodeId, Profile, Proposal, Settings, State, wanted_voters,
};
use regraft_controller::peer_of;
use regraft_node::testing::BareController;
use regraft_node::{Cluster, Member};
use regraft_runtime::cpu::ThreadClock;
use tokio::runtime::{Builder, Runtime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ZONES: usize = 3;
const WINDOW: Duration = Duration::from_secs(5);
/// Each node keeps a copy of the cluster file, so further ones join without being listed.
const MOST_LISTED: usize = 1_000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 1_000)]
    nodes: usize,
    #[arg(long, default_value_t = 3_000)]
    circuits: u32,
    /// The job's time. The upload and the wait for repair each take a fifth, and a zone is lost after two.
    #[arg(long, default_value = "100s", value_parser = humantime::parse_duration)]
    time: Duration,
    /// Whether the zone that is lost is the leader's.
    #[arg(long)]
    lose_leader: bool,
    /// Each node listens on this port of a loopback address of its own.
    #[arg(long, default_value_t = 25_000)]
    port: u16,
}

/// Threads for some nodes of one zone.
struct Machine {
    zone: usize,
    runtime: Runtime,
    clocks: Arc<Mutex<Vec<ThreadClock>>>,
}

impl Machine {
    fn new(zone: usize) -> Result<Arc<Self>> {
        let clocks = Arc::new(Mutex::new(Vec::new()));
        let own = clocks.clone();
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(8)
            .thread_keep_alive(Duration::from_secs(86_400))
            .on_thread_start(move || own.lock().unwrap().push(ThreadClock::of_this_thread()))
            .enable_all()
            .build()?;
        Ok(Arc::new(Self {
            zone,
            runtime,
            clocks,
        }))
    }

    fn cpu_seconds(&self) -> f64 {
        self.clocks
            .lock()
            .unwrap()
            .iter()
            .flat_map(|it| it.seconds())
            .sum()
    }

    /// Its connections stay open, as those of a machine that has lost power seem to.
    fn fall_silent(&self) {
        self.runtime
            .spawn(async { std::thread::sleep(Duration::MAX) });
    }
}

struct Node {
    machine: Arc<Machine>,
    bare: BareController,
    is_lost: bool,
    /// Its machine's processor time and its own traffic: in all, and for each second of the last window.
    totals: [f64; 2],
    rates: [f64; 2],
}

impl Node {
    fn measure(&mut self, window: Duration) {
        let status = self.bare.status();
        let totals = [
            self.machine.cpu_seconds(),
            (status.sent_bytes + status.received_bytes) as f64,
        ];
        self.rates = [0, 1].map(|it| (totals[it] - self.totals[it]) / window.as_secs_f64());
        self.totals = totals;
    }

    fn leads(&self) -> bool {
        !self.is_lost && self.bare.controller.status().borrow().role == Role::Leader
    }
}

fn member(number: usize, port: u16) -> Member {
    Member {
        name: format!("node-{number}").parse().expect("it is plain"),
        host: format!("127.25.{}.{}", number / 250, 1 + number % 250),
        port,
        machine: None,
        zone: Some((number % ZONES).to_string()),
        store: true,
        search: true,
        threads: Some(1),
    }
}

fn profile(member: &Member) -> Profile {
    Profile {
        name: member.name.to_string(),
        address: member.address().to_string(),
        machine: member.machine(),
        zone: member.zone.clone(),
        folder: FolderId(0),
        memory_bytes: 2_800 << 20,
        stores: true,
        threads: 1,
    }
}

fn found(options: &Options, folder: &std::path::Path) -> Result<Vec<Node>> {
    let members = Vec::from_iter((0..options.nodes).map(|it| member(it, options.port)));
    let cluster = Cluster::init(folder, members.iter().take(MOST_LISTED).cloned().collect())?;
    let settings = Settings {
        repair_after_ms: options.time.as_millis() as u64 / 5,
        ..cluster.settings()
    };
    let mut state = State::new(settings, ClusterEpoch(0));
    let commands = members
        .iter()
        .map(|it| Command::Join(profile(it), 0))
        .collect();
    state.apply(Proposal::V2 {
        now_ms: 0,
        commands,
    });
    let voters = wanted_voters(&state, &BTreeSet::new(), voter_count, 0);

    let (shared, mut nodes) = (
        Result::<Vec<_>>::from_iter((0..ZONES).map(Machine::new))?,
        Vec::new(),
    );
    for (number, member) in members.iter().enumerate() {
        let machine = match voters.contains(&NodeId(number as u64)) {
            true => Machine::new(number % ZONES)?,
            false => shared[number % ZONES].clone(),
        };
        let folder = folder.join(member.name.as_str());
        let bare = machine
            .runtime
            .block_on(BareController::start(&cluster, member, &folder))?;
        nodes.push(Node {
            machine,
            bare,
            is_lost: false,
            totals: [0.0; 2],
            rates: [0.0; 2],
        });
    }
    let peer = |id: &NodeId| {
        let profile = &state.nodes()[id].profile;
        peer_of(&profile.name, &profile.address)
    };
    let mut voters = Vec::from_iter(voters);
    voters.sort_by_key(peer);
    let (first, peers) = (
        &nodes[voters[0].0 as usize],
        Vec::from_iter(voters.iter().map(peer)),
    );
    first
        .machine
        .runtime
        .block_on(first.bare.controller.found(&peers, state))?;
    for (node, member) in nodes.iter().zip(&members) {
        let link = node.bare.controller.link().clone();
        link.learn(peers.iter().map(|it| it.address.clone()).collect());
        node.machine
            .runtime
            .spawn(stand_in::node(link, profile(member)));
    }
    Ok(nodes)
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

fn describe(nodes: &[Node]) -> Option<String> {
    let leader = nodes.iter().find(|it| it.leads())?;
    let live = || nodes.iter().filter(|it| !it.is_lost);
    let state = leader.bare.controller.glance(|state| {
        let down = state.nodes().iter().filter(|it| !it.1.is_up());
        let circuits = state.jobs().values().flat_map(|it| &it.circuits);
        format!(
            "{} proposals; {} down, {} wrongly; {} groups, {} short; {} finished",
            state.version().proposals,
            down.clone().count(),
            down.filter(|it| !nodes[it.0.0 as usize].is_lost).count(),
            state.groups().len(),
            state.health().short_groups,
            circuits.filter(|it| it.ending.is_some()).count(),
        )
    })?;
    Some(format!(
        "leader {:4.1}% of a core, {:5.0} kB/s; median node {:4.1} kB/s, {} connections; {state}",
        100.0 * leader.rates[0],
        leader.rates[1] / 1e3,
        median(live().map(|it| it.rates[1] / 1e3)),
        median(live().map(|it| it.bare.status().connections as f64)),
    ))
}

fn main() -> Result<()> {
    let (options, folder) = (Options::parse(), tempfile::tempdir()?);
    let mut nodes = found(&options, folder.path())?;
    let (began, mut measured, mut job, mut has_lost) =
        (Instant::now(), Instant::now(), None, false);
    while job
        .as_ref()
        .is_none_or(|it| !tokio::task::JoinHandle::is_finished(it))
    {
        std::thread::sleep(WINDOW);
        let window = std::mem::replace(&mut measured, Instant::now()).elapsed();
        nodes.iter_mut().for_each(|it| it.measure(window));
        let line = describe(&nodes).unwrap_or("no leader".into());
        println!("{:3} s: {line}", began.elapsed().as_secs());
        let Some(leader) = nodes.iter().find(|it| it.leads()) else {
            continue;
        };
        let doomed = (leader.machine.zone + usize::from(!options.lose_leader)) % ZONES;
        if job.is_none() {
            let client = nodes
                .iter()
                .rfind(|it| it.machine.zone != doomed)
                .context("too few nodes")?;
            let link = client.bare.controller.link().clone();
            let run = stand_in::client(link, options.circuits, options.time / 5, options.time);
            job = Some(client.machine.runtime.spawn(run));
        } else if !has_lost && began.elapsed() > WINDOW + options.time * 2 / 5 {
            println!("a zone is lost");
            has_lost = true;
            for node in nodes.iter_mut().filter(|it| it.machine.zone == doomed) {
                node.machine.fall_silent();
                node.is_lost = true;
            }
        }
    }
    drop(folder);
    // The threads of the lost zone cannot be joined.
    std::process::exit(0)
}
