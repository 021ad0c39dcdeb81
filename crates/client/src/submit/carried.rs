//! Saves what is carried from an earlier result, before any worker hears of its circuit.
//!
//! Carried diffs would cross the seams of any cut. So a circuit that is to be cut has an *opening*: a
//! first round of one region, which holds them. The second round is cut from their result at once.
//!
//! A group that is lost meanwhile is replaced. If the store refuses them, the search starts cold.

use std::sync::Arc;
use std::time::Duration;

use regraft_circuit::Circuit;
use regraft_job::Round;
use regraft_job::announcement::Announcement;
use regraft_job::protocol::Experience;
use regraft_node::{Error, GroupSpec};
use regraft_owner::regions::{Base, Outcome, Recut, insist, is_out_of_reach};
use regraft_store::Wire;
use tokio::time::{sleep, timeout};

use super::{RETRY, Submission};

/// How long the slowest replica of an opening may take to hear that it is closed.
const CLOSING: Duration = Duration::from_secs(30);

impl Submission<'_> {
    /// Saves the start, if there is one, in `group`, whose root is the whole input. If this returns false,
    /// the circuit needs another group.
    pub(super) async fn save_start(&mut self, group: &GroupSpec) -> bool {
        let Err(cause) = self.send_start(group).await else {
            return true;
        };
        self.abandon(group);
        match cause.is_permanent() {
            true => self.start_cold(cause),
            false => tracing::warn!(
                "a group of {} is out of reach; it is saved in another",
                self.subject.name
            ),
        }
        false
    }

    async fn send_start(&mut self, group: &GroupSpec) -> Result<(), Error> {
        let (Some(start), client) = (&self.start, &self.site.client) else {
            return Ok(());
        };
        let what = format!("save what is carried for {}", self.subject.name);
        // Without the note, diffs in a group that is not open would show a loss.
        if self.site.local.is_none() {
            let note = || {
                Announcement::Carried(group.id, start.gain)
                    .to_bytes()
                    .into()
            };
            insist(&what, || client.announce(&self.site.job, note())).await?;
        }
        for batch in &start.batches {
            while let Err(cause) = client.save(group, batch.clone()).await {
                if cause.is_permanent() || is_out_of_reach(client, group).await {
                    return Err(cause);
                }
                tracing::warn!(%cause, "cannot {what} yet");
                *self.symptom = Some(super::unsaved(&cause));
                sleep(RETRY).await;
            }
        }
        Ok(())
    }

    /// Closes a `group` that will not be searched, so that it gives way on a node that is short of memory.
    fn abandon(&self, group: &GroupSpec) {
        let (client, group) = (self.site.client.clone(), group.clone());
        tokio::spawn(async move { client.begin_closing(&group).await });
    }

    /// Waits until each replica of the `opening` that answers is closed. Until then it keeps its memory, and
    /// its node takes that to be for good.
    pub(super) async fn close_everywhere(&self, opening: &GroupSpec) {
        let client = &self.site.client;
        let closing = async {
            for node in &opening.replicas {
                while (client.group_status(node, opening.id).await)
                    .is_ok_and(|it| !it.stats.is_closing)
                {
                    let _tried_again = client.begin_closing(opening).await;
                    sleep(RETRY).await;
                }
            }
        };
        let _or_the_regions_are_refused_again = timeout(CLOSING, closing).await;
    }

    pub(super) fn start_cold(&mut self, cause: impl std::fmt::Display) {
        if let Some(start) = self.start.take() {
            start.give_up(&self.subject.name, cause);
        }
    }

    /// Notes for the report that `group` holds the start.
    pub(super) fn note_carried(&mut self, group: &GroupSpec) {
        if let Some(start) = self.start.take() {
            (self.subject.carried).get_or_init(|| (Some(group.id), start.gain.two_qubit));
        }
    }

    /// Saves the opening, if anything is carried and the nodes take it.
    pub(super) async fn found_opening(
        &mut self,
        home: &Base,
        input: &Arc<Circuit>,
        now_ms: u64,
    ) -> Option<Round> {
        let site = self.site;
        let mut round = loop {
            self.start.as_ref()?;
            let (pick, circuit) = (None, input.clone());
            let whole = vec![Some(Outcome { pick, circuit })];
            let recut = Recut::moved(home.clone(), whole, site.library.gate_set(), now_ms);
            let founded = site.found_regions(recut).await;
            let round = founded.map_err(|cause| self.start_cold(cause)).ok()?;
            if self.save_start(&round.part.circuits[0].spec).await {
                break round;
            }
        };
        if site.local.is_none() {
            // Nobody will search it, and its regions may need its memory.
            let _closed_again_at_the_end = site
                .client
                .begin_closing(&round.part.circuits[0].spec)
                .await;
        }
        let start = self.start.as_ref()?;
        if start.is_complete {
            // Regions that have any experience get no first pass.
            round.experience = Experience::default().to_bytes();
        }
        Some(round)
    }
}
