//! Room that is claimed before its group is known.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_berth_takes_one_group_on_nodes_that_have_become_full_while_another_is_down() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster_of(6, dir.path());
    let start = |it: &Member| Host::start(&cluster, &it.name, &dir.path().join(it.name.as_str()));
    let mut hosts = Vec::from_iter(cluster.members().iter().map(|it| start(it).unwrap()));
    until(|| hosts.iter().all(|it| it.status().is_ready())).await;
    hosts.pop().unwrap().shut_down();
    let client = hosts[0].client();
    let berth = Arc::new(client.reserve(1_000).await.unwrap());

    hosts.iter().for_each(|it| it.0.room.pretend(true));
    assert!(client.reserve(1_000).await.is_err());
    let client = client.with_berth(Some(berth));
    client
        .found("job", "first", GroupId([1; 16]))
        .await
        .unwrap();
    let hasty = client.with_patience(Duration::from_secs(1));
    assert!(
        hasty
            .found("job", "second", GroupId([2; 16]))
            .await
            .is_err()
    );
}

/// The gates of a group that fits on `host` alone, and not beside another as large.
fn large_gates(host: &Host) -> u64 {
    let gate_bytes = room::plain_replica_bytes(1) - room::plain_replica_bytes(0);
    host.0.room.capacity() / 5 * 2 / gate_bytes
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the refusal is final")]
async fn known_issue_a_berth_refuses_another_group_for_good() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let (gates, client) = (large_gates(&host), host.client());
    let claim = |id| host.claim(GroupId([id; 16]), room::plain_replica_bytes(gates));
    let berth = client.reserve(gates).await.unwrap();
    let refusal = claim(1).await.unwrap_err();
    assert!(!refusal.is_permanent(), "the refusal is final");
    drop(berth);
    while claim(1).await.is_err_and(|it| !it.is_permanent()) {
        sleep(Duration::from_millis(10)).await;
    }
    claim(1).await.unwrap();
    assert!(claim(2).await.unwrap_err().is_permanent());
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_group_that_never_had_its_input_gives_back_its_claim() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let (bytes, client) = (room::plain_replica_bytes(large_gates(&host)), host.client());
    let [first, next] = [1, 2].map(|id| GroupId([id; 16]));
    client.found("job", "a", first).await.unwrap();
    host.claim(first, bytes).await.unwrap();
    assert!(host.claim(next, bytes).await.is_err());
    client.delete_job("job").await.unwrap();
    until(|| host.group(first).is_err()).await;
    host.claim(next, bytes).await.unwrap();
    host.shut_down();
}
