//! Picks and spares that are not where the catalogue says.

use regraft_diff::Rank;
use regraft_job::Round;
use regraft_job::announcement::{Announcement, Spare};
use regraft_owner::regions::{NewSpare, Recut, provable_rounds};
use regraft_store::Wire;

use super::*;
use crate::round_follower::spare::copy_kept;

/// A circuit whose first region has gained.
async fn searched(host: &Host, folder: &Path) -> World {
    let (mut world, ..) = begin(0, host, folder).await;
    while world.groups.values().next().unwrap().selections.is_empty() {
        world.search().await;
    }
    world
}

/// A last round that is cheaper than any can be, and yet to be announced.
async fn cheaper_round(world: &mut World) -> Round {
    let first = world.rounds().current().unwrap().clone();
    let outcome = |(spec, _): (&GroupSpec, _)| Some(world.outcome(spec.id, true));
    let (outcomes, site) = (Vec::from_iter(first.regions().map(outcome)), &world.site);
    let gate_set = site.library.gate_set();
    let mut recut = Recut::new(Base::Round(first), outcomes, gate_set, (1, END_MS));
    for (place, mut root) in recut.roots {
        Arc::make_mut(&mut root).gates.retain(|it| it.arity() == 1);
        let entry = &mut recut.round.part.circuits[place];
        entry.cost = gate_set.cost_of(&root);
        entry.spec = site.found(&entry.name, &root, &[]).await.unwrap();
    }
    recut.round
}

/// Announces one, from a pick that is lost. Its group has a better one.
async fn announce_from_a_lost_pick(world: &mut World) {
    let root_cost = world.rounds().current().unwrap().part.circuits[0].cost;
    let mut round = cheaper_round(world).await;
    round.picks[0] = Some(Selection::adding(None, Vec::new(), root_cost).rank());
    world.site.announce(round).await.unwrap();
}

