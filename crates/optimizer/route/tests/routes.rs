//! Every route is replayed on its device, and must cost what it claims.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Circuit, Gate, Op};
use regraft_qasm::Basis;
use regraft_route::{
    BRIDGE_COST, Beam, Device, Kinds, MERGED_SWAP_COST, Move, Refinement, Rerouting, Route,
    SWAP_COST, Site, Task, Unrouted,
};

fn kinds() -> Kinds {
    let set = Basis::nam();
    let [cnot, hadamard, rz, flip] = ["cx", "h", "rz", "x"].map(|name| set.kind(name).unwrap());
    Kinds {
        cnot,
        hadamard,
        rz,
        flip,
        has_rzz: false,
    }
}

fn cnots(wires: u32, pairs: impl IntoIterator<Item = (u32, u32)>) -> Circuit {
    let cnot = |(control, target)| Gate::two(Op::plain(kinds().cnot), control, target);
    Circuit {
        wires,
        gates: pairs.into_iter().map(cnot).collect(),
    }
}

fn grid(sites: u32, columns: u32) -> Arc<Device> {
    let across = (1..sites)
        .filter(|site| site % columns != 0)
        .map(|site| (site - 1, site));
    let down = (columns..sites).map(|site| (site - columns, site));
    Arc::new(Device::new(sites as usize, across.chain(down)).unwrap())
}

fn search(device: &Arc<Device>, task: &Task, width: usize) -> Route {
    let mut beam = Beam::new(device.clone(), Arc::new(task.clone()), width, 1);
    std::iter::repeat_with(|| beam.advance())
        .flatten()
        .next()
        .unwrap()
}

/// For a circuit of CNOTs alone, whose order is right if its linear map is.
fn assert_valid(device: &Device, task: &Task, route: &Route) {
    let sites = task.goals.len();
    let mut site_of: Vec<Site> = (0..sites as Site).collect();
    let mut sums: [Vec<u64>; 2] = [(); 2].map(|()| (0..sites).map(|it| 1 << it).collect());
    let add = |sums: &mut [u64], [control, target]: [u16; 2]| {
        sums[usize::from(target)] ^= sums[usize::from(control)]
    };
    (task.interactions.iter()).for_each(|it| add(&mut sums[0], it.qubits));
    let (mut cost, mut latest) = (0, vec![None; sites]);
    for (time, &next) in route.moves.iter().enumerate() {
        let path = match next {
            Move::Swap(a, b) => {
                let [one, other] = [a, b].map(|site| latest[usize::from(site)]);
                cost += if one.is_some() && one == other {
                    MERGED_SWAP_COST
                } else {
                    SWAP_COST
                };
                let [p, q] = [a, b].map(|site| site_of.iter().position(|&it| it == site).unwrap());
                site_of.swap(p, q);
                vec![a, b]
            }
            Move::Interact(number) | Move::Bridge(number, _) => {
                let qubits = task.interactions[number as usize].qubits;
                add(&mut sums[1], qubits);
                let mut path = qubits.map(|qubit| site_of[usize::from(qubit)]).to_vec();
                cost += 1;
                if let Move::Bridge(_, middle) = next {
                    path.insert(1, middle);
                    cost += BRIDGE_COST;
                }
                path
            }
        };
        assert!(
            path.windows(2)
                .all(|pair| device.distance(pair[0], pair[1]) == 1)
        );
        let mark = matches!(next, Move::Interact(_)).then_some(time);
        path.iter()
            .for_each(|&site| latest[usize::from(site)] = mark);
    }
    assert_eq!(sums[0], sums[1]);
    assert_eq!(site_of, task.goals);
    assert_eq!(cost, route.cnots);
}

