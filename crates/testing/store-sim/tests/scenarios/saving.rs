//! Saving, waiting, push-back and reading.

use fastrand::Rng;
use regraft_circuit::Circuit;
use regraft_diff::{Placed, Rewrite, Selection, Snapshot, Step};
use regraft_rules::RuleIx;
use regraft_store::{
    Batch, BestAnswer, Follow, Limits, MAX_BLOB_BYTES, Proofs, Record, RecordId, Refusal, Replica,
    Request, Response, Seat,
};
use regraft_store_sim::simulation::Workload;

use crate::{Group, five, load};

/// The best graph, named `diffs` makers at a time.
fn snapshot(replica: &mut Replica, diffs: usize) -> Snapshot {
    let mut sketch = replica.sketch().unwrap().unwrap();
    while !sketch.is_named() {
        replica.name_gates(&mut sketch, diffs).unwrap();
    }
    sketch.finish()
}

pub fn batch(diffs: &[Placed]) -> Batch {
    Batch::of_diffs(diffs, |_| false).remove(0)
}

/// A selection that adds `diffs` to `parent`.
pub fn select(workload: &Workload, parent: Option<&Selection>, diffs: &[Placed]) -> Selection {
    let gates = workload.library.gate_set();
    let before = parent.map_or(gates.cost_of(&workload.root.circuit), |parent| parent.cost);
    Selection::adding(
        parent.map(|parent| (parent.id(), parent.number)),
        diffs.iter().map(|placed| placed.id).collect(),
        before - diffs.iter().map(|placed| placed.rewrite.gain(gates)).sum(),
    )
}

pub fn searched(limits: Limits) -> (Workload, Group, Vec<Placed>) {
    let mut random = Rng::with_seed(1);
    let workload = Workload::new(200, &mut random);
    let group = Group::running((workload.group, workload.input.clone()), 5, limits);
    let diffs = workload.search(&mut workload.root.clone(), 30, &mut random);
    assert_eq!(diffs.len(), 30);
    (workload, group, diffs)
}

#[test]
fn three_replicas_save_and_two_neither_save_nor_show() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    group.cut_off = vec![3, 4];
    assert_eq!(
        group.save(0, writer.batch(5)).unwrap().holders,
        [Seat(0), Seat(1), Seat(2)]
    );
    group.cut_off = vec![2, 3, 4];
    let held = writer.batch(5);
    assert_eq!(group.save(0, held.clone()), Err(Refusal::NoQuorum));
    assert_eq!(
        group.save(1, held),
        Err(Refusal::NoQuorum),
        "a duplicate waits for the first copy"
    );
    assert_eq!([0, 1].map(|seat| group.digest(seat).unwrap().diffs), [5, 5]);
    group.cut_off.clear();
    group.wait(5_000);
    assert_eq!(group.agreed().diffs, 10);
}

#[test]
fn a_replica_whose_node_lags_waits_longer_for_its_peers_before_it_refuses_a_save() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    group.cut_off = vec![2, 3, 4];
    group.replica(0).note_lag(500);
    let token = group.send(0, Request::Save(writer.batch(5)));
    group.wait(Limits::default().wait_ms + 1_000);
    assert!(group.reply(token).is_none());
    group.cut_off.clear();
    group.replica(0).nudge(Seat(2));
    group.wait(500);
    assert!(matches!(group.reply(token), Some(Response::Saved(_))));
}

#[test]
fn smaller_groups_save_at_three_or_at_all_that_they_have() {
    let load = load();
    for (size, needed) in [(1, 1), (2, 2), (3, 3), (4, 3)] {
        let mut group = Group::running(load.pack([0; 16]), size, Limits::default());
        group.cut_off = (needed..size).collect();
        assert_eq!(
            group
                .save(0, load.writer(0).batch(3))
                .unwrap()
                .holders
                .len(),
            needed
        );
        group.cut_off.push(0);
        assert_eq!(group.save(0, load.writer(1).batch(3)).is_ok(), size == 1);
    }
}

#[test]
fn a_diff_from_many_workers_is_stored_and_sent_once() {
    let load = load();
    let (mut group, batch) = (five(&load), load.writer(0).batch(20));
    assert_eq!(group.save(0, batch.clone()).unwrap().new_diffs, 20);
    let (messages, disk_bytes) = (group.messages, group.replica(3).stats().disk_bytes);
    for seat in 0..5 {
        assert_eq!(group.save(seat, batch.clone()).unwrap().duplicate_diffs, 20);
    }
    assert_eq!(
        (group.messages, group.replica(3).stats().disk_bytes),
        (messages, disk_bytes)
    );
}

