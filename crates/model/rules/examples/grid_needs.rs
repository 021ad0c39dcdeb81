//! Writes `libraries/grid-needs.txt` again: the equalities by which the search's grid moves.
//!
//!     cargo run --release -p regraft-rules --example grid_needs
//!
//! Each family gives a left side and the shape of its right side. Of all circuits with that shape, the one
//! with the same tableau is taken. `provers/src/clifford/grid/identities.rs` describes the families.

use std::fmt::Write;

use itertools::{Itertools, iproduct};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/libraries/grid-needs.txt");
const HEADING: &str = "\
# Written by the `grid_needs` example. `needs.txt` gives the format.

stage dense_cliffords after pauli_networks: Rebuilding wide Clifford circuits
";
/// The needs of other stages that it uses too.
const SHARED: [&str; 3] = [
    "turn_idle_pair",
    "idle_pair_slides_control",
    "idle_pair_slides_target",
];
const PAULIS: [char; 4] = ['i', 'x', 'z', 'y'];

#[derive(Clone, Copy)]
enum Gate {
    H(u8),
    X(u8),
    /// So many quarter turns.
    Turn(u8, u8),
    /// The same, and a variable angle.
    Phase(u8, u8),
    Cx(u8, u8),
}
use Gate::{Cx, H, Phase, Turn, X};

/// The ways to fill one place of a right side.
type Choice = Vec<Vec<Gate>>;

fn spoke(pauli: char, hub: u8, wire: u8) -> Vec<Gate> {
    match pauli {
        'x' => vec![Cx(hub, wire)],
        'z' => vec![H(wire), Cx(hub, wire), H(wire)],
        'y' => vec![Turn(wire, 3), Cx(hub, wire), Turn(wire, 1)],
        _ => Vec::new(),
    }
}

fn any_spoke(hub: u8, wire: u8) -> Choice {
    PAULIS.map(|pauli| spoke(pauli, hub, wire)).into()
}

fn any(gate: fn(u8, u8) -> Gate, wire: u8) -> Choice {
    (0..4).map(|count| vec![gate(wire, count)]).collect()
}

fn any_sign(wire: u8) -> Choice {
    vec![Vec::new(), vec![Turn(wire, 2)]]
}

fn just(gates: &[Gate]) -> Choice {
    vec![gates.to_vec()]
}

/// What `gates` make of the `X` and the `Z` of each wire, with signs. A variable angle counts as zero.
fn tableau(gates: &[Gate]) -> Vec<(u8, u8, u8)> {
    let quarter =
        |(x, z, sign): (u8, u8, u8), w: u8| (x, z ^ (x & 1 << w), sign ^ (x & z) >> w & 1);
    let follow = |(x, z, sign): (u8, u8, u8), gate: &Gate| match *gate {
        H(w) => {
            let change = (x ^ z) & 1 << w;
            (x ^ change, z ^ change, sign ^ (x & z) >> w & 1)
        }
        X(w) => (x, z, sign ^ z >> w & 1),
        Turn(w, count) | Phase(w, count) => (0..count).fold((x, z, sign), |it, _| quarter(it, w)),
        Cx(c, t) => (
            x ^ (x >> c & 1) << t,
            z ^ (z >> t & 1) << c,
            sign ^ x >> c & z >> t & !(x >> t ^ z >> c) & 1,
        ),
    };
    let rows = (0..6).flat_map(|wire| [(1 << wire, 0, 0), (0, 1 << wire, 0)]);
    rows.map(|row| gates.iter().fold(row, follow)).collect()
}

fn spelt(gates: &[Gate]) -> String {
    let spell = |gate: &Gate| match *gate {
        H(w) => format!("h {w}"),
        X(w) => format!("x {w}"),
        Turn(w, n) => format!("rz({}) {w}", ["0", "pi/2", "pi", "-pi/2"][usize::from(n)]),
        Phase(w, n) => format!("rz(a{}) {w}", ["", "+pi/2", "+pi", "-pi/2"][usize::from(n)]),
        Cx(c, t) => format!("cx {c} {t}"),
    };
    match gates {
        [] => "nothing".into(),
        _ => gates.iter().map(spell).join("; "),
    }
}

struct Needs(String);

