//! Whose a data folder is, and who may read it.

use std::os::unix::fs::PermissionsExt;

use super::*;

/// A folder for [`start`] with the groups in a folder of `testdata`.
fn stored(name: &str) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let released = Path::new(env!("CARGO_MANIFEST_DIR")).join("testdata");
    for group in fs::read_dir(released.join(name))
        .unwrap()
        .map(Result::unwrap)
    {
        let folder = dir.path().join("data/groups").join(group.file_name());
        Folder::open(&folder).unwrap();
        for name in ["log", "listing"] {
            fs::copy(group.path().join(name), folder.join(name)).unwrap();
        }
    }
    let cluster =
        Cluster::init(dir.path(), parse_hosts("127.0.0.1:1 name=node0").unwrap()).unwrap();
    let owner = format!("node node0 of cluster {}, format 1\n", cluster.id());
    fs::write(dir.path().join("data/owner"), owner).unwrap();
    dir
}

/// The cluster of a [`stored`] folder, with more nodes.
fn grown(dir: &Path) -> Cluster {
    let hosts = parse_hosts("a name=node0\nb name=node1\nc name=other").unwrap();
    Cluster::init(dir, hosts).unwrap()
}

fn open(dir: &Path, name: &str) -> std::io::Result<()> {
    DataFolder::open(&dir.join("data"), &grown(dir), &name.parse().unwrap()).map(drop)
}

fn write_old_owner(dir: &Path, name: &str) {
    let line = format!("node {name} of cluster {}, format 1\n", grown(dir).id());
    fs::write(dir.join("data/owner"), line).unwrap();
}

#[test]
fn the_logs_tell_a_flipped_bit_in_an_old_owner_file_from_another_node() {
    let dir = stored("groups-0.1.0");
    assert!(open(dir.path(), "node1").is_err());
    write_old_owner(dir.path(), "node1");
    open(dir.path(), "node0").unwrap();
}

#[test]
fn an_old_folder_is_not_taken_over_under_another_name() {
    let dir = stored("groups-0.1.0");
    let cluster = grown(dir.path());
    let text = fs::read_to_string(cluster.path()).unwrap();
    fs::write(cluster.path(), text.replace("node0", "renamed")).unwrap();
    let (cluster, name) = (
        Cluster::load(cluster.path()).unwrap(),
        "renamed".parse().unwrap(),
    );
    let refusal = DataFolder::open(&dir.path().join("data"), &cluster, &name)
        .err()
        .unwrap();
    assert!(refusal.to_string().contains("node node0"), "{refusal}");
}

#[test]
fn an_old_catalogue_is_not_adopted_without_its_owner_file() {
    let dir = stored("groups-0.1.0");
    let log = dir
        .path()
        .join(format!("data/groups/{}/log", GroupId::CATALOGUE));
    let before = fs::read(&log).unwrap();
    fs::remove_file(dir.path().join("data/owner")).unwrap();
    let refusal = open(dir.path(), "node0").unwrap_err().to_string();
    assert!(refusal.contains("another cluster's"), "{refusal}");
    assert_eq!(fs::read(&log).unwrap(), before);
    fs::write(dir.path().join("data/owner"), "").unwrap();
    open(dir.path(), "node0").unwrap();
}

