//! Upgrades at which some machines come late, or not at all.

use super::*;

#[test]
fn new_machines_with_new_keys_found_nothing_until_the_catalogue_is_there() {
    let mut old = Old::unpack("night-bfebd4b7");
    let (mut text, catalogue) = (old.read("cluster.toml"), old.catalogue());
    for number in 0..8 {
        let port = regraft_node::testing::reserved_address().port();
        text += &format!(
            "\n[[node]]\nname = 'new{number}'\nhost = '127.0.0.1'\nport = {port}\nmachine = 'new{number}'\n"
        );
    }
    fs::write(old.cluster.path("cluster.toml"), text).unwrap();
    old.file = old.cluster.file();
    // The other old machines are new too, so that two thirds have empty folders.
    for name in old.names().iter().filter(|it| !catalogue.contains(it)) {
        let _most_have_none = fs::remove_dir_all(old.cluster.path(name));
    }
    old.start_without(&catalogue);
    eventually("it says why it waits", || {
        let status = old.status();
        assert!(status["control"]["leader"].is_null(), "{status}");
        status.to_string().contains("too few whole copies")
    });
    old.start_without(&catalogue[1..]);
    old.start();
    old.check_all();
    old.expect_deleted("deleted");
}

#[test]
fn an_upgrade_that_was_undone_everywhere_is_made_again_without_one_machine() {
    let mut old = Old::unpack("night-d82d189");
    fs::create_dir(old.cluster.path("backup")).unwrap();
    for node in old.names() {
        let mut copy = Command::new("cp");
        copy.args(["-a", &format!("{node}/data"), &format!("backup/{node}")]);
        succeed(copy.current_dir(old.cluster.path("")));
    }
    old.start();
    let mark = old.cluster.path("keys/founded");
    eventually("the mark names five voters", || {
        fs::read_to_string(&mark).is_ok_and(|it| it.lines().count() > 5)
    });
    old.nodes.clear();
    old.restore("backup");
    old.start_without(&old.names()[6..]);
    eventually("control has a leader", || {
        old.status()["control"]["leader"].is_string()
    });
    old.start();
    old.check_all();
}
