//! What `regraft status` prints for people.

use indicatif::{HumanBytes, HumanCount};

use super::circuits::GroupRow;
use super::{CircuitRow, ControlRow, NodeRow, Report};
use crate::display::table;

pub fn render(report: &Report) -> String {
    let mut header = vec![
        "NODE",
        "ADDRESS",
        "STATE",
        "REPLICAS",
        "CORES BUSY",
        "MEMORY",
        "DISK",
        "IN/S",
        "OUT/S",
    ];
    header.extend(
        report
            .nodes
            .iter()
            .any(|it| it.zone.is_some())
            .then_some("ZONE"),
    );
    let mut parts = vec![table(&header, report.nodes.iter().map(node_cells))];
    parts.push(control(&report.control));
    if report.circuits.is_empty() && report.control.error.is_none() {
        parts.push("no jobs".into());
    }
    if !report.circuits.is_empty() {
        let header = [
            "JOB",
            "CIRCUIT",
            "READY",
            "2Q IN",
            "2Q BEST",
            "CUT",
            "REMOVED/S",
            "DIFFS",
            "DIFFS/S",
        ];
        parts.push(table(&header, report.circuits.iter().map(circuit_cells)));
    }
    parts.extend(report.advice.iter().map(|it| it.text.clone()));
    parts.extend(report.nodes.iter().filter_map(stopped_replicas));
    parts.join("\n\n")
}

fn control(row: &ControlRow) -> String {
    let (voters, missing) = (row.voters.len(), row.missing_voters.len());
    match (&row.leader, &row.error) {
        (Some(leader), None) => format!(
            "control: {leader} leads, and {} of {voters} voters take part",
            voters - missing
        ),
        (_, error) => error.clone().unwrap_or_default(),
    }
}

fn stopped_replicas(node: &NodeRow) -> Option<String> {
    let stopped = &node.load.as_ref()?.stopped_replicas;
    let (group, cause) = stopped.first_key_value()?;
    let (name, count) = (&node.name, stopped.len());
    Some(format!(
        "{count} of the replicas on {name} stopped, such as that of {group}: {cause}"
    ))
}

fn node_cells(node: &NodeRow) -> Vec<String> {
    let mut cells = vec![
        node.name.to_string(),
        node.address.clone(),
        node.state.to_string(),
    ];
    if let Some(load) = &node.load {
        cells.extend([load.replicas.to_string(), format!("{:.1}", load.cores_busy)]);
        let rates =
            [load.received_bytes_per_second, load.sent_bytes_per_second].map(|rate| rate as u64);
        cells.extend(
            [load.memory_bytes, load.disk_bytes]
                .iter()
                .chain(&rates)
                .map(|&bytes| HumanBytes(bytes).to_string()),
        );
    }
    if let Some(zone) = &node.zone {
        cells.resize(9, String::new());
        cells.push(zone.escape_debug().to_string());
    }
    cells
}

fn circuit_cells(circuit: &CircuitRow) -> Vec<String> {
    let missing = |group: &&GroupRow| group.replicas.len() - group.ready_replicas;
    let weakest = circuit.groups.iter().max_by_key(missing);
    let ready = |group: &GroupRow| format!("{}/{}", group.ready_replicas, group.replicas.len());
    let mut cells = vec![
        circuit.job.escape_debug().to_string(),
        circuit.name.escape_debug().to_string(),
        weakest.map(ready).unwrap_or_default(),
    ];
    if let (Some(input), Some(best)) = (circuit.input_cost, circuit.best_cost) {
        let cut = (input.two_qubit - best.two_qubit) as f64 / input.two_qubit.max(1) as f64;
        cells.extend([
            HumanCount(input.two_qubit as u64).to_string(),
            HumanCount(best.two_qubit as u64).to_string(),
            format!("{:.1}%", 100.0 * cut),
            format!("{:.0}", circuit.two_qubit_removed_per_second),
            HumanCount(circuit.diffs_saved).to_string(),
            format!("{:.0}", circuit.diffs_saved_per_second),
        ]);
    }
    cells
}
