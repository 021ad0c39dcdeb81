//! Begins a job and uploads its inputs, as they are and in a few MiB of memory.

mod attempt;
mod listing;
mod repeated;
mod stalls;

use std::io::{self, Read};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use regraft_control::{
    CircuitId, Command, Ending, Fence, Input, JobKey, OwnLibrary, Refusal, Submission,
};
use regraft_controller::Error;
use regraft_job::stored::{
    Attachment, Attachments, FileGroup, InputManifest, Note, Serves, attachment,
};
use regraft_node::{Client, GroupSpec};
use regraft_owner::Recipe;
use regraft_owner::huge::owner_bytes;
use regraft_report::Failure;
use regraft_rules::LibraryId;
use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use regraft_store::{BlobId, library_bytes};
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};
use tokio::time::sleep;

use self::attempt::{Attempt, may_be_slowness};
use self::stalls::{MOST_STALLED, Timed, Waiting};
use super::control::{answer, explained, find, propose};
use super::earlier::Earlier;
use super::gate_count::GateCount;
use super::groups::{self, Memo, Transfers};
use crate::deadline::{Deadline, Task};
use crate::inputs::compressed::MAX_TEXT_BYTES;
use crate::inputs::{self, InputFile};
use crate::outcome::failure;
use crate::standing::Standing;

/// A night's results and proofs take about so many times the bytes of its inputs.
const STORED_PER_INPUT: u64 = 3;
/// Control takes no longer reason.
const MAX_REASON_BYTES: usize = 2 << 10;
/// Control takes no request of over 1 MiB.
const COMMANDS_A_REQUEST: usize = 10_000;
/// How many files are read and packed at once. Each takes a thread and a few MiB.
const READERS: usize = 16;
/// In a large cluster each group is on nodes that have yet to meet, which can take seconds. So groups are founded
/// for twice the [transfers](Transfers) ahead, and once more for so many nodes, up to a factor.
const AHEAD: (usize, usize) = (32, 32);
/// Likewise for the transfers themselves, which there wait for round trips more than for any one disk.
const WIDTH: (usize, usize) = (250, 4);
/// How often `submit` may fail to send one input, other than for a slow link.
const ATTEMPTS: u32 = 2;
/// A cluster that takes longer to accept a job may be far away, so that its handshakes count.
const NEAR: Duration = Duration::from_millis(50);
/// A job of so few bytes loses little by sending them to a group that turns out to be dead.
const SMALL_JOB_BYTES: u64 = 1 << 20;

/// What a job is to the cluster and to those who share it.
#[derive(Clone, Debug, Default)]
pub struct JobTerms {
    /// Its ID, if that is not to be drawn. Submitting it again then goes on with the same job.
    pub id: Option<String>,
    /// For people, and for `--from latest`.
    pub name: Option<String>,
    /// A higher one gets more of the cores.
    pub priority: i32,
    /// How long it is kept once it has finished, or `None` until it is deleted.
    pub keep: Option<Duration>,
}

/// What is submitted.
pub struct Batch {
    /// OpenQASM files, and folders of them.
    pub inputs: Vec<PathBuf>,
    /// What becomes of each.
    pub recipe: Recipe,
    /// When every result is to be final, from the start of the command.
    pub time: Duration,
    /// An output folder, a job or `latest`, whose results are the start as far as they still hold.
    pub from: Option<PathBuf>,
    /// Its terms.
    pub terms: JobTerms,
}

/// A job that needs its client no more.
pub struct Submitted {
    /// Its ID.
    pub id: String,
    /// The inputs that could not be read or sent.
    pub failures: Vec<Failure>,
}

