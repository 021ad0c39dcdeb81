//! `regraft jobs`, `wait` and `stop`.

use std::io::Write;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use indicatif::HumanCount;
use regraft_client::Standing;
use regraft_client::remote::{self, CircuitState, CircuitStatus, JobState, JobStatus};
use regraft_node::Client;
use serde_json::json;
use tokio::time::timeout;

use super::cluster::Target;
use crate::display::{EXIT_SOME_FAILED, Progress, note, table};
use crate::outlet::Stdout;

/// Even if an owner dies just then, its successor has finished sooner.
const STOPPING: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct ListArgs {
    /// Show this job, with each of its circuits
    job: Option<String>,
    #[command(flatten)]
    target: Target,
    /// Print JSON instead of tables
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct JobArgs {
    /// The job, as `submit` and `jobs` print it
    job: String,
    #[command(flatten)]
    target: Target,
    /// Print how it has ended as JSON
    #[arg(long)]
    json: bool,
}

pub fn list(args: ListArgs) -> anyhow::Result<ExitCode> {
    let jobs = args.target.run(async |client| match &args.job {
        Some(id) => Ok(vec![remote::job(&client, id).await?]),
        None => remote::jobs(&client).await,
    })?;
    let text = match (args.json, &jobs[..]) {
        (true, [job]) if args.job.is_some() => serde_json::to_string_pretty(job)?,
        (true, _) => format!("{:#}", json!({ "jobs": jobs })),
        (false, []) => "no jobs".into(),
        (false, _) => tables(&jobs),
    };
    writeln!(Stdout, "{text}")?;
    Ok(ExitCode::SUCCESS)
}

pub fn wait(args: JobArgs) -> anyhow::Result<ExitCode> {
    let job = args.target.run(async |client| {
        let mut job = follow(&client, &args.job).await?;
        remote::add_faults(&client, &mut job).await;
        Ok(job)
    })?;
    sum_up(&job, args.json)?;
    let circuits = job.circuits;
    Ok(
        match circuits.failed + circuits.stale + circuits.postponed {
            0 => ExitCode::SUCCESS,
            _ => EXIT_SOME_FAILED.into(),
        },
    )
}

pub fn stop(args: JobArgs) -> anyhow::Result<ExitCode> {
    let id = &args.job;
    let ended = args.target.run(async |client| {
        remote::stop(&client, id).await?;
        timeout(STOPPING, follow(&client, id))
            .await
            .ok()
            .transpose()
    })?;
    let Some(job) = ended else {
        note(format_args!(
            "error: job {id} searches no more, but some results are not final yet; `regraft wait` waits for them"
        ));
        return Ok(EXIT_SOME_FAILED.into());
    };
    sum_up(&job, args.json)?;
    Ok(match job.circuits.postponed {
        0 => ExitCode::SUCCESS,
        _ => EXIT_SOME_FAILED.into(),
    })
}

async fn follow(client: &Client, id: &str) -> anyhow::Result<JobStatus> {
    let standing = Arc::new(Standing::new(Instant::now()));
    let progress = Progress::show(standing.clone(), None);
    let ended = remote::wait(client, id, &standing).await;
    progress.finish();
    ended
}

fn sum_up(job: &JobStatus, json: bool) -> anyhow::Result<()> {
    for CircuitStatus {
        name,
        state,
        error,
        fault,
        ..
    } in job.details.iter().flatten()
    {
        if let Some(error) = error {
            note(format_args!("error: {error}"));
        } else if *state == CircuitState::Stale {
            let cause = match job.adopted {
                true => "control had lost its job; `fetch` gets what its replicas have",
                false => "every copy of a better result was lost",
            };
            note(format_args!("error: {name} is stale: {cause}"));
        } else if let Some(fault) = fault {
            note(format_args!("warning: {name}: {}", plain(fault)));
        }
    }
    let (id, all, count) = (&job.id, job.circuits.all, count(Some(job.two_qubit)));
    if let postponed @ 1.. = job.circuits.postponed {
        note(format_args!(
            "error: {postponed} of {all} circuits are postponed. The cluster finishes them once the cause is gone, \
             and `regraft fetch {id}` gets their best now"
        ));
    }
    let results = all - job.circuits.failed - job.circuits.postponed;
    match json {
        true => writeln!(Stdout, "{}", serde_json::to_string_pretty(job)?)?,
        false if job.imported => writeln!(
            Stdout,
            "job {id} is an earlier release's: `fetch` makes its results"
        )?,
        false if !is_counted(job) => writeln!(Stdout, "job {id} has ended")?,
        false => writeln!(
            Stdout,
            "job {id} has finished: {results} of {all} inputs have a result, with {count} two-qubit gates"
        )?,
    }
    Ok(())
}

/// Whether control knows the gates of all of its results.
fn is_counted(job: &JobStatus) -> bool {
    !(job.imported || job.adopted && job.circuits.stale > 0)
}

fn count(gates: Option<i64>) -> String {
    gates.map_or_else(String::new, |it| HumanCount(it.max(0) as u64).to_string())
}

/// A name from another user must not steer the terminal.
fn plain(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

fn tables(jobs: &[JobStatus]) -> String {
    let header = [
        "JOB", "NAME", "STATE", "PRIORITY", "DEADLINE", "DONE", "2Q IN", "2Q NOW", "CORES",
    ];
    let mut tables = vec![table(&header, jobs.iter().map(job_cells))];
    for circuits in jobs.iter().filter_map(|it| it.details.as_ref()) {
        let header = ["CIRCUIT", "STATE", "OWNER", "2Q IN", "2Q NOW", ""];
        tables.push(table(&header, circuits.iter().map(circuit_cells)));
    }
    tables.join("\n\n")
}

fn job_cells(job: &JobStatus) -> Vec<String> {
    let (circuits, left) = (
        job.circuits,
        Duration::from_secs(job.seconds_left.ceil() as u64),
    );
    let flaws = [
        (circuits.failed, "failed"),
        (circuits.stale, "stale"),
        (circuits.postponed, "postponed"),
    ];
    let flaws = flaws
        .into_iter()
        .filter(|it| it.0 > 0)
        .map(|(count, flaw)| format!(", {count} {flaw}"));
    vec![
        plain(&job.id),
        plain(job.name.as_deref().unwrap_or_default()),
        job.state.to_string(),
        job.priority.to_string(),
        match job.state {
            JobState::Finished => String::new(),
            _ if left.is_zero() => "now".into(),
            _ => format!("in {}", humantime::format_duration(left)),
        },
        format!(
            "{}/{}{}",
            circuits.finished,
            circuits.all,
            String::from_iter(flaws)
        ),
        count((!job.imported && !job.adopted).then_some(job.two_qubit_before)),
        count(is_counted(job).then_some(job.two_qubit)),
        format!("{} ({:.0}%)", job.threads, 100.0 * job.share),
    ]
}

fn circuit_cells(circuit: &CircuitStatus) -> Vec<String> {
    vec![
        plain(&circuit.name),
        circuit.state.to_string(),
        circuit.owner.clone().unwrap_or_default(),
        count(circuit.two_qubit_before),
        count(circuit.two_qubit),
        plain(circuit.error.as_deref().unwrap_or_default()),
    ]
}
