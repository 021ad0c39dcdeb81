//! `verify` and `explain` give a verdict on any file.

use regraft_circuit::codec::{Reader, put_bytes, put_varint};

use crate::harness::{Desk, HEADER};

const RULES: &str = "--rules rz-sx-x-cz";
const HEADER_BYTES: usize = 47;
const LEMMAS: u8 = 3;

/// A desk with a result whose proof has lemmas.
fn desk_with_result() -> Desk {
    let desk = Desk::new();
    desk.write("a.qasm", &format!("{HEADER}h q[0]; cx q[0],q[1];"));
    desk.succeed(&format!("optimize a.qasm --out out --tries 1 {RULES}"));
    desk
}

/// The exit code of `verify` once `change` has had the count, numbers and text of the lemmas.
fn verdict_after(desk: &Desk, change: impl Fn(&mut u64, &mut Vec<u8>, &mut Vec<u8>)) -> i32 {
    let proof = std::fs::read(desk.path("out/a.proof")).unwrap();
    let (mut out, mut reader) = (
        proof[..HEADER_BYTES].to_vec(),
        Reader::new(&proof[HEADER_BYTES..]),
    );
    while let tag @ 1.. = reader.byte().unwrap() {
        let mut count = reader.varint().unwrap();
        let column = |_| zstd::decode_all(reader.bytes().unwrap()).unwrap();
        let width = match tag {
            1 => 4,
            6 => 1,
            _ => 2,
        };
        let mut columns = Vec::from_iter((0..width).map(column));
        if let (LEMMAS, [numbers, text]) = (tag, &mut columns[..]) {
            change(&mut count, numbers, text);
        }
        out.push(tag);
        put_varint(&mut out, count);
        for column in columns {
            put_bytes(&mut out, &zstd::bulk::compress(&column, 1).unwrap());
        }
    }
    out.push(0);
    std::fs::write(desk.path("changed"), out).unwrap();
    let output = desk.run(&format!("verify a.qasm out/a.qasm changed {RULES}"));
    output.status.code().unwrap()
}

#[test]
fn each_lemma_has_one_number_of_its_own() {
    let desk = desk_with_result();
    let one_more = |gap: u8| {
        verdict_after(&desk, move |count, numbers, text| {
            *count += 1;
            numbers.push(gap);
            text.extend(b"x 0 -> x 0 by |\n");
        })
    };
    assert_eq!((one_more(1), one_more(0)), (0, 1));
    for line in ["x 0 -> x 0 by |\n", "moves 0+1\n", "fusions 1\n"] {
        let verdict = verdict_after(&desk, |_, _, text| text.extend(line.bytes()));
        assert_eq!(verdict, 1, "{line}");
    }
}

#[test]
fn a_lemma_is_explained_only_for_the_input_of_its_proof() {
    let desk = desk_with_result();
    desk.write("b.qasm", &format!("{HEADER}h q[1];"));
    let first = regraft_rules::Library::named("rz-sx-x-cz")
        .unwrap()
        .listed_rules()
        .len();
    let explain = |input| {
        desk.run(&format!(
            "explain {input} out/a.proof --lemma {first} {RULES}"
        ))
    };
    assert_eq!(explain("a.qasm").status.code(), Some(0));
    assert_eq!(explain("b.qasm").status.code(), Some(1));
}
