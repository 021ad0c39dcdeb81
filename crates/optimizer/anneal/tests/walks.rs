//! Walks on seeded random windows, judged by the checker and the simulator.

use std::cell::Cell;
use std::sync::Arc;

use fastrand::Rng;
use regraft_anneal::{Annealer, MAX_WINDOW_GATES, Matcher, Tuning};
use regraft_check::Checker;
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_circuit::{Angle, Circuit, Cost, Coupling, Gate, Kind, Op};
use regraft_diff::Win;
use regraft_qasm::{read_angle, read_qasm};
use regraft_rules::Library;

fn annealer(library: &Arc<Library>, seed: u64) -> Annealer {
    Annealer::new(Arc::new(Matcher::new(Arc::clone(library))), seed)
}

fn parse(library: &Library, wires: u32, body: &str) -> Circuit {
    let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[{wires}]; {body}");
    read_qasm(text.as_bytes(), library.gate_set())
        .unwrap()
        .circuit
}

/// A window of the kinds that the library's moves start from. It may have others: those that it
/// defines, or those that it declares.
fn random_window(library: &Library, rng: &mut Rng) -> Circuit {
    let moves = library.moves();
    let is_met =
        |kind: &Kind| (moves.iter()).any(|&rule| library.rule(rule).unwrap().left[0].kind == *kind);
    let met = Vec::from_iter(library.gate_set().kinds().filter(is_met));
    window_of(&met, library, rng)
}

/// Random gates of the `pool` between neighbours on a line, with plain and awkward angles.
fn window_of(pool: &[Kind], library: &Library, rng: &mut Rng) -> Circuit {
    let gates = library.gate_set();
    let angles = [
        "pi/4", "-pi/4", "pi/2", "-pi/2", "pi", "0", "pi/3", "-pi/3", "0.1", "-0.1",
    ];
    let mut circuit = Circuit::new(rng.u32(2..7));
    for _ in 0..rng.usize(1..120) {
        let mut kinds = (0..2).map(|_| pool[usize::from(rng.u8(..pool.len() as u8))]);
        let kind = kinds
            .by_ref()
            .max_by_key(|&kind| gates.arity(kind))
            .unwrap();
        let angle = read_angle(rng.choice(angles).unwrap()).unwrap();
        let op = Op::new(
            kind,
            if gates.has_angle(kind) {
                angle
            } else {
                Angle::ZERO
            },
        );
        let low = rng.u32(..circuit.wires - 1);
        let [a, b] = if rng.bool() {
            [low, low + 1]
        } else {
            [low + 1, low]
        };
        let gate = if gates.arity(kind) == 2 {
            Gate::two(op, a, b)
        } else {
            Gate::one(op, a)
        };
        circuit.gates.push(gate);
    }
    circuit
}

/// `window` with every win in place. Panics if the wins overlap or leave a cycle.
fn apply(window: &Circuit, wins: &[Win]) -> Circuit {
    let mut gates = window.gates.clone();
    let mut lanes = vec![Vec::new(); window.wires as usize];
    for (number, gate) in gates.iter().enumerate() {
        gate.wires()
            .iter()
            .for_each(|&wire| lanes[wire as usize].push(number));
    }
    for win in wins {
        let (before, after) = (win.rewrite.before(), win.rewrite.after());
        let mut stretches = vec![(0, Vec::new(), Vec::new()); before.wires as usize];
        for (gate, &number) in before.gates.iter().zip(&win.consumed) {
            assert_eq!(gate.op, gates[number as usize].op);
            for (&wire, &real) in gate.wires().iter().zip(gates[number as usize].wires()) {
                stretches[wire as usize].0 = real;
                stretches[wire as usize].1.push(number as usize);
            }
        }
        for gate in &after.gates {
            gate.wires()
                .iter()
                .for_each(|&wire| stretches[wire as usize].2.push(gates.len()));
            gates.push(gate.map_wires(|wire| stretches[wire as usize].0));
        }
        for (wire, old, new) in stretches {
            let lane = &mut lanes[wire as usize];
            let start = lane
                .windows(old.len())
                .position(|part| part == old)
                .unwrap();
            lane.splice(start..start + old.len(), new);
        }
    }
    let mut result = Circuit::new(window.wires);
    while lanes.iter().any(|lane| !lane.is_empty()) {
        let is_first = |&number: &usize| {
            gates[number]
                .wires()
                .iter()
                .all(|&wire| lanes[wire as usize][0] == number)
        };
        let first = lanes
            .iter()
            .filter_map(|lane| lane.first().copied())
            .find(is_first);
        let gate = &gates[first.expect("the wins leave a cycle")];
        gate.wires()
            .iter()
            .for_each(|&wire| _ = lanes[wire as usize].remove(0));
        result.gates.push(gate.clone());
    }
    result
}

