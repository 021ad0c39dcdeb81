//! What a proof states, for a later job to go on from. No verdict rests on this file.

use std::sync::Arc;

use hashbrown::HashMap;
use regraft_circuit::codec::{DecodeError, Reader};
use regraft_circuit::{Circuit, Cut, Gate};
use regraft_diff::{DiffId, Rewrite, Step};
use regraft_rules::{Library, LibraryId, Rule, RuleIx};

use super::ProofError;
use super::allowance::allowed_bytes;
use super::changes::Part;
use super::format::{CUT, MAGIC, ProofFile, total};
use super::lemmas::checker_for;
use super::verify::edition_for;
use crate::error::{Difference, Mismatch};
use crate::replay::Replay;
use crate::shape::Shape;

const MALFORMED: DecodeError = DecodeError::Invalid("a diff of a missing or malformed rewrite");

/// The rewrites and diffs of a proof. Each diff matches where it stands, but no step has been replayed.
pub struct History {
    /// Their steps name the reader's rules. A rule that it lacks has a number past its last.
    pub rewrites: Vec<Arc<Rewrite>>,
    /// Parents first: each diff's rewrite, and the number of each gate that it consumes. The input's
    /// gates are numbered from zero, and each diff numbers those of its rewrite's `after` next.
    /// That holds through all cuts and parts.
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
    /// Its library, without lemmas.
    pub listed: LibraryId,
    /// Whether it changes its input at all.
    pub has_diffs: bool,
    /// Whether it places its input first, so that its input ID is the placed circuit's.
    pub has_layout: bool,
    /// Likewise whether it reduces its input by zeros.
    pub has_zeros: bool,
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
        let mut diffs = total(&file.diffs);
        for change in file.changes.iter().filter(|it| it.tag != CUT) {
            diffs += total(&change.part()?.diffs);
        }
        Ok(Self {
            listed: file.listed(),
            has_diffs: diffs > 0,
            has_layout: file.layout.is_some(),
            has_zeros: file.zeros.is_some(),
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
        let firsts = file.pool_rewrites()?;
        let rewrites = read_rewrites(&file, [&own, library], &mut room)?;
        let numbered = input.gates.len() as u32;
        let history = Self {
            rewrites,
            diffs: Vec::new(),
        };
        let mut walk = Walk {
            history,
            numbered,
            room,
        };
        let (graph, numbers) = walk.place(&file.uncut(), 0, input, (0..numbered).collect())?;
        if file.changes.is_empty() {
            return Ok(walk.history);
        }
        // A region that has been spelt is followed no further.
        let mut row = vec![Some(Region::of(graph, &numbers)?)];
        for (change, first) in file.changes.iter().zip(firsts) {
            let old: Option<Vec<_>> = row[change.regions.clone()]
                .iter_mut()
                .map(Option::take)
                .collect();
            let gates = old.iter().flatten().map(|it| it.numbers.len()).sum();
            walk.room = walk.room.checked_sub(gates).ok_or(ProofError::TooLarge)?;
            let new = match old {
                Some(old) if change.tag == CUT => Region::cut(old, &change.cut(gates)?)?,
                Some(mut old) => {
                    let (Region { circuit, numbers }, part) = (old.remove(0), change.part()?);
                    let (graph, numbers) = walk.place(&part, first, &circuit, numbers)?;
                    Vec::from_iter(
                        part.spelling
                            .is_empty()
                            .then(|| Region::of(graph, &numbers))
                            .transpose()?,
                    )
                }
                None => Vec::new(),
            };
            let mut new = new.into_iter();
            row.splice(
                change.regions.clone(),
                (0..change.made()?).map(|_| new.next()),
            );
        }
        Ok(walk.history)
    }
}

impl ProofFile<'_> {
    /// Appends the rewrites of the parts to the file's. Returns, for each change, the number that its
    /// rewrite 0 then has.
    pub fn pool_rewrites(&mut self) -> Result<Vec<usize>, DecodeError> {
        let mut firsts = Vec::new();
        for change in &self.changes {
            let own = if change.tag == CUT {
                Vec::new()
            } else {
                change.part()?.rewrites
            };
            firsts.push(if own.is_empty() {
                0
            } else {
                total(&self.rewrites)
            });
            for mut block in own {
                block.first = total(&self.rewrites);
                self.rewrites.push(block);
            }
        }
        Ok(firsts)
    }
}

