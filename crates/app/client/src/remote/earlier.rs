//! Offers earlier proofs to a job's owners, which choose among them. One that the cluster holds already is
//! only named, and not sent. What the owners find decides which pairs [may go](crate::uncarried).

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use regraft_check::ProofError;
use regraft_control::{Circuit, CircuitId, JobKey, Stored};
use regraft_job::stored::{Attachment, FileGroup, Notes, Writer, attachment};
use regraft_node::Client;
use regraft_owner::carrying::OUT_OF_TIME;
use regraft_owner::earlier::{Candidate, Claims, EarlierProof, EarlierProofs, Fingerprint, Role};
use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use serde::Deserialize;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::control::{find, summaries};
use super::fetch::best_so_far;
use super::groups::{self, Memo};
use super::shown::Shown;
use super::survey::files_of;
use crate::deadline::GRACE;
use crate::inputs::InputFile;
use crate::memory::Room;
use crate::seal;
use crate::source::Source;
use crate::sources::{Sources, is_folder, proofs_in_folder, warn};
use crate::stamp::Stamp;

/// Finding and sending proofs gets one part in so many of the job's time.
const PARTS_OF_TIME: u32 = 3;
/// The memory for proofs that are read at once, and how many times its size one takes while it is.
const READING_BYTES: u64 = 128 << 20;
const MEMORY_PER_PROOF: u64 = 4;
/// A longer one is that of a huge circuit, and no owner could hold it.
const MAX_PROOF_BYTES: u64 = 400 << 20;
/// A smaller proof is sent sooner than it is looked for.
const SMALL_PROOF_BYTES: u64 = 1 << 20;
const MANIFESTS_AT_ONCE: usize = 64;

type ByHash = HashMap<[u8; 32], EarlierProof>;

/// See the module.
pub(super) struct Earlier {
    client: Client,
    job: JobKey,
    /// The output folder, if a result of the very same input there is to be the start.
    pub resumes: Option<PathBuf>,
    /// What the cluster holds of the job that filled that folder.
    held: OnceCell<ByHash>,
    /// What a client with an output folder has listed of `--from`.
    pub sources: Option<Arc<Sources>>,
    /// The files that each proof was offered from, by its hash.
    offered: Mutex<HashMap<[u8; 32], Vec<Stamp>>>,
    /// Whether owners can compare their inputs with every proof of the folder.
    is_complete: AtomicBool,
}

impl Earlier {
    pub fn new(client: &Client, job: JobKey) -> Self {
        Self {
            client: client.clone(),
            job,
            resumes: None,
            held: OnceCell::new(),
            sources: None,
            offered: Mutex::default(),
            is_complete: AtomicBool::new(false),
        }
    }

    /// Takes over the claims that the owner of `input` has left in the `note` of its first round.
    pub fn note_claims(&self, input: &InputFile, note: &[u8]) {
        let Some((sources, claims)) = self.sources.as_ref().zip(Claims::in_note(note)) else {
            return;
        };
        let (uncarried, offered) = (sources.uncarried(), self.offered.lock());
        for (hash, claim) in claims.by_hash {
            let stamps = offered.get(&hash).into_iter().flatten();
            stamps.for_each(|&stamp| uncarried.claim(input.stem(), stamp, claim));
        }
        if claims.is_matched && self.is_complete.load(Relaxed) {
            uncarried.note_matched(input.stem());
        }
    }

    /// The proof that the output folder has for the result `name`. It is added to `writer` if need be.
    pub async fn to_resume(
        &self,
        name: &str,
        writer: &mut Writer,
    ) -> anyhow::Result<Option<Attachment>> {
        let Some(folder) = &self.resumes else {
            return Ok(None);
        };
        let path = folder.join(name).with_extension("proof");
        let Some(Ok(file)) = path.is_file().then(|| File::open(&path)) else {
            return Ok(None);
        };
        if file.metadata()?.len() > SMALL_PROOF_BYTES
            && let Ok(hash) = spawn_blocking(move || seal::hash(&path)).await?
            && let Some(held) = self
                .held
                .get_or_init(|| self.held_of(folder))
                .await
                .get(hash.as_bytes())
        {
            return Ok(Some(held.proof.clone()));
        }
        Ok(Some(writer.add_from(file).await?.into()))
    }

    /// The encoded list of the proofs that `--from` stands for. It warns of all that cannot be had.
    pub async fn list(&self, batch: &super::Batch, inputs: &[InputFile]) -> Option<Vec<u8>> {
        let (from, proofs) = (batch.from.as_deref()?, Mutex::default());
        let gather = async {
            match from.to_str().filter(|_| !is_folder(from)) {
                Some("latest") => {
                    if from.join("report.json").exists() {
                        tracing::warn!(
                            "--from latest is the last job; give ./latest for that folder"
                        );
                    }
                    self.of_job(&self.latest(&batch.terms.name).await?, &proofs)
                        .await
                }
                Some(id) => self
                    .of_job(id, &proofs)
                    .await
                    .context("it is no folder of results"),
                None => self.of_folder((from, inputs), &proofs).await,
            }
        };
        let gathered = timeout(batch.time / PARTS_OF_TIME, gather).await;
        if let Err(cause) = gathered.ok().context(OUT_OF_TIME).flatten() {
            warn(from, format!("{cause:#}"));
        }
        let (source, mut proofs) = (from.display().to_string(), proofs.into_inner());
        proofs.sort_by(|a: &EarlierProof, b| {
            (&a.stem, a.proof.file.hash).cmp(&(&b.stem, b.proof.file.hash))
        });
        (!proofs.is_empty()).then(|| EarlierProofs { source, proofs }.encode())
    }

