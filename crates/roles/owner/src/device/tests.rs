//! Each way of writing a result, for a device that its input does not run on. Lowering refuses such an input, so
//! here the device is changed afterwards.

use std::path::{Path, PathBuf};

use regraft_check::Spill;
use regraft_diff::DepthBound;
use regraft_files::Staged;
use regraft_rules::RulesChoice;

use super::*;
use crate::huge::Row;
use crate::{Baseline, Buffers, CheckedCircuit, JobLibraries, Recipe, Target, lower, read_whole};

const IN_RZZ: &str = "rzz(0.3) q[0],q[1]; sx q[1]; cz q[1],q[2]; sx q[1]; rzz(0.2) q[0],q[1];";
const IN_ISWAP: &str = "iswap q[0],q[1]; iswap q[1],q[2];";

struct Folder(Original, [PathBuf; 2]);

impl Target for Folder {
    fn original(&self) -> &Original {
        &self.0
    }

    fn circuit_path(&self) -> &Path {
        &self.1[0]
    }

    fn proof_path(&self) -> &Path {
        &self.1[1]
    }

    fn keep_up(&self, _: &Staged) {}
}

/// The input with this `body`, for a device with that `map` and `depth`.
fn original(body: &str, (map, depth): (&str, u64)) -> Original {
    let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[3]; {body}").into_bytes();
    let recipe = Recipe {
        rules: RulesChoice::Auto,
        ..Recipe::default()
    };
    let input = lower(&*text, &recipe, &JobLibraries::default(), read_whole)
        .unwrap()
        .input;
    let gates = read_whole(&text, input.checker.library().gate_set())
        .unwrap()
        .1;
    let mut input = input.turned_to(&Coupling::parse(map).unwrap().into());
    input.baseline = Baseline::new(&input, (&text, &gates), false).unwrap();
    input.depth = Some(DepthBound::new(depth));
    input
}

/// What is written of `body` whole, and in pieces.
fn written(body: &str, device: (&str, u64)) -> [Result<String, String>; 2] {
    let folder = tempfile::tempdir().unwrap();
    let paths = ["a.qasm", "a.proof"].map(|it| folder.path().join(it));
    let buffers = Buffers {
        spill: Arc::new(Spill::new(1 << 20, tempfile::tempfile().unwrap())),
        waiting_bytes: 1 << 20,
        keeps_steps: false,
    };
    let target = Arc::new(Folder(original(body, device), paths.clone()));
    let whole = CheckedCircuit::new("a.qasm".into(), target, &buffers).stage_last();
    let row = Row::new(original(body, device).into(), 1, 0).unwrap();
    let in_pieces = row.write("a.qasm", &paths[0]);
    let text = |file: Staged| std::fs::read_to_string(file.part().unwrap()).unwrap();
    [whole.map(|it| it.circuit), in_pieces.map(|it| it.0.circuit)]
        .map(|it| it.map(text).map_err(|it| format!("{it:#}")))
}

#[track_caller]
fn assert_refused(body: &str, device: (&str, u64), reason: &str) {
    for result in written(body, device) {
        assert!(
            result.as_ref().is_err_and(|it| it.contains(reason)),
            "{result:?}"
        );
    }
}

#[test]
fn nothing_is_written_with_a_gate_off_the_pairs() {
    for body in [IN_RZZ, IN_ISWAP] {
        assert!(
            written(body, ("0 1\n1 0\n1 2\n2 1", 9))
                .iter()
                .all(Result::is_ok)
        );
        assert_refused(
            body,
            ("0 1\n1 0\n0 2\n2 0", 9),
            "would not run on its device",
        );
    }
}

#[test]
fn nothing_is_written_deeper_than_its_bound() {
    assert!(written(IN_RZZ, ("0 1\n1 2", 3)).iter().all(Result::is_ok));
    assert_refused(IN_RZZ, ("0 1\n1 2", 2), "deeper than --max-depth");
}

#[test]
fn an_rzz_against_its_pair_is_turned_round() {
    for result in written(IN_RZZ, ("1 0\n1 2", 3)).map(Result::unwrap) {
        assert!(
            result.contains("q[1],q[0]") && !result.contains("q[0],q[1]"),
            "{result}"
        );
    }
}
