//! The steps that are found, and those that the checker takes, against a simulator.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use regraft_check::{ProofError, Reduced, Stretch, pack_zeros, reduce};
use regraft_circuit::simulate::{Complex64, State, matrix};
use regraft_circuit::{Circuit, Gates, Held, Kind};
use regraft_qasm::{KnownZeros, Program, ZeroList, read_qasm};
use regraft_rules::{Library, ZERO_RULES, sample};
use regraft_zeros::find;

const QUBITS: u32 = 5;
/// Qualtran's, which is a Toffoli gate only onto a 0.
const AND: &str = "gate conj a,b,q { h q; t q; cx a,q; cx b,q; cx q,a; cx q,b; tdg a; tdg b; t q; cx q,a; cx q,b; h q; s q; }";

struct Case {
    library: Arc<Library>,
    input: Program,
    assumed: KnownZeros,
}

impl Case {
    fn new(zeros: &str, body: &str) -> Self {
        let library = sample::library("gate rzz cost 1\n");
        let head = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[{QUBITS}]; creg c[1];");
        let text = [&head, AND, body].concat();
        let input = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
        let assumed = zeros.parse::<ZeroList>().unwrap().for_frame(&input.frame);
        Self {
            assumed: assumed.unwrap(),
            library,
            input,
        }
    }

    fn random(rng: &mut SmallRng, gates: usize) -> Self {
        let names = "x 1,x 1,x 1,h 1,t 1,rz(0.3) 1,cx 2,cx 2,cz 2,cp(0.7) 2,rzz(0.2) 2,swap 2,ccx 3,ccz 3,rccx 3,conj 3,cswap 3";
        let (names, mut qubits) = (Vec::from_iter(names.split(',')), Vec::from_iter(0..QUBITS));
        let mut gate = |rng: &mut SmallRng| {
            let (name, arity) = names.choose(rng).unwrap().split_once(' ').unwrap();
            qubits.shuffle(rng);
            let operands = qubits[..arity.parse().unwrap()].iter();
            let operands = Vec::from_iter(operands.map(|it| format!("q[{it}]")));
            format!("{name} {};", operands.join(","))
        };
        let ones = ["", "x q[1];", "x q[0]; x q[1];"].choose(rng).unwrap();
        let body = ones.to_string() + &String::from_iter((0..gates).map(|_| gate(rng)));
        Self::new(["0-1", "0-2", "1-4"].choose(rng).unwrap(), &body)
    }

    fn reduce(&self, block: &[u8]) -> Result<Reduced, ProofError> {
        reduce((&self.library, &self.input), (block, &self.assumed), false)
    }

    fn found(&self) -> Option<Reduced> {
        let found = find(
            (&self.library, &self.input),
            &self.assumed,
            &Held::default(),
        );
        Some(self.reduce(&found.unwrap()?.block).unwrap())
    }

    fn two_qubit(&self) -> i64 {
        let own = || {
            self.library
                .gate_set()
                .cost_of(&self.input.circuit)
                .two_qubit
        };
        self.found().map_or_else(own, |it| it.zeros.two_qubit)
    }

    fn with(&self, stretches: &[Stretch]) -> Result<Reduced, ProofError> {
        let packed = Vec::from_iter(stretches.iter().flat_map(|it| it.pack().unwrap()));
        self.reduce(&pack_zeros(&self.input.circuit, &self.assumed, &packed))
    }

    fn with_steps(&self, steps: &[[u32; 2]]) -> Result<Reduced, ProofError> {
        let order = Vec::from_iter(Some(0..self.input.circuit.gates.len() as u32));
        let steps = steps.to_vec();
        self.with(&[Stretch { order, steps }])
    }

