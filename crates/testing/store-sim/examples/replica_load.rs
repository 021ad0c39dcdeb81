//! Measures one replica with no network: CPU, memory and disk for each diff, and the time to restart.
//!
//! `replica_load DIFFS [FOLDER]`. Without a folder it measures the replica of a run with no cluster.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use regraft_store::{
    Batch, Config, Folder, Libraries, Limits, Output, Replica, Request, Response, Seat, StartId,
    Token,
};
use regraft_store_sim::load::{Load, Shape};

const BATCH_DIFFS: usize = 16;
const BATCHES_PER_SYNC: usize = 25;
const REPORTS: u64 = 10;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let total: u64 = arguments
        .next()
        .ok_or("usage: replica_load DIFFS [FOLDER]")?
        .parse()?;
    let folder = arguments.next();
    let shape = Shape::default();
    let load = Load::new(shape);
    let (group, input) = load.pack([0; 16]);
    let open = |start| -> Result<Replica, Box<dyn Error>> {
        let libraries = Arc::new(Libraries::default());
        let Some(folder) = &folder else {
            return Ok(Replica::in_memory(group, libraries));
        };
        let (start, limits) = (StartId(start), Limits::default());
        let config = Config {
            group,
            seat: Seat(0),
            machines: regraft_store::Machines::apart(1),
            cluster: regraft_store::ClusterTag::default(),
            secret: [1; 16],
            generations: Default::default(),
            are_seats_confirmed: true,
            is_disk_new: true,
            is_counted: false,
            holds_files: false,
            start,
            libraries,
            limits,
        };
        let mut replica = Replica::open(config, Box::new(Folder::open(folder)?))?;
        replica.sync()?;
        Ok(replica)
    };
    let mut replica = open(fastrand::u64(..))?;
    save(&mut replica, input)?;
    let mut writers: Vec<_> = (0..shape.writers)
        .map(|number| load.writer(number))
        .collect();
    println!("     diffs  us/diff  slowest turn ms  memory MiB  disk B/diff");
    for report in 1..=REPORTS {
        let before = replica.stats().saved;
        let (mut busy, mut slowest) = (Duration::ZERO, Duration::ZERO);
        while replica.stats().saved < total * report / REPORTS {
            let batch = |_| writers[fastrand::usize(..shape.writers as usize)].batch(BATCH_DIFFS);
            let turn = save(&mut replica, (0..BATCHES_PER_SYNC).map(batch).collect())?;
            busy += turn;
            slowest = slowest.max(turn);
        }
        let stats = replica.stats();
        println!(
            "{:>10} {:>8.2} {:>16.1} {:>11} {:>12.1}",
            stats.saved,
            busy.as_secs_f64() * 1e6 / (stats.saved - before) as f64,
            slowest.as_secs_f64() * 1e3,
            resident_mib()?,
            stats.disk_bytes as f64 / stats.saved as f64,
        );
    }
    if folder.is_some() {
        drop(replica);
        let began = Instant::now();
        let saved = open(fastrand::u64(..))?.stats().saved;
        println!(
            "restart with {saved} diffs: {:.1} s",
            began.elapsed().as_secs_f64()
        );
    }
    Ok(())
}

/// Saves `batches` in one group commit. Returns the time that it took, without the sync.
fn save(replica: &mut Replica, batches: Vec<Batch>) -> Result<Duration, Box<dyn Error>> {
    let began = Instant::now();
    for batch in batches {
        replica.request(Token(0), Request::Save(batch));
    }
    let mut outputs = replica.take_outputs();
    let busy = began.elapsed();
    replica.sync()?;
    outputs.extend(replica.take_outputs());
    match outputs
        .iter()
        .find(|output| !matches!(output, Output::Reply(_, Response::Saved(_))))
    {
        Some(other) => Err(format!("not saved: {other:?}").into()),
        None => Ok(busy),
    }
}

fn resident_mib() -> Result<u64, Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:"))
        .ok_or("no VmRSS")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? / 1024)
}
