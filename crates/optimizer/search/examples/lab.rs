//! Temporary: lab CASE MS_A_GATE SEED. A case is FILE:GATES, or gen:SHAPE:GATES:SEED.
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use regraft_circuit::Coupling;
use regraft_diff::{Snapshot, Tile, root_id};
use regraft_generate::{Family, Recipe, Shape};
use regraft_qasm::read_qasm;
use regraft_rules::Library;
use regraft_search::{Budget, Effort, Memory, Searcher, Stages};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let args = Vec::from_iter(std::env::args());
    let library = Library::builtin();
    let case = Vec::from_iter(args[1].split(':'));
    let (circuit, coupling) = if case[0] == "gen" {
        let recipe = Recipe { family: Family::Routed, shape: Shape::ALL[case[1].parse::<usize>().unwrap()], gates: case[2].parse().unwrap(), qubits: None, seed: case[3].parse().unwrap() };
        let circuit = recipe.build().unwrap();
        let coupling = Coupling::of_circuit(&circuit);
        (circuit, coupling)
    } else {
        let text = std::fs::read(format!("{}.qasm", case[0])).unwrap();
        let mut circuit = read_qasm(&text, library.gate_set()).unwrap().circuit;
        circuit.gates.truncate(case[1].parse().unwrap());
        let coupling = Coupling::of_circuit(&circuit);
        (circuit, coupling)
    };
    let seconds = args[2].parse::<f64>().unwrap();
    let cost = library.gate_set().cost_of(&circuit);
    let root = root_id(&circuit, library.id());
    let tile = Tile { depth: None, gates: Snapshot::of_root(circuit, root) };
    let mut searcher = Searcher::new(Arc::new(Memory::new(library.clone())), args[3].parse().unwrap());
    let began = thread_seconds();
    let mut search = searcher.open(tile, Some(Arc::new(coupling)), Effort::default());
    search.set_whole(true);
    let (mut left_cost, mut stages, mut steps) = (cost, Stages::default(), 0);
    print!("{}", cost.two_qubit);
    for share in [0.1, 0.33, 1.0] {
        let left = || began + seconds * share - thread_seconds();
        while !search.is_exhausted() && left() > 0.01 {
            let until = Some((Instant::now() + Duration::from_secs_f64(left().clamp(0.0, 0.3))).into());
            let budget = Budget { until, tries: None, credits: u32::MAX, stop: &AtomicBool::new(false) };
            search.allow_stay(((began + seconds - thread_seconds()) * 2e6) as u64);
            search.improve(&mut searcher, budget);
        }
        let harvest = search.harvest(&mut searcher, u32::MAX);
        left_cost -= harvest.gain;
        stages.add(&harvest.stages);
        steps += harvest.diffs.iter().map(|it| it.rewrite.steps().len()).sum::<usize>();
        print!(" {}", left_cost.two_qubit);
    }
    print!(" {} {}k", left_cost.gates, steps / 1000);
    for (name, it) in stages.0.iter().filter(|it| it.1.seconds > seconds / 100.0 || it.1.unproved > 0) {
        print!(" {name}:{:.0}%:{}:{:.0}ns{}", 100.0 * it.seconds / seconds, it.gain, 1e9 * it.seconds / it.tries as f64, if it.unproved > 0 { "UNPROVED" } else { "" });
    }
    println!();
}

fn thread_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