    #[track_caller]
    fn assert_equal(&self, reduced: &Reduced) {
        let (gates, mut start) = (self.library.gate_set(), State::random(QUBITS + 1, 1));
        let mut projector = matrix(gates, gates.kind("rz").unwrap(), 0.0);
        projector[1][1] = Complex64::ZERO;
        (self.assumed.qubits()).for_each(|it| start.apply_matrix(&projector, &[it]));
        let run = |circuit: &Circuit| start.clone().after(gates, circuit);
        let phase = run(&self.input.circuit).phase_over(&run(&reduced.program.circuit.whole()));
        let error = phase.expect("they are equal") - reduced.phase.radians();
        assert!((Complex64::cis(error) - 1.0).norm() < 1e-9);
    }
}

/// The same graph, with its gates in a random order.
fn shuffled(circuit: &Circuit, rng: &mut SmallRng) -> Circuit {
    let mut circuit = circuit.clone();
    for _ in 0..40 * circuit.gates.len() {
        let at = rng.random_range(1..circuit.gates.len());
        let [one, next] = [at - 1, at].map(|it| circuit.gates[it].wires());
        if !one.iter().any(|it| next.contains(it)) {
            circuit.gates.swap(at - 1, at);
        }
    }
    circuit
}

#[test]
fn a_reduced_circuit_equals_its_input_on_the_assumed_states_however_it_is_listed() {
    let (mut rng, mut reduced) = (SmallRng::seed_from_u64(1), 0);
    for _ in 0..1_000 {
        let mut case = Case::random(&mut rng, 10);
        case.input.circuit = shuffled(&case.input.circuit, &mut rng);
        reduced += case
            .found()
            .inspect(|it| case.assert_equal(it))
            .iter()
            .count();
    }
    assert!(reduced > 900, "{reduced}");
}

#[test]
fn whatever_steps_the_checker_takes_keep_the_circuit_equal() {
    let (mut rng, mut taken) = (SmallRng::seed_from_u64(2), BTreeSet::new());
    let rules = sample::library("").zero_rules().len() as u32;
    for _ in 0..400 {
        let (case, mut steps) = (Case::random(&mut rng, 2), Vec::new());
        let mut kept = 0;
        while kept < 2 {
            let holds = |&rule: &u32| {
                case.with_steps(&[&steps[..], &[[kept, rule]]].concat())
                    .is_ok()
            };
            let all = Vec::from_iter((0..rules).filter(holds));
            let new = Vec::from_iter(all.iter().filter(|it| !taken.contains(*it)));
            match new.first().copied().or(all.choose(&mut rng)) {
                Some(&rule) => {
                    steps.push([std::mem::take(&mut kept), rule]);
                    case.assert_equal(&case.with_steps(&steps).unwrap());
                    taken.insert(rule);
                }
                None => kept += 1,
            }
        }
    }
    assert_eq!(taken, (0..rules).collect());
}

#[test]
fn each_block_is_found_as_files_write_it() {
    for (zeros, body, left) in [
        ("0", "ccx q[0],q[1],q[2];", 0),
        ("1", "x q[1]; ccx q[0],q[1],q[2];", 1),
        ("2", "ccx q[0],q[1],q[2];", 3),
        ("2", "conj q[0],q[1],q[2];", 3),
        ("1-2", "x q[1]; conj q[0],q[1],q[2];", 1),
        (
            "0-2",
            "x q[0]; x q[1]; ccx q[0],q[1],q[2]; ccx q[2],q[3],q[4];",
            1,
        ),
        ("1-2", "rccx q[0],q[1],q[2]; cx q[2],q[3];", 0),
        (
            "2",
            "ccz q[0],q[1],q[2]; cz q[3],q[2]; cp(0.3) q[4],q[2];",
            0,
        ),
        ("1", "cswap q[0],q[1],q[2];", 4),
        ("1", "swap q[0],q[1]; cx q[0],q[2];", 2),
    ] {
        let mut case = Case::new(zeros, body);
        assert_eq!(case.two_qubit(), left, "{body}");
        case.input.circuit = shuffled(&case.input.circuit, &mut SmallRng::seed_from_u64(3));
        assert_eq!(case.two_qubit(), left, "{body}");
    }
}

