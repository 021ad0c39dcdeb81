//! The processor time of each kind of call, with nothing else in the way.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use regraft_diff::Tile;
use regraft_extract::Extractor;
use regraft_rules::Library;
use rustix::time::{ClockId, clock_gettime};

use crate::trace::{Call, Trace};

#[derive(clap::Args)]
pub struct Args {
    /// The OpenQASM file that was searched.
    file: PathBuf,
    /// What `search --record` wrote.
    trace: PathBuf,
}

/// Seconds of processor time.
#[derive(Default)]
struct Times {
    start: f64,
    offer: f64,
    select: f64,
    lease: f64,
    encode: f64,
    decode: f64,
}

fn thread_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn timed<T>(total_s: &mut f64, call: impl FnOnce() -> T) -> T {
    let began_s = thread_seconds();
    let result = call();
    *total_s += thread_seconds() - began_s;
    result
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let library = Library::builtin();
    let (circuit, id) = crate::read_root(&args.file, &library)?;
    let calls = Trace::read(&args.trace)?;
    let (mut times, mut held) = (Times::default(), HashMap::new());
    let (mut bytes, mut cut_edges) = (0, 0);
    let mut extractor = timed(&mut times.start, || {
        Extractor::of_root(Arc::clone(&library), &circuit, id, 0)
    });
    for call in calls {
        match call {
            Call::Offer(diffs) => timed(&mut times.offer, || extractor.offer_all(diffs)),
            Call::Select => timed(&mut times.select, || while extractor.select().is_some() {}),
            Call::Lease { worker, gates } => {
                let (lease, tile) = timed(&mut times.lease, || {
                    held.remove(&worker).inspect(|&old| extractor.release(old));
                    extractor.lease(gates)
                });
                cut_edges += crate::cut_edges(&tile);
                held.insert(worker, lease);
                let encoded = timed(&mut times.encode, move || postcard::to_stdvec(&tile))?;
                timed(&mut times.decode, || postcard::from_bytes::<Tile>(&encoded))?;
                bytes += encoded.len();
            }
        }
    }
    let stats = extractor.stats();
    let (diffs, gates) = (stats.offered as f64, stats.tile_gates as f64);
    println!("{diffs} diffs leave {} cx", extractor.cost().two_qubit);
    println!(
        "{} tiles, {} shared, of {gates} gates: {:.2} bytes and {:.3} cut edges a gate",
        stats.tiles,
        stats.shared_tiles,
        bytes as f64 / gates,
        cut_edges as f64 / gates,
    );
    for (call, seconds, count, unit) in [
        ("start", times.start, circuit.gates.len() as f64, "gate"),
        ("offer", times.offer, diffs, "diff"),
        ("select", times.select, diffs, "diff"),
        ("lease", times.lease, gates, "gate"),
        ("encode", times.encode, gates, "gate"),
        ("decode", times.decode, gates, "gate"),
    ] {
        println!(
            "{call:7} {seconds:6.3} s {:6.0} ns a {unit}",
            1e9 * seconds / count
        );
    }
    let all_s = times.start + times.offer + times.select + times.lease + times.encode;
    println!("{all_s:.3} s on the extractor's core");
    Ok(())
}
