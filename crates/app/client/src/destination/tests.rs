use std::fs::{self, File};
use std::time::Duration;

use regraft_check::{Checker, proofs_in};
use regraft_qasm::read_qasm;
use regraft_rules::Library;
use tempfile::TempDir;

use super::super::subject::Subject;
use super::*;

const INPUT: &str = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; cx q[0],q[1];";

/// A run into `folder`, whose result is its bare input.
fn run(folder: &TempDir, deadline: Deadline) -> Subject {
    run_as("a.qasm", folder, deadline)
}

fn run_as(name: &str, folder: &TempDir, deadline: Deadline) -> Subject {
    let library = Library::builtin();
    let mut resources = Resources::new(folder.path(), 1, 1, false, false).unwrap();
    resources.deadline = Arc::new(deadline);
    let program = read_qasm(INPUT.as_bytes(), library.gate_set()).unwrap();
    let checker = Arc::new(Checker::new(library));
    Subject::new(name.into(), program, checker, None, &resources).unwrap()
}

fn folder_with_a_result() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    run(&folder, Deadline::default()).checkpoint().unwrap();
    folder
}

fn past() -> Deadline {
    Deadline::of_ten_seconds(Duration::from_secs(20))
}

/// The result of `subject`, passed off as dearer than it is.
fn dearer(subject: &Subject) -> Pair {
    let mut pair = subject.stage().unwrap();
    pair.figures.after.two_qubit += 1;
    pair
}

/// Publishes `pair` as far as a kill after the first rename lets it, and returns the proof file.
fn bridge_to(destination: &Arc<Destination>, pair: Pair) -> Vec<u8> {
    let circuit = pair.circuit.part().unwrap().to_owned();
    let Prepared::New(files, _lock) = destination.prepare(pair).unwrap() else {
        panic!("the earlier result is no cheaper");
    };
    fs::remove_file(circuit).unwrap();
    files.name().unwrap_err();
    fs::read(&destination.proof).unwrap()
}

#[test]
fn a_bridge_holds_a_checkpoint_whose_proof_has_grown_on_meanwhile() {
    let folder = folder_with_a_result();
    let subject = run(&folder, Deadline::default());
    let (destination, pair) = (&subject.destination, subject.stage().unwrap());
    destination.examine();
    let mut grown = Staged::new(&destination.proof);
    grown.append(|out| Ok(write!(out, "other bytes")?)).unwrap();
    destination.keep_up(&grown);
    let proof = fs::read(pair.proof.part().unwrap()).unwrap();
    let bridge = bridge_to(destination, pair);
    assert_eq!(proofs_in(&bridge).next().unwrap(), proof);
}

#[test]
fn a_timed_run_never_replaces_its_own_checkpoint_by_a_dearer_result() {
    let folder = tempfile::tempdir().unwrap();
    let subject = run(&folder, Deadline::of_ten_seconds(Duration::ZERO));
    subject.checkpoint().unwrap();
    let kept = subject.destination.publish(dearer(&subject)).unwrap();
    assert_eq!(kept.map(|it| it.after.two_qubit), Some(1));
}

#[test]
fn bridges_do_not_pile_up_under_repeated_kills() {
    let folder = folder_with_a_result();
    for _ in 0..3 {
        let subject = run(&folder, Deadline::default());
        let bridge = bridge_to(&subject.destination, subject.stage().unwrap());
        assert_eq!((proofs_in(&bridge).count(), proof_count(&bridge)), (2, 2));
    }
}

#[test]
fn with_no_time_to_verify_a_cheaper_result_is_kept_only_as_it_was_checked() {
    let folder = folder_with_a_result();
    let subject = run(&folder, past());
    let kept = subject.destination.publish(dearer(&subject)).unwrap();
    assert_eq!(kept.unwrap().after.two_qubit, 1);

    let proof = &subject.destination.proof;
    let damaged = [fs::read(proof).unwrap(), vec![0]].concat();
    fs::write(proof, &damaged).unwrap();
    let subject = run(&folder, past());
    let error = subject.destination.publish(dearer(&subject)).err().unwrap();
    assert!(error.to_string().contains("--time ran out"), "{error}");
    assert_eq!(fs::read(proof).unwrap(), damaged);
}

#[test]
fn the_wait_for_the_lock_ends_with_the_time() {
    let folder = tempfile::tempdir().unwrap();
    let path = Lock::path_for(&folder.path().join("a.qasm"));
    let _held = Lock::try_take(&path).unwrap().unwrap();
    let error = run(&folder, past()).checkpoint().unwrap_err().to_string();
    assert!(error.contains("ran out while another process"), "{error}");
}

#[test]
fn a_run_that_is_naming_another_result_holds_nothing_up() {
    let folder = tempfile::tempdir().unwrap();
    let other = run_as("b.qasm", &folder, Deadline::default());
    let _naming = other.destination.prepare(other.stage().unwrap()).unwrap();
    run(&folder, past()).checkpoint().unwrap();
}

#[test]
fn with_no_time_to_verify_a_result_that_is_no_cheaper_is_copied_and_replaced() {
    let folder = folder_with_a_result();
    let subject = run(&folder, past());
    let proof = &subject.destination.proof;
    fs::write(proof, [fs::read(proof).unwrap(), vec![0]].concat()).unwrap();
    subject.checkpoint().unwrap();
    assert!(folder.path().join("a.qasm.unproved-1").exists());
}

#[test]
fn a_proof_that_has_rotted_is_not_vouched_for() {
    let folder = folder_with_a_result();
    let destination = run(&folder, past()).destination.clone();
    let vouched = || seal::vouched(&destination.original, destination.paths());
    assert!(vouched().is_some());
    let proof = &destination.proof;
    let modified = proof.metadata().unwrap().modified().unwrap();
    let mut bytes = fs::read(proof).unwrap();
    *bytes.last_mut().unwrap() ^= 2;
    fs::write(proof, bytes).unwrap();
    File::open(proof).unwrap().set_modified(modified).unwrap();
    assert!(vouched().is_none());
}

#[test]
fn a_checkpoint_does_not_keep_the_result_that_follows_it_out() {
    let folder = tempfile::tempdir().unwrap();
    let subject = run(&folder, Deadline::default());
    subject.checkpoint().unwrap();
    let kept = subject.destination.publish(dearer(&subject)).unwrap();
    assert!(kept.is_none());
}

#[test]
fn a_job_leaves_no_part_of_work_that_it_gave_up() {
    let folder = tempfile::tempdir().unwrap();
    let subject = run(&folder, Deadline::default());
    let _unfinished = subject.stage().unwrap();
    files::Folder::new(folder.path()).sweep();
    let mut late = Staged::new(&subject.destination.proof);
    late.append(|_| Ok(())).unwrap_err();
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_cheaper_result_whose_input_an_earlier_release_may_have_lowered_otherwise_is_copied() {
    for is_released in [false, true] {
        let folder = folder_with_a_result();
        let (library, proof) = (Library::builtin(), folder.path().join("a.proof"));
        if is_released {
            rustix::fs::removexattr(proof, "user.regraft.checked.1").unwrap();
        }
        let resources = Resources::new(folder.path(), 1, 1, false, false).unwrap();
        let other = read_qasm(format!("{INPUT} x q[0];").as_bytes(), library.gate_set());
        let checker = Arc::new(Checker::new(library));
        let subject = Subject::new("a.qasm".into(), other.unwrap(), checker, None, &resources);
        subject.unwrap().checkpoint().unwrap();
        assert_eq!(
            folder.path().join("a.qasm.unproved-1").exists(),
            is_released
        );
    }
}