/// Checks every proof and the result, and returns the gain.
fn judge(checker: &Checker, window: &Circuit, wins: &[Win]) -> Cost {
    let gates = checker.library().gate_set();
    for win in wins {
        checker.check(Arc::new(win.rewrite.clone())).unwrap();
    }
    let result = apply(window, wins);
    assert!(equal_up_to_phase(gates, window, &result));
    gates.cost_of(window) - gates.cost_of(&result)
}

#[test]
fn wins_are_proved_and_keep_the_operation_with_every_built_in_library() {
    // As a job has them, and as they are listed.
    let all = Library::builtin_names().filter_map(Library::named);
    let listed = Library::builtin_names().filter_map(Library::named);
    for library in all
        .map(|library| Arc::new(library.with_lemmas()))
        .chain(listed)
    {
        let (checker, mut annealer) = (Checker::new(Arc::clone(&library)), annealer(&library, 1));
        let (mut rng, mut total, mut gain) = (Rng::with_seed(2), Cost::ZERO, Cost::ZERO);
        for _ in 0..300 {
            let window = random_window(&library, &mut rng);
            let wins = annealer.walk(&window, None, 1 << rng.u32(8..16), &|_| false);
            let gained = judge(&checker, &window, &wins);
            assert_eq!(gained > Cost::ZERO, !wins.is_empty());
            (total, gain) = (total + library.gate_set().cost_of(&window), gain + gained);
        }
        assert!(
            gain.two_qubit * 4 > total.two_qubit,
            "only {gain:?} of {total:?}"
        );
    }
}

#[test]
fn wins_are_sound_among_all_kinds_of_gate_in_every_form_of_a_built_in_library() {
    let listed = Library::builtin_names().filter_map(Library::named);
    for library in listed.flat_map(|listed| [Arc::new(listed.with_lemmas()), listed]) {
        let (checker, mut annealer) = (Checker::new(Arc::clone(&library)), annealer(&library, 1));
        let kinds = Vec::from_iter(library.gate_set().kinds());
        let (mut rng, mut total, mut gain) = (Rng::with_seed(2), Cost::ZERO, Cost::ZERO);
        for _ in 0..300 {
            let window = window_of(&kinds, &library, &mut rng);
            let wins = annealer.walk(&window, None, 1 << rng.u32(8..16), &|_| false);
            let gained = judge(&checker, &window, &wins);
            assert_eq!(gained > Cost::ZERO, !wins.is_empty());
            (total, gain) = (total + library.gate_set().cost_of(&window), gain + gained);
        }
        assert!(gain > Cost::ZERO, "no gain on {total:?}");
    }
}

#[test]
fn a_second_walk_can_drift_without_losing() {
    let library = Library::builtin();
    let (checker, mut annealer) = (Checker::new(Arc::clone(&library)), annealer(&library, 3));
    let (mut rng, mut level) = (Rng::with_seed(4), 0);
    for _ in 0..40 {
        let window = random_window(&library, &mut rng);
        let window = apply(&window, &annealer.walk(&window, None, 30_000, &|_| false));
        let wins = annealer.drift(&window, None, 10_000, &|_| false);
        let gain = judge(&checker, &window, &wins);
        assert!(gain >= Cost::ZERO);
        level += usize::from(gain == Cost::ZERO && !wins.is_empty());
    }
    assert!(level > 5);
}

