//! What a user asks of a job.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use regraft_circuit::{Coupling, Program, QasmError};
use regraft_node::Cluster;
use regraft_rules::RulesChoice;
use regraft_rules::{DirectedPairs, Library};

/// Where a job runs.
pub enum Place {
    /// In this process.
    Here,
    /// On the nodes of a cluster.
    Cluster(Box<Cluster>),
}

/// When a job ends, unless it runs out of things to try.
#[derive(Clone, Copy, Debug)]
pub enum Limit {
    /// After this long, reading, checking and writing included.
    Time(Duration),
    /// After this many tries for each circuit. The results then depend on nothing but the inputs,
    /// the library and the seed. Only for [`Place::Here`].
    Tries(u64),
}

/// The pairs of qubits that a result's gates may act on.
#[derive(Clone, Debug, Default)]
pub enum CouplingChoice {
    /// Its own pairs for an input that may be routed, and any pair for the others.
    #[default]
    Auto,
    /// Any pair.
    All,
    /// The pairs that each input acts on.
    Input,
    /// The same pairs for every input. One that goes against their directions shows that they have none.
    Fixed(Arc<Coupling>),
}

impl CouplingChoice {
    /// The pairs that a result for `input` may use. It is the file `source` in the gates of `library`.
    pub fn for_input(
        &self,
        input: &Program,
        library: &Library,
        source: &[u8],
    ) -> Result<Option<DirectedPairs>, QasmError> {
        let direct = |pairs: &Coupling| {
            // With no map, only the input shows what the device runs.
            let mut pairs = library.direct(pairs, source, input)?;
            pairs.required = std::mem::replace(&mut pairs.kept, pairs.kept_without_a_map.clone());
            Ok(pairs)
        };
        match self {
            Self::Auto => Coupling::if_routed(input).as_ref().map(direct),
            Self::All => None,
            Self::Input => Some(direct(&Coupling::of_circuit(&input.circuit))),
            Self::Fixed(map) => Some(library.direct(map, source, input)),
        }
        .transpose()
    }
}

/// Where a result has the qubits of its input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LayoutChoice {
    /// Each starts and ends where it did.
    #[default]
    Keep,
    /// Wherever that saves gates. It routes an unrouted circuit, and gains most on a shallow routed one,
    /// but is off because whoever runs the result must then follow its layout. Turn it on where a circuit
    /// starts from zeros and is read by its measurements. See `journal/free-layout.md`.
    Free,
}

/// What becomes of the two-qubit gates that extract syndromes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Syndromes {
    /// They stay, in their order.
    #[default]
    Keep,
    /// They are optimised like any others. That removes up to two thirds of a surface code's, but is off
    /// because the code's distance may fall to 1. Turn it on where faults do not matter, as in a
    /// simulation without noise. See `journal/syndrome-extraction.md`.
    Free,
}

/// What to optimise, and how.
pub struct Options {
    /// OpenQASM files, and folders of them.
    pub inputs: Vec<PathBuf>,
    /// The folder for results, proofs and reports.
    pub out: PathBuf,
    /// The rules, with their lemmas.
    pub rules: RulesChoice,
    /// Where to run.
    pub place: Place,
    /// When to stop.
    pub limit: Limit,
    /// How many cores this process uses.
    pub threads: usize,
    /// Seeds the search.
    pub seed: u64,
    /// What keeps a routed circuit routed.
    pub coupling: CouplingChoice,
    /// Whether qubits may start and end elsewhere.
    pub layout: LayoutChoice,
    /// What keeps a code's distance.
    pub syndromes: Syndromes,
    /// The output folder of an earlier job, whose results are the start as far as they still hold.
    pub from: Option<PathBuf>,
    /// The file of rewrites to start from, and to leave the best in.
    pub rewrites: Option<PathBuf>,
    /// Whether to replace cheaper results, and files that are no results.
    pub force: bool,
    /// How many regions to cut each circuit into. By default, as many as pay.
    pub regions: Option<u32>,
}
