//! The owner of a [huge](crate::huge) circuit. It only cuts and joins: each piece is a circuit of control, with an
//! ordinary owner on any node.
//!
//! A successor does the same again, but finds that pieces exist or have finished. So it checks no proof, and
//! no search is lost or waits for it.

mod pieces;
mod timetable;
mod trail;

use std::collections::VecDeque;
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use regraft_circuit::Cost;
use regraft_control::{Brief, Command, Ending};
use regraft_job::stored::{FileGroup, ResultManifest, SavedResult, Segments, attachment};
use regraft_node::plain_replica_bytes;
use regraft_report::{Part, Sample, StopReason};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::{JoinSet, block_in_place};
use regraft_runtime::time::Instant;
use tokio::sync::mpsc;
use tokio::time::sleep;

use self::pieces::{End, Pieces, SAVES_AHEAD, Saved, UnderWay};
use self::timetable::{Needs, Timetable};
use self::trail::Trail;
use super::intake::Dossier;
use super::tenure::{NodeFault, Tenure};
use crate::earlier::Fingerprint;
use crate::huge::{Outcome, Piece, Row, Written, lacks, owner_bytes};
use crate::owner::{RETRY, commit};
use crate::{Lowered, Original, Recipe};

/// How many pieces' results are read at once. Each takes some tens of MiB with its proof.
const READS_AHEAD: usize = 8;
/// What packing and saving a result's text takes.
const SAVED_GATES_PER_MS: u64 = 4_000;

/// Saves a proof while it grows.
struct ProofSaver {
    segments: mpsc::Sender<Vec<u8>>,
    task: UnderWay<Segments>,
}

impl ProofSaver {
    fn new(tenure: Arc<Tenure>, files: FileGroup) -> Self {
        let (segments, mut waiting) = mpsc::channel::<Vec<u8>>(2);
        let task = UnderWay::new(async move {
            let mut saved = Segments::default();
            while let Some(bytes) = waiting.recv().await {
                saved.push(tenure.insist(|| files.save(&bytes)).await?, &bytes);
            }
            Ok(saved)
        });
        Self { segments, task }
    }

    async fn add(&self, bytes: Vec<u8>) {
        let _its_end_tells = self.segments.send(bytes).await;
    }

    async fn end(self) -> anyhow::Result<Segments> {
        drop(self.segments);
        self.task.end().await
    }
}

/// See the module.
pub(super) struct Splitting {
    tenure: Arc<Tenure>,
    dossier: Dossier,
    original: Arc<Original>,
    row: Row,
    pieces: Arc<Pieces>,
    /// Takes those that control lacks, in their order.
    saves: mpsc::Sender<UnderWay<Saved>>,
    /// By their numbers, each piece so far after its place in the row.
    made: Vec<(usize, Piece)>,
    proof: ProofSaver,
    /// The least cost that control may have heard of.
    reported: Arc<Mutex<Option<Cost>>>,
    /// What to say of a piece that has failed, if one has.
    lack: Option<String>,
    /// Whether the best of such a piece was out of reach.
    has_lost_gain: bool,
}

