//! Brings results into the output folder: downloads each, checks it and names it, a few at a time.

mod imported;
mod look_ahead;
mod meter;
mod pieces;
mod recording;
mod stand_in;

use std::iter::zip;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::TryStreamExt;
use regraft_circuit::{Cost, FileBytes};
use regraft_files::Staged;
use regraft_job::learned::Earnings;
use regraft_job::stored::{File, FileGroup, InputManifest, ResultManifest, attachment};
use regraft_node::memory_limit::Gauge;
use regraft_node::{Client, Error};
use regraft_owner::blocking::work_on;
use regraft_owner::earlier::Gain;
use regraft_owner::{ChosenLayout, CouplingChoice, JobLibraries, Pair, Recipe, Target};
use regraft_report::Part;
use regraft_rules::Library;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::{JoinError, spawn_blocking};
use regraft_store::{BlobId, Libraries, Wire};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

use self::meter::{Meter, Metered};
pub(super) use self::pieces::Pieces;
pub(super) use self::recording::{Draft, Shelf, unrecorded};
pub(super) use self::stand_in::{Made, Search, StandIn};
use super::check::check;
use super::groups::{Memo, Transfers};
use super::shown::Shown;
use crate::bytes_of;
use crate::deadline::GLANCE;
use crate::destination::{Destination, Verdict};
use crate::inputs::InputFile;
use crate::memory::{Turn, Turns};
use crate::planner::queue::check_s;
use crate::resources::Resources;
use crate::seal;
use crate::sources::Sources;

/// How many results are on their way at once. Most of them wait for the network or the disk.
const UNDER_WAY: usize = 64;
/// Each may start a few threads, whose stacks would fill the last of a small client's memory.
const BYTES_PER_SLOT: u64 = 8 << 20;
/// While it is checked, so many bytes of a proof take as much memory as a gate.
const PROOF_BYTES_PER_GATE: u64 = 100;

/// A stored result that is to be collected.
pub(super) struct Wanted {
    /// The name that it gets.
    pub name: String,
    pub group: FileGroup,
    pub manifest: BlobId,
    /// The manifest of the input that it must be of, if that is known.
    pub input: Option<BlobId>,
    /// The file that was sent. If it is unchanged, the stored text is not downloaded.
    pub sent: Option<InputFile>,
    /// The user's own file and pairs, to check it against in place of the stored ones.
    pub file: Option<InputFile>,
    pub coupling: Option<CouplingChoice>,
    /// What has been found of the pair that it is to replace.
    pub earlier: Option<Verdict>,
    /// If it may fall short of this, it replaces no cheaper pair, not even with `--force`.
    pub shown: Shown,
}

/// A result that waits beside its place to be checked.
pub(super) struct Downloaded<'a> {
    part: Part,
    input: InputManifest,
    recipe: Recipe,
    /// Its input's gates in memory by its owner's word, if it was held whole. A report leaves the fences out.
    size: Option<u64>,
    proof_bytes: u64,
    /// Its circuit and proof, unless those very files have their names already.
    staged: Option<(Staged, Staged)>,
    earnings: Option<Vec<u8>>,
    layout: Option<ChosenLayout>,
    /// What its diffs remove by its owner's word, if that was needed and could be had.
    gain: Cost,
    metered: Metered<'a>,
    _slot: SemaphorePermit<'a>,
}

/// See the module.
pub(super) struct Collector {
    client: Client,
    pub resources: Arc<Resources>,
    pub libraries: JobLibraries,
    /// The libraries that are not built in, by the hashes of their files.
    attached: Memo<[u8; 32], Arc<Library>>,
    /// Those of imported circuits.
    imported: Libraries,
    pub meter: Meter,
    /// Rises with each step of any download.
    answers: AtomicU64,
    /// Set once time is short: how long downloads may all stand still.
    pub patience: Mutex<Option<Duration>>,
    /// What the rewrites of all results have earned, if that is wanted.
    pub earnings: Option<Mutex<Earnings>>,
    /// The proofs of `--from`, in a client that has submitted the job.
    pub sources: Option<Arc<Sources>>,
    /// A lone circuit endangers no other, so it is tried whatever its size.
    is_lone: bool,
    slots: Semaphore,
    gauge: Gauge,
    /// Apart from the slots, all of which may wait for a cluster that is gone.
    stand_ins: Arc<Semaphore>,
    transfers: Transfers,
    turns: Turns,
    cores: Arc<Semaphore>,
}

