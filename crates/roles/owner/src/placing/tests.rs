use std::sync::Arc;

use regraft_check::Spill;
use regraft_runtime::sync::Mutex;

use super::room::SURE_GATES;
use super::*;
use crate::{Buffers, CheckedCircuit, CouplingChoice, Scratch, lower, read_whole};

/// Places a triangle of `cx` and many other gates on a line. Also returns the warnings.
fn place(earlier: Option<Vec<u8>>, spare_bytes: u64) -> (anyhow::Result<Original>, Vec<String>) {
    let text = format!(
        "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[3]; cx q[0],q[1]; h q[1]; cx q[1],q[2]; h q[2]; cx q[2],q[0]; {}",
        "h q[0]; t q[0];".repeat(SURE_GATES)
    );
    let recipe = Recipe {
        coupling: CouplingChoice::Fixed(Coupling::parse("0 1\n1 2\n").unwrap().into()),
        layout: LayoutChoice::Free,
        ..Recipe::default()
    };
    let warnings = Mutex::new(Vec::new());
    let placing = Placing {
        name: "a.qasm",
        limit: Limit::Tries(1_000),
        elapsed: Duration::ZERO,
        cores: 1.0,
        room: Room {
            spare_bytes: &|| spare_bytes,
            sharers: 1,
        },
        stop: &AtomicBool::new(false),
        warn: &|it| warnings.lock().push(it),
    };
    let lowered = lower(text.as_bytes(), &recipe, &Default::default(), read_whole).unwrap();
    let placed = Lowered { earlier, ..lowered }.place(&recipe, &placing);
    (placed, std::mem::take(&mut warnings.lock()))
}

#[test]
fn a_lack_of_memory_is_not_taken_for_a_layout_that_does_not_fit() {
    let folder = tempfile::tempdir().unwrap();
    let paths = ["a.qasm", "a.proof"].map(|it| folder.path().join(it));
    let buffers = Buffers {
        spill: Arc::new(Spill::new(1 << 20, tempfile::tempfile().unwrap())),
        waiting_bytes: 1 << 20,
        keeps_steps: false,
    };
    let target = Arc::new(Scratch(place(None, u64::MAX).0.unwrap(), paths));
    let pair = CheckedCircuit::new("a.qasm".into(), target, &buffers).stage_last();
    let proof = std::fs::read(pair.unwrap().proof.part().unwrap()).unwrap();

    let (placed, warnings) = place(Some(proof.clone()), u64::MAX);
    assert!(placed.unwrap().has_carried_layout() && warnings.is_empty());
    let warnings = place(Some(proof), 0).1.concat();
    assert!(warnings.contains("is not carried, for lack of memory"));
}
