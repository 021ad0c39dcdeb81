//! The catalogue of an earlier release.

use regraft_upgrade::fuzzing::{check_notes, sample_notes};

use crate::script::{messages, script};

pub fn catalogue_seeds() -> Vec<Vec<u8>> {
    vec![script(sample_notes())]
}

pub fn catalogue(bytes: &[u8]) -> bool {
    check_notes(messages(bytes).map(<[u8]>::to_vec).collect())
}
