//! Circuits for the tests, in the built-in gate set.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use regraft_circuit::{Angle, Circuit, Gate, Op};
use regraft_rules::Library;

pub const EIGHTH: u64 = 1 << 61;

fn op(name: &str, turns: u64) -> Op {
    Op::new(
        Library::builtin().gate_set().kind(name).unwrap(),
        Angle::from_turns(turns),
    )
}

pub fn h(wire: u32) -> Gate {
    Gate::one(op("h", 0), wire)
}

pub fn x(wire: u32) -> Gate {
    Gate::one(op("x", 0), wire)
}

pub fn rz(turns: u64, wire: u32) -> Gate {
    Gate::one(op("rz", turns), wire)
}

pub fn cx(control: u32, target: u32) -> Gate {
    Gate::two(op("cx", 0), control, target)
}

pub fn circuit(gates: impl IntoIterator<Item = Gate>) -> Circuit {
    gates.into_iter().collect()
}

/// A rotation on the parity of two qubits.
pub fn gadget(turns: u64, a: u32, b: u32) -> [Gate; 3] {
    [cx(a, b), rz(turns, b), cx(a, b)]
}

/// The usual decomposition, with six `cx`.
pub fn toffoli(a: u32, b: u32, target: u32) -> Vec<Gate> {
    let (plus, minus) = (EIGHTH, EIGHTH.wrapping_neg());
    let mut gates = vec![h(target)];
    for (control, turns) in [(b, minus), (a, plus), (b, minus), (a, plus)] {
        gates.extend([cx(control, target), rz(turns, target)]);
    }
    gates.extend(gadget(minus, a, b));
    gates.extend([rz(plus, a), rz(plus, b), h(target)]);
    gates
}

/// A mix of Toffolis, gadgets with arbitrary angles and single gates, on three wires or more.
pub fn random(wires: u32, pieces: usize, seed: u64) -> Circuit {
    let mut rng = SmallRng::seed_from_u64(seed);
    circuit((0..pieces).flat_map(|_| {
        let three = rand::seq::index::sample(&mut rng, wires as usize, 3);
        let [a, b, c] = [0, 1, 2].map(|at| three.index(at) as u32);
        match rng.random_range(0..8) {
            0 => toffoli(a, b, c),
            1 => gadget(rng.random(), a, b).to_vec(),
            2 => vec![h(a)],
            3 => vec![x(a)],
            4 => vec![rz(rng.random_range(0..8) * EIGHTH, a)],
            _ => vec![cx(a, b)],
        }
    }))
}

/// Puts `count` stray gates in at random places.
pub fn disturb(gates: &mut Vec<Gate>, wires: u32, count: u64, rng: &mut SmallRng) {
    for _ in 0..count {
        let (a, step) = (rng.random_range(0..wires), rng.random_range(1..wires));
        let strays = [h(a), x(a), rz(rng.random(), a), cx(a, (a + step) % wires)];
        let stray = strays[rng.random_range(0..4)].clone();
        gates.insert(rng.random_range(0..gates.len()), stray);
    }
}

/// Spells each `cx` anew: either way round, amid quarter turns and flips that leave it as it is.
pub fn disguised(plain: &Circuit, seed: u64) -> Circuit {
    let mut rng = SmallRng::seed_from_u64(seed);
    circuit(plain.gates.iter().flat_map(|gate| {
        let &[a, b] = gate.wires() else {
            return vec![gate.clone()];
        };
        let core = match rng.random_range(0..3) {
            0 => vec![h(a), h(b), cx(b, a), h(a), h(b)],
            1 => vec![x(a), cx(a, b), x(a), x(b)],
            _ => vec![
                rz(4 * EIGHTH, b),
                cx(a, b),
                rz(4 * EIGHTH, a),
                rz(4 * EIGHTH, b),
            ],
        };
        let twist = |[p, q]: [u64; 2]| [rz(p, a), h(b), rz(q, b), h(b)];
        let turns = [(); 2].map(|()| rng.random_range(0..4) * 2 * EIGHTH);
        [
            &twist(turns)[..],
            &core,
            &twist(turns.map(u64::wrapping_neg)),
        ]
        .concat()
    }))
}

/// A doubly controlled sign, with its wires in any order, either sign, its pair either way round,
/// and forwards or backwards.
pub fn spelt_anyhow(mut wires: [u32; 3], rng: &mut SmallRng) -> Vec<Gate> {
    wires.shuffle(rng);
    let [a, b, c] = wires;
    let (from, onto) = if rng.random() { (a, b) } else { (b, a) };
    let mut gates = toffoli(a, b, c)[1..9].to_vec();
    gates.extend([rz(EIGHTH, onto), cx(from, onto), rz(EIGHTH, from)]);
    gates.extend([rz(EIGHTH.wrapping_neg(), onto), cx(from, onto)]);
    if rng.random() {
        gates.reverse();
    }
    let sign = if rng.random() { 1 } else { -1 };
    let signed = |gate: Gate| Gate {
        op: Op::new(gate.op.kind, gate.op.angle.times(sign)),
        ..gate
    };
    gates.into_iter().map(signed).collect()
}
