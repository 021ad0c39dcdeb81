//! Targets that read proofs: plain ones, and those with lemmas, a spelling, cuts or a bridge.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};

use regraft_carry::Input;
use regraft_check::{
    Assembly, Checker, Chosen, Draft, Ledger, Lowered, MemoryShelf, Proved, Routing, as_part,
    bridge_header, explain, explain_lemma, judge, pack_layout, verify_circuits, without_swaps,
    write_proof,
};
use regraft_circuit::codec::{Reader, put_bytes, put_varint};
use regraft_circuit::{Angle, Circuit, Cut, Directions, Held, SlicedCircuit};
use regraft_qasm::{Program, read_qasm};
use regraft_rules::Library;

use crate::sample::SAMPLE;

/// The magic line, the version and two IDs.
const PROOF_HEADER_BYTES: usize = 47;

const INPUT: &[u8] =
    br#"OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; h q[0]; rz(0.3) q[1]; cx q[0],q[1];"#;
const LEMMAS: &str = "lemmas 1
inputs h x rz cx
h 0 -> rz(pi/2) 0; sx 0; rz(pi/2) 0 by |
cx 0 1 -> rz(pi/2) 1; sx 1; rz(pi) 1; cz 0 1; sx 1; rz(pi/2) 1 by |
";

/// A result that was spelt in declared gates.
struct Spelt {
    library: Arc<Library>,
    output: Circuit,
    proof: Vec<u8>,
}

static SPELT: LazyLock<Spelt> = LazyLock::new(|| spell().expect("the sample is valid"));

fn spell() -> Result<Spelt, Box<dyn std::error::Error>> {
    let listed = Library::parse(include_str!("../seeds/defined.rules"))?;
    let library = Arc::new(listed.with_appendix(LEMMAS)?);
    let input = Arc::new(read_qasm(INPUT, library.gate_set())?.circuit);
    let checker = Arc::new(Checker::new(library.clone()));
    let ledger = Ledger::new(checker, input.clone(), None, MemoryShelf::default());
    let (mut draft, mut proof) = (Draft::new(library, ledger.root_id()), Vec::new());
    let (circuit, directions) = (|| Circuit::clone(&input), Directions::default());
    let output = draft.spell(ledger.checker(), circuit, &directions, &mut proof)?;
    draft.finish(&ledger, &Chosen::new(&ledger), &mut proof)?;
    Ok(Spelt {
        library: Arc::new(listed),
        output: output.ok_or("the library is lowered for the search")?,
        proof,
    })
}

/// The same proof with `convert` applied to each column.
fn map_columns(
    proof: &[u8],
    convert: impl Fn(&[u8]) -> std::io::Result<Vec<u8>>,
) -> Option<Vec<u8>> {
    let (header, blocks) = proof.split_at_checked(PROOF_HEADER_BYTES)?;
    Some([header, &map_blocks(blocks, &convert, true)?].concat())
}

fn map_blocks(
    blocks: &[u8],
    convert: &impl Fn(&[u8]) -> std::io::Result<Vec<u8>>,
    is_outermost: bool,
) -> Option<Vec<u8>> {
    let (mut out, mut reader) = (Vec::new(), Reader::new(blocks));
    while let Ok(tag) = reader.byte() {
        out.push(tag);
        let columns = match tag {
            1 => 4,
            2..=4 => 2,
            5 => 5,
            6 | 9 => 1,
            7 | 8 if is_outermost => {
                put_varint(&mut out, reader.varint().ok()?);
                put_varint(&mut out, reader.varint().ok()?);
                put_bytes(&mut out, &map_blocks(reader.bytes().ok()?, convert, false)?);
                continue;
            }
            _ => continue,
        };
        put_varint(&mut out, reader.varint().ok()?);
        for _ in 0..columns {
            put_bytes(&mut out, &convert(reader.bytes().ok()?).ok()?);
        }
    }
    Some(out)
}

fn unpacked(proof: &[u8]) -> Vec<u8> {
    map_columns(proof, |column| zstd::decode_all(column)).expect("a valid proof")
}

