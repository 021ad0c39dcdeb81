//! Large sets of diffs whose conflicts are narrow give their least cost, in whatever order they arrive.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use regraft_circuit::Cost;
use regraft_diff::{GateId, MAX_SELECTION_DIFFS, Placed, Snapshot, root_id};
use regraft_extract::Extractor;

use crate::order::{brute_force, replace};
use crate::rotations::{T, rotations};
use crate::world::{View, World, library};

const S: u64 = 2 * T;

fn wire(turns: &[u64]) -> Snapshot {
    let all = rotations(turns);
    Snapshot::of_root(all.clone(), root_id(&all, library().id()))
}

/// The gates that are left. The pool has room for few diffs, so most are read again from the shelf.
fn gates_left(root: &Snapshot, diffs: &[Placed]) -> i64 {
    let mut extractor = Extractor::new(library().clone(), root.clone(), None, 0)
        .with_shelf()
        .with_pool_bytes(1 << 16);
    let archive = &mut |number| Some(diffs[number as usize].clone());
    extractor.offer_from(diffs.to_vec(), archive);
    extractor.untangle(archive);
    assert!(!extractor.is_tangled());
    assert_eq!(
        extractor.snapshot().ids.len() as i64,
        extractor.cost().gates
    );
    extractor.cost().gates
}

#[test]
fn a_long_run_of_rivals_gives_its_least_cost_in_any_order() {
    for (seed, gates, longest) in [(0, 100, 2), (1, 12_000, 2), (2, 3_000, 5), (3, 300, 7)] {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let root = wire(&vec![S; gates]);
        // The least that the first so many gates can become.
        let (mut least, mut diffs) = (vec![0], Vec::new());
        for end in 1..=gates {
            least.push(least[end - 1] + 1);
            for old in 2..=longest.min(end) {
                let new = rng.random_range(1..old);
                diffs.push(replace(
                    &root.ids[end - old..end],
                    &vec![S; old],
                    &vec![S; new],
                ));
                least[end] = least[end].min(least[end - old] + new as i64);
            }
        }
        for _ in 0..3 {
            diffs.shuffle(rng);
            assert_eq!(gates_left(&root, &diffs), least[gates], "case {seed}");
        }
    }
}

/// A run of rivals in an unlucky order, and then so many `others` that gain nothing.
fn rivals_before(others: usize) -> (Snapshot, Vec<Placed>) {
    let root = wire(&vec![S; 100 + 2 * others]);
    let mut diffs =
        Vec::from_iter((root.ids[..100].windows(2)).map(|it| replace(it, &[S; 2], &[S])));
    diffs.shuffle(&mut SmallRng::seed_from_u64(1));
    let idle = replace(&root.ids[..2], &[S; 2], &[S; 2]).rewrite;
    let others = root.ids[100..].chunks(2);
    diffs.extend(others.map(|it| Placed::new(idle.clone(), it.into(), Vec::new())));
    (root, diffs)
}

#[test]
fn a_tangle_that_has_left_the_pool_unsolved_is_a_doubt() {
    let (root, diffs) = rivals_before(2_000);
    let mut extractor = Extractor::new(library().clone(), root, None, 0).with_pool_bytes(1 << 17);
    for some in diffs.chunks(99) {
        extractor.offer_all(some.into());
        extractor.solve();
    }
    assert_eq!(extractor.stats().doubtful, 0);
    extractor.untangle(&mut |_| None);
    assert!(extractor.stats().doubtful > 0);
}

#[test]
fn any_number_of_diffs_that_lead_to_no_gain_leave_a_tangle_solvable() {
    let (root, diffs) = rivals_before(140_000);
    assert_eq!(gates_left(&root, &diffs), root.ids.len() as i64 - 50);
}

/// One diff frees T gates, and each of many others spends a few for a gain of its own: a knapsack problem.
#[test]
fn many_rivals_for_spare_t_gates_give_their_least_cost_in_any_order() {
    for (seed, rivals, spare) in (0..20).map(|seed| (seed, 30, 40)).chain([(20, 500, 600)]) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut runs = vec![(vec![T; spare], vec![S])];
        // The most that so many T gates can gain.
        let mut most = vec![0; spare + 1];
        for _ in 0..rivals {
            let (spent, gain) = (rng.random_range(1..9), rng.random_range(1..9));
            runs.push((vec![S; spent + gain], vec![T; spent]));
            for room in (spent..=spare).rev() {
                most[room] = most[room].max(most[room - spent] + gain);
            }
        }
        let root = wire(&Vec::from_iter(runs.iter().flat_map(|it| it.0.clone())));
        let least = (root.ids.len() - (spare - 1) - most[spare]) as i64;
        let mut ids = &root.ids[..];
        let mut diffs =
            Vec::from_iter(runs.iter().map(|(before, after)| {
                replace(ids.split_off(..before.len()).unwrap(), before, after)
            }));
        for _ in 0..3 {
            diffs.shuffle(rng);
            assert_eq!(gates_left(&root, &diffs), least, "case {seed}");
        }
    }
}

