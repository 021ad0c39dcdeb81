//! `report.json`: what a job did to each circuit.

mod html;
mod part;
mod timeline;
mod words;

use std::sync::Arc;

pub use html::render_html;
pub use part::Part;
use regraft_check::Summary;
use regraft_circuit::{Cost, Coupling, Directions, GateSet, Gates, NonClifford, SlicedCircuit};
pub use regraft_job::protocol::GainCounts;
use regraft_qasm::{Frame, WrittenCounts};
use regraft_rules::{Library, StageOff};
use serde::{Deserialize, Serialize};
pub use timeline::{Sample, interpolate};
pub use words::grouped;

/// The version of the report's layout.
pub const REPORT_VERSION: u32 = 1;

/// The outcome of one batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// [`REPORT_VERSION`].
    pub version: u32,
    /// The name by which `fetch` finds the job. Absent without a cluster.
    pub job: Option<String>,
    /// The ID of the rule library, or of the one that most circuits had.
    pub library: String,
    /// The parts of the search that it could not support.
    pub stages_off: Vec<StageOff>,
    /// The wall time. Absent from a run on a budget of tries, whose bytes must repeat.
    pub seconds: Option<f64>,
    /// The sums over all circuits.
    pub totals: Totals,
    /// The batch's checked two-qubit count over time.
    pub timeline: Vec<Sample>,
    /// One entry for each circuit that came back, in order of name.
    pub circuits: Vec<CircuitReport>,
    /// The inputs that did not.
    pub failures: Vec<Failure>,
    /// What each worker did, as far as the extractors that are still running know.
    pub workers: Vec<WorkerReport>,
    /// Whether the library's costs are no count of two-qubit gates.
    #[serde(skip)]
    pub is_weighted: bool,
    /// Whether it was fetched from a job that is not known to have finished.
    #[serde(skip)]
    pub is_unfinished: bool,
}

impl Report {
    /// Says which library the job had, and what that turned off.
    pub fn name_library(&mut self, library: &Library) {
        self.library = library.listed_id().to_string();
        self.stages_off = library.stages_off();
        let gates = library.result_gates();
        let is_count = |kind| gates.cost(kind).two_qubit == i64::from(gates.arity(kind) == 2);
        self.is_weighted = !gates.kinds().all(is_count);
    }
}

/// The sums over a batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// Two-qubit gates in the inputs as written.
    pub two_qubit_written: u64,
    /// Gates on three qubits or more in the inputs as written.
    pub wider_written: u64,
    /// Two-qubit gates in the lowered inputs.
    pub two_qubit_before: i64,
    /// Two-qubit gates in the results.
    pub two_qubit_after: i64,
    /// The sum of [`CircuitReport::carried`].
    pub carried: i64,
    /// The mean over circuits of the share of two-qubit gates removed, in percent.
    pub mean_cut_percent: f64,
    /// The size of all proofs.
    pub proof_bytes: u64,
}

/// The size of a circuit.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// Two-qubit gates.
    pub two_qubit: i64,
    /// Those of one run: see [`Frame::two_qubit_executed`]. A result that an earlier release stored lacks it.
    #[serde(default)]
    pub two_qubit_executed: Option<u64>,
    /// All gates.
    pub gates: i64,
    /// The longest chain of gates.
    pub depth: u64,
    /// The most two-qubit gates in any chain.
    pub two_qubit_depth: u64,
    /// The T count, and the other rotations that are not Clifford gates.
    #[serde(flatten)]
    pub non_clifford: NonClifford,
}

/// How the best result is worse than its input, which is written instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unchanged {
    /// It has more two-qubit gates, or as many `cx` as the input has gates such as `rzz`.
    MoreTwoQubitGates,
    /// It removes no two-qubit or T gate, and has more gates or a greater depth.
    LargerOrDeeper,
    /// It has more T gates or other rotations.
    MoreRotations,
    /// It has a gate in a direction that the device may lack, which the library cannot turn round.
    AgainstADirection,
    /// It is deeper than its bound allows.
    TooDeep,
    /// It adds to an angle so large that its readers would round the sum.
    RoundedAngle,
}

/// The pairs of qubits that a result was allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pairs {
    /// Any.
    All,
    /// Those that its input uses.
    Input,
    /// Those of a coupling map that has others too.
    Map,
}