impl Needs {
    /// A need that reads in one direction of time.
    fn add(&mut self, name: &str, left: &[Vec<Gate>], right: &[Choice]) {
        let left = left.concat();
        let mut rights = right.iter().cloned().multi_cartesian_product();
        let right = rights.find(|right| tableau(&right.concat()) == tableau(&left));
        let right = right.unwrap_or_else(|| panic!("{name} has no right side"));
        let [left, right] = [left, right.concat()].map(|side| spelt(&side));
        writeln!(self.0, "grid_{name}: {left} -> {right}").expect("a string takes any text");
    }

    /// One for travel forwards, and one with the parts in the other order.
    fn both(&mut self, name: &str, mut left: Vec<Vec<Gate>>, mut right: Vec<Choice>) {
        for direction in ["on", "back"] {
            self.add(&format!("{name}_{direction}"), &left, &right);
            left.reverse();
            right.reverse();
        }
    }

    /// How a carrier starts, goes through two fans, and ends.
    fn carriers(&mut self) {
        let carrier = |pauli| vec![vec![Phase(0, 0)], spoke(pauli, 0, 1)];
        let any_carrier = || vec![any(Phase, 0), any_spoke(0, 1)];
        let cz = spoke('z', 0, 1);
        for (k, a, b) in iproduct!(PAULIS, PAULIS, PAULIS) {
            let (first, second) = (spoke(a, 0, 2), spoke(b, 1, 2));
            let (any_first, any_second) = (any_spoke(0, 2), just(&second));
            let is_stray = matches!(k, 'x' | 'y');
            let orders = [
                ("exchange", [&first, &second], [&any_second, &any_first]),
                ("enter", [&first, &second], [&any_first, &any_second]),
                ("leave", [&second, &first], [&any_second, &any_first]),
            ];
            let is_connected = [k, a, b].iter().filter(|&&it| it != 'i').count() >= 2;
            let count = usize::from(is_connected) * if is_stray { 3 } else { 1 };
            for (name, left, right) in orders.into_iter().take(count) {
                let bare = usize::from(!is_stray);
                self.both(
                    &format!("{name}_{k}{a}{b}"),
                    [&carrier(k)[bare..], &left.map(Vec::clone)].concat(),
                    [&right.map(Vec::clone), &any_carrier()[bare..]].concat(),
                );
            }
        }
        for k in ['x', 'y'] {
            for behind in ['i', 'z'] {
                let right = vec![just(&spoke(behind, 0, 1)), any(Turn, 0), any_spoke(0, 1)];
                self.both(&format!("launch_{k}{behind}"), vec![spoke(k, 0, 1)], right);
            }
            for (count, name) in (0..).zip(PAULIS) {
                let turn = vec![Turn(1, count)];
                let right = [vec![just(&turn)], any_carrier()].concat();
                let left = [carrier(k), vec![turn]].concat();
                self.both(&format!("slot_{k}{name}"), left, right);
            }
            let left = [carrier(k), vec![cz.clone()]].concat();
            self.both(&format!("join_{k}"), left, any_carrier());
        }
        for (count, name) in (0..).zip(PAULIS) {
            let right = vec![any(Phase, 0), just(&[Turn(0, count)]), just(&[Cx(0, 1)])];
            let left = vec![vec![Cx(0, 1)], vec![Phase(0, 0)]];
            self.both(&format!("borrow_{name}"), left, right);
        }
        let hadamards = [H(0), H(1)];
        let left = vec![vec![Cx(0, 1)], vec![H(0)], vec![H(1)]];
        let right = [&hadamards[..1], &hadamards[1..], &[Cx(1, 0)]].map(just);
        self.both("middle_", left, right.into());
        self.both("turn_", vec![cz.clone()], vec![any_spoke(1, 0)]);
        self.both("cancel_", vec![cz.clone(), cz], vec![just(&[])]);
    }

