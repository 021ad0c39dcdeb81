//! A coordinator that lacks memory, cannot finish its round, or cannot wait for a region.

use regraft_job::Round;
use regraft_node::{Berth, GroupStatus};
use regraft_owner::regions::{Recut, Shortage, coordinate};
use tempfile::NamedTempFile;
use tokio::time::{sleep, timeout};
use tracing::Level;
use tracing::instrument::WithSubscriber;

use super::*;

async fn until(what: &str, is_so: impl Fn() -> bool) {
    let end = Instant::now() + Duration::from_secs(60);
    while !is_so() {
        assert!(Instant::now() < end, "waited in vain until {what}");
        sleep(Duration::from_millis(5)).await;
    }
}

/// The groups that the catalogue lists for the second round.
fn of_second_round(host: &Host) -> Vec<GroupStatus> {
    let (catalogue, status) = (host.client().catalogue(), host.status());
    let catalogue = catalogue.borrow();
    let listed = catalogue.circuits().filter(|it| it.name.contains("/2."));
    Vec::from_iter(listed.filter_map(|it| status.group(it.spec.id).copied()))
}

/// A second round that is yet to be founded.
fn recut(world: &mut World) -> Recut {
    let first = world.rounds().current().unwrap().clone();
    let outcome = |(spec, _): (&GroupSpec, _)| Some(world.outcome(spec.id, true));
    let outcomes = Vec::from_iter(first.regions().map(outcome));
    let gate_set = world.site.library.gate_set();
    Recut::new(Base::Round(first), outcomes, gate_set, (1, END_MS))
}

/// Starts a coordinator at the end of the current round, and returns its log.
fn start_coordinator(world: &World) -> NamedTempFile {
    let end_ms = world.rounds().current().unwrap().part.end_ms();
    world.site.feed.clock.hear(end_ms);
    let log = NamedTempFile::new().unwrap();
    let logger = tracing_subscriber::fmt().with_max_level(Level::DEBUG);
    let logger = logger.with_writer(log.reopen().unwrap()).finish();
    tokio::spawn(coordinate(world.site.clone(), world.home.clone(), 0).with_subscriber(logger));
    log
}

