//! The sentences that the summary and `report.html` share.

use regraft_rules::Library;

use crate::{CircuitReport, Pairs, Report, Unchanged};

/// A sentence names at most this many circuits.
const NAMES_SHOWN: usize = 5;
/// A result is much deeper if it has over so many layers for each hundred of its input.
const MUCH_DEEPER_PERCENT: u64 = 125;

/// `1234567` as `1,234,567`.
pub fn grouped(number: impl Into<i128>) -> String {
    let number = number.into();
    let digits = number.unsigned_abs().to_string();
    let groups: Vec<_> = digits
        .as_bytes()
        .rchunks(3)
        .rev()
        .map(String::from_utf8_lossy)
        .collect();
    format!("{}{}", if number < 0 { "-" } else { "" }, groups.join(","))
}

impl CircuitReport {
    fn is_much_deeper(&self) -> bool {
        100 * self.after.two_qubit_depth > MUCH_DEEPER_PERCENT * self.before.two_qubit_depth
    }

    /// Whether the result has more two-qubit gates than the file, which had no wider ones.
    fn rose(&self) -> bool {
        self.unchanged.is_none()
            && self.written.wider == 0
            && self.after.two_qubit > self.written.two_qubit as i64
    }
}

impl Report {
    /// What was written, what it lowers to and what is left. It claims no cut if more two-qubit
    /// gates are left than gates on several qubits were written.
    pub fn change(&self) -> String {
        let totals = &self.totals;
        let (before, after) = (totals.two_qubit_before, totals.two_qubit_after);
        let (written, wider) = (totals.two_qubit_written as i64, totals.wider_written);
        let cut = 100.0 * (before - after) as f64 / before.max(1) as f64;
        let rose = !self.is_weighted
            && wider == 0
            && after > written
            && self.circuits.iter().all(|it| it.unchanged.is_none());
        let (lowered, left) = (grouped(before), grouped(after));
        let is_routed = after > before && self.circuits.iter().any(|it| it.layout.is_some());
        let mut text = if is_routed {
            format!("{lowered} two-qubit gates once lowered, and {left} once routed")
        } else if self.is_weighted {
            format!("{lowered} -> {left} in the library's costs ({cut:.1}% less)")
        } else if wider == 0 && written == before {
            format!("{lowered} -> {left} two-qubit gates ({cut:.1}% fewer)")
        } else if (self.circuits.iter())
            .all(|it| it.unchanged == Some(Unchanged::MoreTwoQubitGates))
        {
            format!(
                "{0} -> {0} two-qubit gates, which count as {lowered}",
                grouped(written)
            )
        } else {
            let wide = match wider {
                0 => String::new(),
                _ => format!(" and {} wider", grouped(wider)),
            };
            let verdict = match rose {
                true => format!("{} more than written", grouped(after - written)),
                false => format!("{cut:.1}% fewer than lowered"),
            };
            format!(
                "{} two-qubit{wide} gates were written, which lower to {lowered}; {left} are left ({verdict})",
                grouped(written)
            )
        };
        if self.circuits.len() > 1 {
            text += &format!(" in {} circuits", self.circuits.len());
            if !rose && !is_routed {
                text += &format!(", with a mean cut of {:.1}%", totals.mean_cut_percent);
            }
        }
        text
    }

