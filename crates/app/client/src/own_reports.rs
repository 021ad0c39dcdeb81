//! Tells a report of regraft from a user's file of the same name.

use std::path::Path;

use anyhow::{Context, ensure};
use regraft_files as files;
use regraft_report::{Report, render_html};
use regraft_runtime::collections::HashMap;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::in_the_way::{head, in_the_way};

/// The fields of `report.json` in every release. Any other is somebody's own.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "that they are there is all that counts")]
struct Outline {
    seal: Option<String>,
    version: u32,
    job: Option<String>,
    library: String,
    stages_off: Option<Vec<StageOff>>,
    seconds: Option<f64>,
    totals: Totals,
    timeline: Vec<Sample>,
    circuits: Vec<Circuit>,
    failures: Vec<Failure>,
    workers: Vec<Worker>,
}

/// Objects that may have these keys and no other. One without a type may have any value.
macro_rules! outlines {
    ($($name:ident { $($key:ident)* $(; $($inner:ident: $kind:ty),*)? })*) => {$(
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        #[expect(dead_code, reason = "that no others are there is all that counts")]
        struct $name {
            $($key: Option<IgnoredAny>,)*
            $($($inner: Option<$kind>,)*)?
        }
    )*};
}

outlines! {
    StageOff { stage title lacks }
    Totals {
        two_qubit_written wider_written two_qubit_before two_qubit_after carried mean_cut_percent proof_bytes
    }
    Sample { seconds two_qubit core_seconds }
    Circuit {
        name library unchanged coupling new_qubit_pairs syndrome_gates search_seconds rounds regions stopped stale kept
        incomplete carried fault estimated_success max_two_qubit_depth;
        written: Written, before: Counts, after: Counts, diffs: Diffs, gain: Gain, proof: Proof,
        layout: Layout, zeros: Zeros, stages: HashMap<String, Stage>
    }
    Written { gates two_qubit wider }
    Counts { two_qubit two_qubit_executed gates depth two_qubit_depth t other_rotations }
    Diffs { proposed duplicate saved merged folded reused chosen }
    Layout { initial r#final two_qubit }
    Zeros { assumed two_qubit }
    Gain { saved redone undone }
    Proof { bytes diffs merged rewrites steps gain_by_position cost_by_position; rules: Vec<Rule> }
    Rule { rule uses; gain: Cost }
    Cost { two_qubit gates }
    Stage { seconds tries gain unproved }
    Failure { name error }
    Worker { name first_tile_seconds search_seconds diffs in_result }
}

const PAGE_START: &str = "<!DOCTYPE html><html lang=\"en\"><head><meta charset=\"utf-8\">";
const PAGE_END: &str = "The figures behind this page are in report.json.</footer></body></html>";
const COPY: &str = "earlier";
const SEAL_START: &str = "<!--blake3:";

fn is_json_report(bytes: &[u8]) -> bool {
    bytes.starts_with(b"{") && serde_json::from_slice::<Outline>(bytes).is_ok()
}

/// Line ends do not count.
fn hash(text: &str) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    text.lines()
        .for_each(|line| _ = hasher.update(line.as_bytes()));
    hasher.finalize()
}

/// A comment with the hash of the `rest` of a page.
fn seal(rest: &str) -> String {
    format!("{SEAL_START}{}-->", hash(rest))
}

/// The line with the hash of the `rest` of `report.json`.
fn json_seal(rest: &str) -> String {
    format!("  \"seal\": \"{}\",", hash(rest))
}

/// `report` as JSON. Its first field is a seal that shows later edits.
pub(crate) fn sealed_json(report: &Report) -> serde_json::Result<String> {
    let mut text = serde_json::to_string_pretty(report)?;
    let start = "{\n".len();
    text.insert_str(start, &(json_seal(&text[start..]) + "\n"));
    Ok(text)
}

fn is_untouched_json(bytes: &[u8]) -> bool {
    let text = str::from_utf8(bytes).unwrap_or_default();
    match Vec::from_iter(text.splitn(3, '\n'))[..] {
        [_, seal, rest] => seal.trim_end() == json_seal(rest),
        _ => false,
    }
}