/// Tries the bytes as they are, and with their columns compressed, so that changes reach the
/// numbers inside.
fn either_way(bytes: &[u8], holds: impl FnMut(&[u8]) -> bool) -> bool {
    let packed = map_columns(bytes, |column| zstd::bulk::compress(column, 1));
    [bytes].into_iter().chain(packed.as_deref()).any(holds)
}

/// The sample's `proof` as a part, after cuts that come to nothing and before one that stays.
fn cut_proof(proof: &[u8]) -> std::io::Result<Vec<u8>> {
    let cut = |circuit: &Circuit| {
        let pairs = circuit
            .gates
            .chunks(2)
            .map(|it| Circuit::from_iter(it.to_vec()));
        Cut::between(&Vec::from_iter(pairs))
    };
    let (input, mut out) = (SAMPLE.ledger.root(), Vec::new());
    let mut assembly = Assembly::new(SAMPLE.checker.library().clone(), input);
    assembly.cut(0..1, &cut(input), &mut out)?;
    assembly.cut(1..3, &Cut::default(), &mut out)?;
    assembly.cut(0..4, &Cut::default(), &mut out)?;
    assembly.append(0, &as_part(input, proof)?, &mut out)?;
    assembly.cut(0..1, &cut(&SAMPLE.output), &mut out)?;
    assembly.end(&mut out).map(|()| out)
}

pub fn proof_seeds() -> Vec<Vec<u8>> {
    let mut proof = Vec::new();
    write_proof(&SAMPLE.ledger, &SAMPLE.chosen, &mut proof).expect("the sample is valid");
    let cut = cut_proof(&proof).expect("the sample is valid");
    vec![unpacked(&proof), proof, unpacked(&cut)]
}

/// No proof may lead to an output that lacks a gate.
pub fn proof(bytes: &[u8]) -> bool {
    let (checker, input) = (&SAMPLE.checker, SAMPLE.ledger.root());
    let mut wrong = SAMPLE.output.clone();
    wrong.gates.pop();
    either_way(bytes, |proof| {
        assert!(verify_circuits(checker, input, &wrong, proof, None).is_err());
        assert!(
            verify_circuits(checker, &SlicedCircuit::packed(input), &wrong, proof, None).is_err()
        );
        let explained = explain(checker, input, proof, 1, |wire| wire.to_string());
        verify_circuits(checker, input, &SAMPLE.output, proof, None).is_ok() && explained.is_ok()
    })
}

pub fn carry_seeds() -> Vec<Vec<u8>> {
    let (ledger, mut proof) = (&SAMPLE.ledger, Vec::new());
    let mut draft = Draft::new(SAMPLE.checker.library().clone(), ledger.root_id());
    draft
        .copy_input(ledger.root())
        .expect("the sample is small");
    (draft.finish(ledger, &SAMPLE.chosen, &mut proof)).expect("the sample is valid");
    let cut = cut_proof(&proof).expect("the sample is valid");
    // The same proof is also the first stage of a layout.
    let (circuit, gates) = (SAMPLE.output.clone(), ledger.library().gate_set());
    let (unrouted, wire_of) =
        without_swaps(&in_a_file(circuit.clone()), true, gates).expect("it can move");
    let stages = [(proof.clone(), circuit), (Vec::new(), unrouted.circuit)]
        .map(|(proof, circuit)| Proved { proof, circuit });
    let layout = pack_layout(stages, &wire_of, &Routing::none(ledger.root().wires, true));
    let (blocks, end) = proof.split_at(proof.len() - 1);
    let placed = [blocks, &layout.expect("it is small"), end].concat();
    // No run writes regions after a copy of the input, but only so are they carried to other qubits.
    let (none, mut bare, mut copied) = (Chosen::new(ledger), Vec::new(), Vec::new());
    write_proof(ledger, &none, &mut bare).expect("it is empty");
    regraft_check::write_proof_with_input(ledger, &none, &mut copied).expect("it is small");
    copied.truncate(copied.len() - bare[PROOF_HEADER_BYTES..].len());
    copied[..PROOF_HEADER_BYTES].copy_from_slice(&cut[..PROOF_HEADER_BYTES]);
    copied.extend(&cut[PROOF_HEADER_BYTES..]);
    let unpacked = [&proof, &cut, &copied, &placed].map(|it| unpacked(it));
    [&unpacked[..], &[proof]].concat()
}

