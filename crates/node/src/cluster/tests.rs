use std::os::unix::fs::PermissionsExt;

use super::*;

fn members(count: usize) -> Vec<Member> {
    parse_hosts(&(0..count).map(|i| format!("m{i}\n")).collect::<String>()).unwrap()
}

#[test]
fn adding_nodes_keeps_the_keys_and_the_catalogue() {
    let dir = tempfile::tempdir().unwrap();
    let key_file = dir.path().join("keys/node.pem");
    let small = Cluster::init(dir.path(), members(6)).unwrap();
    let key = std::fs::read(&key_file).unwrap();
    Cluster::init(dir.path(), members(60)).unwrap();

    let large = Cluster::load(small.path()).unwrap();
    assert_eq!(large.members().len(), 60);
    assert_eq!(large.catalogue_replicas(), small.catalogue_replicas());
    assert_eq!(std::fs::read(&key_file).unwrap(), key);
    assert_eq!(
        key_file.metadata().unwrap().permissions().mode() & 0o777,
        0o600
    );
}

#[test]
fn a_holder_of_the_catalogue_cannot_be_dropped() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::init(dir.path(), members(5)).unwrap();
    let error = Cluster::init(dir.path(), members(4)).unwrap_err();
    assert!(
        error.to_string().contains("m4 holds the catalogue"),
        "{error}"
    );
    assert_eq!(Cluster::load(cluster.path()).unwrap().members().len(), 5);
}

#[test]
fn spellings_of_one_address_are_one_machine() {
    let text = "localhost:1\n127.0.0.1:2\n[::1]:3 name=c\nBox\nbox.:4\nother machine=box\nlast";
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::init(dir.path(), parse_hosts(text).unwrap()).unwrap();
    assert_eq!(storing_machines(cluster.members()), 3);
    assert_eq!(cluster.catalogue_replicas().len(), 3);
}

#[test]
fn a_file_of_version_1_opens_and_its_shared_hosts_count_once() {
    let dir = tempfile::tempdir().unwrap();
    let node = |name, host, port| format!("[[node]]\nname='{name}'\nhost='{host}'\nport={port}\n");
    let head = "version=1\nid='0'\ncatalogue=['a','b','c']\n".to_owned();
    let text = head + &node("a", "x", 1) + &node("b", "x", 2) + &node("c", "y", 1);
    std::fs::write(Cluster::file_in(dir.path()), text).unwrap();
    let cluster = Cluster::load(&Cluster::file_in(dir.path())).unwrap();
    let machines = cluster.machines_of(cluster.catalogue_replicas());
    assert_eq!(machines, Machines::named(b"xxy"));
}

#[test]
fn only_nodes_reached_from_outside_listen_beyond_loopback() {
    let members = parse_hosts("127.0.0.1:7000\nlocalhost\n192.0.2.1").unwrap();
    let ips: Vec<_> = members
        .iter()
        .map(|m| m.listen_address().ip().is_loopback())
        .collect();
    assert_eq!(ips, [true, true, false]);
}

#[test]
fn added_machines_widen_a_small_catalogue_and_move_no_seat() {
    for first in 1..=5 {
        let dir = tempfile::tempdir().unwrap();
        let small = Cluster::init(dir.path(), members(first)).unwrap();
        let large = Cluster::init(dir.path(), members(8)).unwrap();
        let seats = large.catalogue_replicas();
        assert!(seats.starts_with(small.catalogue_replicas()));
        assert_eq!((seats.len(), large.machines_of(seats).count()), (5, 5));
    }
}

#[test]
fn the_leave_to_save_on_few_hosts_is_recorded_and_kept() {
    let allows = |dir: &Path, machines, flag| {
        let planned = Cluster::plan(dir, members(machines), flag).unwrap();
        planned.write().unwrap();
        Cluster::load(planned.path()).unwrap().allows_few_hosts()
    };
    let dir = tempfile::tempdir().unwrap();
    assert!(!allows(dir.path(), 3, false));
    assert!(allows(dir.path(), 3, true));
    assert!(allows(dir.path(), 6, false));
}

#[test]
fn an_old_file_allows_few_hosts_only_if_it_must_have_been_made_so() {
    let allows = |version, seats: usize, hosts: &str| {
        let names = Vec::from_iter((0..seats).map(|seat| format!("n{seat}")));
        let mut text = format!("version={version}\nid='0'\ncatalogue={names:?}\n");
        for (place, host) in hosts.chars().enumerate() {
            text += &format!("[[node]]\nname='n{place}'\nhost='{host}'\nport=1{place}\n");
        }
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(Cluster::file_in(dir.path()), text).unwrap();
        let cluster = Cluster::in_folder(dir.path()).unwrap().unwrap();
        cluster.allows_few_hosts()
    };
    assert!(allows(2, 2, "xy") && allows(2, 5, "xxxxx"));
    // Version 1 needed no flag to begin so, and `init` kept its catalogue when machines were added.
    assert!(!allows(2, 1, "xyz") && !allows(2, 2, "vwxyz"));
    assert!(!allows(2, 3, "xyx") && !allows(2, 5, "xxxyyz") && !allows(2, 3, "xyz"));
    assert!(!allows(1, 5, "xxxxx") && !allows(3, 1, "x"));
}