#[test]
fn routes_keep_to_the_device_in_both_directions_and_wider_beams_find_shorter_ones() {
    let mut totals = [0; 2];
    for seed in 0..40 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let sites = rng.random_range(3..30);
        let device = grid(sites, rng.random_range(1..6));
        let pair = |_| {
            let control = rng.random_range(0..sites);
            (control, (control + rng.random_range(1..sites)) % sites)
        };
        let circuit = cnots(sites, (0..seed * 5).map(pair));
        let mut goals: Vec<Site> = (0..sites as Site).collect();
        goals.shuffle(rng);
        let task = Task::new(&circuit, kinds(), goals);
        for (total, width) in totals.iter_mut().zip([1, 32]) {
            let route = search(&device, &task, width);
            assert_valid(&device, &task, &route);
            *total += route.cnots;
        }
        let reversal = task.reversed();
        assert_valid(
            &device,
            &task,
            &search(&device, &reversal, 4).reversed(&reversal),
        );
    }
    assert!(totals[1] * 10 < totals[0] * 9, "{totals:?}");
}

#[test]
fn a_fan_out_is_done_in_the_order_of_the_line_with_merged_swaps() {
    let circuit = cnots(6, [4, 2, 5, 1, 3].map(|target| (0, target)));
    let task = Task::new(&circuit, kinds(), vec![4, 0, 1, 2, 3, 5]);
    assert_eq!(
        search(&grid(6, 1), &task, 8).cnots,
        5 + 4 * MERGED_SWAP_COST
    );
}

#[test]
fn swaps_merged_swaps_and_bridges_are_taken_out() {
    let bridge = [(0, 1), (1, 2), (0, 1), (1, 2)];
    let swap = [(2, 3), (3, 2), (2, 3)];
    let routed = cnots(4, bridge.into_iter().chain(swap).chain([(1, 2), (2, 1)]));
    let unrouted = Unrouted::new(&routed, kinds().cnot);
    assert_eq!(unrouted.circuit, cnots(4, [(0, 2), (3, 1)]));
    assert_eq!(unrouted.goals, [0, 2, 3, 1]);
}

#[test]
fn a_device_in_pieces_is_refused() {
    assert!(Device::new(4, [(0, 1), (2, 3)]).is_none());
}

#[test]
fn a_refined_route_is_valid_and_shorter() {
    let mut totals = [0; 2];
    for seed in 0..6 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let device = grid(24, 1 + seed as u32);
        let pair = |_| {
            let control = rng.random_range(0..24);
            (control, (control + rng.random_range(1..8)) % 24)
        };
        let task = Task::new(&cnots(24, (0..120).map(pair)), kinds(), (0..24).collect());
        let route = search(&device, &task, 2);
        let mut refinement = Refinement::new(
            device.clone(),
            task.clone().into(),
            &route,
            seed % 2 == 0,
            seed,
        );
        (0..300).for_each(|_| _ = refinement.advance());
        assert_valid(&device, &task, &refinement.route());
        assert!(refinement.route().cnots <= route.cnots);
        totals = [
            totals[0] + route.cnots,
            totals[1] + refinement.route().cnots,
        ];
    }
    assert!(totals[1] < totals[0] * 97 / 100, "{totals:?}");
}

#[test]
fn the_route_that_a_circuit_has_can_be_refined() {
    let swap = |a, b| [(a, b), (b, a), (a, b)];
    let detour = [swap(0, 1), swap(3, 4), swap(1, 2)].concat();
    let back = detour.iter().rev().copied();
    let routed = cnots(
        5,
        detour
            .iter()
            .copied()
            .chain([(0, 1), (1, 2), (0, 1), (1, 2)])
            .chain(back),
    );
    let (device, unrouted) = (grid(5, 1), Unrouted::new(&routed, kinds().cnot));
    let task = Task::new(&unrouted.circuit, kinds(), unrouted.goals.clone());
    let route = unrouted.route(&task, &device).unwrap();
    assert_valid(&device, &task, &route);
    let mut refinement = Refinement::new(device.clone(), task.clone().into(), &route, true, 1);
    (0..100).for_each(|_| _ = refinement.advance());
    assert_valid(&device, &task, &refinement.route());
    assert!(refinement.route().cnots < 12, "{:?}", refinement.route());
}

