//! Compares the frame of a result with its input's.

use std::collections::BTreeSet;

use regraft_circuit::Gates;
use regraft_circuit::fence::statement_at;

use super::{Frame, Program, Texts};
use crate::alike::{declare_alike, defined_gate};
use crate::dialect::{Dialect, Preamble};
use crate::integers::files::compute_alike;
use crate::registers::Holds;
use crate::version::is_included;
use crate::words::words;

impl Texts {
    fn agree_with(&self, other: &Texts) -> bool {
        self.statements == other.statements
            && declare_alike(&self.declarations, &other.declarations)
    }
}

impl<G: Gates> Program<G> {
    /// Its kept statements in the standard wording and without spaces, each as often as it has them, sorted.
    pub fn kept_statements(&self) -> Vec<String> {
        let (texts, mut all) = (&self.frame.standard_texts().statements, Vec::new());
        self.circuit.each_gate(|gate| {
            let text = statement_at(&gate.op).and_then(|it| texts.get(it));
            all.extend(text.map(|it| it.replace(char::is_whitespace, "")));
        });
        all.sort_unstable();
        all
    }
}

impl Frame {
    /// Whether this file and its `result` declare the same things and have the same kept statements, so
    /// that their wires and fence gates mean the same and their circuits can be compared gate by gate.
    ///
    /// The result must be in this file's dialect, but any file with no include may have a standard one.
    pub fn matches(&self, result: &Frame) -> bool {
        fn annotations(frame: &Frame) -> BTreeSet<&(String, String)> {
            frame.manner.annotations.iter().collect()
        }
        let dialects = (self.manner.dialect, result.manner.dialect);
        self.version == result.version
            && (dialects.0 == dialects.1 || dialects == (Dialect::Braket, Dialect::Standard))
            && [Holds::Qubits, Holds::Bits]
                .iter()
                .all(|&holds| self.holding(holds).eq(result.holding(holds)))
            && self.bodies.formals == result.bodies.formals
            && annotations(self) == annotations(result)
            && (self.texts.agree_with(&result.texts)
                || self.standard_texts().agree_with(result.standard_texts())
                    && (result.capturing()).all(|it| self.texts.declarations.contains(it))
                    && compute_alike([self, result]))
    }

    /// The written definitions in which Braket would take a register for a qubit or a parameter with
    /// a name that a result makes up.
    fn capturing(&self) -> impl Iterator<Item = &String> {
        let is_made_up = |name: &&str| name.starts_with("qubit_") || name.starts_with("angle_");
        let names = self.holding(Holds::Qubits).map(|it| &*it.name);
        let names = BTreeSet::from_iter(names.filter(is_made_up));
        let may_capture = self.manner.dialect == Dialect::Braket && !names.is_empty();
        let captures = move |&(text, position): &(&String, u32)| {
            may_capture
                && defined_gate(text).is_some()
                && !self.manner.unwritten.contains(&position)
                && words(text).any(|word| names.contains(word))
        };
        let declarations = self.texts.declarations.iter().zip(0..);
        declarations.filter(captures).map(|(text, _)| text)
    }

    /// Whether a `result` that [matches](Frame::matches) is also written as a new one would be, so that
    /// the tool which reads this file takes it.
    pub fn is_written_like(&self, result: &Frame) -> bool {
        let (ours, theirs) = (&self.manner, &result.manner);
        // What is left of a file in Braket's names may be in shared ones.
        let is_brakets = (ours.dialect, ours.preamble) == (Dialect::Braket, Preamble::Usual);
        ours.dialect == theirs.dialect
            && (ours.preamble == theirs.preamble || is_brakets)
            && (&ours.busy, &ours.phased) == (&theirs.busy, &theirs.phased)
            && self.texts.agree_with(&result.texts)
    }

    /// Whether the kept statements of a `result` that [matches](Frame::matches) have the phases of this
    /// file's. If not, the two are equal up to a phase that depends on how often those statements run.
    /// So they are if they have bodies, each of which has a phase of its own.
    pub fn has_phases_of(&self, result: &Frame) -> bool {
        // A kept gate with the name of an included one has its phase too, or it would be renamed.
        let may_differ =
            |text: &&String| !defined_gate(text).is_some_and(|it| is_included(it, self.version));
        let own =
            |it: &Frame| Vec::from_iter(it.texts.declarations.iter().filter(may_differ).cloned());
        !self.has_bodies()
            && (!(self.findings.has_own_phases || result.findings.has_own_phases)
                || declare_alike(&own(self), &own(result)))
    }

    fn standard_texts(&self) -> &Texts {
        (self.findings.standard_texts.as_ref()).unwrap_or(&self.texts)
    }
}
