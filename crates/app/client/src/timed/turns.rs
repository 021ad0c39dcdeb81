//! A batch that is larger than memory takes turns. Each has replicas and workers of its own, and a share of
//! the time by its size.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use regraft_node::Host;
use regraft_report::{Report, Sample};
use regraft_runtime::cpu::process_seconds;
use regraft_runtime::task::spawn;
use tokio::time::sleep;

use super::{Job, Turn, Waiting};
use crate::inputs::InputFile;
use crate::memory::weight;
use crate::outcome::{Outcome, failure};
use crate::planner::slack_s;
use crate::session::Session;
use crate::standing::Standing;

const TIMELINE_SAMPLES: u32 = 400;

/// Returns the report's time and timeline, and what became of each input.
pub(crate) async fn run(
    session: &Arc<Session>,
    inputs: Vec<InputFile>,
    time: Duration,
) -> anyhow::Result<(Report, Vec<Outcome>)> {
    let (standing, mut timeline) = (&session.standing, vec![(0.0, 0, 0.0)]);
    let outcomes = tokio::select! {
        biased;
        outcomes = take_turns(session, inputs, time) => outcomes?,
        () = record(standing, &mut timeline, time / TIMELINE_SAMPLES) => unreachable!("recording goes on for ever"),
    };
    let (seconds, (before, _)) = (standing.elapsed().as_secs_f64(), standing.two_qubit());
    timeline.push((seconds, standing.removed.load(Relaxed), process_seconds()));
    let timeline = timeline
        .into_iter()
        .map(|(seconds, removed, core_seconds)| Sample {
            core_seconds,
            seconds,
            two_qubit: before - removed,
        });
    Ok((
        Report {
            seconds: Some(seconds),
            timeline: timeline.collect(),
            ..Report::default()
        },
        outcomes,
    ))
}

async fn take_turns(
    session: &Arc<Session>,
    inputs: Vec<InputFile>,
    time: Duration,
) -> anyhow::Result<Vec<Outcome>> {
    let mut waiting = Vec::from_iter(inputs.into_iter().map(|file| Waiting {
        weight: weight(file.gates),
        file,
    }));
    let (mut began, mut outcomes) = (session.standing.started(), Vec::new());
    let room = session.memory.as_ref().map_or(u64::MAX, |it| it.room());
    // A turn keeps slack only for its own share of the time, which would be too little for the command.
    let fitting = waiting.iter().map(|it| it.weight).filter(|&it| it <= room);
    let end = match fitting.sum::<u64>() > room {
        true => began + time - Duration::from_secs_f64(slack_s(time.as_secs_f64())),
        false => began + time,
    };
    while !waiting.is_empty() {
        let inputs = take_fitting(&mut waiting, room);
        let later = waiting.iter().map(|it| it.weight).sum();
        let host = Host::in_process_with(session.options.threads);
        if let Err(cause) = regraft_service::serve(&host, session.options.threads) {
            anyhow::ensure!(!outcomes.is_empty(), cause);
            let fail = |it: &Waiting| Err(failure(&it.file.name, &cause));
            outcomes.extend(inputs.iter().chain(&waiting).map(fail));
            break;
        }
        let (stopping, standing) = (host.clone(), session.standing.clone());
        let watch = spawn(async move { standing.halt(stopping.stopped().await) });
        let ended = Job::run(session, &host, inputs, Turn { began, end, later }).await;
        watch.abort();
        host.shut_down();
        let (done, put_off) = ended?;
        outcomes.extend(done);
        waiting.splice(..0, put_off);
        if let Some(memory) = session.memory.as_ref().filter(|_| !waiting.is_empty()) {
            memory.await_release().await;
        }
        began = Instant::now();
    }
    Ok(outcomes)
}

/// Takes out those of `waiting` that fit into `room` together. Any that is too large even alone comes along,
/// since its weight may be a guess, and it fails at once if not.
fn take_fitting(waiting: &mut Vec<Waiting>, room: u64) -> Vec<Waiting> {
    let mut left = room;
    let fits = |it: &mut Waiting| {
        it.weight > room
            || left
                .checked_sub(it.weight)
                .inspect(|&rest| left = rest)
                .is_some()
    };
    waiting.extract_if(.., fits).collect()
}

/// Notes the seconds and the two-qubit gates removed, whenever those have changed.
async fn record(standing: &Standing, timeline: &mut Vec<(f64, i64, f64)>, longest_gap: Duration) {
    loop {
        sleep(
            (standing.elapsed() / 20)
                .min(longest_gap)
                .max(Duration::from_millis(20)),
        )
        .await;
        let removed = standing.removed.load(Relaxed);
        if timeline.last().is_some_and(|&(_, last, _)| last != removed) {
            timeline.push((standing.elapsed().as_secs_f64(), removed, process_seconds()));
        }
    }
}
