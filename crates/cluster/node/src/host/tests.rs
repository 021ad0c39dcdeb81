use std::fs;
use std::path::Path;
use std::time::Duration;

use regraft_control::Purpose;
use regraft_store::{Digest, Folder, GroupId, Refusal, Request, Response};
use regraft_store_sim::load::{Load, Shape};
use tokio::time::{sleep, timeout};

use super::*;
use crate::protocol::Call;
use crate::testing::{delete_job, found, reserved_address};
use crate::{Cluster, Error, GroupSpec, parse_hosts};

mod apart;
mod finished;
mod growth;
mod holding;
mod identity;
mod memory;
mod resting;
mod upkeep;

/// Starts the only node of a new cluster, with the data in `dir`.
fn start(dir: &Path) -> Host {
    let hosts = parse_hosts(&format!("{} name=node0", reserved_address())).unwrap();
    let cluster = Cluster::init(dir, hosts).unwrap();
    Host::start(&cluster, &"node0".parse().unwrap(), &dir.join("data")).unwrap()
}

/// A new cluster of the nodes `n0` and so on, each on a machine of its own.
fn cluster_of(count: usize, dir: &Path) -> Cluster {
    let line = |at| format!("{} name=n{at} machine=n{at}\n", reserved_address());
    let hosts = parse_hosts(&String::from_iter((0..count).map(line))).unwrap();
    Cluster::init(dir, hosts).unwrap()
}