impl Splitting {
    /// Has the `lowered` circuit searched, and saves its result. Its reading `began` then.
    pub async fn see_through(
        tenure: Arc<Tenure>,
        (dossier, recipe): (Dossier, Recipe),
        (lowered, began): (Lowered, Instant),
    ) -> anyhow::Result<Ending> {
        let lowered = block_in_place(|| lowered.keep_in_place(&recipe))?;
        let (brief, name) = (&dossier.brief, &dossier.manifest.name);
        let attached = [attachment::EARLIER, attachment::REWRITES]
            .map(|it| dossier.manifest.attachments.contains_key(it));
        lacks(name, &recipe, attached).for_each(|it| tenure.warn(it));
        let (gates, growth) = (lowered.input.size as u64, lowered.library.growth);
        let writing_ms = lowered.writing_time().as_millis() as u64 + gates / SAVED_GATES_PER_MS;
        let others = (brief.submission.gates)
            .saturating_sub(dossier.manifest.text.bytes / regraft_job::BYTES_PER_GATE);
        let share = gates as f64 / (gates + others) as f64;
        let cores = share * brief.threads as f64;
        let split = brief.circuit.split.as_ref();
        let count = split.map_or_else(
            || recipe.pieces(gates as usize, cores),
            |it| it.count as usize,
        );
        let at_once = (share * fitting(&tenure, brief, gates / count as u64)? as f64) as u64;

        let original = Arc::new(lowered.input);
        let cut = || {
            block_in_place(|| {
                Row::new(original.clone(), count, recipe.seed)
                    .map(|it| it.with_min_gain(recipe.min_gain))
            })
        };
        let row = dossier.marks.around(cut).await?;
        commit(
            &tenure.node.client,
            Command::Split(tenure.fence, row.input_cost(), count as u32),
        )
        .await?;
        let needs = Needs {
            submitted_ms: brief.submitted_ms,
            gates,
            count: count as u64,
            at_once: at_once.max(1),
            cores,
            reading_ms: began.elapsed().as_millis() as u64,
            writing_ms: writing_ms
                + crate::pace::overhead(tenure.round_trip(), false).as_millis() as u64,
        };
        let timetable = Timetable::new(needs, tenure.now_ms(), tenure.due_ms());
        tracing::info!(name, lowered = ?lowered.took, ?timetable, "a huge circuit is cut");
        let (saves, saved) = mpsc::channel(SAVES_AHEAD);
        let this = Self {
            saves,
            pieces: Pieces::new((tenure.clone(), &dossier), timetable, row.input_cost()),
            proof: ProofSaver::new(tenure.clone(), dossier.files.clone()),
            reported: Arc::new(Mutex::new(brief.circuit.best.as_ref().map(|it| it.cost))),
            made: Vec::new(),
            lack: None,
            has_lost_gain: false,
            tenure,
            dossier,
            original,
            row,
        };
        let adding = UnderWay::new(this.pieces.clone().add_all(saved));
        tokio::select! {
            biased;
            Err(cause) = adding.end() => Err(cause),
            ending = this.run(timetable.needs, growth) => ending,
        }
    }

    async fn run(mut self, needs: Needs, growth: usize) -> anyhow::Result<Ending> {
        let mut watchers = JoinSet::from_iter([self.pieces.clone().follow_deadline()]);
        let first = needs
            .at_once
            .max(self.pieces.count() as u64)
            .min(needs.count);
        while self.made.len() < first as usize && self.pieces.is_wanted(self.made.len()) {
            self.add_piece(self.made.len()).await;
        }
        self.log("its pieces are out");
        block_in_place(|| self.row.prepare().map(drop))?;
        let bound = cost_bound(&self.original, self.row.input_cost(), growth)?;
        let reports = (self.reported.clone(), self.dossier.brief.job_circuits);
        let trail = Trail::new(
            self.dossier.files.clone(),
            self.tenure.fence.circuit.place,
            (self.row.input_cost(), needs.count as u32),
        );
        watchers.spawn(self.pieces.clone().report_gains(bound, reports, trail));

        self.take_results(needs).await?;
        self.log("all its pieces are back");
        drop(watchers);
        self.finish().await
    }

    fn job_time(&self) -> Duration {
        Duration::from_millis(
            self.tenure
                .now_ms()
                .saturating_sub(self.dossier.brief.submitted_ms),
        )
    }

    fn log(&self, event: &str) {
        let (name, pieces) = (&self.dossier.manifest.name, self.made.len());
        tracing::info!(name, pieces, after = ?self.job_time(), "a huge circuit: {event}");
    }

    /// Has the region at `place` searched, unless the time for that runs out.
    async fn add_piece(&mut self, place: usize) {
        let (number, (piece, input)) = (self.made.len(), block_in_place(|| self.row.piece(place)));
        if number >= self.dossier.brief.circuit.pieces().len()
            && let Ok(room) = self.saves.reserve().await
        {
            let terms = (&self.dossier, self.row.recipe());
            room.send(
                self.pieces
                    .clone()
                    .save(number, (input, piece.gates as u64), terms),
            );
        }
        self.made.push((place, piece));
    }

