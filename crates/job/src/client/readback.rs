//! Writes a proved circuit, and reads it back as `verify` will.
//!
//! A proof is about gates, and its result is a text. No ledger has seen the way from one to the other.

use anyhow::{Context, anyhow, ensure};
use regraft_check::{ProofError, compare};
use regraft_circuit::{Circuit, Frame, read_qasm_with_phase, write_qasm};
use regraft_rules::Library;

use crate::files::{self, Staged};

/// Writes `circuit` into `file`. Fails unless the file then reads as that circuit in that frame.
pub(super) fn stage_checked(
    file: &mut Staged,
    frame: &Frame,
    circuit: &Circuit,
    library: &Library,
) -> anyhow::Result<()> {
    file.append(|mut out| Ok(write_qasm(frame, circuit, library.gate_set(), &mut out)?))?;
    let text = files::read(file.part().expect("it was written"));
    let text = text.context("cannot read its result back")?;
    check(text, frame, circuit, library).context("its result would not verify, and is not written")
}

fn check(text: Vec<u8>, frame: &Frame, circuit: &Circuit, library: &Library) -> anyhow::Result<()> {
    let read = read_qasm_with_phase(&text, library.result_gates());
    let (read, _) = read.map_err(|error| anyhow!("it cannot be read: {error}"))?;
    drop(text);
    ensure!(frame.matches(&read.frame), ProofError::Frame);
    // Only the gates of a fence may come back in another order.
    if read.circuit != *circuit {
        compare(circuit, &read.circuit).map_err(ProofError::Output)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use regraft_circuit::read_qasm;

    use super::*;

    #[test]
    fn a_circuit_that_does_not_read_back_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let library = Library::named("rz-sx-x-cz").unwrap().with_lemmas();
        let source = b"OPENQASM 2.0; include \"qelib1.inc\"; qreg q[3]; barrier q; h q[0];";
        let stage = |frame: &Frame, circuit: &Circuit| {
            let mut file = Staged::new(&folder.path().join("a.qasm"));
            stage_checked(&mut file, frame, circuit, &library).map_err(|it| format!("{it:#}"))
        };
        let declared = read_qasm(source, library.result_gates()).unwrap();
        assert_eq!(stage(&declared.frame, &declared.circuit), Ok(()));
        // `h` is only defined, so it reads as three other gates.
        let defined = read_qasm(source, library.gate_set()).unwrap();
        let error = stage(&defined.frame, &defined.circuit).unwrap_err();
        assert!(error.contains("does not lead to the output"), "{error}");
        let mut unfenced = declared.circuit.clone();
        unfenced.gates.retain(|gate| gate.op.kind.is_gate());
        let error = stage(&declared.frame, &unfenced).unwrap_err();
        assert!(error.contains("fences are not the input's"), "{error}");
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}
