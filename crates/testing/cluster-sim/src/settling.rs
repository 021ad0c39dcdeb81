//! What must come to hold once faults and jobs have ended.

use std::rc::Rc;

use anyhow::Result;
use futures_util::future::try_join_all;
use regraft_node::{GroupSpec, NodeName};
use tokio::time::sleep;

use crate::auditor::{Auditor, NAME};
use crate::shared::{Fate, RETRY, Shared, ailments};

/// What has yet to settle, if anything. An error is a broken promise, which no wait can mend.
type Unsettled = Result<Option<String>>;

/// Audits until the other clients are done and all has settled.
pub(crate) async fn audit(shared: Rc<Shared>) -> Result<()> {
    let auditor = Auditor::new(shared.clone())?;
    let settle = async {
        while shared.waits.borrow().len() > 1 {
            sleep(RETRY).await;
        }
        while let Some(cause) = of_cluster(&auditor).await? {
            shared.wait(NAME, cause);
            sleep(RETRY).await;
        }
        shared.done(NAME);
        Ok(())
    };
    tokio::select! {
        broken = auditor.watch() => broken,
        settled = settle => settled,
    }
}

async fn of_cluster(auditor: &Auditor) -> Unsettled {
    if !auditor.check_jobs().await? {
        return Ok(Some("control does not answer".into()));
    }
    let health = auditor.shared.control(|it| it.health());
    if health.as_ref().is_none_or(|it| it.short_groups > 0) {
        return Ok(Some(format!("groups are short: {health:?}")));
    }
    let groups = auditor.shared.history.borrow().kept();
    let members = auditor
        .shared
        .nodes
        .iter()
        .filter(|(_, it)| it.borrow().fate == Fate::Member);
    let nodes = try_join_all(members.map(|(it, _)| of_node(auditor, it))).await?;
    let groups = try_join_all(groups.iter().map(|it| of_group(auditor, it))).await?;
    if let Some(cause) = nodes.into_iter().chain(groups).flatten().next() {
        return Ok(Some(cause));
    }
    let checked = crate::completeness::check(auditor).await?;
    Ok(checked.err().map(|it| format!("confirmed diffs: {it}")))
}

/// Every replica of the node has caught up, and none is of a deleted job.
async fn of_node(auditor: &Auditor, node: &NodeName) -> Unsettled {
    let status = match auditor.client.status(node).await {
        Ok(status) if status.is_ready() => status,
        status => {
            return Ok(Some(format!(
                "{node} is not ready: {}",
                ailments(status.ok().as_ref())
            )));
        }
    };
    let history = auditor.shared.history.borrow();
    let held = (history.groups.values()).filter(|it| status.group(it.spec.id).is_some());
    let mut deleted = held.filter(|group| history.jobs[&group.job].is_deleting);
    Ok((deleted.next()).map(|group| format!("{node} still has the deleted {}", group.job)))
}

/// The best is fresh, and all replicas show the same, which is all that was ever saved.
async fn of_group(auditor: &Auditor, group: &GroupSpec) -> Unsettled {
    let (id, replicas) = (group.id, group.replicas.iter());
    let asked = regraft_simulator::elapsed();
    let merges = try_join_all(replicas.clone().map(|it| auditor.check_merges(it, id))).await?;
    if merges.iter().any(|it| it.is_none() || *it != merges[0]) {
        let digests = Vec::from_iter(merges.iter().map(|it| it.as_ref().map(|it| it.digest)));
        return Ok(Some(format!("the replicas of {id} show {digests:?}")));
    }
    let listings = try_join_all(replicas.map(|it| auditor.check_contents(it, id, asked))).await?;
    let is_fresh = auditor.check_best(group).await? && !listings.contains(&false);
    Ok((!is_fresh).then(|| format!("{id} is stale")))
}