    /// The job of this `name` that has finished last, and has a result. One that is postponed counts from its deadline.
    async fn latest(&self, name: &Option<String>) -> anyhow::Result<String> {
        let jobs = summaries(&self.client).await?.into_iter();
        let namesakes =
            jobs.filter(|it| it.submission.name == *name && it.failed + it.imported < it.circuits);
        let finished = namesakes.filter_map(|it| {
            let end_ms = it
                .finished_ms
                .or(it.is_postponed.then_some(it.deadline_ms))?;
            Some((end_ms, it.submission.id))
        });
        Ok(finished
            .max()
            .context("no job of this --name has finished")?
            .1)
    }

    async fn of_job(&self, id: &str, proofs: &Mutex<Vec<EarlierProof>>) -> anyhow::Result<()> {
        let (key, job) = find(&self.client, id).await?;
        let is_over = job.deadline_ms() <= self.client.control().now_ms();
        let (ended, mut postponed): (Vec<_>, Vec<_>) =
            ((0..).zip(job.circuits)).partition(|it| it.1.ending.is_some());
        postponed.retain(|_| is_over);
        let results =
            (ended.into_iter()).filter_map(|(_, it)| Some((files_of(&it.ending?)?, it.name)));
        let results = Vec::from_iter(results);
        ensure!(
            !results.is_empty() || !postponed.is_empty(),
            "job {id} has no final results; fetch it, and give the folder"
        );
        let read = |(files, name): (Stored, String)| async move {
            let group = FileGroup::locate(&self.client, files.group).await?;
            let result = group.result(files.manifest).await?;
            let fingerprint = result.attachments.get(attachment::FINGERPRINT);
            let fingerprint = group
                .attached(fingerprint.context("it has no fingerprint")?)
                .await?;
            let proof = Attachment {
                elsewhere: Some(files.group),
                file: result.proof,
            };
            let fingerprint = Fingerprint::decode(&fingerprint)?;
            proofs.lock().push(EarlierProof {
                stem: name.strip_suffix(".qasm").unwrap_or(&name).into(),
                role: Role::Other,
                has_diffs: true,
                fingerprint,
                proof,
            });
            anyhow::Ok(())
        };
        let read = &read;
        let read_stale = |(place, circuit): (u32, Circuit)| async move {
            match self
                .stale_best(CircuitId { job: key, place }, &circuit)
                .await?
            {
                Some(files) => read((files, circuit.name)).await,
                None => Ok(()),
            }
        };
        let reads = stream::iter(results).map(read);
        let stale_reads = stream::iter(postponed).map(read_stale);
        let outcomes = stream::select(
            reads.buffer_unordered(MANIFESTS_AT_ONCE),
            stale_reads.buffer_unordered(MANIFESTS_AT_ONCE),
        );
        let outcomes: Vec<_> = outcomes.collect().await;
        anyhow::Result::from_iter(outcomes).context("some of its results cannot be read")
    }

    /// The cheapest copy of a `circuit` that has not ended, if it has any gain.
    async fn stale_best(&self, id: CircuitId, circuit: &Circuit) -> anyhow::Result<Option<Stored>> {
        let Some(input) = circuit.input.filter(|_| !circuit.rounds.is_empty()) else {
            return Ok(None);
        };
        let group = FileGroup::locate(&self.client, input.files.group).await?;
        let mut notes = Notes::from_iter(group.notes().await?);
        let notes = notes.circuits.entry(id.place).or_default();
        let mut asked = None;
        if circuit.owner.is_some() {
            let shown = Shown::of(Some(circuit), notes);
            let best = best_so_far(&self.client, (id, &group), (shown, notes));
            asked = best.await.ok();
        }
        let best = asked.or(notes.best).map(|it| it.files);
        ensure!(
            best.is_some() || circuit.best.is_none(),
            "no copy of the best of {} is saved; fetch it, and give the folder",
            circuit.name
        );
        Ok(best)
    }

    /// The proofs that the cluster still has of the job whose report is in `folder`.
    async fn held_of(&self, folder: &Path) -> ByHash {
        #[derive(Deserialize)]
        struct Named {
            job: String,
        }
        let (report, proofs) = (folder.join("report.json"), Mutex::default());
        let gather = async {
            ensure!(report.is_file());
            let Named { job } =
                serde_json::from_slice(&spawn_blocking(|| std::fs::read(report)).await??)?;
            self.of_job(&job, &proofs).await
        };
        let _the_others_are_sent = timeout(GRACE, gather).await;
        let by_hash = |it: EarlierProof| (it.proof.file.hash, it);
        proofs.into_inner().into_iter().map(by_hash).collect()
    }

