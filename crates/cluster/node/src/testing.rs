//! Ports and groups for the tests of this crate and of those that use it.

mod bare_controller;
mod receipts;

use std::net::{Ipv4Addr, SocketAddr};

use regraft_control::{Command, Purpose};
use regraft_store::GroupId;
use socket2::{Domain, Socket, Type};

pub use self::bare_controller::BareController;
pub use self::receipts::take_confirmed_diffs;
pub(crate) use self::receipts::witness;
use crate::client::Connections;
use crate::cluster::Role;
pub use crate::host::{is_at_rest, sample_seats_files};
use crate::network::Network;
use crate::{Client, GroupSpec};

/// An address on this machine that a node can listen on, again and again, and that the system
/// gives to nobody else until this process ends.
pub fn reserved_address() -> SocketAddr {
    let address = hold_port(0).and_then(|it| Box::leak(Box::new(it)).local_addr());
    address.expect("a port is free")
}

/// Does the same for a `port` on which nothing listens now, until the result is dropped. That is bound, and
/// never listens.
pub fn hold_port(port: u16) -> std::io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())?;
    Ok(socket.into())
}

/// Writes Ed25519 keys for a cluster that is yet to be made in `dir`. Their handshakes take far less time
/// than those of the usual keys, and a simulated cluster makes hundreds.
pub fn write_quick_keys(dir: &std::path::Path) -> Result<(), crate::ClusterError> {
    let new_key = || rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519);
    crate::cluster::keys::generate_with(&dir.join("keys"), new_key)
}

/// Makes this machine forget what it knows of a `node` that is down, as it would by a restart of its own.
pub fn reboot(cluster: &crate::Cluster, node: &crate::NodeName) {
    if let Some(mark) = crate::host::membership::voter::mark_of(cluster, node) {
        let _or_it_has_never_voted = std::fs::remove_file(mark);
    }
}

/// Founds the group `id` in the job named `job`, which no worker searches.
pub async fn found(client: &Client, id: GroupId, purpose: Purpose) -> GroupSpec {
    let founded = client.found_unowned(("job", "test"), id, purpose, 0).await;
    founded.expect("the group is placed")
}

/// Deletes and [purges](purge_job) `job`.
pub async fn delete_job(client: &Client, job: &str) {
    let (key, _) = client.control().job(job).await.expect("it exists");
    apply(client, Command::Delete(key.into())).await;
    purge_job(client, job).await;
}

/// Has the hidden job `id` purged, as full disks on all of its holders would.
pub async fn purge_job(client: &Client, id: &str) {
    let Ok(regraft_control::Fate::Hidden(mut job)) = client.control().fate(id).await else {
        panic!("{id} is not hidden");
    };
    await_hiding(client, id).await;
    // No client's key may ask for that.
    let as_node = client.cluster().map(|cluster| {
        let network = Network::new(&cluster, Role::Node).expect("it has the nodes' key");
        let control = network.control.clone();
        Client::new(Connections::new(Some(network), control), None)
    });
    let control = as_node.as_ref().unwrap_or(client).control();
    // A job that only nodes had has no holders until it is adopted.
    for _ in 0..300 {
        let overview = control.overview().await.expect("control answers");
        // A holder's word counts only while it is up, so those that are down are back for this one moment.
        let down = Vec::from_iter(overview.nodes.iter().filter(|it| !it.1.is_up()));
        let back = down
            .iter()
            .map(|it| Command::Mark(it.0, regraft_control::Condition::Up));
        let gone = down.iter().map(|it| Command::Mark(it.0, it.1.condition));
        let short = (overview.nodes.iter()).map(|it| Command::Short(job, it.0, 0));
        let commands = Vec::from_iter(
            [Command::Delete(job)]
                .into_iter()
                .chain(back)
                .chain(short)
                .chain(gone),
        );
        (control.propose(commands).await).expect("control answers");
        // A node that has doubted the deletion has moved the job's fence.
        match control.fate(id).await.expect("control answers") {
            regraft_control::Fate::Hidden(fence) => job = fence,
            _ => return,
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    panic!("{id} is not purged");
}

/// Waits until no node that is up shows the job `id`. One that did would take its purge for a copy's, and object.
async fn await_hiding(client: &Client, id: &str) {
    for _ in 0..600 {
        let overview = client.control().overview().await.expect("control answers");
        let mut is_shown = false;
        for (_, node) in overview.nodes.iter().filter(|it| it.1.is_up()) {
            let name = [node.profile.name.parse().expect("control has checked it")];
            is_shown |= !client.census_of(&name, Some(id)).await.is_empty();
        }
        if !is_shown {
            return;
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    panic!("a node still shows {id}");
}

async fn apply(client: &Client, command: Command) {
    let outcomes = client.control().propose(vec![command]).await;
    (outcomes.expect("control answers").remove(0)).expect("it is applied");
}

/// Does `edit` to the file `owner` of a stopped node's `data` folder, as if the node had always had that.
pub fn edit_owner_file(data: &std::path::Path, edit: impl FnOnce()) {
    let edit = || {
        edit();
        Ok(())
    };
    crate::host::membership::keeping_home(data, edit).expect("the folder has that file");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_is_taken_before_and_after_its_listener() {
        let address = reserved_address();
        let stranger = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        assert!(stranger.bind(&address.into()).is_err());
        drop(std::net::TcpListener::bind(address).unwrap());
        assert!(stranger.bind(&address.into()).is_err());
    }
}