fn in_a_file(circuit: Circuit) -> Program {
    let text = format!("OPENQASM 2.0; qreg q[{}];", circuit.wires);
    let file = read_qasm(text.as_bytes(), SAMPLE.checker.library().gate_set());
    Program {
        circuit,
        ..file.expect("the text is valid")
    }
}

/// A replica accepts whatever is carried to the same circuit: on other qubits, if the proof has a copy of it.
pub fn carry(bytes: &[u8]) -> bool {
    either_way(bytes, |proof| {
        let (checker, mut circuit) = (&SAMPLE.checker, Circuit::clone(SAMPLE.ledger.root()));
        let has_copy = matches!(regraft_check::input_of(proof), Ok(Some(_)));
        for gate in circuit.gates.iter_mut().filter(|_| has_copy) {
            *gate = gate.map_wires(|wire| circuit.wires - 1 - wire);
        }
        let input = Input {
            depth: None,
            checker,
            circuit: &circuit,
            held: &Held::default(),
            coupling: None,
        };
        let program = in_a_file(circuit.clone());
        if let Ok(Some(block)) = regraft_carry::carry_layout(proof, checker, &program, || true) {
            let _may_be_false = regraft_check::place(checker, &program, &block);
        }
        let Ok(Some(carried)) = regraft_carry::carry(proof, input, || true) else {
            return false;
        };
        let root = Arc::new(circuit.clone());
        let mut ledger = Ledger::new(checker.clone(), root, None, MemoryShelf::default());
        for placed in &carried.diffs {
            let checked = checker
                .check(placed.rewrite.clone())
                .expect("a true rewrite");
            ledger.add_checked(&checked).expect("a rewrite that fits");
            ledger.add_diff(&placed.diff).expect("a diff that matches");
        }
        (Chosen::new(&ledger).switch(&ledger, [], &carried.selections)).expect("valid selections");
        true
    })
}

pub fn verdict_seeds() -> Vec<Vec<u8>> {
    let (proof, other) = (&SPELT.proof, &proof_seeds()[1]);
    let bridge = |earlier: &[u8], later: &[u8]| {
        [&bridge_header(earlier.len() as u64), earlier, later].concat()
    };
    let lowering = regraft_check::lowering_for(&SPELT.library, proof);
    let as_it_is = Proved {
        proof: Vec::new(),
        circuit: (read_qasm(INPUT, lowering.gate_set()).expect("the input is valid")).circuit,
    };
    let layout = pack_layout([as_it_is.clone(), as_it_is], &[], &Routing::none(2, true));
    let (header, blocks) = proof.split_at(PROOF_HEADER_BYTES);
    let placed = [header, &layout.expect("it is small"), blocks].concat();
    vec![
        unpacked(proof),
        unpacked(&placed),
        bridge(proof, other),
        bridge(other, proof),
    ]
}

/// The same for the verdict on a whole file. Each lemma of a proof that holds can be explained.
pub fn verdict(bytes: &[u8]) -> bool {
    let read =
        |library: &Library| read_qasm(INPUT, library.gate_set()).expect("the input is valid");
    let mut wrong = SPELT.output.clone();
    wrong.gates.pop();
    either_way(bytes, |file| {
        let verdict_on = |output: &Circuit| {
            let input = |library: &Library| {
                Ok::<_, Infallible>(Lowered {
                    program: read(library),
                    phase: Angle::ZERO,
                    coupling: None,
                    is_on_a_map: false,
                    layout: regraft_check::LayoutTerms::Free(None),
                    zeros: Default::default(),
                })
            };
            let output = Program {
                circuit: output.clone(),
                ..read(&SPELT.library)
            };
            let Ok(verdict) = judge(&SPELT.library, file, input, |_| Ok((output, Angle::ZERO)));
            verdict.ok()
        };
        assert!(verdict_on(&wrong).is_none());
        verdict_on(&SPELT.output).is_some_and(|accepted| {
            let input = read(&regraft_check::lowering_for(&SPELT.library, accepted.proof)).circuit;
            let checker = Checker::new(SPELT.library.clone());
            let first = SPELT.library.rules().len() as u32;
            (first..first + 2).all(|it| explain_lemma(&checker, &input, accepted.proof, it).is_ok())
        })
    })
}
