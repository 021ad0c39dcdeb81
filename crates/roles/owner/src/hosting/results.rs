//! A lowered circuit on a node: its search, its reports to control, and the saving of its results.

mod closing;
mod desertion;
mod gathering;
mod reporting;
mod rounds;
mod saving;
mod staging;
mod starting;
mod timeline;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::FutureExt;
use regraft_circuit::Cost;
use regraft_control::{Best, Ending, Fence};
use regraft_job::Demand;
use regraft_job::stored::{SavedResult, attachment};
use regraft_report::StopReason;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::{Generations, GroupId};
use tokio::sync::Notify;

use self::staging::Staging;
use super::intake::Dossier;
use super::schedule::LEAST_WRITING_MS;
use super::tenure::{NodeFault, Tenure};
use crate::blocking::{in_background, work_on};
use crate::following::COUNTS_PATIENCE;
use crate::owner::RETRY;
use crate::owner::drafts::Drafts;
use crate::pace::writing_s;
use crate::{CheckedCircuit, Following, Mandate, Owner, Recipe, Syndromes};

/// What a node can send to five replicas while all the others do the same.
const SAVED_BYTES_PER_MS: u64 = 20_000;
/// What a packed result takes for each gate, and its proof for each step.
const BYTES_PER_GATE: u64 = 6;
const BYTES_PER_STEP: u64 = 1;

/// See the module.
pub(super) struct Work {
    dossier: Dossier,
    recipe: Recipe,
    staging: Arc<Staging>,
    following: Following,
    owner: Owner,
    staging_ms: u64,
    /// What it has taken to carry an earlier result over.
    carrying: Mutex<Duration>,
    /// Why the reported best is not checked, while it is not.
    lack: Mutex<Option<String>>,
    /// Why some of its saved diffs may be gone, if control has told of that.
    loss: Mutex<Option<String>>,
    /// Whether its closing has ended without some saved diffs, for any other reason.
    lacks_gain: AtomicBool,
    /// The searched cost of the last graph on which control has had its word.
    reported_at: Mutex<Option<Cost>>,
    /// The last best that control has accepted.
    accepted: Mutex<Option<Best>>,
    /// Is notified again and again while a reader waits for a report.
    report_wanted: Notify,
    /// Whether a group on the way to its best has no replica left, so that no successor could follow it.
    is_sole_holder: AtomicBool,
    /// Whether control has heard no search thread ever since the middle of the search.
    is_deserted: AtomicBool,
    /// The latest result, after the searched cost that it is of. It is held while one is saved.
    saved: tokio::sync::Mutex<Option<(Cost, SavedResult)>>,
}

impl Dossier {
    /// Where its owner notes each decision that a recovery may lose.
    pub fn drafts(&self) -> Drafts {
        Drafts::new(self.files.clone(), self.manifest_id, self.brief.recoveries)
    }
}

impl Work {
    /// Places the `lowered` circuit.
    pub async fn open(
        tenure: &Tenure,
        (dossier, recipe): (Dossier, Recipe),
        lowered: crate::Lowered,
    ) -> anyhow::Result<Self> {
        let (node, Fence { circuit, epoch }) = (&tenure.node, tenure.fence);
        let (took, brief) = (lowered.took, &dossier.brief);
        let original = tenure.place(&dossier, &recipe, lowered).await?;
        let (gates, staging_ms) = (original.size, (1e3 * writing_s(&original, took)) as u64);
        let has_syndromes = || {
            !(original.given())
                .program()
                .syndrome_extraction(original.checker.library().gate_set())
                .is_empty()
        };
        if recipe.syndromes == Syndromes::Free
            && brief.circuit.rounds.is_empty()
            && work_on(gates, has_syndromes)
        {
            tenure.warn(Syndromes::warning(&dossier.manifest.name));
        }
        let stem = format!(
            "{:x}-{}-{}-{epoch}",
            circuit.job.epoch.0, circuit.job.number, circuit.place
        );
        let staging = Arc::new(Staging {
            node: node.clone(),
            original,
            paths: ["qasm", "proof"].map(|it| node.folder.join(&stem).with_extension(it)),
            spoilt: Notify::new(),
            submitted_ms: brief.submitted_ms,
            timeline: Mutex::default(),
        });
        let keeps_steps = dossier
            .manifest
            .attachments
            .contains_key(attachment::REWRITES);
        let buffers = node.buffers(keeps_steps).context(NodeFault::Disk)?;
        let checked = work_on(gates, || {
            CheckedCircuit::new(dossier.manifest.name.clone(), staging.clone(), &buffers)
        });
        let following = Following::new(
            node.client.clone(),
            node.capacity.for_circuit(),
            checked.into(),
        )
        .observed_by(staging.clone());
        let others = brief
            .submission
            .gates
            .saturating_sub(dossier.manifest.text.bytes / regraft_job::BYTES_PER_GATE);
        let mandate = Mandate {
            fence: tenure.fence,
            seed: recipe.seed,
            demand: Demand::new(
                (gates, others),
                brief.threads as usize,
                Some(brief.nodes as usize),
                recipe.regions,
            ),
            submitted_ms: brief.submitted_ms,
            time: dossier.time(),
            min_gain: recipe.min_gain,
            moments: tenure.moments.subscribe(),
            local: None,
        };
        let owner = Owner::new(following.clone(), mandate).drafting_in(dossier.drafts());
        Ok(Self {
            accepted: Mutex::new(brief.circuit.best.clone()),
            dossier,
            recipe,
            staging,
            following,
            owner,
            staging_ms,
            carrying: Mutex::default(),
            lack: Mutex::default(),
            loss: Mutex::default(),
            lacks_gain: AtomicBool::new(false),
            reported_at: Mutex::default(),
            report_wanted: Notify::new(),
            is_sole_holder: AtomicBool::new(false),
            is_deserted: AtomicBool::new(false),
            saved: Default::default(),
        })
    }

