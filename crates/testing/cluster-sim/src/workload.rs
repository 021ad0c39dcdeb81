//! The circuits of a run, and the client's own check of what becomes of them.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_circuit::{Circuit, Cost, NO_WIRE};
use regraft_diff::{Placed, Rank, Snapshot, Tile};
use regraft_generate::{Family, Recipe, Shape};
use regraft_job::Follower;
use regraft_job::builtin::{checker, memory};
use regraft_node::{Client, Error, GroupSpec};
use regraft_qasm::{Frame, read_qasm, write_qasm};
use regraft_runtime::random::{random, random_range};
use regraft_search::{Budget, Effort, Searcher};
use regraft_store::{Batch, GroupId, Input};

/// A client's own search has so many harvests, of so many tries and diffs at most.
const HARVESTS: usize = 12;
const HARVEST_TRIES: u64 = 4_000;
const HARVEST_DIFFS: u32 = 4;

/// One two-qubit gate in so many of an easy circuit stands three times.
const TRIPLING_GAP: usize = 8;

/// It has few enough qubits for a result to be compared with it on a state.
fn random_circuit() -> Result<Circuit> {
    let recipe = Recipe {
        family: Family::Mixed,
        shape: Shape::NonRepeating,
        gates: random_range(100..=600),
        qubits: Some(random_range(5..=8)),
        seed: random(),
    };
    Ok(recipe.build()?)
}

/// Diffs that a client could save in a group of `circuit`, parents first.
pub fn diffs_for(circuit: Circuit) -> Vec<Placed> {
    Subject::new(circuit).search()
}

/// One input, and the best that has been checked of it.
pub(crate) struct Subject {
    pub circuit: Arc<Circuit>,
    follower: Follower,
}

impl Subject {
    fn new(circuit: Circuit) -> Self {
        let circuit = Arc::new(circuit);
        let follower = Follower::new(checker().clone(), circuit.clone(), None);
        Self { circuit, follower }
    }

    pub fn random() -> Result<Self> {
        random_circuit().map(Self::new)
    }

    /// One with CX gates that cancel in each of its parts. In a whole job a simulated core makes only as many
    /// tries as a real one does in 20 ms, which need not improve just any circuit.
    pub fn easy() -> Result<Self> {
        let (mut circuit, mut two_qubit) = (random_circuit()?, 0..);
        for gate in std::mem::take(&mut circuit.gates) {
            let is_tripled = gate.wires[1] != NO_WIRE
                && two_qubit.next().is_some_and(|it| it % TRIPLING_GAP == 0);
            (circuit.gates).extend(std::iter::repeat_n(gate, if is_tripled { 3 } else { 1 }));
        }
        Ok(Self::new(circuit))
    }

    pub fn cost(&self) -> Cost {
        checker().library().gate_set().cost_of(&self.circuit)
    }

    /// Its file.
    pub fn text(&self) -> Result<Vec<u8>> {
        let mut text = Vec::new();
        write_qasm(
            &Frame::plain(self.circuit.wires),
            &self.circuit,
            checker().library().gate_set(),
            &mut text,
        )?;
        Ok(text)
    }

    /// Checks that the file with this `text` is a result of it, and returns the cost.
    pub fn check_text(&self, text: &[u8]) -> Result<Cost> {
        self.check(&read_qasm(text, checker().library().gate_set())?.circuit)
    }

    fn check(&self, result: &Circuit) -> Result<Cost> {
        let gate_set = checker().library().gate_set();
        let cost = gate_set.cost_of(result);
        ensure!(
            equal_up_to_phase(gate_set, &self.circuit, result),
            "promise 4: it is not equal to the input"
        );
        ensure!(cost <= self.cost(), "promise 4: it costs {cost:?}");
        Ok(cost)
    }

    /// A new group's ID, and what to save in it.
    pub fn pack(&self) -> (GroupId, Vec<Batch>) {
        let input = Input {
            library: checker().library(),
            circuit: &self.circuit,
            frame: &[],
            coupling: None,
        };
        input.pack(random())
    }

    /// Diffs of the client's own, parents first. They overlap those that workers will find.
    pub fn search(&self) -> Vec<Placed> {
        let root_id = self.follower.ledger().root_id();
        let gates = Snapshot::of_root(Circuit::clone(&self.circuit), root_id);
        let mut searcher = Searcher::new(memory(), random());
        let mut search = searcher.open(Tile::from(gates), None, Effort::default());
        let budget = Budget {
            until: None,
            tries: Some(HARVEST_TRIES),
            credits: HARVEST_DIFFS,
            stop: &AtomicBool::new(false),
        };
        let harvests = (0..HARVESTS).map(|_| search.run(&mut searcher, budget));
        harvests.flat_map(|harvest| harvest.diffs).collect()
    }

    /// Fetches and checks all that leads to `best`, and returns its gain. The inner error may pass.
    pub async fn follow(
        &mut self,
        client: &Client,
        group: &GroupSpec,
        best: Option<Rank>,
    ) -> Result<Result<Cost, Error>> {
        let mut next = self.follower.aim(best);
        while let Some(follow) = next {
            next = match client.follow(group, follow).await {
                Ok(page) => self.follower.take(page).context("promise 4")?,
                Err(error) => return Ok(Err(error)),
            };
        }
        let result = self.follower.chosen().circuit(self.follower.ledger());
        let (cost, said) = (self.check(&result)?, self.follower.best());
        ensure!(
            said.is_none_or(|rank| rank.cost == cost),
            "promise 4: {said:?} costs {cost:?}"
        );
        Ok(Ok(self.cost() - cost))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use regraft_job::pace::TRIES_PER_MS;
    use regraft_simulator::World;

    use super::*;
    use crate::faults::CALM_TRIES_PER_MS;

    /// The tries after which a worker that plans for 15 s publishes a gain.
    fn tries_to_gain(subject: &Subject) -> Option<u64> {
        let root_id = subject.follower.ledger().root_id();
        let gates = Snapshot::of_root(Circuit::clone(&subject.circuit), root_id);
        let mut searcher = Searcher::new(memory(), random());
        let mut search = searcher.open(Tile::from(gates), None, Effort::default());
        search.allow_stay(15_000 * TRIES_PER_MS);
        let budget = Budget {
            until: None,
            tries: Some(100),
            credits: 64,
            stop: &AtomicBool::new(false),
        };
        let mut tries = 0;
        (0..1_000).find_map(|_| {
            let harvest = search.run(&mut searcher, budget);
            tries += harvest.tries;
            (harvest.gain.two_qubit > 0).then_some(tries)
        })
    }

    #[test]
    fn the_slowest_core_improves_an_easy_circuit_within_a_third_of_the_last_job() {
        let _seeded = World::new(0, Duration::ZERO).unwrap();
        for _ in 0..200 {
            let tries = tries_to_gain(&Subject::easy().unwrap());
            assert!(
                tries.is_some_and(|it| it < 5_000 * CALM_TRIES_PER_MS),
                "{tries:?}"
            );
        }
    }
}
