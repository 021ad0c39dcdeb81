//! Rounds that a restore has brought back without all that they were made from.

use super::*;
use crate::regions::{Recut, provable_rounds};

/// Announces a second round that is cheaper than the first, and lacks a root or else a pick.
/// Checks that all readers give the first, and tells whether they mark it stale.
async fn pass_over_a_round(lacks_root: bool) -> bool {
    let (host, folder) = (Host::in_process(), tempfile::tempdir().unwrap());
    let (mut world, Following { client, .. }, _) = begin(0, &host, folder.path()).await;
    for _ in 0..5 {
        world.search().await;
    }
    let patience = Duration::from_secs(60);
    let home = world.home.clone();
    let reader = || BestReader::new(&client, &home, patience).hasty();
    let saved = reader().read().await.cost.unwrap();
    let first = world.rounds().current().unwrap().clone();
    let outcome = |(spec, _): (&GroupSpec, _)| Some(world.outcome(spec.id, true));
    let (outcomes, site) = (Vec::from_iter(first.regions().map(outcome)), &world.site);
    let Recut {
        mut round,
        mut roots,
        ..
    } = Recut::new(
        Base::Round(first),
        outcomes,
        site.library.gate_set(),
        (1, END_MS),
    );
    // Whatever is lost has removed some gates.
    let lost = Arc::make_mut(&mut roots[0].1);
    lost.gates.retain(|gate| gate.arity() == 1);
    round.part.circuits[0].cost = site.library.gate_set().cost_of(lost);
    for (place, root) in roots {
        let entry = &mut round.part.circuits[place];
        let founded = match lacks_root && place == 0 {
            true => client.found("job", &entry.name, GroupId([7; 16])).await,
            false => site.found(&entry.name, &root, &[]).await,
        };
        entry.spec = founded.unwrap();
    }
    if !lacks_root {
        round.picks[0] = Some(Selection::adding(None, Vec::new(), Cost::ZERO).rank());
    }
    site.announce(round).await.unwrap();

    let best = reader().read().await;
    assert_eq!(best.cost, Some(saved));
    let sampled = loop {
        let status = client.status(&home.replicas[0]).await.unwrap();
        if status.groups.iter().all(|it| it.stats.unsaved_bytes == 0) {
            break status;
        }
    };
    let statuses = |group: &GroupSpec| Vec::from_iter(sampled.group(group.id).copied());
    let rounds = provable_rounds(&client.catalogue().borrow(), statuses);
    assert_eq!(rounds[&home.id].iter().count(), 1, "status counts both");
    let fetched = fetch(&client, "job", folder.path(), true).await.unwrap();
    host.shut_down();
    let fetched = &fetched.circuits[0];
    assert_eq!(
        (fetched.after.two_qubit, fetched.stale),
        (saved.two_qubit, best.freshness().is_stale())
    );
    fetched.stale
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_round_whose_root_is_lost_is_not_the_best() {
    assert!(!pass_over_a_round(true).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_round_whose_pick_is_lost_is_not_the_best() {
    assert!(!pass_over_a_round(false).await);
}

/// Replicas that have all lost their logs catch up with each other, and are then as empty as those
/// that were restored from before their group was founded.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the best went back without a mark")]
async fn known_issue_a_round_that_loses_every_log_leaves_no_mark() {
    let is_stale = pass_over_a_round(true).await;
    assert!(is_stale, "the best went back without a mark");
}
