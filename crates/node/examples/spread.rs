//! Replays the diffs of a real job against a cluster, with their proofs in the circuits' own groups
//! or spread over shards by hash, and says what that took.
//!
//! ```text
//! cargo run --release -p regraft-node --example spread -- --cluster FILE --shards 16 DATA_FOLDER...
//! ```
//!
//! The data folders are those of a stopped cluster. The new cluster's extractors select as usual.

use std::collections::{BTreeMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use regraft_circuit::Circuit;
use regraft_diff::Rewrite;
use regraft_node::{Client, Cluster, Error, GroupSpec};
use regraft_store::{
    Batch, Config, Folder, GroupId, Input, Libraries, Limits, Machines, Origin, Record, Refusal,
    Replica, Seat, StartId, vouch,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Shorter proofs are checked about as quickly as a voucher is.
const LEAST_STEPS: usize = 64;

#[derive(Parser)]
struct Args {
    #[arg(long)]
    cluster: PathBuf,
    /// How many groups hold the proofs; 0 leaves them with their diffs
    #[arg(long, default_value_t = 0)]
    shards: usize,
    data: Vec<PathBuf>,
}

fn job() -> String {
    format!("spread-{}", std::process::id())
}

/// Each group's input and diffs, from its longest log.
fn traces(data: &[PathBuf]) -> anyhow::Result<Vec<(Origin, Vec<Batch>)>> {
    let mut longest = BTreeMap::new();
    for data in data {
        for folder in std::fs::read_dir(data.join("groups"))? {
            let folder = folder?;
            let id: GroupId = folder.file_name().to_string_lossy().parse()?;
            let log = (
                folder.path().join("log").metadata()?.len(),
                data,
                folder.path(),
            );
            let known = longest.entry(id).or_insert(log.clone());
            *known = log.max(known.clone());
        }
    }
    let (cache, mut traces) = (Libraries::default(), Vec::new());
    for (group, (_, data, folder)) in longest {
        let config = Config {
            group,
            seat: Seat(0),
            machines: Machines::apart(1),
            start: StartId(rand::random()),
            libraries: Arc::new(cache.on(Box::new(Folder::open(data.join("libraries"))?))),
            limits: Limits::default(),
        };
        let mut replica = Replica::open(config, Box::new(Folder::open(folder)?))?;
        replica.sync()?;
        let diffs = replica.diffs(0..replica.saved_diffs())?;
        let origin = replica.origin().filter(|_| !diffs.is_empty()).cloned();
        traces.extend(origin.map(|origin| (origin, Batch::of_diffs(&diffs, |_| false))));
    }
    Ok(traces)
}

async fn found(client: &Client, origin: &Origin, circuit: &Circuit) -> anyhow::Result<GroupSpec> {
    let input = Input {
        library: &origin.library,
        circuit,
        frame: &[],
        coupling: origin.coupling.as_deref(),
    };
    let (id, batches) = input.pack(rand::random());
    let spec = client.found(&job(), "replay", id).await?;
    client.save_input(&spec, batches).await?;
    Ok(spec)
}

/// Saves the long proofs of `batch` in their shards, and leaves vouchers in their places.
async fn spread(client: &Client, shards: &[GroupSpec], mut batch: Batch) -> anyhow::Result<Batch> {
    let mut parts = vec![Batch::default(); shards.len()];
    for record in batch.records.iter_mut().filter(|_| !shards.is_empty()) {
        if let Record::Rewrite(rewrite) = record
            && rewrite.steps().len() >= LEAST_STEPS
        {
            let sides = Rewrite::new(
                rewrite.before().clone(),
                rewrite.after().clone(),
                Vec::new(),
            )?;
            let (shard, voucher) = (
                usize::from(sides.id().0[0]) % shards.len(),
                vouch(sides.id()),
            );
            let vouched = Record::Vouched(Arc::new(sides), voucher);
            parts[shard]
                .records
                .push(std::mem::replace(record, vouched));
        }
    }
    let parts = shards
        .iter()
        .zip(parts)
        .filter(|(_, part)| !part.records.is_empty());
    try_join_all(parts.map(|(shard, part)| client.save(shard, part))).await?;
    Ok(batch)
}

async fn replay(
    client: Client,
    shards: Arc<[GroupSpec]>,
    spec: GroupSpec,
    batches: Vec<Batch>,
) -> anyhow::Result<()> {
    let start = |batch| {
        let (client, shards) = (client.clone(), shards.clone());
        tokio::spawn(async move { spread(&client, &shards, batch).await })
    };
    let (client, spec) = (&client, &spec);
    let save = |batch: Batch| async move {
        loop {
            match client.save(spec, batch.clone()).await {
                Err(Error::Refused(Refusal::Missing(_))) => {}
                outcome => return anyhow::Ok(outcome.map(drop)?),
            }
        }
    };
    let vouched = stream::iter(batches)
        .map(start)
        .buffered(32)
        .map(|batch| batch?);
    vouched.try_for_each_concurrent(4, save).await
}

async fn cpu_seconds(client: &Client, cluster: &Cluster) -> anyhow::Result<Vec<f64>> {
    let statuses = cluster
        .members()
        .iter()
        .map(|member| client.status(&member.name));
    let statuses = try_join_all(statuses).await?;
    Ok(statuses.iter().map(|status| status.cpu_seconds).collect())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let cluster = Cluster::load(&args.cluster)?;
    let client = Client::connect(&cluster)?.with_patience(Duration::from_secs(600));
    let traces = traces(&args.data)?;
    let (mut diffs, mut steps, mut distinct_steps, mut seen) = (0, 0, 0, HashSet::new());
    for record in traces
        .iter()
        .flat_map(|trace| &trace.1)
        .flat_map(|batch| &batch.records)
    {
        diffs += usize::from(record.as_diff().is_some());
        if let Record::Rewrite(rewrite) = record {
            steps += rewrite.steps().len();
            distinct_steps += usize::from(seen.insert(rewrite.id())) * rewrite.steps().len();
        }
    }
    let first = &traces.first().context("no group has a diff")?.0;
    let nothing = Circuit {
        wires: 1,
        gates: Vec::new(),
    };
    let shards = try_join_all((0..args.shards).map(|_| found(&client, first, &nothing))).await?;
    let specs = traces
        .iter()
        .map(|(origin, _)| found(&client, origin, &origin.circuit));
    let (specs, shards) = (try_join_all(specs).await?, Arc::<[_]>::from(shards));

    let (before, began) = (cpu_seconds(&client, &cluster).await?, Instant::now());
    let replays = specs.iter().zip(traces).map(|(spec, (_, batches))| {
        tokio::spawn(replay(
            client.clone(),
            shards.clone(),
            spec.clone(),
            batches,
        ))
    });
    for outcome in join_all(replays).await {
        outcome??;
    }
    let saved = began.elapsed().as_secs_f64();
    let (mut bests, mut selected) = (Vec::new(), saved);
    while began.elapsed().as_secs_f64() < selected + 1.5 {
        let now = try_join_all(specs.iter().map(|spec| client.read_best(spec, None))).await?;
        if std::mem::replace(&mut bests, now) != bests {
            selected = began.elapsed().as_secs_f64();
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let after = cpu_seconds(&client, &cluster).await?;
    let used = || {
        after
            .iter()
            .zip(&before)
            .map(|(after, before)| after - before)
    };
    println!(
        "{} groups, {diffs} diffs, {:.1}M steps ({:.1}M distinct), {} shards: saved {saved:.2} s, selected {selected:.2} s, cpu {:.1} s, busiest {:.2} s",
        specs.len(),
        steps as f64 / 1e6,
        distinct_steps as f64 / 1e6,
        args.shards,
        used().sum::<f64>(),
        used().fold(0.0, f64::max),
    );
    Ok(client.delete_job(&job()).await?)
}