/// Random CNOTs from the even qubits to the odd, which all commute, and one in `stray` the other way.
fn mostly_commuting(sites: u32, count: u32, stray: u32, rng: &mut SmallRng) -> Circuit {
    let pair = |_| {
        let [even, odd] = [0, 1].map(|parity| 2 * rng.random_range(0..sites / 2) + parity);
        if rng.random_ratio(1, stray) {
            (odd, even)
        } else {
            (even, odd)
        }
    };
    cnots(sites, (0..count).map(pair))
}

fn refined(mut refinement: Refinement, mut work: u64, anneals: bool) -> Route {
    if anneals {
        refinement.plan_for(work);
    }
    while work > 0 {
        work = work.saturating_sub(refinement.advance());
    }
    refinement.route()
}

#[test]
fn an_annealed_route_is_valid_no_dearer_and_the_same_each_time() {
    for seed in 0..60 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let sites = rng.random_range(2..30);
        let device = grid(sites, rng.random_range(1..6));
        let circuit = mostly_commuting(sites, seed as u32, rng.random_range(2..20), rng);
        let mut goals: Vec<Site> = (0..sites as Site).collect();
        goals.shuffle(rng);
        let task = Arc::new(Task::new(&circuit, kinds(), goals));
        let route = search(&device, &task, 1);
        let [once, again] = [(); 2].map(|()| {
            let refinement =
                Refinement::new(device.clone(), task.clone(), &route, seed % 2 == 0, seed);
            refined(refinement, 30_000, true)
        });
        assert_valid(&device, &task, &once);
        assert!(once.cnots <= route.cnots);
        assert_eq!(once.moves, again.moves);
    }
}

#[test]
fn annealing_beats_neighbourhoods_alone_at_equal_work() {
    let mut totals = [0; 2];
    for seed in 0..4 {
        let circuit = mostly_commuting(48, 200, 10, &mut SmallRng::seed_from_u64(seed));
        let task = Arc::new(Task::new(&circuit, kinds(), (0..48).collect()));
        let device = grid(48, 7);
        let route = search(&device, &task, 16);
        for (total, anneals) in totals.iter_mut().zip([false, true]) {
            let refinement = Refinement::new(device.clone(), task.clone(), &route, true, seed);
            *total += refined(refinement, 500_000, anneals).cnots;
        }
    }
    assert!(totals[1] < totals[0] * 97 / 100, "{totals:?}");
}

/// The result of a rerouting that is told to hurry once it has done some work, and all its work.
fn rerouted(mut rerouting: Rerouting, hurries_at: u64) -> (Route, u64) {
    let mut work = 0;
    loop {
        if work >= hurries_at {
            rerouting.hurry(20_000);
        }
        work += rerouting.advance();
        if let Some(route) = rerouting.result() {
            return (route.clone(), work);
        }
    }
}

#[test]
fn rerouting_anneals_where_gates_commute_and_widens_the_beam_where_they_do_not() {
    const WORK: u64 = 3_000_000;
    // What it leaves and takes, after what the widest beam that fits in that work leaves.
    let race = |circuit: Circuit, columns, width| {
        let (device, goals) = (grid(circuit.wires, columns), 0..circuit.wires as Site);
        let task = Arc::new(Task::new(&circuit, kinds(), goals.collect()));
        let narrow = (search(&device, &task, 1), 0.0);
        let rerouting = Rerouting::new(device.clone(), task.clone(), narrow, WORK, 1);
        let (route, work) = rerouted(rerouting, u64::MAX);
        assert_valid(&device, &task, &route);
        (search(&device, &task, width).cnots, route.cnots, work)
    };
    let rng = &mut SmallRng::seed_from_u64(1);
    let (beam, left, work) = race(mostly_commuting(48, 200, 50, rng), 7, 400);
    assert!(
        left < beam * 95 / 100 && work > WORK * 9 / 10,
        "{beam} {left} {work}"
    );

    // The CNOTs of Toffolis on a few qubits at a time.
    let toffolis = (0..60).flat_map(|_| {
        let mut qubits = Vec::from_iter(0..9);
        qubits.shuffle(rng);
        let [a, b, c] = [0, 1, 2].map(|at| qubits[at]);
        [(b, c), (c, a), (a, b), (b, c), (c, a), (a, b)]
    });
    let (beam, left, work) = race(cnots(9, toffolis), 3, 100);
    assert!(left <= beam && work < WORK * 8 / 10, "{beam} {left} {work}");
}

