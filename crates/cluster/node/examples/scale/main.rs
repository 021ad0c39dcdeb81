//! The three failures of scale, as a load of valid diffs on one circuit of any running cluster.
//!
//! ```text
//! cargo run --release -p regraft-node --example scale -- blow-up --cluster FILE --rate 50000 --time 20m
//! ```
//!
//! It prints a row for each interval, then a summary. It exits with an error unless every replica
//! that answers ends with exactly the diffs that were sent. Kill a node meanwhile to see the effect.

mod audit;
mod watch;
mod writers;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use regraft_control::Purpose;
use regraft_node::{Client, Cluster, replica_bytes, testing};
use regraft_runtime::random::random;
use regraft_store_sim::load::{Load, Shape};

use writers::Run;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Scenario {
    /// New diffs without end, half of them in four of 400 regions
    BlowUp,
    /// Long lines of descent, sent in order: the yardstick for `gaps`
    Lines,
    /// The same lines, with half of the diffs sent before a parent, which goes by another connection
    Gaps,
    /// The same lines, whose first diffs are never sent
    Orphans,
    /// Every writer in one region of 200 gates, and each batch sent by four connections
    Hot,
}

#[derive(Parser)]
struct Args {
    scenario: Scenario,
    /// The cluster file
    #[arg(long)]
    cluster: PathBuf,
    /// Diffs a second; 0 sends as fast as they are acknowledged
    #[arg(long, default_value_t = 50_000)]
    rate: u32,
    /// How long to send
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    time: Duration,
    /// Writers, each with connections of its own
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..=4000))]
    connections: u32,
    /// Diffs in each batch
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=4096))]
    batch: u32,
    /// Batches that each writer may have under way
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=256))]
    window: u32,
    /// The time between rows
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    every: Duration,
    /// Leave the job on the cluster
    #[arg(long)]
    keep: bool,
}

impl Args {
    fn shape(&self) -> Shape {
        let shape = Shape {
            writers: self.connections,
            ..Shape::default()
        };
        match self.scenario {
            Scenario::BlowUp => shape,
            Scenario::Lines | Scenario::Gaps | Scenario::Orphans => Shape {
                region_gates: 4,
                ..shape
            },
            Scenario::Hot => Shape {
                regions: 1,
                hot_regions: 1,
                gains: 1_000,
                ..shape
            },
        }
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let cluster = Cluster::load(&args.cluster)?;
    let client = Client::connect(&cluster)?;
    let load = Load::new(args.shape());
    let (id, batches) = load.pack(random());
    let job = format!("scale-{}", &id.to_string()[..12]);
    let spec = client
        .found_unowned(
            (&job, "load"),
            id,
            Purpose::Bare,
            replica_bytes(&load.circuit),
        )
        .await?;
    for batch in batches {
        client.save(&spec, batch).await?;
    }
    let names: Vec<_> = spec.replicas.iter().map(|name| name.as_str()).collect();
    println!(
        "job {job}: {} gates on {}",
        load.circuit.gates.len(),
        names.join(",")
    );

    let run = Arc::new(Run::connect(args, &cluster, spec, load).await?);
    let outcome = async {
        watch::until(&client, &run, writers::write_all(run.clone())).await?;
        audit::check(&client, &run).await
    };
    let outcome = outcome.await;
    if !run.args.keep {
        testing::delete_job(&client, &job).await;
    }
    outcome
}
