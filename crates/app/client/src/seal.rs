//! Tells a result from a file that has taken its place, when its input is no longer at hand.
//!
//! A proof does not name its result. So the proof file carries the result's hash, in an extended
//! attribute. A seal that is missing shows nothing, and the circuit must then be taken for the user's,
//! unless its text shows otherwise.
//!
//! A second attribute says that the pair was checked, for a run that has no time to verify it again.

use std::fs::File;
use std::io;
use std::path::Path;

use regraft_check::Summary;
use regraft_circuit::{Cost, NonClifford};
use regraft_owner::{Figures, Original};
use regraft_report::Counts;
use rustix::fs::{XattrFlags, getxattr, setxattr};
use serde::de::IgnoredAny;

/// Its value is the BLAKE3 hash of the circuit's file.
const ATTRIBUTE: &str = "user.regraft.result.1";
/// Its value is the hash that [`case`] gives, and then [`Numbers`] as JSON. A pair whose voucher has
/// other numbers, as that of an earlier release has, is verified again.
const VOUCHER: &str = "user.regraft.checked.1";

/// Rises whenever a pair that was vouched for may no longer pass.
const CHECKS: u8 = 1;

type Numbers = ([i64; 2], NonClifford, ([u64; 3], Option<u64>), [u64; 4]);

/// The BLAKE3 hash of a file.
pub(crate) fn hash(file: &Path) -> io::Result<blake3::Hash> {
    let mut hasher = blake3::Hasher::new();
    Ok(hasher.update_reader(File::open(file)?)?.finalize())
}

/// Marks `proof` as written with `circuit`. It fails on a file system without extended attributes.
pub(crate) fn put(proof: &Path, circuit: &Path) -> io::Result<()> {
    let hash = hash(circuit)?;
    Ok(setxattr(
        proof,
        ATTRIBUTE,
        hash.as_bytes(),
        XattrFlags::empty(),
    )?)
}

/// What a proof's seal says of the circuit beside it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Seal {
    /// It holds the very bytes that were written with the proof.
    Intact,
    /// It holds others.
    Broken,
    Missing,
}

pub(crate) fn check(proof: &Path, circuit: &Path) -> Seal {
    let mut sealed = [0; blake3::OUT_LEN];
    match getxattr(proof, ATTRIBUTE, &mut sealed[..]) {
        Ok(blake3::OUT_LEN) if hash(circuit).is_ok_and(|hash| hash == sealed) => Seal::Intact,
        Ok(_) => Seal::Broken,
        Err(_) => Seal::Missing,
    }
}

/// The hash of all that a pair's verdict rests on, and of `figures`.
fn case(original: &Original, [circuit, proof]: [&Path; 2], figures: &[u8]) -> io::Result<[u8; 32]> {
    let mut case = Vec::from(env!("CARGO_PKG_VERSION"));
    case.push(CHECKS);
    case.extend(original.root_id().0);
    case.extend(hash(circuit)?.as_bytes());
    case.extend(hash(proof)?.as_bytes());
    case.extend(figures);
    case.extend((original.held.len() as u64).to_le_bytes());
    case.extend(original.baseline.terms());
    case.push(original.has_default_depth.into());
    case.extend(original.depth.iter().flat_map(|it| it.limit.to_le_bytes()));
    if let Some(layout) = original.layout() {
        case.extend(original.given().root_id().0);
        case.extend(serde_json::to_vec(&layout)?);
    }
    case.extend(original.reduction().iter().flat_map(|it| &*it.block));
    original.frame.encode(&mut case);
    (original.coupling.iter()).for_each(|coupling| coupling.encode(&mut case));
    Ok(blake3::hash(&case).into())
}

/// Notes on the proof of `pair` that this release has checked it as a result for `original`.
pub(crate) fn vouch(original: &Original, pair: [&Path; 2], figures: &Figures) -> io::Result<()> {
    let (after, proof) = (&figures.after, &figures.proof);
    let numbers: Numbers = (
        [after.two_qubit, after.gates],
        after.non_clifford,
        (
            [after.depth, after.two_qubit_depth, figures.new_qubit_pairs],
            after.two_qubit_executed,
        ),
        [proof.bytes, proof.diffs, proof.rewrites, proof.steps],
    );
    let numbers = serde_json::to_vec(&numbers)?;
    let value = [&case(original, pair, &numbers)?[..], &numbers].concat();
    Ok(setxattr(pair[1], VOUCHER, &value, XattrFlags::empty())?)
}

/// The hash and the text of the numbers in the voucher of `proof`.
fn voucher(proof: &Path) -> Option<([u8; 32], Vec<u8>)> {
    let mut value = [0; 512];
    let length = getxattr(proof, VOUCHER, &mut value[..]).ok()?;
    let (hash, numbers) = value[..length].split_first_chunk()?;
    Some((*hash, numbers.into()))
}

/// What the result of `proof` cost in the run that vouched for it. Releases up to `e74ece1` did not do that.
pub(crate) fn reported_cost(proof: &Path) -> Option<Cost> {
    // Its other numbers differ between releases.
    let ([two_qubit, gates], ..): ([i64; 2], IgnoredAny, IgnoredAny, IgnoredAny) =
        serde_json::from_slice(&voucher(proof)?.1).ok()?;
    Some(Cost::new(two_qubit, gates))
}

/// The figures of `pair`, if it was [vouched](vouch) for and nothing has changed since.
pub(crate) fn vouched(original: &Original, pair: [&Path; 2]) -> Option<Figures> {
    // Its results have either of two layouts, and a voucher does not say which.
    (!original.baseline.is_routed()).then_some(())?;
    // Nor does it have the chance of success.
    original.error_rates().is_none().then_some(())?;
    let (hash, numbers) = voucher(pair[1])?;
    (case(original, pair, &numbers).ok()? == hash).then_some(())?;
    let ([two_qubit, gates], non_clifford, others, proof): Numbers =
        serde_json::from_slice(&numbers).ok()?;
    let ([depth, two_qubit_depth, new_qubit_pairs], two_qubit_executed) = others;
    let [bytes, diffs, rewrites, steps] = proof;
    Some(Figures {
        after: Counts {
            two_qubit,
            two_qubit_executed,
            gates,
            depth,
            two_qubit_depth,
            non_clifford,
        },
        gain: Cost::default(),
        new_qubit_pairs,
        success: None,
        layout: original.layout(),
        zeros: original.zeros(),
        unchanged: None,
        is_checkpoint: false,
        proof: Summary {
            bytes,
            diffs,
            rewrites,
            steps,
            ..Summary::default()
        },
    })
}
