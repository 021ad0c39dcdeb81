//! What the tools that read a file go by, besides its gates and kept statements.

use std::collections::BTreeSet;

use super::Frame;
use crate::alike::defined_gate;
use crate::dialect::{Dialect, Preamble};
use crate::version::Version;
use crate::words::words;

impl Frame {
    /// Whether Braket or PennyLane may read the file. They leave out a qubit that nothing acts on.
    pub fn drops_idle_qubits(&self) -> bool {
        match self.manner.preamble {
            Preamble::Usual => self.manner.dialect == Dialect::Braket,
            Preamble::Shared => true,
            Preamble::Bare | Preamble::BuiltIn => self.version == Version::Three,
        }
    }

    /// The gates that kept statements call undefined, and that a reader then takes for others. Inside a
    /// definition they are read rightly.
    pub fn misread_gates(&self) -> BTreeSet<&str> {
        let (manner, texts) = (&self.manner, &self.texts);
        let is_called =
            |name| (texts.statements.iter()).any(|text| words(text).any(|it| it == name));
        (manner.unwritten.iter())
            .filter_map(|&position| defined_gate(texts.declarations.get(position as usize)?))
            .filter(|&name| manner.dialect.misreads(name) && is_called(name))
            .collect()
    }

    /// Whether the kept statements mean the same in the edition of a `result` that has them. OpenQASM
    /// 3.0 and 3.1 give `U` different phases, which a control or a power makes relative.
    pub fn suits_edition_of(&self, result: &Frame) -> bool {
        self.findings.minor_version == result.findings.minor_version || !self.shows_phase_of_u()
    }

    fn shows_phase_of_u(&self) -> bool {
        let mut built_on_u = BTreeSet::from(["U", "u2", "u3"]);
        for text in &self.texts.declarations {
            if words(text).any(|it| built_on_u.contains(it)) {
                built_on_u.extend(defined_gate(text));
            }
        }
        let texts = self.texts.declarations.iter().chain(&self.texts.statements);
        let calls = texts.flat_map(|it| it.split([';', '{', '}']));
        calls
            .filter_map(|it| it.rsplit_once('@'))
            .any(|(modifiers, call)| {
                words(modifiers).any(|it| matches!(it, "ctrl" | "negctrl" | "pow"))
                    && words(call).next().is_some_and(|it| built_on_u.contains(it))
            })
    }
}
