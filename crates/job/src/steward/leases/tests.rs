use regraft_diff::root_id;
use regraft_generate::{Family, Recipe, Shape};
use regraft_rules::Library;

use super::super::terms::Wants;
use super::*;

/// A steward whose store takes in nothing, so that no tile ever comes back.
struct Desk {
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

impl Desk {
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
        let terms = Terms::new(gates, demand.workers, 0.0, self.left_ms, wants);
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
    let mut desk = Desk::new(100_000, 40, false);
    let early = (0..100).filter(|turn| desk.ask(turn % 10)).count();
    assert!(early > 10, "spare room is used");
    assert!((10..40).all(|worker| desk.ask(worker)));
}

#[test]
fn a_first_pass_is_on_few_tiles_and_nobody_shares_them_until_they_are_back() {
    let mut desk = Desk::new(100_000, 200, false);
    desk.left_ms = 1_333;
    let served = (0..200).filter(|&worker| desk.ask(worker)).count();
    assert!((3..=4).contains(&served), "{served}");
    assert!(!(0..200).any(|worker| desk.ask(worker)));
    assert_eq!(desk.leased_gates, 100_000);
    assert_eq!(desk.leases.handovers(), served, "all are recalled");

    let returned = Progress {
        lease: desk.held[&0],
        released: true,
        ..Progress::default()
    };
    desk.leases.report(&returned, 0);
    desk.wait(0);
    assert!(desk.ask(100));
}

#[test]
fn a_slow_first_pass_keeps_its_tile_only_while_its_worker_is_heard() {
    let mut desk = Desk::new(50_000, 10, false);
    desk.left_ms = 60_000;
    assert!(desk.ask(0));
    for _ in 0..=30 {
        assert!(desk.beat(0, 0.5));
        desk.wait(1_000);
        assert!(!desk.ask(1));
    }
    desk.wait(3_001);
    assert!(desk.ask(1));
    assert_eq!(desk.leased_gates, 2 * 50_000, "it is leased whole again");
    assert!(!desk.beat(0, 0.5), "its first holder is told");
}

#[test]
fn a_starved_first_pass_goes_to_a_worker_that_waits_but_not_for_ever() {
    let mut desk = Desk::new(50_000, 10, false);
    desk.left_ms = 60_000;
    assert!(desk.ask(0));
    assert!(desk.beat(0, 0.02), "nobody else wants it");
    for worker in 0..MAX_REVOKED as u64 {
        assert!(desk.beat(worker, 0.5) && !desk.ask(worker + 1));
        assert!(!desk.beat(worker, 0.02));
        assert!(desk.ask(worker + 1));
    }
    assert!(!desk.ask(9));
    assert!(desk.beat(MAX_REVOKED as u64, 0.02));
}

#[test]
fn too_large_a_crowd_shares_gates_only_while_the_store_keeps_up() {
    for is_flooded in [false, true] {
        let mut desk = Desk::new(20_000, 40, is_flooded);
        (0..120).for_each(|turn| _ = desk.ask(turn % 40));
        assert_eq!(desk.leased_gates <= 20_000, is_flooded);
    }
}

#[test]
fn a_first_pass_whose_diffs_do_not_come_goes_to_a_worker_that_waits() {
    let mut desk = Desk::new(50_000, 10, false);
    desk.left_ms = 60_000;
    assert!(desk.ask(0));
    let report = Progress {
        lease: desk.held[&0],
        last_diff: Some(DiffId([7; 16])),
        released: true,
        ..Progress::default()
    };
    desk.leases.report(&report, 0);
    desk.wait(SHIPPING_MS);
    assert!(!desk.ask(1));
    desk.wait(1);
    assert!(desk.ask(1));
    assert_eq!(desk.leased_gates, 2 * 50_000);
}

#[test]
fn a_whole_circuit_is_not_cut_while_a_part_of_it_is_out() {
    let mut desk = Desk::new(50_000, 2, false);
    assert!(desk.ask(0));
    desk.expected = 1;
    assert!(!desk.ask(0), "it is recalled");
    assert!(!desk.ask(0), "its diffs are not in");
    let returned = Progress {
        lease: desk.held[&0],
        released: true,
        ..Progress::default()
    };
    desk.leases.report(&returned, 0);
    desk.wait(0);
    assert!(desk.ask(0));
    assert!(desk.leased_gates > 50_000);
}

#[test]
fn a_small_circuit_has_rivals_only_after_its_first_pass() {
    let mut desk = Desk::new(400, 5, false);
    assert_eq!(
        [0, 1, 2].map(|worker| desk.ask(worker)),
        [true, false, false]
    );
    let progress = Progress {
        lease: desk.held[&0],
        ..Progress::default()
    };
    desk.leases.report(&progress, 0);
    desk.wait(1);
    assert!(desk.ask(1) && desk.ask(2));
}

#[test]
fn a_starved_first_pass_stays_where_it_is_if_those_who_wait_are_starved_too() {
    let mut desk = Desk::new(50_000, 10, false);
    desk.left_ms = 60_000;
    assert!(desk.ask(0) && !desk.ask(1));
    for (core_share, may_go_on) in [(0.05, true), (0.9, false)] {
        let ask = LeaseAsk {
            worker: 1,
            core_share: Some(core_share),
            ..LeaseAsk::default()
        };
        desk.leases.note_share(&ask, &mut desk.extractor);
        assert_eq!(desk.beat(0, 0.05), may_go_on);
    }
}

#[test]
fn an_overdue_first_pass_of_a_small_circuit_calls_for_a_rival_and_is_then_a_fault() {
    for (gates, is_called_for) in [(400, true), (50_000, false)] {
        let mut desk = Desk::new(gates, 1, false);
        assert!(desk.ask(0));
        let lease_ms = desk.leases.owed_ms();
        assert_eq!(desk.leases.due_ms(), Some(LEASES_ALONE * lease_ms + 1));
        desk.wait(lease_ms);
        assert_eq!(desk.leases.owed_ms(), lease_ms);
        assert!(!desk.leases.has_lost_first_pass());
        desk.wait(LEASES_ALONE * lease_ms);
        assert_eq!(desk.leases.holders().count(), 1);
        let owed_ms = if is_called_for { 1 } else { lease_ms };
        assert_eq!(desk.leases.owed_ms(), owed_ms);

        assert_eq!(desk.leases.has_lost_first_pass(), is_called_for);
        desk.wait(HANDOVER_MS);
        assert!(desk.leases.has_lost_first_pass());
    }
}

#[test]
fn a_steward_that_was_stopped_does_not_take_that_for_its_holders_silence() {
    for gates in [400, 50_000] {
        let mut desk = Desk::new(gates, 2, false);
        desk.left_ms = 600_000;
        assert!(desk.ask(0));
        desk.look_after(60_000);
        assert!(!desk.leases.has_lost_first_pass());
        assert!(desk.beat(0, 1.0) && desk.leases.holders().eq([0]));
        desk.wait(5_000);
        assert!(desk.leases.is_empty());
    }
}

#[test]
fn a_starved_workers_first_pass_calls_for_another_and_goes_to_it_as_a_dead_ones_does() {
    for is_alive in [false, true] {
        let mut desk = Desk::new(50_000, 1, false);
        desk.left_ms = 60_000;
        assert!(desk.ask(0));
        for _ in 0..20 {
            desk.wait(LOOK_GAP_MS);
            assert!(!is_alive || desk.beat(0, 0.02), "nobody has begun it again");
        }
        assert_eq!(desk.leases.owed_ms(), 0, "it is quoted as untouched");
        assert!(desk.leases.has_lost_first_pass());
        assert!(desk.ask(1), "the first to ask gets it");
        assert_eq!(desk.leased_gates, 2 * 50_000);
        assert!(desk.leases.holders().eq([1]) && !desk.beat(0, 0.02));
    }
}

#[test]
fn a_first_pass_is_not_handed_out_again_if_its_worker_recovers_or_delivers_or_all_are_starved() {
    let starved = || {
        let mut desk = Desk::new(50_000, 1, false);
        desk.left_ms = 60_000;
        assert!(desk.ask(0) && desk.beat(0, 0.02));
        desk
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
    for mut desk in desks {
        assert!(!desk.ask(1) && desk.leases.holders().eq([0]));
        assert!(desk.leases.owed_ms() > 0, "it calls for nobody else");
    }
}

#[test]
fn a_first_pass_that_is_starved_in_a_jobs_last_second_is_a_fault() {
    let mut desk = Desk::new(100, 1, false);
    assert!(desk.ask(0));
    desk.wait(900);
    assert!(
        desk.leases.has_lost_first_pass(),
        "a starved first pass passes for lack of time"
    );
}

#[test]
fn a_small_circuits_silent_holder_is_a_fault_as_soon_as_it_is_overdue_and_no_sooner() {
    for (gates, overdue_ms) in [(100, 300), (1_900, 450)] {
        let mut desk = Desk::new(gates, 1, false);
        assert!(desk.ask(0));
        while !desk.leases.has_lost_first_pass() {
            desk.look_after(desk.leases.due_ms().unwrap() - desk.now_ms);
        }
        assert_eq!((desk.now_ms, desk.leases.due_ms()), (overdue_ms + 1, None));
    }
}

/// Worker 1 has a tile after the first pass, and has reported a harvest that never comes.
fn with_lost_harvest(released: bool) -> Desk {
    let mut desk = Desk::new(50_000, 2, false);
    desk.left_ms = 60_000;
    for (worker, last_diff, released) in [(0, None, true), (1, Some(DiffId([7; 16])), released)] {
        assert!(desk.ask(worker));
        let report = Progress {
            lease: desk.held[&worker],
            last_diff,
            released,
            ..Progress::default()
        };
        desk.leases.report(&report, 0);
        desk.wait(0);
    }
    desk.expected = 1;
    desk
}

#[test]
fn a_holder_that_dies_with_a_reported_harvest_loses_its_tile_once_no_diffs_come() {
    let mut desk = with_lost_harvest(false);
    for _ in 0..6 {
        desk.wait(1_000);
        assert!(desk.beat(1, 1.0) && desk.leases.holders().eq([1]));
    }
    let mut arrivals = Arrivals::default();
    for _ in 0..10 {
        desk.now_ms += LOOK_GAP_MS;
        arrivals.note(DiffId([1; 16]), desk.now_ms);
        (desk.leases).settle(&arrivals, desk.now_ms, &mut desk.extractor);
    }
    assert!(desk.leases.holders().eq([1]), "its diffs may be next");
    desk.wait(LOOK_GAP_MS);
    assert!(desk.leases.is_empty(), "a dead worker keeps its tile");
    assert!(desk.ask(2) && !desk.leases.has_lost_first_pass());
}

#[test]
#[should_panic(expected = "the only worker waits for a dead one")]
fn known_issue_a_worker_that_dies_as_it_gives_a_tile_back_holds_up_its_circuit() {
    let mut desk = with_lost_harvest(true);
    desk.wait(HANDOVER_MS / 2);
    assert!(desk.ask(2), "the only worker waits for a dead one");
}
