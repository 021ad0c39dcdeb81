//! Whether each node has all that it should hold, and how control stands.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use regraft_consensus::{Peer, Role};
use regraft_control::Seating;
use regraft_controller::split_contact;
use regraft_node::{NodeName, NodeStatus};
use regraft_store::GroupId;
use serde::Serialize;
use serde_with::SerializeDisplay;

use super::samples::{Load, Samples};
use super::survey::{Sighting, Survey};
use crate::commands::cluster::leaving::unmerged;

#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay)]
pub enum State {
    Ready,
    /// It serves, but may lack what only a node that is down has.
    Stale,
    Recovering,
    /// It has all that it should hold, but its disk can take nothing more.
    Full,
    /// It answers, but its disk or its processor does next to no work.
    Stalled,
    Draining,
    Drained,
    Down,
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Ready => "ready",
            Self::Stale => "stale",
            Self::Recovering => "recovering",
            Self::Full => "full",
            Self::Stalled => "stalled",
            Self::Draining => "draining",
            Self::Drained => "drained",
            Self::Down => "down",
        })
    }
}

#[derive(Serialize)]
pub struct NodeRow {
    pub name: NodeName,
    pub address: String,
    pub state: State,
    /// Why it is not ready.
    pub error: Option<String>,
    pub zone: Option<String>,
    /// The kept jobs of which it holds a part.
    pub jobs: BTreeSet<String>,
    #[serde(flatten)]
    pub load: Option<Load>,
    /// Whether `--wait` waits for it.
    #[serde(skip)]
    pub is_awaited: bool,
}

pub fn rows(survey: &Survey) -> Vec<NodeRow> {
    let mut held = BTreeMap::<&str, Vec<&Seating>>::new();
    for group in survey.groups.values() {
        group
            .seats
            .iter()
            .for_each(|it| held.entry(&it.name).or_default().push(group));
    }
    let overview = survey.overview.as_ref();
    let voters = BTreeSet::from_iter(overview.map_or(Vec::new(), |it| names(&it.voters)));
    let row = |Sighting {
                   name,
                   address,
                   member,
                   samples,
                   ..
               }: &Sighting| {
        let held = held.remove(name.as_str()).unwrap_or_default();
        let has_left = overview.is_some_and(|it| it.dispensable.contains(name.as_str()));
        let (state, error) = match samples {
            Ok(it) => judge(
                &it.after,
                held.iter().map(|it| it.group),
                voters.contains(name.as_str()),
            ),
            Err(error) => (State::Down, Some(error.to_string())),
        };
        let is_draining = state != State::Down && member.as_ref().is_some_and(|it| it.is_draining);
        let listed_zone = || survey.cluster.member(name)?.zone.clone();
        NodeRow {
            name: name.clone(),
            address: address.clone(),
            is_awaited: state != State::Ready
                && !(has_left && (is_draining || state == State::Down)),
            state: match state {
                _ if is_draining && has_left => State::Drained,
                State::Ready if is_draining => State::Draining,
                _ => state,
            },
            error,
            zone: member
                .as_ref()
                .map_or_else(listed_zone, |it| it.profile.zone.clone()),
            jobs: held.iter().map(|it| it.job_id.clone()).collect(),
            load: samples.as_ref().ok().map(Samples::load),
        }
    };
    survey.nodes.iter().map(row).collect()
}

/// The state of a node that answers, and why unless it is ready. It should hold `groups`.
fn judge(
    node: &NodeStatus,
    mut groups: impl Iterator<Item = GroupId>,
    is_voter: bool,
) -> (State, Option<String>) {
    let recovering = |cause| (State::Recovering, Some(cause));
    if let Some(stall) = node.hindrances.stall {
        (State::Stalled, Some(stall.to_string()))
    } else if let Some((id, cause)) = node.stopped.first_key_value() {
        recovering(format!("its replica of {id} has stopped: {cause}"))
    } else if let Some((&id, cause)) = node.unmerged.first_key_value() {
        recovering(unmerged(id, cause))
    } else if let Some(cause) = &node.control.obstacle
        && !node.groups.iter().any(|it| it.stale)
    {
        recovering(cause.clone())
    } else if let Some(group) = node.groups.iter().find(|group| !group.ready) {
        recovering(format!("its replica of {} is catching up", group.id))
    } else if let Some(id) = groups.find(|&id| node.group(id).is_none()) {
        recovering(format!("its replica of {id} has not started"))
    } else if let Some(group) = node.groups.iter().find(|group| group.stale) {
        (
            State::Stale,
            Some(format!(
                "its replica of {} has gone on without a peer",
                group.id
            )),
        )
    } else if let Some(cause) = &node.disk_fault {
        (
            State::Full,
            Some(format!("its disk cannot be written: {cause}")),
        )
    } else if let Some(cause) = &node.control.log_fault {
        recovering(cause.clone())
    } else if is_voter && !matches!(node.control.log.role, Role::Leader | Role::Follower) {
        recovering("it is a voter, and has not caught up with control's log".into())
    } else if let Some(id) = node.doubtful {
        let cause = format!("its replica of {id} may lack what a former holder has");
        (State::Stale, Some(cause))
    } else {
        (State::Ready, None)
    }
}

fn names(peers: &[Peer]) -> Vec<String> {
    let names = BTreeSet::from_iter(peers.iter().map(|it| split_contact(&it.address).0));
    names.into_iter().map(Into::into).collect()
}

#[derive(Serialize)]
pub struct ControlRow {
    pub leader: Option<String>,
    pub voters: Vec<String>,
    /// Those of them that are down, or have not caught up with the log.
    pub missing_voters: Vec<String>,
    /// Why it decides nothing, or could not be read.
    pub error: Option<String>,
}

impl ControlRow {
    /// Without a leader, the voters are those of the latest log in reach.
    pub fn of(survey: &Survey) -> Self {
        let answers = survey
            .nodes
            .iter()
            .flat_map(|it| &it.samples)
            .map(|it| &it.after.control);
        let latest = answers
            .filter(|it| it.log.role != Role::Foreign)
            .max_by_key(|it| it.committed);
        let leader = survey
            .overview
            .as_ref()
            .map(|it| split_contact(&it.leader).0.to_owned());
        let voters = survey
            .overview
            .as_ref()
            .map(|it| &it.voters)
            .or(latest.map(|it| &it.log.voters));
        let voters = voters.map_or(Vec::new(), |it| names(it));
        let lost = latest.map_or(Vec::new(), |it| names(&it.log.missing));
        let is_missing =
            |name: &&String| match survey.samples(name).map(|it| &it.after.control.log.role) {
                Some(Role::Leader | Role::Follower) => false,
                Some(Role::Waiting) => leader.is_some() || lost.contains(name),
                _ => true,
            };
        let error = match &leader {
            None => Some("control has no leader within reach"),
            Some(_) => survey
                .jobs
                .is_none()
                .then_some("control has not listed its jobs in time"),
        };
        Self {
            missing_voters: voters.iter().filter(is_missing).cloned().collect(),
            error: error.map(Into::into),
            leader,
            voters,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_not_ready_without_a_replica_or_a_vote_that_control_gives_it() {
        let node = NodeStatus::default();
        assert_eq!(judge(&node, [].into_iter(), false), (State::Ready, None));
        assert_eq!(judge(&node, [].into_iter(), true).0, State::Recovering);
        let (state, cause) = judge(&node, [GroupId([1; 16])].into_iter(), false);
        assert_eq!(state, State::Recovering);
        assert!(cause.unwrap().ends_with("0101 has not started"));
    }
}
