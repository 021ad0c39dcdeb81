//! Equal forms of the input, of which any may route best.
//!
//! The whole search removes most, but may join qubits that are far apart. So another keeps to the
//! input's pairs, and each is also taken as it stood early on.

use std::sync::Arc;
use std::time::Instant;

use rayon::prelude::*;
use regraft_check::{Chosen, Ledger, MemoryShelf, Proved, write_proof_with_input};
use regraft_circuit::{Circuit, Coupling, Effects, in_written_order};
use regraft_diff::{Selection, Tile};
use regraft_search::{Budget, Effort, Searcher};

use crate::Request;
use crate::pace::Pace;

/// The share of the allowance that the searches have together.
const SHARE: f64 = 0.5;
/// The shares of a search after which its circuit is taken.
const STOPS: [f64; 3] = [0.02, 0.2, 1.0];
/// A larger circuit is left to the workers.
const MAX_GATES: usize = 300_000;
/// The searches and their rivals take the memory of a placed circuit with so many times the input's gates.
const MEMORY_FACTOR: usize = 30;
/// A search with more steps is not taken, since its proof might not fit in a column.
const MAX_STEPS: usize = 20_000_000;

/// What one search is for.
#[derive(Clone, Copy, PartialEq)]
enum Aim {
    Fewest,
    OwnPairs,
    /// With each `rzz` as two.
    FewestCnots,
}

/// A circuit that is equal to the input, with its measurements in that order.
pub(crate) struct Rival {
    pub circuit: Circuit,
    /// The diffs and the selections that lead to it, unless it is the input.
    history: Option<(Arc<Ledger<MemoryShelf>>, Vec<Selection>)>,
}

impl Rival {
    pub fn proved(&self) -> anyhow::Result<Proved> {
        let (circuit, mut proof) = (self.circuit.clone(), Vec::new());
        if let Some((ledger, selections)) = &self.history {
            let mut chosen = Chosen::new(ledger);
            (selections.iter()).try_for_each(|it| chosen.apply(ledger, it).map(drop))?;
            write_proof_with_input(ledger, &chosen, &mut proof)?;
        }
        Ok(Proved { proof, circuit })
    }
}

/// The input comes first.
pub(crate) fn of(request: &Request, pace: &Pace) -> anyhow::Result<Vec<Rival>> {
    let (input, effects) = (&request.input.circuit, request.input.frame.effects());
    let mut aims = Vec::new();
    let most_gates = MAX_GATES.min(pace.allowance.gates / MEMORY_FACTOR);
    if !request.holds_gates && input.gates.len() <= most_gates && !pace.is_late() {
        let has_rzz = (request.memory.routing_kinds()).is_some_and(|it| it.has_rzz);
        aims.push(Aim::Fewest);
        aims.extend(request.grid.map(|_| Aim::OwnPairs));
        aims.extend(request.grid.filter(|_| has_rzz).map(|_| Aim::FewestCnots));
    }
    let count = aims.len();
    let searches = (aims.into_par_iter()).map(|it| search(request, it, pace, count));
    let mut rivals = vec![Rival {
        circuit: input.clone(),
        history: None,
    }];
    for found in anyhow::Result::<Vec<_>>::from_par_iter(searches)? {
        rivals.extend(found.into_iter().map(|rival| Rival {
            circuit: in_written_order(&rival.circuit, input, &effects),
            ..rival
        }));
    }
    (rivals.iter_mut()).for_each(|it| put_off_last_fences(&mut it.circuit, &effects));
    Ok(rivals)
}

/// One of `count` searches.
fn search(request: &Request, aim: Aim, pace: &Pace, count: usize) -> anyhow::Result<Vec<Rival>> {
    let (began, allowance) = (Instant::now(), pace.allowance);
    let turns = count.div_ceil(rayon::current_num_threads());
    let time = (allowance.time).map(|it| it.mul_f64(SHARE / turns as f64));
    let tries = allowance.tries as f64 * SHARE / count as f64;
    let expected = match time {
        Some(_) => tries.min(pace.tries() as f64 * SHARE / turns as f64),
        None => tries,
    };
    let root = Arc::new(request.input.circuit.clone());
    let mut ledger = Ledger::new(request.checker.clone(), root, None, MemoryShelf::default());
    let mut chosen = Chosen::new(&ledger);
    let mut searcher = Searcher::new(Arc::new(request.memory.fresh()), request.seed);
    let gates = chosen.snapshot(&ledger)?;
    let coupling = (aim == Aim::OwnPairs).then(|| Coupling::of_circuit(&gates.circuit).into());
    let mut tile = searcher.open(Tile::from(gates), coupling, Effort::default());
    tile.set_whole(true);
    let (mut selections, mut circuits) = (Vec::new(), Vec::new());
    let (mut done, mut steps) = (0.0, 0);
    for stop in STOPS {
        tile.allow_stay((expected * (1.0 - done)) as u64);
        let budget = Budget {
            until: time.map(|time| (began + time.mul_f64(stop)).into()),
            tries: Some((tries * (stop - std::mem::replace(&mut done, stop))) as u64),
            credits: u32::MAX,
            stop: allowance.stop,
        };
        if aim == Aim::FewestCnots && stop == STOPS[0] {
            tile.keep_to_cnots(&mut searcher, budget);
        }
        pace.spend(tile.improve(&mut searcher, budget));
        let harvest = tile.harvest(&mut searcher, u32::MAX);
        steps += (harvest.diffs.iter().map(|it| it.rewrite.steps().len())).sum::<usize>();
        if harvest.diffs.is_empty() || steps > MAX_STEPS {
            continue;
        }
        (harvest.diffs.iter()).try_for_each(|it| ledger.add_placed(it).map(drop))?;
        let added = harvest.diffs.iter().map(|it| it.id).collect();
        let selection = Selection::adding(chosen.head(), added, chosen.cost() - harvest.gain);
        chosen.apply(&ledger, &selection)?;
        selections.push(selection);
        circuits.push(chosen.circuit(&ledger));
    }
    let ledger = Arc::new(ledger);
    let rival = |(at, circuit): (usize, Circuit)| Rival {
        circuit,
        history: Some((ledger.clone(), selections[..=at].to_vec())),
    };
    Ok(circuits.into_iter().enumerate().map(rival).collect())
}

/// Moves the fences that no gate waits for to the end, as far as the order of measurements allows. No
/// swap then follows a qubit's last measurement.
pub(crate) fn put_off_last_fences(circuit: &mut Circuit, effects: &Effects) {
    let (mut is_awaited, mut holds_measurements) = (vec![false; circuit.wires as usize], false);
    let (mut staying, last): (Vec<_>, Vec<_>) = circuit.gates.drain(..).rev().partition(|gate| {
        let measures = effects.at(&gate.op).is_some_and(|it| it.measures);
        let stays = gate.op.kind.is_gate()
            || measures && holds_measurements
            || gate.wires().iter().any(|&wire| is_awaited[wire as usize]);
        holds_measurements |= measures && stays;
        (gate.wires().iter()).for_each(|&wire| is_awaited[wire as usize] |= stays);
        stays
    });
    staying.reverse();
    staying.extend(last.into_iter().rev());
    circuit.gates = staying;
}