/// What became of a circuit's diffs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiffCounts {
    /// Sent to the store.
    pub proposed: u64,
    /// Of those, the ones that it already held.
    pub duplicate: u64,
    /// Distinct saved diffs.
    pub saved: u64,
    /// Saved diffs that were found across a seam, and so have two or more diffs as parents.
    pub merged: u64,
    /// Diffs that workers folded into their parents before publishing.
    pub folded: u64,
    /// Diffs that placed a rewrite found earlier.
    pub reused: u64,
    /// Diffs in the result.
    pub chosen: u64,
}

/// Why work on a circuit ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StopReason {
    /// The time ran out.
    Deadline,
    /// The budget of tries ran out.
    Tries,
    /// Nothing was left to try.
    Exhausted,
    /// A core-hour removed fewer gates than the user had asked for.
    #[serde(rename = "min_gain")]
    MinGain,
    /// The user stopped the job.
    Interrupted,
    /// The result was fetched from a job that may still be running.
    Fetched,
    /// A fault kept the circuit from being searched: see [`CircuitReport::fault`].
    Fault,
}

/// The outcome for one circuit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CircuitReport {
    /// The input's file name.
    pub name: String,
    /// The name of its library if that is built in, and else the ID.
    pub library: String,
    /// The input as written.
    pub written: WrittenCounts,
    /// The input, lowered into the library's gates. If it is `unchanged`, as its file has it.
    pub before: Counts,
    /// The result.
    pub after: Counts,
    /// Why the result is the input, if the best that was found is worse.
    pub unchanged: Option<Unchanged>,
    /// The pairs of qubits that the result was allowed.
    pub coupling: Pairs,
    /// Pairs of qubits that share a gate in the result, and none in the input.
    pub new_qubit_pairs: u64,
    /// The chance that none of its two-qubit gates and measurements fails, if its map has error rates.
    #[serde(default)]
    pub estimated_success: Option<f64>,
    /// The two-qubit depth that the result was allowed, if there was a bound.
    pub max_two_qubit_depth: Option<u64>,
    /// Where the result has the input's qubits. Without one, each starts and ends on its own.
    pub layout: Option<regraft_check::Layout>,
    /// The zeros that the result rests on. Without any, it equals the input on every state.
    #[serde(default)]
    pub zeros: Option<regraft_check::Zeros>,
    /// The two-qubit gates that were left in their order because they extract syndromes.
    pub syndrome_gates: u64,
    /// The two-qubit gates that were removed by diffs of an earlier result, and not by this search.
    pub carried: i64,
    /// What became of the diffs.
    pub diffs: DiffCounts,
    /// What became of their gain.
    pub gain: GainCounts,
    /// The proof's size, where its gains fell and which rules earned them.
    pub proof: Summary,
    /// The core-seconds that workers spent on the circuit. Absent on a budget of tries.
    pub search_seconds: Option<f64>,
    /// The time and the gain of each stage of the search.
    pub stages: regraft_search::Stages,
    /// How many times the circuit was cut into regions, or moved to another group.
    pub rounds: u32,
    /// How many regions it had at the end.
    pub regions: u32,
    /// Why work ended.
    pub stopped: StopReason,
    /// The result is right, but a better one may be saved: too few replicas answered at the end, or
    /// there was no time to check it.
    pub stale: bool,
    /// The result is final, but may lack the gain of diffs that were saved: by its deadline they could not all be
    /// weighed, reviewed and checked, or too few replicas answered to tell.
    #[serde(default)]
    pub incomplete: bool,
    /// An earlier result in the folder was cheaper and verified, so it stayed. `after`,
    /// `new_qubit_pairs` and `proof` are of that one.
    pub kept: bool,
    /// The fault that kept the circuit from being searched, if one did. The result is checked.
    pub fault: Option<String>,
}

/// An input that gave no result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// The input's file name.
    pub name: String,
    /// The file, the line and the cause.
    pub error: String,
}

/// One search thread's part in the job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerReport {
    /// The node's name and the thread's number.
    pub name: String,
    /// When the thread took its first tile, in seconds after the job was submitted.
    pub first_tile_seconds: f64,
    /// The processor time that it spent searching.
    pub search_seconds: f64,
    /// The diffs that it published.
    pub diffs: u64,
    /// Whether some of them are in a result. Only a sample is looked up.
    pub in_result: bool,
}

