//! Tells a result from a file that has taken its place, when its input is no longer at hand.
//!
//! A proof does not name its result. So the proof file carries the result's hash, in an extended
//! attribute. A seal that is missing shows nothing, and the circuit must then be taken for the user's.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{XattrFlags, getxattr, setxattr};

/// Its value is the BLAKE3 hash of the circuit's file.
const ATTRIBUTE: &str = "user.regraft.result.1";

fn hash(circuit: &Path) -> io::Result<blake3::Hash> {
    let mut hasher = blake3::Hasher::new();
    Ok(hasher.update_reader(File::open(circuit)?)?.finalize())
}

/// Marks `proof` as written with `circuit`. It fails on a file system without extended attributes.
pub(super) fn put(proof: &Path, circuit: &Path) -> io::Result<()> {
    let hash = hash(circuit)?;
    Ok(setxattr(
        proof,
        ATTRIBUTE,
        hash.as_bytes(),
        XattrFlags::empty(),
    )?)
}

/// Whether `circuit` is known to hold the very bytes that were written with `proof`.
pub(super) fn holds(proof: &Path, circuit: &Path) -> bool {
    let mut sealed = [0; blake3::OUT_LEN];
    getxattr(proof, ATTRIBUTE, &mut sealed[..]) == Ok(blake3::OUT_LEN)
        && hash(circuit).is_ok_and(|hash| hash == sealed)
}