#[test]
fn each_released_format_of_the_owner_file_opens_and_a_later_one_does_not() {
    for format in 2..=7 {
        let opens = format <= 6;
        let dir = stored("groups-0.1.0");
        let line = format!(
            "node node0 of cluster {}, format {format}\n",
            grown(dir.path()).id()
        );
        let owner = dir.path().join("data/owner");
        fs::write(&owner, line.repeat(2)).unwrap();
        let (cluster, name) = (grown(dir.path()), "node0".parse().unwrap());
        let folder = DataFolder::open(&dir.path().join("data"), &cluster, &name);
        assert_eq!(folder.is_ok(), opens);
        // Only a folder that awaits its import is left to its release for now.
        let is_untouched = fs::read_to_string(&owner).unwrap() == line.repeat(2);
        assert_eq!(is_untouched, format != 5);
        folder.iter().for_each(|it| _ = it.raise_format().unwrap());
        let is_current = fs::read_to_string(&owner).unwrap().ends_with("format 6\n");
        assert_eq!(is_current, opens);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn other_users_can_read_neither_new_data_and_keys_nor_old_data() {
    let is_private = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o077 == 0;
    let dir = stored("groups-0.1.0");
    for folder in ["data", "data/groups"] {
        fs::set_permissions(dir.path().join(folder), PermissionsExt::from_mode(0o755)).unwrap();
    }
    let host = start(dir.path());
    let new = format!("data/groups/{}", fill(&host, 0).await.id);
    let files = ["log", "seats"].map(|name| format!("{new}/{name}"));
    let folders = ["keys", "data", "data/groups", "data/libraries", &new];
    for path in folders.into_iter().chain(files.iter().map(String::as_str)) {
        assert!(is_private(&dir.path().join(path)), "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_of_another_cluster_is_not_reached_even_with_the_same_keys() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let own = Cluster::load(&Cluster::file_in(dir.path())).unwrap();
    let other = dir.path().join("other.toml");
    let text = fs::read_to_string(own.path()).unwrap();
    fs::write(&other, text.replace(own.id(), "0123456789abcdef")).unwrap();
    let status = async |path| {
        let client = Client::connect(&Cluster::load(path).unwrap()).unwrap();
        client.status(host.name()).await
    };
    status(own.path()).await.unwrap();
    let refusal = status(&other).await.unwrap_err().to_string();
    assert!(refusal.contains(own.id()), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_of_nodes_is_replaced_by_the_groups_own() {
    let dir = tempfile::tempdir().unwrap();
    let host = start(dir.path());
    let spec = fill(&host, 0).await;
    let mut named = spec.clone();
    named.replicas.insert(0, "stranger".parse().unwrap());
    let seating = host.client().seating(&named).await.unwrap();
    assert_eq!(host.client().learn(&seating), spec);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_makes_a_wiped_replica_of_an_older_group_ready_but_its_peers() {
    let dir = tempfile::tempdir().unwrap();
    let hosts = super::holding::five(dir.path()).await;
    let id = fill(&hosts[0], 0).await.id;
    until(|| {
        hosts
            .iter()
            .all(|it| it.group(id).is_ok_and(|it| it.is_dormant()))
    })
    .await;
    hosts[2..].iter().for_each(Host::shut_down);
    fs::remove_dir_all(dir.path().join("n2/groups")).unwrap();
    let copy = dir.path().join("copy");
    fs::remove_file(dir.path().join("n2/lock")).unwrap();
    fs::rename(dir.path().join("n2"), &copy).unwrap();
    // The other two are back for control, but their replicas cannot be opened.
    let log = dir.path().join(format!("n3/groups/{id}/log"));
    fs::remove_file(&log)
        .and_then(|()| fs::create_dir(&log))
        .unwrap();
    let log = dir.path().join(format!("n4/groups/{id}/log"));
    fs::remove_file(&log)
        .and_then(|()| fs::create_dir(&log))
        .unwrap();
    let cluster = Cluster::load(&Cluster::file_in(dir.path())).unwrap();
    let again = [
        (2, copy),
        (3, dir.path().join("n3")),
        (4, dir.path().join("n4")),
    ]
    .map(|(at, data)| {
        let _gone_already = fs::remove_file(data.join("lock"));
        (hosts[at].name(), data)
    });
    let started = Mutex::new(Vec::new());
    for (name, data) in &again {
        until(|| {
            Host::start(&cluster, name, data)
                .map(|it| started.lock().push(it))
                .is_ok()
        })
        .await;
    }
    let wiped = started.lock()[0].clone();
    until(|| wiped.group(id).is_ok_and(|it| it.is_confirmed())).await;
    let call = Call::Store(id, Request::Found(vec![wiped.0.start]));
    assert!(wiped.carry_out(call).await.is_err());
    assert!(!wiped.group(id).unwrap().status().ready);
}