#[test]
fn children_wait_unseen_for_a_parent_that_enters_elsewhere() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    let (parents, mut children) = (writer.batch(50), writer.batch(50));
    children.records.reverse();
    let token = group.send(0, Request::Save(children));
    assert!(group.reply(token).is_none() && group.agreed().diffs < 10);
    group.save(4, parents).unwrap();
    assert!(matches!(group.reply(token), Some(Response::Saved(_))));
    assert_eq!(
        (group.agreed().diffs, group.replica(0).stats().waiting_bytes),
        (100, 0)
    );
}

#[test]
fn a_parent_that_never_comes_costs_bounded_memory() {
    let (workload, mut group, diffs) = searched(Limits {
        room_bytes: 10_000,
        ..Limits::default()
    });
    let mut random = Rng::with_seed(2);
    let mut tokens = Vec::new();
    for _ in 0..500 {
        tokens.push(group.send(0, Request::Save(batch(&[workload.orphan(&mut random)]))));
        assert!(group.replica(0).stats().waiting_bytes <= 10_000);
    }
    group.save(0, batch(&diffs)).unwrap();
    group.wait(3_000);
    for token in tokens {
        assert!(matches!(
            group.reply(token),
            Some(Response::Refused(Refusal::Missing(RecordId::Diff(_))))
        ));
    }
    assert_eq!(group.replica(0).stats().waiting_bytes, 0);
}

#[test]
fn overload_is_pushed_back_before_anything_is_taken_and_spares_selections() {
    let (workload, mut group, diffs) = searched(Limits {
        unsaved_bytes: 2_000,
        ..Limits::default()
    });
    group.save(0, batch(&diffs[..20])).unwrap();
    group.cut_off = vec![0];
    group.send(0, Request::Save(Record::Blob(vec![0; 2_500]).into()));
    assert_eq!(group.save(0, batch(&diffs[20..])), Err(Refusal::Busy));
    let token = group.send(
        0,
        Request::Save(Record::from(select(&workload, None, &diffs[..20])).into()),
    );
    group.cut_off.clear();
    assert_eq!(group.agreed().diffs, 20);
    assert!(matches!(group.reply(token), Some(Response::Saved(_))));
}

#[test]
fn invalid_records_are_refused() {
    let (workload, mut group, _) = searched(Limits::default());
    let mut random = Rng::with_seed(3);
    let mut batches: Vec<Batch> = (0..40).map(|_| workload.forgery(&mut random)).collect();
    batches.push(Record::Note(vec![0; MAX_BLOB_BYTES + 1]).into());
    batches.extend(Workload::new(20, &mut random).input);
    for batch in batches {
        assert!(matches!(group.save(1, batch), Err(Refusal::Invalid(_))));
    }
    let digest = group.agreed();
    assert_eq!((digest.diffs, digest.selections), (2, 0));
}

#[test]
fn a_read_gets_a_held_selection_saved_or_says_that_it_could_not() {
    let (workload, mut group, diffs) = searched(Limits::default());
    group.save(0, batch(&diffs)).unwrap();
    let selection = select(&workload, None, &diffs);
    group.cut_off = vec![0];
    assert_eq!(
        group.save(0, Record::from(selection.clone()).into()),
        Err(Refusal::NoQuorum)
    );
    let best = |group: &mut Group| match group.ask(0, Request::Best) {
        Ok(Response::Best(answer)) => answer,
        other => panic!("{other:?}"),
    };
    assert_eq!(
        best(&mut group),
        BestAnswer {
            generations: Default::default(),
            best: None,
            settled: false
        }
    );
    group.cut_off.clear();
    assert_eq!(
        best(&mut group),
        BestAnswer {
            generations: Default::default(),
            best: Some(selection.rank()),
            settled: true
        }
    );
}

#[test]
fn following_crosses_a_fork_in_pages_from_any_replicas() {
    let (workload, mut group, diffs) = searched(Limits {
        page_bytes: 500,
        ..Limits::default()
    });
    group.save(0, batch(&diffs)).unwrap();
    let trunk = select(&workload, None, &diffs[..1]);
    let [short, long] = [5, 30].map(|end| select(&workload, Some(&trunk), &diffs[1..end]));
    for selection in [&trunk, &long, &short] {
        group
            .save(2, Record::from(selection.clone()).into())
            .unwrap();
    }
    assert_eq!(group.replica(4).best(), Some(long.rank()));
    let (mut next, mut records, mut pages) = (
        Some(Follow {
            from: Some(short.id()),
            to: long.id(),
            skip: 0,
        }),
        Vec::new(),
        0,
    );
    while let Some(follow) = next {
        let Ok(Response::Followed(page)) = group.ask(pages % 5, Request::Follow(follow)) else {
            panic!()
        };
        records.extend(page.batch.records);
        (next, pages) = (page.next, pages + 1);
    }
    let mut expected =
        Batch::of_diffs(&diffs[1..], |rewrite| rewrite == diffs[0].diff.rewrite).remove(0);
    expected
        .records
        .sort_by_key(|record| matches!(record, Record::Diff(_)));
    expected.records.push(long.into());
    assert!(pages > 5 && Batch { records }.encode() == expected.encode());
}

