//! A result declares its bits, constants and variables in the order of its input.

mod common;

use common::{read, written};
use regraft_qasm::{Basis, Era, Relocation, read_qasm_as_in};

const HEADS: [&str; 2] = [
    "OPENQASM 3.0; include \"stdgates.inc\"; qubit[2] q;",
    "OPENQASM 3.0; qubit[2] q;",
];

/// The names `v0` to `v9` in `text`, in the order of their first appearances.
fn values(text: &str) -> Vec<&str> {
    let mut found = Vec::new();
    for word in text.split(|it: char| !it.is_alphanumeric()) {
        let is_a_value = matches!(word.as_bytes(), [b'v', b'0'..=b'9']);
        found.extend((is_a_value && !found.contains(&word)).then_some(word));
    }
    found
}

#[test]
fn any_three_values_keep_their_order() {
    let declarations = [
        "bit #; # = measure q[0];",
        "creg #[2]; # = measure q;",
        "bit[2] # = \"01\";",
        "bit # = measure q[1];",
        "@note\nbit[2] #; if (#[1]) x q[0];",
        "bool #;",
        "int # = 2; rx(#) q[1];",
        "const int # = 1; bit b#; if (b# == #) rx(#) q[1]; h q[#]; delay[# * 1ns] q;",
        "const float[32] # = 0.1; rz(#) q[0];",
        "const float[32] # = 0.1; gate g# a { rx(#) a; } h q[1]; g# q[1];",
        "int # = int(measure q[0]);",
    ];
    let (count, gates) = (declarations.len(), Basis::nam());
    for (head, choice) in HEADS
        .iter()
        .flat_map(|it| (0..count.pow(3)).map(move |n| (it, n)))
    {
        let declare = |at: u32| {
            let text = declarations[choice / count.pow(at) % count];
            format!("cx q[0],q[1]; {}", text.replace('#', &format!("v{at}")))
        };
        let source = format!("{head} {}", [0, 1, 2].map(declare).concat());
        let program = read(&source).unwrap_or_else(|error| panic!("{error}\n{source}"));
        let text = written(&program, &gates);
        assert_eq!(values(&text), ["v0", "v1", "v2"], "{source}\n{text}");
        assert!(
            program.frame.is_written_like(&read(&text).unwrap().frame),
            "{text}"
        );
        let relocation = Relocation::new(&program.frame).unwrap();
        let moved = relocation
            .renamed(&program.circuit, &[1, 0], &gates)
            .unwrap();
        let moved = written(&read(str::from_utf8(&moved).unwrap()).unwrap(), &gates);
        assert_eq!(values(&moved), ["v0", "v1", "v2"], "{source}\n{moved}");
    }
}

#[test]
fn a_result_with_its_values_in_another_order_does_not_match() {
    for [first, second] in [
        ["bool f;", "bit b;"],
        ["bit b;", "const int k = 1;"],
        ["int n;", "const int k = 1;"],
    ] {
        let [input, result] =
            [[first, second], [second, first]].map(|it| format!("{} {}", HEADS[0], it.concat()));
        let [ours, theirs] = [&input, &result].map(|it| read(it).unwrap().frame);
        assert!(!ours.matches(&theirs), "{input}");
        // Earlier releases wrote them so, and their proofs start from that reading.
        let earlier = |text: &str| {
            read_qasm_as_in(text.as_bytes(), &Basis::nam(), Era::Second)
                .unwrap()
                .0
        };
        let (ours, theirs) = (earlier(&input), earlier(&result));
        assert!(ours.frame.matches(&theirs.frame) && ours.circuit == theirs.circuit);
    }
}

const NEEDED_BY_A_GATE: &str = "const float[32] v2 = 0.1; gate g a { rx(v2) a; } g q[0];";

fn result(body: &str) -> String {
    written(
        &read(&format!("{} {body}", HEADS[0])).unwrap(),
        &Basis::nam(),
    )
}

#[test]
fn a_constant_that_a_kept_gate_needs_stays_among_the_values() {
    let text = result(&format!(
        "bit v0; int v1 = 1; v1 += 1; {NEEDED_BY_A_GATE} bit v3; int v4 = v1; bit v5;"
    ));
    assert_eq!(
        values(&text),
        ["v0", "v1", "v2", "v3", "v4", "v5"],
        "{text}"
    );
    assert!(text.find("const") < text.find("gate g") && text.find("+=") < text.find("v4"));
}

#[test]
fn a_constant_that_a_kept_gate_needs_stays_below_a_computed_variable() {
    let text = result(&format!(
        "bit v0 = measure q[0]; bool v1 = v0; {NEEDED_BY_A_GATE}"
    ));
    assert_eq!(values(&text), ["v0", "v1", "v2"], "the constant has moved");
}

#[test]
fn each_definition_follows_the_constants_and_the_gates_that_it_needs() {
    let text = result(
        "const float[32] v0 = 0.3; gate first(v4) a { rx(v4 * v0) a; t a; } first(1) q[1];
         bool w; bit v1 = measure q[0]; const float[32] v2 = 0.1; gate g a { rx(v2) a; } g q[1];
         bool v3 = v1; const float[32] v4 = 0.2; const int t = 2; input int[t] n; input float u;
         gate f a { rx(v4) a; g a; } gate e a { f a; } qubit r; if (v3) e r; rz(u) q[1];",
    );
    let lines = "gate first|first(1|v1 =|v2 =|gate g|g q[1]|bool v3|v4 =|gate f |gate e|if (v3)";
    for order in [lines, "int t|input int|input float|rz(u)"] {
        let places = Vec::from_iter(order.split('|').map(|it| text.find(it).expect(it)));
        assert!(places.is_sorted(), "{text}");
    }
}
