//! One row for each circuit, which sums up its groups.

use std::collections::{BTreeMap, BTreeSet};

use regraft_circuit::Cost;
use regraft_client::remote::own_group;
use regraft_control::{Circuit, Ending, Kind, Seating, Stage};
use regraft_node::{GroupStatus, NodeStatus};
use serde::Serialize;

use super::survey::Survey;

#[derive(Clone, Default, Serialize)]
pub struct CircuitRow {
    pub job: String,
    pub name: String,
    /// Its [own group](own_group), or until it has one the group of its input.
    #[serde(flatten)]
    own: GroupRow,
    pub input_cost: Option<Cost>,
    pub best_cost: Option<Cost>,
    pub two_qubit_removed_per_second: f64,
    pub diffs_saved: u64,
    pub diffs_saved_per_second: f64,
    /// How many times it has been cut, and its latest regions if so.
    round: usize,
    regions: Vec<CircuitRow>,
    /// Every group that holds a part of it: those of all of its rounds, its input and its result.
    pub groups: Vec<GroupRow>,
}

#[derive(Clone, Default, Serialize)]
pub struct GroupRow {
    group: String,
    pub replicas: Vec<String>,
    pub ready_replicas: usize,
}

/// In the order of their jobs and names. A circuit appears once it has a region, or has finished.
pub fn rows(survey: &Survey) -> Vec<CircuitRow> {
    let (mut rows, mut regions) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for group in survey.groups.values() {
        match group.kind {
            Kind::Region(place) => regions
                .entry((&group.job_id, place))
                .or_default()
                .push(group),
            Kind::Bare => rows.push(group_row(survey, group)),
            Kind::Files => {}
        }
    }
    for job in survey.jobs.iter().flatten() {
        for (circuit, place) in job.circuits.iter().zip(0..) {
            let places = circuit.pieces().iter().copied().chain([place]);
            let all = places.filter_map(|it| regions.remove(&(&job.submission.id, it)));
            let all = Vec::from_iter(all.flatten());
            let own = own_group(&job.submission.id, place, circuit);
            rows.extend(circuit_row(survey, circuit, all).map(|mut row| {
                row.own.group = own.map_or(row.own.group, |it| it.to_string());
                row
            }));
        }
    }
    // What is left of a listed job is of pieces that have come since it was read.
    let listed = survey.jobs.iter().flatten();
    let splittable = listed.filter(|it| it.finished_ms.is_none());
    let running = BTreeSet::from_iter(splittable.map(|it| &it.submission.id));
    regions.retain(|(job, _), _| !running.contains(job));
    // Control has not told of these, so their replicas' word is all that there is.
    for all in regions.into_values() {
        let mut current = Vec::from_iter(all.iter().copied().filter(|it| it.stage == Stage::InUse));
        current.extend(all.first().filter(|_| current.is_empty()));
        rows.extend(sum_up(survey, &current, &all, usize::from(all.len() > 1)));
    }
    rows.sort_by(|a, b| (&a.job, &a.name).cmp(&(&b.job, &b.name)));
    rows
}

fn circuit_row<'a>(
    survey: &'a Survey,
    circuit: &Circuit,
    mut all: Vec<&'a Seating>,
) -> Option<CircuitRow> {
    let mut files = Vec::from_iter(circuit.input.map(|it| it.files.group));
    if let Some(Ending::Final(_, result) | Ending::Stale(_, result)) = &circuit.ending {
        files.push(result.group);
    }
    files.dedup();
    all.extend(files.iter().filter_map(|it| survey.groups.get(it)));
    let mut current = Vec::from_iter(
        circuit
            .regions
            .iter()
            .filter_map(|it| survey.groups.get(it)),
    );
    let is_of_a_piece = |it: &&&Seating| it.kind != Kind::Files && it.stage == Stage::InUse;
    current.extend((all.iter().filter(is_of_a_piece)).filter(|_| circuit.split.is_some()));
    let has_begun = circuit.ending.is_some() || circuit.split.is_some();
    current.extend(all.first().filter(|_| current.is_empty() && has_begun));
    let began_whole = circuit.rounds.first().is_some_and(|it| it.new.len() == 1);
    let row = sum_up(
        survey,
        &current,
        &all,
        circuit.rounds.len() - usize::from(began_whole) + usize::from(circuit.split.is_some()),
    )?;
    let given = (circuit.first_cost().zip(circuit.two_qubit_before()))
        .map(|(first, two_qubit)| Cost { two_qubit, ..first });
    Some(CircuitRow {
        name: circuit.name.clone(),
        input_cost: given.or(row.input_cost).or(circuit.cost()),
        best_cost: circuit.cost().or(row.best_cost),
        ..row
    })
}

/// A circuit that is now in the `current` of `all` its groups. If it is cut, it gets no costs.
fn sum_up(
    survey: &Survey,
    current: &[&Seating],
    all: &[&Seating],
    round: usize,
) -> Option<CircuitRow> {
    let [mut current, all] =
        [current, all].map(|it| Vec::from_iter(it.iter().map(|it| group_row(survey, it))));
    let first = current.first()?.clone();
    current.retain(|_| round > 0);
    Some(CircuitRow {
        input_cost: first.input_cost.filter(|_| round == 0),
        best_cost: first.best_cost.filter(|_| round == 0),
        two_qubit_removed_per_second: all
            .iter()
            .fold(0.0, |sum, it| sum + it.two_qubit_removed_per_second),
        diffs_saved: all.iter().map(|it| it.diffs_saved).sum(),
        diffs_saved_per_second: all
            .iter()
            .fold(0.0, |sum, it| sum + it.diffs_saved_per_second),
        round,
        regions: current,
        groups: all.into_iter().map(|it| it.own).collect(),
        ..first
    })
}

/// A group as its ready replica with the most saved diffs sees it.
fn group_row(survey: &Survey, group: &Seating) -> CircuitRow {
    let ready = group
        .seats
        .iter()
        .filter_map(|it| survey.serving(group, it).zip(survey.samples(&it.name)));
    let foremost = ready.max_by_key(|(it, _)| (it.stats.saved, it.stats.selections));
    let rate = |figure: fn(&GroupStatus) -> Option<f64>| {
        let read = |status: &NodeStatus| figure(status.group(group.group).filter(|it| it.ready)?);
        foremost.map_or(0.0, |(_, samples)| samples.rate(read))
    };
    let own = GroupRow {
        group: group.group.to_string(),
        replicas: group.seats.iter().map(|it| it.name.clone()).collect(),
        ready_replicas: survey.caught_up(group),
    };
    CircuitRow {
        job: group.job_id.clone(),
        name: group.name.clone(),
        groups: vec![own.clone()],
        own,
        input_cost: foremost.and_then(|(it, _)| it.input_cost),
        best_cost: foremost.and_then(|(it, _)| it.cost()),
        two_qubit_removed_per_second: rate(|it| Some(-it.cost()?.two_qubit as f64)),
        diffs_saved: foremost.map_or(0, |(it, _)| it.stats.saved),
        diffs_saved_per_second: rate(|it| Some(it.stats.saved as f64)),
        ..CircuitRow::default()
    }
}
