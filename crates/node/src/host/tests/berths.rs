//! Room that is claimed before its group is known.

use regraft_runtime::task::spawn;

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
async fn a_berth_refuses_no_other_group_for_good() {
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
    // Its founder may have been killed.
    assert!(!claim(2).await.unwrap_err().is_permanent());
    host.note_gates(GroupId([1; 16]), Some(gates));
    assert!(claim(2).await.unwrap_err().is_permanent());
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_waits_for_a_dead_ones_claim_and_keeps_no_room_meanwhile() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster_of(3, dir.path());
    let start = |it: &Member| Host::start(&cluster, &it.name, &dir.path().join(it.name.as_str()));
    let hosts = Vec::from_iter(cluster.members().iter().map(|it| start(it).unwrap()));
    until(|| hosts.iter().all(|it| it.status().is_ready())).await;
    let [dead, waiting, other] = [1, 2, 3].map(|id| GroupId([id; 16]));
    let bytes = room::plain_replica_bytes(large_gates(&hosts[0]));
    hosts[0].claim(dead, bytes).await.unwrap();

    let client = hosts[1].client().with_patience(Duration::from_secs(600));
    let founding = spawn(async move { client.found_with("job", "a", waiting, bytes, None).await });
    sleep(Duration::from_secs(1)).await;
    until(|| hosts[2].0.room.claim(other, bytes)).await;
    assert!(!founding.is_finished(), "the refusal is final");

    hosts[0].claim(dead, 0).await.unwrap();
    hosts[2].claim(other, 0).await.unwrap();
    founding.await.unwrap().unwrap();
    hosts.iter().for_each(Host::shut_down);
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

#[tokio::test(flavor = "multi_thread")]
async fn claims_end_with_their_clients_connection_and_not_with_anothers() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let (gates, cluster) = (large_gates(&host), host.client().cluster().unwrap());
    let bytes = room::plain_replica_bytes(gates);
    let killed = tokio::runtime::Runtime::new().unwrap();
    let founding = killed.spawn({
        let cluster = cluster.clone();
        async move {
            let (client, id) = (Client::connect(&cluster).unwrap(), GroupId([1; 16]));
            client
                .found_with("killed", "a", id, bytes, None)
                .await
                .unwrap();
            client
        }
    });
    let _sends_no_input = founding.await.unwrap();
    let other = Client::connect(&cluster).unwrap();
    let _third = other.reserve(gates / 3).await.unwrap();
    assert!(other.reserve(gates).await.is_err());

    killed.shutdown_background();
    let client = host.client().with_patience(Duration::from_secs(5));
    let founded = client.found_with("job", "a", GroupId([2; 16]), bytes, None);
    founded.await.expect("a short job gets the room");
    assert!(client.reserve(gates / 3).await.is_err());
    host.shut_down();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "its room is given away")]
async fn known_issue_a_live_client_loses_its_claim_with_a_reset_connection() {
    use crate::{client::Connections, cluster::Role, network::Network};
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let bytes = room::plain_replica_bytes(large_gates(&host));
    let network = Network::new(&host.client().cluster().unwrap(), Role::Client).unwrap();
    let client = Client::new(Connections::new(Some(network.clone())), None);
    let found = |id| client.found_with("job", "a", GroupId([id; 16]), bytes, None);
    found(1).await.unwrap();
    let beside = client.reserve(large_gates(&host)).await;
    assert!(beside.is_err(), "there is room for two");
    network.link(host.name()).redial();
    let second = found(2).await;
    host.shut_down();
    assert!(second.is_err(), "its room is given away");
}

#[tokio::test(flavor = "multi_thread")]
async fn room_that_is_owed_is_refused_only_if_the_memory_is_not_there() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let (gates, client) = (large_gates(&host), host.client());
    host.0.room.pretend(false);
    assert!(client.reserve_owed(2 * gates).await.is_err());
    let _other = client.reserve(gates).await.unwrap();
    assert!(client.reserve(gates).await.is_err());
    let _owed = client.reserve_owed(gates).await.unwrap();
    host.0.room.pretend(true);
    assert!(client.reserve_owed(0).await.is_err());
    host.shut_down();
}