    /// What it would take to write and save its result now.
    pub fn writing_ms(&self) -> u64 {
        let checked = &self.following.checked;
        let bytes =
            BYTES_PER_GATE * checked.size() as u64 + BYTES_PER_STEP * checked.proof_writer.steps();
        LEAST_WRITING_MS + self.staging_ms + bytes / SAVED_BYTES_PER_MS
    }

    /// Those of earlier owners, and its own.
    pub fn rounds(&self) -> crate::Rounds {
        let (earlier, own) = (
            &self.dossier.brief.circuit.rounds,
            self.owner.committed.lock(),
        );
        crate::Rounds::of(earlier.iter().chain(own.iter()))
    }

    /// Whether it has gain that may be nowhere else.
    pub fn may_be_sole_holder(&self) -> bool {
        let checked = &self.following.checked;
        checked.cost() < checked.input_cost && self.following.is_way_in_doubt()
    }

    /// Those on which its last result rests.
    pub fn halts(&self) -> Vec<(GroupId, Generations)> {
        self.owner.halts()
    }

    pub fn region_gates(&self) -> usize {
        self.following.checked.line().largest_root()
    }

    /// Frees it, which for a large circuit takes a while.
    pub fn discard(self: Arc<Self>) {
        in_background(self.following.checked.size(), move || drop(self));
    }

    /// Has the circuit searched, and saves its last result.
    pub async fn see_through(self: &Arc<Self>, tenure: &Arc<Tenure>) -> anyhow::Result<Ending> {
        let outcome = self.search_and_save(tenure).await;
        // A spoilt proof keeps only the words of its error.
        outcome.map_err(
            |cause| match self.staging.spoilt.notified().now_or_never() {
                Some(()) => cause.context(NodeFault::Disk),
                None => cause,
            },
        )
    }

    async fn search_and_save(self: &Arc<Self>, tenure: &Arc<Tenure>) -> anyhow::Result<Ending> {
        tokio::select! {
            biased;
            () = self.staging.spoilt.notified() => {
                let cause = self.following.checked.proof_writer.take().err();
                return Err(cause.unwrap_or_else(|| anyhow!("its proof is spoilt")).context(NodeFault::Disk));
            }
            searched = self.search(tenure) => searched?,
        }
        if let Some(cause) = self
            .owner
            .lack_of_gain(self.dossier.brief.circuit.rounds.len())
        {
            let name = &self.following.checked.name;
            tracing::warn!("{name} is incomplete: {cause}");
            self.lacks_gain.store(true, Relaxed);
            if self.loss.lock().is_none() {
                tenure.warn(format!("{name}: {cause}"));
            }
        }
        let (
            Following {
                checked, capacity, ..
            },
            began,
        ) = (&self.following, Instant::now());
        let stage = async {
            let (saved, _core) = (self.saved.lock().await, capacity.core().await);
            let stage = || {
                checked
                    .turn_to_cheapest()
                    .and_then(|()| checked.stage_last())
            };
            let marks = &self.dossier.marks;
            anyhow::Ok((saved, marks.around(|| work_on(checked.size(), stage)).await))
        };
        let patience = (tenure.time_left() / 3).clamp(RETRY, COUNTS_PATIENCE);
        let ((), staged) = tokio::join!(biased; self.owner.count(patience), stage);
        let (mut saved, pair) = staged?;
        let pair = pair?;
        let stopped = match self.owner.searched().early_end {
            Some(reason) => reason,
            None if tenure.is_interrupted.load(Relaxed) => StopReason::Interrupted,
            None => StopReason::Deadline,
        };
        let promised = self.dossier.brief.circuit.promised();
        let reaches = |cost| promised.is_none_or(|it| cost <= it);
        let (cost, staged) = (pair.figures.after.cost(), began.elapsed());
        let mut copy = None;
        if !reaches(cost) || self.dossier.inherited.is_some_and(|it| it.cost < cost) {
            copy = self.cheapest_copy(tenure, cost).await?;
        }
        if !reaches(copy.map_or(cost, |it| it.cost)) {
            self.confirm_loss(tenure).await?;
        }
        let result = match copy {
            Some(copy) if reaches(copy.cost) => self.make_last(tenure, copy, stopped).await?,
            Some(copy) => copy,
            None => self.save(tenure, pair, stopped).await?,
        };
        let (name, expected_ms, left) = (&checked.name, self.writing_ms(), tenure.time_left());
        tracing::debug!(name, ?staged, saved = ?began.elapsed(), expected_ms, ?left, "a result is saved");
        *saved = Some((checked.cost(), result));
        Ok(match result.is_last {
            true => Ending::Final(result.cost, result.files),
            false => Ending::Stale(result.cost, result.files),
        })
    }
}
