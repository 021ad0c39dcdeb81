//! The standard gates that a file calls and does not define. regraft knows them all, and another reader
//! only those that it has built in or that the file includes.

use super::Frame;
use crate::definition::Definition;
use crate::dialect::{Dialect, Preamble};
use crate::standard::STANDARD;
use crate::version::{Version, is_included};

/// What the text of a file leaves to its reader. A frame that was stored does not know that.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) enum Undefined {
    #[default]
    Unknown,
    Known {
        /// A bit for each, at its [position](Definition::standard).
        gates: u128,
        has_include: bool,
    },
}

/// A frame equals what it is stored as.
impl PartialEq for Undefined {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Undefined {}

impl Frame {
    /// Whether the file has an include, and the gates that it calls and that neither the language, that
    /// include nor the file itself defines.
    fn lacks(&self) -> Option<(bool, Vec<&'static Definition>)> {
        let Undefined::Known { gates, has_include } = self.undefined else {
            return None;
        };
        let is_lacking = |gate: &&Definition| {
            let name = &*gate.name;
            let is_in_include = is_included(name, self.version) || self.manner.dialect.knows(gate);
            gate.standard().is_some_and(|it| gates >> it & 1 == 1)
                && !matches!(
                    (name, self.version),
                    ("U" | "gphase" | "barrier", _) | ("CX", Version::Two)
                )
                && !(has_include && is_in_include)
        };
        let lacking = STANDARD.definitions().filter(is_lacking);
        Some((has_include, lacking.collect()))
    }

    /// A gate that `result` calls with no definition and no include, though this file does not show that its
    /// readers know it without.
    ///
    /// ```
    /// # use regraft_qasm::{Basis, read_qasm};
    /// let frame = |text: &str| read_qasm(text.as_bytes(), &Basis::nam()).unwrap().frame;
    /// let bare = frame("OPENQASM 2.0; qreg q[1]; h q[0];");
    /// let whole = frame("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[1]; h q[0];");
    /// assert_eq!(whole.first_unknown_gate_of(&bare), Some("h"));
    /// assert_eq!(bare.first_unknown_gate_of(&whole), None);
    /// ```
    pub fn first_unknown_gate_of(&self, result: &Frame) -> Option<&'static str> {
        let ((has_include, known), (result_has_include, needed)) = (self.lacks()?, result.lacks()?);
        // Nothing tells which other gates such a reader has built in.
        let has_built_in_gates = !(has_include || result_has_include)
            && (self.manner.dialect == Dialect::Braket || !known.is_empty());
        let is_known = |name: &str| {
            let is_lacked_by_braket = self.manner.preamble == Preamble::Shared
                && Preamble::Shared.body(name, self.version).is_some();
            known.iter().any(|it| it.name == name) || has_built_in_gates && !is_lacked_by_braket
        };
        let names = needed.into_iter().map(|it| &*it.name);
        names.filter(|name| !is_known(name)).min()
    }
}