impl Counts {
    /// Counts the gates of a `circuit` in this `frame`.
    pub fn of(circuit: &impl Gates, gates: &GateSet, frame: &Frame) -> Self {
        let (cost, [depth, two_qubit_depth]) = (gates.cost_of(circuit), circuit.depths());
        Self {
            two_qubit: cost.two_qubit,
            two_qubit_executed: Some(frame.two_qubit_executed(circuit, gates, cost)),
            gates: cost.gates,
            depth,
            two_qubit_depth,
            non_clifford: NonClifford::of(circuit, gates),
        }
    }

    /// What results are ranked by.
    pub fn cost(&self) -> Cost {
        Cost::new(self.two_qubit, self.gates)
    }

    /// Counts a lowered input as a result would be spelt, but with every rotation that it came with.
    pub fn of_input(
        (circuit, frame): (&SlicedCircuit, &Frame),
        library: &Library,
        directions: &Directions,
    ) -> Self {
        let written = library.written_in_slices(circuit.clone(), directions);
        Self {
            non_clifford: NonClifford::of(circuit, library.gate_set()),
            ..Self::of(&written, library.gate_set(), frame)
        }
    }
}

impl Pairs {
    /// What `allowed` is to an input that uses the pairs `own`.
    pub fn of(allowed: Option<&Arc<Coupling>>, own: &Coupling) -> Self {
        match allowed {
            None => Self::All,
            Some(allowed) if allowed.has_pairs_of(own) => Self::Input,
            Some(_) => Self::Map,
        }
    }
}

impl CircuitReport {
    /// Whether time ran out, with no fault, before any search of it was reported.
    pub fn had_no_time(&self) -> bool {
        self.stopped == StopReason::Deadline
            && self.search_seconds.is_none()
            && (self.diffs.saved + self.diffs.chosen == 0
                || self.carried > 0 && self.carried == self.before.two_qubit - self.after.two_qubit)
    }

    /// Uphill steps spend much of what downhill steps remove. This scales the rules' gains down
    /// alike, until together they are no more than the result's.
    pub fn share_gain_among_rules(&mut self) {
        let rules = &mut self.proof.rules;
        let mut share = |part: fn(&mut Cost) -> &mut i64, net: i64| {
            let gross: i64 = (rules.iter_mut())
                .map(|rule| (*part(&mut rule.gain)).max(0))
                .sum();
            let net = net.max(0);
            for gain in rules.iter_mut().map(|rule| part(&mut rule.gain)) {
                if gross > net {
                    *gain = (i128::from(*gain) * i128::from(net) / i128::from(gross)) as i64;
                }
            }
        };
        let (before, after) = (self.before, self.after);
        share(
            |gain| &mut gain.two_qubit,
            before.two_qubit - after.two_qubit,
        );
        share(|gain| &mut gain.gates, before.gates - after.gates);
    }
}

impl Totals {
    /// Sums over `circuits`.
    pub fn of(circuits: &[CircuitReport]) -> Self {
        let cuts = circuits
            .iter()
            .filter(|circuit| circuit.before.two_qubit > 0)
            .map(|circuit| {
                100.0 * (1.0 - circuit.after.two_qubit as f64 / circuit.before.two_qubit as f64)
            });
        // The `sum` of no floats is -0.0.
        let sum = cuts.clone().fold(0.0, |sum, cut| sum + cut);
        let written = circuits.iter().map(|circuit| circuit.written);
        Self {
            two_qubit_written: written.clone().map(|written| written.two_qubit).sum(),
            wider_written: written.map(|written| written.wider).sum(),
            two_qubit_before: circuits
                .iter()
                .map(|circuit| circuit.before.two_qubit)
                .sum(),
            two_qubit_after: circuits.iter().map(|circuit| circuit.after.two_qubit).sum(),
            carried: circuits.iter().map(|circuit| circuit.carried).sum(),
            mean_cut_percent: sum / cuts.count().max(1) as f64,
            proof_bytes: circuits.iter().map(|circuit| circuit.proof.bytes).sum(),
        }
    }
}

impl WorkerReport {
    /// Adds the same worker's part in another circuit.
    pub fn add(&mut self, other: &Self) {
        self.first_tile_seconds = self.first_tile_seconds.min(other.first_tile_seconds);
        self.search_seconds += other.search_seconds;
        self.diffs += other.diffs;
        self.in_result |= other.in_result;
    }
}
