//! Unroutes whole files and routes them again, with no other change and no proof.
//!
//!     cargo run --release -p regraft-route --example route_files -- --width 64 FILE.qasm...
//!
//! Each file's coupling is read from the `.map` file beside it.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Parser;
use regraft_circuit::Coupling;
use regraft_qasm::{Basis, read_qasm};
use regraft_route::{Beam, Device, Kinds, Task, Unrouted};

#[derive(Parser)]
struct Args {
    /// OpenQASM files without fences.
    files: Vec<PathBuf>,
    /// The width of the beam.
    #[arg(long, default_value_t = 16)]
    width: usize,
}

fn main() -> Result<()> {
    let (args, set) = (Args::parse(), Basis::nam());
    let [cnot, hadamard, rz, flip] = ["cx", "h", "rz", "x"].map(|name| set.kind(name).unwrap());
    let kinds = Kinds {
        cnot,
        hadamard,
        rz,
        flip,
        has_rzz: false,
    };
    println!("file                                    cx in unrouted   routed  seconds ns a swap");
    for file in &args.files {
        let circuit = read_qasm(&std::fs::read(file)?, &set)?.circuit;
        let coupling = Coupling::parse(&std::fs::read_to_string(file.with_extension("map"))?)?;
        let device = Device::new(circuit.wires as usize, coupling.pairs());
        let device = Arc::new(device.context("the device is too large, or in pieces")?);
        let began = Instant::now();
        let unrouted = Unrouted::new(&circuit, cnot);
        let task = Arc::new(Task::new(&unrouted.circuit, kinds, unrouted.goals));
        let mut beam = Beam::new(device, task.clone(), args.width, 1);
        let route = std::iter::repeat_with(|| beam.advance()).flatten().next();
        let seconds = began.elapsed().as_secs_f64();
        println!(
            "{:36} {:8} {:8} {:8} {seconds:8.2} {:9.0}",
            file.file_stem().unwrap_or_default().to_string_lossy(),
            set.cost_of(&circuit).two_qubit,
            task.cnots(),
            route.unwrap_or_default().cnots,
            seconds * 1e9 / beam.work() as f64
        );
    }
    Ok(())
}
