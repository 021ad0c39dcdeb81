//! What the tools that read a file go by, besides its gates and kept statements.

use std::collections::BTreeSet;

use super::Frame;
use crate::alike::defined_gate;
use crate::branches::TOP;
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

    /// A qubit on which some run of this file has a gate and the same run of its `result` has none, or the other
    /// way round, since they have it in other [branches](crate::branches).
    pub fn first_idle_in_a_branch(&self, result: &Frame) -> Option<u32> {
        let uses = [self, result].map(|it| &it.manner.uses.0);
        let [ours, theirs] = uses.map(|it| it.whichever_runs());
        let is_sure = |wire: u32| {
            (uses.iter().zip([&ours, &theirs]))
                .all(|(it, gates)| it.actions.contains(&wire) || gates.contains(&(TOP, wire)))
        };
        let in_doubt = |wire: u32| match self.formal_wires().contains(&wire) {
            _ if is_sure(wire) => None,
            true => (self.placements().filter(|it| it[0] == [wire; 2]))
                .map(|it| it[1][0])
                .find(|&it| !is_sure(it)),
            false => Some(wire),
        };
        let differing = ours.symmetric_difference(&theirs);
        (differing.filter(|it| it.0 != TOP)).find_map(|it| in_doubt(it.1))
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
