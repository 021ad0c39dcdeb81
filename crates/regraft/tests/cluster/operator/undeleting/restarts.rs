//! Restarts and restores between one deletion of a job and the next step.

use regraft_node::Client;
use tokio::runtime::Runtime;

use super::*;

fn set_aside(cluster: &Cluster, group: &Group) {
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    eventually("it is set aside", || {
        FIVE.iter().all(|it| !group.folder(it).exists())
    });
}

#[test]
fn a_restart_leaves_a_group_aside_whose_tombstone_is_pages_after_its_listing() {
    let cluster = Cluster::new(NODES.len());
    let group = cluster.create_pairs(2);
    Runtime::new().unwrap().block_on(async {
        let client =
            Client::connect(&regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap())
                .unwrap();
        for page in 0..8 {
            let bytes = vec![0x70 + page; 900_000].into();
            client.announce(group.field("job"), bytes).await.unwrap();
        }
    });
    expect_success(wait(&cluster, "2m"));
    delete(&cluster, group.field("job"));
    expect_success(wait(&cluster, "2m"));
    expect_success(cluster.down());
    let times_set_aside = || {
        let folders = entries(&cluster, "deleted")
            .into_iter()
            .filter(|it| it.is_dir());
        Vec::from_iter(folders.map(|it| it.metadata().unwrap().modified().unwrap()))
    };
    let before = times_set_aside();
    assert_eq!(before.len(), NODES.len());

    cluster.up(NODES.len());
    expect_success(wait(&cluster, "2m"));
    assert_eq!(times_set_aside(), before);
}

#[test]
fn a_job_that_came_back_stale_is_stale_after_another_deletion_too() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    expect_success(wait(&cluster, "2m"));
    cluster.kill_all(&FIVE[3..]);
    group.save(&group.cancellations(0..2));
    delete_and_purge(&cluster, &group, &NODES);
    ask_back(5, &cluster, group.field("job"));
    let running = FIVE.map(|node| cluster.run(node));
    eventually("it is back", || {
        FIVE.iter().all(|it| group.folder(it).exists())
    });
    assert!(reads_as_stale(&group));

    set_aside(&cluster, &group);
    drop(running);
    expect_back_as_stale(&cluster, &group);
}

#[test]
#[should_panic(expected = "fresh without its diffs")]
fn known_issue_copies_from_an_earlier_deletion_bring_a_job_back_older_and_fresh() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    expect_success(wait(&cluster, "2m"));
    set_aside(&cluster, &group);
    back_up(&cluster);
    undelete_on(5, &cluster, group.field("job"));
    group.save(&group.cancellations(0..2));
    set_aside(&cluster, &group);
    for node in FIVE {
        restore(&cluster, node);
        cluster.up(5);
        expect_success(wait(&cluster, "2m"));
    }
    ask_back(5, &cluster, group.field("job"));
    let _running = FIVE.map(|node| cluster.run(node));
    assert!(
        !wait(&cluster, "1m").status.success(),
        "fresh without its diffs"
    );
}