#[test]
fn a_routed_window_stays_routed() {
    let library = Library::builtin();
    let (mut annealer, mut rng) = (annealer(&library, 5), Rng::with_seed(6));
    let line: Coupling = (0..6).map(|wire| (wire, wire + 1)).collect();
    let mut strays = |pairs| {
        let window = random_window(&library, &mut rng);
        let result = apply(&window, &annealer.walk(&window, pairs, 10_000, &|_| false));
        Coupling::of_circuit(&result)
            .pairs()
            .iter()
            .any(|&(a, b)| !line.allows(a, b))
    };
    assert!(!(0..60).any(|_| strays(Some(&line))));
    assert!((0..60).any(|_| strays(None)));
}

#[test]
fn gates_cancel_across_commuting_gates_but_not_across_fences() {
    let library = Library::builtin();
    let (checker, mut annealer) = (Checker::new(Arc::clone(&library)), annealer(&library, 7));
    let open = parse(
        &library,
        3,
        "cx q[0],q[1]; t q[0]; cx q[0],q[2]; x q[1]; cx q[0],q[1];",
    );
    let wins = annealer.walk(&open, None, 1_000, &|_| false);
    assert_eq!(judge(&checker, &open, &wins), Cost::new(2, 2));
    let fenced = parse(
        &library,
        2,
        "cx q[0],q[1]; barrier q; cx q[0],q[1]; reset q[0]; cx q[0],q[1];",
    );
    assert!(annealer.walk(&fenced, None, 10_000, &|_| false).is_empty());
}

#[test]
fn a_win_leaves_out_the_gates_that_only_wandered() {
    let library = Library::builtin();
    let gadget = "cx q[0],q[1]; rz(0.1) q[1]; cx q[0],q[1];";
    let window = parse(
        &library,
        4,
        &format!("{gadget} cx q[2],q[3]; cx q[2],q[3];"),
    );
    for seed in 0..5 {
        let mut wins = annealer(&library, seed).walk(&window, None, 100_000, &|_| false);
        assert_eq!(wins.len(), 1);
        wins[0].consumed.sort_unstable();
        assert_eq!(wins[0].consumed, [3, 4]);
    }
}

#[test]
fn a_seed_decides_the_wins() {
    let library = Library::builtin();
    let window = parse(
        &library,
        4,
        "ccx q[0],q[1],q[2]; ccx q[2],q[1],q[3]; ccx q[0],q[1],q[2];",
    );
    let [first, second] =
        [9, 9].map(|seed| annealer(&library, seed).walk(&window, None, 50_000, &|_| false));
    assert!(!first.is_empty());
    assert!(
        first
            .iter()
            .map(|win| &win.rewrite)
            .eq(second.iter().map(|win| &win.rewrite))
    );
}

#[test]
fn a_stopped_walk_returns_what_it_has() {
    let library = Library::builtin();
    let window = parse(&library, 2, "cx q[0],q[1]; cx q[0],q[1]; h q[0];");
    let (mut annealer, looks) = (annealer(&library, 10), Cell::new(0));
    let wins = annealer.walk(&window, None, u64::MAX, &|_| {
        looks.replace(looks.get() + 1) >= 3
    });
    assert_eq!(apply(&window, &wins).gates.len(), 1);
    assert!(annealer.tries() < 10_000);
}

#[test]
fn empty_and_oversized_windows_give_nothing() {
    let library = Library::builtin();
    let mut annealer = annealer(&library, 11);
    let oversized = parse(&library, 1, &"h q[0];".repeat(MAX_WINDOW_GATES + 1));
    for window in [Circuit::new(3), oversized] {
        assert!(annealer.walk(&window, None, 1_000, &|_| false).is_empty());
    }
}