/// Each family has losses, children and rivals, and they share the spare T gates. No diff is weighed with its component.
#[test]
fn families_match_brute_force_with_no_other_solving() {
    for seed in 0..500 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let draw = |rng: &mut SmallRng, count| {
            Vec::from_iter((0..count).map(|_| *[T, S, 2 * S].choose(rng).unwrap()))
        };
        let first = draw(rng, 16);
        let root = wire(&first);
        let (mut views, mut diffs) = (vec![(first, root.ids.clone())], Vec::<Placed>::new());
        while diffs.len() < 10 {
            let (mut turns, mut ids) = views.choose(rng).unwrap().clone();
            let start = rng.random_range(0..ids.len());
            let run = start..ids.len().min(start + rng.random_range(1..6));
            let count = rng.random_range(1..=run.len() + 1);
            let after = draw(rng, count);
            let placed = replace(&ids[run.clone()], &turns[run.clone()], &after);
            if diffs.iter().all(|it| it.id != placed.id) {
                turns.splice(run.clone(), after);
                ids.splice(run, placed.made());
                views.push((turns, ids));
                diffs.push(placed);
            }
        }
        let mut extractor = Extractor::new(library().clone(), root.clone(), None, 0);
        extractor.offer_all(diffs.clone());
        extractor.untangle(&mut |_| None);
        assert_eq!(extractor.cost(), brute_force(&root, &diffs), "case {seed}");
    }
}

/// Many of these diffs close cycles with each other.
#[test]
fn a_choice_that_closes_a_cycle_is_banned() {
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::new(crate::choice::contested_circuit(rng));
        for _ in 0..9 {
            View::new(&world.root)
                .step(rng)
                .inspect(|it| world.offer(it));
        }
        world.extractor.untangle(&mut |_| None);
        let cost = world.extractor.cost();
        world.select();
        assert!(cost >= world.brute_force() && world.extractor.cost() == world.brute_force());
    }
}

/// A line of so many diffs that gain nothing, from these two `gates` on.
fn idle_line(gates: &[GateId], length: usize) -> Vec<Placed> {
    let rewrite = replace(gates, &[S; 2], &[S; 2]).rewrite;
    let mut gates = gates.to_vec();
    let next = |_| {
        let placed = Placed::new(rewrite.clone(), std::mem::take(&mut gates), Vec::new());
        gates.extend(placed.made());
        placed
    };
    (0..length).map(next).collect()
}

fn with_gain(mut line: Vec<Placed>, rest: &[GateId]) -> Vec<Placed> {
    let gates = Vec::from_iter(line.last().unwrap().made().chain(rest.iter().copied()));
    line.push(replace(&gates, &vec![S; gates.len()], &[S]));
    line
}

#[test]
fn a_gain_at_the_end_of_any_line_is_taken_and_can_be_beaten() {
    for length in [5_000, MAX_SELECTION_DIFFS + 10] {
        let root = wire(&[S; 3]);
        let mut extractor = Extractor::new(library().clone(), root.clone(), None, 0).with_shelf();
        let mut diffs = with_gain(idle_line(&root.ids[..2], length), &[]);
        diffs.push(replace(&root.ids, &[S; 3], &[S]));
        let archive = &mut |number| Some(diffs[number as usize].clone());
        let mut chosen = 0;
        for (some, gates, count) in [
            (0..length + 1, 2, length + 1),
            (length + 1..length + 2, 1, 1),
        ] {
            extractor.offer_from(diffs[some].to_vec(), archive);
            let selections = Vec::from_iter(std::iter::from_fn(|| extractor.select()));
            for it in &selections {
                assert!(it.added.len() + it.removed.len() <= MAX_SELECTION_DIFFS);
                chosen = chosen + it.added.len() - it.removed.len();
            }
            let cost = selections.last().map(|it| it.cost);
            assert_eq!((cost, chosen), (Some(Cost::new(0, gates)), count));
        }
    }
}

/// Over fifty diffs want each gate.
#[test]
#[should_panic(expected = "the order has decided")]
fn known_issue_the_best_of_a_wide_tangle_depends_on_its_order() {
    let (rng, root) = (&mut SmallRng::seed_from_u64(0), wire(&[S; 300]));
    let runs = (2..=10).flat_map(|old| root.ids.windows(old));
    let shorten = |run: &[GateId]| {
        let new = rng.random_range(1..run.len());
        replace(run, &vec![S; run.len()], &vec![S; new])
    };
    let mut diffs = Vec::from_iter(runs.map(shorten));
    let first = gates_left(&root, &diffs);
    for _ in 0..3 {
        diffs.shuffle(rng);
        assert_eq!(gates_left(&root, &diffs), first, "the order has decided");
    }
}
