//! Promise 5: a worker that is cut off keeps searching.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use regraft_node::NodeName;
use regraft_simulator::elapsed;

use crate::node::reading;
use crate::shared::Shared;

/// A worker may rest for 6 s while the store seems to be behind, and a simulated search shows only at its ends.
const LONGEST_IDLE: Duration = Duration::from_secs(10);

/// A worker that has searched so lately has a tile.
const LATELY: Duration = Duration::from_secs(1);

/// What is known of one process's search.
#[derive(Default)]
struct Search {
    tries: u64,
    /// When those last grew.
    searched: Option<Duration>,
    /// Since when it has run, and has heard from nobody.
    isolated: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Isolations(BTreeMap<NodeName, Search>);

impl Isolations {
    /// Takes one look at `node`.
    pub fn check(&mut self, shared: &Shared, node: &NodeName, is_isolated: bool) -> Result<()> {
        let (now, view) = (elapsed(), shared.nodes[node].borrow());
        let Some(tries) = view.status.as_ref().map(|status| reading(status, "tries")) else {
            self.0.remove(node);
            return Ok(());
        };
        let search = self.0.entry(node.clone()).or_default();
        search.isolated = search.isolated.or(Some(now)).filter(|_| is_isolated);
        if std::mem::replace(&mut search.tries, tries) < tries {
            search.searched = Some(now);
            shared.count("searches while cut off", is_isolated.into());
        }
        if let Some((searched, isolated)) = search.searched.zip(search.isolated)
            && searched + LATELY >= isolated
            && now > searched.max(isolated) + LONGEST_IDLE
        {
            // Nothing shows which job the tile is of.
            let may_have_ended = (shared.history.borrow().jobs.values()).any(|job| {
                job.deadline.is_some_and(|it| it <= now)
                    || job.stopping.is_some_and(|at| at <= isolated)
            });
            ensure!(
                may_have_ended,
                "promise 5: {node} is cut off, and has stopped searching"
            );
        }
        Ok(())
    }
}
