//! Measurements are written in the input's order, and `verify` holds results to that.

use std::fs;

use crate::harness::{Desk, HEADER, stderr};

const VERIFY: &str = "verify in/a.qasm out/a.qasm out/a.proof";
const GATES: &str =
    "h q[0];\ncx q[0],q[1];\ncx q[1],q[2];\ncx q[1],q[2];\ncx q[2],q[3];\nx q[3];\n";

/// Makes the proof one of version 3, which has the same bytes and says nothing of order.
fn make_proof_earlier(desk: &Desk) {
    let mut proof = fs::read(desk.path("out/a.proof")).unwrap();
    proof[b"regraft proof\n".len()] = 3;
    fs::write(desk.path("out/a.proof"), proof).unwrap();
}

/// Lets two lines of the result change places.
fn exchange(desk: &Desk, lines: [&str; 2]) {
    let text = desk.read("out/a.qasm");
    let mut all = Vec::from_iter(text.lines());
    let [a, b] = lines.map(|line| all.iter().position(|it| *it == line).unwrap());
    all.swap(a, b);
    desk.write("out/a.qasm", &(all.join("\n") + "\n"));
}

#[test]
fn what_ends_the_input_from_a_measurement_on_ends_the_result() {
    let two = format!("{HEADER}creg d[4];\n{GATES}");
    let three =
        format!("OPENQASM 3.0;\ninclude \"stdgates.inc\";\nqubit[4] q;\nbit[2] c;\n{GATES}");
    let braket = format!("OPENQASM 3.0;\nbit[2] b;\nqubit[4] q;\n{GATES}").replace("cx", "cnot");
    let whole = String::from_iter((0..4).map(|it| format!("measure q[{it}] -> d[{it}];\n")));
    let mut cases = vec![(format!("{two}barrier q;\nmeasure q -> d;\n"), &*whole)];
    for (start, ending) in [
        (
            &two,
            "measure q[2] -> c[0];\nmeasure q[0] -> c[1];\nmeasure q[3] -> d[0];\n",
        ),
        (
            &two,
            "measure q[0] -> c[0];\nbarrier q[1],q[2],q[3];\nmeasure q[3] -> c[1];\nbarrier q[0];\n",
        ),
        (
            &two,
            "measure q[0] -> c[0];\nreset q[0];\nif(c==1) x q[1];\nmeasure q[3] -> d[1];\nmeasure q[0] -> c[0];\n",
        ),
        (
            &three,
            "c[1] = measure q[0];\nmeasure q[3];\nc[0] = measure q[1];\n",
        ),
        (&braket, "b[0] = measure q[0];\nb[1] = measure q[3];\n"),
    ] {
        cases.push((format!("{start}{ending}"), ending));
    }
    let desk = Desk::new();
    for (number, (text, _)) in cases.iter().enumerate() {
        desk.write(&format!("in/{number}.qasm"), text);
    }
    for (limit, rules) in [
        ("--tries 100k", ""),
        ("--tries 100k", "--rules rz-sx-x-cz"),
        ("--time 5s --regions 2", ""),
    ] {
        desk.succeed(&format!("optimize in --out out --force {limit} {rules}"));
        for (n, (_, ending)) in cases.iter().enumerate() {
            let result = desk.read(&format!("out/{n}.qasm"));
            assert!(result.ends_with(ending), "{limit} {rules}:\n{result}");
            desk.succeed(&format!(
                "verify in/{n}.qasm out/{n}.qasm out/{n}.proof {rules}"
            ));
        }
    }
}

#[test]
fn verify_refuses_another_order_unless_the_proof_is_of_an_earlier_version() {
    let [first, second] = ["measure q[0] -> c[0];", "measure q[1] -> c[1];"];
    let (last, middle) = (
        format!("x q[3]; {first} {second}"),
        format!("barrier q; {first} {second} barrier q; x q[3];"),
    );
    for (body, lines, cause) in [
        (&last, [first, second], "do not end the output"),
        (&last, ["x q[3];", first], "do not end the output"),
        (&middle, [first, second], "measurements 1 and 2"),
    ] {
        let desk = Desk::new();
        desk.optimize(body);
        exchange(&desk, lines);
        let refusal = desk.run(VERIFY);
        assert_eq!(refusal.status.code(), Some(1), "{body}");
        assert!(stderr(&refusal).contains(cause), "{}", stderr(&refusal));
        make_proof_earlier(&desk);
        desk.succeed(VERIFY);
    }
}

#[test]
fn a_cheaper_result_of_an_earlier_release_stays_with_its_measurements_in_order() {
    let (desk, ending) = (
        Desk::new(),
        ["measure q[0] -> c[0];", "measure q[1] -> c[1];"],
    );
    desk.succeed("generate --gates 3000 --qubits 12 --out in/a.qasm");
    let text = desk.read("in/a.qasm") + "creg c[2];\n" + &ending.join("\n");
    desk.write("in/a.qasm", &text);
    desk.succeed("optimize in --out out --tries 1M");
    let ordered = desk.read("out/a.qasm");
    exchange(&desk, ending);
    make_proof_earlier(&desk);
    desk.succeed("optimize in --out out --tries 1");
    assert_eq!(desk.report("out")["circuits"][0]["kept"], true);
    assert_eq!(desk.read("out/a.qasm"), ordered);
    desk.succeed(VERIFY);
}

/// PyZX takes `pi/2+0.3` for 0.8π.
#[test]
fn a_cheaper_result_of_an_earlier_release_stays_with_its_angles_written_anew() {
    let desk = Desk::new();
    desk.succeed("generate --gates 3000 --qubits 12 --out in/a.qasm");
    let text = desk.read("in/a.qasm") + "qreg r[1];\nrz(pi/2+0.3) r[0];\n";
    desk.write("in/a.qasm", &text);
    desk.succeed("optimize in --out out --tries 1M");
    let portable = desk.read("out/a.qasm");
    assert!(portable.contains("3.141592653589793/2+0.3"));
    desk.write("out/a.qasm", &portable.replace("3.141592653589793", "pi"));
    make_proof_earlier(&desk);
    desk.succeed("optimize in --out out --tries 1");
    assert_eq!(desk.report("out")["circuits"][0]["kept"], true);
    assert!(desk.read("out/a.qasm") == portable, "it has the old angles");
    desk.succeed(VERIFY);
}