impl Collector {
    /// More than so many cores would wait for the network or the disk.
    const MOST_LANES: usize = 8;

    pub fn new(client: &Client, resources: Arc<Resources>, circuits: usize, cores: usize) -> Self {
        let lanes = cores
            .min(regraft_runtime::cpu::cores())
            .min(Self::MOST_LANES);
        resources
            .idle_pool
            .get_or_init(regraft_runtime::thread::Pool::shared);
        Self {
            client: client.clone(),
            resources,
            libraries: JobLibraries::default(),
            attached: Memo::default(),
            imported: Libraries::default(),
            patience: Mutex::default(),
            earnings: None,
            sources: None,
            is_lone: circuits == 1,
            slots: Semaphore::new(UNDER_WAY),
            gauge: Gauge::of_process(),
            transfers: Transfers::default(),
            turns: Turns::of_process(),
            cores: Arc::new(Semaphore::new(cores)),
            answers: AtomicU64::new(0),
            stand_ins: Arc::new(Semaphore::new(UNDER_WAY)),
            meter: Meter::new(lanes),
        }
    }

    /// Returns once time is short and the cluster silent. It counts its own turns and not the time, so a
    /// process that gets no core does not blame the cluster.
    pub async fn stall(&self) {
        let (mut seen, mut silence) = (self.answers.load(Relaxed), Duration::ZERO);
        while self.patience.lock().is_none_or(|it| silence < it) {
            sleep(2 * GLANCE).await;
            let answers = self.answers.load(Relaxed);
            silence += 2 * GLANCE;
            if std::mem::replace(&mut seen, answers) != answers || self.client.is_downloading() {
                silence = Duration::ZERO;
            }
        }
    }

