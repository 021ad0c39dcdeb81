//! The marks that a frame bears if releases up to `e74ece1` may have misread its file.

use super::dialect::Dialect;
use super::frame::Frame;
use super::standard::STANDARD;
use super::verbatim::is_built_in;

impl Frame {
    /// What such a release may have taken for something else, if it made this frame.
    pub fn once_misread(&self) -> Option<String> {
        let mut texts = (self.texts.declarations.iter()).chain(&self.texts.statements);
        texts.find_map(|text| {
            let subroutine = hiding_subroutine(text).map(|name| format!("the subroutine `{name}`"));
            let pause = || "a `barrier` or `delay` with no qubits".to_owned();
            subroutine.or_else(|| self.may_have_been_bare(text).then(pause))
        })
    }

    /// Whether `text` holds just the hardware qubits up to one that is not the last.
    fn may_have_been_bare(&self, text: &str) -> bool {
        let is_pause = |line: &str| line.starts_with("barrier ") || line.starts_with("delay[");
        let statements = text.split([';', '{', '}']).map(str::trim);
        let mut operands = statements.filter_map(|it| it.rsplit_once(' ').filter(|_| is_pause(it)));
        operands.any(|(_, qubits)| {
            let qubits = Vec::from_iter(qubits.split(','));
            qubits.len() < self.qubits() as usize
                && (0..).zip(qubits).all(|(n, qubit)| qubit == format!("${n}"))
        })
    }
}

/// The first subroutine that `text` declares with the name of a built-in gate or function.
fn hiding_subroutine(text: &str) -> Option<&str> {
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    let words = words.filter(|word| !word.is_empty());
    let is_gate = |name: &str| {
        let mut scopes = Dialect::ALL.into_iter().map(Dialect::gates);
        STANDARD.get(name).is_some() || scopes.any(|gates| gates.get(name).is_some())
    };
    let pairs = words.clone().zip(words.skip(1));
    let mut names =
        pairs.filter_map(|(word, name)| matches!(word, "def" | "extern").then_some(name));
    names.find(|name| is_gate(name) || is_built_in(name))
}
