//! Saves a result, with its part of the report.

mod promoting;

use std::fs::File;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use regraft_circuit::Cost;
use regraft_files::Staged;
use regraft_job::patience::Patience;
use regraft_job::stored::{Attachments, FileGroup, Note, ResultManifest, SavedResult, attachment};
use regraft_report::{Part, Sample, StopReason};
use regraft_runtime::sync::Mutex;
use regraft_store::Wire;
use tokio::time::timeout;

use super::Work;
use crate::blocking::work_on;
use crate::following::COUNTS_PATIENCE;
use crate::hosting::intake::Dossier;
use crate::hosting::tenure::{NodeFault, Tenure};
use crate::owner::RETRY;
use crate::pace::overhead;
use crate::{Following, Original, Pair, Picks, attachments_of, is_ample};

impl Work {
    /// Saves the checked best as a result that is not final, unless that is saved already.
    pub async fn save_copy(&self, tenure: &Tenure) -> anyhow::Result<SavedResult> {
        let (
            Following {
                checked, capacity, ..
            },
            mut saved,
        ) = (&self.following, self.saved.lock().await);
        let cost = checked.cost();
        if let Some((_, result)) = saved.filter(|(of, result)| *of <= cost || result.is_last) {
            return Ok(self.or_inherited(result));
        }
        let stage = capacity.compute(checked.size(), || {
            checked.appraise().and_then(|_| checked.stage_copy())
        });
        let ((), pair) = tokio::join!(biased; self.owner.count(COUNTS_PATIENCE), stage);
        let result = self.save(tenure, pair?, StopReason::Fetched).await?;
        Ok(self.or_inherited(saved.insert((cost, result)).1))
    }

    /// An earlier owner's copy is the cheaper one if the way to it is lost.
    fn or_inherited(&self, own: SavedResult) -> SavedResult {
        (self.dossier.inherited)
            .filter(|it| it.cost < own.cost)
            .unwrap_or(own)
    }

    /// The cheapest true copy below `limit`, which anyone may have saved since this owner began.
    pub(super) async fn cheapest_copy(
        &self,
        tenure: &Tenure,
        limit: Cost,
    ) -> anyhow::Result<Option<SavedResult>> {
        let mut notes = self.dossier.files.notes().await.unwrap_or_default();
        let place = tenure.fence.circuit.place;
        notes.extend(self.dossier.inherited.map(|it| Note::Result(place, it)));
        tenure.checked_copy(self.subject(), notes, limit).await
    }

    fn subject(&self) -> (&Dossier, &Original) {
        (&self.dossier, self.following.checked.original())
    }

    /// Makes a `copy` from before this owner the last result, since it has nothing as cheap.
    pub(super) async fn make_last(
        &self,
        tenure: &Tenure,
        copy: SavedResult,
        stopped: StopReason,
    ) -> anyhow::Result<SavedResult> {
        let (files, place) = (&self.dossier.files, tenure.fence.circuit.place);
        let lacks_way = (self.accepted()).is_some_and(|it| !self.following.checked.has_passed(&it));
        let save = || async {
            let mut manifest = files.result(copy.files.manifest).await?;
            let mut part = Part::from_json(&files.read(&manifest.report).await?)?;
            let circuit = &mut part.circuit;
            (circuit.stale, circuit.incomplete) = (false, self.is_incomplete() || lacks_way);
            (circuit.stopped, circuit.fault) = (stopped, None);
            part.warnings.extend(self.loss_warning());
            let mut writer = files.writer();
            manifest.report = writer.add(&part.to_json()).await?;
            let files = writer.result(place, &manifest, copy.cost, true);
            let (cost, is_last) = (copy.cost, true);
            writer.save().await.map(|()| SavedResult {
                cost,
                is_last,
                files,
            })
        };
        let saved = tenure.insist(save).await;
        let saved = saved.context("its result could not be saved")?;
        tenure.or_cheaper_copy(self.subject(), saved).await
    }

    fn is_incomplete(&self) -> bool {
        self.lacks_gain.load(Relaxed) || self.loss.lock().is_some()
    }

    fn loss_warning(&self) -> Option<String> {
        let name = &self.following.checked.name;
        (self.loss.lock().as_ref()).map(|it| format!("{name}: {it}"))
    }

