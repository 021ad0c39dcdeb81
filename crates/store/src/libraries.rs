//! The rule libraries of one process, parsed and compiled once for all of its replicas.

use std::collections::VecDeque;
use std::error::Error;
use std::io::Read;
use std::sync::{Arc, Mutex};

use regraft_check::Checker;
use regraft_rules::Library;

use crate::BlobId;

/// How many libraries are kept for groups that have yet to come.
const KEPT: usize = 8;

const MAX_TEXT_BYTES: u64 = 256 << 20;

/// A cache of checked libraries, by the hash of their text.
#[derive(Default)]
pub struct Libraries(Mutex<VecDeque<(BlobId, Arc<Checker>)>>);

impl Libraries {
    /// The checker for the library in the joined blobs of [`Root::library_text`](crate::Root). The
    /// error says what is wrong with them.
    pub fn checker(&self, blobs: &[u8]) -> Result<Arc<Checker>, String> {
        let id = BlobId::of(blobs);
        // The lock is held while parsing, so that a batch's groups do not all parse at once.
        let mut kept = self.0.lock().expect("no holder panics");
        if let Some((_, checker)) = kept.iter().find(|(known, _)| *known == id) {
            return Ok(checker.clone());
        }
        let library = unpack(blobs).map_err(|error| format!("the rule library: {error}"))?;
        let checker = Arc::new(Checker::new(library));
        kept.truncate(KEPT - 1);
        kept.push_front((id, checker.clone()));
        Ok(checker)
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
