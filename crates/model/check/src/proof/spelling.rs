//! The end of a proof that was found in gates which the library only defines: steps on the whole
//! circuit, which spell it in the declared ones.

use std::collections::BTreeSet;
use std::io;

use regraft_circuit::codec::{DecodeError, Reader, put_varint};
use regraft_circuit::{Angle, AngleSum, Circuit, Cost, Directions, Gates};
use regraft_rules::{Library, Phase, RuleIx, Step};

use super::ProofError;
use super::format::{Block, SPELLING, pack, total};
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

/// Steps on a whole circuit, on their way into blocks.
#[derive(Default)]
struct Steps {
    columns: Vec<[Vec<u8>; 2]>,
    count: usize,
    /// How many gates the circuit has, and the latest of them that was an anchor.
    old: usize,
    last_old: i64,
}

impl Steps {
    fn after(old: usize) -> Self {
        Self {
            old,
            ..Self::default()
        }
    }

    /// Adds a step, before which so many gates are `numbered`.
    fn push(&mut self, Step { rule, anchor }: Step, numbered: u32) {
        if self.count.is_multiple_of(BLOCK_STEPS) {
            self.columns.push(Default::default());
        }
        let [rules, anchors] = self.columns.last_mut().expect("a block has begun");
        put_varint(rules, rule.0.into());
        // Most anchors are recent: either among the gates made, or among the circuit's own.
        let code = match (anchor as usize) < self.old {
            true => {
                let last = std::mem::replace(&mut self.last_old, anchor.into());
                let distance = i64::from(anchor) - last;
                2 * ((distance << 1) ^ (distance >> 63)) as u64 + 1
            }
            false => 2 * u64::from(numbered - 1 - anchor),
        };
        put_varint(anchors, code);
        self.count += 1;
    }

    fn blocks(&self) -> io::Result<Vec<u8>> {
        let mut blocks = Vec::new();
        for (block, first) in self.columns.iter().zip((0..).step_by(BLOCK_STEPS)) {
            blocks.extend(pack(SPELLING, BLOCK_STEPS.min(self.count - first), block)?);
        }
        Ok(blocks)
    }
}

/// The blocks for some `steps`, which number the gates of `circuit` in the order of its list.
pub(super) fn blocks_of(
    library: &Library,
    circuit: &Circuit,
    steps: &[Step],
) -> io::Result<Vec<u8>> {
    let (mut numbered, mut packed) = (
        circuit.gates.len() as u32,
        Steps::after(circuit.gates.len()),
    );
    let places = Replay::new(circuit, 0).places();
    for &Step { rule, anchor } in steps {
        let anchor = places.get(anchor as usize).copied().unwrap_or(anchor);
        packed.push(Step { rule, anchor }, numbered);
        numbered += library.rules()[rule.0 as usize].right.len() as u32;
    }
    packed.blocks()
}

/// A circuit under steps, each of which is checked as it is taken, since no ledger has seen it.
struct Stepper<'a> {
    checker: &'a Checker,
    graph: Replay,
    steps: Steps,
    checked: Result<(), Invalid>,
}

impl Stepper<'_> {
    fn take(&mut self, step: Step) {
        if self.checked.is_ok() {
            let number = self.steps.count;
            self.steps.push(step, self.graph.numbered() as u32);
            self.checked = (self.checker).step(&mut self.graph, number, step, &mut |_| Ok(()));
        }
    }

    /// Puts commuting gates in a shallower order, if one is found. Also returns the rules that it has used.
    fn reorder(&mut self) -> Option<(Circuit, BTreeSet<RuleIx>)> {
        self.checked.as_ref().ok()?;
        let (sorted, steps) = self.checker.library().shallower(&self.graph.circuit()?)?;
        let numbers = self.graph.order();
        let gone = (self.graph.numbered() - numbers.len()) as u32;
        for &Step { rule, anchor } in &steps {
            let anchor = (numbers.get(anchor as usize)).map_or(anchor + gone, |&it| it);
            self.take(Step { rule, anchor });
        }
        Some((sorted, steps.iter().map(|it| it.rule).collect()))
    }
}

/// Spells `circuit` for some `directions`, unless it needs no spelling, and then `reorders` it if it may.
pub(super) fn spell(
    checker: &Checker,
    circuit: &Circuit,
    directions: Option<&Directions>,
    reorders: bool,
) -> io::Result<Spelt> {
    let library = checker.library();
    let ordered = Replay::new(circuit, 0).circuit();
    let mut circuit = ordered.expect("a list of gates has no cycle");
    let mut stepper = Stepper {
        checker,
        graph: Replay::new(&circuit, 0),
        steps: Steps::after(circuit.gates.len()),
        checked: Ok(()),
    };
    let mut used = Vec::new();
    if let Some(directions) = directions {
        circuit = library.spell(&circuit, directions, |step, _| stepper.take(step));
        used.extend(library.spelling_rules());
        used.extend(library.reversals().filter(|_| !directions.is_empty()));
    }
    if reorders && let Some((sorted, rules)) = stepper.reorder() {
        circuit = sorted;
        used.extend(rules);
    }
    let compared = |()| stepper.graph.compare(&circuit).map_err(Invalid::Result);
    let checked = stepper.checked.and_then(compared);
    checked.map_err(|cause| io::Error::other(ProofError::Spelling(cause)))?;
    Ok(Spelt {
        circuit,
        blocks: stepper.steps.blocks()?,
        steps: stepper.steps.count as u64,
        used: used.into_iter().map(|it| it.0 as usize).collect(),
    })
}

/// What `circuit` costs in the gates that a result would be written in.
pub(super) fn spelt_cost(library: &Library, circuit: &impl Gates) -> Cost {
    match library.is_lowered_for_search() {
        true => library.cost_once_spelt(circuit, &Directions::default()),
        false => library.gate_set().cost_of(circuit),
    }
}

/// Applies the steps in `blocks` to the graph that the diffs have left, and returns their phase.
pub(super) fn replay(
    blocks: &[Block<2>],
    Rewrites {
        checker,
        file,
        allowance,
        ..
    }: &Rewrites,
    graph: &mut Replay,
    mut watch: impl FnMut(Step),
) -> Result<Angle, ProofError> {
    if total(blocks) == 0 {
        return Ok(Angle::ZERO);
    }
    let ordered = graph
        .circuit()
        .ok_or(ProofError::Output(Difference::Cycle))?;
    *graph = Replay::new(&ordered, 0);
    let (mut phase, mut last_old) = (AngleSum::default(), 0_i64);
    let (mut paid_bytes, mut meter) = (graph.memory_bytes(), allowance.meter(false));
    for block in blocks {
        let columns = block.unpack()?;
        let [mut rules, mut anchors] = columns.each_ref().map(|column| Reader::new(column));
        for number in block.first..block.first + block.count {
            allowance.spend_on(graph, &mut paid_bytes)?;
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
                    allowance.add(&mut phase, &step.eval(&step.rule.phase))?;
                }
                meter.spend(step.work())
            });
            applied.map_err(ProofError::Spelling)?;
            watch(Step { rule, anchor });
        }
        rules.finish().and(anchors.finish())?;
    }
    meter.settle()?;
    Ok(allowance.total(&phase)?)
}
