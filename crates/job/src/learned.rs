//! The file of best rewrites that one night leaves for the next.
//!
//! It holds a magic line with the format's version, the library's ID, and then rewrites in the
//! order of their first use: a later one often fits only on what an earlier one has made.

use std::cmp::Reverse;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use indexmap::IndexMap;
use rayon::prelude::*;
use regraft_check::{Checker, RewriteIx};
use regraft_circuit::codec::Reader;
use regraft_diff::{Rewrite, RewriteId};
use regraft_rules::LibraryId;
use regraft_store::MAX_BLOB_BYTES;

use crate::{Follower, files};

const MAGIC: &[u8] = b"regraft rewrites 1\n";
const MAX_FILE_BYTES: usize = 16 << 20;
/// One long proof must not crowd out hundreds of short ones.
const MAX_REWRITE_BYTES: usize = 64 << 10;
/// How many rewrites one circuit puts forward.
const MAX_FROM_CIRCUIT: usize = 32_768;

/// The rewrites in `bytes` whose proofs hold, up to the first that cannot be read.
fn checked(checker: &Checker, bytes: &[u8]) -> Vec<Arc<Rewrite>> {
    let mut reader = Reader::new(bytes);
    let rewrites: Vec<_> =
        std::iter::from_fn(|| Rewrite::decode(&mut reader).ok().map(Arc::new)).collect();
    rewrites
        .into_par_iter()
        .filter(|rewrite| checker.check(rewrite.clone()).is_ok())
        .collect()
}

fn encoded(rewrite: &Rewrite) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    rewrite.encode(&mut bytes);
    (bytes.len() <= MAX_REWRITE_BYTES).then_some(bytes)
}

/// Reads the file and checks every proof. A missing file holds nothing, and so does one that was made
/// with another library, unless that is an earlier edition; any other kind of file is refused, so
/// that it is not written over.
pub(crate) fn load(path: &Path, checker: &Checker) -> anyhow::Result<Vec<Arc<Rewrite>>> {
    let bytes = match std::fs::read(path) {
        // Made now, so that a path that cannot be written is found before the search and not after.
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Earnings::default()
                .save(path, checker, &[])
                .map(|()| Vec::new());
        }
        outcome => outcome.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let body = bytes
        .strip_prefix(MAGIC)
        .with_context(|| format!("{} is not a file of rewrites", path.display()))?;
    let is_known = |(id, _): &(&[u8; 16], _)| checker.library().edition(LibraryId(**id)).is_some();
    let Some((_, rewrites)) = body.split_first_chunk().filter(is_known) else {
        tracing::warn!(
            "{} was made with another rule library, and will be replaced",
            path.display()
        );
        return Ok(Vec::new());
    };
    Ok(checked(checker, rewrites))
}

/// The rewrites as notes for the store. Each note starts with its number, since a store lists notes
/// in byte order.
pub(crate) fn to_notes(rewrites: &[Arc<Rewrite>]) -> Vec<Vec<u8>> {
    let bytes: Vec<u8> = rewrites
        .iter()
        .filter_map(|rewrite| encoded(rewrite))
        .flatten()
        .collect();
    let chunks = (0..=u8::MAX).zip(bytes.chunks(MAX_BLOB_BYTES - 1));
    chunks
        .map(|(number, chunk)| [&[number], chunk].concat())
        .collect()
}

/// Reads what [`to_notes`] wrote, and checks every proof.
pub(crate) fn from_notes(checker: &Checker, notes: &[Vec<u8>]) -> Vec<Arc<Rewrite>> {
    let chunks: Vec<&[u8]> = notes.iter().filter_map(|note| note.get(1..)).collect();
    checked(checker, &chunks.concat())
}

/// Encoded rewrites in the order of first use, with the two-qubit gates that each has removed from a
/// job's results.
#[derive(Default)]
pub(crate) struct Earnings(IndexMap<RewriteId, (i64, Vec<u8>)>);

impl Earnings {
    /// The best of the rewrites in one result, as many as fit in `room_bytes`.
    pub fn of(follower: &Follower, mut room_bytes: usize) -> anyhow::Result<Self> {
        let ledger = follower.ledger();
        let mut gains = vec![None; ledger.rewrite_count() as usize];
        for diff in follower.chosen().diffs() {
            *gains[ledger.rewrite_of(diff)?.0 as usize].get_or_insert(0) +=
                ledger.gain(diff)?.two_qubit;
        }
        let mut earners: Vec<(u32, i64)> = (0..)
            .zip(gains)
            .filter_map(|(index, gain)| Some((index, gain?)))
            .collect();
        earners.sort_by_key(|&(_, gain)| Reverse(gain));
        let mut kept = Vec::new();
        for (index, gain) in earners.into_iter().take(MAX_FROM_CIRCUIT) {
            let bytes = ledger.rewrite_bytes(RewriteIx(index))?;
            if bytes.len() > MAX_REWRITE_BYTES {
                continue;
            }
            let Some(left) = room_bytes.checked_sub(bytes.len()) else {
                break;
            };
            room_bytes = left;
            kept.push((index, (ledger.rewrite_id(RewriteIx(index))?, (gain, bytes))));
        }
        kept.sort_unstable_by_key(|&(index, _)| index);
        Ok(Self(kept.into_iter().map(|(_, earner)| earner).collect()))
    }

    /// Adds another result's.
    pub fn add(&mut self, other: Self) {
        for (id, (gain, rewrite)) in other.0 {
            self.0.entry(id).or_insert((0, rewrite)).0 += gain;
        }
    }

    /// Writes those that earned most, and then as many of the `earlier` ones as still fit.
    pub fn save(
        self,
        path: &Path,
        checker: &Checker,
        earlier: &[Arc<Rewrite>],
    ) -> anyhow::Result<()> {
        let mut all: IndexMap<_, _> = earlier
            .iter()
            .filter_map(|rewrite| Some((rewrite.id(), (-1, encoded(rewrite)?))))
            .collect();
        all.extend(self.0);
        let mut ranked: Vec<_> = all.values().enumerate().collect();
        ranked.sort_by_key(|(_, (gain, _))| Reverse(*gain));
        let mut room = MAX_FILE_BYTES;
        let mut kept: Vec<(usize, &[u8])> = (ranked.into_iter())
            .map_while(|(place, (_, bytes))| {
                room = room.checked_sub(bytes.len())?;
                Some((place, &bytes[..]))
            })
            .collect();
        kept.sort_unstable();
        let mut bytes = [MAGIC, &checker.library().id().0].concat();
        kept.iter().for_each(|(_, rewrite)| bytes.extend(*rewrite));
        files::replace(path, &bytes)
    }
}
