//! Writes the results of a job that another client submitted, finished or not.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use regraft_circuit::codec::Reader;
use regraft_circuit::{Frame, Program};
use regraft_node::{Client, GroupSpec, Listing};
use regraft_rules::Library;
use regraft_store::{Libraries, Root};
use tokio::task::block_in_place;

use super::Standing;
use super::desk::Desk;
use super::outcome::{Finished, Subject, conclude, failure};
use super::track::{Track, counters};
use crate::announcement::Announcement;
use crate::report::{Failure, Report, StopReason};

/// How many circuits are fetched, and held in memory, at once.
const UNDER_WAY: usize = 16;
/// How often a stale read is made again, while replicas may be coming back.
const LOOKS: u32 = 4;
const PAUSE: Duration = Duration::from_millis(500);
const COUNTER_PATIENCE: Duration = Duration::from_secs(3);

/// Checks the best saved result of each circuit of `job`, and writes it into `out` with its proof
/// and the reports. Needs a multi-threaded runtime.
pub async fn fetch(client: &Client, job: &str, out: &Path, force: bool) -> anyhow::Result<Report> {
    let started = Instant::now();
    // A minority of the catalogue will do if it knows the job: what it lacks is named as a failure.
    let whole = client.read_catalogue().await;
    if !client.catalogue().borrow().jobs().contains_key(job) {
        whole.context("cannot reach the cluster")?;
    }
    let (groups, failures) = groups_of(client, job)?;
    crate::files::create_folder(out)
        .with_context(|| format!("cannot write in {}", out.display()))?;
    let mut report = Report {
        job: Some(job.into()),
        failures,
        ..Report::default()
    };
    let libraries = Arc::new(Libraries::default());
    let cores = rayon::current_num_threads();
    let desk = Arc::new(Desk::new(
        out,
        groups.len().min(UNDER_WAY),
        cores,
        false,
        force,
    )?);
    let tasks = stream::iter(groups).map(|(name, spec)| {
        let (client, libraries, desk) = (client.clone(), libraries.clone(), desk.clone());
        let (job, file) = (job.to_owned(), name.clone());
        let task = tokio::spawn(async move {
            fetch_one(&client, &libraries, (&job, &file), &spec, &desk).await
        });
        async move {
            let fetched = task.await.unwrap_or_else(|panic| Err(panic.into()));
            fetched
                .with_context(|| name.clone())
                .map_err(|error| failure(&name, &error))
        }
    });
    let fetched: Vec<_> = tasks.buffer_unordered(UNDER_WAY).collect().await;
    if let Some((_, library)) = fetched.iter().flatten().next() {
        report.name_library(library);
    }
    report.seconds = Some(started.elapsed().as_secs_f64());
    let outcomes = fetched
        .into_iter()
        .map(|fetched| fetched.map(|(finished, _)| finished));
    conclude(&mut report, outcomes.collect(), out)?;
    Ok(report)
}

/// The group of each circuit by name, and the inputs that have none.
fn groups_of(
    client: &Client,
    id: &str,
) -> anyhow::Result<(BTreeMap<String, GroupSpec>, Vec<Failure>)> {
    let catalogue = client.catalogue();
    let catalogue = catalogue.borrow();
    let Some(job) = catalogue.jobs().get(id) else {
        bail!("there is no job {id}; `regraft status` lists the jobs");
    };
    ensure!(!job.deleted, "job {id} was deleted");
    let (mut groups, mut names, mut expected) = (BTreeMap::new(), BTreeSet::new(), 0);
    for announcement in Announcement::of(job) {
        match announcement {
            Announcement::Open(part) => {
                expected = part.job_circuits as usize;
                let saved = part.circuits.into_iter();
                groups.extend(saved.map(|entry| (entry.name, entry.spec)));
            }
            Announcement::Inputs(part) => names.extend(part),
            Announcement::Closed | Announcement::Elapsed(_) => {}
        }
    }
    // An input is sent once it is announced. Until then its group may be partial, and gets no search.
    for Listing { name, spec, .. } in &job.circuits {
        if !names.contains(name) {
            groups.entry(name.clone()).or_insert_with(|| spec.clone());
        }
    }
    names.retain(|name| !groups.contains_key(name));
    let unnamed = expected.saturating_sub(groups.len() + names.len());
    let absent = |name| Failure {
        error: format!(
            "{name} has not been sent: its client could not read it, stopped first, or is still at it"
        ),
        name,
    };
    let mut failures: Vec<Failure> = names.into_iter().map(absent).collect();
    failures.extend((unnamed > 0).then(|| Failure {
        name: String::new(),
        error: format!("{unnamed} of the job's {expected} inputs are not in the store"),
    }));
    Ok((groups, failures))
}

/// Also returns the circuit's library.
async fn fetch_one(
    client: &Client,
    libraries: &Libraries,
    (job, name): (&str, &str),
    spec: &GroupSpec,
    desk: &Desk,
) -> anyhow::Result<(Finished, Arc<Library>)> {
    ensure!(
        Path::new(name).file_name().is_some_and(|file| file == name),
        "that is not a file name"
    );
    let name = format!("{}.qasm", name.strip_suffix(".qasm").unwrap_or(name));
    let root = client.root(spec).await?;
    let blobs = |ids| client.blobs(spec, ids);
    let (library, circuit, frame, coupling) = tokio::try_join!(
        blobs(&root.library_text),
        blobs(&root.circuit),
        blobs(&root.frame),
        blobs(&root.coupling)
    )?;
    let mut subject = block_in_place(move || {
        let program = Program {
            circuit: Root::decode_circuit(&circuit)?,
            frame: Frame::decode(&mut Reader::new(&frame))?,
        };
        let checker = libraries.checker(&library).map_err(anyhow::Error::msg)?;
        Subject::new(
            name,
            program,
            checker,
            Root::decode_coupling(&coupling)?.map(Arc::new),
            desk,
        )
    })?;
    let began = Instant::now();
    let standing = Standing::new(began);
    let mut track = Track::new(client, spec, &mut subject, &standing, desk);
    let mut seen = Err(anyhow!("nothing was read"));
    for _ in 0..LOOKS {
        seen = seen.or(track.look().await);
        if track.is_fresh(began) {
            break;
        }
        tokio::time::sleep(PAUSE).await;
    }
    let stale = !track.is_fresh(began);
    track.finish();
    // Without an answer, the bare input would pass for the best that is saved.
    if subject.follower.best().is_none() {
        seen.context("cannot read its best result")?;
    }
    if stale {
        let _may_be_out_of_reach = client
            .with_patience(COUNTER_PATIENCE)
            .read_catalogue()
            .await;
        let is_deleted = client
            .catalogue()
            .borrow()
            .jobs()
            .get(job)
            .is_some_and(|job| job.deleted);
        ensure!(!is_deleted, "job {job} was deleted");
    }
    let mut finished = block_in_place(|| subject.write(StopReason::Fetched, stale))?;
    let (stats, tallies) = counters(client, spec, COUNTER_PATIENCE).await;
    finished.count(&subject.follower, stats, tallies);
    Ok((finished, subject.follower.ledger().library().clone()))
}
