//! The words of the language that a copied statement may have.

use crate::version::function_named;
use crate::words::is_among;

pub(crate) const TYPES: &str =
    "bit creg qubit qreg bool int uint float angle complex array duration stretch";
pub(crate) const QUALIFIERS: &str = "const input output readonly mutable extern";
/// The words that may begin a statement that ends at a semicolon.
pub(crate) const VERBS: &str = "measure reset barrier delay nop break continue return end";
/// The words that may follow a number.
pub(crate) const UNITS: &str = "im dt ns us µs μs ms s";
const VALUES: &str = "true false pi π tau τ euler ℇ dim JOB_shotnum";
/// The functions that no angle can hold.
const FUNCTIONS: &str =
    "durationof sizeof ceiling floor mod pow popcount rotl rotr real imag sign conj";

pub(crate) fn is_function(name: &str) -> bool {
    function_named(name).is_some() || is_among(FUNCTIONS, name)
}

/// Whether a result may have the built-in `name` in an angle.
pub(crate) fn is_in_angles(name: &str) -> bool {
    name == "pi" || function_named(name).is_some()
}

/// Whether `word` is a type, or may stand before one.
pub(crate) fn begins_a_declaration(word: &str) -> bool {
    is_among(TYPES, word) || is_among(QUALIFIERS, word)
}

/// Whether `name` is a constant, a function, a unit or a type of the language.
pub(crate) fn is_built_in(name: &str) -> bool {
    is_function(name)
        || [TYPES, UNITS, VALUES]
            .iter()
            .any(|words| is_among(words, name))
}
