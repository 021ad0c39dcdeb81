//! Inputs that gzip, xz or zstd have compressed.

use std::fs;

use crate::harness::{Desk, stderr};

/// Each has two streams, as parallel compressors write them: the header, and then the gates.
const FILES: [(&str, &[u8]); 3] = [
    ("gz", include_bytes!("compressed/a.qasm.gz")),
    ("xz", include_bytes!("compressed/a.qasm.xz")),
    ("zst", include_bytes!("compressed/a.qasm.zst")),
];

fn text() -> String {
    let gates = "cx q[0],q[1];\ncx q[0],q[1];\ncx q[1],q[2];\nh q[1];\n".repeat(100);
    format!("OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[3];\n{gates}")
}

#[test]
fn a_compressed_file_gives_the_result_and_the_proof_of_its_text() {
    for cut in ["", "--max-whole 150"] {
        let desk = Desk::new();
        desk.write("in/plain.qasm", &text());
        fs::write(desk.path("in/plain.qasm.gz"), "its copy is not read").unwrap();
        fs::write(desk.path("in/notes.txt.gz"), "nor is this").unwrap();
        for (ending, bytes) in FILES {
            fs::write(desk.path(&format!("in/{ending}.qasm.{ending}")), bytes).unwrap();
        }
        desk.succeed(&format!("optimize in --out out --tries 5k {cut}"));
        desk.succeed("verify in out");
        assert_eq!(desk.report("out")["circuits"].as_array().unwrap().len(), 4);
        for (ending, _) in FILES {
            let result = desk.read(&format!("out/{ending}.qasm"));
            assert!(result.len() < text().len());
            assert_eq!(result, desk.read("out/plain.qasm"));
            desk.succeed(&format!(
                "verify in/{ending}.qasm.{ending} out/plain.qasm out/plain.proof"
            ));
        }
    }
}

#[test]
fn a_file_that_is_cut_short_or_damaged_fails_alone() {
    let desk = Desk::new();
    desk.write("in/good.qasm", &text());
    let mut names = Vec::new();
    for (ending, bytes) in FILES {
        let mut flipped = bytes.to_vec();
        flipped[bytes.len() - 2] ^= 1;
        // The first lacks nothing of its text, so only the decoder can tell.
        let cases = [&bytes[..bytes.len() - 1], &bytes[..20], &flipped, b"text"];
        for (number, bytes) in cases.iter().enumerate() {
            names.push(format!("in/{ending}{number}.qasm.{ending}"));
            fs::write(desk.path(names.last().unwrap()), bytes).unwrap();
        }
    }
    let run = desk.run("optimize in --out out --tries 1k");
    assert_eq!(run.status.code(), Some(1));
    for name in names {
        let said = stderr(&run);
        assert!(said.contains(&format!("cannot read {name}")), "{said}");
    }
    desk.succeed("verify in/good.qasm out/good.qasm out/good.proof");
}
