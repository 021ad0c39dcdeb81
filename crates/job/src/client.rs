//! The client of a job: it reads the inputs, saves them, follows the results and writes them out.

mod account;
mod checkpoints;
mod closing;
mod counters;
mod deadline;
mod desk;
mod destination;
mod earlier;
mod faults;
mod fetch;
mod headroom;
mod inputs;
mod intake;
mod keepsakes;
mod line;
mod lockstep;
mod manuscript;
mod memory;
mod original;
mod outcome;
mod own_reports;
mod presence;
mod pursuit;
mod readback;
mod readers;
mod seal;
#[cfg(test)]
mod simulation;
mod standing;
mod subject;
mod submit;
mod timed;
mod timetable;
mod track;
mod unlowered;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use regraft_check::Checker;
use regraft_circuit::{Coupling, GateSet, Program};
use regraft_diff::Rewrite;
use regraft_node::{Client, Cluster, Host};
use regraft_rules::Library;

use self::deadline::{Deadline, Task};
use self::desk::Desk;
pub use self::fetch::{fetch, fetch_circuit};
use self::inputs::InputFile;
use self::intake::Intake;
use self::memory::Memory;
use self::readers::Readers;
pub use self::standing::Standing;
use self::subject::Subject;
use crate::learned::Learned;
use crate::report::Report;

/// Rewrites to start from are checked until this part of the time has passed. The rest are not used.
const REWRITE_CHECKS_PER_TIME: u32 = 3;

/// Where a job runs.
pub enum Place {
    /// In this process.
    Here,
    /// On the nodes of a cluster.
    Cluster(Box<Cluster>),
}

/// When a job ends, unless it runs out of things to try.
#[derive(Clone, Copy, Debug)]
pub enum Limit {
    /// After this long, reading, checking and writing included.
    Time(Duration),
    /// After this many tries for each circuit. The results then depend on nothing but the inputs,
    /// the library and the seed. Only for [`Place::Here`].
    Tries(u64),
}

/// The pairs of qubits that a result's gates may act on.
#[derive(Clone, Debug, Default)]
pub enum CouplingChoice {
    /// Its own pairs for an input that may be routed, and any pair for the others.
    #[default]
    Auto,
    /// Any pair.
    All,
    /// The pairs that each input acts on.
    Input,
    /// The same pairs for every input. One that goes against their directions shows that they have none.
    Fixed(Arc<Coupling>),
}

impl CouplingChoice {
    /// The pairs that a result for `input` may use. It is in the gates of `library`, and its file can be
    /// `read` into others, to compare a map's directions with those that were written.
    pub fn for_input<E>(
        &self,
        input: &Program,
        library: &Library,
        read: impl FnOnce(&GateSet) -> Result<Program, E>,
    ) -> Result<Option<Arc<Coupling>>, E> {
        let read = |gates: &_| Ok(read(gates)?.circuit);
        Ok(match self {
            Self::Auto => Coupling::if_routed(input).map(Arc::new),
            Self::All => None,
            Self::Input => Some(Arc::new(Coupling::of_circuit(&input.circuit))),
            Self::Fixed(map) => {
                match library.is_written_against(map.directions(), &input.circuit, read)? {
                    true => Some(Arc::new(map.undirected())),
                    false => Some(map.clone()),
                }
            }
        })
    }
}

/// What to optimise, and how.
pub struct Options {
    /// OpenQASM files, and folders of them.
    pub inputs: Vec<PathBuf>,
    /// The folder for results, proofs and reports.
    pub out: PathBuf,
    /// The rules.
    pub library: Arc<Library>,
    /// Where to run.
    pub place: Place,
    /// When to stop.
    pub limit: Limit,
    /// How many cores this process uses.
    pub threads: usize,
    /// Seeds the search.
    pub seed: u64,
    /// What keeps a routed circuit routed.
    pub coupling: CouplingChoice,
    /// The file of rewrites to start from, and to leave the best in.
    pub rewrites: Option<PathBuf>,
    /// Whether to replace cheaper results, and files that are no results.
    pub force: bool,
    /// How many regions to cut each circuit into. By default, as many as pay.
    pub regions: Option<u32>,
}

/// What the work on every circuit of one job shares.
struct Session {
    options: Options,
    checker: Arc<Checker>,
    /// The library's [`inputs::growth`].
    growth: usize,
    /// What bounds a batch that is held all at once.
    memory: Option<Memory>,
    /// A lone input has none.
    intake: Option<Intake>,
    /// What [`Options::rewrites`] held.
    rewrites: Vec<Arc<Rewrite>>,
    standing: Arc<Standing>,
    desk: Arc<Desk>,
}

/// Runs a job to its end, and writes its results and reports. Needs a multi-threaded runtime.
///
/// An input that cannot be read is listed among the report's failures, and holds up no other. An
/// error means that the job could not start, or that its report could not be written.
pub async fn optimize(options: Options, standing: Arc<Standing>) -> anyhow::Result<Report> {
    let time = match options.limit {
        Limit::Time(time) => Some(time),
        Limit::Tries(_) => None,
    };
    let deadline = Arc::new(Deadline::new(standing.clone(), time));
    let opening = deadline.clone();
    let open = move || Session::open(options, standing, opening, time);
    let (session, inputs, learned) = (deadline.run(Task::SmallWait, "the job began", open)).await?;
    let report = see_through(&session, inputs, learned).await;
    session.desk.out.sweep();
    report
}

