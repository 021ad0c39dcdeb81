//! Files that are too large to be read into memory.

use std::os::unix::fs::FileExt;

use regraft_circuit::FileBytes;
use regraft_qasm::{Basis, read_qasm};

#[test]
fn a_mapped_file_reads_across_its_windows_and_names_the_line_at_fault() {
    let comment = format!("// {}\r\n", "界".repeat(1_000));
    let lines = FileBytes::MIN_MAPPED_BYTES as usize / comment.len() + 1;
    let text = format!(
        "OPENQASM 2.0; qreg q[1];\r\n{}h q[0];",
        comment.repeat(lines)
    );
    assert!((1..4).any(|it| !text.is_char_boundary(it * FileBytes::WINDOW_BYTES)));
    let read = |ending: &[u8]| {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&[text.as_bytes(), ending].concat(), 0)
            .unwrap();
        let bytes = FileBytes::of(file).unwrap();
        assert!(bytes.len() as u64 >= FileBytes::MIN_MAPPED_BYTES);
        read_qasm(&bytes, &Basis::nam()).map(|it| it.circuit.gates.len())
    };
    assert_eq!(read(b""), Ok(1));
    let error = read(b"// \xe7\x95").unwrap_err();
    assert!(
        error.line == lines + 2 && error.cause.contains("UTF-8"),
        "{error}"
    );
}
