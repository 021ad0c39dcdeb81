//! The generator, and the built-in libraries that it made.

use std::path::Path;
use std::sync::Arc;

use regraft_rules::sample::HEADER;
use regraft_rules::{Library, LibraryId, generate, generate_from};

fn rules_of(families: &str) -> Vec<String> {
    let library = generate(&format!("{HEADER}{families}")).unwrap();
    library
        .rules()
        .iter()
        .map(|rule| rule.display(library.gate_set()).to_string())
        .collect()
}

#[test]
fn built_in_libraries_are_what_their_recipes_make() {
    for name in Library::builtin_names() {
        let made = generate_from(Some(Path::new(name))).unwrap();
        assert_eq!(made.id(), Library::named(name).unwrap().id(), "{name}");
    }
}

#[test]
fn every_swap_of_two_gates_is_listed_once() {
    let swaps = [
        "x 0; cx 1 0 -> cx 1 0; x 0",
        "rz(a) 0; rz(b) 0 -> rz(b) 0; rz(a) 0",
        "rz(a) 0; cx 0 1 -> cx 0 1; rz(a) 0",
        "cx 0 1; x 1 -> x 1; cx 0 1",
        "cx 0 1; rz(a) 0 -> rz(a) 0; cx 0 1",
        "cx 0 1; cx 0 2 -> cx 0 2; cx 0 1",
        "cx 0 1; cx 2 1 -> cx 2 1; cx 0 1",
    ];
    assert_eq!(rules_of(""), swaps);
}

#[test]
fn known_identities_are_found_in_both_directions() {
    let rules = rules_of("enumerate 1 wires 3 gates of h, rz(pi/2), rz(-pi/2)");
    let (one, other) = ("h 0; rz(pi/2) 0; h 0", "rz(-pi/2) 0; h 0; rz(-pi/2) 0");
    for rule in [
        format!("{one} -> {other}"),
        format!("{other} -> {one}"),
        "h 0; h 0 -> nothing".into(),
    ] {
        assert!(rules.contains(&rule), "{rule}");
    }
}

#[test]
fn a_constant_that_passes_through_becomes_a_variable() {
    let rules = rules_of("enumerate 1 wires 2 gates of x, rz(pi/4), rz(-pi/4)");
    assert!(rules.contains(&"rz(a) 0; x 0 -> x 0; rz(-a) 0".into()));
    assert!(rules.iter().all(|rule| !rule.contains("pi")), "{rules:?}");
}

#[test]
fn spare_wires_and_repeated_families_add_nothing() {
    let narrow = "enumerate all 3 wires 2 gates of h, x, cx\n";
    let wide = "enumerate all 5 wires 2 gates of h, x, cx\n";
    assert_eq!(
        rules_of(narrow),
        rules_of(&format!("{narrow}{narrow}{wide}"))
    );
}

#[test]
fn bad_families_are_refused() {
    let cases = [
        ("7 wires 2 gates of h", "W from 1 to 6"),
        (
            "all 6 wires 32 gates of h, x, cx, rz(a)",
            "can have 4 gates at most",
        ),
        ("2 wires of h", "expected `enumerate"),
        ("2 wires 2 gates of t", "not declared"),
        ("2 wires 2 gates of rz(pi/2^30)", "finer than the limit"),
    ];
    for (family, cause) in cases {
        let error = generate(&format!("{HEADER}enumerate {family}"))
            .unwrap_err()
            .to_string();
        assert!(
            error.starts_with("line 6: ") && error.contains(cause),
            "{error}"
        );
    }
}

#[test]
fn appended_rules_come_last_and_leave_the_library_before_as_an_edition() {
    let recipe = format!("{HEADER}enumerate 1 wires 2 gates of h, x\n");
    let earlier = generate(&recipe).unwrap();
    let later = recipe.replace("enumerate", "append x 0 -> x 0; x 0; x 0\nenumerate");
    let later = Arc::new(generate(&later).unwrap());
    assert_eq!(
        later.text(),
        format!("{}x 0 -> x 0; x 0; x 0\n", earlier.text())
    );
    assert_eq!(later.edition(earlier.id()).unwrap().text(), earlier.text());
    assert!(Arc::new(earlier).edition(later.id()).is_none());
}

#[test]
fn released_libraries_are_editions_of_the_built_in_ones() {
    for (name, id) in [
        ("h-x-rz-cx", 0x1b8cc76c3e12085791067764205a6fa7_u128),
        ("rz-sx-x-cz", 0x3df66ea3d089904d15881adb60a1d2d1),
    ] {
        let id = LibraryId(id.to_be_bytes());
        assert_eq!(Library::named(name).unwrap().edition(id).unwrap().id(), id);
    }
}

#[test]
fn the_built_in_libraries_support_every_stage_with_stored_derivations() {
    for name in Library::builtin_names() {
        assert_eq!(Library::named(name).unwrap().with_lemmas().stages_off(), []);
    }
    let stored = Library::parse(include_str!("../libraries/lemmas.rules")).unwrap();
    assert_eq!(stored.stages_off(), [], "run the `lemmas` example");
}
