//! Targets that read text.

use std::sync::{Arc, LazyLock};

use regraft_check::Checker;
use regraft_circuit::codec::Reader;
use regraft_circuit::simulate::phase_between;
use regraft_circuit::{Angle, Circuit, Coupling, Gates};
use regraft_node::parse_hosts;
use regraft_qasm::{
    Basis, Frame, read_angle, read_input, read_qasm, read_sliced_input, write_qasm,
};
use regraft_rules::{Library, RuleIx, import_quartz};
use regraft_search::Memory;

use crate::sample::RULES;

const DEFINED_RULES: &str = include_str!("../seeds/defined.rules");

/// A short file may spell a long circuit. Only those up to this size are written out again.
const MAX_ROUND_TRIP: usize = 5_000;

static LIBRARIES: LazyLock<[Library; 2]> = LazyLock::new(|| {
    [RULES, DEFINED_RULES].map(|text| Library::parse(text).expect("a valid seed"))
});

pub fn manifest_seeds() -> Vec<Vec<u8>> {
    let all = "[[input]] # a device\npath = 'ibm'\nrules = \"rz-sx-x-cz\"\ncoupling = 'a.map'\n\
               layout = 'free'\nsyndromes = 'keep'\nmax_depth = 1.25\n\n[[input]]\npath = 'b.qasm'\n";
    vec![
        all.into(),
        "input = [{ path = '.', max_depth = 'none' }]".into(),
    ]
}

/// Each entry and each error has a line of the file.
pub fn manifest(bytes: &[u8]) -> bool {
    let parsed = regraft_client::manifest::parse(bytes);
    let lines = match &parsed {
        Ok(entries) => Vec::from_iter(entries.iter().map(|it| it.line)),
        Err(error) => {
            let line = error.to_string().split([' ', ':']).nth(1).map(str::parse);
            vec![line.and_then(Result::ok).expect("an error has its line")]
        }
    };
    let count = bytes.split(|&byte| byte == b'\n').count();
    assert!(lines.is_sorted() && lines.iter().all(|it| (1..=count).contains(it)));
    parsed.is_ok()
}

pub fn qasm_seeds() -> Vec<Vec<u8>> {
    vec![
        include_bytes!("../seeds/two.qasm").into(),
        include_bytes!("../seeds/three.qasm").into(),
        include_bytes!("../seeds/blocks.qasm").into(),
        include_bytes!("../seeds/braket.qasm").into(),
        include_bytes!("../seeds/quantinuum.qasm").into(),
    ]
}

/// Whatever is read can be stored, and written and read again, without any change.
pub fn qasm(source: &[u8]) -> bool {
    let gate_set = LIBRARIES[source.len() % 2].gate_set();
    let Ok(program) = read_input(source, gate_set) else {
        return false;
    };
    if program
        .circuit
        .gates
        .len()
        .max(program.circuit.wires as usize)
        > MAX_ROUND_TRIP
    {
        return true;
    }
    let (sliced, _) = read_sliced_input(source, gate_set, source.len() % 16).expect("it was read");
    assert!(sliced.frame == program.frame && *sliced.circuit.whole() == program.circuit);
    let (mut stored, mut text) = (Vec::new(), Vec::new());
    program.frame.encode(&mut stored);
    program.circuit.encode(&mut stored);
    let mut reader = Reader::new(&stored);
    let frame = Frame::decode(&mut reader).expect("a stored frame decodes");
    assert_eq!(Circuit::decode(&mut reader).as_ref(), Ok(&program.circuit));
    write_qasm(&frame, &program.circuit, gate_set, &mut text)
        .expect("what was read can be written");
    let shown = String::from_utf8_lossy(&text);
    let again = read_qasm(&text, gate_set).unwrap_or_else(|error| panic!("{error} in\n{shown}"));
    assert!(
        program.frame.matches(&again.frame),
        "another frame in\n{shown}"
    );
    assert!(again.circuit == program.circuit, "other gates in\n{shown}");
    true
}

