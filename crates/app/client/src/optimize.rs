//! Runs a job from its inputs to its report.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use regraft_files::create_folder;
use regraft_job::learned::Learned;
use regraft_owner::Limit;
use regraft_report::Report;
use regraft_rules::Library;

use crate::deadline::{Deadline, Task};
use crate::inputs::InputFile;
use crate::options::Options;
use crate::session::Session;
use crate::sources::Marks;
use crate::standing::Standing;
use crate::{huge, lockstep, outcome, own_reports, timed};

/// Leaves word in `out` that it goes on `from` another folder, so that a later run finds that folder's gain even
/// if this one never begins. Call it before anything that may fail.
pub fn link_folders(out: &Path, from: &Path) {
    if from.is_dir()
        && out.canonicalize().ok() != from.canonicalize().ok()
        && create_folder(out).is_ok()
    {
        Marks::begin(out, Some(from));
    }
}

/// Runs a job to its end, and writes its results and reports. Needs a multi-threaded runtime.
///
/// An input that cannot be read is listed among the report's failures, and holds up no other. An
/// error means that the job could not start, or that its report could not be written.
pub async fn optimize(options: Options, standing: Arc<Standing>) -> anyhow::Result<Report> {
    run_batch(options, standing, None).await
}

/// The same, for inputs whose sizes may not show that each has about so many `gates`.
pub(crate) async fn run_batch(
    options: Options,
    standing: Arc<Standing>,
    gates: Option<u64>,
) -> anyhow::Result<Report> {
    let time = match options.limit {
        Limit::Time(time) => Some(time),
        Limit::Tries(_) => None,
    };
    let deadline = Arc::new(Deadline::new(standing.clone(), time));
    let opening = deadline.clone();
    let open = move || Session::open(options, standing, opening, time);
    let (session, mut inputs) = (deadline.run(Task::SmallWait, "the job began", open)).await?;
    inputs
        .iter_mut()
        .for_each(|it| it.gates = gates.unwrap_or(it.gates));
    let report = see_through(&session, inputs).await;
    session.sources.close();
    session.resources.out.sweep();
    report
}

async fn see_through(session: &Arc<Session>, mut inputs: Vec<InputFile>) -> anyhow::Result<Report> {
    let for_rewrites = (session.learned.lock())
        .as_ref()
        .map_or(Duration::ZERO, Learned::saving_time);
    let for_layout = |it: &InputFile| it.recipe(&session.options.recipe).time_for_its_layout();
    let afterwards = for_rewrites + inputs.iter().map(for_layout).sum::<Duration>();
    let limit = match session.options.limit {
        Limit::Time(time) => Limit::Time(time - afterwards.min(time / 4)),
        tries => tries,
    };
    session.standing.expect(inputs.len());
    let huge = huge::take_huge(&mut inputs, session).await;
    huge.iter().for_each(|it| session.sources.forgo(it.stem()));
    let share = 1.0 - huge::share(&huge, &inputs);
    let (mut report, mut outcomes) = match limit {
        Limit::Tries(tries) => (
            Report::default(),
            lockstep::run(session, inputs, tries).await,
        ),
        Limit::Time(time) => timed::turns::run(session, inputs, time.mul_f64(share)).await?,
    };
    outcomes.extend(huge::run(session, huge, limit, &mut report).await);
    report.name_library(
        &session
            .libraries
            .commonest()
            .unwrap_or_else(Library::builtin),
    );
    if !session.options.force {
        // One may have come while the job ran.
        own_reports::refuse_others(&session.options.out)?;
    }
    let earnings = outcome::conclude(&mut report, outcomes, &session.options.out)?;
    let learned = session.learned.lock().take();
    if let Some(learned) = learned {
        let has_time = || session.resources.deadline.cause(Task::Wait).is_none();
        learned.save(earnings, has_time)?;
    }
    Ok(report)
}
