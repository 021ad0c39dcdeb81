//! The rule libraries of one process, parsed and compiled once for all of its replicas.

use std::collections::{HashMap, VecDeque};
use std::error::Error;
use std::io::Read;
use std::sync::{Arc, Mutex, Weak};

use regraft_check::Checker;
use regraft_circuit::Circuit;
use regraft_rules::Library;

use crate::{Batch, BlobId, Record};

/// How many libraries are kept for groups that have yet to come.
const KEPT: usize = 8;

const MAX_TEXT_BYTES: u64 = 256 << 20;

/// A cache of checked libraries, by the hash of their text, and of the inputs of a client that runs
/// in the same process.
#[derive(Default)]
pub struct Libraries {
    checkers: Mutex<VecDeque<(BlobId, Arc<Checker>)>>,
    lent: Mutex<HashMap<Vec<BlobId>, Weak<Circuit>>>,
}

impl Libraries {
    /// The checker for the library in the joined blobs of [`Root::library_text`](crate::Root). The
    /// error says what is wrong with them.
    pub fn checker(&self, blobs: &[u8]) -> Result<Arc<Checker>, String> {
        let id = BlobId::of(blobs);
        // The lock is held while parsing, so that a batch's groups do not all parse at once.
        let mut kept = self.checkers.lock().expect("no holder panics");
        if let Some((_, checker)) = kept.iter().find(|(known, _)| *known == id) {
            return Ok(checker.clone());
        }
        let library = unpack(blobs).map_err(|error| format!("the rule library: {error}"))?;
        let checker = Arc::new(Checker::new(library));
        kept.truncate(KEPT - 1);
        kept.push_front((id, checker.clone()));
        Ok(checker)
    }

    /// Lets this process's replicas share `circuit`, for as long as it lives, instead of decoding a
    /// copy. `packed` must be what [`Input::pack`](crate::Input::pack) made of it.
    pub fn lend(&self, circuit: &Arc<Circuit>, packed: &[Batch]) {
        if let Some(Record::Root(root)) = packed.last().and_then(|batch| batch.records.last()) {
            let mut lent = self.lent.lock().expect("no holder panics");
            lent.retain(|_, circuit| circuit.strong_count() > 0);
            lent.insert(root.circuit.clone(), Arc::downgrade(circuit));
        }
    }

    /// The circuit that `blobs` encode, if it has been lent.
    pub(crate) fn lent(&self, blobs: &[BlobId]) -> Option<Arc<Circuit>> {
        self.lent
            .lock()
            .expect("no holder panics")
            .get(blobs)?
            .upgrade()
    }
}

fn unpack(blobs: &[u8]) -> Result<Arc<Library>, Box<dyn Error>> {
    let mut text = String::new();
    let length = zstd::Decoder::new(blobs)?
        .take(MAX_TEXT_BYTES)
        .read_to_string(&mut text)?;
    if length as u64 == MAX_TEXT_BYTES {
        return Err(format!("its text is over {MAX_TEXT_BYTES} bytes").into());
    }
    Ok(Arc::new(Library::parse(&text)?))
}