#[test]
fn a_cold_walk_finds_a_pair_among_thousands_of_commuting_gates() {
    let library = Library::builtin();
    let fan: String = (1..3000)
        .chain([7])
        .map(|target| format!("cx q[0],q[{target}];"))
        .collect();
    let window = parse(&library, 3000, &fan);
    let mut annealer = annealer(&library, 12);
    annealer.tuning = Tuning {
        hot: 0.0,
        cold: 0.0,
        ..Tuning::default()
    };
    let wins = annealer.walk(&window, None, 30_000, &|_| false);
    let checker = Checker::new(Arc::clone(&library));
    let checked = wins
        .into_iter()
        .map(|win| checker.check(Arc::new(win.rewrite)).unwrap());
    let gain: Cost = checked
        .map(|checked| checked.rewrite().gain(library.gate_set()))
        .sum();
    assert_eq!(gain, Cost::new(2, 2));
}

#[test]
fn hot_walks_between_fences_are_proved_too() {
    for library in Library::builtin_names().filter_map(Library::named) {
        let (checker, mut annealer) = (Checker::new(Arc::clone(&library)), annealer(&library, 13));
        let mut rng = Rng::with_seed(14);
        for _ in 0..60 {
            let mut window = random_window(&library, &mut rng);
            let (at, wire) = (rng.usize(..window.gates.len()), rng.u32(1..window.wires));
            let fence = Gate::two(Op::plain(Kind::FENCE), 0, wire);
            window.gates.insert(at, fence.clone());
            annealer.tuning.hot = rng.f64();
            let wins = annealer.drift(&window, None, 10_000, &|_| false);
            assert!(apply(&window, &wins).gates.contains(&fence));
            for win in wins {
                checker.check(Arc::new(win.rewrite)).unwrap();
            }
        }
    }
}

/// What a walk gains that never goes uphill.
fn cold_gain(library: &Arc<Library>, window: &Circuit, pairs: Option<&Coupling>) -> i64 {
    let mut annealer = annealer(library, 1);
    annealer.tuning = Tuning {
        hot: 0.0,
        cold: 0.0,
        ..Tuning::default()
    };
    let wins = annealer.walk(window, pairs, 100 * window.gates.len() as u64, &|_| false);
    let result = apply(window, &wins);
    let allowed = |gate: &Gate| match (pairs, gate.wires()) {
        (Some(pairs), &[a, b]) => pairs.allows(a, b),
        _ => true,
    };
    assert!(result.gates.iter().all(allowed));
    judge(&Checker::new(Arc::clone(library)), window, &wins).two_qubit
}

#[test]
fn a_link_is_saved_by_moving_many_guests_to_the_other_wire_if_the_coupling_allows() {
    let guests: String = (2..8)
        .map(|wire| format!("cx q[1],q[{wire}]; t q[{wire}];"))
        .collect();
    let body = format!("cx q[0],q[1]; {guests} cx q[0],q[1]; cx q[1],q[0];");
    let library = Library::builtin();
    let window = parse(&library, 8, &body);
    assert_eq!(cold_gain(&library, &window, None), 2);
    assert_eq!(
        cold_gain(&library, &window, Some(&Coupling::of_circuit(&window))),
        0
    );
}

#[test]
fn links_between_two_wires_with_only_quarter_turns_come_down_to_three() {
    let (library, mut rng) = (Library::builtin(), Rng::with_seed(5));
    let gates = [
        "cx q[0],q[1];",
        "cx q[1],q[0];",
        "h q[0];",
        "h q[1];",
        "s q[0];",
        "sdg q[1];",
        "x q[0];",
    ];
    for _ in 0..100 {
        let body: String = (0..60).filter_map(|_| rng.choice(gates)).collect();
        let window = parse(&library, 2, &body);
        let links = library.gate_set().cost_of(&window).two_qubit;
        assert!(links - cold_gain(&library, &window, None) <= 3, "{body}");
    }
}
