//! Damaged text and bytes are refused or read consistently, and never cause a panic.

mod common;

use fastrand::Rng;
use regraft_circuit::codec::{DecodeError, Reader, put_signed};
use regraft_circuit::{Circuit, Coupling};
use regraft_qasm::{Basis, Frame, read_input, read_qasm};

const SAMPLES: [&str; 2] = [
    "OPENQASM 2.0 ; include \"qelib1.inc\" ; qreg q [ 3 ] ; creg c [ 2 ] ; opaque o ( t ) a ; \
     gate sx a { sdg a ; h a ; sdg a ; } gate g ( t , s ) a , b { cu1 ( t / 2 ^ s ) a , b ; o ( - t ) b ; barrier a , b ; sx a ; } \
     h q ; g ( 0.3 , 2 ) q [ 0 ] , q [ 2 ] ; qreg r [ 2 ] ; rz ( sqrt ( 2 ) * pi + 1e-9 ) r [ 1 ] ; measure r -> c ; \
     if ( c == 1 ) g ( pi , 1 ) q [ 1 ] , r ; if ( c == 0 ) swap q [ 0 ] , q [ 1 ] ; barrier q , r [ 0 ] ; reset q ;",
    "OPENQASM 3.0 ; input float [ 64 ] t ; bit [ 2 ] c ; bit b ; gate g ( s ) a { gphase ( s ) ; U ( s ** s , 0 , pi ) a ; } \
     rzz ( t * t / 3 ) $0 , $3 ; c [ 0 ] = measure $1 ; barrier ; delay [ 5 ns ] $2 ; b = measure $0 ; \
     if ( ! c [ 0 ] && b ) { g ( t ) $1 ; if ( c == 2 ) ecr $0 , $1 ; } else { reset $4 ; } cx $1 , $2 ;",
];

/// Set `REGRAFT_FUZZ_ROUNDS` for a longer run.
fn rounds() -> u64 {
    std::env::var("REGRAFT_FUZZ_ROUNDS").map_or(30_000, |rounds| rounds.parse().unwrap())
}

fn damage<T: Copy>(items: &[T], spare: impl Fn(&mut Rng) -> T, rng: &mut Rng) -> Vec<T> {
    let mut items = items.to_vec();
    for _ in 0..rng.u8(1..3) {
        let position = rng.usize(..items.len());
        match rng.u8(..4) {
            0 => drop(items.remove(position)),
            1 => items.insert(position, spare(rng)),
            _ => items[position] = spare(rng),
        }
    }
    items
}

#[test]
fn whatever_is_accepted_reads_back_the_same() {
    let tokens = SAMPLES.map(|sample| sample.split_whitespace().collect::<Vec<_>>());
    let all = tokens.concat();
    let gate_sets = [Basis::nam(), common::device_gates()];
    let accepted = (0..rounds()).filter(|&seed| {
        let rng = &mut Rng::with_seed(seed);
        let text = damage(
            &tokens[rng.usize(..2)],
            |rng| all[rng.usize(..all.len())],
            rng,
        )
        .join(" ");
        common::read_in(&text, &gate_sets[rng.usize(..2)]).is_ok()
    });
    assert!(accepted.count() as u64 > rounds() / 100);
}

/// Tokens, in which `~` stands for a space.
const BODIES: &str = "OPENQASM 3.0; include~\"stdgates.inc\"; input~float t ; const~int k = 1 ; qubit[4] q ; bit[2] c ; \
    let r = q[2:3] ; gate g(s) a,b { cx a,b ; rz(s) b ; barrier a ; ctrl~@ U(s,0,0) a,b ; } \
    def f ( qubit a , qubit[2] b , float s ) { cx a , b ; g(0.3) a , b[0] ; rz(s) a ; if ( s==1 ) return ; cz b[k] , a ; } \
    for int i in [0:2] { cx q[0] , q[k] ; rz(t) r[0] ; h q[i] ; g(t) r[0] , r[1] ; c[0] = measure q[0] ; \
    if ( c[0] ) { swap q[0] , q[1] ; cz q[1] , r[1] ; break ; } else { reset r ; barrier ; } f ( q[0] , r , 1 ) ; } \
    switch ( c ) { case 0 { int j = k ; box { cx q[0] , q[3] ; cx q[3] , q[0] ; } } default { x r ; cx q[0] , q[1] ; } } \
    while ( c[1] ) { ccx q[0] , q[1] , q[2] ; cy q[0] , q[1] ; delay[5ns] q[0] ; c = measure r ; } reset q ;";

