//! Joins the parts that owners have stored into one report.

use std::sync::Arc;

use regraft_report::{Failure, Part, Report, Sample};
use regraft_rules::Library;
use regraft_runtime::task::spawn_blocking;

use super::collector::Collector;
use crate::outcome::{Finished, conclude};
use crate::own_reports;

const TIMELINE_SAMPLES: f64 = 400.0;
/// Early on the count falls fast, so samples may be as close as this share of the time so far.
const EARLY_GAP: f64 = 0.05;

/// The batch's count over time, until `end_s`. It falls from the inputs' to the results'.
fn timeline<'a>(parts: impl Iterator<Item = &'a Part> + Clone, end_s: f64) -> Vec<Sample> {
    let timelines = parts.clone().map(|it| &it.timeline[..]);
    let sample = |seconds, two_qubit| Sample::of_all(seconds, two_qubit, timelines.clone());
    let (mut two_qubit, mut gains) = (0, Vec::new());
    for Part {
        circuit, timeline, ..
    } in parts
    {
        let (mut count, after) = (circuit.before.two_qubit, circuit.after.two_qubit);
        two_qubit += count;
        for sample in timeline {
            let next = sample.two_qubit.max(after).min(count);
            gains.push((sample.seconds.min(end_s), count - next));
            count = next;
        }
        gains.push((end_s, count - after));
    }
    gains.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut samples = vec![sample(0.0, two_qubit)];
    for (seconds, gain) in gains {
        two_qubit -= gain;
        let gap_s = (EARLY_GAP * seconds).min(end_s / TIMELINE_SAMPLES);
        if gain != 0
            && seconds < end_s
            && samples
                .last()
                .is_some_and(|it| seconds > it.seconds + gap_s)
        {
            samples.push(sample(seconds, two_qubit));
        }
    }
    samples.push(Sample {
        seconds: end_s,
        ..sample(f64::INFINITY, two_qubit)
    });
    samples
}

impl Collector {
    /// Writes the reports of `job`. Without the command's own `seconds` they have the job's, and so
    /// depend on nothing but what is stored and what the folder held.
    pub async fn report(
        self: &Arc<Self>,
        job: &str,
        outcomes: Vec<Result<Part, Failure>>,
        seconds: Option<f64>,
    ) -> anyhow::Result<Report> {
        let (collector, job) = (self.clone(), job.to_owned());
        spawn_blocking(move || collector.write_report(&job, outcomes, seconds)).await?
    }

    fn write_report(
        &self,
        job: &str,
        outcomes: Vec<Result<Part, Failure>>,
        seconds: Option<f64>,
    ) -> anyhow::Result<Report> {
        let (parts, out) = (outcomes.iter().flatten(), self.resources.out.path());
        for warning in parts.clone().flat_map(|it| &it.warnings) {
            tracing::warn!("{warning}");
        }
        let ends = parts
            .clone()
            .filter_map(|it| Some(it.timeline.last()?.seconds));
        let seconds = seconds.unwrap_or_else(|| ends.fold(0.0, f64::max));
        let mut report = Report {
            job: Some(job.into()),
            seconds: Some(seconds),
            timeline: timeline(parts, seconds),
            ..Report::default()
        };
        report.name_library(&self.libraries.commonest().unwrap_or_else(Library::builtin));
        if !self.resources.force {
            // One may have come meanwhile.
            own_reports::refuse_others(out)?;
        }
        let finished = |part: Part| Finished {
            report: part.circuit,
            workers: part.workers,
            earnings: Default::default(),
        };
        let outcomes = outcomes.into_iter().map(|it| it.map(finished));
        conclude(&mut report, outcomes.collect(), out).map(|_| report)
    }
}
