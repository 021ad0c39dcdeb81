//! A cluster whose owner has gone by other terms than the job's.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use regraft_check::Spill;
use regraft_circuit::Coupling;
use regraft_diff::DepthBound;
use regraft_files::Staged;
use regraft_owner::{
    Buffers, CheckedCircuit, CouplingChoice, Limit, Placing, Room, Target, lower, read_whole,
};
use regraft_report::{StopReason, Unchanged};

use super::*;

const LINE: &str = "0 1\n1 0\n1 2\n2 1\n2 3\n3 2";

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

fn free_on(map: &str) -> Recipe {
    Recipe {
        coupling: CouplingChoice::Fixed(Coupling::parse(map).unwrap().into()),
        layout: LayoutChoice::Free,
        ..Recipe::default()
    }
}

/// What an owner that goes by the first recipe reports of its unsearched result for `body`, and what a client
/// that goes by the second, and by a bound on `depth` if that is given, makes of it.
fn reports(
    body: &str,
    [owners, clients]: [&Recipe; 2],
    depth: Option<u64>,
) -> (CircuitReport, Result<CircuitReport, String>) {
    let (folder, libraries) = (tempfile::tempdir().unwrap(), JobLibraries::default());
    let [input, circuit, proof] = ["in.qasm", "a.qasm", "a.proof"].map(|it| folder.path().join(it));
    let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; creg c[1]; {body}");
    fs::write(&input, &text).unwrap();
    let placing = Placing {
        name: "a.qasm",
        limit: Limit::Tries(1_000),
        elapsed: Default::default(),
        cores: 1.0,
        room: Room {
            spare_bytes: &|| u64::MAX,
            sharers: 1,
        },
        stop: &AtomicBool::new(false),
        warn: &drop,
    };
    let lowered = lower(text.as_bytes(), owners, &libraries, read_whole).unwrap();
    let original = lowered.place(owners, &placing).unwrap();
    let chosen = original
        .chosen_layout()
        .unwrap()
        .filter(|_| original.baseline.is_routed());
    let buffers = Buffers {
        spill: Arc::new(Spill::new(1 << 20, tempfile::tempfile().unwrap())),
        waiting_bytes: 1 << 20,
        keeps_steps: false,
    };
    let target = Arc::new(Folder(original, [circuit, proof]));
    let checked = CheckedCircuit::new("a.qasm".into(), target, &buffers);
    let pair = checked.stage_last().unwrap();
    let claimed = checked.report(pair.figures, None, StopReason::Deadline, false);
    let files = [&pair.circuit, &pair.proof].map(|it| it.part().unwrap());
    let original = super::original(
        (&input, text.as_bytes()),
        (clients, &libraries),
        (files[1], chosen),
        &Precedent::NONE,
    );
    let own = original.and_then(|mut original| {
        original.depth = depth.map(DepthBound::new).or(original.depth);
        let figures = examine(&original, bytes_of(&input)?, files, &claimed)?;
        let mut report = claimed.clone();
        (report.before, report.after, report.layout) = Default::default();
        original.describe(figures, &mut report).map(|()| report)
    });
    (claimed, own.map_err(|it| format!("{it:#}")))
}

#[track_caller]
fn assert_refused(body: &str, recipes: [&Recipe; 2], reason: &str) -> CircuitReport {
    let (claimed, own) = reports(body, recipes, None);
    assert!(own.as_ref().is_err_and(|it| it.contains(reason)), "{own:?}");
    claimed
}

#[test]
fn a_client_counts_each_kind_of_baseline_as_its_owner_does() {
    let recipe = free_on(LINE);
    for (body, two_qubit, is_unchanged, is_moved) in [
        ("iswap q[0],q[1]; iswap q[1],q[2];", 2, true, false),
        ("iswap q[0],q[3]; iswap q[3],q[1];", 2, true, true),
        (
            &"iswap q[0],q[1]; h q[1]; iswap q[1],q[2]; h q[2];".repeat(4),
            8,
            true,
            false,
        ),
    ] {
        let (claimed, own) = reports(body, [&recipe; 2], None);
        assert_eq!(format!("{claimed:?}"), format!("{:?}", own.unwrap()));
        assert_eq!(
            [claimed.before.two_qubit, claimed.after.two_qubit],
            [two_qubit; 2]
        );
        assert_eq!(
            (claimed.unchanged.is_some(), claimed.layout.is_some()),
            (is_unchanged, is_moved)
        );
    }
}

#[test]
fn a_route_in_the_files_own_gates_is_taken_though_the_search_had_another() {
    let pairs = "iswap q[0],q[1]; t q[1]; iswap q[1],q[2]; t q[2];".repeat(4);
    let body = format!("{pairs} iswap q[0],q[2];");
    let (claimed, own) = reports(&body, [&free_on(LINE); 2], None);
    assert!((10..=12).contains(&claimed.after.two_qubit), "{claimed:?}");
    assert_eq!(format!("{claimed:?}"), format!("{:?}", own.unwrap()));
}

#[test]
fn an_unchanged_result_is_held_to_the_map() {
    let (anywhere, body) = (Recipe::default(), "iswap q[0],q[2];");
    let claimed = assert_refused(body, [&anywhere, &free_on(LINE)], "no layout that will do");
    assert_eq!(claimed.unchanged, Some(Unchanged::MoreTwoQubitGates));
    let claimed = assert_refused(
        "h q[0]; cz q[1],q[0];",
        [&anywhere, &free_on("0 1")],
        "would not run",
    );
    assert!(claimed.unchanged.is_some() && claimed.proof.steps == 0);
}

#[test]
fn a_result_in_rzz_is_held_to_the_directions_and_the_depth() {
    let body = "rzz(0.3) q[1],q[0]; sx q[0];";
    assert_refused(body, [&Recipe::default(), &free_on("0 1")], "would not run");
    let (body, recipe) = (body.repeat(3), Recipe::default());
    let verdict = |depth| reports(&body, [&recipe; 2], Some(depth)).1;
    assert!(verdict(3).is_ok() && verdict(2).is_err_and(|it| it.contains("deeper than")));
}
