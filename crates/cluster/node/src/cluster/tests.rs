use std::os::unix::fs::PermissionsExt;

use super::*;

fn members(count: usize) -> Vec<Member> {
    parse_hosts(&(0..count).map(|i| format!("m{i}\n")).collect::<String>()).unwrap()
}

#[test]
fn adding_nodes_keeps_the_keys_and_the_id() {
    let dir = tempfile::tempdir().unwrap();
    let key_file = dir.path().join("keys/node.pem");
    let small = Cluster::init(dir.path(), members(6)).unwrap();
    let key = std::fs::read(&key_file).unwrap();
    Cluster::init(dir.path(), members(60)).unwrap();

    let large = Cluster::load(small.path()).unwrap();
    assert_eq!(large.members().len(), 60);
    assert_eq!(large.id(), small.id());
    assert_eq!(std::fs::read(&key_file).unwrap(), key);
    assert_eq!(
        key_file.metadata().unwrap().permissions().mode() & 0o777,
        0o600
    );
}

#[test]
fn a_newcomer_is_a_machine_of_its_own_only_where_the_listed_nodes_of_its_host_are() {
    for (hosts, address, machine) in [
        (
            "127.0.0.1:1 machine=a\n127.0.0.1:2 machine=b",
            "localhost:3",
            "new",
        ),
        ("127.0.0.1:1\n127.0.0.1:2", "127.0.0.1:3", "localhost"),
        ("127.0.0.2:1\n127.0.0.3:1", "127.0.0.2:3", "127.0.0.2"),
        ("x machine=box\ny", "x:3", "box"),
        ("x machine=box\ny", "[2001:db8::1]:3", "2001:db8::1"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::plan(dir.path(), parse_hosts(hosts).unwrap(), true).unwrap();
        let newcomer = cluster.newcomer("new".parse().unwrap(), address.parse().unwrap());
        assert_eq!(
            (newcomer.machine(), newcomer.address().to_string()),
            (machine.into(), address.into())
        );
    }
}

#[test]
fn spellings_of_one_address_are_one_machine() {
    let text = "localhost:1\n127.0.0.1:2\n[::1]:3 name=c\nBox\nbox.:4\nother machine=box\nlast";
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::init(dir.path(), parse_hosts(text).unwrap()).unwrap();
    assert_eq!(storing_machines(cluster.members()), 3);
}

#[test]
fn a_file_of_version_1_opens_and_its_shared_hosts_count_once() {
    let dir = tempfile::tempdir().unwrap();
    let node = |name, host, port| format!("[[node]]\nname='{name}'\nhost='{host}'\nport={port}\n");
    let head = "version=1\nid='0'\ncatalogue=['a','b','c']\n".to_owned();
    let text = head + &node("a", "x", 1) + &node("b", "x", 2) + &node("c", "y", 1);
    std::fs::write(Cluster::file_in(dir.path()), text).unwrap();
    let cluster = Cluster::load(&Cluster::file_in(dir.path())).unwrap();
    assert_eq!(storing_machines(cluster.members()), 2);
    let rewritten = Cluster::init(dir.path(), members(5)).unwrap();
    assert_eq!(
        Cluster::load(rewritten.path())
            .unwrap()
            .catalogue_replicas()
            .len(),
        3
    );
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
fn a_file_of_any_version_opens_and_allows_few_hosts_only_if_it_says_so() {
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
    for version in 1..=3 {
        for (seats, hosts) in [(1, "x"), (2, "xy"), (5, "xxxxx"), (3, "xyx"), (2, "vwxyz")] {
            assert!(!allows(version, seats, hosts), "{version}, {hosts}");
        }
    }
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
