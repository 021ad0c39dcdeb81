//! The text format and the soundness check.
#[test]
fn loads() {
    assert!(regraft_rules::Library::builtin().rules().len() > 10);
}