#[test]
fn a_host_with_only_an_ipv6_address_listens_on_ipv6() {
    let listens = |addresses: &[&str]| {
        let addresses = Vec::from_iter(addresses.iter().map(|ip| ip.parse().unwrap()));
        all_interfaces(&addresses).to_string()
    };
    assert_eq!(listens(&["2001:db8::1"]), "::");
    assert_eq!(listens(&["127.0.1.1", "2001:db8::1"]), "::");
    assert_eq!(listens(&["2001:db8::1", "192.0.2.1"]), "0.0.0.0");
    assert_eq!(listens(&[]), "0.0.0.0");
}

#[test]
fn keys_without_a_cluster_file_are_not_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let key = || std::fs::read(dir.path().join("keys/node.pem")).unwrap();
    let remove = |name| std::fs::remove_file(dir.path().join(name)).unwrap();
    Cluster::init(dir.path(), members(3)).unwrap();
    let first = key();
    remove("cluster.toml");
    Cluster::init(dir.path(), members(3)).unwrap();
    remove("cluster.toml");
    remove("keys/client.pem");
    Cluster::init(dir.path(), members(3)).unwrap_err();
    assert_eq!(key(), first);
}

#[test]
fn an_old_file_on_two_machines_allows_few_hosts_if_its_names_show_that_it_began_so() {
    let allows = |last_name: &str, setting: &str| {
        let mut text = format!("version=2\nid='0'\ncatalogue=['x-1','y-1','x-2','{last_name}']\n");
        let nodes = [("x-1", 'x', 1), ("y-1", 'y', 1), ("x-2", 'x', 2)];
        for (name, host, port) in nodes.into_iter().chain([(last_name, 'y', 2)]) {
            text += &format!("[[node]]\nname='{name}'\nhost='{host}'\nport={port}\n");
        }
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(Cluster::file_in(dir.path()), text + setting).unwrap();
        let cluster = Cluster::in_folder(dir.path()).unwrap().unwrap();
        cluster.allows_few_hosts()
    };
    assert!(allows("y-2", ""));
    assert!(!allows("z-2", "") && !allows("y-2", "machine='x'") && !allows("y-2", "store=false"));
}

#[test]
fn a_file_that_would_stay_the_same_is_not_written() {
    use std::os::unix::fs::MetadataExt;

    let dir = tempfile::tempdir().unwrap();
    let inode = |count| {
        let cluster = Cluster::init(dir.path(), members(count)).unwrap();
        cluster.path().metadata().unwrap().ino()
    };
    let first = inode(3);
    assert_eq!(inode(3), first);
    assert_ne!(inode(4), first);
}

/// Whether a file of version 2 allows few hosts. The names of its nodes are `prefix` and a number
/// from 1, and `seats` has the numbers of the catalogue's.
fn named_nodes_allow_few_hosts(prefix: char, hosts: &str, seats: &str) -> bool {
    let seats = Vec::from_iter(seats.chars().map(|number| format!("{prefix}{number}")));
    let mut text = format!("version=2\nid='0'\ncatalogue={seats:?}\n");
    for (port, host) in (1..).zip(hosts.chars()) {
        text += &format!("[[node]]\nname='{prefix}{port}'\nhost='{host}'\nport={port}\n");
    }
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(Cluster::file_in(dir.path()), text).unwrap();
    let cluster = Cluster::in_folder(dir.path()).unwrap().unwrap();
    cluster.allows_few_hosts()
}

/// The seats are those that the earlier release gives on these hosts, and then on four.
#[test]
fn an_old_file_on_two_machines_allows_few_hosts_if_its_seats_show_that_it_began_so() {
    for (prefix, on_two, on_four) in [('a', "1423", "1243"), ('c', "1324", "1234")] {
        assert!(named_nodes_allow_few_hosts(prefix, "xxyy", on_two));
        for edited in ["xxyy", "xyxy", "xyyx", "xxxy", "xyyy"] {
            assert!(!named_nodes_allow_few_hosts(prefix, edited, on_four));
        }
    }
}

/// A cluster of four machines whose addresses were edited has the very same file, and must not save.
#[test]
#[should_panic(expected = "the flag must be given again")]
fn known_issue_an_old_file_with_named_nodes_on_two_machines_forgets_its_flag() {
    let is_allowed = named_nodes_allow_few_hosts('n', "xyxy", "1432");
    assert!(is_allowed, "the flag must be given again");
}
