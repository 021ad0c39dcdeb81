use std::fs;
use std::path::Path;
use std::time::Duration;

use regraft_sim::load::{Load, Shape};
use regraft_store::{Digest, Folder, Response};
use tokio::time::{sleep, timeout};

use super::*;
use crate::{Cluster, parse_hosts};

/// Starts the only node of a new cluster, with the data in `dir`.
fn start(dir: &Path) -> Host {
    let port = std::net::TcpListener::bind("127.0.0.1:0")
        .and_then(|listener| listener.local_addr())
        .unwrap()
        .port();
    let hosts = parse_hosts(&format!("127.0.0.1:{port} name=node0")).unwrap();
    let cluster = Cluster::init(dir, hosts).unwrap();
    Host::start(&cluster, &"node0".parse().unwrap(), &dir.join("data")).unwrap()
}

async fn until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(30), wait).await.unwrap();
}

async fn digest(host: &Host, group: GroupId) -> Digest {
    match host.client().ask(host.name(), group, Request::Digest).await {
        Ok(Response::Digest(digest)) => digest,
        other => panic!("{other:?}"),
    }
}

/// The folder was written by version 0.1.0: seven cx, three diffs that cancel two each, and the
/// selection of all three.
#[tokio::test(flavor = "multi_thread")]
async fn the_first_releases_data_opens_whole() {
    let dir = tempfile::tempdir().unwrap();
    let released = Path::new(env!("CARGO_MANIFEST_DIR")).join("testdata/groups-0.1.0");
    for group in fs::read_dir(released).unwrap().map(Result::unwrap) {
        let folder = dir.path().join("data/groups").join(group.file_name());
        Folder::open(&folder).unwrap();
        for name in ["log", "listing"] {
            fs::copy(group.path().join(name), folder.join(name)).unwrap();
        }
    }
    let host = start(dir.path());
    until(|| host.status().is_ready()).await;
    let catalogue = host.client().catalogue();
    let id = catalogue.borrow().jobs()["store-d5d48fc00de6"].circuits[0]
        .spec
        .id;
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
    let load = Load::new(Shape {
        writers: 1,
        regions: 1,
        hot_regions: 1,
        ..Shape::default()
    });
    let (host, mut specs) = (start(dir.path()), Vec::new());
    for salt in 0..3 {
        let (id, mut batches) = load.pack([salt; 16]);
        let spec = host.client().found("job", "load", id).await.unwrap();
        batches.push(load.writer(0).batch(100));
        for batch in batches {
            host.client().save(&spec, batch).await.unwrap();
        }
        specs.push(spec);
    }
    let is_dormant = |host: &Host, spec: &GroupSpec| host.group(spec.id).unwrap().is_dormant();
    until(|| specs.iter().all(|spec| is_dormant(&host, spec))).await;
    let group = host.group(specs[0].id).unwrap();
    assert_eq!(group.with(|at| at.diffs(0..1_000)).unwrap().len(), 100);
    until(|| is_dormant(&host, &specs[0])).await;

    let copy = tempfile::tempdir().unwrap();
    host.shut_down();
    fs::create_dir(copy.path().join("data")).unwrap();
    let groups = [&dir, &copy].map(|dir| dir.path().join("data/groups"));
    fs::rename(&groups[0], &groups[1]).unwrap();
    let host = start(copy.path());
    until(|| host.status().is_ready()).await;
    for spec in &specs {
        let status = host.group(spec.id).unwrap().status();
        assert!(status.is_serving() && status.stats.dropped_bytes == 0);
        let receipt = host.client().save(spec, load.writer(0).batch(150)).await;
        assert_eq!(receipt.unwrap().new_diffs, 50);
    }

    until(|| specs.iter().all(|spec| is_dormant(&host, spec))).await;
    host.client().delete_job("job").await.unwrap();
    until(|| fs::read_dir(&groups[1]).unwrap().count() == 1).await;
}
