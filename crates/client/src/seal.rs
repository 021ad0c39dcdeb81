//! Tells a result from a file that has taken its place, when its input is no longer at hand.
//!
//! A proof does not name its result. So the proof file carries the result's hash, in an extended
//! attribute. A seal that is missing shows nothing, and the circuit must then be taken for the user's.
//!
//! A second attribute says that the pair was checked, for a run that has no time to verify it again.

use std::fs::File;
use std::io;
use std::path::Path;

use regraft_check::Summary;
use regraft_circuit::NonClifford;
use regraft_owner::{Figures, Original};
use regraft_report::Counts;
use rustix::fs::{XattrFlags, getxattr, setxattr};

/// Its value is the BLAKE3 hash of the circuit's file.
const ATTRIBUTE: &str = "user.regraft.result.1";
/// Its value is the hash that [`case`] gives, and then [`Numbers`] as JSON. A pair whose voucher has
/// other numbers, as that of an earlier release has, is verified again.
const VOUCHER: &str = "user.regraft.checked.1";

type Numbers = ([i64; 2], NonClifford, [u64; 3], [u64; 4]);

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

/// Whether `circuit` is known to hold the very bytes that were written with `proof`.
pub(crate) fn holds(proof: &Path, circuit: &Path) -> bool {
    let mut sealed = [0; blake3::OUT_LEN];
    getxattr(proof, ATTRIBUTE, &mut sealed[..]) == Ok(blake3::OUT_LEN)
        && hash(circuit).is_ok_and(|hash| hash == sealed)
}

/// The hash of all that a pair's verdict rests on, and of `figures`.
fn case(original: &Original, [circuit, proof]: [&Path; 2], figures: &[u8]) -> io::Result<[u8; 32]> {
    let mut case = Vec::from(env!("CARGO_PKG_VERSION"));
    case.extend(original.root_id().0);
    case.extend(hash(circuit)?.as_bytes());
    case.extend(hash(proof)?.as_bytes());
    case.extend(figures);
    case.extend((original.held.len() as u64).to_le_bytes());
    case.extend(original.baseline.terms());
    case.extend(original.depth.iter().flat_map(|it| it.limit.to_le_bytes()));
    if let Some(layout) = original.layout() {
        case.extend(original.given().root_id().0);
        case.extend(serde_json::to_vec(&layout)?);
    }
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
        [after.depth, after.two_qubit_depth, figures.new_qubit_pairs],
        [proof.bytes, proof.diffs, proof.rewrites, proof.steps],
    );
    let numbers = serde_json::to_vec(&numbers)?;
    let value = [&case(original, pair, &numbers)?[..], &numbers].concat();
    Ok(setxattr(pair[1], VOUCHER, &value, XattrFlags::empty())?)
}

/// Whether `proof` was vouched for, for any input. Releases up to `e74ece1` did not do that.
pub(crate) fn has_voucher(proof: &Path) -> bool {
    getxattr(proof, VOUCHER, &mut [0; 512][..]).is_ok()
}

/// The figures of `pair`, if it was [vouched](vouch) for and nothing has changed since.
pub(crate) fn vouched(original: &Original, pair: [&Path; 2]) -> Option<Figures> {
    let mut value = [0; 512];
    let length = getxattr(pair[1], VOUCHER, &mut value[..]).ok()?;
    let (hash, numbers) = value[..length].split_first_chunk()?;
    (case(original, pair, numbers).ok()? == *hash).then_some(())?;
    let ([two_qubit, gates], non_clifford, [depth, two_qubit_depth, new_qubit_pairs], proof): Numbers =
        serde_json::from_slice(numbers).ok()?;
    let [bytes, diffs, rewrites, steps] = proof;
    Some(Figures {
        after: Counts {
            two_qubit,
            gates,
            depth,
            two_qubit_depth,
            non_clifford,
        },
        gain: Default::default(),
        new_qubit_pairs,
        layout: original.layout(),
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
