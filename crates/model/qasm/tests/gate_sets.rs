//! The standard gates, and their lowering to different libraries.

mod common;

use common::{HEADER_2, assert_same_matrix, device_gates, lowered_in, read_in};
use regraft_circuit::GateSetError;
use regraft_circuit::simulate::State;
use regraft_qasm::{Basis, Program, read_qasm_with_phase};

/// A call of each standard gate, after the number of `cx` that it lowers to.
const CALLS: &[(i64, &str)] = &[
    (
        0,
        "id;u0(1);h;x;y;z;s;sdg;t;tdg;sx;sxdg;p(7.1);u1(7.1);phase(7.1);rx(7.1);ry(7.1);rz(7.1)",
    ),
    (0, "r(1,2);u2(1,2);u3(7,2,3);u(7,2,3);U(7,2,3)"),
    (1, "cx;CX;cy;cz;ch;ecr"),
    (
        2,
        "crx(7);cry(7);crz(7);cp(7);cu1(7);cphase(7);cs;csdg;csx;cu(7,2,3,4);cu3(7,2,3)",
    ),
    (2, "rxx(7);ryy(7);rzz(7);rzx(7);dcx;iswap"),
    (3, "swap;rccx"),
    (6, "ccx;ccz;rc3x"),
    (7, "cswap"),
    (14, "c3x;c3sqrtx"),
    (30, "c4x"),
];

/// Each call as a statement on as many qubits as it takes, with its cost.
fn statements() -> impl Iterator<Item = (i64, String)> {
    let on_qubits = |head: &str| {
        let operands = ["q[3]", "q[0]", "q[2]", "q[4]", "q[1]"];
        let mut statements =
            (1..=5).map(|arity| format!("{head} {};", operands[..arity].join(",")));
        statements
            .find(|statement| common::read(&file(statement)).is_ok())
            .unwrap()
    };
    CALLS
        .iter()
        .flat_map(move |&(cost, heads)| heads.split(';').map(move |head| (cost, on_qubits(head))))
}

fn file(body: &str) -> String {
    format!("qreg q[5]; creg c[1]; {body}")
}

/// The state after the file, global phase included, is `other` times e^{i·result}.
fn phase_over(source: &str, gate_set: &Basis, other: &Basis) -> Option<f64> {
    let [ours, theirs] = [gate_set, other].map(|gate_set| {
        let (Program { circuit, .. }, phase) =
            read_qasm_with_phase(source.as_bytes(), gate_set).unwrap();
        (
            State::random(circuit.wires, 7).after(gate_set, &circuit),
            phase.radians(),
        )
    });
    Some(ours.0.phase_over(&theirs.0)? + ours.1 - theirs.1)
}

#[test]
fn each_gate_lowers_to_its_known_number_of_cx() {
    let gate_set = Basis::nam();
    for (cost, statement) in statements() {
        let circuit = read_in(&file(&statement), &gate_set).unwrap().circuit;
        assert_eq!(gate_set.cost_of(&circuit).two_qubit, cost, "{statement}");
    }
}

#[test]
fn every_library_gives_each_gate_the_same_matrix() {
    let names =
        "h x y z s sdg t tdg sx sxdg p u1 rx ry rz cx cy cz ch swap iswap ecr cp cu1 rxx ryy rzz";
    let everything = Basis::new(
        &names.split(' ').map(|name| (name, 0)).collect::<Vec<_>>(),
        "",
    )
    .unwrap();
    let rotations = "gate rz(a) q { p(a) q; } gate x q { rx(pi) q; } gate h q { ry(pi/2) q; x q; }";
    let rotations = Basis::new(&[("p", 0), ("rx", 0), ("ry", 0), ("cx", 1)], rotations).unwrap();
    for gate_set in [everything, rotations, device_gates()] {
        for (_, statement) in statements() {
            let error = phase_over(&file(&statement), &gate_set, &Basis::nam());
            assert!(
                error.is_some_and(|error| (error / 2.0).sin().abs() < 1e-9),
                "{statement} {error:?}"
            );
            read_in(&file(&statement), &gate_set).unwrap();
        }
    }
}

#[test]
fn controlled_gates_are_their_targets_under_a_control() {
    // With a control flipped in between, a controlled gate acts exactly once on every state.
    let pairs = "cx=x;cy=y;cz=z;ch=h;csx=sx;cs=s;crx(7)=rx(7);cry(7)=ry(7);crz(7)=rz(7);cp(7)=p(7);cu3(7,2,3)=u3(7,2,3)";
    let wider = [
        ("ccx", "cx", 2),
        ("ccz", "cz", 2),
        ("cswap", "swap", 2),
        ("c3x", "ccx", 3),
        ("c4x", "c3x", 4),
    ];
    let pairs = pairs
        .split(';')
        .filter_map(|pair| pair.split_once('='))
        .map(|(a, b)| (a, b, 1));
    for (controlled, target, arity) in pairs.chain(wider) {
        let qubits = ["q[1]", "q[2]", "q[3]", "q[4]"][..arity].join(",");
        let twice = format!("{controlled} q[0],{qubits}; x q[0];").repeat(2);
        assert_same_matrix(
            &file(&twice),
            &file(&format!("{target} {qubits};")),
            &Basis::nam(),
        );
    }
}

#[test]
fn each_gate_can_be_conditioned_in_both_versions() {
    for (_, statement) in statements() {
        for (version, gate_set) in [(2, Basis::nam()), (3, Basis::nam()), (2, device_gates())] {
            let source = format!(
                "OPENQASM {version}.0; {}",
                file(&format!("if(c==1) {statement}"))
            );
            assert_eq!(
                read_in(&source, &gate_set).unwrap().circuit.depth(),
                0,
                "{statement}"
            );
        }
    }
}

#[test]
fn what_a_library_cannot_express_is_a_fence() {
    let gate_set = Basis::new(&[("h", 0), ("s", 0), ("t", 0), ("tdg", 0), ("cx", 1)], "").unwrap();
    assert_eq!(
        lowered_in(
            HEADER_2,
            "rz(3*pi/4) q[0]; sdg q[1]; rx(0.3) q[2]; x q[3];",
            &gate_set
        ),
        "s q[0]; t q[0]; tdg q[1]; tdg q[1]; h q[2]; rz(0.3) q[2]; h q[2]; x q[3];"
    );
    let source = file("rz(-7*pi/4) q[0]; cs q[0],q[1];");
    assert!(
        (phase_over(&source, &gate_set, &Basis::nam()).unwrap() / 2.0)
            .sin()
            .abs()
            < 1e-9
    );
}

#[test]
fn bad_gate_sets_are_refused() {
    let error = |gates: &[_], definitions| Basis::new(gates, definitions).unwrap_err();
    assert_eq!(
        error(&[("crz", 1)], ""),
        GateSetError::Unsuitable("crz".into()).into()
    );
    assert_eq!(
        error(&[("h", 0), ("h", 1)], ""),
        GateSetError::Repeated("h".into()).into()
    );
    for (definitions, cause) in [
        ("gate h a { sx a; }", "definition of `h`"),
        ("gate x a { sx a; sx a; rz(1e-13) a; }", "definition of `x`"),
        ("gate p(t) a { rz(-t) a; }", "definition of `p`"),
        ("gate x a { h a; z a; h a; }", "unknown gate `h`"),
        ("gate mine a { sx a; }", "not a standard gate"),
        ("gate sx a { }", "defined twice"),
    ] {
        let error = error(&[("rz", 0), ("sx", 0)], definitions).to_string();
        assert!(error.contains(cause), "{error}");
    }
}
