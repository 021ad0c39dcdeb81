//! What a user asks of a job.

use std::path::PathBuf;

use regraft_owner::{Limit, Recipe};

/// What to optimise, and how.
pub struct Options {
    /// OpenQASM files, and folders of them.
    pub inputs: Vec<PathBuf>,
    /// The folder for results, proofs and reports.
    pub out: PathBuf,
    /// What becomes of each circuit.
    pub recipe: Recipe,
    /// When to stop.
    pub limit: Limit,
    /// How many cores this process uses.
    pub threads: usize,
    /// The output folder of an earlier job, whose results are the start as far as they still hold.
    pub from: Option<PathBuf>,
    /// The file of rewrites to start from, and to leave the best in.
    pub rewrites: Option<PathBuf>,
    /// Whether to replace cheaper results, and files that are no results.
    pub force: bool,
}
