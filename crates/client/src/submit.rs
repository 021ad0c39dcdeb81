//! Saves a circuit in the store: whole, or as its first round.

mod carried;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use rand::seq::IndexedRandom;
use regraft_circuit::Circuit;
use regraft_diff::Rewrite;
use regraft_job::protocol::WORKERS_READING;
use regraft_job::{Round, learned};
use regraft_node::{Client, Error, GroupSpec};
use regraft_owner::regions::{Base, Outcome, Recut, Site, Timeouts, pack_home};
use tokio::sync::Semaphore;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::round_follower::{KnownRoots, found_regions};
use crate::start::Start;
use crate::subject::Subject;

const REFUSED: &str = "the cluster refused the circuit";
const RETRY: Duration = Duration::from_millis(250);
/// How many nodes are asked for their search threads, and how long they have to answer.
const SAMPLED_NODES: usize = 8;
const SAMPLE_PATIENCE: Duration = Duration::from_secs(1);

/// About how many search threads the cluster has.
pub(crate) async fn count_workers(client: &Client) -> Option<usize> {
    let (cluster, client) = (client.cluster()?, client.with_patience(SAMPLE_PATIENCE));
    let searching: Vec<_> = cluster.members().iter().filter(|it| it.search).collect();
    let sample: Vec<_> = searching.sample(&mut rand::rng(), SAMPLED_NODES).collect();
    let statuses = join_all(sample.iter().map(|member| client.status(&member.name))).await;
    let readings = statuses
        .iter()
        .flatten()
        .flat_map(|status| &status.readings);
    let threads = readings.filter(|reading| reading.name == WORKERS_READING);
    let threads: Vec<f64> = threads.map(|reading| reading.value).collect();
    let mean = threads.iter().sum::<f64>() / threads.len() as f64;
    Some((if threads.is_empty() { 1.0 } else { mean } * searching.len() as f64) as usize)
}

/// The symptom of a circuit that `cause` keeps out of the store.
pub(crate) fn unsaved(cause: &Error) -> String {
    format!("it could not be saved: {cause}")
}

/// The saving of one circuit.
pub(crate) struct Submission<'a> {
    pub site: &'a Site,
    pub subject: &'a Subject,
    /// The rewrites to start from, if this circuit is to hold a copy.
    pub rewrites: &'a [Arc<Rewrite>],
    pub uploads: &'a Semaphore,
    /// Left with the last error.
    pub symptom: &'a mut Option<String>,
    /// The diffs to start from, until they are saved or refused.
    pub start: Option<Start>,
}

