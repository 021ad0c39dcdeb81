//! `verify` says when it has not held a result to the directions of a map.

use serde_json::Value;

use crate::harness::{Desk, assert_success, stderr};

#[test]
fn verify_warns_just_if_it_drops_a_maps_directions() {
    let desk = Desk::new();
    std::fs::create_dir(desk.path("in")).unwrap();
    desk.write("in/against.qasm", "OPENQASM 2.0; qreg q[2]; cx q[1],q[0];");
    desk.write("in/along.qasm", "OPENQASM 2.0; qreg q[2]; cx q[0],q[1];");
    desk.write("one-way", "0 1");
    desk.write("two-way", "0 1\n1 0");
    desk.succeed("optimize in --out out --tries 100 --coupling one-way");
    let verify = |words: &str| {
        let done = desk.run(&format!("verify {words} --json"));
        assert_success(words, &done);
        let verdict: Value = serde_json::from_slice(&done.stdout).unwrap();
        (verdict, stderr(&done))
    };
    for (name, map, drops) in [
        ("against", "one-way", true),
        ("along", "one-way", false),
        ("against", "two-way", false),
        ("against", "input", false),
    ] {
        let files = format!("in/{name}.qasm out/{name}.qasm out/{name}.proof");
        let (verdict, said) = verify(&format!("{files} --coupling {map}"));
        assert_eq!(
            verdict["directions_dropped"] == true,
            drops,
            "{name} on {map}"
        );
        assert_eq!(said.contains("no directions"), drops, "{name} on {map}");
    }
    let (verdict, said) = verify("in out --coupling one-way");
    let dropped = [0, 1].map(|it| verdict["circuits"][it]["directions_dropped"] == true);
    assert_eq!(dropped, [true, false]);
    assert!(said.contains("against.qasm: warning"), "{said}");
    assert!(!said.contains("along.qasm"), "{said}");
}