    /// Puts the result of each piece into the row, while the others go on. That makes room for one that has waited for
    /// its turn. If none had to, it gives a new piece with the one before it.
    async fn take_results(&mut self, needs: Needs) -> anyhow::Result<()> {
        let (count, mut reads) = (needs.count as usize, VecDeque::new());
        let mut moves_seams = self.made.len() == count;
        for number in 0.. {
            if number == self.made.len() {
                break;
            } else if number == count {
                self.log("its seams have moved");
            }
            let unread = number + reads.len()..self.made.len().min(number + READS_AHEAD);
            reads.extend(unread.map(|it| UnderWay::new(self.pieces.clone().end(it))));
            self.proof.add(self.row.take_proof()).await;
            let outcome = match reads.pop_front().expect("it has begun").end().await? {
                None => None,
                Some(End::Result(outcome)) => Some(*outcome),
                Some(End::Failed(place, reason)) => self.salvage(place, &reason).await,
            };
            let (place, piece) = (self.made[number].0, &self.made[number].1);
            if let Some(([result, proof], part)) = outcome {
                block_in_place(|| self.row.replace((place, piece), [&result, &proof], part))?;
            }
            let is_wanted = self.pieces.is_wanted(self.made.len());
            // A successor might get another best of a piece that has failed, and from it other pieces.
            moves_seams &= is_wanted && number < count && self.lack.is_none();
            if is_wanted && self.made.len() < count {
                self.add_piece(self.made.len()).await;
            } else if moves_seams && place > 0 {
                block_in_place(|| self.row.move_seam(place - 1))?;
                self.add_piece(place - 1).await;
            }
        }
        Ok(())
    }

    /// What the piece at `place` of the job had gained before it failed for this `reason`.
    async fn salvage(&mut self, place: u32, reason: &str) -> Option<Outcome> {
        // What has ended the piece's owners may end this one too.
        let _step = self.dossier.marks.begin().await;
        let outcome = self.pieces.clone().salvage(place, self.row.recipe()).await;
        self.has_lost_gain |= outcome.is_err();
        self.lack = Some(match &outcome {
            Ok(Some(_)) => {
                format!("a piece of it has failed, and has its best until then: {reason}")
            }
            Ok(None) => format!("a piece of it has no result: {reason}"),
            Err(cause) => {
                format!("a piece of it has no result: {reason}; nor can its best be had: {cause:#}")
            }
        });
        let mut outcome = outcome.ok()??;
        outcome.1.circuit.incomplete = true;
        Some(outcome)
    }