impl Submission<'_> {
    /// Saves the circuit in a group of its own.
    pub async fn whole(&mut self) -> anyhow::Result<GroupSpec> {
        let (input, frame) = (
            &self.subject.original().searched(),
            self.subject.encoded_frame(),
        );
        loop {
            let spec = self.save(input, &frame, self.rewrites).await?;
            if self.save_start(&spec).await {
                self.note_carried(&spec);
                return Ok(spec);
            }
        }
    }

    /// Saves and announces the first round after `home`, and returns the circuit's own group.
    pub async fn cut(
        &mut self,
        home: Base,
        now_ms: u64,
        known: &mut KnownRoots,
    ) -> anyhow::Result<GroupSpec> {
        let (site, input) = (self.site, self.subject.original().searched());
        while let Err(cause) = site.client.check_room_for(&input).await {
            if cause.is_permanent() {
                return Err(cause).context(REFUSED);
            }
            *self.symptom = Some(unsaved(&cause));
            sleep(RETRY).await;
        }
        let mut opening = self.found_opening(&home, &input, now_ms).await;
        let mut founded = self.found_cut(&home, opening.clone(), now_ms, known).await;
        if let (Err(_), Some(round)) = (&founded, &opening) {
            self.close_everywhere(&round.part.circuits[0].spec).await;
            founded = self.found_cut(&home, opening.clone(), now_ms, known).await;
        }
        if let Err(cause) = &founded
            && opening.take().is_some()
        {
            self.start_cold(format!("{cause:#}"));
            founded = self.found_cut(&home, None, now_ms, known).await;
        }
        let (spec, frame, mut round) = founded?;
        round.home.spec = spec.clone();
        if site.local.is_none() {
            self.subject.retained.keep_frame(spec.id, frame);
        }
        let holder = &mut round.part.circuits[0];
        let shared = save_rewrites(&site.client, &holder.spec, self.rewrites).await;
        holder.has_rewrites = !self.rewrites.is_empty() && shared.is_ok();
        *self.symptom = Some("it could not be announced".into());
        if let Some(mut opening) = opening {
            self.note_carried(&opening.part.circuits[0].spec);
            opening.home.spec = spec.clone();
            round.parent = Some(opening.id());
            site.announce(opening).await?;
        }
        site.announce(round).await?;
        Ok(spec)
    }

    /// Saves the circuit's own group, and the regions that are cut from its input or from the outcome of its
    /// `opening`. Returns that group, its frame and their round.
    async fn found_cut(
        &mut self,
        home: &Base,
        opening: Option<Round>,
        now_ms: u64,
        known: &mut KnownRoots,
    ) -> anyhow::Result<(GroupSpec, Vec<u8>, Round)> {
        let (site, input) = (self.site, self.subject.original().searched());
        let times = (now_ms, home.end_ms(now_ms));
        let start = self.start.as_ref();
        let outcome = Outcome {
            pick: start.and_then(|it| it.pick),
            circuit: start.map_or(&input, |it| &it.result).clone(),
        };
        let mut frame = self.subject.encoded_frame();
        let recut = block_in_place(|| {
            let base = (opening.clone()).map_or(home.clone(), |round| Base::Round(round.into()));
            let mut recut = Recut::new(base, vec![Some(outcome)], site.library.gate_set(), times);
            let mut labels = std::mem::take(&mut recut.labels);
            if let Some(opening) = &opening {
                labels = vec![0; input.gates.len()];
                known.insert(opening.part.circuits[0].spec.id, input.clone());
            }
            pack_home(&labels, &mut frame);
            recut
        });
        let empty = Arc::new(Circuit::new(input.wires));
        let regions = async { found_regions(site, recut, known).await.context(REFUSED) };
        let (spec, round) = tokio::try_join!(self.save(&empty, &frame, &[]), regions)?;
        Ok((spec, frame, round))
    }

    /// Tries again for as long as that may help.
    async fn save(
        &mut self,
        root: &Arc<Circuit>,
        frame: &[u8],
        rewrites: &[Arc<Rewrite>],
    ) -> anyhow::Result<GroupSpec> {
        let (name, mut waits) = (&self.subject.name, false);
        let timeouts = Timeouts::default();
        loop {
            let mut site = match waits {
                true => self.site.with_room_for(root).await,
                false => self.site.clone(),
            };
            site.client = site.client.waiting_for_room(false);
            let permit = self.uploads.acquire().await?;
            let saved = async {
                let spec = site.found_after(&timeouts, name, (root, frame)).await?;
                save_rewrites(&site.client, &spec, rewrites)
                    .await
                    .map(|()| spec)
            };
            let cause = match saved.await {
                Ok(spec) => return Ok(spec),
                Err(cause) if cause.is_permanent() => {
                    return Err(cause).context(REFUSED);
                }
                Err(cause) => cause,
            };
            drop(permit);
            tracing::warn!(%cause, "cannot save {name} yet");
            *self.symptom = Some(unsaved(&cause));
            waits = site.note_shortage(&cause);
            sleep(RETRY).await;
        }
    }
}

async fn save_rewrites(
    client: &Client,
    spec: &GroupSpec,
    rewrites: &[Arc<Rewrite>],
) -> Result<(), Error> {
    for note in learned::to_notes(rewrites) {
        client.save_note(spec, note).await?;
    }
    Ok(())
}
