//! Inputs that are awkward to send: they stall, or give their bytes only once.

use std::fs::File;
use std::io::Write;
use std::process::{Command, Stdio};

use super::submitted::{Submitted, json};
use crate::harness::{Cluster, Node, eventually, succeed};

const PAIR: &str = "OPENQASM 2.0; qreg q[2]; cx q[0],q[1]; cx q[0],q[1];";

fn submit(cluster: &Cluster) -> Command {
    let mut command = cluster.command(&["submit", "--id=night", "--time=1h"]);
    command.arg(cluster.path("in")).stdout(Stdio::null());
    command
}

#[test]
#[cfg(target_os = "linux")]
fn large_inputs_that_stall_keep_no_other_from_being_sent() {
    use std::os::fd::AsRawFd;

    use nix::libc;

    let cluster = Cluster::new(1);
    std::fs::create_dir(cluster.path("in")).unwrap();
    // Of one size, so that they are sent by their names, from both ends, and number 7 last.
    let path = |number| cluster.path(&format!("in/{number}.qasm"));
    succeed(
        Command::new("truncate")
            .arg("--size=5M")
            .args((0..10).map(path)),
    );
    // Opening a file waits for the end of its lease.
    let leased = Vec::from_iter((0..10).filter(|&it| it != 7).map(|number| {
        let file = File::open(path(number)).unwrap();
        // SAFETY: the file is open, and neither call touches memory. With no owner, no signal is sent.
        unsafe {
            assert_eq!(
                libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_WRLCK),
                0
            );
            assert_eq!(libc::fcntl(file.as_raw_fd(), libc::F_SETOWN, 0), 0);
        }
        file
    }));
    let mut client = Node::spawn(&mut submit(&cluster));
    eventually("one is sent", || {
        let jobs = json(&succeed(&mut cluster.command(&["jobs", "--json"])));
        jobs["jobs"][0]["circuits"]["uploaded"].as_u64() > Some(0)
    });
    // The system ends a lease by itself in the end. Until then, an open that does not wait is refused.
    let is_leased = |number| {
        use std::os::unix::fs::OpenOptionsExt;
        let mut options = File::options();
        options
            .read(true)
            .custom_flags(libc::O_NONBLOCK)
            .open(path(number))
            .is_err()
    };
    assert!(
        (0..10).all(|it| is_leased(it) == (it != 7)),
        "it has waited for another"
    );
    drop(leased);
    assert!(client.0.wait().unwrap().success());
    assert_eq!(
        Submitted::named(&cluster, "night").status()["circuits"]["uploaded"],
        10
    );
}

#[test]
fn a_pipe_whose_group_is_lost_is_sent_again() {
    let cluster = Cluster::searching(13);
    let pipe = cluster.path("in/a.qasm");
    std::fs::create_dir(cluster.path("in")).unwrap();
    succeed(Command::new("mkfifo").arg(&pipe));
    let mut client = Node::spawn(&mut submit(&cluster));
    // It is opened once its group is founded.
    let mut writer = File::options().write(true).open(&pipe).unwrap();
    let has_group = |node: &String| {
        let groups = cluster.path(node).join("data/groups").read_dir();
        groups.is_ok_and(|mut it| it.next().is_some())
    };
    let mut holders = Vec::from_iter((0..13).map(|it| format!("node{it}")).filter(has_group));
    holders.truncate(3);
    holders.iter().for_each(|it| cluster.kill(it));
    writer.write_all(PAIR.as_bytes()).unwrap();
    drop(writer);
    assert!(client.0.wait().unwrap().success());
    assert_eq!(
        json(&Submitted::named(&cluster, "night").run("wait"))["details"][0]["two_qubit"],
        0
    );
}
