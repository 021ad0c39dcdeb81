//! A library's image stands for the library, and a forged one proves nothing false.

use std::sync::Arc;

use regraft_check::{Checker, Invalid};
use regraft_diff::Rewrite;
use regraft_qasm::read_angle;
use regraft_rules::{Library, RuleIx, Step, sample};

#[test]
fn the_image_of_each_builtin_library_is_that_library() {
    for name in Library::builtin_names() {
        let derived = Arc::new(Library::named(name).unwrap().with_lemmas());
        assert!(Checker::new(derived.clone()).refused_lemma().is_none());
        let image = derived.image(b"matcher");
        let loaded = Arc::new(Library::from_image(&image).unwrap());
        assert!(loaded.text() == derived.text() && loaded.rules() == derived.rules());
        assert_eq!(loaded.id(), derived.id());
        assert_eq!(loaded.listed().id(), derived.listed_id());
        assert_eq!(loaded.stages_off(), derived.stages_off());
        assert!(loaded.image(loaded.matcher_image()) == image);
    }
}

#[test]
fn a_false_rule_of_an_image_is_refused_in_every_edition() {
    let text = format!(
        "{}x 0; x 0 -> nothing\nrz(pi) 0; rz(pi) 0 -> nothing\n",
        sample::HEADER
    );
    let mut image = Library::parse(&text).unwrap().image(&[]);
    let gate = image.windows(6).position(|it| it == b"rz(pi)").unwrap();
    image[gate..][..6].copy_from_slice(b"rz( a)");
    let forged = Arc::new(Library::from_image(&image).unwrap());
    let extended = Arc::new(forged.with_appendix("lemmas 1\n").unwrap());
    for library in [forged, extended.listed(), extended] {
        let check = |rule| {
            let [left, right] = library
                .rule(rule)
                .unwrap()
                .instance(&[read_angle("0.3").unwrap()]);
            let rewrite = Rewrite::new(left, right, vec![Step { rule, anchor: 0 }]).unwrap();
            Checker::new(library.clone()).check(rewrite.into()).err()
        };
        assert_eq!(check(RuleIx(0)), None);
        assert_eq!(
            check(RuleIx(1)),
            Some(Invalid::UnlistedRule { step: 0, rule: 1 })
        );
    }
}
