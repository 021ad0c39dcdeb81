//! Reads a batch's inputs within the client's memory, so that one which is too large fails alone.

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use regraft_circuit::{GateSet, Program, read_input_within};
use regraft_node::memory_limit::Gauge;

/// What a list of gates takes for each while it grows.
const READING_BYTES_PER_GATE: u64 = 64;
/// A file that is no larger is always read.
const SMALL_FILE_BYTES: u64 = 16 << 20;

/// See the module.
pub(super) struct Intake {
    /// No circuit with more could be held.
    most_gates: usize,
    /// Every thread can read so many at once.
    shared_gates: usize,
    /// Held while more are read.
    alone: Mutex<()>,
}

impl Intake {
    /// For so many `threads`, and circuits that share some `bytes` and take `bytes_per_gate` once read.
    pub fn new(bytes: u64, bytes_per_gate: u64, threads: usize) -> Self {
        let most_gates = bytes / bytes_per_gate;
        let shared_gates = bytes / READING_BYTES_PER_GATE / threads.max(1) as u64;
        Self {
            most_gates: most_gates as usize,
            shared_gates: shared_gates.min(most_gates) as usize,
            alone: Mutex::default(),
        }
    }

    /// Fails if a file of so many `bytes` cannot be loaded.
    pub fn admit_file(bytes: u64) -> anyhow::Result<()> {
        let usage = (bytes > SMALL_FILE_BYTES).then(|| Gauge::of_process().read());
        let Some(usage) = usage.flatten() else {
            return Ok(());
        };
        let free_bytes = usage.limit_bytes.saturating_sub(usage.used_bytes);
        ensure!(
            bytes + SMALL_FILE_BYTES <= free_bytes,
            "it would not fit in memory: the file has {} MiB, and this process has {} MiB left",
            bytes >> 20,
            free_bytes >> 20
        );
        Ok(())
    }

    /// Lowers `text` to `gates`, and fails as soon as it has too many.
    pub fn read(&self, text: &[u8], gates: &GateSet) -> anyhow::Result<Program> {
        let mut program = read_input_within(text, gates, self.shared_gates)?;
        if program.is_none() && self.shared_gates < self.most_gates {
            let _alone = self.alone.lock();
            program = read_input_within(text, gates, self.most_gates)?;
        }
        program.with_context(|| {
            format!(
                "it would not fit in memory: it lowers to more than the {} gates that this process \
                 has room for in a batch; give it more memory, or a run of its own",
                self.most_gates
            )
        })
    }
}