/// Some gates, with the number that a [`History`] gives each.
#[derive(Clone)]
struct Region {
    circuit: Circuit,
    numbers: Vec<u32>,
}

impl Region {
    /// `numbers` has the history's number for each of the graph's.
    fn of(graph: Replay, numbers: &[u32]) -> Result<Self, ProofError> {
        Ok(Self {
            circuit: graph
                .circuit()
                .ok_or(ProofError::Output(Difference::Cycle))?,
            numbers: graph
                .order()
                .into_iter()
                .map(|it| numbers[it as usize])
                .collect(),
        })
    }

    fn cut(old: Vec<Self>, cut: &Cut) -> Result<Vec<Self>, ProofError> {
        let empty = Self {
            circuit: Circuit::new(old[0].circuit.wires),
            numbers: Vec::new(),
        };
        let (mut labels, mut new) = (cut.labels(), vec![empty; cut.regions.len() + 1]);
        for (gate, number) in old
            .into_iter()
            .flat_map(|it| it.circuit.gates.into_iter().zip(it.numbers))
        {
            let region = &mut new[labels.next(&gate)?];
            region.circuit.gates.push(gate);
            region.numbers.push(number);
        }
        labels.finish()?;
        Ok(new)
    }
}

/// A history so far.
struct Walk {
    history: History,
    /// How many gates it has numbered.
    numbered: u32,
    /// The memory that it may still take.
    room: usize,
}

impl Walk {
    /// Adds the diffs of `part`, whose rewrites count from `first`, on a `region` whose gates have these
    /// `numbers`. Returns the graph, and the history's number for each of that graph's.
    fn place(
        &mut self,
        part: &Part,
        first: usize,
        region: &Circuit,
        mut numbers: Vec<u32>,
    ) -> Result<(Replay, Vec<u32>), ProofError> {
        let History { rewrites, diffs } = &mut self.history;
        let (mut replay, anchors) = (Replay::new(region, 0), part.anchors(region));
        let start_bytes = replay.memory_bytes();
        for block in &part.diffs {
            block.for_each(|_, diff| {
                let (number, place) = (diffs.len(), first + diff.rewrite as usize);
                let rewrite = rewrites.get(place).ok_or(MALFORMED)?;
                let (before, after) = (rewrite.before(), rewrite.after());
                let shape = Shape::of(before, after).ok_or(MALFORMED)?;
                let mismatch = |cause| ProofError::Diff { number, cause };
                replay
                    .find(&shape, anchors(diff.anchor))
                    .map_err(mismatch)?;
                let fits = |(at, gate): (usize, &Gate)| {
                    replay.has_op(at, &gate.op) && replay.arity(at) == gate.arity()
                };
                if !before.gates.iter().enumerate().all(fits) {
                    return Err(mismatch(Mismatch::Op));
                }
                let consumed: Box<[u32]> =
                    replay.numbers().map(|it| numbers[it as usize]).collect();
                self.room = self.room.saturating_sub(size_of_val(&*consumed));
                diffs.push((place as u32, consumed));
                replay.replace(&shape, |at, _| after.gates[at].op.clone());
                let next = self.numbered.checked_add(after.gates.len() as u32);
                let next = (next.filter(|_| replay.memory_bytes() <= self.room))
                    .ok_or(ProofError::TooLarge)?;
                numbers.extend(std::mem::replace(&mut self.numbered, next)..next);
                Ok(())
            })?;
        }
        self.room = self
            .room
            .saturating_sub(replay.memory_bytes() - start_bytes);
        Ok((replay, numbers))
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
