//! Writes the results of a job, finished or not.

mod inheritance;
mod record;
mod unfinished;

use std::collections::BTreeMap;
use std::iter::zip;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, stream};
use regraft_control::{Circuit, CircuitId, Ending, Seating, Stored};
use regraft_job::stored::{FileGroup, Note, Notes};
use regraft_node::Client;
use regraft_owner::CouplingChoice;
use regraft_report::{Failure, Part, Report, StopReason};
use regraft_runtime::collections::HashMap;
use regraft_runtime::time::Instant;
use regraft_upgrade::{Source, needs_its_files};
use tokio::sync::OnceCell;

use self::record::Records;
pub(super) use self::unfinished::best_so_far;
use super::collector::{Collector, Wanted};
use super::control::{answer, is_gone};
use super::inquest::Inquest;
use super::shown::Shown;
use super::survey::{Entry, Survey};
use crate::deadline::{Deadline, GRACE, Task};
use crate::inputs::{self, InputFile};
use crate::outcome::failure;
use crate::resources::Resources;
use crate::standing::Standing;

/// How many owners are asked for a result at once.
const UNDER_WAY: usize = 128;

/// What a job was given.
#[derive(Clone, Debug, Default)]
pub struct JobFiles {
    /// OpenQASM files, and folders of them.
    pub inputs: Vec<PathBuf>,
    /// Its `--coupling`.
    pub coupling: Option<CouplingChoice>,
}

/// Checks the result of each circuit of the job `id`, or its best so far, and writes it into `out` with its
/// proof and the reports. Any `files` are what it is checked against. The circuits that are unwritten a
/// moment after an interruption fail. Needs a multi-threaded runtime.
pub async fn fetch(
    client: &Client,
    id: &str,
    files: &JobFiles,
    (out, force): (&Path, bool),
    standing: Arc<Standing>,
) -> anyhow::Result<Report> {
    let deadline = Arc::new(Deadline::new(standing.clone(), None));
    let survey = deadline
        .within(Task::Wait, "the job was found", Survey::take(client, id))
        .await?;
    let is_imported = |it: &Entry| matches!(it.ending(), Some(Ending::Imported(_)));
    ensure!(
        !(files.inputs.is_empty() && needs_its_files(id) && survey.entries.iter().any(is_imported)),
        "job {id} was stored by a release before 0.2.0, which misread some files and kept no map's \
         directions: give its input files with --inputs, and the --coupling that it was given (`auto` if none)"
    );
    let given = inputs::list(&files.inputs, out)?;
    let (circuits, cores) = (
        survey.entries.len(),
        regraft_runtime::thread::Pool::shared().threads(),
    );
    let (within, folder) = (deadline.clone(), out.to_owned());
    let open = move || Resources::within(within, &folder, circuits, cores, false, force);
    let resources = regraft_runtime::task::spawn_blocking(open).await??;
    let mut collector = Collector::new(client, resources.into(), circuits, cores);
    let _for_a_salvage = standing.job.set(id.into());
    for entry in &survey.entries {
        standing.announce(&entry.name);
    }
    let sources = inheritance::sources(&survey, &collector.resources);
    collector.sources = (deadline.within(Task::Wait, "the job was found", sources)).await?;
    let fetch = &Fetch {
        client,
        id,
        collector: Arc::new(collector),
        given: given.into_iter().map(|it| (it.name.clone(), it)).collect(),
        files,
        survey,
        census: OnceCell::new(),
        inquest: OnceCell::new(),
        records: Records::default(),
        waiting_since: OnceLock::new(),
    };
    standing.expect(circuits);
    let (deadline, standing) = (&deadline, &standing);
    let each = stream::iter(&fetch.survey.entries).map(|entry| async move {
        let fetched = deadline
            .within(Task::SmallWait, "it was fetched", fetch.circuit(entry))
            .await;
        standing.finished.fetch_add(1, Relaxed);
        let part = fetched.map_err(|error| failure(&entry.name, &error));
        let outcome = part.as_ref().map(|it| (&it.circuit, &it.workers[..]));
        standing.record(&entry.name, &fetch.collector.libraries, outcome);
        (entry.place, part)
    });
    // In the order of their places, since sums of seconds depend on it.
    let outcomes: BTreeMap<_, _> = each.buffer_unordered(UNDER_WAY).collect().await;
    let mut outcomes = Vec::from_iter(outcomes.into_values());
    let is_provisional = |it: &Part| it.circuit.stopped == StopReason::Fetched;
    let is_unfinished = zip(&fetch.survey.entries, &outcomes).any(|(entry, outcome)| {
        !fetch.survey.is_over
            && entry.ending().is_none()
            && outcome.as_ref().map_or(true, is_provisional)
    });
    if let missing @ 1.. = fetch.survey.missing {
        let all = circuits + missing;
        let error = format!(
            "{missing} of the job's {all} inputs are on no node in reach, or were never sent"
        );
        outcomes.push(Err(Failure {
            name: String::new(),
            error,
        }));
    }
    let report = fetch.collector.report(id, outcomes, None).await;
    match &fetch.collector.sources {
        Some(sources) => regraft_runtime::task::block_in_place(|| sources.close()),
        None => fetch.collector.resources.uncarried.settle(),
    }
    fetch.collector.resources.out.sweep();
    Ok(Report {
        is_unfinished,
        ..report?
    })
}

