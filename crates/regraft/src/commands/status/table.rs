//! What `regraft status` prints for people.

use comfy_table::{Table, presets};
use indicatif::{HumanBytes, HumanCount};

use super::{CircuitRow, GroupRow, NodeRow, Overview};

pub fn render(overview: &Overview) -> String {
    let header = [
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
    let mut parts = vec![table(&header, overview.nodes.iter().map(node_cells))];
    if let Some(error) = &overview.catalogue_error {
        parts.push(format!("cannot read the catalogue in full: {error}"));
    } else if overview.circuits.is_empty() {
        parts.push("no jobs".into());
    }
    if !overview.circuits.is_empty() {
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
        parts.push(table(&header, overview.circuits.iter().map(circuit_cells)));
    }
    parts.extend(overview.advice.iter().map(|it| it.text.clone()));
    parts.extend(overview.nodes.iter().filter_map(stopped_replicas));
    parts.join("\n\n")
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
    cells
}

fn circuit_cells(circuit: &CircuitRow) -> Vec<String> {
    let missing = |group: &&GroupRow| group.replicas.len() - group.ready_replicas;
    let originals = circuit.groups.iter().filter(|it| it.spare_of.is_none());
    let weakest = originals.max_by_key(missing);
    let ready = |group: &GroupRow| format!("{}/{}", group.ready_replicas, group.replicas.len());
    let with_spare = |group: &GroupRow| {
        let spares =
            (circuit.groups.iter()).filter(|it| it.spare_of.as_ref() == Some(&group.group));
        match spares.min_by_key(missing) {
            Some(spare) => format!("{}, spare {}", ready(group), ready(spare)),
            None => ready(group),
        }
    };
    let mut cells = vec![
        circuit.job.escape_debug().to_string(),
        circuit.name.escape_debug().to_string(),
        weakest.map(with_spare).unwrap_or_default(),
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

fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table
        .load_style(presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    table
        .column_iter_mut()
        .for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}
