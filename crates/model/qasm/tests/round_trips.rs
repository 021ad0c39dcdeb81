//! Whatever is taken as an input has a result that reads back as it, whatever its names are.

mod common;

use common::{device_gates, written};
use regraft_qasm::{Basis, read_input, read_qasm_with_phase};

const NAMES: &str = "a b q c h x s z p u r v i cx cnot sx ecr rzz ms swap h_custom z_custom angle_0 \
    qubit_0 tau pi abs ln sqrt real box delay U gphase";
const HEADS: [&str; 4] = [
    "OPENQASM 3; qubit[3] q; bit[2] c;",
    "OPENQASM 3; include \"stdgates.inc\"; qubit[3] q; bit[2] c;",
    "OPENQASM 3; bit[2] c;",
    "OPENQASM 2; include \"qelib1.inc\"; qreg q[3]; creg c[2];",
];
const ROUNDS: u64 = 50_000;
/// `#` and `%` stand for two names, and `~` for another statement.
const STATEMENTS: [&str; 36] = [
    "# q[0];",
    "# q[0],q[1];",
    "#(0.5) q[2];",
    "#(0.5) q[1],q[0];",
    "rz(#) q[1];",
    "rz(#(2)) q[1];",
    "y q[0]; cz q[0],q[1];",
    "ctrl(2) @ # q[0],q[1],q[2];",
    "pow(0.5) @ # q[0];",
    "pow(0.5) @ gphase(1);",
    "barrier;",
    "measure q[0] -> c[1];",
    "gate # w { rz(pi) w; } ~",
    "gate # w { h w; s w; h w; } ~",
    "gate # w { % w; } ~",
    "gate #(%) w { rz(%) w; } ~",
    "gate #(t) w { rz(1/2) w; % w; } ~",
    "gate # w,k { s w; h k; s k; cz w,k; h k; x w; } ~",
    "opaque # w; ~",
    "def #(float %) { ~ } #(0.5);",
    "def #(qubit %) { h %; } #(q[0]);",
    "extern #(float) -> float;",
    "if (c==1) ~",
    "if (c[0]) { ~ } else ~",
    "box { ~ ~ }",
    "for int # in [0:1] { ~ }",
    "float # = 0.5; # = 1;",
    "const int # = 1;",
    "const float[32] # = %;",
    "array[int,2] #; const int % = sizeof(#);",
    "input float #;",
    "input angle #;",
    "let # = q[0:1]; h #;",
    "qreg #[2]; h #;",
    "creg #[1]; measure q[0] -> #[0];",
    "bit # = measure q[1];",
];

fn statement(rng: &mut fastrand::Rng, names: &[&str], depth: u32) -> String {
    let choices = if depth < 3 { STATEMENTS.len() } else { 12 };
    let [first, second] = [(); 2].map(|()| names[rng.usize(..names.len())]);
    let text = STATEMENTS[rng.usize(..choices)].replace('#', first);
    let parts = text.replace('%', second);
    let mut parts = parts.split('~');
    let start = parts.next().unwrap().to_owned();
    parts.fold(start, |text, part| {
        text + &statement(rng, names, depth + 1) + part
    })
}

#[test]
fn every_input_has_a_result_that_reads_back() {
    let names = Vec::from_iter(NAMES.split_ascii_whitespace());
    let with_ecr = Basis::new(&[("h", 0), ("p", 0), ("u1", 0), ("sx", 0), ("ecr", 1)], "");
    let gate_sets = [Basis::nam(), device_gates(), with_ecr.unwrap()];
    let (mut taken, mut faults) = (0, Vec::new());
    for seed in 0..ROUNDS {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let few = rng.choose_multiple(names.iter().copied(), 2);
        let (head, gate_set) = (rng.choice(HEADS).unwrap(), rng.choice(&gate_sets).unwrap());
        let body = (0..rng.usize(1..5)).map(|_| statement(rng, &few, 0) + "\n");
        let mut source = format!("{head}\n{}", String::from_iter(body));
        if !head.contains("q[3]") && !head.contains("] q") {
            source = (0..3).fold(source, |text, it| {
                text.replace(&format!("q[{it}]"), &format!("${it}"))
            });
        }
        let Ok(input) = read_input(source.as_bytes(), gate_set) else {
            continue;
        };
        taken += 1;
        let text = written(&input, gate_set);
        let reads_back = read_qasm_with_phase(text.as_bytes(), gate_set).map(|(result, _)| {
            input.frame.matches(&result.frame)
                && input.frame.has_phases_of(&result.frame)
                && input.circuit == result.circuit
        });
        if reads_back != Ok(true) {
            faults.push(format!("{source}--- {reads_back:?}\n{text}"));
        }
    }
    faults.sort_by_key(String::len);
    faults.dedup();
    let shown = &faults[..faults.len().min(12)];
    assert!(
        faults.is_empty(),
        "{} faults:\n{}",
        faults.len(),
        shown.join("\n")
    );
    assert!(taken > ROUNDS / 10, "{taken}");
}
