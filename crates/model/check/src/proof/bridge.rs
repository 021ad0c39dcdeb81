//! A bridge: a file that holds an earlier proof file and a later proof, and serves either's circuit.
//!
//! Two files cannot be replaced in one step. So a bridge takes the proof's place while the circuit
//! is replaced. Each of its proofs is checked as if it stood alone.

use regraft_circuit::codec::{Reader, put_varint};

use super::format::MAGIC as PROOF_MAGIC;

const MAGIC: &[u8] = b"regraft proofs\n";
const VERSION: u64 = 1;

/// The most proofs in a bridge, since each may take as long to check as the one that holds.
pub const MAX_BRIDGED_PROOFS: usize = 32;

/// What a bridge starts with. The earlier file follows, and then the later proof.
pub fn bridge_header(earlier_bytes: u64) -> Vec<u8> {
    let mut out = MAGIC.to_vec();
    put_varint(&mut out, VERSION);
    put_varint(&mut out, earlier_bytes);
    out
}

/// How many proofs a file holds, going by its first bytes. Each bridge's header is followed by that
/// of the file in it.
pub fn proof_count(mut head: &[u8]) -> usize {
    let mut count = 1;
    while let Some(rest) = head.strip_prefix(MAGIC) {
        let mut reader = Reader::new(rest);
        let _version_and_length = (reader.varint(), reader.varint());
        (head, count) = (reader.rest(), count + 1);
    }
    count
}

/// Whether a file that starts with `head` is meant as a proof or a bridge.
pub fn is_proof_file(head: &[u8]) -> bool {
    head.starts_with(MAGIC) || head.starts_with(PROOF_MAGIC)
}

/// The earlier file and the later proof of a bridge.
fn split(file: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut reader = Reader::new(file.strip_prefix(MAGIC)?);
    reader.varint().ok().filter(|&version| version == VERSION)?;
    Some((reader.bytes().ok()?, reader.rest()))
}

/// The proofs in a file, the latest first. A file that is no bridge is one proof.
pub fn proofs_in(file: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(file);
    std::iter::from_fn(move || {
        let file = rest?;
        let (earlier, later) = split(file).unzip();
        rest = earlier;
        Some(later.unwrap_or(file))
    })
}
