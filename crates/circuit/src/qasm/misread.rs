//! The marks that a program bears if an earlier release may have misread its file.

use rustc_hash::FxHashSet;

use super::alike::defined_gate;
use super::clashes::lowers_to;
use super::declarations::OWN_SUFFIX;
use super::dialect::Dialect;
use super::fences::statement_number;
use super::frame::{Frame, Program};
use super::integers::gate_in_doubt;
use super::registers::Holds;
use super::verbatim::is_built_in;
use super::words;
use crate::{Gate, GateSet};

impl Frame {
    /// Whether it keeps a Braket file's own gate under the name of one of these `gates`. Today's reader
    /// renames such a gate if Braket computes with an integer in it.
    pub fn shadows_one_of(&self, gates: &GateSet) -> bool {
        let declarations = self.texts.declarations.iter().zip(0..);
        let written = declarations.filter(|(_, it)| !self.manner.unwritten.contains(it));
        let mut names = written.filter_map(|(text, _)| defined_gate(text));
        self.manner.dialect == Dialect::Braket
            && names.any(|name| lowers_to(gates, name, Dialect::Braket))
    }
}

impl Program {
    /// What a release up to `e74ece1` may have taken for something else, if it made this program.
    pub fn once_misread(&self) -> Option<String> {
        let texts = &self.frame.texts;
        let mut all = texts.declarations.iter().chain(&texts.statements);
        if let Some(name) = all.find_map(|text| hiding_subroutine(text)) {
            return Some(format!("the subroutine `{name}`"));
        }
        if let Some(name) = self.gate_that_may_be_two() {
            return Some(format!("the gate `{name}`"));
        }
        let pause = || "a `barrier` or `delay` with no qubits".to_owned();
        (self.doubt_in_braket()).or_else(|| self.may_have_a_bare_pause().then(pause))
    }

    /// The same for a program whose frame shows that an earlier release made it, whichever that was.
    pub fn once_misspelt(&self) -> Option<String> {
        (!self.frame.findings.is_spelt).then(|| self.doubt_in_braket())?
    }

    /// How many of the [written](Frame::written) gates on two qubits may be kept statements.
    pub(crate) fn kept_two_qubit_calls(&self) -> usize {
        let is_call = |text: &str| {
            let is_other = |word| matches!(word, "barrier" | "delay" | "if" | "for" | "while");
            let is_pair = |(_, qubits): (_, &str)| qubits.split(',').count() == 2;
            text.rsplit_once(' ').is_some_and(is_pair) && !words(text).next().is_some_and(is_other)
        };
        let kept = (self.circuit.gates.iter()).filter_map(|gate| self.statement_at(gate));
        kept.filter(|(_, text)| is_call(text)).count()
    }

    /// What Braket may take otherwise than in the file, if kept gates were written from their values.
    fn doubt_in_braket(&self) -> Option<String> {
        if self.frame.capturing().next().is_some() {
            return Some("a register with the name of a definition's qubit or parameter".into());
        }
        gate_in_doubt(&self.frame)
            .map(|name| format!("which numbers of the gate `{name}` are integers"))
    }

    /// The statement that is written at `gate`, with its number.
    fn statement_at(&self, gate: &Gate) -> Option<(usize, &str)> {
        let number = (!gate.op.kind.is_gate()).then(|| statement_number(&gate.op))??;
        Some((number, self.frame.texts.statements.get(number)?))
    }

    /// Kept statements of one text all got the gates of the first. Two gates had one name there if one
    /// was renamed, or if the file defined a built-in one between the two.
    fn gate_that_may_be_two(&self) -> Option<&str> {
        let texts = &self.frame.texts;
        let defined =
            FxHashSet::from_iter(texts.declarations.iter().flat_map(|it| defined_gate(it)));
        let called = |text| words(text).filter(|word| defined.contains(word));
        let mut all = texts.statements.iter().flat_map(|text| called(text));
        all.find(|name| name.ends_with(OWN_SUFFIX)).or_else(|| {
            let mut uses = vec![0u32; texts.statements.len()];
            let mut kept = (self.circuit.gates.iter()).filter_map(|gate| self.statement_at(gate));
            kept.find_map(|(number, text)| {
                uses[number] += 1;
                (uses[number] == 2).then(|| called(text).find(|name| is_built_in_gate(name)))?
            })
        })
    }

    /// Whether a pause lists just the qubits that a file may have had so far, and the file has more.
    fn may_have_a_bare_pause(&self) -> bool {
        let (frame, mut seen) = (&self.frame, 0);
        let (qubits, is_hardware) = (frame.qubits(), frame.has_hardware_qubits());
        let registers = || frame.holding(Holds::Qubits);
        let ends = FxHashSet::from_iter(registers().scan(0, |end, register| {
            *end += register.size;
            Some(*end)
        }));
        self.circuit.gates.iter().any(|gate| {
            let wires = gate.wires().iter().filter(|&&wire| wire < qubits);
            seen = wires.fold(seen, |seen, wire| seen.max(wire + 1));
            let is_all_so_far = |list: &str| {
                let names =
                    registers().flat_map(|it| (0..it.size).map(|n| it.wire_name(n).to_string()));
                list.split(',').eq(names.take(seen as usize))
            };
            self.statement_at(gate).is_some_and(|(_, text)| {
                seen < qubits
                    && (is_hardware || ends.contains(&seen))
                    && paused_qubits(text, is_hardware).any(is_all_so_far)
            })
        })
    }
}

/// The qubits of each pause in `text`. Schedulers write a `delay` for each hardware qubit alone, so that is no mark.
fn paused_qubits(text: &str, is_hardware: bool) -> impl Iterator<Item = &str> {
    text.split([';', '{', '}']).filter_map(move |statement| {
        let (head, qubits) = statement.trim().rsplit_once(' ')?;
        let is_barrier = words(head).last() == Some("barrier");
        (is_barrier || head.contains("delay[") && (!is_hardware || qubits.contains(',')))
            .then_some(qubits)
    })
}

fn is_built_in_gate(name: &str) -> bool {
    let mut scopes = Dialect::ALL.into_iter().map(Dialect::gates);
    scopes.any(|gates| gates.get(name).is_some())
}

/// The first subroutine that `text` declares with the name of a built-in gate or function.
fn hiding_subroutine(text: &str) -> Option<&str> {
    let pairs = words(text).zip(words(text).skip(1));
    let mut names =
        pairs.filter_map(|(word, name)| matches!(word, "def" | "extern").then_some(name));
    names.find(|name| is_built_in_gate(name) || is_built_in(name))
}
