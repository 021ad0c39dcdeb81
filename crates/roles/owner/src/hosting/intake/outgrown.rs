//! The routes that have not fitted this node.
//!
//! Control cannot foresee the size of a route, so it offers such a circuit again and again, to this node and to others.
//! Finding out anew takes a whole route. So a node does that only once it has more to spare than when it last failed.

use std::collections::VecDeque;

use regraft_control::CircuitId;
use regraft_runtime::sync::Mutex;

/// So many are remembered. The oldest gives way.
const KEPT: usize = 4_096;
/// Another try needs one part in so many more.
const MARGIN_PART: u64 = 32;

/// Each circuit with the spare bytes that were too few, and the error that said so.
#[derive(Default)]
pub(in crate::hosting) struct Outgrown(Mutex<VecDeque<(CircuitId, u64, String)>>);

impl Outgrown {
    pub fn note(&self, circuit: CircuitId, spare_bytes: u64, cause: String) {
        let mut all = self.0.lock();
        all.retain(|it| it.0 != circuit);
        all.truncate(KEPT - 1);
        all.push_front((circuit, spare_bytes, cause));
    }

    /// Why `circuit` is known not to fit in so many `spare_bytes`, if it is.
    pub fn cause(&self, circuit: CircuitId, spare_bytes: u64) -> Option<String> {
        let all = self.0.lock();
        let (_, failed_bytes, cause) = all.iter().find(|it| it.0 == circuit)?;
        (spare_bytes <= failed_bytes.saturating_add(failed_bytes / MARGIN_PART))
            .then(|| cause.clone())
    }
}
