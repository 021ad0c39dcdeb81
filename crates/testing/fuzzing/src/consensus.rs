//! The targets for the replicated log's files and messages.

use regraft_consensus::fuzzing::{check_log, sample_payloads};
pub use regraft_consensus::fuzzing::{check_message as control_message, sample_messages};

use crate::script::{messages, script};

pub fn control_log_seeds() -> Vec<Vec<u8>> {
    vec![script(sample_payloads())]
}

/// Takes the bytes as a file's payloads, so that changes get past the checksums.
pub fn control_log(bytes: &[u8]) -> bool {
    check_log(messages(bytes))
}
