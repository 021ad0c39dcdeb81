//! `regraft cluster drain` and `regraft cluster remove`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use regraft_control::{Command, Node, NodeId, Refusal};
use regraft_controller::Overview;
use regraft_node::{Client, NodeName};
use regraft_store::{GroupId, MAX_REPLICAS};
use tokio::time::{sleep, timeout};

use crate::display::note;

const POLL: Duration = Duration::from_millis(250);
const PROGRESS_GAP: Duration = Duration::from_secs(10);
const NO_LEADER: &str = "control has no leader within reach; `regraft status` says why";

/// How the cluster stands, if its leader answers within the client's patience.
pub async fn overview(client: &Client) -> anyhow::Result<Overview> {
    let overview = timeout(client.patience(), client.overview())
        .await
        .ok()
        .context(NO_LEADER)??;
    client.cluster().inspect(|it| it.remember(&overview));
    Ok(overview)
}

/// Likewise for a command.
pub async fn propose(
    client: &Client,
    command: Command,
) -> anyhow::Result<regraft_control::Outcome> {
    let outcomes = timeout(client.patience(), client.control().propose(vec![command])).await;
    Ok(outcomes.ok().context(NO_LEADER)??.remove(0))
}

pub fn member<'a>(overview: &'a Overview, name: &NodeName) -> Option<&'a (NodeId, Node)> {
    overview
        .nodes
        .iter()
        .find(|it| it.1.profile.name == name.as_str())
}

/// Fails if the member `id` has replicas that no other machines could take now. Control decides whether it may leave.
fn check_heirs(overview: &Overview, (id, node): &(NodeId, Node)) -> anyhow::Result<()> {
    let others = overview.nodes.iter().filter(|it| it.0 != *id);
    let heirs = others.map(|it| &it.1).filter(|it| it.takes_seats());
    let machines = BTreeSet::from_iter(heirs.map(|it| &it.profile.machine)).len();
    let (name, held) = (
        &node.profile.name,
        overview.seats.get(id).copied().unwrap_or(0),
    );
    ensure!(
        held == 0 || machines >= MAX_REPLICAS,
        "{name} holds {held} replicas, and their groups need {MAX_REPLICAS} other storing machines, of which \
         {machines} are up and have room. Add machines, or start its replacement under the name {name}"
    );
    Ok(())
}

/// Fails if the node `name` has a log that it cannot offer to its group.
async fn check_logs(client: &Client, name: &NodeName) -> anyhow::Result<()> {
    let status = timeout(client.patience(), client.status(name)).await;
    let stuck = (status.ok().and_then(Result::ok)).and_then(|mut it| it.unmerged.pop_first());
    match stuck {
        None => Ok(()),
        Some((group, cause)) => bail!("{name} cannot finish draining: {}", unmerged(group, &cause)),
    }
}

/// What to tell of a node's former log of `group`, which it cannot read for this `cause`.
pub fn unmerged(group: GroupId, cause: &str) -> String {
    format!(
        "it cannot hand over its log of {group}: {cause}. Mend that, or give the log up by moving its folder \
         groups/{group} away"
    )
}

/// Has the node hand over its replicas, its circuits and its vote, and waits until it has.
pub async fn drain(client: &Client, name: &NodeName) -> anyhow::Result<NodeId> {
    empty(client, name, false).await
}

/// The same. A dead node that `is_removed` next needs no heirs.
async fn empty(client: &Client, name: &NodeName, is_removed: bool) -> anyhow::Result<NodeId> {
    let (mut noted, mut has_begun) = (Instant::now(), false);
    loop {
        let overview = overview(client).await?;
        let found @ (id, node) = member(&overview, name)
            .with_context(|| format!("the cluster has no member named {name}"))?;
        if node.is_draining && overview.dispensable.contains(name.as_str()) {
            return Ok(*id);
        }
        if (node.is_up() || !is_removed)
            && let Err(refusal) = check_heirs(&overview, found)
        {
            if has_begun {
                let _or_it_has_restarted = propose(client, Command::Stay(*id, node.starts)).await?;
            }
            return Err(refusal);
        }
        let held = overview.seats.get(id).copied().unwrap_or(0);
        if !node.is_draining {
            match propose(client, Command::Drain(*id, node.starts)).await? {
                Ok(_) => has_begun = true,
                Err(Refusal::Superseded) => {}
                Err(refusal) => bail!("cannot drain {name}: {refusal}"),
            }
            continue;
        } else if node.is_up() && held == 0 {
            check_logs(client, name).await?;
        }
        if noted.elapsed() >= PROGRESS_GAP {
            noted = Instant::now();
            note(format_args!(
                "{name} has {held} replicas left. It goes on draining if this is interrupted"
            ));
        }
        sleep(POLL).await;
    }
}

/// Drains the node, and has control forget it. If it runs, it then exits.
pub async fn remove(client: &Client, name: &NodeName) -> anyhow::Result<()> {
    while !overview(client)
        .await?
        .departed
        .iter()
        .any(|it| it == name.as_str())
    {
        // Its seats cannot move while a group has no replica left, and no circuit is to wait for it meanwhile.
        let standing = overview(client).await?;
        if let Some((id, node)) = member(&standing, name).filter(|it| !it.1.is_up()) {
            let _or_it_is_back = propose(client, Command::GiveUp(*id, node.starts)).await?;
        }
        match propose(client, Command::Remove(empty(client, name, true).await?)).await? {
            Ok(_) => break,
            // It has come back, with logs to merge or on another folder.
            Err(Refusal::StillHolds(_) | Refusal::Superseded) => sleep(POLL).await,
            Err(refusal) => bail!("cannot remove {name}: {refusal}"),
        }
    }
    Ok(())
}
