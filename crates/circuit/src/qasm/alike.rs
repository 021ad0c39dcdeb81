//! Compares the declarations of two files, whose gates may be defined in different orders.

use std::collections::BTreeMap;

/// A declaration, and the words in it that name gates which are defined before it.
type Placed<'a> = (&'a str, Vec<&'a str>);

/// Whether the two differ at most in an order of gates that changes the meaning of no name.
pub(super) fn declare_alike(ours: &[String], theirs: &[String]) -> bool {
    ours == theirs || unordered(ours).is_some_and(|it| Some(it) == unordered(theirs))
}

/// The gates by name, and the other declarations in order. `None` if two gates have one name.
fn unordered(declarations: &[String]) -> Option<(BTreeMap<&str, Placed<'_>>, Vec<Placed<'_>>)> {
    let (mut gates, mut others) = (BTreeMap::new(), Vec::new());
    for text in declarations {
        let is_gap = |it: char| it.is_ascii() && !it.is_ascii_alphanumeric() && it != '_';
        let words = || text.split(is_gap).filter(|word| !word.is_empty());
        let earlier = words().filter(|word| gates.contains_key(word));
        let placed = (text.as_str(), earlier.collect());
        if !(text.starts_with("gate ") || text.starts_with("opaque ")) {
            others.push(placed);
        } else if gates.insert(words().nth(1)?, placed).is_some() {
            return None;
        }
    }
    Some((gates, others))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_counts_where_it_changes_a_meaning() {
        let swap_alike =
            |a: &str, b: &str| declare_alike(&[a.into(), b.into()], &[b.into(), a.into()]);
        assert!(swap_alike("gate a q { h q; }", "gate b q { x q; }"));
        assert!(!swap_alike("gate a q { h q; }", "gate h q { x q; }"));
        assert!(!swap_alike("gate a q { h q; }", "gate a q { x q; }"));
        assert!(!swap_alike("input float a;", "input float b;"));
        assert!(!swap_alike(
            "@gate.a\ninput float a;",
            "@gate.b\ninput float b;"
        ));
        assert!(!declare_alike(
            &["gate a q { h q; }".into()],
            &["gate a q { x q; }".into()]
        ));
    }
}
