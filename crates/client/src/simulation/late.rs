//! Gain that regions save after their picks.

use regraft_circuit::Gate;
use regraft_job::Round;
use regraft_node::{BoxFuture, Bytes, GroupHandle, Reading, Service};

use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

/// The cost of the round `first` once its diffs are weighed, and that of the second at its start and once
/// it is as cheap, which is waited for with so much `patience`.
async fn costs(world: &World, first: &Round, patience: Duration) -> [Cost; 3] {
    costs_in(2, world, first, patience).await
}

/// The same for the current round, which has this `number`.
async fn costs_in(number: u32, world: &World, first: &Round, patience: Duration) -> [Cost; 3] {
    let mut reader = BestReader::new(&world.site.client, &world.home, Duration::MAX);
    let (second, began) = (world.rounds().current().unwrap().clone(), Instant::now());
    assert_eq!(second.number(), number);
    loop {
        let best = reader.read().await;
        let cost = |(spec, root): (&GroupSpec, Cost)| {
            best.regions.get(&spec.id).map_or(root, |it| it.cost)
        };
        let [late, now] = [first, &second].map(|it| it.regions().map(cost).sum::<Cost>());
        if now <= late || began.elapsed() >= patience {
            return [late, second.regions().map(|(_, root)| root).sum(), now];
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// A circuit that has gained a little, and its first round.
async fn searched(seed: u64, host: &Host, folder: &Path) -> (World, Arc<Round>) {
    let (mut world, ..) = begin(seed, host, folder).await;
    for _ in 0..3 {
        world.search().await;
    }
    let first = world.rounds().current().unwrap().clone();
    (world, first)
}

/// Moves all regions of `round`, as if they were out of reach.
async fn move_all(site: &Site, round: &Round) {
    let lost = Vec::from_iter(round.regions().map(|(spec, _)| spec.clone()));
    site.rescue(&lost, &site.feed.clock).await.unwrap();
}

/// How many diffs the regions of `round` have saved.
fn saved_diffs(host: &Host, round: &Round) -> u64 {
    let status = host.status();
    let saved = |(spec, _): (&GroupSpec, _)| status.group(spec.id).unwrap().stats.saved;
    round.regions().map(saved).sum()
}

async fn end_fresh(host: &Host, folder: &Path) {
    let fetched = fetch(&host.client(), "job", folder, true).await.unwrap();
    host.shut_down();
    assert!(fetched.failures.is_empty() && !fetched.circuits[0].stale);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_next_round_lacks_no_diff_that_was_confirmed() {
    for seed in 0..5 {
        let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
        let (mut world, first) = searched(seed, &host, folder.path()).await;
        let _extractors = regraft_service::serve(&host, 0).unwrap();
        (world.has_extractors, world.has_halts) = (false, true);
        let mut coordinator = Coordinator::new(world.site.library.clone());
        coordinator.hear(&world.rounds());
        let before = saved_diffs(&host, &first);
        while world.rounds().iter().count() == 1 {
            for action in coordinator.poll(first.part.end_ms() + 1_000, 0) {
                for _ in 0..5 {
                    world.search().await;
                }
                let report = world.site.clone().run(action).await;
                report.into_iter().for_each(|it| coordinator.report(it));
            }
        }
        assert!(
            saved_diffs(&host, &first) > before,
            "seed {seed}: no diff is late"
        );
        let [late, start, _] = costs(&world, &first, Duration::ZERO).await;
        assert!(
            start <= late,
            "seed {seed}: the next round lacks a late diff"
        );
        end_fresh(&host, folder.path()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gain_saved_after_a_moves_pick_is_carried_on() {
    for seed in 0..5 {
        let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
        let (mut world, first) = searched(seed, &host, folder.path()).await;
        move_all(&world.site, &first).await;
        let _extractors = regraft_service::serve(&host, 0).unwrap();
        world.has_extractors = false;
        for _ in 0..20 {
            world.search().await;
        }
        let [late, start, now] = costs(&world, &first, PATIENCE).await;
        assert!(late < start && now <= late, "seed {seed}");
        end_fresh(&host, folder.path()).await;
    }
}

/// Answers nothing.
struct Mute;

impl Service for Mute {
    fn group_ready(&self, _: GroupHandle) {}

    fn group_deleted(&self, _: GroupId) {}

    fn call(self: Arc<Self>, _: GroupId, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async { Bytes::new() })
    }

    fn readings(&self) -> Vec<Reading> {
        Vec::new()
    }
}

/// One coordinator, after so many idle `seniors`, carries gain that cannot be had during an `absence`.
async fn carry_alone(seniors: usize, absence: Duration) {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, first) = searched(1, &host, folder.path()).await;
    move_all(&world.site, &first).await;
    for _ in 0..20 {
        world.search().await;
    }
    let second = Round::clone(world.rounds().current().unwrap());
    let [late, start, _] = costs(&world, &first, Duration::ZERO).await;
    assert!(late < start);
    host.set_service(Arc::new(Mute));
    let carrying = tokio::spawn(world.site.clone().carry_late_gain(second.clone(), seniors));
    tokio::time::sleep(absence).await;
    stand_in::serve(&host);
    // Each diff cancels one pair.
    while start.two_qubit - 2 * saved_diffs(&host, &second) as i64 > late.two_qubit {
        assert!(!carrying.is_finished(), "some gain is not carried");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_gain_is_carried_on_though_an_earlier_coordinator_is_alive_and_does_nothing() {
    carry_alone(1, Duration::ZERO).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_gain_is_carried_on_after_a_long_absence() {
    carry_alone(0, Duration::from_secs(35)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_moved_group_that_is_back_only_after_later_rounds_is_carried_on() {
    for seed in 0..4 {
        let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
        let (mut world, first) = searched(seed, &host, folder.path()).await;
        for _ in 0..2 + seed % 2 {
            move_all(&world.site, world.rounds().current().unwrap()).await;
        }
        for _ in 0..20 {
            world.search().await;
        }
        let _extractors = regraft_service::serve(&host, 0).unwrap();
        let [late, start, now] = costs_in(3 + seed as u32 % 2, &world, &first, PATIENCE).await;
        assert!(late < start && now <= late, "seed {seed}");
        end_fresh(&host, folder.path()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the moved region lacks a late diff")]
async fn known_issue_a_late_diff_that_evicts_is_not_carried_on_after_a_move() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (world, ..) = begin(0, &host, folder.path()).await;
    let _extractors = regraft_service::serve(&host, 0).unwrap();
    let (site, first) = (&world.site, world.rounds().current().unwrap().clone());
    let is_run = |four: &[Gate]| four.iter().all(|it| *it == four[0] && it.arity() == 2);
    let mut runs = (world.groups.values())
        .filter_map(|it| Some((it, it.root.gates.windows(4).position(is_run)? as u32)));
    let (group, at) = runs.next().unwrap();
    let cancel = async |anchor| {
        let placed = group.cancellation(&site.library, anchor).unwrap();
        for batch in Batch::of_diffs(&[placed], |_| false) {
            site.client.save(&group.spec, batch).await.unwrap();
        }
        let mut reader = BestReader::new(&site.client, &world.home, Duration::MAX);
        reader.read().await;
    };
    // Of four equal gates, the pick cancels the middle pair, and late diffs the outer two.
    cancel(at + 1).await;
    move_all(site, &first).await;
    cancel(at).await;
    cancel(at + 2).await;
    let [late, _, now] = costs(&world, &first, Duration::from_secs(2)).await;
    host.shut_down();
    assert!(now <= late, "the moved region lacks a late diff");
}