impl Session {
    /// Finds the inputs, makes the output folder and loads the rewrites.
    fn open(
        mut options: Options,
        standing: Arc<Standing>,
        deadline: Arc<Deadline>,
        time: Option<Duration>,
    ) -> anyhow::Result<(Arc<Self>, Vec<InputFile>, Option<Learned>)> {
        let inputs = inputs::list(&options.inputs, &options.out)?;
        let checker = Arc::new(Checker::new(options.library.clone()));
        let learned = options.rewrites.as_deref();
        let mut learned =
            (learned.map(|path| Learned::load(path, checker.library()))).transpose()?;
        let goes_on = || {
            let has_time =
                time.is_none_or(|time| standing.elapsed() < time / REWRITE_CHECKS_PER_TIME);
            has_time && !standing.interrupted.load(Relaxed)
        };
        let rewrites = learned.as_mut().map(|it| it.check(&checker, goes_on));
        let (circuits, keeps_steps) = (inputs.len(), learned.is_some());
        // A lone input endangers no other, so it is tried whatever its size.
        let is_held_at_once = time.is_some() && circuits > 1;
        let memory = (is_held_at_once.then(|| Memory::for_batch(&mut options))).flatten();
        let intake = memory::intake(memory.as_ref(), options.threads).filter(|_| circuits > 1);
        let source = |input: &InputFile| (input.name.clone(), input.path.clone());
        let mut desk = Desk::within(
            deadline,
            &options.out,
            circuits,
            options.threads,
            keeps_steps,
            options.force,
        )?;
        desk.sources = inputs.iter().map(source).collect();
        let session = Self {
            memory,
            intake,
            desk: Arc::new(desk),
            growth: inputs::growth(&options.library),
            options,
            checker,
            rewrites: rewrites.unwrap_or_default(),
            standing,
        };
        Ok((Arc::new(session), inputs, learned))
    }

    /// Does [`InputFile::knock`] in a turn of `readers`. A file that stalls must hold no turn for memory.
    async fn knock(&self, input: &InputFile, readers: &Readers) -> anyhow::Result<()> {
        let (task, file) = (Task::reading(input.gates), input.clone());
        let knock = move || {
            file.knock();
            Ok(())
        };
        (readers.wait_for(self.desk.deadline.run(task, "it was read", knock))).await
    }

    /// Reads and lowers `input` in a turn of `readers`, unless the time for that runs out. A lone one
    /// that leaves no memory for a local search ends the job. One of a batch fails with
    /// [`intake::Outgrown`] if it has more than `most_gates`.
    async fn read(
        self: &Arc<Self>,
        input: InputFile,
        readers: &Readers,
        most_gates: usize,
    ) -> anyhow::Result<(Subject, Duration)> {
        let (deadline, task) = (&self.desk.deadline, Task::reading(input.gates));
        let (session, file) = (self.clone(), input.clone());
        let mut room = None;
        if let Some(intake) = &self.intake
            && file.bytes() >= intake::TINY_FILE_BYTES
        {
            self.knock(&file, readers).await?;
            let turn = intake.admit_file(&file, &self.desk.headroom);
            room =
                Some((readers.step_aside_for(deadline.within(task, "it was read", turn))).await?);
        }
        let fitting = room.as_ref().map_or(usize::MAX, |(_, gates)| *gates);
        let text = deadline.run(task, "it was read", move || file.text());
        let text = readers.wait_for(text).await?;
        let lower = move || match input.lower(text, &session, most_gates.min(fitting)) {
            Err(error) if error.is::<intake::Outgrown>() && fitting <= most_gates => anyhow::bail!(
                "{}: it would not fit in memory: only {fitting} gates fit beside its text",
                input.path.display()
            ),
            lowered => lowered,
        };
        let (subject, took) = deadline.run(task, "it was read", lower).await?;
        if self.standing.circuits().1 == 1
            && matches!(self.options.place, Place::Here)
            && let Some(fault) = self.desk.headroom.lack_for_search(subject.size())?
        {
            self.standing.halt(fault);
        }
        Ok((subject, took))
    }
}

async fn see_through(
    session: &Arc<Session>,
    inputs: Vec<InputFile>,
    learned: Option<Learned>,
) -> anyhow::Result<Report> {
    let for_rewrites = learned
        .as_ref()
        .map_or(Duration::ZERO, Learned::saving_time);
    let limit = match session.options.limit {
        Limit::Time(time) => Limit::Time(time - for_rewrites.min(time / 4)),
        tries => tries,
    };
    session.standing.expect(inputs.len());
    let (mut report, outcomes) = match (&session.options.place, limit) {
        (Place::Here, Limit::Tries(tries)) => (
            Report::default(),
            lockstep::run(session, inputs, tries).await,
        ),
        (Place::Here, Limit::Time(time)) => {
            let host = Host::in_process();
            host.libraries().stock(&session.checker)?;
            crate::serve(&host, session.options.threads)?;
            let (stopping, standing) = (host.clone(), session.standing.clone());
            let watch = tokio::spawn(async move { standing.halt(stopping.stopped().await) });
            let ended = timed::run(
                session,
                host.client(),
                Some(host.libraries().clone()),
                inputs,
                time,
            )
            .await;
            watch.abort();
            host.shut_down();
            ended?
        }
        (Place::Cluster(cluster), Limit::Time(time)) => {
            timed::run(session, Client::connect(cluster)?, None, inputs, time).await?
        }
        (Place::Cluster(_), Limit::Tries(_)) => {
            anyhow::bail!("a budget of tries needs a run on one machine")
        }
    };
    report.name_library(&session.options.library);
    if !session.options.force {
        // One may have come while the job ran.
        own_reports::refuse_others(&session.options.out)?;
    }
    let earnings = outcome::conclude(&mut report, outcomes, &session.options.out)?;
    if let Some(learned) = learned {
        let has_time = || session.desk.deadline.cause(Task::Wait).is_none();
        learned.save(earnings, session.checker.library(), has_time)?;
    }
    Ok(report)
}