/// A best `is_stale` once a round has been passed over, since that may have been better.
async fn read_best(world: &World, is_stale: bool) -> Cost {
    let mut reader = BestReader::new(&world.site.client, &world.home, Duration::MAX);
    let best = reader.read().await;
    assert_eq!(best.freshness().is_stale(), is_stale);
    best.cost.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_better_selection_does_not_hide_that_a_pick_is_lost() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let mut world = searched(&host, folder.path()).await;
    let saved = read_best(&world, false).await;
    announce_from_a_lost_pick(&mut world).await;
    assert_eq!(read_best(&world, true).await, saved);
    let fetched = fetch(&world.site.client, "job", folder.path(), true).await;
    host.shut_down();
    let fetched = &fetched.unwrap().circuits[0];
    assert!(fetched.stale && fetched.after.two_qubit == saved.two_qubit);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_cuts_a_circuit_anew_whose_round_has_no_proof() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let mut world = searched(&host, folder.path()).await;
    let (saved, first) = (read_best(&world, false).await, world.rounds().current_id());
    announce_from_a_lost_pick(&mut world).await;
    let _regions = regraft_service::serve(&host, 0).unwrap();
    let mut news = world.site.feed.watch(world.home.id);
    let is_mended = news.wait_for(|it| it.rounds.current().unwrap().number() > 2);
    let is_mended = tokio::time::timeout(Duration::from_millis(END_MS), is_mended).await;
    assert!(is_mended.is_ok(), "workers stay in a round that is lost");
    drop(is_mended);

    let round = world.rounds().current().unwrap().clone();
    assert_eq!(round.parent, first);
    world.groups.clear();
    for Entry { name, spec, .. } in round.part.circuits.clone() {
        let root = regraft_owner::regions::fetch_root(host.client(), spec.clone()).await;
        world.add(name, spec, root.unwrap());
    }
    while world.groups.values().all(|it| it.selections.is_empty()) {
        world.search().await;
    }
    let fetched = fetch(&world.site.client, "job", folder.path(), true).await;
    host.shut_down();
    let fetched = &fetched.unwrap().circuits[0];
    assert!(fetched.stale && fetched.after.two_qubit < saved.two_qubit);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_round_whose_parent_a_restore_has_undone_does_not_count_and_is_replaced() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let mut world = searched(&host, folder.path()).await;
    let (saved, first) = (read_best(&world, false).await, world.rounds().current_id());
    let mut orphan = cheaper_round(&mut world).await;
    (orphan.number, orphan.parent) = (3, Some(orphan.id()));
    world.site.announce(orphan).await.unwrap();
    assert_eq!(read_best(&world, true).await, saved);
    let fetched = fetch(&world.site.client, "job", folder.path(), true).await;
    let fetched = &fetched.unwrap().circuits[0];
    assert!(fetched.stale && fetched.after.two_qubit == saved.two_qubit);

    world.site.mend(&world.home, &world.rounds()).await.unwrap();
    host.shut_down();
    assert_eq!(world.rounds().current().unwrap().parent, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_does_not_rely_on_a_spare_that_is_empty() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let world = searched(&host, folder.path()).await;
    let _regions = regraft_service::serve(&host, 0).unwrap();
    let (site, lost) = (&world.site, &world.groups.values().next().unwrap().spec);
    site.client.close(lost).await.unwrap();
    let best: Option<Rank> = site.client.read_best(lost, None).await.unwrap().rank;
    let spec = site.client.found("job", "a.qasm/spare", GroupId([8; 16]));
    let (of, spec) = (lost.id, spec.await.unwrap());
    let note = Announcement::Spare(Spare { of, best, spec }).to_bytes();
    site.client.announce("job", note.into()).await.unwrap();
    let moved = site.rescue(std::slice::from_ref(lost), &site.feed.clock);
    moved.await.unwrap();
    host.shut_down();
    let notes = Vec::from_iter(Announcement::of(
        &site.client.catalogue().borrow().jobs()["job"],
    ));
    let spares = notes
        .iter()
        .filter(|it| matches!(it, Announcement::Spare(_)));
    assert_eq!(spares.count(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_client_follows_a_spare_that_lacks_the_selection_which_it_has_checked() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, mut following, _) = begin(0, &host, folder.path()).await;
    while world.groups.values().next().unwrap().selections.is_empty() {
        world.search().await;
    }
    world.follow(&following).await;
    // The mover has seen a better branch, which only its spare still has.
    let (first, site) = (
        world.rounds().current().unwrap().clone(),
        world.site.clone(),
    );
    let (lost, gate_set) = (
        world.groups.values_mut().next().unwrap(),
        site.library.gate_set(),
    );
    let all =
        (0..lost.root.gates.len() as u32).filter_map(|at| lost.cancellation(&site.library, at));
    let (mut diffs, mut gone) = (Vec::from_iter(all), HashSet::new());
    diffs.retain(|it| {
        let gates = || it.diff.consumed.iter().map(|gate| gate.index);
        gates().all(|at| !gone.contains(&at)) && gates().all(|at| gone.insert(at))
    });
    let cost = gate_set.cost_of(&lost.root) - Cost::new(gone.len() as i64, gone.len() as i64);
    assert!(lost.selections.iter().all(|(it, _)| cost < it.cost));
    let pick = Selection::adding(None, diffs.iter().map(|it| it.id).collect(), cost);
    let mut batches = Batch::of_diffs(&diffs, |_| false);
    batches.push(Record::from(pick.clone()).into());
    let spare = NewSpare::found(&site, "a.qasm", (&lost.root, &[]))
        .await
        .unwrap();
    spare.save(batches).await.unwrap();
    spare
        .announce(lost.spec.id, Some(pick.rank()))
        .await
        .unwrap();
    lost.selections.push((pick, gone));
    let lost = lost.spec.id;
    let outcome = |(spec, _): (&GroupSpec, _)| (spec.id == lost).then(|| world.outcome(lost, true));
    let outcomes = Vec::from_iter(first.regions().map(outcome));
    let moved = site.found_regions(Recut::moved(Base::Round(first), outcomes, gate_set, 1));
    site.propose(moved.await.unwrap()).await.unwrap();

    following.client = following.client.with_patience(Duration::from_secs(10));
    following.sources = site.feed.sources().into();
    world.follow(&following).await;
    host.shut_down();
    assert_eq!(
        following.subject.line().round_id(),
        world.rounds().current_id()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_is_reported_though_the_groups_that_it_has_left_are_best() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, following, _) = begin(0, &host, folder.path()).await;
    let (site, subject) = (world.site.clone(), &following.subject);
    let lost = Vec::from_iter(world.groups.values().map(|it| it.spec.clone()));
    site.rescue(&lost, &site.feed.clock).await.unwrap();
    world.follow(&following).await;
    // The old groups are back, and their workers deliver.
    world.search().await;
    let job = ("job".into(), site.feed.clone());
    let (ender, ending) = Ender::new(site.client.clone(), job, Duration::default);
    tokio::spawn(ending);
    let (end, rounds) = (ender.end(world.home.id, false), world.rounds());
    let turn_by = Instant::now() + Duration::from_secs(3_600);
    let freshness = (following.conclude((&world.home, &rounds), end, turn_by)).await;
    host.shut_down();
    let report = subject.publish(subject.stage().unwrap(), StopReason::Deadline, freshness);
    let report = report.unwrap();
    assert!(!report.stale && report.after.two_qubit < report.before.two_qubit);
    assert_eq!(report.rounds, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_client_can_save_a_spare_of_each_group_that_it_has_left() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, following, _) = begin(0, &host, folder.path()).await;
    following.standing.job.get_or_init(|| "job".into());
    let mut actor = Actor(Coordinator::new(world.site.library.clone()), Vec::new());
    for _ in 0..10 {
        world.search().await;
    }
    let end_ms = world.rounds().current().unwrap().part.end_ms();
    while world.rounds().iter().count() == 1 {
        world.act(&mut actor, end_ms, false).await;
    }
    let (rounds, home) = (world.rounds(), &world.home);
    let path = rounds.path(rounds.current_id().unwrap()).unwrap();
    (following.advance(home, &path, &KnownRoots::new()).await).unwrap();
    let (site, left) = (&world.site, rounds.left_groups());
    assert!(left.iter().any(|(_, pick)| pick.is_some()));
    for (group, pick) in left {
        let copied = copy_kept(site, &following.subject, home.id, (&group, pick));
        copied.await.unwrap();
        let notes = Vec::from_iter(Announcement::of(
            &site.client.catalogue().borrow().jobs()["job"],
        ));
        let Some(Announcement::Spare(spare)) = notes.last() else {
            panic!("no spare is saved");
        };
        let roots = [&group, &spare.spec].map(|it| site.client.root(it));
        let roots = futures_util::future::try_join_all(roots).await.unwrap();
        assert_eq!(
            (&roots[0].circuit, &roots[0].frame),
            (&roots[1].circuit, &roots[1].frame)
        );
        let shown = site.client.read_best(&spare.spec, None).await.unwrap().rank;
        assert_eq!((spare.of, shown), (group.id, pick));
    }
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_better_selection_does_not_hide_a_lost_pick_from_status() {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let mut world = searched(&host, folder.path()).await;
    announce_from_a_lost_pick(&mut world).await;
    let (client, sampled) = (&world.site.client, host.status());
    let statuses = |group: &GroupSpec| Vec::from_iter(sampled.group(group.id).copied());
    let rounds = provable_rounds(client, statuses).await;
    host.shut_down();
    let counted = rounds[&world.home.id].iter().count();
    assert_eq!(counted, 1, "status counts a round that has no proof");
}
