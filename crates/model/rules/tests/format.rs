//! The text format: what it reads, writes and refuses.

use std::path::Path;

use regraft_rules::sample::HEADER;
use regraft_rules::{Library, LibraryError};

fn parse(lines: &str) -> Result<Library, LibraryError> {
    Library::parse(&format!("{HEADER}{lines}"))
}

#[test]
fn comments_spacing_and_spelling_leave_the_id_alone() {
    let plain = parse("rz(a) 0 -> rz(a-pi/4) 0; rz(pi/4) 0\n").unwrap();
    let header = format!("\u{feff}# für alle\r\n{}", HEADER.replace('\n', "\r\n"));
    let rule = "\r\n  rz( a ) 0->rz(7*pi/4 + 2*a - a)\t0 ;rz (pi/2^2) 0 # split";
    let loose = Library::parse(&format!("{header}{rule}")).unwrap();
    assert_eq!(plain.id(), loose.id());
    assert_eq!(
        loose.text(),
        format!("{HEADER}rz(a) 0 -> rz(a-pi/4) 0; rz(pi/4) 0\n")
    );
}

#[test]
fn lone_carriage_returns_end_lines_and_comments() {
    let lines = "# pairs\nh 0; h 0 -> nothing # cancel\nx 0; x 0 -> nothing\n";
    let old = Library::parse(&format!("{HEADER}{lines}").replace('\n', "\r")).unwrap();
    assert_eq!(old.id(), parse(lines).unwrap().id());
}

#[test]
fn costs_and_the_order_of_rules_are_part_of_the_id() {
    let (one, other) = ("h 0; h 0 -> nothing\n", "x 0; x 0 -> nothing\n");
    let library = parse(&format!("{one}{other}")).unwrap();
    assert_ne!(library.id(), parse(&format!("{other}{one}")).unwrap().id());
    let dearer = Library::parse(&library.text().replace("cost 1", "cost 2")).unwrap();
    assert_ne!(library.id(), dearer.id());
}

#[test]
fn a_two_way_line_is_two_rules() {
    let library = parse("x 0; h 0 <-> h 0; rz(pi) 0").unwrap();
    let [forward, back] = library.rules() else {
        panic!("expected two rules")
    };
    assert_eq!((&forward.left, &forward.right), (&back.right, &back.left));
}

#[test]
fn bad_lines_are_refused_with_their_number_and_cause() {
    let long = format!("{} -> nothing", ["x 0"; 34].join("; "));
    let cases = [
        ("h 0; h 0", "expected `gate`, `define` or a rule"),
        ("h 0; h 0 ->", "an empty side is written `nothing`"),
        ("t 0 -> t 0", "gate `t` is not declared"),
        ("cx 0 0 -> nothing", "two different wire numbers"),
        ("h 6 -> h 6", "below 6"),
        ("rz 0 -> nothing", "needs an angle"),
        ("h(a) 0 -> nothing", "takes no angle"),
        ("rz(pi/3) 0 -> rz(pi/3) 0", "a power of two"),
        ("rz(pi/2^64) 0 -> nothing", "a power of two"),
        ("rz(0.5) 0 -> nothing", "not a rule's angle"),
        ("rz(127*a+a) 0 -> nothing", "127 times at most"),
        ("nothing -> h 0; h 0", "empty left side"),
        (
            "h 0; h 0 <-> nothing",
            "read from right to left, has an empty left side",
        ),
        ("h 0; h 1 -> h 1; h 0", "not connected"),
        ("cx 0 2; cx 0 2 -> nothing", "skips a wire"),
        ("h 0 -> h 0; x 1; x 1", "on its right side only"),
        ("rz(-a) 0 -> x 0; rz(a) 0; x 0", "never stands alone"),
        ("rz(0) 0 -> rz(a) 0; rz(-a) 0", "never stands alone"),
        ("rz(b) 0 -> rz(b) 0", "skips a variable"),
        (&long, "limit of 32 gates"),
        ("gate h cost 0", "already declared"),
        ("gate ccx cost 6", "unknown gate `ccx`"),
        ("gate cz cost -1", "whole number"),
        ("define cz = cx 0 1", "the definition of `cz` is false"),
        ("enumerate 2 wires 2 gates of h", "this is a recipe"),
    ];
    for (line, cause) in cases {
        let error = parse(line).unwrap_err().to_string();
        assert!(
            error.starts_with("line 6: ") && error.contains(cause),
            "{line}: {error}"
        );
    }
}

#[test]
fn other_files_are_told_apart() {
    let cases = [
        ("", "starts with `regraft-rules 1`"),
        ("regraft-rules 2\n", "only 1 can be read"),
        ("[[], {}]", "rules import"),
        ("regraft-rules 1\n", "declares no gate"),
    ];
    for (text, cause) in cases {
        let error = Library::parse(text).unwrap_err().to_string();
        assert!(error.contains(cause), "{text}: {error}");
    }
}

#[test]
fn a_missing_file_is_named() {
    let error = Library::resolve(Some(Path::new("no/such.rules"))).unwrap_err();
    assert!(matches!(error, LibraryError::Unreadable { .. }));
    assert!(error.to_string().contains("no/such.rules"));
}

#[test]
fn damaged_text_is_refused_or_reads_back_the_same() {
    let lines = "define cz = h 1; cx 0 1; h 1\nrz(a) 0; x 0 -> x 0; rz(-a+2*pi) 0\nh 0; rz(pi/2^0) 0 <-> x 0; h 0\n";
    let sound: Vec<char> = format!("{HEADER}{lines}").chars().collect();
    let alphabet: Vec<char> = "0129ab()*/^+-<>;=# \né".chars().collect();
    let mut rng = fastrand::Rng::with_seed(1);
    let mut accepted = 0;
    for _ in 0..20_000 {
        let mut text = sound.clone();
        for _ in 0..rng.usize(1..4) {
            let at = rng.usize(..text.len());
            text.splice(
                at..at + rng.usize(..2),
                rng.bool().then(|| alphabet[rng.usize(..alphabet.len())]),
            );
        }
        if let Ok(library) = Library::parse(&String::from_iter(text)) {
            assert_eq!(Library::parse(library.text()).unwrap().id(), library.id());
            accepted += 1;
        }
    }
    assert!(accepted > 100);
}

#[test]
fn rules_and_definitions_at_the_limits_load_and_read_back() {
    for line in [
        "define t = rz(pi/2^63) 0; rz(pi/4-pi/2^63) 0",
        "define z = rz(pi/2^40) 0; x 0; rz(pi/2^40+pi) 0; x 0",
        "rz(a) 0 -> rz(-127*a-a) 0; rz(127*a) 0; rz(2*a) 0",
        "rz(a) 0; x 0; rz(127*a) 0; x 0; rz(127*a) 0; x 0; rz(a) 0; x 0 -> nothing",
    ] {
        let library = Library::parse(&format!("{}{line}\n", regraft_rules::sample::HEADER));
        let library = library.unwrap_or_else(|error| panic!("{line}: {error}"));
        let completed = Library::parse(library.with_lemmas().text());
        assert_eq!(completed.unwrap().listed_id(), library.id(), "{line}");
    }
}
