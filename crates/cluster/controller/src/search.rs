//! Paces a link's search for the leader.
//!
//! While a cluster has none, all of its nodes search at once. So each must ask few, or their calls and
//! handshakes keep the voters from electing one.

use std::time::Duration;

use regraft_runtime::random::random;
use regraft_runtime::time::Instant;
use regraft_store::BlobId;

use crate::pace::Pace;

/// The least gap once some node has named voters. An election takes about as long.
const INFORMED_GAP: Duration = Duration::from_secs(4);
const MAX_GAP: Duration = Duration::from_secs(16);
/// So many may be silent before that slows the search. A zone may be down.
const FREE_SILENCES: u32 = 4;
/// In one lap, all nodes together ask about so many voters besides their likeliest.
const POLLS_PER_LAP: usize = 150;
/// After so long a link turns to other voters, since those that it asks may be cut off.
const POLL_TURN: Duration = Duration::from_secs(2);

/// One request's calls to the voters that it knows of. One that does not answer is passed over.
pub(crate) struct Poll {
    breadth: usize,
    replies: usize,
    /// Gives each request an order of its own.
    salt: u64,
    began: Instant,
}

impl Poll {
    pub fn new(nodes: usize) -> Self {
        Self {
            breadth: (POLLS_PER_LAP / nodes.max(1)).max(1),
            replies: 0,
            salt: random(),
            began: Instant::now(),
        }
    }

    /// Which of `voters`, whose first is the likeliest, to call now.
    pub fn next<'a>(
        &self,
        voters: &'a [String],
        is_free: impl Fn(&&String) -> bool,
    ) -> Option<&'a String> {
        voters.first().filter(&is_free).or_else(|| {
            let salt = self.salt ^ (self.began.elapsed().as_secs() / POLL_TURN.as_secs());
            let free = voters
                .iter()
                .filter(|it| self.replies < self.breadth && is_free(it));
            free.min_by_key(|it| BlobId::of(&[it.as_bytes(), &salt.to_le_bytes()].concat()).0)
        })
    }

    pub fn note_reply(&mut self, is_from_likeliest: bool) {
        self.replies += usize::from(!is_from_likeliest);
    }

    pub fn begin_lap(&mut self) {
        self.replies = 0;
    }
}

/// One request's calls to other nodes. A node that refuses the connection costs nothing, and does not slow it.
pub(crate) struct Search<'a> {
    contacts: &'a [String],
    next: usize,
    /// The last that was taken, until it answers or is late.
    pending: Option<&'a String>,
    /// The last that has answered. It is asked in each lap, on the connection that there is.
    witness: Option<&'a String>,
    silences: u32,
    gap: Duration,
    since: Instant,
}

impl<'a> Search<'a> {
    pub fn new(contacts: &'a [String]) -> Self {
        Self {
            contacts,
            next: 0,
            pending: None,
            witness: None,
            silences: 0,
            gap: Duration::ZERO,
            since: Instant::now(),
        }
    }

    /// Whom to call now, of those that `is_free`.
    pub fn next(&mut self, is_free: impl Fn(&&String) -> bool) -> Option<&'a String> {
        self.pending = None;
        if self.witness.is_some_and(|it| is_free(&it)) || self.since.elapsed() < self.gap {
            return self.witness.filter(is_free);
        }
        let lap = self.contacts.iter().enumerate().cycle().skip(self.next);
        let (place, contact) = lap.take(self.contacts.len()).find(|it| is_free(&it.1))?;
        (self.next, self.pending) = (place + 1, Some(contact));
        self.pending
    }

    pub fn note_reply(&mut self, from: &str, names_voters: bool) {
        let is_new = self.witness.is_none_or(|it| it != from);
        if let Some(contact) = self.contacts[..self.next]
            .iter()
            .rfind(|it| is_new && *it == from)
        {
            self.witness = Some(contact);
        }
        if self.pending.take_if(|it| *it == from).is_some() {
            self.slow_down();
        }
        if names_voters {
            self.gap = self.gap.max(self.most(INFORMED_GAP));
        }
    }

    pub fn note_silence(&mut self) {
        if self.pending.take().is_some() {
            self.silences += 1;
            if self.silences > FREE_SILENCES {
                self.slow_down();
            }
        }
    }

    fn slow_down(&mut self) {
        (self.gap, self.since) = (
            self.most(MAX_GAP).min(Pace::LEAST_HEDGE.max(2 * self.gap)),
            Instant::now(),
        );
    }

    /// A small cluster bears more: all of its nodes together make 20 connections a second.
    fn most(&self, gap: Duration) -> Duration {
        gap.min(Duration::from_millis(50) * self.contacts.len() as u32)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_of_a_large_cluster_asks_two_voters_in_a_lap_and_all_in_time() {
        let voters = Vec::from_iter((0..9).map(|it| it.to_string()));
        for (nodes, expected) in [(12, 9), (1_000, 2)] {
            let (mut poll, mut called) = (Poll::new(nodes), BTreeSet::new());
            for _ in 0..500 {
                let mut lap = Vec::new();
                poll.begin_lap();
                while let Some(voter) = poll.next(&voters, |it| !lap.contains(it)) {
                    poll.note_reply(lap.is_empty());
                    lap.push(voter);
                }
                assert_eq!(lap.len(), expected);
                called.extend(lap);
                tokio::time::advance(POLL_TURN).await;
            }
            assert_eq!(called.len(), voters.len());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_minute_without_a_leader_costs_few_connections_in_a_large_cluster() {
        let contacts = Vec::from_iter((0..1_000).map(|it| it.to_string()));
        for names_voters in [None, Some(false), Some(true)] {
            let (mut search, mut called) = (Search::new(&contacts), BTreeSet::new());
            for _ in 0..240 {
                let mut lap = Vec::new();
                while let Some(contact) = search.next(|it| !lap.contains(it)) {
                    lap.push(contact);
                    match names_voters {
                        Some(names_voters) => search.note_reply(contact, names_voters),
                        None => search.note_silence(),
                    }
                }
                called.extend(lap);
                tokio::time::advance(Pace::LEAST_HEDGE).await;
            }
            assert!((4..=15).contains(&called.len()), "{}", called.len());
        }
    }
}
