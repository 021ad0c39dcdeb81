//! The marks that a program bears if releases up to `e74ece1` may have misread its file.

use super::declarations::OWN_SUFFIX;
use super::dialect::Dialect;
use super::fences::statement_number;
use super::frame::Program;
use super::standard::STANDARD;
use super::verbatim::is_built_in;

impl Program {
    /// What such a release may have taken for something else, if it made this program.
    pub fn once_misread(&self) -> Option<String> {
        let texts = &self.frame.texts;
        let mut all = texts.declarations.iter().chain(&texts.statements);
        if let Some(name) = all.find_map(|text| hiding_subroutine(text)) {
            return Some(format!("the subroutine `{name}`"));
        }
        let mut named = texts.statements.iter().flat_map(|text| words(text));
        if let Some(name) = named.find(|word| word.ends_with(OWN_SUFFIX)) {
            return Some(format!("the gate `{name}`"));
        }
        let pause = || "a `barrier` or `delay` with no qubits".to_owned();
        self.may_have_a_bare_pause().then(pause)
    }

    /// Whether a pause holds just the hardware qubits up to the highest so far, and a higher one follows.
    fn may_have_a_bare_pause(&self) -> bool {
        let (qubits, mut seen) = (self.frame.qubits(), 0);
        let statements = &self.frame.texts.statements;
        self.frame.has_hardware_qubits()
            && self.circuit.gates.iter().any(|gate| {
                let wires = gate.wires().iter().filter(|&&wire| wire < qubits);
                seen = wires.fold(seen, |seen, wire| seen.max(wire + 1));
                let number = (!gate.op.kind.is_gate()).then(|| statement_number(&gate.op));
                let text = number.flatten().and_then(|number| statements.get(number));
                seen < qubits && text.is_some_and(|text| pauses_the_first(seen, text))
            })
    }
}

/// Whether `text` has a pause on the first `count` hardware qubits. Schedulers write a `delay` for each qubit
/// alone, so one on `$0` is no mark.
fn pauses_the_first(count: u32, text: &str) -> bool {
    let is_pause = |it: &str| it.starts_with("barrier ") || it.starts_with("delay[") && count > 1;
    let statements = text.split([';', '{', '}']).map(str::trim);
    let mut operands = statements.filter_map(|it| it.rsplit_once(' ').filter(|_| is_pause(it)));
    operands.any(|(_, qubits)| qubits.split(',').eq((0..count).map(|n| format!("${n}"))))
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.filter(|word| !word.is_empty())
}

/// The first subroutine that `text` declares with the name of a built-in gate or function.
fn hiding_subroutine(text: &str) -> Option<&str> {
    let is_gate = |name: &str| {
        let mut scopes = Dialect::ALL.into_iter().map(Dialect::gates);
        STANDARD.get(name).is_some() || scopes.any(|gates| gates.get(name).is_some())
    };
    let pairs = words(text).zip(words(text).skip(1));
    let mut names =
        pairs.filter_map(|(word, name)| matches!(word, "def" | "extern").then_some(name));
    names.find(|name| is_gate(name) || is_built_in(name))
}
