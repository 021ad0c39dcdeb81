//! Writes a proved circuit, and reads it back as `verify` will.
//!
//! A proof is about gates, and its result is a text. No ledger has seen the way from one to the other.

use anyhow::{Context, anyhow, ensure};
use regraft_check::{MeasurementOrder, ProofError, compare};
use regraft_circuit::{Circuit, in_written_order};
use regraft_files::{self as files, Staged};
use regraft_qasm::{Basis, Frame, Program, as_of_0_4_0, read_qasm_as_in, write_qasm};

use crate::device::Form;
use crate::original::Original;

pub(crate) const WOULD_NOT_VERIFY: &str = "its result would not verify, and is not written";

/// Writes `circuit` into `file`, with its measurements in the input's order. Fails unless the file then
/// reads as that circuit in the input's frame, and runs on its device.
pub fn stage_checked(
    file: &mut Staged,
    original: &Original,
    circuit: &Circuit,
) -> anyhow::Result<()> {
    if original.is_piece {
        let mut bytes = Vec::new();
        circuit.encode(&mut bytes);
        return file.append(|out| Ok(out.write_all(&bytes)?));
    }
    let (frame, library) = (&original.frame, original.checker.library());
    let mut write = |it: &Circuit| {
        file.append(|mut out| Ok(write_qasm(frame, it, library.gate_set(), &mut out)?))
    };
    let (effects, mut order) = (frame.effects(), None);
    if effects.has_measurements() {
        let input = original.circuit();
        order = Some(MeasurementOrder::of(&input, &effects));
        write(&in_written_order(circuit, &input, &effects))?;
    } else {
        write(circuit)?;
    }
    let expected = (frame, circuit, library.result_gates());
    let text = read_back(file)?;
    original.check_sealed(&text)?;
    let read = check(text, expected, order).context(WOULD_NOT_VERIFY)?;
    original.check_device(&read, Form::Lowered)
}

/// Writes an `input` in these `gates` into `file`: as it is `written` if that is given, and in its own
/// order. The inner error says that the file does not read as that input, or does not run on the device of `original`.
pub(crate) fn stage_unlowered(
    file: &mut Staged,
    original: &Original,
    written: Option<Program>,
    input: &Program,
    gates: &Basis,
) -> anyhow::Result<anyhow::Result<()>> {
    let Program { frame, circuit } = written.as_ref().unwrap_or(input);
    file.append(|mut out| Ok(write_qasm(frame, circuit, gates, &mut out)?))?;
    let form = written.map_or(Form::Lowered, |_| Form::AsWritten);
    let effects = input.frame.effects();
    let order =
        (effects.has_measurements()).then(|| MeasurementOrder::of(&input.circuit, &effects));
    let text = read_back(file)?;
    let read = (original.check_sealed(&text))
        .and_then(|()| check(text, (&input.frame, &input.circuit, gates), order));
    Ok(read.and_then(|read| original.check_device(&read, form)))
}

fn read_back(file: &Staged) -> anyhow::Result<Vec<u8>> {
    files::read(file.part().expect("it was written")).context("cannot read its result back")
}

fn check(
    mut text: Vec<u8>,
    (frame, circuit, gates): (&Frame, &Circuit, &Basis),
    order: Option<MeasurementOrder>,
) -> anyhow::Result<Program> {
    if frame.has_lowered_a_huge_call() {
        text = as_of_0_4_0(&text);
    }
    let read = read_qasm_as_in(&text, gates, frame.era());
    let (read, _) = read.map_err(|error| anyhow!("it cannot be read: {error}"))?;
    drop(text);
    ensure!(frame.matches(&read.frame), ProofError::Frame);
    if read.circuit != *circuit {
        compare(circuit, &read.circuit).map_err(ProofError::Output)?;
    }
    order.map_or(Ok(()), |order| order.check(&read.circuit))?;
    Ok(read)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use regraft_check::Checker;
    use regraft_circuit::Coupling;
    use regraft_qasm::{Frame, Program, read_qasm};
    use regraft_rules::Library;

    use super::*;

    #[test]
    fn a_circuit_that_would_not_run_on_its_device_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let library = Arc::new(Library::named("rz-sx-x-cz").unwrap().with_lemmas());
        let read = |gates| {
            let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[3]; {gates}");
            read_qasm(text.as_bytes(), library.result_gates()).unwrap()
        };
        let (checker, map) = (
            Checker::new(library.clone()),
            Coupling::parse("0 1").unwrap(),
        );
        let original = Original::new(read("cz q[0],q[1];"), checker.into(), Some(map.into()));
        for (gates, fault) in [
            ("cz q[0],q[1];", None),
            ("cz q[1],q[0];", Some(ProofError::Direction(1, 0))),
            ("cz q[1],q[2];", Some(ProofError::Coupling(1, 2))),
        ] {
            let mut file = Staged::new(&folder.path().join("a.qasm"));
            let searched = stage_checked(&mut file, &original, &read(gates).circuit);
            let mut file = Staged::new(&folder.path().join("b.qasm"));
            let unchanged = stage_unlowered(
                &mut file,
                &original,
                None,
                &read(gates),
                library.result_gates(),
            );
            for staged in [searched, unchanged.unwrap()] {
                assert_eq!(staged.err().map(|it| it.downcast().unwrap()), fault);
            }
        }
    }

    #[test]
    fn a_circuit_that_does_not_read_back_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let library = Arc::new(Library::named("rz-sx-x-cz").unwrap().with_lemmas());
        let source = b"OPENQASM 2.0; include \"qelib1.inc\"; qreg q[3]; barrier q; h q[0];";
        let stage = |frame: &Frame, circuit: &Circuit| {
            let mut file = Staged::new(&folder.path().join("a.qasm"));
            let input = Program {
                frame: frame.clone(),
                circuit: circuit.clone(),
            };
            let original = Original::new(input, Checker::new(library.clone()).into(), None);
            stage_checked(&mut file, &original, circuit).map_err(|it| format!("{it:#}"))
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