#[track_caller]
fn until(condition: impl Fn() -> bool) -> impl Future<Output = ()> {
    let place = std::panic::Location::caller();
    let wait = async move {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    async move {
        let outcome = timeout(Duration::from_secs(30), wait).await;
        assert!(outcome.is_ok(), "never happened: {place}");
    }
}

async fn digest(host: &Host, group: GroupId) -> Digest {
    match host.client().ask(host.name(), group, Request::Digest).await {
        Ok(Response::Digest(digest)) => digest,
        other => panic!("{other:?}"),
    }
}

/// A node that has been given the circuit's group whose log is in a folder of `testdata`.
async fn stored(name: &str, dir: &Path) -> (Host, GroupId) {
    let (host, released) = (
        start(dir),
        Path::new(env!("CARGO_MANIFEST_DIR")).join("testdata"),
    );
    let group = fs::read_dir(released.join(name))
        .unwrap()
        .flatten()
        .max_by_key(fs::DirEntry::file_name)
        .unwrap();
    let folder = dir.join("data/groups").join(group.file_name());
    Folder::open(&folder).unwrap();
    fs::copy(group.path().join("log"), folder.join("log")).unwrap();
    let id = group.file_name().to_str().unwrap().parse().unwrap();
    found(&host.client(), id, Purpose::Bare).await;
    until(|| host.group(id).is_ok_and(|it| it.status().is_serving())).await;
    (host, id)
}

/// Shuts down the node in `dir`, and starts it in `copy` without the parts that are `lost`.
fn restart(host: &Host, [dir, copy]: [&Path; 2], lost: &[&str]) -> Host {
    host.shut_down();
    fs::create_dir(copy.join("data")).unwrap();
    let data = [
        "data/owner",
        "data/member",
        "data/control",
        "data/groups",
        "data/libraries",
    ];
    for name in ["cluster.toml", "keys"]
        .iter()
        .chain(&data)
        .filter(|it| !lost.contains(it))
    {
        fs::rename(dir.join(name), copy.join(name)).unwrap();
    }
    start(copy)
}

/// A new group on `host` that holds a hundred diffs.
async fn fill(host: &Host, salt: u8) -> GroupSpec {
    let (id, mut batches) = load().pack([salt; 16]);
    let spec = found(&host.client(), id, Purpose::Bare).await;
    batches.push(load().writer(0).batch(100));
    for batch in batches {
        host.client().save(&spec, batch).await.unwrap();
    }
    spec
}

fn load() -> Arc<Load> {
    Load::new(Shape {
        writers: 1,
        regions: 1,
        hot_regions: 1,
        ..Shape::default()
    })
}

/// The folder was written by version 0.1.0: seven cx, three diffs that cancel two each, and the
/// selection of all three.
#[tokio::test(flavor = "multi_thread")]
async fn the_first_releases_data_opens_whole() {
    let dir = tempfile::tempdir().unwrap();
    let (host, id) = stored("groups-0.1.0", dir.path()).await;
    let written = Digest {
        diffs: 3,
        diff_sum: 0xedfca9c0505d0da78dcadbeab0cae612,
        selections: 1,
        selection_sum: 0x7dff7659b595fef11aa7d9857b6920bd,
    };
    assert_eq!(digest(&host, id).await, written);
    let status = host.group(id).unwrap().status();
    assert_eq!(status.cost().unwrap().two_qubit, 1);
    assert_eq!(status.stats.dropped_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_groups_let_go_of_their_threads_and_serve_again() {
    let dir = tempfile::tempdir().unwrap();
    let (host, load, mut specs) = (start(dir.path()), load(), Vec::new());
    for salt in 0..3 {
        specs.push(fill(&host, salt).await);
    }
    let is_dormant = |host: &Host, spec: &GroupSpec| host.group(spec.id).unwrap().is_dormant();
    until(|| specs.iter().all(|spec| is_dormant(&host, spec))).await;
    let group = host.group(specs[0].id).unwrap();
    assert_eq!(group.with(|at| at.diffs(0..1_000)).unwrap().len(), 100);
    until(|| is_dormant(&host, &specs[0])).await;

    let copy = tempfile::tempdir().unwrap();
    let host = restart(&host, [dir.path(), copy.path()], &[]);
    until(|| host.status().is_ready()).await;
    for spec in &specs {
        let status = host.group(spec.id).unwrap().status();
        assert!(status.is_serving() && status.stats.dropped_bytes == 0);
        let receipt = host.client().save(spec, load.writer(0).batch(150)).await;
        assert_eq!(receipt.unwrap().new_diffs, 50);
    }

    until(|| specs.iter().all(|spec| is_dormant(&host, spec))).await;
    delete_job(&host.client(), "job").await;
    until(|| {
        fs::read_dir(copy.path().join("data/groups"))
            .unwrap()
            .count()
            == 0
    })
    .await;
}

/// An earlier release acknowledged a rewrite with an angle over the limit, and could not start again.
#[tokio::test(flavor = "multi_thread")]
async fn a_log_with_a_record_that_cannot_be_read_opens() {
    let dir = tempfile::tempdir().unwrap();
    let (host, id) = stored("unreadable-record", dir.path()).await;
    let status = host.status();
    assert!(status.stopped.is_empty() && status.group(id).unwrap().stats.damaged_bytes > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_group_stops_alone_says_why_and_is_tried_again() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let (bad, good) = (fill(&host, 0).await, fill(&host, 1).await);
    let log = |spec: &GroupSpec| dir.path().join(format!("data/groups/{}/log", spec.id));
    let (own, before) = (fs::read(log(&bad)).unwrap(), digest(&host, bad.id).await);
    fs::copy(log(&good), log(&bad)).unwrap();
    fs::File::options()
        .write(true)
        .open(log(&bad))
        .unwrap()
        .set_len(100)
        .unwrap();

    let is_named = |cause: &String| cause.contains("another group");
    until(|| host.status().stopped.get(&bad.id).is_some_and(is_named)).await;
    assert_eq!(digest(&host, good.id).await.diffs, 100);
    fs::write(log(&bad), own).unwrap();
    until(|| host.group(bad.id).is_ok_and(|at| at.status().is_serving())).await;
    assert_eq!(digest(&host, bad.id).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_scrub_corrects_a_log_that_nobody_reads() {
    use std::os::unix::fs::FileExt;

    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let spec = fill(&host, 0).await;
    until(|| host.group(spec.id).unwrap().is_dormant()).await;
    let path = dir.path().join(format!("data/groups/{}/log", spec.id));
    let (intact, file) = (
        fs::read(&path).unwrap(),
        fs::File::options().write(true).open(&path),
    );
    file.unwrap().write_all_at(&[intact[45] ^ 2], 45).unwrap();
    until(|| fs::read(&path).unwrap() == intact).await;
}

#[test]
fn a_damaged_owner_file_is_written_again_and_anothers_is_respected() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::init(dir.path(), parse_hosts("ant\nbee\ncat").unwrap()).unwrap();
    let (data, owner) = (dir.path().join("data"), dir.path().join("data/owner"));
    let open = |name: &str| DataFolder::open(&data, &cluster, &name.parse().unwrap()).map(drop);
    open("ant").unwrap();
    let newer = fs::read(&owner).unwrap();
    let older = format!("node ant of cluster {}, format 1\n", cluster.id());
    for intact in [older.as_bytes(), &newer] {
        fs::write(&owner, intact).unwrap();
        assert!(open("bee").unwrap_err().to_string().contains("node ant"));
        for bit in (0..8 * intact.len()).step_by(5) {
            let mut damaged = intact.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&owner, damaged).unwrap();
            open("ant").unwrap();
        }
        assert_eq!(fs::read(&owner).unwrap(), newer);
    }
    fs::write(
        &owner,
        older.replace(cluster.id(), &"f".repeat(cluster.id().len())),
    )
    .unwrap();
    assert!(open("ant").is_err());
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn idle_groups_hold_no_file_and_no_thread() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    for salt in 0..100 {
        let id = GroupId([salt + 1; 16]);
        found(&host.client(), id, Purpose::Bare).await;
    }
    let entries = |folder| fs::read_dir(folder).unwrap().flatten().map(|at| at.path());
    let is_log = |path: &std::path::PathBuf| path.starts_with(dir.path()) && path.ends_with("log");
    let files = || entries("/proc/self/fd").flat_map(fs::read_link);
    until(|| files().filter(is_log).count() == 0).await;
    until(|| host.pool().live_threads() <= 32).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_cannot_hand_in_entries_as_a_replica() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let group = fill(&host, 1).await.id;
    let mut other = Folder::open(dir.path().join("other")).unwrap();
    let mut log = regraft_store::FormerLog::open(&mut other, group, Default::default()).unwrap();
    let client = Client::connect(&host.client().cluster().unwrap()).unwrap();
    let answer = client.ask(
        host.name(),
        group,
        log.request(0, host.libraries()).unwrap(),
    );
    assert!(matches!(answer.await, Err(Error::Protocol(_))));
    host.shut_down();
}
