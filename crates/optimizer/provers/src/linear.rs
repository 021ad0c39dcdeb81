//! The sparse prover for CNOTs, X and Rz: linear maps and phase polynomials.
//!
//! It goes once through the new circuit. At any time the graph is the new gates so far, then a linear
//! [residual], then the old gates that are left. An old CNOT or X that the plan does without is
//! absorbed into the residual, a new CNOT is peeled off it, and a gate that both circuits hold passes
//! through. Each takes steps only for the entries of the residual on its own wires, so a proof is
//! short if the two circuits seldom differ much.
//!
//! Old gates are [fetched](fetch) in the order of the plan, past those that they commute with. A
//! two-wire phase gadget counts as one gate there. A plan that reorders rotations in any other way
//! needs the [Clifford prover](super::clifford).

mod fetch;
mod idle_pair;
mod net;
mod plan;
mod residual;
#[cfg(test)]
mod tests;

use regraft_circuit::Circuit;
use regraft_diff::Step;
use regraft_rules::{Library, RuleIx};
use regraft_tile::recorder::Name;
use rustc_hash::FxHashSet;

use self::idle_pair::{IdlePairRules, Paths};
use self::net::{Fate, Net};
pub use self::plan::{PlaceLinear, Plan};
use super::Unproved;
use crate::lanes::LaneRules;
use crate::rules::FlipRules;
use crate::rules::ProverRules;
use crate::rules::{GadgetRules, ShuttleRules};

/// One line of the new circuit. Old gates are named by their places.
///
/// An old CNOT or X that no line keeps is gone. The prover puts any X that this calls for at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Line {
    /// An old gate of any kind.
    Keep(usize),
    /// A new CNOT, by its control and its target.
    Add([u32; 2]),
    /// An earlier rotation on the same wire, whose angle is added to the next gate that is kept.
    Merge(usize),
    /// The phase gadget that this CNOT opens has its rotation on the other wire, and its CNOTs reversed.
    Reverse(usize),
    /// A waypoint: by here, the new gates stand for this old one too. It can only shorten the proof.
    Drop(usize),
}

pub struct LinearRules {
    kinds: GadgetRules,
    shuttle: ShuttleRules,
    flips: FlipRules,
    lanes: LaneRules,
    idle: IdlePairRules,
    /// Two X gates, and two CNOTs.
    cancel: [RuleIx; 2],
}

impl LinearRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        Some(Self {
            kinds,
            shuttle: ShuttleRules::find(library, kinds)?,
            flips: FlipRules::find(library, kinds)?,
            lanes: LaneRules::find(library, kinds).filter(|lanes| lanes.is_complete())?,
            idle: IdlePairRules::find(library, kinds)?,
            cancel: library.needs(["cancel_x", "cancel_cx"])?,
        })
    }
}

struct Prover<'a> {
    rules: &'a ProverRules,
    own: &'a LinearRules,
    net: Net,
    /// Kept CNOTs that stood in the way and have been absorbed. Each is peeled off again in its turn.
    deferred: FxHashSet<Name>,
    paths: Paths,
}

/// The steps that turn `old` into the circuit of `lines`.
pub fn prove(rules: &ProverRules, old: &Circuit, lines: &[Line]) -> Result<Vec<Step>, Unproved> {
    let mut prover = Prover {
        rules,
        own: rules.linear.as_ref().ok_or(Unproved::LacksRules)?,
        net: Net::new(old),
        deferred: FxHashSet::default(),
        paths: Paths::default(),
    };
    prover.prepare(lines)?;
    for &line in lines {
        match line {
            Line::Keep(gate) => prover.keep(gate)?,
            Line::Add(wires) => prover.add(wires)?,
            Line::Drop(gate) => prover.drop_gate(gate)?,
            Line::Merge(_) | Line::Reverse(_) => {}
        }
    }
    for gate in 0..old.gates.len() {
        prover.drop_gate(gate)?;
    }
    match prover.is_settled() {
        true => prover.net.recorder.finish(),
        false => Err(Unproved::Differs),
    }
}

impl Prover<'_> {
    /// Tells each old gate its fate, and reverses gadgets.
    fn prepare(&mut self, lines: &[Line]) -> Result<(), Unproved> {
        let mut next_kept = None;
        for &line in lines.iter().rev() {
            match line {
                Line::Keep(gate) => self.net[gate].fate = Fate::Kept(*next_kept.insert(gate)),
                Line::Merge(gate) => {
                    self.net[gate].fate = Fate::Kept(next_kept.ok_or(Unproved::Differs)?);
                }
                Line::Reverse(open) => self.reverse_gadget(open)?,
                Line::Add(_) | Line::Drop(_) => {}
            }
        }
        Ok(())
    }
}