/// Like [`fetch`] for the circuit at one `place`, which is checked against `input`. Also returns its fault, if it
/// may be worse than a best that was shown.
pub(super) async fn fetch_one(
    client: &Client,
    (id, place): (&str, u32),
    input: &Path,
    out: &Path,
) -> anyhow::Result<(Part, Option<String>)> {
    let standing = Arc::new(Standing::new(Instant::now()));
    let (deadline, cores) = (
        Arc::new(Deadline::new(standing, None)),
        regraft_runtime::thread::Pool::shared().threads(),
    );
    let folder = out.to_owned();
    let open = move || Resources::within(deadline, &folder, 1, cores, false, false);
    let resources = regraft_runtime::task::spawn_blocking(open).await??;
    let mut survey = Survey::take(client, id).await?;
    survey.entries.retain(|it| it.place == place);
    let entry = survey
        .entries
        .pop()
        .context("its input is on no node in reach")?;
    (input.metadata()).with_context(|| input.display().to_string())?;
    let bytes = crate::text_bytes(input);
    let fetch = Fetch {
        client,
        id,
        collector: Arc::new(Collector::new(client, resources.into(), 1, cores)),
        given: [(
            entry.name.clone(),
            InputFile::new(input.into(), entry.name.clone(), bytes),
        )]
        .into_iter()
        .collect(),
        files: &JobFiles::default(),
        survey,
        census: OnceCell::new(),
        inquest: OnceCell::new(),
        records: Records::default(),
        waiting_since: OnceLock::new(),
    };
    let part = fetch.circuit(&entry).await?;
    let may_fall_short = entry.decided.is_none()
        || entry.shown().shortfall(&part).is_some()
        || fetch.records.is_any_in_doubt();
    let fault = (part.circuit.fault.clone()).filter(|_| part.circuit.stale && may_fall_short);
    Ok((part, fault))
}

/// Like [`fetch`] for one circuit of the job `id`. It has failed for this `cause`, and control has it as `decided`.
pub(super) async fn fetch_failed(
    (client, collector): (&Client, &Arc<Collector>),
    (id, circuit): (&str, CircuitId),
    (decided, cause): (Circuit, &str),
) -> anyhow::Result<Part> {
    let input = decided.input.context(cause.to_owned())?.files;
    let group = FileGroup::locate(client, input.group).await?;
    let mut notes = Notes::from_iter(group.notes().await?);
    let entry = Entry {
        place: circuit.place,
        name: decided.name.clone(),
        notes: notes.circuits.remove(&circuit.place).unwrap_or_default(),
        decided: Some(decided),
    };
    let fetch = Fetch {
        client,
        id,
        collector: collector.clone(),
        given: HashMap::default(),
        files: &JobFiles::default(),
        survey: Survey {
            is_over: false,
            key: circuit.job,
            entries: Vec::new(),
            missing: 0,
            pieces: BTreeMap::new(),
            groups: [(input.group, Ok(group))].into(),
        },
        census: OnceCell::new(),
        inquest: OnceCell::new(),
        records: Records::default(),
        waiting_since: OnceLock::new(),
    };
    fetch.failed(&entry, cause).await
}