    /// Writes the result, and saves it with all that lets it stand alone.
    async fn finish(self) -> anyhow::Result<Ending> {
        let Self {
            tenure,
            dossier,
            row,
            mut proof,
            ..
        } = self;
        let (name, files, place) = (
            &dossier.manifest.name,
            &dossier.files,
            tenure.fence.circuit.place,
        );
        let (path, began) = (tenure.node.folder.join("huge.qasm"), Instant::now());
        std::fs::create_dir_all(&tenure.node.folder).context(NodeFault::Disk)?;
        let write = || block_in_place(|| row.write(name, &path));
        let (written, mut part): (Written, Part) = dossier.marks.around(write).await?;
        let staged = began.elapsed();
        if written.is_whole_proof {
            proof = ProofSaver::new(tenure.clone(), files.clone());
        }
        proof.add(written.proof).await;
        let proof = proof.end().await?.file();

        let (cost, report) = (written.figures.after.cost(), &mut part.circuit);
        let is_worse = self.reported.lock().is_some_and(|it| it < cost);
        if tenure.is_interrupted.load(Relaxed) && report.stopped == StopReason::Deadline {
            report.stopped = StopReason::Interrupted;
        }
        report.incomplete |= self.has_lost_gain;
        if report.stale || is_worse {
            let loss = "a better result that was reported is lost, or cannot be written";
            (report.stale, report.stopped) = (true, StopReason::Fault);
            report.fault = Some(loss.into());
        } else if self.lack.is_some() && report.diffs.chosen == 0 {
            (report.stopped, report.fault) = (StopReason::Fault, self.lack);
        } else if report.had_no_time() && self.pieces.has_changed_owners.load(Relaxed) {
            let fault = "none of its pieces was searched: their owners gave them back, or were lost, until no time was left";
            (report.stopped, report.fault) = (StopReason::Fault, Some(fault.into()));
        } else {
            part.warnings
                .extend(self.lack.map(|it| format!("{name}: {it}")));
        }
        let is_final = !report.stale;
        part.warnings.extend(tenure.warnings());
        part.timeline.push(Sample {
            core_seconds: report.search_seconds.unwrap_or(0.0),
            seconds: tenure.now_ms().saturating_sub(dossier.brief.submitted_ms) as f64 / 1e3,
            two_qubit: cost.two_qubit,
        });
        let fingerprint = block_in_place(|| Fingerprint::of(&self.original)).encode();
        let save = async |is_last| {
            let (mut writer, text) = (
                files.writer(),
                written.circuit.part().expect("it is written"),
            );
            let manifest = ResultManifest {
                input: dossier.manifest_id,
                circuit: writer
                    .add_from(File::open(text).context(NodeFault::Disk)?)
                    .await?,
                proof: proof.clone(),
                report: writer.add(&part.to_json()).await?,
                attachments: [(
                    attachment::FINGERPRINT.into(),
                    writer.add(&fingerprint).await?.into(),
                )]
                .into(),
            };
            let stored = writer.result(place, &manifest, cost, is_last);
            writer.save().await.map(|()| stored)
        };
        if self.pieces.has_assumed() {
            let copy = async {
                let _the_last_one_tells = tenure.insist(|| save(false)).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                confirmed = self.pieces.confirm() => confirmed?,
                () = async { sleep(RETRY).await; copy.await } => {}
            }
        }
        let stored = tenure
            .insist(|| save(is_final))
            .await
            .context("its result could not be saved")?;
        let own = SavedResult {
            cost,
            is_last: is_final,
            files: stored,
        };
        let result = tenure
            .or_cheaper_copy((&dossier, &self.original), own)
            .await?;
        let left = tenure.time_left();
        tracing::info!(name, ?staged, saved = ?began.elapsed(), ?left, "a huge circuit is saved");
        Ok(if is_final {
            Ending::Final(result.cost, result.files)
        } else {
            Ending::Stale(result.cost, result.files)
        })
    }
}

/// About how many pieces of so many `gates` the cluster can hold beside their circuit, if its nodes are like this one.
fn fitting(tenure: &Tenure, brief: &Brief, gates: u64) -> anyhow::Result<u64> {
    let (nodes, node_bytes) = (
        u64::from(brief.nodes.max(1)),
        tenure.node.profile.memory_bytes,
    );
    let (replicas, own_bytes) = (
        nodes.min(regraft_store::MAX_REPLICAS as u64),
        brief.circuit.input.map_or(0, |it| it.owner_bytes),
    );
    let piece_bytes =
        owner_bytes(0, gates, &Recipe::default()) + replicas * plain_replica_bytes(gates);
    let fitting = (nodes * node_bytes).saturating_sub(replicas * own_bytes) / piece_bytes;
    anyhow::ensure!(
        fitting > 0 || brief.circuit.split.is_some(),
        anyhow::anyhow!(
            "it would not fit in memory: beside its owner, a piece of it needs {} MiB",
            piece_bytes >> 20
        )
        .context(NodeFault::Memory)
    );
    Ok(fitting)
}

/// For an `original` that costs `lowered`, what a result with some gain is written at, at the most, unless that is no
/// better than the input. No gate is spelt in more than `growth`.
fn cost_bound(
    original: &Original,
    lowered: Cost,
    growth: usize,
) -> anyhow::Result<impl Fn(Cost) -> Option<Cost> + use<>> {
    /// A gate may be folded, and turned round by four others.
    const MOST_TURNED: i64 = 6;

    let bar = original.counts()?.two_qubit - original.surplus();
    let is_spelt =
        original.checker.library().is_lowered_for_search() || !original.directions().is_empty();
    let factor = if is_spelt {
        MOST_TURNED * growth as i64
    } else {
        1
    };
    Ok(move |gain| {
        let Cost { two_qubit, gates } = lowered - gain;
        (two_qubit < bar).then(|| Cost::new(two_qubit, factor * gates))
    })
}
