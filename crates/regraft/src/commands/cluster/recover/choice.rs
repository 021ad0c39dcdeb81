//! Which log a recovery would go on from, and when none is safe. `status` advises only what this allows.

use std::collections::BTreeSet;

use regraft_consensus::Role;
use regraft_controller::split_contact;
use regraft_node::{ControlStatus, NodeName};

/// What one node that answers says of control.
pub type Witness<'a> = (&'a NodeName, &'a ControlStatus);

/// Why the nodes that run must not be recovered as they are.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Hazard {
    #[error("no node answered")]
    Silence,
    #[error("{0} has yet to read its copy of control's log, which may be the latest. Wait for it")]
    Unread(String),
    /// A recovery would make two clusters of them.
    #[error(
        "{latest} cannot go on with {running}, whose copies of control's log are not lost. Mend the \
         links between them. If they are from two histories, stop the nodes of the one that you give \
         up, and keep their data folders"
    )]
    Apart { latest: String, running: String },
    /// The log would undo what the earlier release has done since.
    #[error(
        "an upgrade was undone on {earlier}, and control's log on {upgraded} knows nothing of what the \
         earlier release did since. Stop {upgraded} to go on from the earlier release's jobs, or stop \
         {earlier} to go on from that log. Keep the stopped nodes' data folders, and then ask `status` again"
    )]
    UndoneUpgrade { earlier: String, upgraded: String },
}

fn names<'a>(witnesses: impl IntoIterator<Item = &'a Witness<'a>>) -> String {
    Vec::from_iter(witnesses.into_iter().map(|it| it.0.as_str())).join(", ")
}

/// The voters that a node finds silent, foreign or without a whole disk. It may be one itself.
pub fn missing_voters(status: &ControlStatus) -> BTreeSet<&str> {
    let missing = status.log.missing.iter();
    missing.map(|it| split_contact(&it.address).0).collect()
}

/// The node with the latest log, or any if none has a log.
pub fn choose<'a>(witnesses: &[Witness<'a>]) -> Result<Witness<'a>, Hazard> {
    if let Some((node, _)) = witnesses.iter().find(|it| !it.1.has_read_log) {
        return Err(Hazard::Unread(node.to_string()));
    }
    // A foreign node is about to stop.
    let sound = witnesses.iter().filter(|it| it.1.log.role != Role::Foreign);
    let latest = sound.clone().max_by_key(|it| it.1.committed);
    let latest = *latest.ok_or(Hazard::Silence)?;
    let (holders, others): (Vec<&Witness>, Vec<_>) = sound.partition(|it| it.1.committed.is_some());

    let earlier = Vec::from_iter(others.into_iter().filter(|it| it.1.awaits_import));
    if !holders.is_empty() && earlier.len() >= holders.len() {
        return Err(Hazard::UndoneUpgrade {
            earlier: names(earlier),
            upgraded: names(holders),
        });
    }
    let left_out = missing_voters(latest.1);
    let is_apart = |(node, status): &&Witness| {
        left_out.contains(node.as_str()) && !missing_voters(status).contains(node.as_str())
    };
    match names(holders.into_iter().filter(is_apart)) {
        running if running.is_empty() => Ok(latest),
        running => Err(Hazard::Apart {
            latest: latest.0.to_string(),
            running,
        }),
    }
}

#[cfg(test)]
mod tests {
    use regraft_consensus::Stamp;
    use regraft_controller::peer_of;

    use super::*;

    /// Nodes `a`, `b` and so on. Each has a `l`og, is `e`arlier, `w`iped, `f`oreign or `u`nread, and misses
    /// the voters that follow the colon.
    fn choice(nodes: &[&str]) -> Result<String, Hazard> {
        let node = |(name, text): (char, &&str)| {
            let (kind, missing) = text.split_once(':').unwrap_or((text, ""));
            let mut status = ControlStatus {
                has_read_log: kind != "u",
                awaits_import: kind == "e",
                committed: ["l", "f"].contains(&kind).then(Stamp::default),
                ..ControlStatus::default()
            };
            status.log.missing = missing
                .chars()
                .map(|it| peer_of(&it.to_string(), "host:1"))
                .collect();
            if kind == "f" {
                status.log.role = Role::Foreign;
            }
            (name.to_string().parse().unwrap(), status)
        };
        let nodes: Vec<(NodeName, _)> = ('a'..).zip(nodes).map(node).collect();
        choose(&Vec::from_iter(nodes.iter().map(|it| (&it.0, &it.1)))).map(|it| it.0.to_string())
    }

    #[test]
    fn silent_wiped_damaged_and_foreign_voters_may_be_left_out() {
        assert_eq!(choice(&["l:bcde", "w", "w", "f"]).unwrap(), "a");
        assert_eq!(choice(&["l:acde", "l:acde"]).unwrap(), "b");
        assert_eq!(choice(&["l:cde", "l:cde", "e"]).unwrap(), "b");
        assert_eq!(choice(&["e", "e", "e"]).unwrap(), "c");
    }

    #[test]
    fn a_voter_that_runs_with_its_log_is_not_left_out() {
        let refusal = choice(&["l:cde", "l:cde", "l:abe", "l:abe"]).unwrap_err();
        assert!(matches!(refusal, Hazard::Apart { running, .. } if running == "a, b"));
        assert_eq!(choice(&["l:bc", "u"]), Err(Hazard::Unread("b".into())));
    }

    #[test]
    fn one_upgraded_folder_does_not_outvote_those_that_went_back() {
        for nodes in [&["l:bcde", "e", "e", "e", "e"][..], &["l:bcde", "e"]] {
            assert!(matches!(choice(nodes), Err(Hazard::UndoneUpgrade { .. })));
        }
    }
}