    /// How gates pass spokes and swaps.
    fn passings(&mut self) {
        for (k, a, b) in iproduct!(PAULIS, PAULIS, PAULIS) {
            if k != 'i' && [a, b] != ['i'; 2] {
                let gate = spoke(k, 0, 1);
                let right = vec![any_spoke(2, 0), any_spoke(2, 1), any_sign(2), just(&gate)];
                let left = vec![gate, spoke(a, 2, 0), spoke(b, 2, 1)];
                self.both(&format!("pass_{k}{a}{b}"), left, right);
            }
        }
        for (k, a) in iproduct!(&PAULIS[1..], &PAULIS[1..]) {
            let right = vec![any_spoke(0, 1), [just(&[]), any(Turn, 0)].concat()];
            let left = vec![spoke(*k, 0, 1), spoke(*a, 0, 1)];
            self.both(&format!("merge_{k}{a}"), left, right);
        }
        for ((kept, local), a) in iproduct!([('y', H(1)), ('z', Turn(1, 1))], ['x', 'z', 'y']) {
            let right = vec![any_spoke(0, 1), any_sign(0), just(&[local])];
            let left = vec![vec![local], spoke(a, 0, 1)];
            self.both(&format!("local_{kept}{a}"), left, right);
        }
        for (count, name) in (1..).zip(PAULIS) {
            for (kind, gate) in [('i', Phase(0, 0)), ('x', Cx(0, count + 1))] {
                let passed = Vec::from_iter((1..=count).map(|wire| vec![Cx(0, wire)]));
                let right = passed.iter().map(|it| just(it)).chain([just(&[gate])]);
                let left = [vec![vec![gate]], passed.clone()].concat();
                self.both(&format!("slide_{kind}{name}"), left, right.collect());
            }
        }
        let swap = [Cx(0, 1), Cx(1, 0), Cx(0, 1)];
        let ports = |wire| [Phase(wire, 0), Cx(wire, 2), Cx(2, wire), H(wire)];
        for (port, wire) in iproduct!(0..4, 0..2) {
            let name = format!("swap_{}{}", PAULIS[port], PAULIS[usize::from(wire)]);
            let left = [ports(wire)[port]].into_iter().chain(swap);
            let right = swap.into_iter().chain([ports(1 - wire)[port]]);
            let (left, right) = (left.map(|it| vec![it]), right.map(|it| just(&[it])));
            self.both(&name, left.collect(), right.collect());
        }
    }

    /// How a wire's middle is made and changed, and how gates become spokes.
    fn edges(&mut self) {
        let h = || just(&[H(0)]);
        for (far, near) in iproduct!(0..4, 0..4) {
            let left = vec![vec![Turn(0, far)], vec![H(0)], vec![Turn(0, near)]];
            let shed = if near % 2 == 0 { h() } else { just(&[]) };
            let [far, near] = [far, near].map(|count| PAULIS[usize::from(count)]);
            let right = vec![shed, any(Turn, 0), h(), any(Turn, 0), h()];
            self.both(&format!("tilt_{far}{near}"), left, right);
        }
        let right = vec![any(Phase, 0), just(&[Turn(0, 1)])];
        self.both("shed_", vec![vec![Phase(0, 0)]], right);
        for pauli in ['z', 'y'] {
            let right = vec![just(&spoke(pauli, 0, 1)); 2];
            self.add(
                &format!("twins_{pauli}_on"),
                &vec![vec![Cx(0, 1)]; 2],
                &right,
            );
        }
        for (name, local) in PAULIS.into_iter().zip([H(1), Turn(1, 1), Turn(1, 3)]) {
            let right = [any_spoke(0, 1), any_sign(0), just(&[local])];
            self.add(
                &format!("dress_{name}_on"),
                &[vec![local, Cx(0, 1)]],
                &right,
            );
        }
        let right = [just(&[Phase(0, 0), H(0), Turn(0, 0), H(0)])];
        self.add("renew__on", &[vec![Phase(0, 0)]], &right);
        let ports = ["rz", "control", "target", "h", "x"];
        let gates = [Phase(0, 0), Cx(0, 1), Cx(1, 0), H(0), X(0)];
        for (at, (port, gate)) in ports.into_iter().zip(gates).enumerate() {
            let name = format!("open_{}{}_on", PAULIS[at / 4], PAULIS[at % 4]);
            let right = [just(&[Turn(0, 0), H(0), Turn(0, 0), H(0), gate])];
            self.add(&name, &[vec![gate]], &right);
            self.0 += &format!("idle_pair_past_{port}: same\n{port}_past_idle_pair: same\n");
        }
    }
}

fn main() -> std::io::Result<()> {
    let mut needs = Needs(HEADING.to_owned());
    needs.0.extend(SHARED.map(|name| format!("{name}: same\n")));
    needs.edges();
    needs.passings();
    needs.carriers();
    std::fs::write(PATH, needs.0)
}
