//! Targets that read what `--zero` lists, and a proof's block of zeros.

use regraft_check::{pack_zeros, reduce};
use regraft_circuit::codec::{Reader, put_bytes};
use regraft_circuit::simulate::{Complex64, State, matrix};
use regraft_circuit::{Circuit, Gates};
use regraft_qasm::{KnownZeros, Program, ZeroList, read_qasm};

use crate::sample::SAMPLE;

const INPUT: &[u8] = br#"OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; qreg anc[2];
x anc[0]; h q[0]; rz(0.3) anc[0]; ccx anc[0],q[0],anc[1]; cx anc[0],q[1]; cx q[1],anc[0]; cx anc[0],q[1];"#;
/// The bytes of a block of zeros before its assumption, and those of an empty assumption.
const HEAD_BYTES: usize = 18;
const NO_ZEROS_BYTES: usize = 2;

fn input() -> Program {
    read_qasm(INPUT, SAMPLE.checker.library().gate_set()).expect("the input is valid")
}

fn known(list: &str, input: &Program) -> Option<KnownZeros> {
    list.parse::<ZeroList>().ok()?.for_frame(&input.frame).ok()
}

pub fn zero_list_seeds() -> Vec<Vec<u8>> {
    vec![b"0, 2-3,anc,resets".into(), b"all".into()]
}

/// What a list assumes can be listed, and stored.
pub fn zero_list(bytes: &[u8]) -> bool {
    let input = input();
    known(&String::from_utf8_lossy(bytes), &input).is_some_and(|zeros| {
        let mut stored = Vec::new();
        zeros.encode(&mut stored);
        assert_eq!(known(&zeros.to_string(), &input).as_ref(), Some(&zeros));
        KnownZeros::decode(&mut Reader::new(&stored), input.frame.qubits()) == Ok(zeros)
    })
}

/// The assumption with the head of the one stretch, and then its two columns unpacked, each as `bytes`.
pub fn zeros_seeds() -> Vec<Vec<u8>> {
    let order = [2, 0, 3, 0, 2, 18];
    let steps = [1, 26, 0, 29, 0, 2, 1, 31];
    let mut seed = Vec::new();
    for part in [&[0, 1, 2, 4, 11, 21][..], &order, &steps] {
        put_bytes(&mut seed, part);
    }
    vec![seed]
}

/// Whatever is accepted equals the input on the states that are allowed.
pub fn zeros(bytes: &[u8]) -> bool {
    let (input, library) = (input(), SAMPLE.checker.library());
    let allowed = known("anc", &input).expect("it has that register");
    let reduced = || {
        let empty = pack_zeros(&input.circuit, &KnownZeros::default(), &[]);
        assert_eq!(empty.len(), HEAD_BYTES + NO_ZEROS_BYTES);
        let (mut reader, mut block) = (Reader::new(bytes), vec![empty[0]]);
        let mut body = [&empty[2..HEAD_BYTES], reader.bytes().ok()?].concat();
        while !reader.is_empty() {
            put_bytes(
                &mut body,
                &zstd::bulk::compress(reader.bytes().ok()?, 1).ok()?,
            );
        }
        put_bytes(&mut block, &body);
        reduce((library, &input), (&block, &allowed), false).ok()
    };
    reduced().is_some_and(|reduced| {
        let (gates, mut start) = (library.gate_set(), State::random(input.circuit.wires, 0));
        let mut projector = matrix(gates, gates.kind("rz").expect("it has that"), 0.0);
        projector[1][1] = Complex64::ZERO;
        (allowed.qubits()).for_each(|it| start.apply_matrix(&projector, &[it]));
        let run = |circuit: &Circuit| start.clone().after(gates, circuit);
        let phase = run(&input.circuit).phase_over(&run(&reduced.program.circuit.whole()));
        assert!(phase.is_some());
        true
    })
}
