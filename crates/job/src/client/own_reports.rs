//! Tells a report of regraft from a user's file of the same name.

use std::path::Path;

use anyhow::{Context, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::destination::{head, in_the_way};
use crate::files;

/// The fields of `report.json` in every release. Any other is somebody's own.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "that they are there is all that counts")]
struct Outline {
    version: u32,
    job: Option<String>,
    library: String,
    stages_off: Option<IgnoredAny>,
    seconds: Option<f64>,
    totals: IgnoredAny,
    timeline: Vec<IgnoredAny>,
    circuits: Vec<IgnoredAny>,
    failures: Vec<IgnoredAny>,
    workers: Vec<IgnoredAny>,
}

fn is_json_report(bytes: &[u8]) -> bool {
    bytes.starts_with(b"{") && serde_json::from_slice::<Outline>(bytes).is_ok()
}

fn is_html_report(bytes: &[u8]) -> bool {
    const START: &[u8] = b"<!DOCTYPE html><html lang=\"en\"><head><meta charset=\"utf-8\">";
    const END: &[u8] = b"The figures behind this page are in report.json.</footer></body></html>";

    bytes.starts_with(START) && bytes.ends_with(END)
}

/// Fails if a report would replace a file in `out` that is none. An empty file holds nothing to lose.
pub(super) fn refuse_others(out: &Path) -> anyhow::Result<()> {
    let refuse = |name, is_report: fn(&[u8]) -> bool| {
        let path = out.join(name);
        if !head(&path)?.is_empty() {
            let bytes = files::read(&path);
            let bytes = bytes.with_context(|| format!("cannot read {}", path.display()))?;
            ensure!(is_report(&bytes), in_the_way(&path));
        }
        Ok(())
    };
    refuse("report.json", is_json_report).and_then(|()| refuse("report.html", is_html_report))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{Report, render_html};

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
        let html = render_html(&Report::default());
        assert!(is_html_report(html.as_bytes()));
        for other in [
            "<title>regraft report: my notes</title>",
            &(html + "<p>mine"),
        ] {
            assert!(!is_html_report(other.as_bytes()), "{other}");
        }
    }
}
