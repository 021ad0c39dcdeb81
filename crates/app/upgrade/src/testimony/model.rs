//! The rule for tombstones, checked on five disks against every history of a small model: a backup, a
//! deletion, restores, moves, damage, and a machine that is off.

use regraft_store::StartId;

use super::Provenance::{Copy, New, Original, Stale};
use super::*;

const ALL: [usize; 5] = [0, 1, 2, 3, 4];

#[derive(Clone)]
struct Disks {
    disks: Vec<Testimony>,
    /// What has happened. No two starts have the same story.
    story: String,
}

/// Every set of seats of one of these `sizes`, with the rest.
fn splits(sizes: std::ops::RangeInclusive<usize>) -> Vec<(Vec<usize>, Vec<usize>)> {
    let split = |set: u32| ALL.into_iter().partition(|at| set >> at & 1 == 1);
    let mut splits: Vec<(Vec<_>, _)> = (0..32).map(split).collect();
    splits.retain(|(some, _)| sizes.contains(&some.len()));
    splits
}

impl Disks {
    fn empty() -> Self {
        let disk = |seat| Testimony {
            seat: Seat(seat as u8),
            provenance: New,
            is_damaged: false,
            starts: BTreeSet::new(),
            deleted: BTreeSet::new(),
            undeleted: Default::default(),
        };
        let (disks, story) = (ALL.map(disk).into(), String::new());
        Self { disks, story }
    }

    fn with(&self, seats: &[usize], step: &str, change: impl Fn(&mut Testimony)) -> Self {
        let mut disks = self.disks.clone();
        seats.iter().for_each(|&at| change(&mut disks[at]));
        let story = format!("{}{seats:?} {step}; ", self.story);
        Self { disks, story }
    }

    /// Some nodes start, and all that are `running` copy from each other.
    fn start(&self, starting: &[usize], running: &[usize]) -> Self {
        let hash = regraft_store::BlobId::of(self.story.as_bytes()).0;
        let start = StartId(u128::from_le_bytes(hash) as _);
        let new = |&at: &usize| Stream {
            seat: Seat(at as u8),
            start,
        };
        let disks = || running.iter().map(|&at| self.disks[at].clone());
        self.with(
            running,
            &format!("run, after a start of {starting:?}"),
            |disk| {
                disk.starts.extend(disks().flat_map(|it| it.starts));
                disk.starts.extend(starting.iter().map(new));
                disk.deleted.extend(disks().flat_map(|it| it.deleted));
                let is_stale = running != ALL && disk.provenance != Original;
                disk.provenance = if is_stale { Stale } else { Original };
            },
        )
    }

    fn run(&self, seats: &[usize]) -> Self {
        self.start(seats, seats)
    }

    /// These disks, and the same after `seats` have run, if they are enough to.
    fn may_run(self, seats: &[usize]) -> Vec<Self> {
        let later = (seats.len() >= 4).then(|| self.run(seats));
        later.into_iter().chain([self]).collect()
    }

    fn delete(&self, holders: &[usize]) -> Self {
        self.with(holders, "delete", |it| _ = it.deleted.insert("job".into()))
    }

    /// A snapshot, a folder that is moved back and one of an earlier release all look original.
    fn put(&self, seats: &[usize], from: &Self, provenance: Provenance) -> Self {
        self.with(
            seats,
            &format!("get {provenance:?} of ({})", from.story),
            |it| {
                *it = from.disks[it.seat.index()].clone();
                it.provenance = provenance;
            },
        )
    }

    fn moved(&self, seats: &[usize]) -> Self {
        self.with(seats, "are moved", |it| it.provenance = Copy)
    }

    /// The logs lose their tombstones, and the starts since `intact`.
    fn damaged(&self, seats: &[usize], intact: &Self) -> Self {
        self.with(seats, "are damaged", |it| {
            it.starts = &it.starts & &intact.disks[it.seat.index()].starts;
            (it.is_damaged, it.deleted) = (true, BTreeSet::new());
        })
    }

    /// The logs lose every start, and keep their tombstones.
    fn without_starts(&self, seats: &[usize]) -> Self {
        self.with(seats, "lose their starts", |it| {
            (it.is_damaged, it.starts) = (true, BTreeSet::new());
        })
    }

    #[track_caller]
    fn expect(&self, is_deleted: bool, running: &[usize]) {
        let disks = Vec::from_iter(running.iter().map(|&at| self.disks[at].clone()));
        let stands = !deleted_jobs(&disks).is_empty();
        assert_eq!(stands, is_deleted, "{}{running:?} judge", self.story);
    }

