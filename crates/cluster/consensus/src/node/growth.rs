//! Keeps the old disks of a cluster that has grown since from going on by themselves.
//!
//! The gate hears the voters of the latest log that it meets, and bears two old disks. With under five voters those
//! two can be all who answer with a log, and nothing on them shows that others have joined:
//!
//! ```text
//! the backup     a b c
//! the cluster    a b   d e f g h i j     c has lost its disk and its vote
//! ```
//!
//! So such voters first ask every node that may vote by now. If a folder is known to be a copy, they wait for all of those.
//! The later voters knock on the first nodes, which [listen](crate::Config::listening) for that.

use std::collections::BTreeMap;
use std::io;

use futures_util::future::join_all;

use super::Node;
use super::startup::Contacts;
use crate::Peer;
use crate::message::{Reply, Request};
use crate::protocol::{Report, Survey};

impl Node {
    /// [Looks](Node::look), and returns the silent nodes that must be heard before anyone goes on, or be given up by a
    /// recovery: those who may have joined later, and [the rest of a restore](Survey::unheard_after_restore).
    pub(super) async fn look_around(
        &self,
        contacts: &mut Contacts,
    ) -> io::Result<(Survey, Vec<Peer>)> {
        let (survey, mut awaited) = self.look_beyond(contacts).await?;
        let is_only_touched = self.config.is_copy && self.config.is_in_place;
        if awaited.is_empty()
            && !is_only_touched
            && let Ok(part) = survey.sufficient_part()
        {
            awaited = part.unheard_after_restore();
            awaited.retain(|it| !survey.reports.contains_key(&it.id));
        }
        Ok((survey, awaited))
    }

    /// Looks also beyond a log that [may be outgrown](Survey::may_be_outgrown).
    async fn look_beyond(&self, contacts: &mut Contacts) -> io::Result<(Survey, Vec<Peer>)> {
        let mut survey = self.look(contacts).await?;
        if !survey.may_be_outgrown() || self.state.lock().has_recovered {
            return Ok((survey, Vec::new()));
        }
        let outsiders = self.outsiders(&survey).await;
        let reports = join_all(outsiders.iter().map(|it| self.peek(it))).await;
        let (latest, mut silent, mut has_grown) = (&survey.latest().1.history, Vec::new(), false);
        for (peer, report) in outsiders.into_iter().zip(reports) {
            match report.map(|it| it.history) {
                Some(it) if it.last() > latest.last() && !it.is_foreign_to(latest) => {
                    contacts.insert(peer.id, peer);
                    has_grown = true;
                }
                Some(_) => {}
                None => silent.push(peer),
            }
        }
        if has_grown {
            let known = latest.last();
            survey = self.look(contacts).await?;
            // Whoever has shown the later log must be heard again.
            if survey.latest().1.history.last() <= known {
                let unheard = |it: &&Peer| !survey.reports.contains_key(&it.id);
                let unheard = contacts.values().filter(unheard).cloned().collect();
                return Ok((survey, unheard));
            }
        }
        let is_restored = survey.reports.values().any(|it| it.is_copy);
        silent.retain(|_| is_restored && survey.may_be_outgrown());
        Ok((survey, silent))
    }

    /// Those that this node or an empty disk knows of, and that `survey` has neither heard nor got as voters. A node
    /// with no log may well be a member of the cluster that has grown.
    async fn outsiders(&self, survey: &Survey) -> Vec<Peer> {
        let members = survey.membership().map(|it| &it.members);
        let is_empty = |it: &Peer| {
            let report = survey.reports.get(&it.id).filter(|_| it.id != self.id());
            report.is_some_and(|it| it.membership.is_none())
        };
        let empty = Vec::from_iter(members.iter().flat_map(|it| it.peers()).filter(is_empty));
        let lists = join_all(empty.iter().map(|it| self.call(it, Request::Candidates))).await;
        let told = lists.into_iter().flat_map(|reply| match reply {
            Some(Reply::Candidates(peers)) => peers,
            _ => Vec::new(),
        });
        let known = told.chain(self.transport.candidates()).filter(|peer| {
            !survey.reports.contains_key(&peer.id)
                && !members.is_some_and(|it| it.is_voter(peer.id))
        });
        let known = BTreeMap::from_iter(known.map(|it| (it.id, it)));
        known.into_values().collect()
    }

    /// The report of `peer`, which is not woken to fetch a log.
    pub(super) async fn peek(&self, peer: &Peer) -> Option<Report> {
        let probe = Request::Probe {
            from: self.config.me.clone(),
            has_log: false,
            start: None,
        };
        match self.call(peer, probe).await? {
            Reply::Report(report) if report.is_valid() => Some(report),
            _ => None,
        }
    }
}
