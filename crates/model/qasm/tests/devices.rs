//! Which circuits may have been routed for a device.

mod common;

fn is_kept(pairs: impl IntoIterator<Item = (u32, u32)>, more: &str) -> bool {
    let gates = pairs.into_iter().map(|(a, b)| format!("cx q[{a}],q[{b}];"));
    let source = format!(
        "OPENQASM 2.0; qreg q[64]; {} {more}",
        String::from_iter(gates)
    );
    common::read(&source)
        .unwrap()
        .coupling_if_routed()
        .is_some()
}

/// The pairs of an 8 by 8 lattice whose qubits are coupled to those these steps away.
fn lattice(steps: &[(i32, i32)]) -> Vec<(u32, u32)> {
    let site =
        |x: i32, y: i32| ((0..8).contains(&x) && (0..8).contains(&y)).then_some((8 * y + x) as u32);
    let from = |at: i32| {
        steps
            .iter()
            .filter_map(move |(x, y)| Some((at as u32, site(at % 8 + x, at / 8 + y)?)))
    };
    (0..64).flat_map(from).collect()
}

fn complete(qubits: u32) -> impl Iterator<Item = (u32, u32)> {
    (0..qubits).flat_map(|b| (0..b).map(move |a| (a, b)))
}

#[test]
fn a_circuit_for_any_chip_keeps_its_pairs() {
    let steps = [(1, 0), (0, 1), (1, 1), (-1, 1)];
    for directions in 1..=4 {
        assert!(is_kept(lattice(&steps[..directions]), ""), "{directions}");
    }
    assert!(is_kept(
        [(0, 1), (0, 2), (1, 2), (2, 3), (2, 4), (3, 4)],
        ""
    ));
    assert!(is_kept((1..25).map(|leaf| (0, leaf)), ""));
    assert!(is_kept(
        complete(3),
        "gate block a,b,c { cx a,b; } block q[0],q[1],q[2];"
    ));
}

#[test]
fn a_circuit_that_no_router_leaves_is_freed() {
    assert!(!is_kept(complete(6), ""));
    assert!(!is_kept((1..12).map(|leaf| (0, leaf)).chain([(1, 2)]), ""));
    assert!(!is_kept([], "ccx q[0],q[1],q[2];"));
    assert!(!is_kept(
        [],
        "gate own a,b,c { ccz a,b,c; } own q[0],q[1],q[2];"
    ));
}
