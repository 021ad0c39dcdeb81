//! Lemmas, in a library and in a proof.

use std::sync::Arc;

use regraft_check::{Checker, Difference, Invalid, TooMuchWork};
use regraft_rules::{Library, sample};

fn refusal(rules: &str, lemmas: &str) -> Option<(usize, Invalid)> {
    let library = sample::library(rules).with_appendix(&format!("lemmas 1\n{lemmas}\n"));
    let checker = Checker::new(Arc::new(library.unwrap()));
    let (number, cause) = checker.refused_lemma()?;
    Some((number, cause.clone()))
}

#[test]
fn the_stored_derivations_hold() {
    let library = Library::parse(include_str!("../../../rules/libraries/lemmas.rules")).unwrap();
    assert!(library.rules().len() > 8_000 && library.listed_rules().len() == 41);
    assert_eq!(Checker::new(Arc::new(library)).refused_lemma(), None);
}

#[test]
fn the_lemmas_of_the_built_in_libraries_hold() {
    for name in Library::builtin_names() {
        let library = Arc::new(Library::named(name).unwrap().with_lemmas());
        assert_eq!(Checker::new(library).refused_lemma(), None, "{name}");
    }
}

#[test]
fn a_true_lemma_is_refused_unless_it_follows_from_earlier_rules() {
    let rules = "h 0; h 0 -> nothing\nrz(0) 0 -> nothing\n";
    assert_eq!(refusal(rules, "x 0 -> h 0; h 0; x 0 by | 0@0"), None);
    let differs = Invalid::Result(Difference::Missing);
    assert_eq!(
        refusal(rules, "x 0; x 0 -> nothing by |"),
        Some((2, differs))
    );
    let circular = Invalid::UnlistedRule { step: 0, rule: 2 };
    assert_eq!(
        refusal(rules, "x 0; x 0 -> nothing by 2@0 |"),
        Some((2, circular))
    );
    // The step would hold only where the variable is zero.
    let general = "rz(a) 0; rz(-a) 0 -> nothing by 1@0 1@1 |";
    assert!(matches!(
        refusal(rules, general),
        Some((2, Invalid::Step { .. }))
    ));
}

#[test]
fn a_false_lemma_is_refused_when_it_is_read() {
    let library = sample::library("h 0; h 0 -> nothing\n");
    let error = library.with_appendix("lemmas 1\nh 0 -> nothing by 0@0 |\n");
    assert!(error.unwrap_err().to_string().contains("number 1 is false"));
}

#[test]
fn the_steps_of_a_lemma_that_repeats_a_definition_must_hold_too() {
    let library = Library::named("rz-sx-x-cz").unwrap();
    let refused = |steps: &str| {
        let text = format!("lemmas 1\nh 0 -> rz(pi/2) 0; sx 0; rz(pi/2) 0 by {steps} |\n");
        let checker = Checker::new(Arc::new(library.with_appendix(&text).unwrap()));
        checker.refused_lemma().is_some()
    };
    assert!(!refused("") && refused("999999@77"));
}

#[test]
fn the_steps_of_lemmas_are_paid_for_and_all_the_stored_ones_are_far_within_a_proofs_limit() {
    let library = Library::parse(include_str!("../../../rules/libraries/lemmas.rules")).unwrap();
    let library = Arc::new(library);
    let refusal = |work| {
        Some(
            Checker::within(library.clone(), work)
                .refused_lemma()?
                .1
                .clone(),
        )
    };
    assert_eq!(refusal(1 << 28), None);
    assert_eq!(refusal(1 << 16), Some(Invalid::TooMuchWork(TooMuchWork)));
}
