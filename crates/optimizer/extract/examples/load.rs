//! Times one extractor under a synthetic load of many workers, without any search.
//!
//!     cargo run --release -p regraft-extract --example load -- --gates 2000000 --workers 400
//!     cargo run --release -p regraft-extract --example load -- --gates 200 --qubits 8 --workers 64
//!
//! Each worker holds a lease and hands in diffs that each replace a dozen gates by a cheaper dozen.
//! No two share a rewrite, which is the worst case. Extraction reads no proofs, so they have none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Angle, Circuit, Gate, GateSet, Op};
use regraft_diff::graph::{Graph, Node, Port};
use regraft_diff::{DiffId, GateId, Placed, Rewrite, Snapshot};
use regraft_extract::{Extractor, LeaseId};
use regraft_rules::Library;

/// The gates that a diff consumes, at most.
const DIFF_GATES: usize = 12;
/// A circuit this small is a hot region: every worker holds all of it, and few diffs gain.
const HOT_GATES: usize = 1_000;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 2_000_000)]
    gates: usize,
    #[arg(long, default_value_t = 5_000)]
    qubits: u32,
    #[arg(long, default_value_t = 400)]
    workers: usize,
    /// The diffs to offer. Each removes a gate, so a large circuit takes well under one a gate.
    #[arg(long, default_value_t = 1_000_000)]
    diffs: u64,
    /// The share of results that come from a tile that another worker holds too.
    #[arg(long, default_value_t = 0.1)]
    shared: f64,
}

/// Each cx joins qubits at most eight apart.
fn circuit(gate_set: &GateSet, args: &Args, rng: &mut SmallRng) -> Circuit {
    let [cx, h] = ["cx", "h"].map(|name| Op::plain(gate_set.kind(name).expect("a built-in gate")));
    let gates = (0..args.gates).map(|_| {
        let wire = rng.random_range(0..args.qubits);
        if rng.random_bool(0.6) {
            return Gate::one(h.clone(), wire);
        }
        Gate::two(
            cx.clone(),
            wire,
            (wire + rng.random_range(1..args.qubits.min(9))) % args.qubits,
        )
    });
    Circuit {
        wires: args.qubits,
        gates: gates.collect(),
    }
}

/// A few connected gates from `start` on, and their circuit on wires of its own.
fn window(graph: &Graph, start: Node) -> (Vec<Node>, Circuit) {
    let (mut nodes, mut before) = (Vec::new(), Circuit::new(0));
    let mut ends: Vec<(u32, Option<Port>)> = Vec::new();
    let mut next = Some(start);
    while let Some(node) =
        next.filter(|&node| nodes.len() < DIFF_GATES && graph.op(node).kind.is_gate())
    {
        let mut side = 0;
        before.gates.push(graph.gate(node).map_wires(|wire| {
            let place = ends
                .iter()
                .position(|end| end.0 == wire)
                .unwrap_or_else(|| {
                    ends.push((wire, None));
                    ends.len() - 1
                });
            ends[place].1 = graph.next_gate(Port::new(node, side));
            side += 1;
            place as u32
        }));
        nodes.push(node);
        next = ends
            .iter()
            .filter_map(|end| end.1)
            .map(Port::node)
            .min_by_key(|&node| graph.label(node));
    }
    before.wires = ends.len() as u32;
    (nodes, before)
}

