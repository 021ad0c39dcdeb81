//! Where a circuit's result is staged.

use std::path::{Path, PathBuf};

use regraft_files::Staged;

use crate::original::Original;

/// The place for one circuit's result. What becomes of the staged files is up to it.
pub trait Target: Send + Sync {
    /// What the result must be a result of.
    fn original(&self) -> &Original;

    /// The name that the circuit is staged for.
    fn circuit_path(&self) -> &Path;

    /// The name that the proof is staged for.
    fn proof_path(&self) -> &Path;

    /// Hears that the staged `proof` has grown.
    fn keep_up(&self, proof: &Staged);

    /// Hears that the staged proof could not be written, and is lost.
    fn spoil(&self) {}
}

/// An input whose result is staged for these paths, of the circuit and of the proof.
pub struct Scratch(pub Original, pub [PathBuf; 2]);

impl Target for Scratch {
    fn original(&self) -> &Original {
        &self.0
    }

    fn circuit_path(&self) -> &Path {
        &self.1[0]
    }

    fn proof_path(&self) -> &Path {
        &self.1[1]
    }

    fn keep_up(&self, _: &Staged) {}
}