#[test]
fn the_way_from_a_selection_that_a_restore_has_undone_begins_at_the_root() {
    let (workload, mut group, diffs) = searched(Limits::default());
    group.save(0, batch(&diffs)).unwrap();
    let [undone, later] = [5, 30].map(|end| select(&workload, None, &diffs[..end]));
    group.save(0, Record::from(later.clone()).into()).unwrap();
    let mut way = |from, to, skip| match group.ask(0, Request::Follow(Follow { from, to, skip })) {
        Ok(Response::Followed(page)) => Some(page.batch.encode()),
        _ => None,
    };
    let whole = way(None, later.id(), 0).unwrap();
    assert_eq!(way(Some(undone.id()), later.id(), 0), Some(whole));
    assert_eq!(way(Some(undone.id()), later.id(), 1), None);
    assert_eq!(way(Some(later.id()), undone.id(), 0), None);
}

#[test]
fn the_order_of_arrival_changes_no_merge_result() {
    let (workload, mut forwards, mut diffs) = searched(Limits::default());
    let mut random = Rng::with_seed(4);
    let selection = Record::from(select(&workload, None, &diffs));
    (0..10)
        .for_each(|_| diffs.extend(workload.search(&mut workload.root.clone(), 20, &mut random)));
    let mut backwards = Group::running(
        (workload.group, workload.input.clone()),
        1,
        Limits::default(),
    );
    let mut all = batch(&diffs);
    all.records.push(selection);
    let [first, second] = [&mut forwards, &mut backwards].map(|group| {
        group.save(0, all.clone()).unwrap();
        all.records.reverse();
        let Ok(Response::Merges(merges)) = group.ask(0, Request::Merges) else {
            panic!()
        };
        merges
    });
    assert!(first.edges.len() > 10 && first == second);
}

#[test]
fn traffic_for_each_diff_is_constant_and_an_idle_group_is_silent() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    let bytes = [0, 1, 2].map(|_| {
        let before = group.message_bytes;
        (0..200).for_each(|round| drop(group.save(round % 5, writer.batch(16)).unwrap()));
        group.message_bytes - before
    });
    assert!(bytes[2] < bytes[0] * 11 / 10, "{bytes:?}");
    let messages = group.messages;
    group.wait(100_000);
    assert_eq!(group.messages, messages);
}

#[test]
fn a_group_that_has_rested_goes_on_from_its_best() {
    let (workload, mut group, diffs) = searched(Limits {
        heartbeat_ms: 500,
        ..Limits::default()
    });
    group.save(0, batch(&diffs)).unwrap();
    let first = select(&workload, None, &diffs[..20]);
    group.save(0, Record::from(first.clone()).into()).unwrap();
    let graph = snapshot(group.replica(1), usize::MAX);
    group.wait(2_000);
    assert_eq!(snapshot(group.replica(1), 3), graph);
    assert_eq!(group.replica(1).unchosen(100).unwrap().len(), 10);
    group
        .save(
            2,
            Record::from(select(&workload, Some(&first), &diffs[20..])).into(),
        )
        .unwrap();
    assert_eq!(group.agreed().selections, 2);
}

#[test]
fn a_proof_that_was_checked_ahead_vouches_for_no_other() {
    let load = load();
    let mut group = five(&load);
    // Two gates change places, back and forth. An even number of steps ends where it began.
    let mut before = load.circuit.gates[..2].to_vec();
    before.reverse();
    let swaps = |count: u32| {
        let row = |gates| Circuit { wires: 3, gates };
        let after = before.iter().rev().cloned().collect();
        let step = |done| Step {
            rule: RuleIx(0),
            anchor: 2 * done,
        };
        let steps = (0..count).map(step).collect();
        let rewrite = Rewrite::new(row(before.clone()), row(after), steps).unwrap();
        Batch::from(Record::Rewrite(rewrite.into()))
    };
    let prover = group.replica(0).prover().clone();
    let prove = |count| prover.prove(Proofs::of_request(&Request::Save(swaps(count))).unwrap());
    let saved = group.replica(4).stats().rewrites;

    for ahead in [200, 201] {
        prove(ahead);
        assert!(matches!(
            group.save(0, swaps(200)),
            Err(Refusal::Invalid(_))
        ));
    }
    prove(201);
    group.save(0, swaps(201)).unwrap();
    assert_eq!(group.replica(4).stats().rewrites, saved + 1);
}