/// A worker's diffs on `tile`, each built on the last. Each drops a gate with the chance `gains`.
fn harvest(
    gate_set: &GateSet,
    tile: &Snapshot,
    count: usize,
    gains: f64,
    rng: &mut SmallRng,
) -> Vec<Placed> {
    let (mut graph, mut ids) = (Graph::new(&tile.circuit), tile.ids.clone());
    let rz = gate_set.kind("rz").expect("a built-in gate");
    let mut diffs = Vec::new();
    for _ in 0..count {
        let start = Node(rng.random_range(0..graph.capacity() as u32));
        if !graph.is_live(start) || !graph.op(start).kind.is_gate() {
            continue;
        }
        let (nodes, before) = window(&graph, start);
        let mut after = before.clone();
        if rng.random_bool(gains) {
            after.gates.remove(rng.random_range(0..nodes.len()));
        }
        if let Some(gate) = after.gates.iter_mut().find(|gate| gate.arity() == 1) {
            gate.op = Op::new(rz, Angle::from_turns(rng.random()));
        }
        let placeholders = graph
            .inner_placeholders(&before, &nodes)
            .expect("the window is the graph's");
        let name = |nodes: &[Node]| nodes.iter().map(|node| ids[node.index()]).collect();
        let rewrite = Arc::new(Rewrite::new(before, after, Vec::new()).expect("a small rewrite"));
        let placed = Placed::new(rewrite, name(&nodes), name(&placeholders));
        let made = graph
            .replace(placed.rewrite.before(), &nodes, placed.rewrite.made())
            .expect("no edge is new");
        ids.resize(graph.capacity(), GateId::default());
        made.iter()
            .zip(placed.made())
            .for_each(|(node, id)| ids[node.index()] = id);
        diffs.push(placed);
    }
    diffs
}

fn timed<T>(total: &mut Duration, call: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = call();
    *total += start.elapsed();
    result
}

fn resident_bytes() -> f64 {
    memory_stats::memory_stats().map_or(f64::NAN, |memory| memory.physical_mem as f64)
}

fn main() {
    let args = Args::parse();
    let (library, rng) = (Library::builtin(), &mut SmallRng::seed_from_u64(1));
    let gate_set = library.gate_set();
    let (idle, mut setup) = (resident_bytes(), Duration::ZERO);
    let root = Snapshot::of_root(circuit(gate_set, &args, rng), DiffId::default());
    let mut extractor = timed(&mut setup, || {
        Extractor::new(Arc::clone(&library), root, None, 1)
    });
    let megabytes = || (resident_bytes() - idle) / 1e6;
    println!("set up in {setup:.2?}, {:.0} MB", megabytes());

    let is_hot = args.gates <= HOT_GATES;
    let mut held: Vec<(LeaseId, Snapshot)> = Vec::new();
    println!("   offered  diffs/s choosing  tile gates/s  diffs/s in all     memory MB");
    for tenth in 1..=10 {
        let (mut choosing, mut tiling, start) = (Duration::ZERO, Duration::ZERO, extractor.stats());
        while extractor.stats().offered < args.diffs * tenth / 10 {
            let gates = extractor.gate_count();
            let tile_gates = if is_hot {
                gates
            } else {
                gates * 2 / 3 / args.workers
            };
            while held.len() < args.workers {
                let (lease, tile) = timed(&mut tiling, || extractor.lease(tile_gates));
                held.push((lease, tile.gates));
            }
            // Leases last about equally long, so it is one of the oldest that ends.
            let place = rng.random_range(0..args.workers.div_ceil(4));
            let tile = &held[place].1;
            // A hot region's gains thin out, and stop once a quarter of its gates are left.
            let gains = if is_hot {
                0.001 * (gates as f64 / args.gates as f64 - 0.25).max(0.0)
            } else {
                1.0
            };
            let diffs = harvest(
                gate_set,
                tile,
                tile.ids.len().div_ceil(20).max(8),
                gains,
                rng,
            );
            if !rng.random_bool(args.shared) {
                extractor.release(held.remove(place).0);
            }
            timed(&mut choosing, || {
                diffs.into_iter().for_each(|placed| extractor.offer(placed));
                if rng.random_ratio(1, args.workers.div_ceil(8) as u32) {
                    while extractor.select().is_some() {}
                }
            });
        }
        let now = extractor.stats();
        let diffs = (now.offered - start.offered) as f64;
        println!(
            "{:10} {:17.0} {:13.0} {:15.0} {:13.0}",
            now.offered,
            diffs / choosing.as_secs_f64(),
            (now.tile_gates - start.tile_gates) as f64 / tiling.as_secs_f64(),
            diffs / (choosing + tiling).as_secs_f64(),
            megabytes(),
        );
    }
    let stats = extractor.stats();
    println!(
        "{} diffs chosen, {} evictions, {} refused; {} of {} tiles shared",
        stats.chosen, stats.evicted, stats.refused, stats.shared_tiles, stats.tiles,
    );
}