#[test]
fn a_toffoli_gate_that_a_later_one_undoes_is_left_to_the_search() {
    let pair =
        |between: &str| format!("ccx q[0],q[1],q[2]; cx q[2],q[3]; {between} ccx q[1],q[0],q[2];");
    assert_eq!(Case::new("2", &pair("")).two_qubit(), 13);
    assert_eq!(Case::new("2,resets", &pair("reset q[2];")).two_qubit(), 7);
}

#[test]
fn only_barriers_and_diagonal_gates_keep_a_value_and_only_a_plain_reset_gives_one() {
    for (zeros, fences, is_known) in [
        ("all", "barrier q;", true),
        (
            "resets",
            "reset q; barrier q[0],q[1],q[4]; barrier q;",
            true,
        ),
        ("resets", "h q[0]; reset q[0];", true),
        ("all", "h q[0]; reset q[0];", false),
        ("resets", "reset q[1];", false),
        ("resets", "if(c==1) reset q[0];", false),
        ("all,resets", "if(c==1) x q[0];", false),
        ("all", "if(c==1) cz q[3],q[0]; if(c==0) t q;", true),
        ("resets", "if(c==1) cz q[3],q[0];", false),
        ("all", "if(c==1) cx q[3],q[0];", false),
        (
            "all,resets",
            "if(c==1) ccx q[3],q[4],q[0]; barrier q;",
            false,
        ),
        ("all,resets", "barrier q; if(c==1) x q;", false),
        ("all,resets", "opaque o a; o q[0];", false),
    ] {
        let case = Case::new(zeros, &format!("{fences} cx q[0],q[1];"));
        let fences = case.input.circuit.gates.len() as u32 - 1;
        assert_eq!(
            case.with_steps(&[[fences, 30]]).is_ok(),
            is_known,
            "{zeros}: {fences}"
        );
        assert_eq!(case.two_qubit(), i64::from(!is_known));
    }
}

#[test]
fn a_statement_that_only_looks_like_a_diagonal_gate_loses_a_value() {
    let included = "include \"stdgates.inc\";";
    for (head, fence, is_known) in [
        (included, "if (c[0]) { cz q[1], q[0]; }", true),
        (included, "if (c == 1) z q[0];", true),
        ("def z(qubit a) { x a; }", "if (c[0]) z q[0];", false),
        (included, "if (c[0]) { cz q[1], q[0]; x q[0]; }", false),
        (included, "if (c[0]) { z q[0]; } else { x q[0]; }", false),
        (included, "if (c[0]) z q[0]; else x q[0];", false),
        (
            included,
            "def f(qubit a) -> bit { x a; return measure a; } if (f(q[0])) z q[0];",
            false,
        ),
        (
            included,
            "for int i in [0:1] { reset q[0]; x q[i]; }",
            false,
        ),
        (included, "x q[0]; while (c[0]) { reset q[0]; }", false),
        (
            "gate cz a,b { U(pi,0,pi) b; } gate cx a,b { ctrl @ U(pi,0,pi) a,b; }",
            "if (c[0]) cz q[1], q[0];",
            false,
        ),
    ] {
        let mut case = Case::new("0,resets", "");
        let text = format!("OPENQASM 3.0; {head} qubit[2] q; bit[1] c; {fence} cy q[0],q[1];");
        case.input = read_qasm(text.as_bytes(), case.library.gate_set()).unwrap();
        assert_eq!(case.two_qubit() == 0, is_known, "{fence}");
    }
}

#[test]
fn nothing_is_known_inside_or_after_a_body_that_touches_a_qubit() {
    for (head, reset) in [
        ("for int i in [0:1]", ""),
        ("if (c[0])", "reset q[0];"),
        ("while (c[0])", "reset q[0]; barrier q[0];"),
    ] {
        let body =
            format!("{head} {{ {reset} cx q[0],q[1]; h q[1]; cx q[0],q[1]; x q[0]; {reset} }}");
        let text = format!(
            "OPENQASM 3.0; include \"stdgates.inc\"; qubit[4] q; bit[1] c; {body} cx q[0],q[1]; cx q[2],q[3];"
        );
        let mut case = Case::new("0,2,resets", "");
        case.input = read_qasm(text.as_bytes(), case.library.gate_set()).unwrap();
        assert!(case.input.frame.has_bodies());
        assert_eq!(case.two_qubit(), 3, "{head}");
    }
}

