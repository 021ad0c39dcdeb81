//! What users have been told of a circuit. Every way out of a cluster compares its result with that here.
//!
//! A cost is on record before anyone is shown it: control has the reported best, and the notes have each copy that
//! was fetched. A client saves its copy and then reads the notes, and an owner saves its last result and then reads
//! them. So either the owner finds the copy and ends with that, or the client finds the last result and gives that.

use regraft_circuit::Cost;
use regraft_control::{Circuit, Ending};
use regraft_job::stored::{CircuitNotes, SavedResult};
use regraft_report::Part;

/// The least costs on record. No result that is dearer than either may pass without a fault.
#[derive(Clone, Copy, Default)]
pub(super) struct Shown {
    reported: Option<Cost>,
    fetched: Option<Cost>,
    /// Whether control has not told of a circuit that runs, so that less may be on record.
    is_partial: bool,
}

impl Shown {
    /// By what control has `decided`, if that is known, and by the `notes`. A final result needs no comparison.
    pub fn of(decided: Option<&Circuit>, notes: &CircuitNotes) -> Self {
        let endings = [
            decided.and_then(|it| it.ending.as_ref()),
            notes.ending.as_ref(),
        ];
        if endings
            .iter()
            .any(|it| matches!(it, Some(Ending::Final(..))))
        {
            return Self::default();
        }
        Self {
            reported: decided.and_then(Circuit::promised),
            fetched: notes.best.map(|it| it.cost),
            is_partial: decided.is_none() && notes.ending.is_none(),
        }
    }

    /// The same, with a further `cost` that has been reported.
    pub fn with_reported(self, cost: Option<Cost>) -> Self {
        let reported = self.reported.into_iter().chain(cost).min();
        Self { reported, ..self }
    }

    /// The same, where control `is_silent` and may have more on record by now.
    pub fn or_less_if(self, is_silent: bool) -> Self {
        let is_partial = self.is_partial || is_silent;
        Self { is_partial, ..self }
    }

    fn least(self) -> Option<Cost> {
        self.reported.into_iter().chain(self.fetched).min()
    }

    /// Whether nothing is on record.
    pub fn is_nothing(self) -> bool {
        self.least().is_none()
    }

    /// Whether a result of this `cost` is no step back.
    pub fn is_reached_by(self, cost: Cost) -> bool {
        self.least().is_none_or(|it| cost <= it)
    }

    /// Whether a result of this `cost` may be one.
    pub fn may_beat(self, cost: Cost) -> bool {
        self.is_partial || !self.is_reached_by(cost)
    }

    /// Whether a result of this `cost` must be recorded before it is shown.
    pub fn is_beaten_by(self, cost: Cost) -> bool {
        self.least().is_none_or(|it| cost < it)
    }

    /// The last result in `notes`, if control may yet accept it. A cheaper copy may have come too late for its owner.
    pub fn closing(self, notes: &CircuitNotes) -> Option<SavedResult> {
        (notes.last).filter(|last| self.reported.is_none_or(|it| last.cost <= it))
    }

    /// The cheapest result in `notes` that no final one will be worse than.
    pub fn offer(self, notes: &CircuitNotes) -> Option<SavedResult> {
        self.closing(notes).or(notes.best)
    }

    /// That result, if it is known to be no step back from a best that was reported. It needs no owner.
    pub fn stored(self, notes: &CircuitNotes) -> Option<SavedResult> {
        (self.offer(notes)).filter(|it| self.reported.is_some() && !self.may_beat(it.cost))
    }

    /// What to say of a written `part` that is a step back.
    pub fn shortfall(self, part: &Part) -> Option<String> {
        let own = part.circuit.after.cost();
        let least = self.least().filter(|&it| it < own)?;
        let (what, own, least) = match own.two_qubit > least.two_qubit {
            true => ("two-qubit gates", own.two_qubit, least.two_qubit),
            false => ("gates", own.gates, least.gates),
        };
        Some(format!(
            "this has {own} {what}, and {least} were reported or fetched"
        ))
    }

    /// Gives a `part` that is a step back a fault, which names the `cause` unless it has one already.
    pub fn judge(self, part: &mut Part, cause: impl FnOnce() -> String) {
        if let Some(shortfall) = self.shortfall(part) {
            let own = part.circuit.fault.take();
            let cause = own.unwrap_or_else(|| format!("{OUT_OF_REACH}: {}", cause()));
            part.circuit.fault = Some(format!("{cause}; {shortfall}"));
        }
    }
}

/// How the fault of a result begins that may lack gain which was shown.
pub(super) const OUT_OF_REACH: &str = "its best so far is out of reach";