/// The page of `report`, with a seal that shows later additions.
pub(crate) fn sealed_html(report: &Report) -> String {
    let page = render_html(report);
    let rest = page.strip_prefix(PAGE_START).expect("each page starts so");
    format!("{PAGE_START}{}{rest}", seal(rest))
}

/// An earlier release's page has no seal, so only its ends are judged.
fn is_html_report(bytes: &[u8]) -> bool {
    let page = str::from_utf8(bytes.trim_ascii_end()).unwrap_or_default();
    let is_intact = |rest: &str| match rest.split_once("-->") {
        Some((_, sealed)) if rest.starts_with(SEAL_START) => rest.starts_with(&seal(sealed)),
        _ => !rest.contains(SEAL_START),
    };
    page.ends_with(PAGE_END) && page.strip_prefix(PAGE_START).is_some_and(is_intact)
}

fn has_a_seal(page: &[u8]) -> bool {
    (page.strip_prefix(PAGE_START.as_bytes()))
        .is_some_and(|it| it.starts_with(SEAL_START.as_bytes()))
}

/// Keeps a copy of the `report`, and gives this `reason`.
fn copy(report: &Path, reason: &str) -> anyhow::Result<()> {
    if !has_copy(report) {
        let [copy] = files::set_aside([report], COPY)?;
        let [report, copy] = [report, &copy].map(|it| it.display());
        tracing::warn!("{report} {reason}; it is kept as {copy}");
    }
    Ok(())
}

/// Whether a run that wrote no report has copied `page` already.
fn has_copy(page: &Path) -> bool {
    let name = |number| page.with_added_extension(format!("{COPY}-{number}"));
    let mut copies = (1..).map_while(|number: u32| files::read(&name(number)).ok());
    files::read(page).is_ok_and(|bytes| copies.any(|copy| copy == bytes))
}

/// Fails if a report would replace a file in `out` that is none, and copies one that may be more. An
/// empty file holds nothing to lose.
pub(crate) fn refuse_others(out: &Path) -> anyhow::Result<()> {
    let refuse = |name, is_report: fn(&[u8]) -> bool| {
        let path = out.join(name);
        if head(&path)?.is_empty() {
            return Ok(None);
        }
        let bytes = files::read(&path);
        let bytes = bytes.with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(is_report(&bytes), in_the_way(&path));
        Ok(Some((path, bytes)))
    };
    let json = refuse("report.json", is_json_report)?;
    let page = refuse("report.html", is_html_report)?;
    if let Some((path, _)) = json.filter(|it| !is_untouched_json(&it.1)) {
        copy(&path, "has been edited, or is an earlier release's")?;
    }
    if let Some((path, _)) = page.filter(|it| !has_a_seal(&it.1)) {
        copy(&path, "is an earlier release's, and may have been added to")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_report_with_nothing_added_is_one() {
        let json = serde_json::to_string_pretty(&Report::default()).unwrap();
        assert!(is_json_report(json.as_bytes()));
        assert!(is_json_report(
            json.replace("  \"stages_off\": [],\n", "").as_bytes()
        ));
        let own = "{\n  \"author\": \"me\",\n  \"library\": \"qiskit\"\n}";
        for other in [
            own,
            &json.replacen('{', "{\"notes\": 1,", 1),
            &json.repeat(2),
        ] {
            assert!(!is_json_report(other.as_bytes()), "{other}");
        }
        let sealed = sealed_json(&Report::default()).unwrap();
        for text in [
            &sealed,
            &sealed.replace('\n', "\r\n"),
            &format!("{sealed}\n"),
        ] {
            assert!(is_json_report(text.as_bytes()) && is_untouched_json(text.as_bytes()));
        }
        for text in [&json, &sealed.replace("\"job\": null", "\"job\": \"mine\"")] {
            assert!(is_json_report(text.as_bytes()) && !is_untouched_json(text.as_bytes()));
        }
        let html = render_html(&Report::default());
        assert!(is_html_report(html.as_bytes()));
        let sealed = sealed_html(&Report::default());
        assert!(is_html_report(sealed.as_bytes()));
        for other in [
            "<title>regraft report: my notes</title>",
            &(html + "<p>mine"),
            &sealed.replace(SEAL_START, &format!("<!--mine-->{SEAL_START}")),
        ] {
            assert!(!is_html_report(other.as_bytes()), "{other}");
        }
    }
}
