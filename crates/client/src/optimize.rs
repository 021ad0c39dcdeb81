//! Runs a job from its inputs to its report.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use regraft_files::create_folder;
use regraft_job::learned::Learned;
use regraft_node::{Client, Host};
use regraft_report::Report;
use regraft_rules::Library;

use crate::deadline::{Deadline, Task};
use crate::inputs::InputFile;
use crate::options::{Limit, Options, Place};
use crate::session::Session;
use crate::sources::Marks;
use crate::standing::Standing;
use crate::{lockstep, outcome, own_reports, timed};

/// Leaves word in `out` that it goes on `from` another folder, so that a later run finds that folder's gain even
/// if this one never begins. Call it before anything that may fail.
pub fn link_folders(out: &Path, from: &Path) {
    if from.is_dir()
        && out.canonicalize().ok() != from.canonicalize().ok()
        && create_folder(out).is_ok()
    {
        Marks::begin(out, from);
    }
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
    let (session, inputs) = (deadline.run(Task::SmallWait, "the job began", open)).await?;
    let report = see_through(&session, inputs).await;
    session.sources.close();
    session.resources.out.sweep();
    report
}

async fn see_through(session: &Arc<Session>, inputs: Vec<InputFile>) -> anyhow::Result<Report> {
    let for_rewrites = (session.learned.lock())
        .as_ref()
        .map_or(Duration::ZERO, Learned::saving_time);
    let afterwards = for_rewrites + session.time_for_layouts(inputs.len());
    let limit = match session.options.limit {
        Limit::Time(time) => Limit::Time(time - afterwards.min(time / 4)),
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
            regraft_service::serve(&host, session.options.threads)?;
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
