//! Times reading and writing: `cargo run --release -p regraft-qasm --example read_write FILE...`

use std::error::Error;
use std::time::Instant;

use regraft_circuit::Circuit;
use regraft_circuit::codec::Reader;
use regraft_qasm::{Basis, read_qasm, read_qasm_with_phase, write_qasm};

// The allocator of the `regraft` program.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    print!("  {what} {:.3} s", start.elapsed().as_secs_f64());
    result
}

fn main() -> Result<(), Box<dyn Error>> {
    let gate_set = Basis::nam();
    for path in std::env::args().skip(1) {
        let source = std::fs::read(&path)?;
        println!("{path}");
        let program = timed("read", || read_qasm(&source, &gate_set))?;
        timed("with phase", || read_qasm_with_phase(&source, &gate_set))?;
        let (mut text, mut bytes) = (Vec::new(), Vec::new());
        timed("write", || {
            write_qasm(&program.frame, &program.circuit, &gate_set, &mut text)
        })?;
        timed("encode", || program.circuit.encode(&mut bytes));
        timed("decode", || Circuit::decode(&mut Reader::new(&bytes)))?;
        let again = read_qasm(&text, &gate_set)?;
        assert!(again.circuit == program.circuit && again.frame.matches(&program.frame));
        println!(
            "\n  {}, {} bytes encoded",
            gate_set.cost_of(&program.circuit),
            bytes.len()
        );
    }
    Ok(())
}
