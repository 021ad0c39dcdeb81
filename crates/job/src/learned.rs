//! The file of best rewrites that one night leaves for the next.
//!
//! It holds a magic line with the format's version, the listed library's ID, the lemmas that its steps
//! name (not in version 1), and then rewrites in the order of their first use: a later one often fits
//! only on what an earlier one has made. Lemmas are numbered anew for each edition and each release, so
//! they are found again by their gates.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use indexmap::IndexMap;
use rayon::prelude::*;
use regraft_check::{Checker, RewriteIx};
use regraft_circuit::codec::{Reader, put_bytes, put_varint};
use regraft_diff::{Rewrite, RewriteId, Step};
use regraft_rules::{Library, LibraryId, Rule, RuleIx};
use regraft_store::MAX_BLOB_BYTES;

use crate::{Follower, files};

const MAGIC: &[u8] = b"regraft rewrites 2\n";
const MAGIC_WITHOUT_LEMMAS: &[u8] = b"regraft rewrites 1\n";
const MAX_FILE_BYTES: usize = 16 << 20;
/// One long proof must not crowd out hundreds of short ones.
const MAX_REWRITE_BYTES: usize = 64 << 10;
/// How many rewrites one circuit puts forward.
const MAX_FROM_CIRCUIT: usize = 32_768;

/// The rewrites in `bytes`, up to the first that cannot be read.
fn decoded(bytes: &[u8]) -> impl Iterator<Item = Rewrite> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || Rewrite::decode(&mut reader).ok())
}

/// Those whose proofs hold.
fn checked(checker: &Checker, rewrites: impl Iterator<Item = Rewrite>) -> Vec<Arc<Rewrite>> {
    Vec::from_iter(rewrites.map(Arc::new))
        .into_par_iter()
        .filter(|rewrite| checker.check(rewrite.clone()).is_ok())
        .collect()
}

/// Appends the lemmas that the steps of `rewrites` rest on: their text, and then their numbers.
fn put_lemmas(out: &mut Vec<u8>, library: &Library, rewrites: &[u8]) {
    let mut used = HashSet::new();
    decoded(rewrites).for_each(|rewrite| used.extend(rewrite.steps().iter().map(|step| step.rule)));
    let (text, numbers) = library.appendix_for(used);
    put_bytes(out, text.as_bytes());
    numbers
        .iter()
        .for_each(|number| put_varint(out, number.0.into()));
}

/// Reads what [`put_lemmas`] wrote for an `edition` of `library`, and returns the numbers that they
/// have now.
fn read_lemmas(
    reader: &mut Reader,
    edition: &Library,
    library: &Library,
) -> Option<HashMap<RuleIx, RuleIx>> {
    let own = edition.with_appendix(reader.text().ok()?).ok()?;
    let now: HashMap<&Rule, RuleIx> = library.rules().iter().zip((0..).map(RuleIx)).collect();
    let mut numbers = HashMap::new();
    for lemma in &own.rules()[own.listed_rules().len()..] {
        let number = RuleIx(reader.u32().ok()?);
        numbers.extend(now.get(lemma).map(|&now| (number, now)));
    }
    Some(numbers)
}

fn renumbered(rewrite: Rewrite, numbers: &HashMap<RuleIx, RuleIx>) -> Option<Rewrite> {
    let step = |step: &Step| Step {
        rule: *numbers.get(&step.rule).unwrap_or(&step.rule),
        ..*step
    };
    let steps = Vec::from_iter(rewrite.steps().iter().map(step));
    match steps == rewrite.steps() {
        true => Some(rewrite),
        false => Rewrite::new(rewrite.before().clone(), rewrite.after().clone(), steps).ok(),
    }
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
    let body = (bytes.strip_prefix(MAGIC))
        .or_else(|| bytes.strip_prefix(MAGIC_WITHOUT_LEMMAS))
        .with_context(|| format!("{} is not a file of rewrites", path.display()))?;
    let (mut reader, library) = (Reader::new(body), checker.library());
    let edition = (reader.array().ok()).and_then(|id| library.edition(LibraryId(id)));
    let numbers = edition.and_then(|edition| match bytes.starts_with(MAGIC) {
        true => read_lemmas(&mut reader, &edition, library),
        false => Some(HashMap::new()),
    });
    let Some(numbers) = numbers else {
        tracing::warn!(
            "{} was made with another rule library, and will be replaced",
            path.display()
        );
        return Ok(Vec::new());
    };
    let rewrites = decoded(reader.rest()).filter_map(|rewrite| renumbered(rewrite, &numbers));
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
    checked(checker, decoded(&chunks.concat()))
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
        let rewrites = Vec::from_iter(kept.into_iter().map(|(_, rewrite)| rewrite)).concat();
        let mut bytes = [MAGIC, &checker.library().listed_id().0].concat();
        put_lemmas(&mut bytes, checker.library(), &rewrites);
        bytes.extend(rewrites);
        files::replace(path, &bytes)
    }
}

#[cfg(test)]
mod tests {
    use regraft_circuit::Angle;

    use super::*;

    #[test]
    fn rewrites_keep_their_lemmas_in_a_later_edition() {
        let (earlier, rule) = (Library::builtin(), "x 0 -> x 0; x 0; x 0; x 0; x 0\n");
        let later = Library::parse(&format!("{}{rule}", earlier.listed().text())).unwrap();
        let fusion = earlier.fusions().last().unwrap();
        let [before, after] = earlier.rule(fusion).unwrap().instance(&[Angle::ZERO; 8]);
        let step = Step {
            rule: fusion,
            anchor: 0,
        };
        let rewrite = Arc::new(Rewrite::new(before, after, vec![step]).unwrap());
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("rewrites");
        (Earnings::default().save(
            &path,
            &Checker::new(earlier),
            std::slice::from_ref(&rewrite),
        ))
        .unwrap();
        let loaded = load(&path, &Checker::new(Arc::new(later.with_lemmas()))).unwrap();
        assert_eq!(loaded[0].id(), rewrite.id());
        assert_ne!(loaded[0].steps(), rewrite.steps());
    }
}
