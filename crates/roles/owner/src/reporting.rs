//! How a report counts a result and its input. Owners and clients share this, so that they agree.

use regraft_circuit::Coupling;
use regraft_report::{CircuitReport, Counts, Pairs, StopReason};

use crate::original::Original;
use crate::pair::Figures;

impl Original {
    /// The report of its result `name`, with nothing of a search. The user's file uses the `input_pairs`.
    pub(crate) fn report(
        &self,
        name: &str,
        figures: Figures,
        input_pairs: &Coupling,
    ) -> anyhow::Result<CircuitReport> {
        let mut report = CircuitReport {
            name: name.into(),
            library: self.checker.library().name(),
            written: self.frame.written(),
            before: Counts::default(),
            after: Counts::default(),
            unchanged: None,
            coupling: Pairs::of(self.coupling.as_ref(), input_pairs),
            new_qubit_pairs: 0,
            estimated_success: None,
            max_two_qubit_depth: self.depth.as_ref().map(|it| it.limit.into()),
            layout: None,
            zeros: None,
            syndrome_gates: self.held.len() as u64,
            carried: 0,
            diffs: Default::default(),
            gain: Default::default(),
            proof: Default::default(),
            search_seconds: None,
            stages: Default::default(),
            rounds: 0,
            regions: 1,
            stopped: StopReason::Deadline,
            stale: false,
            incomplete: false,
            kept: false,
            fault: None,
        };
        self.describe(figures, &mut report).map(|()| report)
    }

    /// The two-qubit gates that the report of a changed result has for its input.
    pub(crate) fn two_qubit_given(&self) -> anyhow::Result<i64> {
        let counts = self.given().counts()?;
        Ok(self.given().with_misread_calls([counts; 2])[0].two_qubit)
    }

    /// Puts the `figures` of a result into its `report`, with the counts of the input. A result that is
    /// unchanged is counted as its file has it, and so is its input, so that no gain is claimed.
    pub fn describe(&self, figures: Figures, report: &mut CircuitReport) -> anyhow::Result<()> {
        let (given, is_unchanged) = (self.given(), figures.unchanged.is_some());
        let after = match is_unchanged {
            true => self.baseline_counts(figures.after, self.frame.written())?,
            false => figures.after,
        };
        // A huge one is spelt piece by piece, which leaves a few more gates at the seams.
        let before = match is_unchanged && (figures.proof.steps == 0 || self.is_huge()) {
            true => after,
            false => given.counts()?,
        };
        [report.before, report.after] = given.with_misread_calls([before, after]);
        if self.yields_to(figures.layout.as_ref()) && !self.allows_depth(|| after.two_qubit_depth) {
            report.max_two_qubit_depth = None;
        }
        (report.layout, report.zeros) = (figures.layout, figures.zeros);
        if let Some(layout) = &mut report.layout {
            layout.two_qubit += report.after.two_qubit - figures.after.two_qubit;
        }
        if let Some(zeros) = &mut report.zeros {
            zeros.two_qubit += report.after.two_qubit - figures.after.two_qubit;
        }
        report.estimated_success = figures.success;
        report.new_qubit_pairs = figures.new_qubit_pairs;
        (report.unchanged, report.proof) = (figures.unchanged, figures.proof);
        Ok(())
    }

    /// Some `counts` of it or of its results, with the calls that all of them keep for a reader's sake.
    fn with_misread_calls(&self, counts: [Counts; 2]) -> [Counts; 2] {
        if !self.frame.has_misread_calls() {
            return counts;
        }
        let gates = self.checker.library().result_gates();
        let kept = self.frame.cost_of_misread_calls(&self.sliced(), gates);
        counts.map(|it| Counts {
            two_qubit: it.two_qubit + kept.two_qubit,
            gates: it.gates + kept.gates,
            ..it
        })
    }
}
