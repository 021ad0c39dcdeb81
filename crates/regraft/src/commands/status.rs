//! `regraft status`.

mod advice;
mod circuits;
mod holdups;
mod nodes;
mod overload;
mod results;
mod samples;
mod survey;
mod table;

use std::collections::BTreeSet;
use std::io::Write;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::bail;
use regraft_node::{Client, NodeName};
use serde::Serialize;

use self::advice::Advice;
use self::circuits::CircuitRow;
use self::nodes::{ControlRow, NodeRow};
use self::survey::Survey;
use super::cluster::Target;
use crate::display::note;
use crate::outlet::Stdout;

/// The time given to `--wait` ran out.
const EXIT_NOT_READY: u8 = 1;
/// Nodes that have the founding token go on without the silent ones sooner.
const FOUNDING_PATIENCE: Duration = Duration::from_secs(10);
const SURVEY_GAP: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// First wait, at most this long, until every node is ready and every group whole; exit with 1 if not, or if a job has lost data
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
}

/// All that is printed.
#[derive(Serialize)]
struct Report {
    /// Groups with fewer caught-up replicas than the cluster's machines could give them.
    /// `None` if none is known, but control has not said that there is none.
    short_groups: Option<usize>,
    /// Replicas that are being copied.
    repairs: usize,
    /// Zones in which no storing node is up.
    lacking_zones: BTreeSet<String>,
    control: ControlRow,
    /// Why the list of circuits may be incomplete.
    catalogue_error: Option<String>,
    advice: Vec<Advice>,
    nodes: Vec<NodeRow>,
    circuits: Vec<CircuitRow>,
    /// Nodes that hold kept data, and are neither running nor in the cluster file.
    missing_nodes: Vec<NodeName>,
}

impl Report {
    fn of(survey: &Survey) -> Self {
        let (nodes, control) = (nodes::rows(survey), ControlRow::of(survey));
        let is_missing = |it: &&NodeRow| {
            it.load.is_none() && !it.jobs.is_empty() && survey.cluster.member(&it.name).is_none()
        };
        let mut report = Self {
            short_groups: Some(survey.short_groups()).filter(|&it| it > 0 || survey.jobs.is_some()),
            repairs: survey.repairs(),
            lacking_zones: survey.lacking_zones(),
            catalogue_error: control.error.clone(),
            control,
            advice: Vec::new(),
            missing_nodes: nodes
                .iter()
                .filter(is_missing)
                .map(|it| it.name.clone())
                .collect(),
            nodes,
            circuits: circuits::rows(survey),
        };
        report.advice = advice::advice(survey, &report);
        report
    }

    /// What keeps the cluster from saving, or from having every copy of what it has saved.
    fn shortcomings(&self) -> Vec<String> {
        let nodes = self.nodes.iter().filter(|it| it.is_awaited).map(|node| {
            let cause = node.error.as_deref().unwrap_or_default();
            format!("{} is {} after the wait: {cause}", node.name, node.state)
        });
        let pressing = self.advice.iter().filter(|it| it.is_pressing);
        let all = Vec::from_iter(nodes.chain(pressing.map(|it| it.text.clone())));
        match all.is_empty() {
            true => Vec::from_iter(self.control.error.clone()),
            false => all,
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = args
        .target
        .run(async |client| report_when_ready(&client, args.wait).await)?;
    let text = if args.json {
        serde_json::to_string_pretty(&report)?
    } else {
        table::render(&report)
    };
    writeln!(Stdout, "{text}")?;
    if report.nodes.iter().all(|node| node.load.is_none()) {
        let cause = report.nodes.first().and_then(|it| it.error.as_deref());
        bail!("no node answered: {}", cause.unwrap_or_default());
    }
    let shortcomings = report.shortcomings();
    if args.wait.is_none() || shortcomings.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    for shortcoming in shortcomings {
        note(format_args!("error: {shortcoming}"));
    }
    Ok(ExitCode::from(EXIT_NOT_READY))
}

/// The first report that finds all nodes ready at once, or else the last of the `wait`.
async fn report_when_ready(client: &Client, wait: Option<Duration>) -> anyhow::Result<Report> {
    let began = Instant::now();
    loop {
        let survey = Survey::take(client, wait.is_some()).await?;
        let report = Report::of(&survey);
        if wait.is_none_or(|wait| began.elapsed() >= wait) || report.shortcomings().is_empty() {
            return Ok(report);
        }
        // The first that runs is the candidate to which the others have pledged themselves.
        let first = survey.nodes.iter().find(|it| it.samples.is_ok());
        if let Some(first) = first.filter(|_| began.elapsed() >= FOUNDING_PATIENCE) {
            let _not_yet = client.vouch_for_first_start(&first.name).await;
        }
        tokio::time::sleep(SURVEY_GAP).await;
    }
}
