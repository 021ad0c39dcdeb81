//! A cluster whose every save passes a narrow link.

use std::collections::BTreeSet;
use std::fs::{DirEntry, File};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Mutex;

use crate::harness::{Cluster, Node, eventually, regraft, succeed};

/// How many bytes it carries in a second, if there is a limit.
type Link = Arc<Mutex<Option<u32>>>;

const PIECE_BYTES: usize = 2_048;

/// Passes one connection on to `port`. What goes there takes turns on the `link`.
async fn relay(mut near: TcpStream, port: u16, link: Link) -> std::io::Result<()> {
    let mut far = TcpStream::connect(("127.0.0.1", port)).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
    let inward = async {
        let mut piece = [0; PIECE_BYTES];
        while let count @ 1.. = from_near.read(&mut piece).await? {
            if let Some(rate) = *link.lock().await {
                tokio::time::sleep(Duration::from_secs(count as u64) / rate).await;
            }
            to_far.write_all(&piece[..count]).await?;
        }
        Ok(())
    };
    tokio::select! {
        outcome = inward => outcome,
        outcome = copy(&mut from_far, &mut to_near) => outcome.map(drop),
    }
}

/// A port that leads to `port` through a `link` with a short queue.
async fn narrow_port(port: u16, link: Link) -> std::io::Result<u16> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(PIECE_BYTES as u32)?;
    socket.bind(([127, 0, 0, 1], 0).into())?;
    let listener = socket.listen(64)?;
    let own = listener.local_addr()?.port();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(relay(near, port, Arc::clone(&link)));
        }
    });
    Ok(own)
}

#[test]
fn a_slow_region_keeps_its_group_if_there_are_no_other_nodes() {
    let (cluster, runtime) = (Cluster::new(5), tokio::runtime::Runtime::new().unwrap());
    let (file, own_file) = (cluster.path("cluster.toml"), cluster.path("own.toml"));
    let members = regraft_node::Cluster::load(&file)
        .unwrap()
        .members()
        .to_vec();
    let (slow, port) = (members[2].name.as_str(), members[2].port);
    members.iter().for_each(|it| cluster.kill(it.name.as_str()));
    let text = std::fs::read_to_string(&file).unwrap();
    let link = Link::new(Some(50_000).into());
    let narrow = runtime.block_on(narrow_port(port, link.clone())).unwrap();
    let [old, new] = [port, narrow].map(|port| format!("port = {port}\n"));
    std::fs::write(&own_file, &text).unwrap();
    std::fs::write(&file, text.replace(&old, &new)).unwrap();
    let run = |name: &str, file| {
        let mut command = regraft();
        command.args(["node", "--name", name, "--threads=0", "--cluster"]);
        let log = File::create(cluster.path(&format!("{name}.log"))).unwrap();
        Node::spawn(
            command
                .stderr(log)
                .arg(file)
                .arg("--data")
                .arg(cluster.path(name).join("data")),
        )
    };
    let _nodes = [
        run(members[0].name.as_str(), &file),
        run(members[1].name.as_str(), &file),
        run(slow, &own_file),
    ];
    let dead = [3, 4].map(|place| cluster.run(members[place].name.as_str()));
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    drop(dead);
    let generate = "generate --gates 100000 --shape non-repeating --out a.qasm".split(' ');
    succeed(regraft().args(generate).current_dir(cluster.path("")));
    let mut command = cluster.command(&[
        "optimize",
        "a.qasm",
        "--out=out",
        "--time=10m",
        "--regions=2",
    ]);
    let _client = Node::spawn(command.current_dir(cluster.path("")));
    let has_said = |node: &regraft_node::Member| {
        let log = std::fs::read_to_string(cluster.path(&format!("{}.log", node.name)));
        log.unwrap().contains("cannot save a.qasm/1.")
    };
    eventually("a region takes too long", || {
        members[..3].iter().any(has_said)
    });
    // The rest would take minutes.
    *link.blocking_lock() = None;
    eventually("it is sent", || {
        cluster.status()["circuits"][0]["round"] == 1
    });
    let groups = cluster.path(members[0].name.as_str()).join("data/groups");
    let has_gates =
        |group: &DirEntry| (group.path().join("log").metadata()).is_ok_and(|it| it.len() > 100_000);
    let sent = groups.read_dir().unwrap().flatten().filter(has_gates);
    assert_eq!(sent.count(), 3, "the input or a region is sent anew");
    assert!(cluster.status()["circuits"][1].is_null());
}

#[test]
fn an_input_that_takes_longer_than_the_patience_on_every_link_is_saved() {
    let (cluster, runtime) = (Cluster::new(9), tokio::runtime::Runtime::new().unwrap());
    let (file, own_file) = (cluster.path("cluster.toml"), cluster.path("own.toml"));
    let mut text = std::fs::read_to_string(&file).unwrap();
    // Connections take turns on it, so a node outside the group answers promptly.
    let link = Link::new(Some(400_000).into());
    for member in regraft_node::Cluster::load(&file).unwrap().members() {
        let narrow = runtime
            .block_on(narrow_port(member.port, link.clone()))
            .unwrap();
        let [old, new] = [member.port, narrow].map(|port| format!("port = {port}\n"));
        text = text.replace(&old, &new);
    }
    std::fs::write(&own_file, text).unwrap();
    // `submit` does not read it, and it cannot be packed.
    let text = Vec::from_iter((0..1_000_000).map(|_| rand::random::<u8>()));
    std::fs::write(cluster.path("a.qasm"), text).unwrap();
    // With less than the greetings take, every node would count as narrow.
    let submit = "submit a.qasm --timeout=1500ms --time=100s --cluster=own.toml".split(' ');
    succeed(regraft().args(submit).current_dir(cluster.path("")));
    let folders = (0..9).map(|node| cluster.path(&format!("node{node}/data/groups")));
    let replicas = folders.flat_map(|folder| folder.read_dir().unwrap());
    let groups = BTreeSet::from_iter(replicas.map(|it| it.unwrap().file_name())).len();
    assert!(groups <= 10, "it starts anew {groups} times");
}