#[test]
fn rerouting_ends_with_neighbourhoods_which_gain_even_where_annealing_has_no_time() {
    let circuit = mostly_commuting(48, 1000, 2, &mut SmallRng::seed_from_u64(1));
    let task = Arc::new(Task::new(&circuit, kinds(), (0..48).collect()));
    let device = grid(48, 7);
    let given = search(&device, &task, 1);
    let work = 39 * given.moves.len() as u64;
    let rerouting = Rerouting::new(device.clone(), task.clone(), (given.clone(), 0.0), work, 1);
    let route = rerouted(rerouting, u64::MAX).0;
    assert_valid(&device, &task, &route);
    assert!(route.cnots < given.cnots);
}

#[test]
fn a_rerouting_that_is_hurried_ends_soon_with_a_valid_route_that_is_no_dearer() {
    const WORK: u64 = 2_000_000;
    let circuit = mostly_commuting(24, 100, 50, &mut SmallRng::seed_from_u64(2));
    let (device, task) = (grid(24, 5), Task::new(&circuit, kinds(), (0..24).collect()));
    let (given, task) = (search(&device, &task, 1), Arc::new(task));
    for hurries_at in [0, WORK / 50, WORK / 20, WORK / 3] {
        let rerouting = Rerouting::new(device.clone(), task.clone(), (given.clone(), 0.0), WORK, 1);
        let (route, work) = rerouted(rerouting, hurries_at);
        assert_valid(&device, &task, &route);
        assert!(
            route.cnots <= given.cnots && work < hurries_at + 30_000,
            "{work}"
        );
    }
}

#[test]
fn a_rerouting_that_is_hurried_in_its_trials_anneals_with_the_work_that_is_left() {
    const WORK: u64 = 20_000_000;
    let circuit = mostly_commuting(24, 100, 50, &mut SmallRng::seed_from_u64(2));
    let (device, task) = (grid(24, 5), Task::new(&circuit, kinds(), (0..24).collect()));
    let (given, task) = (search(&device, &task, 1), Arc::new(task));
    let mut rerouting = Rerouting::new(device.clone(), task.clone(), (given.clone(), 0.0), WORK, 1);
    rerouting.hurry(WORK / 20);
    let (route, work) = rerouted(rerouting, u64::MAX);
    assert_valid(&device, &task, &route);
    assert!(
        route.cnots < given.cnots * 9 / 10 && work < WORK / 15,
        "{work}"
    );
}

#[test]
fn a_route_of_millions_of_cnots_is_scored_without_overflow() {
    // Each qubit of a line meets one after another from all over it, in gates that do not commute.
    let rng = &mut SmallRng::seed_from_u64(0);
    let mut qubits = Vec::from_iter(0..1000);
    let layers = (0..30).flat_map(|_| {
        qubits.shuffle(rng);
        Vec::from_iter(qubits.chunks(2).map(|it| (it[0], it[1])))
    });
    let task = Task::new(&cnots(1000, layers), kinds(), (0..1000).collect());
    let route = search(&grid(1000, 1), &task, 1);
    assert!(
        (1 << 21..15_000_000).contains(&route.cnots),
        "{}",
        route.cnots
    );
}