struct Fetch<'a> {
    client: &'a Client,
    id: &'a str,
    survey: Survey,
    collector: Arc<Collector>,
    files: &'a JobFiles,
    /// Its inputs, by the names of their results.
    given: HashMap<String, InputFile>,
    /// The groups that nodes hold of the job, once that has been asked.
    census: OnceCell<Vec<Seating>>,
    /// Likewise what is wrong with the nodes.
    inquest: OnceCell<Inquest>,
    records: Records,
    /// When an owner was first waited for.
    waiting_since: OnceLock<Instant>,
}

impl Fetch<'_> {
    async fn circuit(&self, entry: &Entry) -> anyhow::Result<Part> {
        let fetched = match entry.ending() {
            Some(ending) => self.finished(entry, ending).await,
            None => self.unfinished(entry).await,
        };
        match fetched {
            Err(_) if self.is_deleted(entry, &fetched).await => bail!("job {} was deleted", self.id),
            Err(error) if error.is::<regraft_node::Error>() => Err(error.context(
                "no copy of its files is in reach; if the disks that held them are lost, so is its result",
            )),
            fetched => fetched,
        }
    }

    /// Whether the store has failed to give something of `entry` because its job has just been deleted.
    async fn is_deleted<T>(&self, entry: &Entry, outcome: &anyhow::Result<T>) -> bool {
        let (client, key) = (self.client.with_patience(GRACE), self.survey.key);
        let place = entry.place;
        entry.decided.is_some()
            && outcome
                .as_ref()
                .is_err_and(|it| it.is::<regraft_node::Error>())
            && answer(
                &client,
                client.control().circuit(CircuitId { job: key, place }),
            )
            .await
            .is_err_and(|it| is_gone(&it))
    }

    fn group(&self, files: Stored) -> Result<FileGroup, regraft_node::Error> {
        let unknown = Err(regraft_store::Refusal::Unknown.into());
        self.survey
            .groups
            .get(&files.group)
            .cloned()
            .unwrap_or(unknown)
    }

    /// The user's own file of `entry`, if any files are given.
    fn file(&self, entry: &Entry) -> anyhow::Result<Option<InputFile>> {
        let file = (!self.given.is_empty()).then(|| self.given.get(&entry.name).cloned());
        (file.map(|it| it.context("its file is not among the --inputs"))).transpose()
    }

    fn wanted(&self, (entry, shown): (&Entry, Shown), files: Stored) -> anyhow::Result<Wanted> {
        Ok(Wanted {
            name: entry.name.clone(),
            group: self.group(files)?,
            manifest: files.manifest,
            input: entry
                .decided
                .as_ref()
                .and_then(|it| Some(it.input?.files.manifest)),
            sent: None,
            file: self.file(entry)?,
            coupling: self.files.coupling.clone(),
            earlier: None,
            shown,
        })
    }

    async fn collect(&self, entry: (&Entry, Shown), files: Stored) -> anyhow::Result<Part> {
        let wanted = self.wanted(entry, files)?;
        let slot = self.collector.slot().await;
        let files = self.collector.download(slot, &wanted).await?;
        self.collector.install(&wanted, files).await
    }

    async fn finished(&self, entry: &Entry, ending: &Ending) -> anyhow::Result<Part> {
        let (files, is_stale) = match ending {
            Ending::Final(_, files) => (*files, false),
            Ending::Stale(_, files) => (*files, true),
            Ending::Failed(cause) => return self.failed(entry, cause).await,
            Ending::Forgotten => bail!(regraft_node::Error::wrong_answer()),
            Ending::Imported(bytes) => {
                let source = |it: InputFile| match self.files.inputs.is_empty() {
                    true => Source::on_stored_pairs(it.path),
                    false => Source::new(self.id, it.path, self.files.coupling.clone()),
                };
                return self
                    .collector
                    .rebuild(&entry.name, bytes, self.file(entry)?.map(source))
                    .await;
            }
        };
        // Its owner may have died before it could leave the note.
        let noting = async {
            if let (None, Ok(group)) = (&entry.notes.ending, self.group(files)) {
                let _the_next_fetch_tries_again = group
                    .save_note(&Note::Finish(entry.place, ending.clone()))
                    .await;
            }
        };
        let mut part = tokio::join!(self.collect((entry, entry.shown()), files), noting).0?;
        part.circuit.stale |= is_stale;
        // It may be a copy that was saved before the loss.
        if is_stale && part.circuit.fault.is_none() {
            part.circuit.stopped = StopReason::Fault;
            part.circuit.fault =
                Some("a part of its search is lost, and this is what survives".into());
        }
        Ok(part)
    }
}
