//! `report.html`: the report as one page that needs no script and no other file.
//!
//! All markup goes through `maud`, which escapes names, rules and errors.

mod charts;

use std::collections::BTreeMap;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::words::grouped;
use crate::{CircuitReport, Pairs, Report, StopReason};

const STYLE: &str = include_str!("html/style.css");
/// The page may use its own styles, and nothing else.
const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";
const RULES_SHOWN: usize = 15;

/// The whole page.
pub fn render_html(report: &Report) -> String {
    let title = report.job.as_ref().map_or("regraft report".into(), |job| {
        format!("regraft report: {job}")
    });
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content=(POLICY);
                title { (title) }
                style { (PreEscaped(STYLE)) }
            }
            body {
                h1 { (title) }
                (headline(report))
                (failures(report))
                (stages_off(report))
                @if let Some(chart) = charts::timeline(&report.timeline, charts::TIME) {
                    h2 { "Two-qubit gates against time" }
                    (chart)
                }
                @if let Some(chart) = charts::timeline(&report.timeline, charts::CORE_HOURS) {
                    h2 { "Two-qubit gates against core-hours" }
                    (chart)
                }
                @if !report.circuits.is_empty() {
                    (circuits(&report.circuits))
                    (rules(&report.circuits))
                    (work(report))
                }
                footer { "Rule library " code { (report.library) } ". The figures behind this page are in report.json." }
            }
        }
    };
    page.into_string()
}

fn stages_off(report: &Report) -> Markup {
    html! {
        @if !report.stages_off.is_empty() {
            h2 { "Parts of the search that were off" }
            p { "The library lacks rules for these. " code { "regraft rules complete" } " adds them." }
            ul { @for stage in &report.stages_off { li { (stage) } } }
        }
    }
}

fn percent(part: i64, whole: i64) -> String {
    if whole == 0 {
        "–".into()
    } else {
        format!("{:.1}%", 100.0 * part as f64 / whole as f64)
    }
}

fn size(bytes: u64) -> String {
    match bytes {
        ..1_000 => format!("{bytes} B"),
        1_000..1_000_000 => format!("{:.1} kB", bytes as f64 / 1e3),
        _ => format!("{:.1} MB", bytes as f64 / 1e6),
    }
}

fn removed(circuit: &CircuitReport) -> i64 {
    circuit.before.two_qubit - circuit.after.two_qubit
}

fn headline(report: &Report) -> Markup {
    let (before, after) = (
        report.totals.two_qubit_before,
        report.totals.two_qubit_after,
    );
    let figure =
        |value: String, label: String| html! { div { strong { (value) } span { (label) } } };
    html! {
        @if !report.circuits.is_empty() { p { (report.change()) } }
        @for remark in report.remarks() { p { (remark) } }
        section.figures {
            (figure(grouped(before - after), "two-qubit gates removed from the lowered inputs".into()))
            (figure(percent(before - after, before), format!("from {} to {}", grouped(before), grouped(after))))
            (figure(format!("{:.1}%", report.totals.mean_cut_percent), "mean cut for each circuit".into()))
            @if let Some(seconds) = report.seconds { (figure(format!("{seconds:.1} s"), "wall time".into())) }
            (figure(size(report.totals.proof_bytes), "of proofs".into()))
        }
    }
}

fn failures(report: &Report) -> Markup {
    html! {
        @if !report.failures.is_empty() {
            h2 { "Inputs with no result" }
            ul.failures {
                @for failure in &report.failures { li { b { (failure.name) } " " (failure.error) } }
            }
        }
    }
}

fn stop_reason(reason: StopReason) -> &'static str {
    match reason {
        StopReason::Deadline => "deadline",
        StopReason::Tries => "out of tries",
        StopReason::Exhausted => "nothing left",
        StopReason::MinGain => "too little gain",
        StopReason::Interrupted => "interrupted",
        StopReason::Fetched => "fetched",
        StopReason::Fault => "fault",
    }
}

fn pairs(pairs: Pairs) -> &'static str {
    match pairs {
        Pairs::All => "all",
        Pairs::Input => "its own",
        Pairs::Map => "the map's",
    }
}

fn circuits(circuits: &[CircuitReport]) -> Markup {
    let mut sorted: Vec<_> = circuits.iter().collect();
    sorted.sort_by_key(|circuit| -removed(circuit));
    html! {
        h2 { "Circuits" }
        p { "Largest gain first. Each strip runs from the start of the input to its end: grey is its two-qubit gates, and blue those removed." }
        div.scroll { table {
            thead { tr {
                th.text { "Circuit" } th { "Two-qubit written" } th { "Lowered" } th { "Left" } th { "Cut" }
                th.text { "Where the gains fell" } th { "All gates" } th { "Depth" } th { "Two-qubit depth" }
                th { "T count" } th { "Other rotations" }
                th.text { "Pairs allowed" } th { "New qubit pairs" } th { "Proof" } th.text { "Stopped" }
            } }
            tbody { @for circuit in sorted { (circuit_row(circuit)) } }
        } }
    }
}