    #[track_caller]
    fn expect_of_any_four(&self, is_deleted: bool) {
        for (running, _) in splits(4..=5) {
            self.expect(is_deleted, &running);
        }
    }
}

/// A whole and a rolling backup, each with the cluster after it, restarted since or not.
fn backups() -> Vec<(Disks, Disks)> {
    let first = Disks::empty().run(&ALL);
    let (mut rolling, mut cluster) = (first.clone(), first.clone());
    for at in ALL {
        rolling.disks[at] = cluster.disks[at].clone();
        cluster = cluster.start(&[at], &ALL);
    }
    rolling.story = "a rolling backup".into();
    vec![
        (first.clone(), first.run(&ALL)),
        (rolling.clone(), cluster.run(&ALL)),
        (rolling, cluster),
    ]
}

#[test]
fn folders_that_miss_or_return_after_a_whole_restore_delete_nothing() {
    for (backup, cluster) in backups() {
        let abandoned = cluster.delete(&ALL);
        for (foreign, own) in splits(1..=2) {
            for looks in [Copy, Original] {
                for now in abandoned.put(&own, &backup, looks).may_run(&own) {
                    now.expect(false, &ALL);
                    if foreign.len() == 1 {
                        now.expect_of_any_four(false);
                    }
                }
                let restored = abandoned.put(&ALL, &backup, Copy).run(&ALL);
                expect_no_deletion(&restored.put(&foreign, &abandoned, looks), &own, &backup);
            }
        }
    }
}

/// Beside one foreign folder, the `own` ones may also be moved, or one of them damaged.
fn expect_no_deletion(now: &Disks, own: &[usize], backup: &Disks) {
    now.expect_of_any_four(false);
    if own.len() == 4 {
        now.moved(own).expect(false, &ALL);
        for &at in own {
            now.damaged(&[at], backup).expect_of_any_four(false);
        }
    }
}

#[test]
fn folders_that_have_run_apart_delete_nothing() {
    for (backup, cluster) in backups() {
        for (apart, _) in splits(4..=5) {
            let other = cluster.moved(&ALL).run(&apart).delete(&apart);
            for (foreign, own) in splits(1..=2) {
                for cluster in cluster.clone().may_run(&ALL) {
                    for looks in [Copy, Stale, Original] {
                        expect_no_deletion(&cluster.put(&foreign, &other, looks), &own, &backup);
                    }
                }
            }
        }
    }
}

#[test]
fn a_confirmed_deletion_stands() {
    for (backup, cluster) in backups() {
        for (holders, _) in splits(3..=5) {
            let now = cluster.delete(&holders);
            for (some, rest) in splits(0..=5) {
                now.moved(&some).expect_of_any_four(true);
                if holders.iter().any(|it| rest.contains(it)) {
                    let now = now.damaged(&some, &backup);
                    now.expect(true, &ALL);
                    now.moved(&holders[..2]).expect(true, &ALL);
                    now.without_starts(&holders).expect(true, &ALL);
                }
            }
            for (lost, _) in splits(1..=2) {
                for now in [now.clone(), now.moved(&ALL)] {
                    now.put(&lost, &Disks::empty(), New).expect(true, &ALL);
                }
                for (four, _) in splits(4..=4) {
                    for now in now.put(&lost, &backup, Copy).may_run(&four) {
                        now.expect(true, &ALL);
                    }
                }
                if holders == ALL {
                    now.put(&lost, &backup, Original).expect(true, &ALL);
                    now.put(&lost, &backup, Copy).moved(&ALL).expect(true, &ALL);
                }
            }
        }
    }
}

#[test]
fn a_deletion_from_before_a_rolling_backup_stands_after_its_restore() {
    for (missing, holders) in splits(0..=2) {
        let mut backup = Disks::empty().run(&ALL).delete(&holders);
        let mut cluster = backup.start(&missing, &ALL);
        for at in holders {
            backup = backup.put(&[at], &cluster, Copy);
            cluster = cluster.start(&[at], &ALL);
        }
        let restored = backup.moved(&ALL);
        for (lost, _) in splits(0..=2) {
            restored.put(&lost, &Disks::empty(), New).expect(true, &ALL);
        }
        if missing.len() < 2 {
            restored.expect_of_any_four(true);
        }
    }
}
