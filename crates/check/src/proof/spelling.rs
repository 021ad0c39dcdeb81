//! The end of a proof that was found in gates which the library only defines: steps on the whole
//! circuit, which spell it in the declared ones.

use std::io;

use regraft_circuit::codec::{DecodeError, Reader, put_varint};
use regraft_circuit::{Angle, AngleSum, Circuit, Cost, Directions};
use regraft_rules::{Library, Phase, RuleIx, Step};

use super::ProofError;
use super::format::{ProofFile, SPELLING, pack, total};
use super::rewrites::Rewrites;
use crate::checker::Checker;
use crate::error::{Difference, Invalid};
use crate::replay::Replay;

const BLOCK_STEPS: usize = 1 << 20;

/// A circuit in declared gates, and the way there.
pub(super) struct Spelt {
    pub circuit: Circuit,
    pub blocks: Vec<u8>,
    pub steps: u64,
    /// All the rules that spell, since `verify` counts the input's gates by spelling it too.
    pub used: Vec<usize>,
}

/// Each step is checked as it is taken, since no ledger has seen it.
pub(super) fn spell(
    checker: &Checker,
    circuit: &Circuit,
    directions: &Directions,
) -> io::Result<Spelt> {
    let library = checker.library();
    let ordered = Replay::new(circuit, 0).circuit();
    let ordered = ordered.expect("a list of gates has no cycle");
    let (mut columns, mut steps, mut last_old) = (Vec::new(), 0, 0);
    let (mut graph, mut checked) = (Replay::new(&ordered, 0), Ok(()));
    let circuit = library.spell(&ordered, directions, |Step { rule, anchor }, numbered| {
        if checked.is_ok() {
            checked = checker.step(&mut graph, steps, Step { rule, anchor }, &mut |_| {});
        }
        if steps % BLOCK_STEPS == 0 {
            columns.push([const { Vec::new() }; 2]);
        }
        let [rules, anchors] = columns.last_mut().expect("a block has begun");
        put_varint(rules, rule.0.into());
        // Most anchors are recent: either among the gates made, or among the circuit's own.
        let code = match (anchor as usize) < ordered.gates.len() {
            true => {
                let distance = i64::from(anchor) - std::mem::replace(&mut last_old, anchor.into());
                2 * ((distance << 1) ^ (distance >> 63)) as u64 + 1
            }
            false => 2 * u64::from(numbered - 1 - anchor),
        };
        put_varint(anchors, code);
        steps += 1;
    });
    let checked = checked.and_then(|()| graph.compare(&circuit).map_err(Invalid::Result));
    checked.map_err(|cause| io::Error::other(ProofError::Spelling(cause)))?;
    let mut blocks = Vec::new();
    for (block, first) in columns.iter().zip((0..steps).step_by(BLOCK_STEPS)) {
        blocks.extend(pack(SPELLING, BLOCK_STEPS.min(steps - first), block)?);
    }
    Ok(Spelt {
        circuit,
        blocks,
        steps: steps as u64,
        used: (library.spelling_rules())
            .chain(library.reversals().filter(|_| !directions.is_empty()))
            .map(|it| it.0 as usize)
            .collect(),
    })
}

/// What `circuit` costs in the gates that a result would be written in.
pub(super) fn spelt_cost(library: &Library, circuit: &Circuit) -> Cost {
    library.gate_set().cost_of(&library.spelt(circuit))
}

/// Applies the spelling's steps to the graph that the diffs have left, and returns their phase.
pub(super) fn replay(
    checker: &Checker,
    (file, rewrites): (&ProofFile, &Rewrites),
    graph: &mut Replay,
) -> Result<Angle, ProofError> {
    if total(&file.spelling) == 0 {
        return Ok(Angle::ZERO);
    }
    let ordered = graph
        .circuit()
        .ok_or(ProofError::Output(Difference::Cycle))?;
    *graph = Replay::new(&ordered, 0);
    let (mut phase, mut last_old) = (AngleSum::default(), 0_i64);
    for block in &file.spelling {
        let columns = block.unpack()?;
        let [mut rules, mut anchors] = columns.each_ref().map(|column| Reader::new(column));
        for number in block.first..block.first + block.count {
            rewrites.allow_graph(graph)?;
            let rule = file.renumber(checker.library(), RuleIx(rules.u32()?))?;
            let code = anchors.varint()?;
            let anchor = match code % 2 {
                1 => {
                    last_old =
                        last_old.saturating_add((code >> 2) as i64 ^ -((code >> 1 & 1) as i64));
                    last_old
                }
                _ => graph.numbered() as i64 - 1 - (code >> 1) as i64,
            };
            let anchor = u32::try_from(anchor)
                .map_err(|_| DecodeError::Invalid("an anchor out of range"))?;
            let applied = checker.step(graph, number, Step { rule, anchor }, &mut |step| {
                if step.rule.phase != Phase::default() {
                    phase.add(&step.eval(&step.rule.phase));
                }
            });
            applied.map_err(ProofError::Spelling)?;
        }
        rules.finish().and(anchors.finish())?;
    }
    Ok(phase.total())
}
