//! The writer's order of measurements and the checker's, each against a naive model.

use rand::prelude::*;
use regraft_check::{MeasurementOrder, compare};
use regraft_circuit::{Circuit, Gate, Gates, in_written_order, sliced_in_written_order};
use regraft_qasm::{Basis, read_qasm};

/// The measurements of `graph`: each time, the first in `input` that waits for no other.
fn model(graph: &Circuit, input: &Circuit, measures: impl Fn(&Gate) -> bool) -> Vec<Gate> {
    let (mut left, mut order) = (graph.gates.clone(), Vec::new());
    while !left.is_empty() {
        let meet = |a: &Gate, b: &Gate| a.wires().iter().any(|it| b.wires().contains(it));
        let ready = (0..left.len()).filter(|&at| !left[..at].iter().any(|it| meet(it, &left[at])));
        let place = |gate| input.gates.iter().position(|it| it == gate && measures(it));
        let next = ready.min_by_key(|&at| place(&left[at])).unwrap();
        order.extend(Some(left.remove(next)).filter(&measures));
    }
    order
}

#[test]
fn measurements_keep_their_order_wherever_the_gates_allow() {
    let mut seen = [0; 2];
    for seed in 0..2000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut lines = Vec::from_iter((0..4).map(|it| format!("measure q[{it}] -> c[{it}];")));
        for _ in 0..random.random_range(0..5) {
            let (a, step) = (random.random_range(0..5), random.random_range(1..5));
            let name = ["cx", "barrier"][random.random_range(0..2)];
            lines.push(format!("{name} q[{a}],q[{}];", (a + step) % 5));
        }
        let [input, result] = [(); 2].map(|()| {
            lines.shuffle(&mut random);
            let text = format!(
                "OPENQASM 2.0; qreg q[6]; creg c[4]; {} x q[5];",
                lines.concat()
            );
            read_qasm(text.as_bytes(), &Basis::nam()).unwrap()
        });
        let (effects, input, result) = (input.frame.effects(), input.circuit, result.circuit);
        let measures = |gate: &Gate| effects.at(&gate.op).is_some_and(|it| it.measures);
        let expected = model(&result, &input, measures);
        let is_right = |it: &Circuit| it.gates.iter().filter(|it| measures(it)).eq(&expected);
        let (order, written) = (
            MeasurementOrder::of(&input, &effects),
            in_written_order(&result, &input, &effects),
        );
        assert_eq!(compare(&result, &written), Ok(()), "{seed}");
        assert!(
            is_right(&written) && order.check(&written).is_ok(),
            "{seed}"
        );
        let sliced =
            sliced_in_written_order(result.to_sliced(), &input, &effects, 1 + seed as usize % 5);
        assert_eq!(compare(&result, &sliced), Ok(()), "{seed}");
        assert!(
            is_right(&sliced.whole()) && order.check(&sliced).is_ok(),
            "{seed}"
        );
        assert_eq!(order.check(&result).is_ok(), is_right(&result), "{seed}");
        seen[usize::from(is_right(&result))] += 1;
    }
    assert!(seen.iter().all(|&count| count > 100), "{seen:?}");
}

#[test]
fn a_result_in_slices_ends_as_its_input_does() {
    let read = |body: &str| {
        let text = format!("OPENQASM 2.0; qreg q[4]; creg c[2]; {body}");
        read_qasm(text.as_bytes(), &Basis::nam()).unwrap()
    };
    let (first, last) = (
        "measure q[1] -> c[1];",
        "measure q[0] -> c[0]; barrier q[0],q[1],q[2];",
    );
    let input = read(&format!("reset q[2]; h q[3]; {first} reset q[2]; {last}"));
    let result = read(&format!("reset q[2]; reset q[2]; {first} {last} h q[3];")).circuit;
    let effects = input.frame.effects();
    let order = MeasurementOrder::of(&input.circuit, &effects);
    assert!(order.check(&result).is_err());
    for gates in 1..10 {
        let written = sliced_in_written_order(result.to_sliced(), &input.circuit, &effects, gates);
        assert!(order.check(&written).is_ok() && compare(&result, &written).is_ok());
    }
}
