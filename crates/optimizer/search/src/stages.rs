//! What each stage of the search has cost and gained.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The work of one stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageWork {
    /// The time that it took.
    pub seconds: f64,
    /// The same in tries.
    pub tries: u64,
    /// The two-qubit gates that it removed from workers' tiles.
    pub gain: i64,
    /// The plans that it failed to prove. Each is a bug, which costs gain and nothing else.
    pub unproved: u64,
}

/// The work of each stage, by its name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stages(pub BTreeMap<Cow<'static, str>, StageWork>);

impl Stages {
    /// Adds other work.
    pub fn add(&mut self, other: &Stages) {
        (other.0.iter()).for_each(|(name, &work)| self.note(name.clone(), work));
    }

    pub(crate) fn note(&mut self, name: impl Into<Cow<'static, str>>, work: StageWork) {
        let sum = self.0.entry(name.into()).or_default();
        sum.seconds += work.seconds;
        sum.tries = sum.tries.saturating_add(work.tries);
        sum.gain = sum.gain.saturating_add(work.gain);
        sum.unproved = sum.unproved.saturating_add(work.unproved);
    }
}