/// Returns once the coordinator of this `log` has found no memory, gone through its loop, and again found none.
async fn lacks_memory_twice(log: &NamedTempFile) {
    let said = || std::fs::read_to_string(log).unwrap();
    until("it is refused", || {
        said().matches("lacks the memory").count() >= 2
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_halts_nothing_until_it_has_the_memory_for_the_cut() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (world, ..) = begin(0, &host, folder.path()).await;
    let nearly_all = world.site.client.borrow(u64::MAX / 256);
    lacks_memory_twice(&start_coordinator(&world)).await;
    assert!(!has_halted(&host));
    assert_eq!(world.rounds().iter().count(), 1);
    drop(nearly_all);
    until("it cuts", || world.rounds().iter().count() == 2).await;
    host.shut_down();
}

/// Claims all the room that `host` has left, as other circuits would.
async fn take_all_room(host: &Host) -> Vec<Berth> {
    let mut berths = Vec::new();
    for gates in (0..54).rev().map(|power| (1 << power) - 1) {
        while let Ok(berth) = host.client().reserve(gates).await {
            berths.push(berth);
        }
    }
    berths
}

fn has_halted(host: &Host) -> bool {
    host.status().groups.iter().any(|it| it.stats.is_halting)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_halts_nothing_until_each_new_region_has_its_room() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (world, _, input) = begin(0, &host, folder.path()).await;
    // What is left would do for the gates, but not for more than one group.
    let left = host
        .client()
        .reserve(input.circuit.gates.len() as u64)
        .await;
    let others = take_all_room(&host).await;
    drop(left.unwrap());
    lacks_memory_twice(&start_coordinator(&world)).await;
    assert!(!has_halted(&host) && of_second_round(&host).is_empty());
    drop(others);
    until("it cuts", || world.rounds().iter().count() == 2).await;
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn others_cannot_take_the_room_of_a_circuit_that_is_halted() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, ..) = begin(0, &host, folder.path()).await;
    world.search().await;
    // The coordinator waits for this region to be weighed.
    stand_in::serve_refining(&host);
    start_coordinator(&world);
    until("it halts", || has_halted(&host)).await;
    let _others = take_all_room(&host).await;
    until("it cuts", || world.rounds().iter().count() == 2).await;
    assert!(!of_second_round(&host).is_empty());
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn regions_that_a_dead_coordinator_has_halted_get_a_round_though_others_have_their_room() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (world, ..) = begin(0, &host, folder.path()).await;
    // A coordinator halts the regions and dies. Others take the room that it has held.
    let first = world.rounds().current().unwrap().clone();
    for (place, region) in first.part.circuits.iter().enumerate() {
        (world
            .site
            .clone()
            .run(Action::Gather(place, region.clone())))
        .await;
    }
    let _others = take_all_room(&host).await;
    start_coordinator(&world);
    until("it cuts", || world.rounds().iter().count() == 2).await;
    assert!(takes_diffs(&world, &host));
    host.shut_down();
}

/// Whether no region of the current round is halted.
fn takes_diffs(world: &World, host: &Host) -> bool {
    let (current, status) = (world.rounds().current().unwrap().clone(), host.status());
    (current.regions()).all(|(spec, _)| !status.group(spec.id).unwrap().stats.is_halting)
}

/// A circuit whose second round has carried a halted region, since that was not reviewed.
async fn carry_halted(host: &Host, folder: &Path) -> World {
    let (mut world, ..) = begin(0, host, folder).await;
    world.search().await;
    stand_in::serve_refining(host);
    start_coordinator(&world);
    until("it cuts", || world.rounds().iter().count() == 2).await;
    assert!(!takes_diffs(&world, host));
    world
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_halted_region_that_was_carried_moves_though_others_have_its_room() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let world = carry_halted(&host, folder.path()).await;
    let _others = take_all_room(&host).await;
    stand_in::serve(&host);
    world.site.revive(&world.rounds()).await.unwrap();
    assert!(takes_diffs(&world, &host));
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a region takes no diff")]
async fn known_issue_a_halted_region_takes_no_diff_until_it_is_reviewed() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let world = carry_halted(&host, folder.path()).await;
    world.site.revive(&world.rounds()).await.unwrap();
    let takes_diffs = takes_diffs(&world, &host);
    host.shut_down();
    assert!(takes_diffs, "a region takes no diff");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_small_region_that_was_refused_does_not_wait_for_large_ones_that_were_too() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (world, _, input) = begin(0, &host, folder.path()).await;
    let small_room = host.client().reserve(0).await.unwrap();
    let _others = take_all_room(&host).await;
    let mut large = input.circuit.clone();
    large.gates = Vec::from_iter(large.gates.iter().cycle().take(1_000).cloned());
    let mut waiting = Vec::new();
    for root in std::iter::repeat_n(large, 200).chain([Circuit::new(2)]) {
        let (mut site, shortage) = (world.site.clone(), Shortage::default());
        site.shortage = shortage.clone();
        waiting.push(tokio::spawn(site.found_region(
            "b/1.1".into(),
            root.into(),
            false,
        )));
        until("it is refused", || shortage.lock().is_some()).await;
    }
    let small = waiting.pop().unwrap();
    drop(small_room);
    let founded = timeout(Duration::from_secs(20), small).await;
    founded.expect("it waits on").unwrap().unwrap();
    assert!(!waiting.iter().any(|it| it.is_finished()));
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_whose_region_is_refused_begins_anew() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, ..) = begin(0, &host, folder.path()).await;
    let now_ms = world.rounds().current().unwrap().part.end_ms();
    let mut actor = Actor(Coordinator::new(world.site.library.clone()), Vec::new());
    while !matches!(actor.1.last(), Some(Action::Found(..))) {
        world.act(&mut actor, now_ms, false).await;
    }
    let others = take_all_room(&host).await;
    let report = world.site.clone().run(actor.1.pop().unwrap()).await;
    actor.0.report(report.expect("a refusal is reported"));
    actor.1.clear();
    drop(others);
    until("there is room", || host.spare_bytes() > u64::MAX / 4 * 3).await;
    for _ in 0..20 {
        world.act(&mut actor, now_ms, false).await;
    }
    assert_eq!(world.rounds().iter().count(), 2);
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_region_that_is_not_weighed_in_time_is_carried_and_then_moved() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, ..) = begin(0, &host, folder.path()).await;
    world.search().await;
    let slow = world.groups.values().find(|it| !it.selections.is_empty());
    let slow = slow.unwrap().spec.clone();
    let is_searched = || (world.rounds().current().unwrap().regions()).any(|it| *it.0 == slow);
    stand_in::serve_refining(&host);
    start_coordinator(&world);
    until("it claims its memory", || {
        host.client().borrowed_bytes() > 0
    })
    .await;
    until("it cuts", || world.rounds().iter().count() == 2).await;
    assert!(is_searched() && host.client().borrowed_bytes() == 0);

    stand_in::serve(&host);
    world.site.revive(&world.rounds()).await.unwrap();
    assert!(!is_searched(), "workers stay in a halted region");
    world.site.revive(&world.rounds()).await.unwrap();
    assert_eq!(world.rounds().iter().count(), 3);
    let fetched = fetch(&world.site.client, "job", folder.path(), true).await;
    host.shut_down();
    let fetched = &fetched.unwrap().circuits[0];
    assert!(!fetched.stale && fetched.after.two_qubit < fetched.before.two_qubit);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_round_that_has_a_region_refused_closes_the_others() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, ..) = begin(0, &host, folder.path()).await;
    let mut recut = recut(&mut world);
    let others = recut.roots.len() - 1;
    Arc::make_mut(&mut recut.roots[0].1).wires = 1;
    assert!(others > 0 && world.site.found_regions(recut).await.is_err());
    let closed = || {
        of_second_round(&host)
            .into_iter()
            .filter(|it| it.stats.is_closing)
    };
    until("they are closed", || closed().count() == others).await;
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_round_that_was_held_up_on_its_way_does_not_displace_the_one_that_is_searched() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, ..) = begin(0, &host, folder.path()).await;
    let (slow, first, second) = (recut(&mut world), recut(&mut world), recut(&mut world));
    let site = &world.site;
    // These pass their last look, one cut before the slow one and one after it.
    let mut held_up = Vec::new();
    for (recut, made_ms) in [(first, 0), (second, 5_000)] {
        let round = site.found_regions(recut).await.unwrap();
        held_up.push(Round { made_ms, ..round });
    }
    site.feed.clock.hear(10_000);
    let slow = site.found_regions(slow).await.unwrap();
    site.propose(slow).await.unwrap();
    let searched = world.rounds().current_id();
    for round in held_up {
        site.announce(round).await.unwrap();
        assert_eq!(world.rounds().current_id(), searched);
    }
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_round_that_comes_too_late_closes_its_own_regions_and_no_others() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, ..) = begin(0, &host, folder.path()).await;
    let (early, late, site) = (recut(&mut world), recut(&mut world), &world.site);
    let late = site.found_regions(late).await.unwrap();
    for round in [site.found_regions(early).await.unwrap(), late.clone()] {
        site.propose(round).await.unwrap();
    }
    let is_right =
        |it: &GroupStatus| it.stats.is_closing == late.regions().any(|(spec, _)| spec.id == it.id);
    until("they are closed", || {
        host.status().groups.iter().all(is_right)
    })
    .await;
    host.shut_down();
}
