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
