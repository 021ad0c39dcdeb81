//! A node that lacks the memory for what its peers hold.

use regraft_runtime::task::spawn;
use regraft_store::Batch;

use super::*;

/// Five nodes that have joined.
pub(super) async fn five(dir: &Path) -> Vec<Host> {
    let cluster = cluster_of(5, dir);
    let start = |it: &Member| Host::start(&cluster, &it.name, &dir.join(it.name.as_str())).unwrap();
    let hosts = Vec::from_iter(cluster.members().iter().map(start));
    until(|| hosts.iter().all(|it| it.status().is_ready())).await;
    hosts
}

/// Its circuit takes some MiB.
fn large() -> Arc<Load> {
    Load::new(Shape {
        writers: 1,
        ..Shape::default()
    })
}

fn waits_for_memory(host: &Host, group: GroupId) -> bool {
    let status = host.status();
    let is_named = |cause: &String| cause.contains("lacks the memory");
    status.stopped.get(&group).is_some_and(is_named) && !status.is_ready()
}

async fn save_without(absent: &Host, hosts: &[Host], spec: &GroupSpec, batch: Batch) {
    let receipt = hosts[0].client().save(spec, batch).await.unwrap();
    assert!(
        !receipt
            .holders
            .contains(&spec.seat_of(absent.name()).unwrap())
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_copies_no_diffs_while_it_lacks_the_memory_and_says_so() {
    let dir = tempfile::tempdir().unwrap();
    let hosts = five(dir.path()).await;
    let (spec, small) = (fill(&hosts[0], 1).await, &hosts[2]);
    let held = || small.group(spec.id).map_or(0, |it| it.status().stats.held);
    until(|| held() == 100).await;

    small.0.room.pretend(true);
    save_without(small, &hosts, &spec, load().writer(0).batch(150)).await;
    until(|| waits_for_memory(small, spec.id) || held() > 100).await;
    assert_eq!(held(), 100, "it grows with what its peers take");
    // It keeps no new circuit from the cluster.
    found(&hosts[0].client(), GroupId([9; 16]), Purpose::Bare).await;

    small.0.room.pretend(false);
    until(|| held() == 150 && small.status().is_ready()).await;
    hosts.iter().for_each(Host::shut_down);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_circuit_that_does_not_fit_is_copied_or_woken_only_once_there_is_room() {
    let dir = tempfile::tempdir().unwrap();
    let (hosts, load) = (five(dir.path()).await, large());
    let (id, batches) = load.pack([1; 16]);
    let (client, small) = (hosts[0].client(), &hosts[2]);
    let spec = found(&client, id, Purpose::Bare).await;
    small.0.room.pretend(true);
    for batch in batches {
        client.save(&spec, batch).await.unwrap();
    }
    until(|| waits_for_memory(small, id)).await;
    save_without(small, &hosts, &spec, load.writer(0).batch(100)).await;

    let is_whole = || (small.group(id)).is_ok_and(|it| it.status().stats.saved == 100);
    small.0.room.pretend(false);
    until(|| is_whole() && small.status().is_ready()).await;

    until(|| small.group(id).unwrap().is_dormant()).await;
    small.0.room.pretend(true);
    assert!(client.ask(small.name(), id, Request::Root).await.is_err());
    assert!(small.group(id).unwrap().is_dormant());
    // What it has acknowledged is still on its disk.
    let others = hosts.iter().filter(|it| it.name() != small.name());
    others.for_each(Host::shut_down);
    small.0.room.pretend(false);
    until(|| (small.group(id)).is_ok_and(|it| it.status().stats.held == 100)).await;
    small.shut_down();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_passing_lack_of_memory_leaves_the_last_three_replicas_their_majority() {
    let dir = tempfile::tempdir().unwrap();
    let (hosts, load) = (five(dir.path()).await, large());
    let (id, batches) = load.pack([1; 16]);
    let (client, small) = (hosts[0].client(), &hosts[2]);
    let spec = found(&client, id, Purpose::Bare).await;
    for batch in batches {
        client.save(&spec, batch).await.unwrap();
    }
    until(|| (hosts.iter()).all(|it| it.group(id).is_ok_and(|it| it.is_dormant()))).await;
    hosts[3..].iter().for_each(Host::shut_down);
    let (first, group) = (hosts[0].group(id).unwrap(), small.group(id).unwrap());

    small.0.room.pretend(true);
    let is_busy = |error| matches!(error, Error::Refused(regraft_store::Refusal::Busy));
    assert!(group.request(Request::Root).await.is_err_and(is_busy));
    assert!(group.with(|_| Ok(())).is_err_and(is_busy));
    assert!(group.status().is_caught_up());
    // A peer's entry would wake it too.
    let note = Batch::from(regraft_store::Record::Note(vec![7]));
    let saving = spawn(async move { first.save(note).await });
    until(|| waits_for_memory(small, id)).await;

    small.0.room.pretend(false);
    until(|| group.status().is_caught_up() && group.status().stats.notes == 1).await;
    saving.abort();
    client.save(&spec, load.writer(0).batch(100)).await.unwrap();
    hosts[..3].iter().for_each(Host::shut_down);
}

#[tokio::test(flavor = "multi_thread")]
async fn search_leaves_most_memory_to_the_replicas_that_a_start_has_yet_to_copy() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster_of(3, dir.path());
    let start = |it: &Member| Host::start(&cluster, &it.name, &dir.path().join(it.name.as_str()));
    let first = start(&cluster.members()[0]).unwrap();
    first.0.room.pretend(false);
    let at_start = first.spare_bytes();
    let others = Vec::from_iter(cluster.members()[1..].iter().map(|it| start(it).unwrap()));
    until(|| first.spare_bytes() > 2 * at_start).await;
    others.iter().chain([&first]).for_each(Host::shut_down);
}