#[test]
fn whatever_bodies_are_accepted_read_back_the_same_with_any_of_their_gates() {
    let tokens = Vec::from_iter(BODIES.split(' '));
    let gate_sets = [Basis::nam(), common::device_gates()];
    let have_bodies = (0..rounds() / 5).filter(|&seed| {
        let rng = &mut Rng::with_seed(seed);
        let text = damage(&tokens, |rng| tokens[rng.usize(..tokens.len())], rng).join(" ");
        // With no include, the dialect goes by the gates that are left.
        let text = text.replace('~', " ").replacen(
            "include \"stdgates.inc\";",
            "",
            usize::from(rng.bool()),
        );
        let (gates, share) = (&gate_sets[rng.usize(..2)], rng.u8(..3));
        let Ok(mut program) = read_input(text.as_bytes(), gates) else {
            return false;
        };
        (program.circuit.gates).retain(|it| !it.op.kind.is_gate() || rng.u8(..2) < share);
        let result = common::written(&program, gates);
        let again = read_qasm(result.as_bytes(), gates).expect(&result);
        let is_same = again.circuit == program.circuit && program.frame.matches(&again.frame);
        assert!(is_same, "{text}\n{result}");
        program.frame.has_bodies()
    });
    assert!(have_bodies.count() as u64 > rounds() / 500);
}

/// Damages the encoding of `value`: whatever still decodes must encode to the same bytes.
fn fuzz<T: PartialEq + std::fmt::Debug>(
    value: &T,
    encode: fn(&T, &mut Vec<u8>),
    decode: fn(&mut Reader) -> Result<T, DecodeError>,
) {
    let mut bytes = Vec::new();
    encode(value, &mut bytes);
    assert_eq!(decode(&mut Reader::new(&bytes)).as_ref(), Ok(value));
    assert!((0..bytes.len()).all(|length| decode(&mut Reader::new(&bytes[..length])).is_err()));
    for seed in 0..rounds() {
        let damaged = damage(&bytes, |rng| rng.u8(..), &mut Rng::with_seed(seed));
        let mut reader = Reader::new(&damaged);
        if let Ok(decoded) = decode(&mut reader) {
            let mut again = Vec::new();
            encode(&decoded, &mut again);
            assert_eq!([&again, reader.rest()].concat(), damaged, "seed {seed}");
        }
    }
}

#[test]
fn every_value_has_one_encoding() {
    for sample in [SAMPLES[0], SAMPLES[1], &BODIES.replace('~', " ")] {
        let program = common::read(sample).unwrap();
        fuzz(&program.circuit, Circuit::encode, Circuit::decode);
        fuzz(&program.frame, Frame::encode, Frame::decode);
    }
    fuzz(
        &Coupling::parse("0 1\n300 2\n1 2\n2 1").unwrap(),
        Coupling::encode,
        Coupling::decode,
    );
    for number in [0, 1, i64::MIN, i64::MAX] {
        fuzz(
            &[number; 3],
            |numbers, out| numbers.iter().for_each(|&n| put_signed(out, n)),
            |reader| Ok([reader.signed()?, reader.signed()?, reader.signed()?]),
        );
    }
}

#[test]
fn coupling_maps_have_directions_and_name_bad_lines() {
    let coupling = Coupling::parse("\u{feff}# a line\r\n2 1\r\n\r\n0\t1 # first\r\n").unwrap();
    assert_eq!(coupling.pairs(), [(0, 1), (1, 2)]);
    assert!(coupling.allows(1, 0) && !coupling.allows(0, 2));
    let lacks = |pair| coupling.directions().lacks(pair);
    assert!(lacks([1, 0]) && lacks([1, 2]) && !lacks([0, 1]) && !lacks([2, 1]));
    assert_eq!(Coupling::parse("# a line\r2 1\r0 1").unwrap(), coupling);
    for bad in ["0 1\n1 1", "0 1\n2", "0 1\n1 2 3", "0 1\n-1 2"] {
        assert_eq!(Coupling::parse(bad).unwrap_err().line, 2);
    }
    let circuit = common::read("qreg q[3]; cx q[2],q[1]; barrier q; cz q[0],q[1];")
        .unwrap()
        .circuit;
    assert_eq!(Coupling::of_circuit(&circuit), coupling.undirected());
}
