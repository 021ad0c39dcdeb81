//! `regraft node`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::bail;
use regraft_node::memory_limit::Gauge;
use regraft_node::{Cluster, Host, NodeName, NodeStatus};
use regraft_service::Serving;
use tokio::signal::unix::{SignalKind, signal};

use crate::allocator::{collect, give_back, unmap_when_freed};
use crate::display::note;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file, with the folder `keys` beside it
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// This node's name in the cluster file
    #[arg(long)]
    name: NodeName,
    /// The folder for this node's replicas
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Search threads, 0 for none [default: as the cluster file says, or one for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(..=1024))]
    threads: Option<u16>,
    /// Also serve /metrics in plain HTTP on this port of 127.0.0.1
    #[arg(long, value_name = "PORT")]
    metrics_port: Option<u16>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    unmap_when_freed();
    let cluster = Cluster::load(&args.cluster)?;
    let cores = std::thread::available_parallelism()?.get();
    // Two at least, so that decoding one large message does not keep pings from being answered.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(cores.clamp(2, 4))
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(serve(&args, &cluster, cores));
    // Extractors may still be waiting on its timers. The end of the process stops them.
    std::mem::forget(runtime);
    outcome
}

/// Gives back freed memory whenever the node has been nearly idle. A busy one would soon need it again.
async fn give_back_memory(serving: Serving) {
    const GAP: Duration = Duration::from_secs(10);
    const HOLD: Duration = Duration::from_millis(3);
    const IDLE_CORES: f64 = 0.1;

    loop {
        let before = NodeStatus::of_process().cpu_seconds;
        tokio::time::sleep(GAP).await;
        if NodeStatus::of_process().cpu_seconds - before < IDLE_CORES * GAP.as_secs_f64() {
            // A thread's freed blocks keep their pages until that very thread looks.
            serving.on_each_thread(collect);
            rayon::spawn_broadcast(|_| collect());
            for _ in 0..tokio::runtime::Handle::current().metrics().num_workers() {
                // Each holds its thread for a moment, so that the next must take another.
                tokio::spawn(async {
                    collect();
                    std::thread::sleep(HOLD);
                });
            }
            tokio::time::sleep(4 * HOLD).await;
            give_back();
        }
    }
}

/// Search takes only what the node's replicas leave, and what is left of the process's own limits.
fn follow_spare_memory(host: &Host) {
    let (host, client, gauge) = (host.clone(), host.client(), Gauge::of_process());
    regraft_diff::spare::follow(move || {
        let unborrowed = host.spare_bytes().saturating_sub(client.borrowed_bytes());
        unborrowed.min(gauge.spare_bytes())
    });
}

async fn serve(args: &Args, cluster: &Cluster, cores: usize) -> anyhow::Result<ExitCode> {
    let mut terminate = signal(SignalKind::terminate())?;
    let host = Host::start(cluster, &args.name, &args.data)?;
    follow_spare_memory(&host);
    if let Some(port) = args.metrics_port {
        host.serve_metrics(port)?;
    }
    let searcher = cluster.member(&args.name).filter(|member| member.search);
    let listed = searcher.map_or(0, |member| member.threads.unwrap_or(cores));
    let threads = args.threads.map_or(listed, usize::from);
    let serving = regraft_service::serve(&host, threads)?;
    note(format_args!(
        "node {} is running with {threads} search threads",
        args.name
    ));

    tokio::spawn(give_back_memory(serving));

    // Nothing is flushed on the way out: whatever was acknowledged is on disk already.
    tokio::select! {
        cause = host.stopped() => bail!("node {} stopped: {cause}", args.name),
        _ = terminate.recv() => Ok(ExitCode::SUCCESS),
        _ = tokio::signal::ctrl_c() => Ok(ExitCode::SUCCESS),
    }
}