    /// The part of the report for `pair`.
    fn part(&self, tenure: &Tenure, pair: &Pair, stopped: StopReason, is_stale: bool) -> Part {
        let (checked, brief) = (&self.following.checked, &self.dossier.brief);
        let mut circuit = checked.report(pair.figures.clone(), None, stopped, is_stale);
        let workers = self.following.settle(&mut circuit);
        let is_spelt = checked.original().checker.library().is_lowered_for_search();
        let time = Duration::from_millis(tenure.due_ms().saturating_sub(brief.submitted_ms))
            .saturating_sub(overhead(tenure.round_trip(), is_spelt) + *self.carrying.lock());
        let had_time = is_ample(
            time,
            brief.job_circuits as usize,
            brief.submission.gates.max(checked.size() as u64),
        );
        // A job whose time was gone before it began would have had no search anyway.
        let lacks_workers = brief.threads == 0 && brief.submission.time_ms > 0;
        let searched = self.owner.searched();
        searched.explain(&mut circuit, had_time || lacks_workers);
        circuit.incomplete = stopped != StopReason::Fetched && self.is_incomplete();
        if self.following.has_found_gain() {
            // Even if no replica has told its counts.
            let diffs = &mut circuit.diffs;
            diffs.saved = diffs.saved.max(diffs.chosen);
            diffs.proposed = diffs.proposed.max(diffs.saved);
        }
        // A steward takes carried diffs for a sign of search.
        let is_only_carried = circuit.carried > 0
            && circuit.stopped == StopReason::Deadline
            && workers.is_empty()
            && !self.following.has_found_gain();
        let has_lost_workers = circuit.stopped == StopReason::Deadline
            && self.is_deserted.load(Relaxed)
            && (brief.threads > 0 || !workers.is_empty());
        if circuit.fault.is_some() && brief.threads == 0
            || is_only_carried && lacks_workers
            || has_lost_workers
        {
            circuit.stopped = StopReason::Fault;
            circuit.fault = Some("no node that answers has a search thread".into());
        }
        if let Some(lack) = self
            .lack
            .lock()
            .clone()
            .filter(|_| is_stale || circuit.fault.is_some())
        {
            (circuit.stopped, circuit.fault) = (StopReason::Fault, Some(lack));
        }
        if is_stale && stopped != StopReason::Fetched {
            circuit.stopped = StopReason::Fault;
            circuit.fault.get_or_insert_with(|| {
                let cause = self.loss.lock().as_ref().map(|it| format!(": {it}"));
                let cause = cause.unwrap_or_default();
                format!("every copy of a better result that was reported is lost{cause}")
            });
        }
        let (before, after) = (circuit.before.two_qubit, circuit.after.two_qubit);
        let searched = self.staging.timeline.lock().samples().into_iter();
        let searched = searched.map(|(ms, removed)| {
            (
                ms,
                (checked.input_cost.two_qubit - removed)
                    .min(before)
                    .max(after),
            )
        });
        let (now_ms, mut effort) = (
            self.staging.job_ms(),
            self.staging.timeline.lock().effort.clone(),
        );
        effort.push((now_ms, circuit.search_seconds.unwrap_or(0.0)));
        let effort = effort.iter().map(|&(ms, seconds)| (ms as f64, seconds));
        let timeline = searched.chain([(now_ms, after)]);
        let timeline = timeline
            .map(|(ms, two_qubit)| Sample {
                seconds: ms as f64 / 1e3,
                core_seconds: regraft_report::interpolate(effort.clone(), ms as f64),
                two_qubit,
            })
            .collect();
        let warnings = tenure
            .warnings()
            .into_iter()
            .chain(self.following.account.lock().cold_start.clone())
            .chain(checked.warning())
            .chain(self.loss_warning().filter(|_| !is_stale))
            .collect();
        Part {
            circuit,
            workers,
            timeline,
            warnings,
        }
    }

    /// Some of the nodes that are down, if control soon tells of any.
    async fn unheard_nodes(&self) -> Option<String> {
        const MOST: usize = 8;

        let overview = timeout(RETRY, self.following.client.control().overview())
            .await
            .ok()?
            .ok()?;
        let down = overview.nodes.into_iter().filter(|(_, it)| !it.is_up());
        let names = down.map(|(_, it)| it.profile.name);
        let names = Vec::from_iter(names.chain(overview.last_workers).take(MOST));
        (!names.is_empty()).then(|| names.join(", "))
    }

    /// Saves `pair` with all that lets it stand alone.
    pub(super) async fn save(
        &self,
        tenure: &Tenure,
        pair: Pair,
        stopped: StopReason,
    ) -> anyhow::Result<SavedResult> {
        let (checked, cost) = (&self.following.checked, pair.figures.after.cost());
        let Dossier {
            brief,
            files,
            manifest_id,
            ..
        } = &self.dossier;
        let is_last =
            stopped != StopReason::Fetched && brief.circuit.promised().is_none_or(|it| cost <= it);
        let (mut part, more) = work_on(checked.size(), || {
            let mut more = attachments_of(checked.original(), &pair.figures)?;
            if is_last && pair.figures.unchanged.is_none() {
                let picks = Picks::of(&checked.best_line());
                more.push((Picks::ATTACHMENT, picks.to_bytes()));
                more.push((crate::Rounds::ATTACHMENT, self.rounds().to_bytes()));
            }
            if is_last && checked.buffers.keeps_steps {
                more.push((attachment::EARNINGS, self.following.earnings().encode()));
            }
            anyhow::Ok((self.part(tenure, &pair, stopped, !is_last), more))
        })?;
        if let Some(fault) = &mut part.circuit.fault
            && let Some(nodes) = self.unheard_nodes().await
        {
            *fault += &format!("; control does not hear {nodes}");
        }
        let report = part.to_json();
        let open = |file: &Staged| {
            File::open(file.part().expect("it is written")).context(NodeFault::Disk)
        };
        let save = async |files: FileGroup| {
            let (mut writer, mut attachments) = (files.writer(), Attachments::new());
            for (name, bytes) in &more {
                attachments.insert((*name).into(), writer.add(bytes).await?.into());
            }
            let manifest = ResultManifest {
                input: *manifest_id,
                circuit: writer.add_written(open(&pair.circuit)?).await?,
                proof: writer.add_written(open(&pair.proof)?).await?,
                report: writer.add(&report).await?,
                attachments,
            };
            let files = writer.result(tenure.fence.circuit.place, &manifest, cost, is_last);
            writer.save().await.map(|()| SavedResult {
                cost,
                is_last,
                files,
            })
        };
        let patience = Mutex::new(Patience::new(self.following.client.patience()));
        let attempt = || async {
            let mut own = *patience.lock();
            own.begin();
            let saved = save(files.with_patience(own.time())).await;
            own.fail();
            *patience.lock() = own;
            saved
        };
        let saved = tenure.insist(attempt).await;
        let saved = saved.context("its result could not be saved")?;
        match stopped {
            StopReason::Fetched => Ok(saved),
            _ => tenure.or_cheaper_copy(self.subject(), saved).await,
        }
    }
}
