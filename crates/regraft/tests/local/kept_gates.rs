//! `--keep-gates`. `python/tests/test_kept_gates.py` runs such results in another simulator.

use crate::harness::{Desk, stderr};

const HEADER: &str = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[4];\n";
const STEP: &str = "ccx q[0],q[1],q[2];\ncx q[2],q[3];\ncx q[2],q[3];\nh q[1];\n";

#[test]
fn toffoli_gates_stay_whole_while_the_gates_around_them_go() {
    for options in [
        "",
        "--rules rz-sx-x-ecr",
        "--max-whole 150",
        "--layout free",
    ] {
        let desk = Desk::new();
        desk.write("in/a.qasm", &[HEADER, &STEP.repeat(50)].concat());
        let optimize = format!("optimize in --tries 50k --keep-gates ccx,ccz {options}");
        desk.succeed(&format!("{optimize} --out night"));
        desk.succeed(&format!("{optimize} --out out --from night"));
        desk.succeed(&format!("{optimize} --out out"));
        let layout = if options.contains("free") {
            options
        } else {
            ""
        };
        desk.succeed(&format!("verify in out {layout}"));
        assert_eq!(desk.read("out/a.qasm").matches("\nccx q").count(), 50);
        let circuit = &desk.report("out")["circuits"][0];
        assert_eq!(circuit["before"]["two_qubit"], 100, "{options}");
        assert!(circuit["after"]["two_qubit"].as_u64().unwrap() < 20);
    }
}

#[test]
fn a_manifest_gives_each_file_its_own_list() {
    let desk = Desk::new();
    let entry = |name, list| format!("[[input]]\npath = \"{name}.qasm\"\nkeep_gates = {list}\n");
    let lists = [("a", r#""ccx""#), ("b", r#"["ccx", "cswap"]"#), ("c", "[]")];
    let manifest = lists.map(|(name, list)| entry(name, list)).concat();
    desk.write("in/regraft.toml", &manifest);
    for name in ["a", "b", "c", "d"] {
        let text = [HEADER, STEP, "cswap q[3],q[0],q[1];"].concat();
        desk.write(&format!("in/{name}.qasm"), &text);
    }
    desk.succeed("optimize in --out out --tries 20k --keep-gates cswap --rules h-x-rz-cx");
    desk.succeed("verify in out");
    let kept = ["a", "b", "c", "d"].map(|name| {
        let result = desk.read(&format!("out/{name}.qasm"));
        ["\nccx q[0]", "\ncswap q[3]"].map(|call| result.contains(call))
    });
    let expected = [[true, false], [true, true], [false, false], [false, true]];
    assert_eq!(kept, expected);

    desk.write("in/regraft.toml", &entry("a", r#"["ccx", "cx"]"#));
    let said = stderr(&desk.run("optimize in --out out --tries 1k"));
    assert!(said.contains("line 3: `cx` is no gate"), "{said}");
}

#[test]
fn verify_refuses_a_result_with_another_toffoli_gate_or_another_list() {
    let desk = Desk::new();
    desk.write("a.qasm", &[HEADER, STEP].concat());
    desk.succeed("optimize a.qasm --out out --tries 20k --keep-gates ccx");
    desk.succeed("explain a.qasm out/a.proof --keep-gates ccx");
    let (result, call) = (desk.read("out/a.qasm"), "ccx q[0],q[1],q[2];\n");
    let without_h = result.replace("h q[1];\n", "");
    for mutant in [
        result.replace(call, ""),
        result.replace(call, "ccx q[0],q[2],q[1];\n"),
        without_h.replace(call, &format!("h q[1];\n{call}")),
        result.replace("// regraft_keep_gates ccx\n", ""),
        result.replace("keep_gates ccx", "keep_gates cswap"),
    ] {
        assert_ne!(mutant, result);
        desk.write("b.qasm", &mutant);
        let run = desk.run("verify a.qasm b.qasm out/a.proof");
        assert_eq!(run.status.code(), Some(1), "{mutant}");
    }
}

#[test]
fn a_gate_that_cannot_be_kept_is_refused() {
    let desk = Desk::new();
    desk.write("a.qasm", &[HEADER, STEP].concat());
    let said = stderr(&desk.run("optimize a.qasm --out out --keep-gates ccx,cx"));
    assert!(said.contains("`cx` is no gate that can be kept"), "{said}");
    desk.write(
        "a.qasm",
        &[HEADER, STEP, "// regraft_keep_gates t"].concat(),
    );
    let said = stderr(&desk.run("optimize a.qasm --out out --tries 1k --keep-gates ccx"));
    assert!(said.contains("line 8: `t` is no gate"), "{said}");
}
