//! Reviews of a best that an earlier release chose, with more T gates than its root.

use std::path::Path;

use regraft_store::{ClusterTag, Config, Folder, Limits, Machines, Seat, StartId};

use super::*;

/// Saves a diff that trades two of the four cx from `at` on for two T gates.
fn trade(row: &mut Row, at: usize) {
    let kind = row.library.gate_set().kind("rz").unwrap();
    let rz = |eighths: u64| Gate {
        op: Op::new(kind, Angle::from_turns(eighths << 61)),
        wires: [0, regraft_circuit::NO_WIRE],
    };
    let [old, mut new] = [4, 2].map(|gates| circuit(&row.library, 2, &vec![[0, 1]; gates]));
    new.gates.insert(0, rz(1));
    new.gates.push(rz(7));
    let step = Step {
        rule: RuleIx(0),
        anchor: 0,
    };
    let rewrite = Rewrite::new(old, new, vec![step]).unwrap();
    let placed = Placed::new(rewrite.into(), row.gates[at..][..4].into(), Vec::new());
    save(&mut row.replica, Batch::of_diffs([&placed], |_| false));
}

/// Six runs of four cx, and a best of `b029919` that has traded in the first five. Rule 1 removes a run.
fn over_the_bound(folder: &Path) -> Row {
    let log = include_bytes!("../../../../testdata/over-the-bound/log");
    std::fs::write(folder.join("log"), log).unwrap();
    let config = Config {
        group: "2a965baf228f27388cd4a36fddad2159".parse().unwrap(),
        seat: Seat(0),
        machines: Machines::apart(1),
        cluster: ClusterTag::default(),
        secret: [0; 16],
        generations: Default::default(),
        are_seats_confirmed: true,
        is_disk_new: false,
        is_counted: false,
        holds_files: false,
        start: StartId(1),
        libraries: Arc::default(),
        limits: Limits::default(),
    };
    let mut replica = Replica::open(config, Box::new(Folder::open(folder).unwrap())).unwrap();
    replica.sync().unwrap();
    assert_eq!(replica.best().unwrap().cost.two_qubit, 14);
    let origin = replica.origin().unwrap();
    let (library, diff) = (origin.library.clone(), origin.id);
    let gates = Vec::from_iter((0..24).map(|index| GateId { diff, index }));
    Row {
        library,
        replica,
        gates,
    }
}

/// The best's two-qubit gates and the steward's spare T gates, once it has reviewed every diff.
fn settle(steward: &mut Steward, row: &mut Row, from_ms: u64) -> (i64, i64) {
    for now_ms in (from_ms..from_ms + 3 * QUIET_MS).step_by(50) {
        work(steward, row, now_ms);
    }
    assert_eq!(
        steward.reviewed_diffs(),
        u64::from(row.replica.saved_diffs())
    );
    let extractor = &steward.extraction.as_ref().unwrap().extractor;
    let best = row.replica.best().unwrap();
    (best.cost.two_qubit, extractor.spare_rotations().t)
}

#[test]
fn it_stands_until_a_selection_within_the_bound_is_cheaper() {
    let folder = tempfile::tempdir().unwrap();
    let (mut row, mut steward) = (over_the_bound(folder.path()), Steward::new(1));
    trade(&mut row, 20);
    assert_eq!(settle(&mut steward, &mut row, 0), (14, -10));
    for at in [0, 4, 8] {
        row.apply(1, at, &[[0, 1]; 4], &[]);
    }
    assert_eq!(settle(&mut steward, &mut row, 3 * QUIET_MS), (12, 0));
}
