//! A node knows the state of its files, and follows the cluster file.

use regraft_runtime::task::block_in_place;
use regraft_runtime::time::Instant;

use super::*;
use crate::Client;

pub(super) fn is_ready(host: &Host, group: GroupId) -> bool {
    host.status().group(group).is_some_and(|group| group.ready)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_log_is_removed_cut_or_replaced_is_not_ready() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let harms: [fn(&Path); 3] = [
        |log| fs::remove_file(log).unwrap(),
        |log| fs::write(log, "").unwrap(),
        |log| {
            fs::copy(log, log.with_extension("new")).unwrap();
            fs::rename(log.with_extension("new"), log).unwrap();
        },
    ];
    for (salt, (harm, is_whole)) in (0..).zip(harms.into_iter().zip([false, false, true])) {
        let id = fill(&host, salt).await.id;
        let group = host.group(id).unwrap();
        until(|| group.is_dormant()).await;
        let log = dir.path().join(format!("data/groups/{id}/log"));
        let (before, copy) = (digest(&host, id).await, dir.path().join("copy"));
        fs::copy(&log, &copy).unwrap();
        harm(&log);
        // A replica is opened again only after its handle has said so.
        until(|| !group.inspect().ready).await;
        if !is_whole {
            let is_named = |cause: &String| cause.contains("no peer has them");
            until(|| host.status().stopped.get(&id).is_some_and(is_named)).await;
            fs::rename(&copy, &log).unwrap();
        }
        until(|| is_ready(&host, id) && !Arc::ptr_eq(&host.group(id).unwrap().0, &group.0)).await;
        assert_eq!(digest(&host, id).await, before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_status_finds_the_libraries_back_on_disk() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let id = fill(&host, 0).await.id;
    let (folder, away) = (dir.path().join("data/libraries"), dir.path().join("away"));
    // A file in the folder's place keeps the scrub from being first.
    while fs::write(&folder, "").is_err() {
        let _ = fs::remove_dir_all(&away);
        fs::rename(&folder, &away).unwrap();
    }
    until(|| {
        host.status()
            .stopped
            .get(&id)
            .is_some_and(|why| why.contains("library"))
    })
    .await;
    fs::remove_file(&folder).unwrap();
    until(|| is_ready(&host, id) && fs::read_dir(&folder).is_ok_and(|files| files.count() == 1))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_file_that_could_not_be_read_is_read_again() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let (path, client) = (Cluster::file_in(dir.path()), host.client());
    let text = fs::read_to_string(&path).unwrap();
    let mut file = fs::File::create(&path).unwrap();
    let written = file.metadata().unwrap().modified().unwrap();
    assert_eq!(client.cluster().unwrap().members().len(), 1);
    let added = text + "[[node]]\nname = 'added'\nhost = '127.0.0.1'\nport = 1\n";
    std::io::Write::write_all(&mut file, added.as_bytes()).unwrap();
    file.set_modified(written).unwrap();
    until(|| client.cluster().unwrap().members().len() == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_library_is_reported_until_a_client_sends_it() {
    let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let host = start(dir.path());
    let spec = fill(&host, 0).await;
    let host = restart(&host, [dir.path(), copy.path()], &["data/libraries"]);
    let is_named = |cause: &String| cause.contains("library is missing");
    until(|| host.status().stopped.get(&spec.id).is_some_and(is_named)).await;
    let input = load().pack([0; 16]).1.remove(0);
    host.client().save(&spec, input).await.unwrap();
    assert_eq!(digest(&host, spec.id).await.diffs, 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_status_writes_an_overwritten_library_anew() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    fill(&host, 0).await;
    let mut files = regraft_runtime::fs::read_dir(&dir.path().join("data/libraries")).unwrap();
    let (path, libraries) = (files.remove(0).path(), host.libraries().clone());
    // No scrub is to come first.
    host.shut_down();
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, vec![0; bytes.len()]).unwrap();
    libraries.restore().unwrap();
    assert!(fs::read(&path).unwrap() == bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_is_away_while_its_disk_stalls() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let id = fill(&host, 0).await.id;
    let (handle, runtime) = (host.group(id).unwrap(), tokio::runtime::Handle::current());
    let read = || host.carry_out(Call::Store(id, Request::Best));
    let look = || (handle.inspect(), host.status(), runtime.block_on(read()));
    let began = Instant::now() - stall::STALL;
    let stalled = || handle.with(|_| Ok(handle.stopwatch().time_from(began, look)));
    let (roll_call, status, best) = block_in_place(stalled).unwrap();
    assert!(!roll_call.ready && best.is_err());
    assert!(!status.is_ready() && status.stopped[&id].contains("stalled"));
    assert!(is_ready(&host, id) && read().await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn more_reads_at_once_than_a_connection_takes_are_all_answered() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let spec = fill(&host, 0).await;
    let cluster = Cluster::load(&dir.path().join("cluster.toml")).unwrap();
    let client = Client::connect(&cluster).unwrap();
    let (handle, runtime) = (
        host.group(spec.id).unwrap(),
        tokio::runtime::Handle::current(),
    );
    let reads = Vec::from_iter((0..2_000).map(|_| client.notes(&spec)));
    let mut reads = std::pin::pin!(futures_util::future::join_all(reads));
    let mut pile_up = || runtime.block_on(timeout(Duration::from_millis(300), &mut reads));
    let early = block_in_place(|| handle.with(|_| Ok(pile_up())));
    assert!(early.unwrap().is_err());
    assert_eq!(reads.await.into_iter().flatten().count(), 2_000);
}

/// Reading a pipe in the place of a file blocks, as reading a disk that has stalled does.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_stalls_outside_a_sync_is_noticed() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let id = fill(&host, 0).await.id;
    let file = |name| dir.path().join(format!("data/groups/{id}/{name}"));
    fs::remove_file(file("seats")).unwrap();
    nix::unistd::mkfifo(&file("seats"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    let stop = || Err::<(), _>(std::io::Error::from(std::io::ErrorKind::InvalidData).into());
    assert!(host.group(id).unwrap().with(|_| stop()).is_err());
    let is_named = |cause: &String| cause.contains("stalled");
    until(|| host.status().stopped.get(&id).is_some_and(is_named)).await;

    let writer = fs::File::options().write(true).open(file("seats"));
    fs::remove_file(file("seats")).unwrap();
    drop(writer);
    until(|| is_ready(&host, id)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pass_of_the_scrub_that_was_held_up_does_not_put_off_the_next() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let id = fill(&host, 0).await.id;
    // Ten times this is longer than the test waits.
    let stall = |_: &mut _| {
        std::thread::sleep(Duration::from_secs(4));
        Ok(())
    };
    block_in_place(|| host.group(id).unwrap().with(stall)).unwrap();
    let mut files = fs::read_dir(dir.path().join("data/libraries")).unwrap();
    let library = files.next().unwrap().unwrap().path();
    fs::remove_file(&library).unwrap();
    until(|| library.exists()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shutdown_returns_only_once_the_replicas_have_closed() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let group = host.group(fill(&host, 0).await.id).unwrap();
    let (status, (has_begun, begun)) = (group.watch(), tokio::sync::oneshot::channel());
    let slow_read = |_: &mut _| {
        has_begun.send(()).unwrap();
        std::thread::sleep(Duration::from_millis(500));
        Ok(())
    };
    host.pool().run(move || _ = group.with(slow_read));
    begun.await.unwrap();
    host.shut_down();
    assert!(status.has_changed().is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_of_files_that_has_stopped_since_its_founding_still_serves_them() {
    let dir = tempfile::tempdir().unwrap();
    let (host, bytes) = (start(dir.path()), b"a result".to_vec());
    let spec = found(&host.client(), GroupId([1; 16]), Purpose::Files).await;
    let record = regraft_store::Record::Blob(bytes.clone());
    host.client().save(&spec, record.into()).await.unwrap();
    // No replica is opened without the reserve.
    let reserve = dir.path().join("data/reserve");
    fs::remove_file(&reserve).unwrap();
    fs::create_dir(&reserve).unwrap();
    let group = host.group(spec.id).unwrap();
    group.fail(crate::host::data::no_room().into());
    until(|| host.status().stopped.contains_key(&spec.id)).await;
    let id = regraft_store::BlobId::of(&bytes);
    assert_eq!(host.client().blobs(&spec, &[id]).await.unwrap(), bytes);
}
