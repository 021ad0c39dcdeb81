//! What a seed decides before its run begins.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::Fault;

/// A cluster, its work and its climate. Each seed leaves out about half of the kinds of fault, since a run
/// with all of them is mostly down, and so never gets to the states that one kind needs.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// What decides all else.
    pub seed: u64,
    /// How many nodes store.
    pub storing_nodes: usize,
    /// How many more only search.
    pub searching_nodes: usize,
    /// How many more are rented at a time.
    pub rented_workers: usize,
    /// Whether they stand in three zones.
    pub has_zones: bool,
    /// How long one is silent before its seats move.
    pub repair_after: Duration,
    /// How many jobs are submitted while faults strike. One more follows when they have ended.
    pub jobs: usize,
    /// For how long faults strike.
    pub stormy: Duration,
    /// The kinds that do.
    pub faults: Vec<Fault>,
    /// The mean time between two.
    pub fault_gap: Duration,
    /// A fault lasts for any time up to this.
    pub longest_fault: Duration,
    /// A packet takes any time up to this,
    pub longest_latency: Duration,
    /// and a sync up to this.
    pub longest_sync: Duration,
}

impl Scenario {
    /// That of `seed`.
    pub fn of(seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!seed);
        let mut one_of = |ms: [u64; 3]| Duration::from_millis(ms[random.random_range(0..3)]);
        let (fault_gap, longest_fault) =
            (one_of([300, 1_000, 3_000]), one_of([500, 4_000, 20_000]));
        let (longest_latency, longest_sync) = (one_of([2, 20, 100]), one_of([1, 10, 80]));
        let repair_after = one_of([4_000, 8_000, 30_000]);
        let surely = Fault::ALL.choose(&mut random).copied();
        let is_chosen = |&fault: &Fault| random.random() || Some(fault) == surely;
        let mut faults = Vec::from_iter(Fault::ALL.into_iter().filter(is_chosen));
        // A zone is all the disks that the promises allow, and all the voters that a restart can do without.
        let loses_zone = random.random_ratio(1, 10);
        if loses_zone {
            faults.retain(|it| it.keeps_processes());
            faults.push(Fault::ZoneLoss);
        }
        let has_outage = !loses_zone && random.random_ratio(1, 6);
        if has_outage {
            faults.retain(|_| random.random());
            faults.extend([Fault::Outage; 2]);
        }
        let mut scenario = Self {
            seed,
            rented_workers: 0,
            storing_nodes: match faults.contains(&Fault::Destroy) && random.random() {
                _ if loses_zone || has_outage => 9,
                true => random.random_range(8..=9),
                false => random.random_range(5..=7),
            },
            faults,
            has_zones: loses_zone || random.random(),
            repair_after: if has_outage {
                Duration::from_secs(4)
            } else {
                repair_after
            },
            searching_nodes: random.random_range(0..=1),
            jobs: random.random_range(1..=3),
            stormy: Duration::from_secs(random.random_range(10..=30)),
            fault_gap: fault_gap.max(longest_fault / 8),
            longest_fault,
            longest_latency,
            longest_sync,
        };
        if random.random_ratio(1, 4) {
            scenario.rented_workers = random.random_range(1..=3);
            scenario.faults.extend(Fault::OF_RENTING);
        }
        if !loses_zone && random.random_ratio(1, 4) {
            scenario.faults.push(Fault::Seesaw);
        }
        scenario
    }
}
