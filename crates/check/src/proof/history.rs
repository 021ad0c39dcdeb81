//! What a proof states, for a later job to go on from. No verdict rests on this file.

use std::sync::Arc;

use hashbrown::HashMap;
use regraft_circuit::Circuit;
use regraft_circuit::codec::{DecodeError, Reader};
use regraft_diff::{DiffId, Rewrite, Step};
use regraft_rules::{Library, LibraryId, Rule, RuleIx};

use super::ProofError;
use super::allowance::allowed_bytes;
use super::format::{MAGIC, ProofFile};
use super::lemmas::checker_for;
use super::verify::edition_for;
use crate::error::Mismatch;
use crate::replay::Replay;
use crate::shape::Shape;

const MALFORMED: DecodeError = DecodeError::Invalid("a diff of a missing or malformed rewrite");

/// The rewrites and diffs of a proof. Each diff matches where it stands, but no step has been replayed.
pub struct History {
    /// Their steps name the reader's rules. A rule that it lacks has a number past its last.
    pub rewrites: Vec<Arc<Rewrite>>,
    /// Parents first: each diff's rewrite, and the number of each gate that it consumes. The input's
    /// gates are numbered from zero, and each diff numbers those of its rewrite's `after` next.
    pub diffs: Vec<(u32, Box<[u32]>)>,
}

/// The library ID and the input ID of a proof that begins with `head`.
pub fn ids_of(head: &[u8]) -> Option<(LibraryId, DiffId)> {
    let mut reader = Reader::new(head.strip_prefix(MAGIC)?);
    reader.varint().ok()?;
    Some((
        LibraryId(reader.array().ok()?),
        DiffId(reader.array().ok()?),
    ))
}

/// The lowered input of `proof`, if it holds a copy.
pub fn input_of(proof: &[u8]) -> Result<Option<Circuit>, ProofError> {
    let file = ProofFile::read(proof)?;
    file.copied_input(allowed_bytes(file.bytes, 0))
}

/// What a proof shows without being replayed.
#[derive(Clone, Copy)]
pub struct Outline {
    /// Whether it changes its input at all.
    pub has_diffs: bool,
    /// Whether it places its input first, so that its input ID is the placed circuit's.
    pub has_layout: bool,
    /// How many gates its copy of the input has, if there is one.
    pub input_gates: Option<u64>,
}

impl Outline {
    /// That of `proof`.
    pub fn of(proof: &[u8]) -> Result<Self, ProofError> {
        let (file, mut input_gates) = (ProofFile::read(proof)?, None);
        if let Some(first) = file.input.first() {
            let [piece] = first.unpack()?;
            let mut reader = Reader::new(&piece);
            let _wires = reader.varint()?;
            input_gates = Some(reader.u32()?.into());
        }
        Ok(Self {
            has_diffs: file.diffs.iter().any(|block| block.count > 0),
            has_layout: file.layout.is_some(),
            input_gates,
        })
    }
}

impl History {
    /// Reads a `proof` of `input` in the terms of `library`, which must list the proof's rules.
    pub fn read(library: &Arc<Library>, input: &Circuit, proof: &[u8]) -> Result<Self, ProofError> {
        let mut file = ProofFile::read(proof)?;
        let own = if file.library == library.id() {
            // Its steps already name the lemmas as this library does.
            file.lemmas = None;
            library.clone()
        } else {
            let edition = edition_for(library.clone(), proof);
            checker_for(&edition, &file)?.map_or(edition, |it| it.library().clone())
        };
        let mut room = allowed_bytes(file.bytes, input.gates.len());
        let rewrites = read_rewrites(&file, [&own, library], &mut room)?;
        let (mut replay, mut diffs) = (Replay::new(input, 0), Vec::new());
        for block in &file.diffs {
            block.for_each(|number, diff| {
                let rewrite = rewrites.get(diff.rewrite as usize).ok_or(MALFORMED)?;
                let (before, after) = (rewrite.before(), rewrite.after());
                let shape = Shape::of(before, after).ok_or(MALFORMED)?;
                let mismatch = |cause| ProofError::Diff { number, cause };
                replay.find(&shape, diff.anchor).map_err(mismatch)?;
                if !(before.gates.iter().enumerate()).all(|(at, gate)| *replay.op(at) == gate.op) {
                    return Err(mismatch(Mismatch::Op));
                }
                let consumed: Box<[u32]> = replay.numbers().collect();
                room = room.saturating_sub(size_of_val(&*consumed));
                diffs.push((diff.rewrite, consumed));
                replay.replace(&shape, |at, _| after.gates[at].op.clone());
                let fits = replay.memory_bytes() <= room;
                fits.then_some(()).ok_or(ProofError::TooLarge)
            })?;
        }
        Ok(Self { rewrites, diffs })
    }
}

/// The rewrites of `file`, whose library is `own`, with the rule numbers of `wanted`.
fn read_rewrites(
    file: &ProofFile,
    [own, wanted]: [&Library; 2],
    room: &mut usize,
) -> Result<Vec<Arc<Rewrite>>, ProofError> {
    const LACKING: RuleIx = RuleIx(u32::MAX);
    let numbers = (own.id() != wanted.id()).then(|| {
        let known: HashMap<&Rule, _> = wanted.rules().iter().zip((0..).map(RuleIx)).collect();
        Vec::from_iter((own.rules().iter()).map(|rule| *known.get(rule).unwrap_or(&LACKING)))
    });
    let renumber = |&Step { rule, anchor }: &Step| Step {
        rule: (numbers.as_ref()).map_or(rule, |it| *it.get(rule.0 as usize).unwrap_or(&LACKING)),
        anchor,
    };
    let mut rewrites = Vec::new();
    for block in &file.rewrites {
        block.for_each(own, file, *room, |_, stated| {
            let ([before, after], steps) = (stated.sides, stated.steps.iter().map(renumber));
            let rewrite = Rewrite::new(before, after, steps.collect()).map_err(|_| MALFORMED)?;
            *room = (room.checked_sub(rewrite.memory_bytes())).ok_or(ProofError::TooLarge)?;
            rewrites.push(Arc::new(rewrite));
            Ok(())
        })?;
    }
    Ok(rewrites)
}
