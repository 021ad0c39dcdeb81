//! What a kept statement may do, going by its text. Only the forms that are listed here count as harmless.
//! Any other may change every wire of its fence.

use rustc_hash::FxHashSet;

use crate::body::{begins_a_body, ends_a_body};
use crate::fences::begins_as_a_barrier;
use crate::frame::Frame;
use crate::registers::Holds;
use crate::words::{is_among, is_remark, words};

/// Standard gates that change no qubit's value, and take no angle.
const DIAGONAL: &str = "cz z s sdg t tdg";

/// What the names in one file's statements stand for.
pub(crate) struct Conduct<'a> {
    /// Those of [`DIAGONAL`] that the file does not define.
    diagonal: Vec<&'static str>,
    /// The subroutines that may act on qubits.
    acting: FxHashSet<&'a str>,
}

impl<'a> Conduct<'a> {
    pub fn of(frame: &'a Frame) -> Self {
        let texts = &frame.texts;
        let (mut diagonal, mut subroutines) = (Vec::from_iter(DIAGONAL.split(' ')), Vec::new());
        // A subroutine or a calibration may be defined by a statement.
        let all = texts.declarations.iter().chain(&texts.statements);
        for text in all.filter(|it| it.contains('{') || it.contains("opaque")) {
            let pairs = words(text).zip(words(text).skip(1));
            for (keyword, name) in pairs.filter(|it| is_among("gate opaque def defcal", it.0)) {
                diagonal.retain(|&it| it != name);
                subroutines.extend((keyword == "def").then_some((name, text)));
            }
        }
        let acting = acting_among(subroutines, frame);
        Self { diagonal, acting }
    }

    /// Whether `statement` does nothing but order gates. An index of a barrier may call a subroutine.
    pub fn only_orders(&self, statement: &str) -> bool {
        begins_as_a_barrier(statement) && !words(statement).any(|it| self.acting.contains(it))
    }

    /// Whether each qubit that is 0 or 1 before `statement` still is after it.
    pub fn keeps_values(&self, statement: &str) -> bool {
        self.only_orders(statement)
            || conditioned_gate(statement).is_some_and(|it| self.diagonal.contains(&it))
    }
}

/// The names of those `subroutines` of a `frame` that may act on qubits. Each comes with the text that defines it.
fn acting_among<'a>(mut subroutines: Vec<(&'a str, &String)>, frame: &Frame) -> FxHashSet<&'a str> {
    let mut acting = FxHashSet::default();
    if subroutines.is_empty() {
        return acting;
    }
    // A statement reaches a qubit only by one of these words, or by a hardware qubit's sign.
    let mut quantum = FxHashSet::from_iter(["qubit", "qreg", "measure", "reset", "barrier"]);
    quantum.extend(frame.holding(Holds::Qubits).map(|it| &*it.name));
    let all = (frame.texts.declarations.iter()).chain(&frame.texts.statements);
    for text in all.filter(|it| it.contains("let")) {
        let pairs = words(text).zip(words(text).skip(1));
        quantum.extend(pairs.filter(|it| it.0 == "let").map(|it| it.1));
    }
    let acts_itself = |text: &str| match returned_formula(text) {
        Some(formula) => words(formula).any(|it| it == "measure"),
        None => {
            begins_a_body(text) || text.contains('$') || words(text).any(|it| quantum.contains(it))
        }
    };
    let mut found = Vec::from_iter(subroutines.extract_if(.., |it| acts_itself(it.1)));
    while !found.is_empty() {
        acting.extend(found.iter().map(|it| it.0));
        let calls_one = |it: &mut (_, &String)| words(it.1).any(|it| acting.contains(it));
        found = subroutines.extract_if(.., calls_one).collect();
    }
    acting
}

/// The expression, if the `definition` of a subroutine only returns one.
fn returned_formula(definition: &str) -> Option<&str> {
    let block = definition.strip_prefix("def ")?.split_once('{')?.1;
    let (formula, rest) = block
        .trim_start()
        .strip_prefix("return ")?
        .split_once(';')?;
    (rest.trim() == "}").then_some(formula)
}

/// The name of the gate, if `statement` is just one call under a condition, as in `if (m == 1) { cz q[0],q[1]; }`.
/// No brackets are allowed but the condition's, so nothing in it can call a subroutine.
fn conditioned_gate(statement: &str) -> Option<&str> {
    let rest = statement.strip_prefix("if")?.trim_start();
    let (condition, rest) = rest.strip_prefix('(')?.split_once(')')?;
    let block = (rest.trim().strip_prefix('{')).and_then(|it| it.strip_suffix('}'));
    let call = block.unwrap_or(rest).trim().strip_suffix(';')?;
    let (name, operands) = call.split_once(' ')?;
    let is_plain = |it: char| it.is_alphanumeric() || "_[]$, ".contains(it);
    (!condition.contains('(') && operands.chars().all(is_plain)).then_some(name)
}

/// How much of what follows a statement it may skip.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Skips {
    Nothing,
    /// The rest of the blocks around it.
    Blocks,
    /// The rest of the program.
    Everything,
}

impl Skips {
    pub fn of(statement: &str) -> Self {
        let code = statement.lines().filter(|it| !is_remark(it));
        let of_word = |word| match word {
            "end" => Self::Everything,
            "break" | "continue" | "return" => Self::Blocks,
            _ => Self::Nothing,
        };
        (code.flat_map(words).map(of_word)).fold(Self::Nothing, Ord::max)
    }
}

/// Whether what follows `statement` may run when what precedes it does not, or the other way round.
pub(crate) fn steers(statement: &str) -> bool {
    begins_a_body(statement) || ends_a_body(statement) || Skips::of(statement) > Skips::Nothing
}

/// Whether the `pragma` may ask for a box to run as written. Braket looks only at how the line begins.
pub(crate) fn may_ask_for_verbatim(pragma: &str) -> bool {
    (pragma.split("//").next()).is_some_and(|it| it.contains("verbatim"))
}
