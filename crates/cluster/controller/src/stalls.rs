//! Finds the voters whose logs stand still, though their nodes send heartbeats: a disk has stalled, or the
//! log has stopped. Such a voter is as good as dead, and such a learner holds up every change of voters. The
//! leader is judged like the others.

use std::collections::BTreeMap;
use std::time::Duration;

use regraft_consensus::{Follower, NodeId, Peer};
use regraft_runtime::time::Instant;

use crate::machine::split_contact;

/// As long as one part of a snapshot may take, or the sync of all of it.
const STALLED_AFTER: Duration = Duration::from_secs(15);
/// One that has been replaced is not chosen again for so long.
const MEMORY: Duration = Duration::from_secs(600);

/// The members that lag, by name.
#[derive(Default)]
pub(crate) struct Stalls(BTreeMap<String, Lag>);

/// A time in which a member has acknowledged and copied nothing more.
struct Lag {
    progress: (u64, u64),
    since: Instant,
    until: Instant,
}

impl Stalls {
    /// Takes how the `followers` stand now. One whose node is not `heard` is the planner's to replace.
    pub fn note(&mut self, followers: &[Follower], is_heard: impl Fn(&str) -> bool) {
        let (now, mut earlier) = (Instant::now(), std::mem::take(&mut self.0));
        for follower in followers {
            let name = split_contact(&follower.peer.address).0;
            let progress = (follower.acknowledged, follower.copied);
            let same = earlier.remove(name).filter(|it| it.progress == progress);
            if follower.lag > 0 && is_heard(name) {
                let since = same.map_or(now, |it| it.since);
                self.0.insert(
                    name.into(),
                    Lag {
                        progress,
                        since,
                        until: now,
                    },
                );
            }
        }
        earlier.retain(|_, it| it.is_stall() && now - it.until < MEMORY);
        self.0.append(&mut earlier);
    }

    pub fn has_stalled(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(Lag::is_stall)
    }

    /// Whom a leader whose own log has stalled should hand over to. Its unwritten entries would pile up, and it
    /// could not sync the start of a voter that restarts. The same goes for one whose node `crawls`.
    pub fn successor(
        &self,
        leader: &Peer,
        voters: &[Peer],
        members: &[Follower],
        crawls: impl Fn(&str) -> bool,
    ) -> Option<NodeId> {
        let is_sound = |peer: &Peer| {
            let name = split_contact(&peer.address).0;
            !self.has_stalled(name) && !crawls(name)
        };
        let fit = (members.iter()).filter(|it| voters.contains(&it.peer) && is_sound(&it.peer));
        let best = fit.min_by_key(|it| (it.lag, it.silent_for.unwrap_or(Duration::MAX)))?;
        (!is_sound(leader) && best.lag == 0).then_some(best.peer.id)
    }
}

impl Lag {
    fn is_stall(&self) -> bool {
        self.until - self.since >= STALLED_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::peer_of;

    #[tokio::test(start_paused = true)]
    async fn a_member_that_copies_a_snapshot_has_not_stalled_until_the_parts_stop() {
        let mut stalls = Stalls::default();
        for second in 0..100 {
            let learner = Follower {
                peer: peer_of("a", "host:1"),
                silent_for: None,
                lag: 1,
                acknowledged: 0,
                copied: second.min(60) / 10,
            };
            stalls.note(&[learner], |_| true);
            assert_eq!(stalls.has_stalled("a"), second >= 75, "{second}");
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    }
}