    /// What [`Report::change`] does not show: the circuits that rose, those that were kept on
    /// some pairs of qubits, and those that extract syndromes.
    pub fn remarks(&self) -> Vec<String> {
        let is_batch = self.circuits.len() > 1;
        let remarks = [
            self.naming(
                "final, but may lack saved gain that could not be weighed and checked by the deadline",
                |circuit| circuit.incomplete && !circuit.stale,
            ),
            self.executed(),
            self.carried(),
            self.naming("more two-qubit gates than were written", |circuit| {
                is_batch && !self.is_weighted && circuit.rose()
            }),
            self.naming(
                "returned as written, since the best result has no fewer two-qubit gates (name a library with --rules to get it)",
                |circuit| circuit.unchanged == Some(Unchanged::MoreTwoQubitGates),
            ),
            self.naming(
                "returned unchanged, since the best result removes no two-qubit or T gate and is larger or deeper",
                |circuit| circuit.unchanged == Some(Unchanged::LargerOrDeeper),
            ),
            self.naming(
                "returned unchanged, since the best result has more T gates or other rotations",
                |circuit| circuit.unchanged == Some(Unchanged::MoreRotations),
            ),
            self.naming(
                "returned unchanged, since the best result is deeper than --max-depth allows",
                |circuit| circuit.unchanged == Some(Unchanged::TooDeep),
            ),
            self.naming(
                "returned unchanged, since the best result adds to an angle so large that its readers would round the sum",
                |circuit| circuit.unchanged == Some(Unchanged::RoundedAngle),
            ),
            self.deepened(),
            self.naming("in a device's gates", |circuit| {
                Library::builtin_names().skip(1).any(|name| name == circuit.library)
            }),
            self.naming("in a new layout (see `layout` in report.json)", |circuit| {
                circuit.layout.is_some()
            }),
            self.naming(
                "equal only where the qubits of --zero start in 0 (see `zeros` in report.json)",
                |circuit| circuit.zeros.is_some(),
            ),
            self.naming("kept on their own qubit pairs", |circuit| {
                circuit.coupling == Pairs::Input
            }),
            self.naming("kept on the pairs of the coupling map", |circuit| {
                circuit.coupling == Pairs::Map
            }),
            self.naming(
                "syndrome extraction kept in its order (see --syndromes)",
                |circuit| circuit.syndrome_gates > 0,
            ),
            self.chances(),
        ];
        remarks.into_iter().flatten().collect()
    }

    /// The estimated chances of success, if any map has error rates.
    fn chances(&self) -> Option<String> {
        let all = || self.circuits.iter().filter_map(|it| it.estimated_success);
        let (least, most) = (all().reduce(f64::min)?, all().reduce(f64::max)?);
        let what = "estimated chance of success, by the map's error rates";
        let shown = |chance: f64| match chance < 1e-3 {
            true => format!("{chance:.2e}"),
            false => format!("{:.2}%", 100.0 * chance),
        };
        Some(match least < most {
            true => format!("{what}: {} to {}", shown(least), shown(most)),
            false => format!("{what}: {}", shown(most)),
        })
    }

    /// The two-qubit gates that run, if loops or conditions make those others.
    fn executed(&self) -> Option<String> {
        let [before, after] = [0, 1].map(|side| {
            let counts = self.circuits.iter().map(|it| [it.before, it.after][side]);
            let each = counts.map(|it| {
                it.two_qubit_executed
                    .map_or(it.two_qubit, |it| it.try_into().unwrap_or(i64::MAX))
            });
            each.fold(0, i64::saturating_add)
        });
        (before != self.totals.two_qubit_before).then(|| {
            let [before, after] = [before, after].map(grouped);
            format!("as executed, with loops and conditioned gates: {before} -> {after}")
        })
    }

    /// How much of the gain is an earlier job's, if any is.
    fn carried(&self) -> Option<String> {
        let found = |it: &CircuitReport| it.before.two_qubit - it.after.two_qubit - it.carried;
        let found: i64 = self.circuits.iter().map(|it| found(it).max(0)).sum();
        let what = format!(
            "{} of the gain is carried from earlier results, and {} is new; carried for",
            grouped(self.totals.carried),
            grouped(found)
        );
        self.naming(&what, |circuit| circuit.carried > 0)
    }

    /// The circuits that got much deeper, the worst first.
    fn deepened(&self) -> Option<String> {
        let depths = |it: &CircuitReport| [it.before, it.after].map(|it| it.two_qubit_depth);
        let mut circuits = Vec::from_iter(self.circuits.iter().filter(|it| it.is_much_deeper()));
        circuits.sort_by_key(|it| 1000 * depths(it)[0] / depths(it)[1]);
        let named = circuits.into_iter().map(|it| {
            let [before, after] = depths(it).map(grouped);
            format!("{} ({before} -> {after})", it.name)
        });
        Self::listing(
            "much deeper in two-qubit gates (see --max-depth)",
            named.collect(),
        )
    }

    fn naming(&self, what: &str, is_so: impl Fn(&CircuitReport) -> bool) -> Option<String> {
        let circuits = self.circuits.iter().filter(|circuit| is_so(circuit));
        Self::listing(what, circuits.map(|it| it.name.clone()).collect())
    }

    fn listing(what: &str, names: Vec<String>) -> Option<String> {
        let (shown, rest) = names.split_at(names.len().min(NAMES_SHOWN));
        let more = match rest.len() {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        (!shown.is_empty()).then(|| format!("{what}: {}{more}", shown.join(", ")))
    }
}
