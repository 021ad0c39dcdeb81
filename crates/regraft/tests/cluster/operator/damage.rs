//! Logs and libraries whose bytes change under a running node.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

use super::{expect_success, wait};
use crate::harness::{Cluster, Group, eventually, succeed};

const BLOCK: usize = 4096;
/// Names the image to a test that runs with it mounted.
const IMAGE: &str = "REGRAFT_TEST_IMAGE";

fn write_at(file: &Path, offset: usize, bytes: &[u8]) {
    let file = fs::File::options().write(true).open(file).unwrap();
    file.write_all_at(bytes, offset as u64).unwrap();
}

/// A log without the zeros that pad it.
fn contents(log: &Path) -> Vec<u8> {
    let mut bytes = fs::read(log).unwrap();
    bytes.truncate(bytes.iter().rposition(|&it| it != 0).unwrap() + 1);
    bytes
}

/// That of control's two files in the `data` folder which holds its log.
fn control_log(data: &Path) -> PathBuf {
    let files = ["log-a", "log-b"].map(|name| data.join("control").join(name));
    let size = |file: &PathBuf| fs::metadata(file).unwrap().len();
    files.into_iter().max_by_key(size).unwrap()
}

/// A group with `pairs` pairs to cancel, whose input takes a frame of over 100 kB.
fn large_group(cluster: &Cluster, pairs: usize) -> Group<'_> {
    let layer = |at: u64| format!("rz(0.{}) q[1]; cx q[0],q[1];\n", at.pow(3) % 999_999_937);
    let layers = String::from_iter((1..30_000).map(layer));
    let group = cluster.create(&("cx q[0],q[1];\n".repeat(2 * pairs) + &layers));
    eventually("every replica has the input", || {
        let size = |node: &&str| fs::metadata(group.folder(node).join("log")).map(|it| it.len());
        (group.replicas().iter()).all(|node| size(node).is_ok_and(|bytes| bytes > 100_000))
    });
    group
}

/// Runs the calling test again in a mount namespace of its own, where `IMAGE.mount` is the file system
/// in an image. Only there does it return the image.
fn mounted_image() -> Option<PathBuf> {
    if let Some(image) = std::env::var_os(IMAGE) {
        return Some(image.into());
    }
    let script = format!(
        r#"mkdir "${IMAGE}.mount"
        mkfs.ext4 -q -b {BLOCK} "${IMAGE}" 32M
        mount -o loop "${IMAGE}" "${IMAGE}.mount"
        exec "$0" --exact "$1""#
    );
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-ec", &script]);
    command.arg(std::env::current_exe().unwrap());
    command.arg(std::thread::current().name().unwrap());
    let output = command
        .env(IMAGE, dir.path().join("image"))
        .output()
        .unwrap();
    let has_passed = String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed");
    assert!(has_passed, "on a loop device, which needs root: {output:?}");
    None
}

