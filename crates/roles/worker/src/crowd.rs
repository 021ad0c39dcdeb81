//! A simulated crowd on one circuit, in virtual time: the real stewards, successions, worker cycles
//! and search, with a store of a given speed and replicas that die, starve or are busy.
//!
//! One real replica stands for what the group has saved. `REGRAFT_SEEDS` sets the number of seeds.

mod first_pass;
mod group;
mod worker;

use std::sync::Arc;

use regraft_generate::{Family, Recipe, Shape};
use regraft_job::protocol::{GainCounts, LeaseTerms};
use regraft_rules::Library;
use regraft_search::Memory;

use self::group::{Group, Health};
use self::worker::Worker;

const TICK_MS: u64 = 10;
const JOB_MS: u64 = 10_000;
const WORKERS: u64 = 12;
const GATES: usize = 24_000;

struct Scenario {
    gates: usize,
    /// The steps that the store checks in a millisecond.
    store_speed: u64,
    /// From when which replica is how.
    faults: Vec<(u64, usize, Health)>,
    /// When the worker that has the first tile dies.
    first_dies_ms: u64,
}

#[derive(Debug)]
struct Outcome {
    gain: GainCounts,
    takeovers: u32,
    /// The seat in office at the end.
    seat: u8,
    /// When the last selection was saved.
    selected_ms: u64,
    /// The longest that a worker did not search.
    longest_idle_ms: u64,
    /// When each lease of a first pass began, and the size of its tile.
    first_passes: Vec<(u64, usize)>,
}

impl Outcome {
    fn wasted_percent(&self) -> f64 {
        100.0 * (self.gain.redone + self.gain.undone) as f64 / self.gain.saved as f64
    }
}

fn simulate(seed: u64, scenario: &Scenario) -> Outcome {
    let recipe = Recipe {
        family: Family::Mixed,
        shape: Shape::NonRepeating,
        gates: scenario.gates,
        qubits: None,
        seed,
    };
    let memory = Arc::new(Memory::new(Library::builtin()));
    let mut group = Group::new(&recipe.build().unwrap(), scenario.store_speed);
    let new_worker = |id| Worker::new(id, memory.clone(), seed);
    let mut workers: Vec<Worker> = (0..WORKERS).map(new_worker).collect();
    for now_ms in (0..JOB_MS).step_by(TICK_MS as usize) {
        for &(_, seat, health) in scenario.faults.iter().filter(|it| it.0 <= now_ms) {
            group.seats[seat].health = health;
        }
        (workers.iter_mut())
            .skip(usize::from(now_ms >= scenario.first_dies_ms))
            .for_each(|it| it.tick(&mut group, now_ms));
        group.tick(now_ms);
    }
    let tiles = workers.iter().flat_map(|it| &it.tiles);
    let fresh =
        |&(at_ms, terms, gates): &(_, LeaseTerms, _)| terms.is_fresh.then_some((at_ms, gates));
    Outcome {
        first_passes: tiles.filter_map(fresh).collect(),
        gain: group.gain(),
        takeovers: group.term.number,
        seat: group.term.seat,
        selected_ms: group.selected_ms,
        longest_idle_ms: workers
            .iter()
            .map(|it| it.longest_idle_ms)
            .max()
            .unwrap_or(0),
    }
}

/// Runs each seed's scenario, in which the first fault comes at `harm_ms`: by turns during the first
/// pass, in its handover and in the crowd's first leases.
fn for_each_seed(scenario: impl Fn(u64) -> Scenario, holds: impl Fn(&Outcome, u64) -> bool) {
    let seeds = std::env::var("REGRAFT_SEEDS").map_or(3, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let harm_ms = 100 + seed * 1_130 % 3_500;
        let outcome = simulate(seed, &scenario(harm_ms));
        println!(
            "seed {seed}: {:.1}% wasted, {outcome:?}",
            outcome.wasted_percent()
        );
        assert!(holds(&outcome, harm_ms), "seed {seed}: {outcome:?}");
    }
}

fn with_faults(faults: &[(u64, usize, Health)]) -> Scenario {
    Scenario {
        gates: GATES,
        store_speed: 2_000,
        faults: faults.into(),
        first_dies_ms: u64::MAX,
    }
}

#[test]
fn a_slow_store_or_a_busy_steward_leads_to_no_takeover_and_no_work_done_twice() {
    let holds = |it: &Outcome, _| it.takeovers == 0 && it.wasted_percent() <= 2.0;
    let slow_store = |_| Scenario {
        store_speed: 100,
        ..with_faults(&[])
    };
    for_each_seed(slow_store, holds);
    for_each_seed(|at_ms| with_faults(&[(at_ms, 0, Health::Busy)]), holds);
}

#[test]
fn a_dead_steward_has_one_successor_that_repeats_nothing_and_stays() {
    for_each_seed(
        |at_ms| with_faults(&[(at_ms, 0, Health::Dead), (at_ms + 3_000, 0, Health::Well)]),
        |it, harm_ms| {
            (it.takeovers, it.seat) == (1, 1)
                && it.wasted_percent() <= 5.0
                && it.selected_ms > harm_ms
                && it.longest_idle_ms < 5_000
        },
    );
}

#[test]
fn a_starved_steward_is_replaced_and_not_by_another_that_is() {
    for_each_seed(
        |at_ms| with_faults(&[(at_ms, 0, Health::Starved), (at_ms, 1, Health::Starved)]),
        |it, _| it.takeovers == 1 && it.seat >= 2 && it.wasted_percent() <= 5.0,
    );
}

#[test]
fn workers_search_on_while_no_steward_can_serve() {
    for_each_seed(
        |at_ms| with_faults(&[0, 1, 2].map(|seat| (at_ms, seat, Health::Dead))),
        |it, _| it.takeovers == 0 && it.longest_idle_ms < 5_000,
    );
}

/// A sound group with so many `gates` for each worker.
fn with_gates_a_worker(gates: usize) -> Scenario {
    Scenario {
        gates: gates * WORKERS as usize,
        ..with_faults(&[])
    }
}

#[test]
fn nothing_is_redone_or_undone_at_the_density_of_1000_workers_on_2_million_gates() {
    for_each_seed(
        |_| with_gates_a_worker(2_000),
        |it, _| it.wasted_percent() == 0.0,
    );
}

#[test]
#[should_panic(expected = "gain is redone")]
fn known_issue_workers_with_under_1000_gates_each_redo_gain() {
    let outcome = simulate(0, &with_gates_a_worker(750));
    assert!(outcome.wasted_percent() <= 2.0, "gain is redone");
}
