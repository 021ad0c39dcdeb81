//! One circuit's part of a report, as its owner stores it beside the result.

use serde::{Deserialize, Serialize};

use crate::{CircuitReport, Sample, WorkerReport};

/// It is stored as JSON, which every later release must read. So a new field, here or in anything that it
/// holds, needs a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// What became of the circuit.
    pub circuit: CircuitReport,
    /// What each worker did for it.
    pub workers: Vec<WorkerReport>,
    /// Its checked count, in seconds since the job was submitted. The last is when it was written.
    pub timeline: Vec<Sample>,
    /// What its owner has to tell the user.
    pub warnings: Vec<String>,
}

impl Part {
    /// Its stored form.
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("all its keys are strings")
    }

    /// Reads its stored form.
    pub fn from_json(bytes: &[u8]) -> serde_json::Result<Self> {
        serde_json::from_slice(bytes)
    }
}