fn circuit_row(circuit: &CircuitReport) -> Markup {
    let (before, after) = (circuit.before, circuit.after);
    html! { tr {
        th.text.name scope="row" { (circuit.name) }
        td {
            (grouped(circuit.written.two_qubit))
            @if circuit.written.wider > 0 { " + " (grouped(circuit.written.wider)) " wider" }
        }
        td { (grouped(before.two_qubit)) }
        td { (grouped(after.two_qubit)) }
        td { b { (percent(removed(circuit), before.two_qubit)) } }
        td.text { (charts::strip(&circuit.proof.cost_by_position, &circuit.proof.gain_by_position)) }
        td { (grouped(before.gates)) " → " (grouped(after.gates)) }
        td { (grouped(before.depth)) " → " (grouped(after.depth)) }
        td { (grouped(before.two_qubit_depth)) " → " (grouped(after.two_qubit_depth)) }
        td { (grouped(before.non_clifford.t)) " → " (grouped(after.non_clifford.t)) }
        td { (grouped(before.non_clifford.other_rotations)) " → " (grouped(after.non_clifford.other_rotations)) }
        td.text { (pairs(circuit.coupling)) }
        td { (grouped(circuit.new_qubit_pairs)) }
        td { (size(circuit.proof.bytes)) }
        td.text { (stop_reason(circuit.stopped)) @if circuit.stale { " " mark { "stale" } } @if circuit.kept { " " mark { "earlier result kept" } } @if let Some(fault) = &circuit.fault { ": " mark { (fault) } } }
    } }
}

fn rules(circuits: &[CircuitReport]) -> Markup {
    let mut sums = BTreeMap::<&str, (i64, u64)>::new();
    for used in circuits.iter().flat_map(|circuit| &circuit.proof.rules) {
        let (removed, steps) = sums.entry(&used.rule).or_default();
        *removed += used.gain.two_qubit;
        *steps += used.uses;
    }
    let mut best: Vec<_> = sums
        .into_iter()
        .filter(|(_, (removed, _))| *removed > 0)
        .collect();
    best.sort_by_key(|&(_, (removed, _))| -removed);
    best.truncate(RULES_SHOWN);
    html! {
        @if let Some(&(_, (most, _))) = best.first() {
            h2 { "Rules that earned most" }
            p { "Each circuit's net gain is shared among its best rules, in proportion to what their steps removed." }
            div.scroll { table {
                thead { tr { th.text { "Rule" } th { "Steps" } th { "Two-qubit gates removed" } td {} } }
                tbody { @for &(rule, (removed, steps)) in &best { tr {
                    td.text.name { code { (rule) } }
                    td { (grouped(steps)) }
                    td { (grouped(removed)) }
                    td.text { (charts::bar(removed, most)) }
                } } }
            } }
        }
    }
}

fn work(report: &Report) -> Markup {
    let gain = |part: fn(&CircuitReport) -> i64| report.circuits.iter().map(part).sum::<i64>();
    let diffs =
        |part: fn(&CircuitReport) -> u64| grouped(report.circuits.iter().map(part).sum::<u64>());
    let saved = gain(|circuit| circuit.gain.saved);
    let shares = [
        ("In the results", gain(removed)),
        (
            "Redone: lost to an overlapping diff",
            gain(|circuit| circuit.gain.redone),
        ),
        (
            "Undone: chosen, then evicted",
            gain(|circuit| circuit.gain.undone),
        ),
    ];
    let counts = [
        ("Proposed", diffs(|circuit| circuit.diffs.proposed)),
        ("Duplicate", diffs(|circuit| circuit.diffs.duplicate)),
        ("Saved", diffs(|circuit| circuit.diffs.saved)),
        (
            "Found across a seam (merged)",
            diffs(|circuit| circuit.diffs.merged),
        ),
        (
            "Folded before publishing",
            diffs(|circuit| circuit.diffs.folded),
        ),
        (
            "Placed an earlier rewrite",
            diffs(|circuit| circuit.diffs.reused),
        ),
        ("Chosen", diffs(|circuit| circuit.diffs.chosen)),
    ];
    html! {
        h2 { "What was redone" }
        div.columns {
            table {
                thead { tr { th.text { "Gain of saved diffs" } th { "Two-qubit gates" } th { "Share" } td {} } }
                tbody { @for (label, part) in shares { tr {
                    td.text { (label) } td { (grouped(part)) } td { (percent(part, saved)) }
                    td.text { (charts::bar(part, saved)) }
                } } }
            }
            table {
                thead { tr { th.text { "Diffs" } th { "Count" } } }
                tbody { @for (label, count) in counts { tr { td.text { (label) } td { (count) } } } }
            }
        }
    }
}

#[cfg(test)]
mod tests;
