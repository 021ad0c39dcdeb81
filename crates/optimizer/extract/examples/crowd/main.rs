//! One extractor and a crowd of workers, on however few cores.
//!
//!     cargo run --release -p regraft-extract --example crowd -- search big.qasm --workers 400 --record big.trace
//!     cargo run --release -p regraft-extract --example crowd -- replay big.qasm big.trace
//!
//! `search` runs the real search on the extractor's tiles, and shows what they are worth. `replay`
//! makes the calls of such a run again without the search, and times them.

mod replay;
mod search;
mod trace;

use std::path::Path;

use clap::Parser;
use regraft_circuit::{Circuit, Kind};
use regraft_diff::{DiffId, Tile, root_id};
use regraft_qasm::read_qasm;
use regraft_rules::Library;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Gives workers a number of tries, and prints the two-qubit gates left after each quarter
    Search(search::Args),
    /// Times the extractor's part of a recorded search
    Replay(replay::Args),
}

fn read_root(file: &Path, library: &Library) -> anyhow::Result<(Circuit, DiffId)> {
    let circuit = read_qasm(&std::fs::read(file)?, library.gate_set())?.circuit;
    let id = root_id(&circuit, library.id());
    Ok((circuit, id))
}

/// Two for each stretch of a wire in the tile, even where the wire itself ends.
fn cut_edges(tile: &Tile) -> usize {
    let circuit = &tile.gates.circuit;
    let (mut is_inside, mut stretches) = (vec![false; circuit.wires as usize], 0);
    for gate in &circuit.gates {
        let is_fence = gate.op.kind == Kind::FENCE;
        for &wire in gate.wires() {
            let was_inside = std::mem::replace(&mut is_inside[wire as usize], !is_fence);
            stretches += usize::from(!was_inside && !is_fence);
        }
    }
    2 * stretches
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Search(args) => search::run(&args),
        Command::Replay(args) => replay::run(&args),
    }
}