/// Submits `batch`. If it is interrupted it leaves no job behind, unless the job's ID was given.
pub async fn submit(
    client: &Client,
    batch: Batch,
    standing: Arc<Standing>,
) -> anyhow::Result<Submitted> {
    let deadline = Deadline::new(standing.clone(), Some(batch.time));
    let paths = batch.inputs.clone();
    let find = move || inputs::find(&paths, "".as_ref());
    let mut inputs = deadline.run(Task::SmallWait, "the job began", find).await?;
    inputs::keep_pipes(&mut inputs, &std::env::temp_dir());
    let upload = Upload::begin(client, batch, inputs, &standing).await?;
    let (upload, deadline) = (&upload, &deadline);
    let deadlines = upload.make_up_for(standing.elapsed());
    let send = async |place: usize| {
        let attempts = async {
            let (mut attempt, mut failures) = (upload.first_attempt(), 0);
            loop {
                let error = match upload.send(place, &mut attempt).await {
                    Err(error) if upload.may_retry(place, &error) => error,
                    outcome => return outcome,
                };
                let was_slow = upload.try_again(&mut attempt).await && may_be_slowness(&error);
                failures += u32::from(!was_slow);
                if failures == ATTEMPTS {
                    return Err(error);
                }
            }
        };
        let error = deadline
            .within(Task::SmallWait, "it was sent", attempts)
            .await
            .err()?;
        Some(upload.fail(place, &error).await)
    };
    let sends = stream::iter(upload.order())
        .map(send)
        .buffer_unordered(AHEAD.1 * Transfers::MOST);
    tokio::select! {
        failures = sends.collect::<Vec<_>>() => {
            for some in deadlines.chunks(COMMANDS_A_REQUEST) {
                let _else_it_ends_later = answer(client, client.control().propose(some.into())).await;
            }
            Ok(Submitted {
                id: upload.id.clone(),
                failures: failures.into_iter().flatten().collect(),
            })
        }
        () = standing.interruption() => {
            let is_deleted = upload.batch.terms.id.is_none()
                && propose(client, Command::Delete(upload.key.into())).await.is_ok();
            let fate = if is_deleted { "it is deleted" } else { "it has those that were sent" };
            bail!("interrupted before job {} had all its inputs; {fate}", upload.id)
        }
    }
}

/// The second, so that jobs sort by age, and so many random bits that no two jobs share an ID.
fn job_id(now: SystemTime) -> String {
    let (second, random) = (
        humantime::format_rfc3339_seconds(now),
        regraft_runtime::random::random::<[u8; 12]>(),
    );
    let random = String::from_iter(random.map(|byte| format!("{byte:02x}")));
    format!("{second}-{random}").replace([':', 'Z'], "")
}

/// Whether `error` comes from a cluster that is out of reach or busy, and so may pass.
pub(super) fn may_pass(error: &anyhow::Error) -> bool {
    (error.downcast_ref::<regraft_node::Error>()).is_some_and(|it| !it.is_permanent())
        || error.downcast_ref() == Some(&Error::NoLeader)
}

/// A job that control has, while its inputs are sent.
pub(super) struct Upload {
    pub client: Client,
    pub id: String,
    pub key: JobKey,
    pub batch: Batch,
    /// By their places in the job.
    pub inputs: Vec<InputFile>,
    /// The group and the manifest of each that is saved.
    pub saved: Vec<OnceLock<(FileGroup, Input)>>,
    /// The hash of the text of each that is saved. Its file may have changed since.
    pub texts: Vec<OnceLock<[u8; 32]>>,
    pub earlier: Earlier,
    /// The file of rewrites to start from.
    pub rewrites: Option<Vec<u8>>,
    /// The group that was last founded for each run.
    tried: Vec<Mutex<Option<GroupSpec>>>,
    /// The inputs that an earlier submission under the same ID has sent, by their places.
    sent_before: Vec<Option<Input>>,
    runs: Vec<Range<usize>>,
    /// Whether each input takes its group's [note](Upload::serves) along. That spares a save before the first.
    is_small: bool,
    /// By its run and attempt, each group.
    groups: Memo<(usize, u32), Result<Founded, regraft_node::Error>>,
    /// The attachments that all groups share.
    common: OnceCell<Attachments>,
    ahead: Transfers,
    transfers: Transfers,
    readers: Semaphore,
    stalled: Semaphore,
}

/// A group, the attachments that its inputs share, and the libraries that some of them have.
type Founded = (FileGroup, Attachments, HashMap<LibraryId, Attachment>);

/// Counts the gates in what is read.
struct Counting<R>(R, Arc<Mutex<GateCount>>);

impl<R: Read> Read for Counting<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (self.0.read(buffer)).inspect(|&length| self.1.lock().scan(&buffer[..length]))
    }
}