    /// The answer to `request`, unless that [stalls](Collector::stall).
    pub async fn patiently<T, E: Into<anyhow::Error>>(
        &self,
        request: impl Future<Output = Result<T, E>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            biased;
            answer = self.step(request) => answer.map_err(Into::into),
            () = self.stall() => Err(Error::TimedOut.into()),
        }
    }

    async fn step<T, E>(&self, request: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        (request.await).inspect(|_| _ = self.answers.fetch_add(1, Relaxed))
    }

    /// The choices that `input` was stored with.
    pub async fn recipe(&self, group: &FileGroup, input: &InputManifest) -> anyhow::Result<Recipe> {
        let mut library = None;
        if let Some(attached) = input.attachments.get(attachment::LIBRARY) {
            let load = async {
                let text = self.step(group.attached(attached)).await?;
                let load = move || Libraries::default().checker(&text);
                let checker = self.aside(load).await?;
                anyhow::Ok(checker.map_err(anyhow::Error::msg)?.library().clone())
            };
            library = Some(self.attached.get(attached.file.hash, load).await?);
        }
        Recipe::from_bytes(&input.recipe, library)
    }

    /// Saves loading the `library` that this process has sent.
    pub async fn know(&self, library: &Arc<Library>) {
        let hash = blake3::hash(library.compressed_text()).into();
        let _is_ok = self
            .attached
            .get(hash, async { Ok::<_, ()>(library.clone()) })
            .await;
    }

    /// The paths of the circuit and the proof of the result `name`.
    fn paths(&self, name: &str) -> anyhow::Result<[PathBuf; 2]> {
        let is_within = name.split('/').all(|it| !matches!(it, "" | "." | ".."));
        let stem = name.strip_suffix(".qasm").filter(|_| is_within);
        let (stem, out) = (
            stem.context("that is not the name of a result")?,
            self.resources.out.path(),
        );
        Ok([out.join(name), out.join(format!("{stem}.proof"))])
    }

    async fn download_file(
        &self,
        group: &FileGroup,
        file: &File,
        path: &Path,
    ) -> anyhow::Result<Staged> {
        let _turn = self.transfers.turn(file.bytes).await;
        let (mut staged, mut pieces) = (Staged::new(path), group.pieces(file));
        staged.append(|_| Ok(()))?;
        while let Some(piece) = self.step(pieces.try_next()).await? {
            let write = move || {
                staged
                    .append(|out| Ok(out.write_all(&piece)?))
                    .map(|()| staged)
            };
            staged = self.aside(write).await??;
        }
        Ok(staged)
    }

    /// `None` if the very files of `result` are at `paths` already. So a fetch that was killed goes on where it was.
    async fn download_pair(
        &self,
        group: &FileGroup,
        result: &ResultManifest,
        paths: &[PathBuf; 2],
    ) -> anyhow::Result<Option<(Staged, Staged)>> {
        let (stored, named) = (
            [&result.circuit, &result.proof].map(File::clone),
            paths.clone(),
        );
        let is_there = move || zip(&named, &stored).all(|(path, file)| holds(path, file));
        if !self.resources.force && self.aside(is_there).await? {
            return Ok(None);
        }
        let circuit = self.download_file(group, &result.circuit, &paths[0]);
        tokio::try_join!(circuit, self.download_file(group, &result.proof, &paths[1])).map(Some)
    }

    /// Waits until work on so many `gates`, and on a proof of `proof_bytes`, fits in memory.
    async fn turn(&self, gates: u64, proof_bytes: u64) -> anyhow::Result<Turn> {
        self.turns.admit(if self.is_lone { 0 } else { gates })?;
        Ok(self
            .turns
            .take(Some(gates + proof_bytes / PROOF_BYTES_PER_GATE))
            .await)
    }

    /// The same for checking a result by `recipe`. A huge one is checked a few pieces at a time.
    async fn turn_to_check(
        &self,
        (gates, proof_bytes): (u64, u64),
        recipe: &Recipe,
    ) -> anyhow::Result<Turn> {
        match recipe.max_whole() as u64 {
            most if gates > most => Ok(self.turns.take(Some(most)).await),
            _ => self.turn(gates, proof_bytes).await,
        }
    }

    /// See [`Headroom::aside`](crate::headroom::Headroom::aside).
    async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        self.resources.headroom.aside(work).await
    }

    async fn on_a_core<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let (core, this) = (self.cores.clone().acquire_owned().await?, self.clone());
        let outcome = self.aside(move || (work(&this), core).0).await?;
        self.resources.deadline.note_progress();
        outcome
    }

    /// How many of the [`UNDER_WAY`] places one result takes. They are more while memory is short.
    fn places(&self) -> u32 {
        let fitting = (self.gauge.spare_bytes() / BYTES_PER_SLOT).clamp(2, UNDER_WAY as u64);
        (UNDER_WAY as u64 / fitting) as u32
    }

    /// Waits until there may be another download.
    pub async fn slot(&self) -> SemaphorePermit<'_> {
        let slots = self.slots.acquire_many(self.places());
        slots.await.expect("it is never closed")
    }

    pub async fn download<'a>(
        &'a self,
        slot: SemaphorePermit<'a>,
        wanted: &Wanted,
    ) -> anyhow::Result<Downloaded<'a>> {
        let (group, paths) = (&wanted.group, self.paths(&wanted.name)?);
        let metered = self.meter.begin();
        let result = self.step(group.result(wanted.manifest)).await?;
        ensure!(
            wanted.input.is_none_or(|it| it == result.input),
            "the cluster's result is of another input, and is not written"
        );
        let terms = async {
            let both =
                async { tokio::try_join!(group.input(result.input), group.read(&result.report)) };
            let (input, part) = self.step(both).await?;
            let part = Part::from_json(&part).context("its stored report cannot be read")?;
            let recipe = self.recipe(group, &input).await?;
            anyhow::Ok((input, part, recipe))
        };
        let earnings = async {
            let own = (self.earnings.as_ref()).and(result.attachments.get(attachment::EARNINGS))?;
            self.patiently(group.attached(own)).await.ok()
        };
        let gain = async {
            let is_needed = paths[1].exists()
                || self
                    .sources
                    .as_ref()
                    .is_some_and(|it| !it.proofs.is_empty());
            let stored = result
                .attachments
                .get(attachment::GAIN)
                .filter(|_| is_needed)?;
            Gain::from_bytes(&self.patiently(group.attached(stored)).await.ok()?).ok()
        };
        let size = async {
            let stored = result.attachments.get(attachment::SIZE)?;
            let bytes = self.patiently(group.attached(stored)).await.ok()?;
            Some(u64::from_le_bytes(bytes.try_into().ok()?))
        };
        let pair = self.download_pair(group, &result, &paths);
        let (terms, staged, earnings, gain, size) = tokio::join!(terms, pair, earnings, gain, size);
        let (input, part, recipe) = terms?;
        let mut layout = None;
        if let Some(file) = result.attachments.get(attachment::LAYOUT) {
            layout = Some(ChosenLayout::from_bytes(
                &self.patiently(group.attached(file)).await?,
            )?);
        }
        Ok(Downloaded {
            layout,
            part,
            input,
            recipe,
            size,
            proof_bytes: result.proof.bytes,
            staged: staged?,
            earnings,
            gain: gain.map_or(Cost::ZERO, |it| it.0),
            metered,
            _slot: slot,
        })
    }

    /// The text that a result is checked against, after the name of its file.
    async fn text(
        &self,
        wanted: &Wanted,
        input: InputManifest,
    ) -> anyhow::Result<(PathBuf, FileBytes)> {
        if let Some(file) = wanted.file.clone() {
            return Ok((
                file.path.clone(),
                spawn_blocking(move || bytes_of(&file.path)).await??,
            ));
        }
        let (sent, hash) = (wanted.sent.clone(), input.text.hash);
        let unchanged = move || {
            let text = bytes_of(&sent.filter(|it| it.path.is_file())?.path).ok()?;
            (blake3::hash(&text) == hash).then_some(text)
        };
        let text = match self.aside(unchanged).await? {
            Some(text) => text,
            None => {
                self.patiently(wanted.group.spool(&input.text, self.resources.out.path()))
                    .await?
            }
        };
        Ok((input.path.into(), text))
    }

    /// Checks a result and gives it its names, unless a cheaper one has them. Returns its part of the report.
    pub async fn install(
        self: &Arc<Self>,
        wanted: &Wanted,
        files: Downloaded<'_>,
    ) -> anyhow::Result<Part> {
        let Downloaded {
            mut part,
            mut recipe,
            staged,
            metered,
            layout,
            ..
        } = files;
        recipe.coupling = wanted.coupling.clone().unwrap_or(recipe.coupling);
        let paths = self.paths(&wanted.name)?;
        let pair = (staged.as_ref()).map_or(paths, |(circuit, proof)| {
            [circuit, proof].map(|it| it.part().expect("it was written").into())
        });

        let gates = part.circuit.before.gates.max(0) as u64;
        let size = files.size.unwrap_or(u64::MAX);
        let _turn = self
            .turn_to_check((size, files.proof_bytes), &recipe)
            .await?;
        let (stored, is_given) = (files.input.text.hash, wanted.file.is_some());
        let (path, text) = self.text(wanted, files.input).await?;
        let (name, mut report) = (wanted.name.clone(), part.circuit);
        let checking = self.on_a_core(move |this| {
            let pair = pair.each_ref().map(PathBuf::as_path);
            let terms = (&recipe, &this.libraries);
            let is_another = is_given && blake3::hash(&text) != stored;
            let checked = check((&path, text), terms, (pair, layout), &report);
            let (original, figures) = checked.map_err(|cause| match is_another {
                true => cause.context(format!(
                    "the job does not hold the circuit in {}",
                    path.display()
                )),
                false => cause,
            })?;
            original.describe(figures.clone(), &mut report)?;
            let library = this.libraries.get(original.checker.library());
            library.circuits.fetch_add(1, Relaxed);
            let destination = Destination::new(&this.resources, &name, original)?;
            if let Some(sources) = this
                .sources
                .as_ref()
                .filter(|_| destination.original.is_huge())
            {
                sources.forgo(&destination.stem);
            }
            Ok((Arc::new(destination), report, figures))
        });
        let (destination, mut report, mut figures) = checking.await?;
        figures.gain = files.gain;

        let mut kept = None;
        if let Some((circuit, proof)) = staged {
            destination.recall(wanted.earlier.clone());
            if wanted.shown.may_beat(figures.after.cost()) {
                destination.spare_cheaper();
            }
            let pair = Pair {
                circuit,
                proof,
                figures: figures.clone(),
            };
            kept = self.resources.publish(destination.clone(), pair).await?;
        } else {
            (self.resources.uncarried).note_result(&destination.stem, figures.gain);
        }
        metered.end(check_s(gates, figures.proof.steps));
        if let Some((all, bytes)) = self.earnings.as_ref().zip(files.earnings) {
            all.lock()
                .add_within_bounds(Earnings::decode(&bytes).unwrap_or_default());
        }
        (report.name, report.kept) = (wanted.name.clone(), kept.is_some());
        if let Some(kept) = kept {
            let describe = || destination.original().describe(kept, &mut report);
            work_on(gates as usize, describe)?;
        }
        part.circuit = report;
        Ok(part)
    }
}

/// Whether the file at `path` has the bytes of the stored `file`.
fn holds(path: &Path, file: &File) -> bool {
    path.symlink_metadata()
        .is_ok_and(|it| it.is_file() && it.len() == file.bytes)
        && seal::hash(path).is_ok_and(|it| it == file.hash)
}
