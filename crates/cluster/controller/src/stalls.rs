//! Finds the voters whose logs stand still, though their nodes send heartbeats: a disk has stalled, or the
//! log has stopped. Such a voter is as good as dead, and such a learner holds up every change of voters.

use std::collections::BTreeMap;
use std::time::Duration;

use regraft_consensus::Follower;
use regraft_runtime::time::Instant;

use crate::machine::split_contact;

/// As long as a large snapshot may take.
const STALLED_AFTER: Duration = Duration::from_secs(15);
/// One that has been replaced is not chosen again for so long.
const MEMORY: Duration = Duration::from_secs(600);

/// The followers that lag, by name.
#[derive(Default)]
pub(crate) struct Stalls(BTreeMap<String, Lag>);

/// A time in which a follower has acknowledged nothing more.
struct Lag {
    acknowledged: u64,
    since: Instant,
    until: Instant,
}

impl Stalls {
    /// Takes how the `followers` stand now. One whose node is not `heard` is the planner's to replace.
    pub fn note(&mut self, followers: &[Follower], is_heard: impl Fn(&str) -> bool) {
        let (now, mut earlier) = (Instant::now(), std::mem::take(&mut self.0));
        for follower in followers {
            let (name, acknowledged) = (
                split_contact(&follower.peer.address).0,
                follower.acknowledged,
            );
            let same = earlier
                .remove(name)
                .filter(|it| it.acknowledged == acknowledged);
            if follower.lag > 0 && is_heard(name) {
                let since = same.map_or(now, |it| it.since);
                self.0.insert(
                    name.into(),
                    Lag {
                        acknowledged,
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
}

impl Lag {
    fn is_stall(&self) -> bool {
        self.until - self.since >= STALLED_AFTER
    }
}