pub fn angle_seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "3*pi/4",
        "-0.5e-3+theta/3",
        "sqrt(2)*cos(1/pi)^2",
        "pi/2^80-exp(ln(7))",
        "2^(1/3)/(1+tan(a))",
    ];
    seeds.map(Vec::from).into()
}

/// An angle's text and its bytes both read back as the same angle.
pub fn angle(source: &[u8]) -> bool {
    let Some(angle) = str::from_utf8(source)
        .ok()
        .and_then(|text| read_angle(text).ok())
    else {
        return false;
    };
    assert_eq!(
        read_angle(&angle.to_string()).ok().as_ref(),
        Some(&angle),
        "{angle}"
    );
    let mut bytes = Vec::new();
    angle.encode(&mut bytes);
    assert_eq!(Angle::decode(&mut Reader::new(&bytes)).as_ref(), Ok(&angle));
    assert!((&angle + &-&angle).is_zero());
    true
}

/// A library reads back from its own text, and the simulator agrees with its rules and their phases.
fn assert_sound(library: Library) {
    assert_eq!(
        Library::parse(library.text())
            .expect("canonical text reads back")
            .id(),
        library.id()
    );
    assert_confirms_no_false_rule(&library);
    Checker::new(Arc::new(library));
}

fn assert_confirms_no_false_rule(library: &Library) {
    let gate_set: &Basis = library.gate_set();
    let variables = [3, 5, 7, 11, 13, 17, 19, 23]
        .map(|factor| Angle::from_turns(0x9e37_79b9_7f4a_7c15_u64.wrapping_pow(factor)));
    let rules = (0..).map(RuleIx).zip(library.rules());
    for (_, rule) in rules.filter(|(index, _)| library.confirms(*index)) {
        let [left, right] = rule.instance(&variables);
        let error = phase_between(gate_set, &left, &right)
            .map(|phase| phase - rule.phase.eval(&variables).radians());
        assert!(
            error.is_some_and(|error| error.cos() > 1.0 - 1e-9),
            "false rule {}",
            rule.display(gate_set)
        );
    }
}

pub fn image_seeds() -> Vec<Vec<u8>> {
    let fused = "lemmas 1\nfusions 1\nrz(0) 0 -> nothing by 0@0 1@1 |\n";
    let fused = LIBRARIES[0].with_appendix(fused).expect("it is true");
    Vec::from_iter(
        LIBRARIES
            .iter()
            .chain([&fused])
            .map(|it| it.image(&[0, 2, 0, 2])),
    )
}

/// A library's image may hold false rules, but confirms none.
pub fn image(image: &[u8]) -> bool {
    let load = |library| {
        assert_confirms_no_false_rule(&library);
        let library = Arc::new(library);
        Checker::new(library.listed());
        Memory::new(library);
    };
    Library::from_image(image).map(load).is_ok()
}

pub fn rules_seeds() -> Vec<Vec<u8>> {
    vec![RULES.into(), DEFINED_RULES.into()]
}

pub fn rules(source: &[u8]) -> bool {
    str::from_utf8(source).is_ok_and(|text| Library::parse(text).map(assert_sound).is_ok())
}

pub fn quartz_seeds() -> Vec<Vec<u8>> {
    vec![include_bytes!("../seeds/quartz.json").into()]
}

pub fn quartz(source: &[u8]) -> bool {
    str::from_utf8(source).is_ok_and(|text| {
        import_quartz(text)
            .map(|(library, _)| assert_sound(library))
            .is_ok()
    })
}

pub fn lists_seeds() -> Vec<Vec<u8>> {
    vec![
        "0 1\n# a comment\n2 1\n".into(),
        "127.0.0.1:7000 name=a store=no\n# a comment\n[::1] name=b threads=2\n".into(),
    ]
}

/// The two kinds of file with an item on each line: couplings and hosts.
pub fn lists(source: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(source) else {
        return false;
    };
    let coupling = Coupling::parse(text).inspect(|coupling| {
        let mut bytes = Vec::new();
        coupling.encode(&mut bytes);
        assert_eq!(
            Coupling::decode(&mut Reader::new(&bytes)).as_ref(),
            Ok(coupling)
        );
    });
    coupling.is_ok() | parse_hosts(text).is_ok()
}
