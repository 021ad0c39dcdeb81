//! A client that drains and removes the nodes that are to leave.

use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use regraft_control::{Command, Group, NodeId};
use regraft_node::{Client, NodeName};
use regraft_store::quorum;
use tokio::time::{sleep, timeout};

use crate::shared::{Fate, RETRY, Shared};

pub(crate) const NAME: &str = "operator";
const PATIENCE: Duration = Duration::from_secs(5);

pub(crate) async fn run(shared: Rc<Shared>) -> Result<()> {
    let client = Client::connect(&shared.cluster)?;
    loop {
        sleep(2 * RETRY).await;
        give_up_the_unheard(&shared, &client).await;
        // A worker with notice may have left by itself since it was to be removed.
        let is_awaited = |node: &NodeName| shared.waits.borrow().contains_key(node.as_str());
        for (node, view) in shared.nodes.iter().filter(|it| is_awaited(it.0)) {
            match timeout(PATIENCE, remove(&client, node)).await {
                Ok(Ok(())) => {
                    view.borrow_mut().fate = Fate::Gone;
                    shared.count("nodes drained", 1);
                    shared.done(node.as_str());
                }
                outcome => shared.wait(node.as_str(), format!("its removal: {outcome:?}")),
            }
        }
    }
}

/// Whether `node` has a seat in `group`, and too few others have caught up since their start.
fn is_stale_without(group: &Group, node: NodeId) -> bool {
    let others = group.seats.iter().filter(|it| it.node != node);
    let restarted = others.clone().filter(|it| it.has_restarted()).count();
    let others = others.count();
    others < group.seats.len() && restarted > 0 && others - restarted < quorum(group.seats.len())
}

/// Removes the destroyed nodes that a successor or a restarted replica waits for, as `status` advises. Its reads are stale until then.
async fn give_up_the_unheard(shared: &Shared, client: &Client) {
    let removals = shared.control(|state| {
        let gone = shared
            .nodes
            .iter()
            .filter(|it| it.1.borrow().fate == Fate::Gone);
        let gone = gone.filter_map(|it| state.node_named(it.0.as_str()));
        let mut commands = Vec::new();
        for node in gone {
            let mut groups = state.groups().values();
            if groups.clone().any(|it| is_stale_without(it, node)) {
                let starts = state.nodes()[&node].starts;
                commands.extend([Command::Drain(node, starts), Command::Remove(node)]);
            } else if groups.any(|it| it.unheard.contains(&node)) {
                commands.push(Command::Remove(node));
            }
        }
        commands
    });
    if let Some(removals) = removals.filter(|it| !it.is_empty()) {
        let _tried_again = timeout(PATIENCE, client.control().propose(removals)).await;
    }
}

async fn remove(client: &Client, node: &NodeName) -> Result<()> {
    let nodes = client.overview().await?.nodes;
    if let Some(&(id, ref member)) = nodes
        .iter()
        .find(|(_, it)| it.profile.name == node.as_str())
    {
        client
            .control()
            .propose(vec![Command::Drain(id, member.starts)])
            .await?
            .remove(0)?;
        let overview = client.overview().await?;
        let mut voters = overview
            .followers
            .iter()
            .map(|it| &it.peer.address)
            .chain([&overview.leader]);
        anyhow::ensure!(
            voters.all(|it| regraft_controller::split_contact(it).0 != node.as_str()),
            "it votes"
        );
        client
            .control()
            .propose(vec![Command::Remove(id)])
            .await?
            .remove(0)?;
    }
    Ok(())
}