impl Upload {
    /// Tells control of the job.
    pub async fn begin(
        client: &Client,
        batch: Batch,
        inputs: Vec<InputFile>,
        standing: &Standing,
    ) -> anyhow::Result<Self> {
        let JobTerms {
            id,
            name,
            priority,
            keep,
        } = batch.terms.clone();
        // A job that is submitted again must be asked for in the same words.
        let spent = id.as_ref().map_or(standing.elapsed(), |_| Duration::ZERO);
        let id = id.unwrap_or_else(|| job_id(regraft_runtime::time::wall_clock()));
        standing.list(&id)?;
        let submission = Submission {
            id: id.clone(),
            name,
            priority,
            time_ms: batch.time.saturating_sub(spent).as_millis() as u64,
            keep_ms: keep.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX)),
            gates: inputs.iter().map(|it| it.gates).sum(),
        };
        let names = inputs.iter().map(|it| it.name.clone()).collect();
        let applied = tokio::select! {
            biased;
            applied = listing::submit(client, submission, names) => applied,
            never = async { sleep(NEAR).await; client.warm_up().await } => match never {},
        };
        let Some(key) = applied.map_err(|it| explained(it, &id))? else {
            bail!(regraft_node::Error::wrong_answer());
        };
        let mut sent_before = vec![None; inputs.len()];
        if batch.terms.id.is_some() {
            let (_, job) = find(client, &id).await?;
            sent_before = job.circuits.iter().map(|it| it.input).collect();
        }
        let runs = groups::runs(inputs.iter().map(InputFile::bytes));
        let is_small = runs.len() == 1
            && inputs.iter().map(InputFile::bytes).sum::<u64>() <= SMALL_JOB_BYTES
            && inputs.iter().all(|it| it.gates > 0);
        Ok(Self {
            tried: inputs.iter().map(|_| Mutex::default()).collect(),
            sent_before,
            client: client.clone(),
            id,
            key,
            saved: inputs.iter().map(|_| OnceLock::new()).collect(),
            texts: inputs.iter().map(|_| OnceLock::new()).collect(),
            earlier: Earlier::new(client, key),
            rewrites: None,
            runs,
            is_small,
            groups: Memo::default(),
            common: OnceCell::new(),
            ahead: Transfers::times(AHEAD.1.min(2 + client.cluster_size() / AHEAD.0)),
            transfers: Transfers::times(WIDTH.1.min(1 + client.cluster_size() / WIDTH.0)),
            readers: Semaphore::new(READERS),
            stalled: Semaphore::new(MOST_STALLED),
            batch,
            inputs,
        })
    }

    /// Control counts the job's time from when it has accepted that. If the client has `waited` long by then,
    /// these commands bring every result forward to the time asked for, but leave the job half of its own.
    fn make_up_for(&self, waited: Duration) -> Vec<Command> {
        const LEAST_WAIT: Duration = Duration::from_secs(1);

        let left = self.batch.time - waited.min(self.batch.time / 2);
        let due_ms = (self.client.control().now_ms()).saturating_add(left.as_millis() as u64);
        let places = (0..self.inputs.len()).filter(|_| waited >= LEAST_WAIT);
        places
            .map(|it| Command::Due(self.circuit(it), due_ms))
            .collect()
    }

    /// The places of all inputs, in the order in which to send them.
    pub fn order(&self) -> Vec<usize> {
        groups::sending_order(&Vec::from_iter(self.inputs.iter().map(InputFile::bytes)))
    }

    /// What becomes of the input at `place`.
    pub fn recipe(&self, place: usize) -> Recipe {
        self.inputs[place].recipe(&self.batch.recipe)
    }

    pub fn circuit(&self, place: usize) -> CircuitId {
        let (job, place) = (self.key, place as u32);
        CircuitId { job, place }
    }

    /// Saves one input and hands it to control, unless that has it already.
    pub async fn send(&self, place: usize, attempt: &mut Attempt) -> anyhow::Result<()> {
        let turn = self.ahead.turn(self.inputs[place].bytes()).await;
        attempt.begin(&self.client);
        if let Some(&Some(first)) = self.sent_before.get(place) {
            return Box::pin(self.compare_file(place, first, turn)).await;
        }
        let (group, input) = match self.saved[place].get() {
            Some(saved) => saved,
            None => {
                let saved = Box::pin(self.save(place, attempt, turn)).await?;
                self.saved[place].get_or_init(|| saved)
            }
        };
        match self.announce(place, *input).await {
            Err(Error::Refused(Refusal::Superseded)) => {
                Box::pin(self.compare_saved(place, (group, *input))).await
            }
            applied => applied.context("it could not be sent"),
        }
    }

    /// Tells control of an input that is saved, and of its library.
    async fn announce(&self, place: usize, input: Input) -> Result<(), Error> {
        let (circuit, recipe) = (self.circuit(place), self.recipe(place));
        let library = recipe.attached_library().map(|it| OwnLibrary {
            id: it.id().0,
            bytes: library_bytes(it.text().len() as u64),
        });
        let commands = (library
            .map(|it| Command::UseLibrary(circuit, it))
            .into_iter())
        .chain([Command::Upload(circuit, input)]);
        let proposed = self.client.control().propose(commands.collect());
        let outcome = answer(&self.client, proposed).await?.pop();
        Ok(outcome.expect("each command has an outcome").map(drop)?)
    }

    /// The seats of the group that the input at `place` was last sent to.
    pub fn tried(&self, place: usize) -> Option<GroupSpec> {
        let tried = self.tried[groups::run_of(&self.runs, place)].lock();
        tried.as_ref().map(|it| self.client.current(it))
    }

    /// The manifest that the input at `place` was saved with.
    pub fn manifest(&self, place: usize) -> Option<BlobId> {
        Some(self.saved[place].get()?.1.files.manifest)
    }

    /// Whether another attempt may help.
    pub fn may_retry(&self, place: usize, error: &anyhow::Error) -> bool {
        may_pass(error)
            && (self.saved[place].get().is_some() || self.inputs[place].can_be_read_again())
    }

    /// Tells control that an input will not come, so that the job need not wait for it. Under a given ID it may yet
    /// come, once the trouble has passed.
    pub async fn fail(&self, place: usize, error: &anyhow::Error) -> Failure {
        let failure = failure(&self.inputs[place].name, error);
        let may_come = self.batch.terms.id.is_some() && may_pass(error);
        if !may_come && error.downcast_ref() != Some(&Error::NoLeader) {
            let reason = &failure.error[..failure.error.floor_char_boundary(MAX_REASON_BYTES)];
            let (circuit, epoch) = (self.circuit(place), 0);
            let finish = Command::Finish(Fence { circuit, epoch }, Ending::Failed(reason.into()));
            let _it_fails_at_the_deadline_otherwise = propose(&self.client, finish).await;
        }
        failure
    }

    async fn save(
        &self,
        place: usize,
        attempt: &mut Attempt,
        ahead: SemaphorePermit<'_>,
    ) -> anyhow::Result<(FileGroup, Input)> {
        let (input, run) = (&self.inputs[place], groups::run_of(&self.runs, place));
        let path = input.path.display().to_string();
        let too_long = || {
            anyhow!(
                "{path}: the file is over the limit of {} GiB",
                MAX_TEXT_BYTES >> 30
            )
        };
        ensure!(input.bytes() <= MAX_TEXT_BYTES, too_long());
        let explain = |error: anyhow::Error| match error.is::<io::Error>() {
            true => error.context(format!("cannot read {path}")),
            false => error.context("it could not be saved"),
        };
        let client = self.client.with_patience(attempt.patience.time());
        // A group that has failed is not tried again for each of its inputs in turn.
        let founding = async {
            match self.found(&client, (run, attempt.number)).await {
                Ok(founded) => Ok(Ok(founded)),
                Err(error) => error.downcast().map(Err),
            }
        };
        let founded = self.groups.get((run, attempt.number), founding).await?;
        let (group, mut attachments, libraries) = founded.map_err(|it| explain(it.into()))?;
        attempt.group = Some(group.spec().clone());
        let recipe = self.recipe(place);
        if let Some(library) = recipe.attached_library() {
            attachments.insert(attachment::LIBRARY.into(), libraries[&library.id()].clone());
        }

        let transfer = self.transfers.turn(input.bytes()).await;
        attempt.begin(&client);
        let mut writer = group.with_patience(client.patience()).writer();
        let count = Arc::<Mutex<GateCount>>::default();
        // A pipe may wait for its writer, and so takes no turn.
        let reader = self.readers.acquire_many((input.gates > 0).into()).await?;
        let (mut turns, waiting) = (Some((ahead, transfer, reader)), Waiting::default());
        let reading = async {
            let (source, timer) = (input.clone(), waiting.clone());
            let file = spawn_blocking(move || timer.during(|| source.open())).await??;
            let file = Timed(file.take(MAX_TEXT_BYTES + 1), waiting.clone());
            writer.add_from(Counting(file, count.clone())).await
        };
        let text = waiting.with_turns(&mut turns, &self.stalled, reading).await;
        let text = text.map_err(explain)?;
        let _turns = turns.map(|(ahead, transfer, _)| (ahead, transfer));
        ensure!(text.bytes <= MAX_TEXT_BYTES, too_long());
        let owner_bytes = owner_bytes(text.bytes, count.lock().gates(), &self.batch.recipe);

        // A long text may have few gates.
        let gates = input.gates.min(count.lock().gates());
        let resumed = match gates > self.batch.recipe.max_whole() as u64 {
            true => Ok(None),
            false => self.earlier.to_resume(&input.name, &mut writer).await,
        };
        attachments.extend(
            resumed
                .map_err(explain)?
                .map(|it| (attachment::RESUME.into(), it)),
        );
        let manifest = InputManifest {
            name: input.name.clone(),
            path: path.clone(),
            text,
            recipe: recipe.to_bytes(),
            attachments,
        };
        if self.is_small {
            self.serves(run).for_each(|it| writer.note(it));
        }
        let files = writer.input(place as u32, &manifest);
        writer.save().await.map_err(explain)?;
        self.texts[place].get_or_init(|| manifest.text.hash);
        let group = group.with_patience(self.client.patience());
        Ok((group, Input { files, owner_bytes }))
    }

    async fn found(
        &self,
        client: &Client,
        (run, attempt): (usize, u32),
    ) -> anyhow::Result<Founded> {
        let mut attachments = self
            .common
            .get_or_try_init(|| self.save_common(client))
            .await?
            .clone();
        let (places, name) = (self.runs[run].clone(), format!("files {run}.{attempt}"));
        let bytes: u64 = places.clone().map(|it| self.inputs[it].bytes()).sum();
        let group = FileGroup::found(client, self.key, name, STORED_PER_INPUT * bytes).await?;
        *self.tried[run].lock() = Some(group.spec().clone());
        let mut writer = group.writer();
        let mut libraries = HashMap::default();
        for library in inputs::attached_libraries(&self.inputs[places.clone()], &self.batch.recipe)
        {
            let file = writer.add(library.compressed_text()).await?;
            libraries.insert(library.id(), file.into());
        }
        if let Some(from) = self.origin() {
            attachments.insert(attachment::FROM.into(), writer.add(&from).await?.into());
        }
        if !(self.is_small && libraries.is_empty() && self.origin().is_none()) {
            self.serves(run).for_each(|it| writer.note(it));
            writer.save().await?;
        }
        Ok((group, attachments, libraries))
    }

    /// What the group of a `run` is for, and what a control that loses the job must be told again.
    fn serves(&self, run: usize) -> impl Iterator<Item = Note> {
        let terms = &self.batch.terms;
        let keep_ms = (terms.keep).map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
        let terms = (terms.name.is_some() || keep_ms.is_some())
            .then(|| Note::Terms(terms.name.clone(), keep_ms));
        let name = |it: usize| (it as u32, self.inputs[it].name.clone());
        let serves = Note::Serves(Serves {
            job: self.id.clone(),
            key: self.key,
            circuits: self.inputs.len() as u32,
            names: self.runs[run].clone().map(name).collect(),
        });
        terms.into_iter().chain([serves])
    }

    /// No check needs these, so one copy serves the whole job.
    async fn save_common(&self, client: &Client) -> anyhow::Result<Attachments> {
        let earlier = self.earlier.list(&self.batch, &self.inputs).await;
        let files = [
            (attachment::EARLIER, &earlier),
            (attachment::REWRITES, &self.rewrites),
        ];
        let mut attachments = Attachments::new();
        for (name, bytes) in files {
            let Some(bytes) = bytes else { continue };
            let group = FileGroup::found(client, self.key, name.into(), bytes.len() as u64).await?;
            let mut writer = group.writer();
            let (file, elsewhere) = (writer.add(bytes).await?, Some(group.id()));
            writer.save().await?;
            attachments.insert(name.into(), Attachment { elsewhere, file });
        }
        Ok(attachments)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn jobs_of_one_second_have_different_ids() {
        let ids: HashSet<_> = (0..100_000)
            .map(|_| job_id(SystemTime::UNIX_EPOCH))
            .collect();
        assert_eq!(ids.len(), 100_000);
        assert!(ids.iter().all(|id| id.starts_with("1970-01-01T000000-")));
    }
}
