use regraft_diff::root_id;
use regraft_generate::{Family, Recipe, Shape};
use regraft_rules::Library;

use super::super::sizing::Wants;
use super::*;

/// A steward whose store takes in nothing, so that no tile ever comes back.
struct Resources {
    leases: Leases,
    extractor: Extractor,
    expected: usize,
    is_flooded: bool,
    /// That of whoever asks.
    core_share: Option<f32>,
    left_ms: u64,
    now_ms: u64,
    held: BTreeMap<u64, LeaseName>,
    granted: u64,
    leased_gates: usize,
}

impl Resources {
    fn new(gates: usize, expected: usize, is_flooded: bool) -> Self {
        let recipe = Recipe {
            family: Family::Mixed,
            shape: Shape::Balanced,
            gates,
            qubits: None,
            seed: 1,
        };
        let (library, circuit) = (Library::builtin(), recipe.build().unwrap());
        let id = root_id(&circuit, library.id());
        Self {
            leases: Leases::default(),
            extractor: Extractor::of_root(library, &circuit, id, 1),
            expected,
            is_flooded,
            core_share: None,
            left_ms: 0,
            now_ms: 0,
            held: BTreeMap::new(),
            granted: 0,
            leased_gates: 0,
        }
    }

    /// Whether the worker gets a new tile.
    fn ask(&mut self, worker: u64) -> bool {
        let (cost, now_ms) = (self.extractor.cost(), self.now_ms);
        let ask = LeaseAsk {
            worker,
            held: self.held.get(&worker).map(|&name| (name, cost)),
            core_share: self.core_share,
            ..LeaseAsk::default()
        };
        self.leases.note_share(&ask, &mut self.extractor);
        let demand = self
            .leases
            .demand(worker, self.expected, self.is_flooded, now_ms);
        let wants = Wants {
            first_pass: self.extractor.is_on_first_lap(),
            ..Wants::default()
        };
        let gates = self.extractor.gate_count();
        let terms = Sizing::new(gates, demand.workers, 0.0, self.left_ms, wants);
        match self.leases.decide(&ask, (terms, demand), &self.extractor) {
            Decision::Wait => self.leases.turn_away(worker, now_ms),
            Decision::Extend(search_ms) => self.leases.extend(&ask, search_ms, now_ms),
            Decision::Recall => self.leases.supersede(&ask, now_ms),
            Decision::Cut => {
                self.granted += 1;
                let name = LeaseName {
                    steward: 0,
                    number: self.granted,
                };
                let (tile, _) = self
                    .leases
                    .cut(name, (&ask, terms), &mut self.extractor, now_ms);
                self.held.insert(worker, name);
                self.leased_gates += tile.gates.ids.len();
                return true;
            }
        }
        false
    }

    fn beat(&mut self, worker: u64, core_share: f32) -> bool {
        let beat = Beat {
            lease: self.held[&worker],
            core_share: Some(core_share),
        };
        self.leases.beat(beat, &mut self.extractor, self.now_ms)
    }

    fn wait(&mut self, ms: u64) {
        (0..ms / LOOK_GAP_MS).for_each(|_| self.look_after(LOOK_GAP_MS));
        self.look_after(ms % LOOK_GAP_MS);
    }

    fn look_after(&mut self, ms: u64) {
        self.now_ms += ms;
        (self.leases).settle(&Arrivals::default(), self.now_ms, &mut self.extractor);
    }
}

#[test]
fn early_workers_leave_room_for_those_that_are_expected() {
    let mut resources = Resources::new(100_000, 40, false);
    let early = (0..100).filter(|turn| resources.ask(turn % 10)).count();
    assert!(early > 10, "spare room is used");
    assert!((10..40).all(|worker| resources.ask(worker)));
}

#[test]
fn a_first_pass_is_on_few_tiles_and_nobody_shares_them_until_they_are_back() {
    let mut resources = Resources::new(100_000, 200, false);
    resources.left_ms = 1_333;
    let served = (0..200).filter(|&worker| resources.ask(worker)).count();
    assert!((3..=4).contains(&served), "{served}");
    assert!(!(0..200).any(|worker| resources.ask(worker)));
    assert_eq!(resources.leased_gates, 100_000);
    assert_eq!(resources.leases.handovers(), served, "all are recalled");

    let returned = Progress {
        lease: resources.held[&0],
        released: true,
        ..Progress::default()
    };
    resources.leases.report(&returned, 0);
    resources.wait(0);
    assert!(resources.ask(100));
}

#[test]
fn a_slow_first_pass_keeps_its_tile_only_while_its_worker_is_heard() {
    let mut resources = Resources::new(50_000, 10, false);
    resources.left_ms = 60_000;
    assert!(resources.ask(0));
    for _ in 0..=30 {
        assert!(resources.beat(0, 0.5));
        resources.wait(1_000);
        assert!(!resources.ask(1));
    }
    resources.wait(3_001);
    assert!(resources.ask(1));
    assert_eq!(
        resources.leased_gates,
        2 * 50_000,
        "it is leased whole again"
    );
    assert!(!resources.beat(0, 0.5), "its first holder is told");
}

