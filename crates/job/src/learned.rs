//! The file of best rewrites that one night leaves for the next.
//!
//! It holds a magic line with the format's version, the library's ID, and then rewrites, best first.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use rayon::prelude::*;
use regraft_check::Checker;
use regraft_circuit::codec::Reader;
use regraft_diff::{Rewrite, RewriteId};
use regraft_store::MAX_BLOB_BYTES;

use crate::{Follower, files};

const MAGIC: &[u8] = b"regraft rewrites 1\n";
const MAX_FILE_BYTES: usize = 8 << 20;
/// One long proof must not crowd out hundreds of short ones.
const MAX_REWRITE_BYTES: usize = 64 << 10;
/// How many rewrites one circuit puts forward.
const MAX_FROM_CIRCUIT: usize = 4_096;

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
/// with another library; any other kind of file is refused, so that it is not written over.
pub(crate) fn load(path: &Path, checker: &Checker) -> anyhow::Result<Vec<Arc<Rewrite>>> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        outcome => outcome.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let body = bytes
        .strip_prefix(MAGIC)
        .with_context(|| format!("{} is not a file of rewrites", path.display()))?;
    let Some(rewrites) = body.strip_prefix(&checker.library().id().0) else {
        tracing::warn!(
            "{} was made with another rule library, and will be replaced",
            path.display()
        );
        return Ok(Vec::new());
    };
    Ok(checked(checker, rewrites))
}

/// The rewrites as notes for the store.
pub(crate) fn to_notes(rewrites: &[Arc<Rewrite>]) -> Vec<Vec<u8>> {
    let mut notes: Vec<Vec<u8>> = Vec::new();
    for bytes in rewrites.iter().filter_map(|rewrite| encoded(rewrite)) {
        match notes
            .last_mut()
            .filter(|note| note.len() + bytes.len() <= MAX_BLOB_BYTES)
        {
            Some(note) => note.extend(bytes),
            None => notes.push(bytes),
        }
    }
    notes
}

/// Reads what [`to_notes`] wrote, and checks every proof.
pub(crate) fn from_notes(checker: &Checker, notes: &[Vec<u8>]) -> Vec<Arc<Rewrite>> {
    notes
        .iter()
        .flat_map(|note| checked(checker, note))
        .collect()
}

/// Rewrites, with the two-qubit gates that each has removed from a job's results.
#[derive(Default)]
pub(crate) struct Earnings(HashMap<RewriteId, (i64, Arc<Rewrite>)>);

impl Earnings {
    /// The best of the rewrites in one result.
    pub fn of(follower: &Follower) -> anyhow::Result<Self> {
        let ledger = follower.ledger();
        let mut gains = vec![0; ledger.rewrite_count() as usize];
        for diff in follower.chosen().diffs() {
            gains[ledger.rewrite_of(diff)?.0 as usize] += ledger.gain(diff)?.two_qubit;
        }
        let mut earners: Vec<(u32, i64)> = (0..).zip(gains).filter(|&(_, gain)| gain > 0).collect();
        earners.sort_by_key(|&(_, gain)| Reverse(gain));
        let mut earnings = Self::default();
        for (index, gain) in earners.into_iter().take(MAX_FROM_CIRCUIT) {
            let rewrite = ledger.rewrite(regraft_check::RewriteIx(index))?;
            earnings.0.insert(rewrite.id(), (gain, rewrite));
        }
        Ok(earnings)
    }

    /// Adds another result's.
    pub fn add(&mut self, other: Self) {
        for (id, (gain, rewrite)) in other.0 {
            self.0.entry(id).or_insert((0, rewrite)).0 += gain;
        }
    }

    /// Writes the best of these, and then as many of the `earlier` ones as still fit.
    pub fn save(
        self,
        path: &Path,
        checker: &Checker,
        earlier: &[Arc<Rewrite>],
    ) -> anyhow::Result<()> {
        let mut ranked: Vec<_> = self.0.into_values().collect();
        ranked.sort_by_key(|(gain, rewrite)| (Reverse(*gain), rewrite.id()));
        let mut bytes = [MAGIC, &checker.library().id().0].concat();
        let mut seen = HashSet::new();
        let all = ranked.iter().map(|(_, rewrite)| rewrite).chain(earlier);
        for next in all
            .filter(|rewrite| seen.insert(rewrite.id()))
            .filter_map(|rewrite| encoded(rewrite))
        {
            if bytes.len() + next.len() > MAX_FILE_BYTES {
                break;
            }
            bytes.extend(next);
        }
        files::replace(path, &bytes)
    }
}
