//! What a node holds does not grow with the jobs that it has seen.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use regraft_store::{Batch, Record};

use super::upkeep::is_ready;
use super::*;
use crate::GroupStatus;

#[tokio::test(flavor = "multi_thread")]
async fn a_library_goes_with_the_last_job_that_has_it() {
    let dir = tempfile::tempdir().unwrap();
    let (host, folder) = (start(dir.path()), dir.path().join("data/libraries"));
    let kept = fill(&host, 0).await;
    let files = || fs::read_dir(&folder).unwrap().count();

    let (id, batches) = load().pack([1; 16]);
    let other = host
        .client()
        .found_unowned(("other", "load"), id, Purpose::Bare, 0)
        .await
        .unwrap();
    let records = vec![Record::Library([7; 100].into())];
    for batch in batches.into_iter().chain([Batch { records }]) {
        host.client().save(&other, batch).await.unwrap();
    }
    assert_eq!(files(), 2);
    until(|| host.group(kept.id).unwrap().is_dormant()).await;
    delete_job(&host.client(), "other").await;
    until(|| files() == 1).await;
    assert_eq!(digest(&host, kept.id).await.diffs, 100);

    delete_job(&host.client(), "job").await;
    until(|| files() == 0).await;
    // The client believes that the node has the library.
    let (id, batches) = load().pack([2; 16]);
    let spec = host
        .client()
        .found_unowned(("later", "load"), id, Purpose::Bare, 0)
        .await
        .unwrap();
    let (inputs, _) = batches.split_at(1);
    host.client()
        .save_input(&spec, inputs.into())
        .await
        .unwrap();
    assert_eq!(files(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_library_is_removed_while_a_folder_is_unread_or_away() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let open = [fill(&host, 0).await.id];
    let data = host.0.data.as_ref().unwrap();
    let [unread, libraries] = ["groups/unread", "libraries"].map(|name| data.path().join(name));
    let files = || fs::read_dir(&libraries).unwrap().count();
    let of_a_group_that_is_away = libraries.join("a".repeat(32));
    fs::write(&of_a_group_that_is_away, "").unwrap();
    fs::create_dir(&unread).unwrap();
    data.prune_libraries(|_| true, &open).unwrap();
    assert_eq!(files(), 2);
    fs::remove_dir(unread).unwrap();
    data.prune_libraries(|_| true, &open).unwrap();
    assert!(of_a_group_that_is_away.exists() && files() == 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_copy_in_turns_and_one_that_is_stuck_gives_up_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let (host, started) = (start(dir.path()), Arc::new(Mutex::new(Vec::new())));
    let began = Instant::now();
    let stuck = watch::Sender::new(GroupStatus::opening(GroupId([1; 16])));
    for _ in 0..=copying::AT_ONCE {
        let started = started.clone();
        host.start_in_turn(stuck.subscribe(), move || {
            started.lock().push(began.elapsed())
        });
    }
    until(|| started.lock().len() > copying::AT_ONCE).await;
    assert!(started.lock()[copying::AT_ONCE] >= Duration::from_secs(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_only_waits_for_its_peers_gives_up_its_turn_at_once() {
    let dir = tempfile::tempdir().unwrap();
    let (host, started) = (start(dir.path()), Arc::new(AtomicUsize::new(0)));
    let mut status = GroupStatus::opening(GroupId([1; 16]));
    (status.stats.disk_bytes, status.stats.awaits_peers) = (1 << 20, true);
    // To wait out its patience with each would take far longer than `until` does.
    let (waiting, count) = (watch::Sender::new(status), 10 * copying::AT_ONCE);
    for _ in 0..count {
        let started = started.clone();
        host.start_in_turn(waiting.subscribe(), move || {
            _ = started.fetch_add(1, SeqCst)
        });
    }
    until(|| started.load(SeqCst) == count).await;
}

/// Has `job` purged once `host` has seen it hidden. A node whose folder is a copy follows no other purge.
async fn delete_in_sight(host: &Host, job: &str) {
    // A node on a moved folder doubts what was deleted before its first orders, and no full disk may purge that.
    until(|| host.has_joined()).await;
    let (client, control) = (host.client(), host.client().control().clone());
    let (key, _) = control.job(job).await.unwrap();
    let delete = regraft_control::Command::Delete(key.into());
    control.propose(vec![delete]).await.unwrap();
    until(|| host.0.slots.lock().hidden.contains_key(&key)).await;
    crate::testing::purge_job(&client, job).await;
}

fn library_files(dir: &Path) -> usize {
    fs::read_dir(dir.join("data/libraries")).unwrap().count()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_library_goes_though_its_node_restarts_right_after_the_deletion() {
    let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (host, groups) = (start(dir.path()), dir.path().join("data/groups"));
    let id = fill(&host, 0).await.id;
    // It keeps the first start from pruning.
    fs::create_dir(groups.join("unread")).unwrap();
    delete_job(&host.client(), "job").await;
    until(|| !groups.join(id.to_string()).exists()).await;
    assert!(library_files(dir.path()) > 0);

    let _host = restart(&host, [dir.path(), copy.path()], &[]);
    fs::remove_dir(copy.path().join("data/groups/unread")).unwrap();
    until(|| library_files(copy.path()) == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_leaves_the_library_of_a_circuit_whose_log_is_away() {
    let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let host = start(dir.path());
    let away = fill(&host, 0).await.id;
    let (id, batches) = load().pack([1; 16]);
    let other = host
        .client()
        .found_unowned(("other", "load"), id, Purpose::Bare, 0)
        .await
        .unwrap();
    for batch in batches {
        host.client().save(&other, batch).await.unwrap();
    }
    host.shut_down();
    fs::remove_file(dir.path().join(format!("data/groups/{away}/log"))).unwrap();
    let blobs = fs::read_dir(dir.path().join("data/libraries")).unwrap();
    let read = |blob: fs::DirEntry| (blob.file_name(), fs::read(blob.path()).unwrap());
    let blobs = Vec::from_iter(blobs.map(Result::unwrap).map(read));
    assert!(!blobs.is_empty());

    let host = restart(&host, [dir.path(), copy.path()], &[]);
    until(|| is_ready(&host, away) && is_ready(&host, id)).await;
    delete_in_sight(&host, "other").await;
    until(|| !copy.path().join(format!("data/groups/{id}")).exists()).await;
    host.prune_libraries().unwrap();
    for (name, bytes) in blobs {
        let kept = fs::read(copy.path().join("data/libraries").join(name));
        assert!(kept.unwrap() == bytes);
    }

    delete_in_sight(&host, "job").await;
    until(|| library_files(copy.path()) == 0).await;
}