#[test]
fn a_starved_first_pass_goes_to_a_worker_that_waits_but_not_for_ever() {
    let mut resources = Resources::new(50_000, 10, false);
    resources.left_ms = 60_000;
    assert!(resources.ask(0));
    assert!(resources.beat(0, 0.02), "nobody else wants it");
    for worker in 0..MAX_REVOKED as u64 {
        assert!(resources.beat(worker, 0.5) && !resources.ask(worker + 1));
        assert!(!resources.beat(worker, 0.02));
        assert!(resources.ask(worker + 1));
    }
    assert!(!resources.ask(9));
    assert!(resources.beat(MAX_REVOKED as u64, 0.02));
}

#[test]
fn too_large_a_crowd_shares_gates_only_while_the_store_keeps_up() {
    for is_flooded in [false, true] {
        let mut resources = Resources::new(20_000, 40, is_flooded);
        (0..120).for_each(|turn| _ = resources.ask(turn % 40));
        assert_eq!(resources.leased_gates <= 20_000, is_flooded);
    }
}

#[test]
fn a_first_pass_whose_diffs_do_not_come_goes_to_a_worker_that_waits() {
    let mut resources = Resources::new(50_000, 10, false);
    resources.left_ms = 60_000;
    assert!(resources.ask(0));
    let report = Progress {
        lease: resources.held[&0],
        last_diff: Some(DiffId([7; 16])),
        released: true,
        ..Progress::default()
    };
    resources.leases.report(&report, 0);
    resources.wait(SHIPPING_MS);
    assert!(!resources.ask(1));
    resources.wait(1);
    assert!(resources.ask(1));
    assert_eq!(resources.leased_gates, 2 * 50_000);
}

#[test]
fn a_whole_circuit_is_not_cut_while_a_part_of_it_is_out() {
    let mut resources = Resources::new(50_000, 2, false);
    assert!(resources.ask(0));
    resources.expected = 1;
    assert!(!resources.ask(0), "it is recalled");
    assert!(!resources.ask(0), "its diffs are not in");
    let returned = Progress {
        lease: resources.held[&0],
        released: true,
        ..Progress::default()
    };
    resources.leases.report(&returned, 0);
    resources.wait(0);
    assert!(resources.ask(0));
    assert!(resources.leased_gates > 50_000);
}

#[test]
fn a_small_circuit_has_rivals_only_after_its_first_pass() {
    let mut resources = Resources::new(400, 5, false);
    assert_eq!(
        [0, 1, 2].map(|worker| resources.ask(worker)),
        [true, false, false]
    );
    let progress = Progress {
        lease: resources.held[&0],
        ..Progress::default()
    };
    resources.leases.report(&progress, 0);
    resources.wait(1);
    assert!(resources.ask(1) && resources.ask(2));
}

#[test]
fn a_starved_first_pass_stays_where_it_is_if_those_who_wait_are_starved_too() {
    let mut resources = Resources::new(50_000, 10, false);
    resources.left_ms = 60_000;
    assert!(resources.ask(0) && !resources.ask(1));
    for (core_share, may_go_on) in [(0.05, true), (0.9, false)] {
        let ask = LeaseAsk {
            worker: 1,
            core_share: Some(core_share),
            ..LeaseAsk::default()
        };
        resources.leases.note_share(&ask, &mut resources.extractor);
        assert_eq!(resources.beat(0, 0.05), may_go_on);
    }
}

#[test]
fn an_overdue_first_pass_of_a_small_circuit_calls_for_a_rival_and_is_then_a_fault() {
    for (gates, is_called_for) in [(400, true), (50_000, false)] {
        let mut resources = Resources::new(gates, 1, false);
        assert!(resources.ask(0));
        let lease_ms = resources.leases.owed_ms();
        assert_eq!(resources.leases.due_ms(), Some(LEASES_ALONE * lease_ms + 1));
        resources.wait(lease_ms);
        assert_eq!(resources.leases.owed_ms(), lease_ms);
        assert!(!resources.leases.has_lost_first_pass());
        resources.wait(LEASES_ALONE * lease_ms);
        assert_eq!(resources.leases.holders().count(), 1);
        let owed_ms = if is_called_for { 1 } else { lease_ms };
        assert_eq!(resources.leases.owed_ms(), owed_ms);

        assert_eq!(resources.leases.has_lost_first_pass(), is_called_for);
        resources.wait(HANDOVER_MS);
        assert!(resources.leases.has_lost_first_pass());
    }
}

