use regraft_check::{RuleUse, Summary};
use regraft_circuit::Cost;
use regraft_qasm::WrittenCounts;

use super::*;
use crate::{Counts, Failure, Sample, Totals};

fn circuit(name: &str, rule: &str, before: i64, after: i64) -> CircuitReport {
    let counts = |two_qubit| Counts {
        two_qubit,
        gates: 3 * two_qubit,
        depth: 9,
        two_qubit_depth: 4,
        ..Counts::default()
    };
    CircuitReport {
        name: name.into(),
        written: WrittenCounts {
            two_qubit: before as u64,
            ..Default::default()
        },
        before: counts(before),
        after: counts(after),
        library: String::new(),
        unchanged: None,
        coupling: Pairs::All,
        new_qubit_pairs: 0,
        estimated_success: None,
        layout: None,
        zeros: None,
        carried: 0,
        max_two_qubit_depth: None,
        syndrome_gates: 0,
        diffs: Default::default(),
        gain: Default::default(),
        search_seconds: None,
        stages: Default::default(),
        stopped: StopReason::Deadline,
        stale: false,
        incomplete: false,
        kept: false,
        rounds: 0,
        regions: 1,
        fault: None,
        proof: Summary {
            gain_by_position: vec![before - after, 0],
            cost_by_position: vec![before, 0],
            rules: vec![RuleUse {
                rule: rule.into(),
                uses: 7,
                gain: Cost::new(before - after, 0),
            }],
            ..Summary::default()
        },
    }
}

fn report(circuits: Vec<CircuitReport>) -> Report {
    let totals = Totals::of(&circuits);
    let timeline = [
        (0.0, totals.two_qubit_before),
        (2.5, totals.two_qubit_after),
    ];
    let timeline = timeline
        .map(|(seconds, two_qubit)| Sample {
            seconds,
            two_qubit,
            core_seconds: 1_800.0 * seconds,
        })
        .to_vec();
    Report {
        totals,
        timeline,
        circuits,
        ..Report::default()
    }
}

#[test]
fn users_text_stays_text() {
    let name = r#"<script>alert("x")</script>&.qasm"#;
    let mut report = report(vec![circuit(name, name, 10, 5)]);
    report.job = Some(name.into());
    report.failures.push(Failure {
        name: name.into(),
        error: name.into(),
    });
    let page = render_html(&report);
    assert!(!page.contains("<script"));
    assert_eq!(
        page.matches("&lt;script&gt;alert(&quot;x&quot;)&lt;/script&gt;&amp;.qasm")
            .count(),
        6
    );
}

#[test]
fn circuits_are_ranked_by_gain_and_rules_are_summed() {
    let page = render_html(&report(vec![
        circuit("a.qasm", "r", 10, 5),
        circuit("b.qasm", "r", 2_000_000, 765_438),
    ]));
    assert!(page.find("b.qasm").unwrap() < page.find("a.qasm").unwrap());
    assert!(page.contains("<strong>1,234,567</strong>"));
    assert!(page.contains("<code>r</code></td><td>14</td><td>1,234,567</td>"));
}

#[test]
fn a_batch_with_nothing_to_show_divides_by_no_zero() {
    for report in [
        Report::default(),
        report(vec![circuit("empty.qasm", "r", 0, 0)]),
    ] {
        let page = render_html(&report);
        assert!(!page.contains("NaN") && !page.contains("inf"), "{page}");
    }
}