#[test]
fn stretches_must_hold_each_gate_once_and_in_the_order_of_each_wire() {
    let case = Case::new("0", "h q[0]; cx q[0],q[1]; x q[2];");
    let holds = |stretches: &[&[[u32; 2]]]| {
        let stretch = |runs: &&[[u32; 2]]| Stretch {
            order: runs.iter().map(|it| it[0]..it[1]).collect(),
            steps: Vec::new(),
        };
        case.with(&Vec::from_iter(stretches.iter().map(stretch)))
            .is_ok()
    };
    assert!(holds(&[&[[2, 3], [0, 2]]]) && holds(&[&[[0, 1]], &[[1, 2], [0, 1]]]));
    assert!(!holds(&[&[[1, 3], [0, 1]]]) && !holds(&[&[[0, 2], [1, 2]]]));
    assert!(!holds(&[]) && !holds(&[&[[0, 2]]]) && !holds(&[&[[0, 4]]]));
    assert!(!holds(&[&[[0, 3]], &[]]) && !holds(&[&[[1, 4]]]));
}

#[test]
fn measurements_may_not_change_places() {
    let text = "OPENQASM 2.0; qreg q[2]; creg c[2]; measure q[1] -> c[1]; measure q[0] -> c[0];";
    let mut case = Case::new("0", "");
    case.input = read_qasm(text.as_bytes(), case.library.gate_set()).unwrap();
    let (order, steps) = (vec![1..2, 0..1], Vec::new());
    assert!(case.with_steps(&[]).is_ok() && case.with(&[Stretch { order, steps }]).is_err());
}

#[test]
fn held_gates_stay_and_nothing_is_known_of_their_qubits() {
    let case = Case::new("all", "cx q[3],q[4]; cx q[0],q[3]; cx q[0],q[1];");
    let found = find(
        (&case.library, &case.input),
        &case.assumed,
        &Held::at(vec![2]),
    );
    let found = found.unwrap().unwrap();
    let reduced = case.reduce(&found.block).unwrap().program.circuit;
    assert_eq!(reduced.whole().gates, case.input.circuit.gates[1..]);
    assert_eq!(found.held.positions(), [1]);
}

#[test]
fn values_pass_from_one_stretch_of_a_long_circuit_to_the_next() {
    let mut case = Case::new("0", "x q[0]; h q[1]; cx q[0],q[1];");
    let gates = &mut case.input.circuit.gates;
    // Each is a step, so a pass that is quadratic in those would never end.
    gates.splice(1..1, vec![gates[0].clone(); Stretch::MAX_GATES]);
    let reduced = case.found().unwrap().program.circuit;
    assert_eq!(reduced.whole().gates.last().unwrap().op.kind, Kind(1));
    assert_eq!(reduced.size(), case.input.circuit.size());
}

#[test]
fn the_manual_has_the_rules_and_the_bytes_of_its_example() {
    let page = include_str!("../../../../docs/proof-format.md");
    assert!(page.contains(ZERO_RULES));
    let mut case = Case::new("0,2-3,resets", "x q[0]; h q[1]; cx q[0],q[4];");
    let mut assumed = Vec::new();
    case.assumed.encode(&mut assumed);
    assert!(assumed == [1, 2, 0, 1, 2, 4] && page.contains("`01 02 00 01 02 04`"));
    let (order, steps) = (vec![0..1, 2..3, 1..2], vec![[0, 26], [0, 31]]);
    let reduced = case.with(&[Stretch { order, steps }]).unwrap();
    case = Case::new("0", "x q[0]; x q[4]; h q[1];");
    assert_eq!(*reduced.program.circuit.whole(), case.input.circuit);
}