#[test]
fn a_steward_that_was_stopped_does_not_take_that_for_its_holders_silence() {
    for gates in [400, 50_000] {
        let mut resources = Resources::new(gates, 2, false);
        resources.left_ms = 600_000;
        assert!(resources.ask(0));
        resources.look_after(60_000);
        assert!(!resources.leases.has_lost_first_pass());
        assert!(resources.beat(0, 1.0) && resources.leases.holders().eq([0]));
        resources.wait(5_000);
        assert!(resources.leases.is_empty());
    }
}

#[test]
fn a_starved_workers_first_pass_calls_for_another_and_goes_to_it_as_a_dead_ones_does() {
    for is_alive in [false, true] {
        let mut resources = Resources::new(50_000, 1, false);
        resources.left_ms = 60_000;
        assert!(resources.ask(0));
        for _ in 0..20 {
            resources.wait(LOOK_GAP_MS);
            assert!(
                !is_alive || resources.beat(0, 0.02),
                "nobody has begun it again"
            );
        }
        assert_eq!(resources.leases.owed_ms(), 0, "it is quoted as untouched");
        assert!(resources.leases.has_lost_first_pass());
        assert!(resources.ask(1), "the first to ask gets it");
        assert_eq!(resources.leased_gates, 2 * 50_000);
        assert!(resources.leases.holders().eq([1]) && !resources.beat(0, 0.02));
    }
}

#[test]
fn a_first_pass_is_not_handed_out_again_if_its_worker_recovers_or_delivers_or_all_are_starved() {
    let starved = || {
        let mut resources = Resources::new(50_000, 1, false);
        resources.left_ms = 60_000;
        assert!(resources.ask(0) && resources.beat(0, 0.02));
        resources
    };
    let mut desks = [starved(), starved(), starved()];
    assert!(desks[0].beat(0, 0.3));
    let report = Progress {
        lease: desks[1].held[&0],
        last_diff: Some(DiffId([7; 16])),
        ..Progress::default()
    };
    desks[1].leases.report(&report, 0);
    desks[2].core_share = Some(0.1);
    for mut resources in desks {
        assert!(!resources.ask(1) && resources.leases.holders().eq([0]));
        assert!(resources.leases.owed_ms() > 0, "it calls for nobody else");
    }
}

#[test]
fn a_first_pass_that_is_starved_in_a_jobs_last_second_is_a_fault() {
    let mut resources = Resources::new(100, 1, false);
    assert!(resources.ask(0));
    resources.wait(900);
    assert!(
        resources.leases.has_lost_first_pass(),
        "a starved first pass passes for lack of time"
    );
}

#[test]
fn a_small_circuits_silent_holder_is_a_fault_as_soon_as_it_is_overdue_and_no_sooner() {
    for (gates, overdue_ms) in [(100, 300), (1_900, 450)] {
        let mut resources = Resources::new(gates, 1, false);
        assert!(resources.ask(0));
        while !resources.leases.has_lost_first_pass() {
            resources.look_after(resources.leases.due_ms().unwrap() - resources.now_ms);
        }
        assert_eq!(
            (resources.now_ms, resources.leases.due_ms()),
            (overdue_ms + 1, None)
        );
    }
}

/// Worker 1 has a tile after the first pass, and has reported a harvest that never comes.
fn with_lost_harvest(released: bool) -> Resources {
    let mut resources = Resources::new(50_000, 2, false);
    resources.left_ms = 60_000;
    for (worker, last_diff, released) in [(0, None, true), (1, Some(DiffId([7; 16])), released)] {
        assert!(resources.ask(worker));
        let report = Progress {
            lease: resources.held[&worker],
            last_diff,
            released,
            ..Progress::default()
        };
        resources.leases.report(&report, 0);
        resources.wait(0);
    }
    resources.expected = 1;
    resources
}

#[test]
fn a_holder_that_dies_with_a_reported_harvest_loses_its_tile_once_no_diffs_come() {
    let mut resources = with_lost_harvest(false);
    for _ in 0..6 {
        resources.wait(1_000);
        assert!(resources.beat(1, 1.0) && resources.leases.holders().eq([1]));
    }
    let mut arrivals = Arrivals::default();
    for _ in 0..10 {
        resources.now_ms += LOOK_GAP_MS;
        arrivals.note(DiffId([1; 16]), resources.now_ms);
        (resources.leases).settle(&arrivals, resources.now_ms, &mut resources.extractor);
    }
    assert!(resources.leases.holders().eq([1]), "its diffs may be next");
    resources.wait(LOOK_GAP_MS);
    assert!(resources.leases.is_empty(), "a dead worker keeps its tile");
    assert!(resources.ask(2) && !resources.leases.has_lost_first_pass());
}

#[test]
fn a_worker_that_dies_as_it_gives_a_tile_back_does_not_hold_up_its_circuit() {
    let mut resources = with_lost_harvest(true);
    resources.wait(HANDOVER_MS / 2);
    assert!(resources.ask(2), "the only worker waits for a dead one");
}
