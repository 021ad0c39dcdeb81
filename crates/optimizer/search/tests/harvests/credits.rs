//! Searching in private, and publishing as credits allow.

use regraft_circuit::{Cost, Gate, Kind, Op};
use regraft_search::Searcher;

use crate::circuits::{circuit, cx, h, random, x};
use crate::judge::{Judge, memory, tries};

#[test]
fn every_win_comes_out_however_few_the_credits() {
    let mut searcher = Searcher::new(memory(), 1);
    for seed in 0..12 {
        let mut judge = Judge::new(random(4 + seed as u32 % 4, 600, seed));
        let (before, credits) = (judge.cost(), 1 + seed as u32 * 3);
        let mut search = judge.open(&mut searcher);
        for _ in 0..4 {
            search.improve(&mut searcher, tries(30_000));
            let harvest = search.harvest(&mut searcher, credits);
            assert!(harvest.diffs.len() <= credits as usize);
            judge.take(&harvest);
        }
        let promised = judge.cost() - search.withheld();
        for _ in 0..600 {
            judge.take(&search.harvest(&mut searcher, credits));
        }
        assert_eq!((judge.cost(), search.withheld()), (promised, Cost::ZERO));
        assert!(promised.two_qubit < before.two_qubit);
        judge.assert_equal_to_input();
    }
}

#[test]
fn scarce_credits_fold_the_same_gain_into_fewer_diffs() {
    let harvest = |credits| {
        let mut searcher = Searcher::new(memory(), 2);
        let mut judge = Judge::new(random(6, 900, 2));
        let mut search = judge.open(&mut searcher);
        search.improve(&mut searcher, tries(500_000));
        assert!(search.harvest(&mut searcher, 0).diffs.is_empty());
        let harvest = search.harvest(&mut searcher, credits);
        judge.take(&harvest);
        judge.assert_equal_to_input();
        harvest
    };
    let free = harvest(u32::MAX);
    let scarce = harvest(free.diffs.len() as u32 * 2 / 3);
    assert_eq!(scarce.gain.two_qubit, free.gain.two_qubit);
    assert!(scarce.folded > free.folded);
}

#[test]
fn the_only_credit_goes_to_the_largest_gain() {
    let pair = |a| [cx(a, a + 1), cx(a, a + 1)];
    let nest = [cx(2, 3), cx(3, 4), cx(3, 4), cx(2, 3)];
    let mut judge = Judge::new(circuit(pair(0).into_iter().chain(nest).chain(pair(5))));
    let mut searcher = Searcher::new(memory(), 3);
    let mut search = judge.open(&mut searcher);
    search.improve(&mut searcher, tries(1000));
    let harvest = search.harvest(&mut searcher, 1);
    assert_eq!(
        (harvest.gain.two_qubit, search.withheld().two_qubit),
        (4, 4)
    );
    judge.take(&harvest);
}

#[test]
fn on_a_large_tile_a_win_without_gain_waits() {
    let fence = Gate::one(Op::plain(Kind::FENCE), 0);
    let idle = (0..1200).flat_map(|_| [h(0), h(0), x(0), fence.clone()]);
    let mut judge = Judge::new(circuit(idle.chain([cx(1, 2), h(2), h(2), cx(1, 2)])));
    let mut searcher = Searcher::new(memory(), 4);
    let mut search = judge.open(&mut searcher);
    let early = search.run(&mut searcher, tries(14_000));
    assert_eq!((early.diffs.len(), early.gain), (1, Cost::new(2, 4)));
    judge.take(&early);
    judge.take(&search.run(&mut searcher, tries(1_000_000)));
    assert_eq!(judge.cost(), Cost::new(0, 1200));
}
