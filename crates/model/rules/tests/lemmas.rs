//! What follows from a library that does not list the search's rules as the built-in one does.

use regraft_rules::{Library, sample};

/// The basis, a line for each rule.
fn basis() -> Vec<String> {
    let stored = include_str!("../libraries/lemmas.rules").lines();
    let rules = stored.take_while(|line| !line.starts_with("lemmas"));
    rules
        .filter(|line| line.contains("->"))
        .map(|line| format!("{line}\n"))
        .collect()
}

#[test]
fn the_basis_is_found_in_any_order_backwards_and_on_other_wires() {
    let disturbed = basis().into_iter().rev().map(|rule| match rule.as_str() {
        "rz(a) 0; cx 0 1 -> cx 0 1; rz(a) 0\n" => "cx 1 0; rz(a) 1 -> rz(a) 1; cx 1 0\n".into(),
        "cx 0 1; cx 1 2 -> cx 0 2; cx 1 2; cx 0 1\n" => {
            "cx 1 0; cx 2 0; cx 2 1 -> cx 2 1; cx 1 0\n".into()
        }
        _ => rule,
    });
    let library = sample::library(&String::from_iter(disturbed)).with_lemmas();
    assert_eq!(library.stages_off(), []);
    let need = library.need("target_past_control").unwrap();
    assert!(library.lemma(need).is_some());
    let spelt = library
        .rule(need)
        .unwrap()
        .display(library.gate_set())
        .to_string();
    assert_eq!(spelt, "cx 0 1; cx 1 2 -> cx 0 2; cx 1 2; cx 0 1");
}

#[test]
fn a_missing_rule_turns_off_only_what_rests_on_it_and_is_named() {
    let missing = "cx 0 1; h 1; cx 0 1 -> rz(-pi/2) 1; cx 0 1; rz(pi/2) 0; rz(pi/2) 1; h 1";
    let short = basis()
        .into_iter()
        .filter(|rule| rule.len() < 100 && rule.trim() != missing);
    let listed = sample::library(&String::from_iter(short));
    let off = listed.with_lemmas().stages_off();
    let lacks = |name| Some(&off.iter().find(|stage| stage.stage == name)?.lacks[..]);
    assert_eq!(lacks("cz_merging"), Some(&[missing.to_owned()][..]));
    assert_eq!(lacks("phase_folding"), None);
    let (completed, _) = listed.completed().unwrap();
    assert_eq!(completed.with_lemmas().stages_off(), []);
    assert!(
        Library::parse(completed.text())
            .unwrap()
            .text()
            .starts_with(listed.text())
    );
}
