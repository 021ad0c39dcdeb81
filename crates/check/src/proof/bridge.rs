//! A bridge: a file that holds an earlier proof file and a later proof, and serves either's circuit.
//!
//! Two files cannot be replaced in one step. So a bridge takes the proof's place while the circuit
//! is replaced. Each of its proofs is checked as if it stood alone.

use std::sync::Arc;

use regraft_circuit::codec::{Reader, put_varint};
use regraft_circuit::{Circuit, Coupling, Program};
use regraft_diff::root_id;
use regraft_rules::Library;

use super::format::{MAGIC as PROOF_MAGIC, ProofFile};
use super::{ProofError, Verified, edition_for, verify};
use crate::checker::Checker;

const MAGIC: &[u8] = b"regraft proofs\n";
const VERSION: u64 = 1;

/// What a bridge starts with. The earlier file follows, and then the later proof.
pub fn bridge_header(earlier_bytes: u64) -> Vec<u8> {
    let mut out = MAGIC.to_vec();
    put_varint(&mut out, VERSION);
    put_varint(&mut out, earlier_bytes);
    out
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

/// Whether `file` is damaged, or holds a proof that names `input` and an edition of `library`.
pub fn is_proof_for(library: &Arc<Library>, input: &Circuit, file: &[u8]) -> bool {
    proofs_in(file).any(|proof| {
        ProofFile::read(proof).map_or(true, |proof| {
            library.edition(proof.listed()).is_some() && proof.root == root_id(input, proof.library)
        })
    })
}

/// Like [`verify`], for any proof in `file`, and with the edition of the library that it names.
/// If none holds, the error is that of the latest.
pub fn verify_file(
    checker: &Checker,
    input: &Program,
    output: &Program,
    file: &[u8],
    coupling: Option<&Coupling>,
) -> Result<Verified, ProofError> {
    let mut verdicts = proofs_in(file).map(|proof| {
        let edition = edition_for(checker.library().clone(), proof);
        let other = (edition.id() != checker.library().id()).then(|| Checker::new(edition));
        let checker = other.as_ref().unwrap_or(checker);
        verify(checker, input, output, proof, coupling)
    });
    let latest = verdicts.next().expect("a file is at least one proof");
    latest.or_else(|error| verdicts.find_map(Result::ok).ok_or(error))
}
