//! Cuts a circuit into files of about equal size, as well as the extractor cuts tiles.
//!
//!     cargo run --release -p regraft-extract --example pieces -- FILE --pieces 32 --out FOLDER
//!
//! `benchmarks/sharing.py` optimises each alone. The input must have no fences of its own.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use clap::Parser;
use regraft_circuit::Circuit;
use regraft_diff::DiffId;
use regraft_extract::Extractor;
use regraft_qasm::{Basis, read_qasm};
use regraft_rules::Library;

#[derive(Parser)]
struct Args {
    /// An OpenQASM file.
    file: PathBuf,
    #[arg(long)]
    pieces: usize,
    /// The folder for the pieces.
    #[arg(long)]
    out: PathBuf,
}

/// The fences of a tile's outline become barriers.
fn write_piece(piece: &Circuit, gate_set: &Basis, out: &mut impl Write) -> std::io::Result<()> {
    writeln!(
        out,
        "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[{}];",
        piece.wires
    )?;
    for gate in &piece.gates {
        let kind = gate.op.kind;
        if !kind.is_gate() {
            write!(out, "barrier")?;
        } else if gate_set.has_angle(kind) {
            write!(out, "{}({})", gate_set.name(kind), gate.op.angle)?;
        } else {
            write!(out, "{}", gate_set.name(kind))?;
        }
        let qubits: Vec<_> = gate
            .wires()
            .iter()
            .map(|wire| format!("q[{wire}]"))
            .collect();
        writeln!(out, " {};", qubits.join(","))?;
    }
    out.flush()
}

fn main() -> anyhow::Result<()> {
    let (args, library) = (Args::parse(), Library::builtin());
    let circuit = read_qasm(&std::fs::read(&args.file)?, library.gate_set())?.circuit;
    let mut extractor = Extractor::of_root(Arc::clone(&library), &circuit, DiffId::default(), 0);
    let total = extractor.gate_count();
    ensure!(total == circuit.gates.len(), "the circuit has fences");
    ensure!(
        (2..=total / 16).contains(&args.pieces),
        "too few or too many pieces"
    );
    std::fs::create_dir_all(&args.out)?;
    for number in 0..args.pieces {
        let gates_left = total - extractor.stats().tile_gates as usize;
        // Tiles are on average an eighth short of what is asked for. The last takes what is left.
        let (lease, tile) = extractor.lease(match args.pieces - number {
            1 => total - 1,
            pieces_left => gates_left * 8 / 7 / pieces_left,
        });
        extractor.release(lease);
        let file = File::create(args.out.join(format!("{number}.qasm")))?;
        write_piece(
            &tile.gates.circuit,
            library.gate_set(),
            &mut BufWriter::new(file),
        )?;
    }
    ensure!(
        extractor.stats().tile_gates == total as u64,
        "the pieces are not the circuit"
    );
    Ok(())
}