/// Pipes that hold the pages of `file` in the cache. The system may otherwise drop one at any time, and
/// its rot is then not mended in place, but copied from a peer to another place.
#[cfg(target_os = "linux")]
fn keep_cached(file: &Path) -> Vec<std::io::PipeReader> {
    let file = fs::File::open(file).unwrap();
    let next_pages = || {
        let (pipe, inlet) = std::io::pipe().unwrap();
        let bytes = nix::sys::sendfile::sendfile(inlet, &file, None, 8 * BLOCK).unwrap();
        (bytes > 0).then_some(pipe)
    };
    std::iter::from_fn(next_pages).collect()
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it needs a loop device")]
fn rot_beneath_the_page_cache_is_mended_in_every_block_of_a_log_and_a_library() {
    let Some(image) = mounted_image() else {
        return;
    };
    let (cluster, data) = (Cluster::unstarted(), image.with_extension("mount"));
    fs::create_dir(cluster.path("node0")).unwrap();
    std::os::unix::fs::symlink(&data, cluster.path("node0/data")).unwrap();
    cluster.up(3);
    let group = large_group(&cluster, 1);
    let saved = group.save(&group.cancellations(0..1));
    group.best();

    let libraries = fs::read_dir(data.join("libraries")).unwrap();
    let mut files = Vec::from_iter(libraries.map(|entry| entry.unwrap().path()));
    assert!(!files.is_empty());
    files.push(group.folder("node0").join("log"));
    files.push(control_log(&data));
    #[cfg(target_os = "linux")]
    let _cached = Vec::from_iter(files.iter().map(|file| keep_cached(file)));
    let files = Vec::from_iter(files.iter().map(|file| contents(file)));
    succeed(Command::new("sync").arg("-f").arg(&data));
    let device = fs::read(&image).unwrap();
    let mut rotten = Vec::new();
    for block in files.iter().flat_map(|file| file.chunks(BLOCK)) {
        let places = (0..device.len()).step_by(BLOCK);
        let places = Vec::from_iter(places.filter(|&at| device[at..].starts_with(block)));
        // A last block of a few bytes cannot be told from others.
        assert!(places.len() == 1 || block.len() < 16);
        if let [place] = places[..] {
            rotten.push(place + block.len() - 1);
        }
    }
    (rotten.iter()).for_each(|&at| write_at(&image, at, &[device[at] ^ 0x5a]));

    let image = fs::File::open(image).unwrap();
    eventually("the device is mended", || {
        rotten.iter().all(|&at| {
            let mut byte = [0];
            image.read_exact_at(&mut byte, at as u64).unwrap();
            byte == [device[at]]
        })
    });
    group.expect_contents(&["node0"], &saved);
}

#[test]
fn a_log_that_is_overwritten_in_place_is_made_good_before_its_node_is_ready_or_saves() {
    let cluster = Cluster::new(3);
    for saves in [false, true] {
        let group = cluster.create_pairs(2);
        let log = group.folder("node0").join("log");
        let mut old = contents(&log);
        let mut saved = group.save(&group.cancellations(0..1));
        group.best();
        old.resize(fs::metadata(&log).unwrap().len() as usize, 0);
        write_at(&log, 0, &old);
        match saves {
            true => saved.extend(group.save(&group.cancellations(1..2))),
            false => expect_success(wait(&cluster, "1m")),
        }

        cluster.kill("node0");
        cluster.destroy("node1");
        cluster.destroy("node2");
        cluster.up(3);
        group.expect_contents(&group.replicas(), &saved);
    }
}

#[test]
fn the_last_three_replicas_go_on_saving_after_a_bit_flips_in_a_large_frame() {
    let cluster = Cluster::new(5);
    let group = large_group(&cluster, 1);
    expect_success(wait(&cluster, "1m"));
    cluster.kill("node3");
    cluster.kill("node4");
    let (log, place) = (group.folder("node0").join("log"), 50_000);
    let byte = contents(&log)[place];
    write_at(&log, place, &[byte ^ 4]);
    eventually("the bit is corrected", || {
        cluster.status();
        contents(&log)[place] == byte
    });
    group.save(&group.cancellations(0..1));
}

#[test]
fn a_group_goes_on_though_its_last_entry_is_damaged_on_every_replica() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(2);
    let mut saved = group.save(&group.cancellations(0..1));
    // The last entry is the selection.
    eventually("it is chosen", || group.best()["selection"].is_string());
    let nodes = group.replicas();
    nodes.iter().for_each(|node| cluster.signal(node, SIGSTOP));
    for log in nodes.iter().map(|node| group.folder(node).join("log")) {
        write_at(&log, contents(&log).len() - 12, b"spoilt");
    }
    nodes.iter().for_each(|node| cluster.signal(node, SIGCONT));
    eventually("every node has noticed", || {
        wait(&cluster, "0s");
        let said = |node| fs::read_to_string(cluster.path(node).join("log")).unwrap();
        nodes.iter().all(|node| said(node).contains("has stopped"))
    });
    expect_success(wait(&cluster, "1m"));
    saved.extend(group.save(&group.cancellations(1..2)));
    group.expect_contents(&nodes, &saved);
}

#[test]
fn a_voter_is_ready_only_once_its_replaced_log_is_written_anew() {
    let cluster = Cluster::new(3);
    let nodes = ["node0", "node1", "node2"];
    let folder = |node: &str| cluster.path(node).join("data/control");
    let job = cluster.create_pairs(1).field("job").to_owned();
    let files = |node| ["log-a", "log-b"].map(|name| folder(node).join(name));
    let old = nodes.map(|node| files(node).map(|it| fs::read(it).unwrap()));
    succeed(&mut cluster.command(&["cluster", "delete", &job]));
    for (place, node) in nodes.into_iter().enumerate() {
        expect_success(wait(&cluster, "1m"));
        cluster.signal(node, SIGSTOP);
        for (file, old) in files(node).iter().zip(&old[place]) {
            // In place, or as another file.
            if place > 0 {
                fs::remove_file(file).unwrap();
            }
            fs::write(file, old).unwrap();
        }
        cluster.signal(node, SIGCONT);
        expect_success(wait(&cluster, "1m"));
        assert!(files(node).map(|it| fs::read(it).unwrap()) != old[place]);
    }
    cluster.kill_all(&nodes);
    cluster.up(3);
    assert!(!super::jobs(&cluster).contains(&job));
}

#[test]
fn control_outlives_a_blackout_though_every_voters_log_was_damaged_or_overwritten_before() {
    let cluster = Cluster::new(3);
    let nodes = ["node0", "node1", "node2"];
    let logs = nodes.map(|node| control_log(&cluster.path(node).join("data")));
    let old = logs.each_ref().map(|log| contents(log));
    let first = cluster.create_pairs(1);
    for (log, mut old) in logs.iter().zip(old) {
        old.resize(fs::metadata(log).unwrap().len() as usize, 0);
        write_at(log, 0, &old);
    }
    let second = cluster.create_pairs(2);
    cluster.kill_all(&nodes);
    cluster.up(3);

    let logs = nodes.map(|node| control_log(&cluster.path(node).join("data")));
    expect_success(wait(&cluster, "1m"));
    logs.iter().for_each(|log| write_at(log, 100, b"spoilt"));
    eventually("each is written anew", || {
        let is_spoilt = |log| fs::read(log).unwrap().get(100..106) == Some(b"spoilt");
        !logs.iter().any(is_spoilt)
    });
    cluster.kill_all(&nodes);
    cluster.up(3);
    let mut listed = super::jobs(&cluster);
    listed.retain(|job| [&first, &second].iter().any(|it| it.field("job") == job));
    assert_eq!(listed.len(), 2);
}