    async fn of_folder(
        &self,
        (folder, inputs): (&Path, &[InputFile]),
        proofs: &Mutex<Vec<EarlierProof>>,
    ) -> anyhow::Result<()> {
        let (path, inputs) = (folder.to_owned(), inputs.to_vec());
        let sources = match &self.sources {
            Some(sources) => sources.proofs.clone(),
            None => spawn_blocking(move || proofs_in_folder(&path, &inputs)).await??,
        };
        let offering = Offering {
            earlier: self,
            held: Arc::new(self.held_of(folder).await),
            runs: groups::runs(sources.iter().map(|it| it.stamp.bytes)),
            groups: Memo::default(),
            room: Room::new(READING_BYTES),
            sources,
        };
        let keep = async |(place, source): (usize, &Source)| match offering.offer(place).await {
            Ok(Offer::Made(proof, is_sketched)) => {
                self.offered
                    .lock()
                    .entry(proof.proof.file.hash)
                    .or_default()
                    .push(source.stamp);
                proofs.lock().push(*proof);
                is_sketched
            }
            Ok(Offer::Withheld) => {
                if let Some(sources) = &self.sources {
                    (sources.uncarried()).claim(
                        &source.stem,
                        source.stamp,
                        source.claim_unplaced(),
                    );
                }
                true
            }
            Err(cause) => {
                warn(&source.path, format!("{cause:#}"));
                false
            }
        };
        let outcomes = join_all(offering.sources.iter().enumerate().map(keep)).await;
        self.is_complete
            .store(outcomes.into_iter().all(|it| it), Relaxed);
        Ok(())
    }
}

/// What has become of one proof of a folder.
enum Offer {
    /// The cluster has it. Unless there was the memory to sketch it, only its name and its very input lead to it.
    Made(Box<EarlierProof>, bool),
    /// No owner could use it.
    Withheld,
}

/// The proofs of a folder, on their way to the cluster.
struct Offering<'a> {
    earlier: &'a Earlier,
    sources: Arc<[Source]>,
    held: Arc<ByHash>,
    runs: Vec<Range<usize>>,
    groups: Memo<usize, FileGroup>,
    room: Room,
}

impl Offering<'_> {
    /// Does `work` with the proof at `place`, on a thread that may block.
    async fn with<T: Send + 'static>(
        &self,
        place: usize,
        work: impl FnOnce(&Source) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let sources = self.sources.clone();
        Ok(spawn_blocking(move || work(&sources[place])).await?)
    }

    async fn offer(&self, place: usize) -> anyhow::Result<Offer> {
        let source = &self.sources[place];
        let _turn = self.room.take(MEMORY_PER_PROOF * source.stamp.bytes).await;
        let bytes = Arc::new(self.with(place, Source::read).await??);
        let ids = self
            .with(place, |it| {
                it.outline()
                    .and_then(|_| it.ids.context(ProofError::NotAProof))
            })
            .await?;
        let is_too_long = source.stamp.bytes > MAX_PROOF_BYTES;
        let ids = match ids {
            // A short one is sent, so that its circuit is known to have nothing to lose.
            _ if source.is_bare() && source.stamp.bytes > SMALL_PROOF_BYTES => {
                return Ok(Offer::Withheld);
            }
            Ok(ids) if !is_too_long => ids,
            unusable => {
                warn(
                    &source.path,
                    unusable.map_or_else(
                        |it| it.to_string(),
                        |_| "it is too long to be carried".into(),
                    ),
                );
                return Ok(Offer::Withheld);
            }
        };
        let made = |fingerprint, proof| {
            let (stem, role, has_diffs) = (source.stem.clone(), source.role, source.has_diffs());
            Box::new(EarlierProof {
                stem,
                role,
                has_diffs,
                fingerprint,
                proof,
            })
        };
        let (held, file) = (self.held.clone(), bytes.clone());
        if !held.is_empty()
            && let Some(held) =
                spawn_blocking(move || held.get(blake3::hash(&file).as_bytes()).cloned()).await?
        {
            return Ok(Offer::Made(made(held.fingerprint, held.proof), true));
        }
        let sketch = self
            .with(place, |it| it.sketch(u64::MAX).map(Option::<&_>::cloned))
            .await?;
        let listed = self.with(place, |it| it.listed()).await?;
        let (is_sketched, fingerprint) = (
            sketch.is_ok(),
            Fingerprint::new(ids, listed, sketch.unwrap_or(None)),
        );

        let (Earlier { client, job, .. }, run) = (self.earlier, groups::run_of(&self.runs, place));
        let all_bytes = self.sources[self.runs[run].clone()]
            .iter()
            .map(|it| it.stamp.bytes)
            .sum();
        let found = FileGroup::found(client, *job, format!("proofs {run}"), all_bytes);
        let group = self.groups.get(run, found).await?;
        let mut writer = group.writer();
        let (file, elsewhere) = (writer.add(&bytes).await?, Some(group.id()));
        writer.save().await?;
        Ok(Offer::Made(
            made(fingerprint, Attachment { elsewhere, file }),
            is_sketched,
        ))
    }
}
