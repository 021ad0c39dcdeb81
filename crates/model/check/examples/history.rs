//! Times the ledger, selections and proofs on a long history of a wide circuit, on one core.
//!
//! `cargo run --release -p regraft-check --example history [GATES] [DIFFS] [DIFFS_PER_SELECTION]`
//!
//! The circuit is made of 40-gate blocks on qubits drawn from 5,000. Each diff replaces 2 to 40
//! neighbouring gates of a block drawn at random by copies, so it has several parents and no steps.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use regraft_check::{
    Checker, Chosen, Ledger, MemoryShelf, Shelf, Table, verify_circuits, write_proof,
};
use regraft_circuit::{Circuit, Gate, GateSet, Op};
use regraft_diff::{GateId, Placed, Rewrite, Selection};
use regraft_rules::Library;

const QUBITS: usize = 5_000;
const BLOCK_GATES: usize = 40;
const BLOCK_WIRES: usize = 5;

/// Gates `start..end` of a block, on wires numbered by first use. Any such run is connected.
fn run_of(gate_set: &GateSet, start: usize, end: usize) -> Circuit {
    let op = |name| Op::plain(gate_set.kind(name).expect("the built-in library has it"));
    let wire = |position: usize| ((position / 2 - start.div_ceil(2)) % BLOCK_WIRES) as u32;
    (start..end)
        .map(|at| match at % 2 {
            0 => Gate::two(op("cx"), wire(at), wire(at + 2)),
            _ => Gate::one(op("h"), wire(at + 1)),
        })
        .collect()
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |position, default| {
        std::env::args()
            .nth(position)
            .map_or(Ok(default), |text| text.parse::<usize>())
    };
    let (blocks, diffs, batch) = (
        argument(1, 2_000_000)? / BLOCK_GATES,
        argument(2, 3_000_000)?,
        argument(3, 25_000)?,
    );
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .build_global()?;
    let checker = Arc::new(Checker::new(Library::builtin()));
    let (gate_set, rng) = (checker.library().gate_set(), &mut StdRng::seed_from_u64(1));

    let (block, mut root) = (
        run_of(gate_set, 0, BLOCK_GATES),
        Circuit::new(QUBITS as u32),
    );
    for _ in 0..blocks {
        let qubits = sample(rng, QUBITS, BLOCK_WIRES).into_vec();
        root.gates.extend(
            block
                .gates
                .iter()
                .map(|gate| gate.map_wires(|wire| qubits[wire as usize] as u32)),
        );
    }
    let mut ids: Vec<_> = (0..root.gates.len() as u32)
        .map(|index| GateId {
            index,
            ..GateId::default()
        })
        .collect();
    let mut ledger = Ledger::new(
        checker.clone(),
        Arc::new(root),
        None,
        MemoryShelf::default(),
    );
    ids.iter_mut().for_each(|id| id.diff = ledger.root_id());
    let mut chosen = Chosen::new(&ledger);
    let mut rewrites = Vec::new();
    for (start, length) in [2, 2, 2, 3, 3, 4, 6, 10, 20, 39]
        .into_iter()
        .flat_map(|length| [(0, length), (1, length)])
    {
        let side = run_of(gate_set, start, start + length);
        let rewrite = Arc::new(Rewrite::new(side.clone(), side, Vec::new())?);
        ledger.add_rewrite(&rewrite)?;
        rewrites.push((start, length, rewrite));
    }

    let [
        mut adding,
        mut applying,
        mut folding,
        mut writing,
        mut verifying,
    ] = [Duration::ZERO; 5];
    for _ in 0..diffs / batch {
        let mut place = |_| {
            let (parity, length, rewrite) = &rewrites[rng.random_range(0..rewrites.len())];
            let offset = parity + 2 * rng.random_range(0..=(BLOCK_GATES - parity - length) / 2);
            let gates = &mut ids[rng.random_range(0..blocks) * BLOCK_GATES + offset..][..*length];
            let placed = Placed::new(rewrite.clone(), gates.to_vec(), Vec::new());
            gates
                .iter_mut()
                .zip(placed.made())
                .for_each(|(id, made)| *id = made);
            placed
        };
        let placed: Vec<_> = (0..batch).map(&mut place).collect();
        timed(&mut adding, || {
            placed
                .iter()
                .try_for_each(|placed| ledger.add_diff(&placed.diff).map(drop))
        })?;
        let added = placed.iter().map(|placed| placed.id).collect();
        let selection = Selection::adding(chosen.head(), added, chosen.cost());
        timed(&mut applying, || chosen.apply(&ledger, &selection))?;
    }
    let mut proof = Vec::new();
    let output = timed(&mut folding, || chosen.circuit(&ledger));
    let summary = timed(&mut writing, || write_proof(&ledger, &chosen, &mut proof))?;
    timed(&mut verifying, || {
        verify_circuits(&checker, ledger.root(), &output, &proof, None)
    })?;

    let entry = |number| {
        ledger
            .shelf()
            .entry(Table::Diffs, number)
            .map(|(key, bytes)| key.len() + bytes.len())
    };
    let shelved: usize = (0..ledger.diff_count()).map(entry).sum::<Result<_, _>>()?;
    let count = summary.diffs as u32;
    println!("{count} diffs, {} with several parents", summary.merged);
    println!(
        "add_diff: {:.2?} and {} bytes a diff",
        adding / count,
        shelved / count as usize
    );
    println!(
        "apply: {:.2?} a selection of {batch} diffs",
        applying / (diffs / batch) as u32
    );
    println!("circuit: {folding:.2?}");
    println!(
        "write_proof: {writing:.2?}, {:.1} bytes a diff",
        summary.bytes as f64 / f64::from(count)
    );
    println!("verify: {verifying:.2?}");
    Ok(())
}
