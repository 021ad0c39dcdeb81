//! `regraft node`.

mod idle;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, bail};
use regraft_node::memory_limit::Gauge;
use regraft_node::{Address, Cluster, Host, Member, NodeName, Startup};
use regraft_upgrade::Upgrade;
use tokio::signal::unix::{SignalKind, signal};

use crate::allocator::unmap_when_freed;
use crate::display::note;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file, with the folder `keys` beside it
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// This node's name: one of the cluster file, a dead node's to replace that, or a new one
    #[arg(long)]
    name: NodeName,
    /// Where the others reach it [default: as the cluster file says]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<Address>,
    /// The machines that may all be lost with this one [default: as the cluster file says]
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    zone: Option<String>,
    /// The machine that it runs on, if that has several addresses [default: its host]
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    machine: Option<String>,
    /// Hold no replicas
    #[arg(long)]
    no_store: bool,
    /// The folder for this node's replicas
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Search threads, 0 for none [default: as the cluster file says, or one for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(..=1024))]
    threads: Option<u16>,
    /// Also serve /metrics in plain HTTP on this port of 127.0.0.1
    #[arg(long, value_name = "PORT")]
    metrics_port: Option<u16>,
    /// Serve /healthz and /readyz, and nothing else, in plain HTTP on this port of the node's own interfaces
    #[arg(long, value_name = "PORT")]
    health_port: Option<u16>,
    /// Go on after SIGTERM. Give this where a scheduler sends that to the client too, so that the client still gets its results
    // Off, since service managers stop a node with that signal. See journal/bugs/slurm-cancel-lost-the-gain.md.
    #[arg(long)]
    ignore_sigterm: bool,
}

impl Args {
    /// The node's entry in the cluster file, if it has one, as the options change it.
    fn member(&self, cluster: &Cluster) -> anyhow::Result<Member> {
        let (name, file) = (&self.name, cluster.path().display());
        let placed = self
            .address
            .clone()
            .map(|it| cluster.newcomer(name.clone(), it));
        let mut member = cluster.member(name).or(placed.as_ref()).cloned().with_context(|| {
            format!("{file}: no node is named {name}. To join under that name, give --address HOST:PORT")
        })?;
        if let Some(placed) = placed {
            if placed.host != member.host {
                member.machine = placed.machine;
            }
            (member.host, member.port) = (placed.host, placed.port);
        }
        member.machine = self.machine.clone().or(member.machine);
        member.zone = self.zone.clone().or(member.zone);
        member.store &= !self.no_store;
        Ok(member)
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // A data folder may be open to others, as the top of a disk is.
    nix::sys::stat::umask(nix::sys::stat::Mode::from_bits_truncate(0o077));
    unmap_when_freed();
    let cluster = Cluster::load(&args.cluster)?;
    let cores = std::thread::available_parallelism()?.get();
    // Two threads at least, so that decoding one large message does not keep pings from being answered.
    let start = |name, threads| {
        tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name(name)
            .enable_all()
            .build()
    };
    // Owners, stewards and workers have tasks for each circuit, and some compute. Connections must not wait behind
    // those, nor Raft and heartbeats behind the connections.
    let threads = cores.clamp(2, 4);
    let (runtime, roles) = (start("node", threads)?, start("roles", threads)?);
    let control = start("control", 2)?;
    let others = [roles.handle(), control.handle()].map(Clone::clone);
    let outcome = runtime.block_on(serve(&args, &cluster, cores, others));
    // Extractors may still be waiting on their timers. The end of the process stops them.
    std::mem::forget((runtime, roles, control));
    outcome
}

/// Search takes only what the node's replicas leave, and what is left of the process's own limits.
fn follow_spare_memory(host: &Host) {
    let (host, client, gauge) = (host.clone(), host.client(), Gauge::of_process());
    regraft_diff::spare::follow(move || {
        let unborrowed = host.spare_bytes().saturating_sub(client.borrowed_bytes());
        unborrowed.min(gauge.spare_bytes())
    });
}

async fn serve(
    args: &Args,
    cluster: &Cluster,
    cores: usize,
    [roles, control]: [tokio::runtime::Handle; 2],
) -> anyhow::Result<ExitCode> {
    let mut terminate = signal(SignalKind::terminate())?;
    let member = args.member(cluster)?;
    let listed = member.threads.unwrap_or(cores) * usize::from(member.search);
    let threads = args.threads.map_or(listed, usize::from);
    let import = Arc::new(Upgrade::new(cluster, &member.name, &args.data)?);
    let probes = (args.health_port).map(|it| SocketAddr::new(member.listen_address().ip(), it));
    let host = Host::start_with_control_on(
        Some(control.clone()),
        cluster,
        &args.data,
        Startup {
            member,
            threads,
            import: Some(import),
        },
    )?;
    follow_spare_memory(&host);
    if let Some(port) = args.metrics_port {
        host.serve_metrics(port)?;
    }
    if let Some(address) = probes {
        host.serve_probes(address)?;
    }
    let serving = {
        let _within = roles.enter();
        regraft_service::serve(&host, threads)?
    };
    note(format_args!(
        "node {} is running with {threads} search threads",
        args.name
    ));

    tokio::spawn(idle::give_back_memory(serving.clone(), [roles, control]));

    // A storing node flushes nothing on the way out: whatever it has acknowledged is on disk already.
    let terminated = async {
        terminate.recv().await;
        if !host.stores() {
            serving.leave(&host).await;
        }
    };
    tokio::select! {
        cause = host.stopped() => {
            let words = format!("node {} stopped: {cause}", args.name);
            if cause != Host::REMOVED {
                bail!(words);
            }
            note(format_args!("{words}"));
            Ok(ExitCode::SUCCESS)
        }
        () = terminated, if !args.ignore_sigterm => Ok(ExitCode::SUCCESS),
        _ = tokio::signal::ctrl_c() => Ok(ExitCode::SUCCESS),
    }
}
