//! Everything in a file that is not a library gate.

mod comparison;
pub(crate) mod devices;
mod effects;
mod encoding;

use regraft_circuit::{Circuit, SlicedCircuit};
use serde::{Deserialize, Serialize};

use crate::dialect::{Dialect, Preamble};
use crate::pairs::Pairs;
use crate::registers::{Form, Holds, Register};
use crate::version::Version;

/// A file, read and lowered.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Program<G = Circuit> {
    /// Library gates and fences. The qubits come first, in order of declaration, and then the bits.
    pub circuit: G,
    /// What is needed to write any equal circuit as a file like this one.
    pub frame: Frame,
}

/// The gates of a file before lowering. A call on whole registers counts once for each wire.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenCounts {
    /// All gates that are not conditioned.
    pub gates: u64,
    /// Those on two qubits.
    pub two_qubit: u64,
    /// Those on three qubits or more.
    pub wider: u64,
}

/// The declarations of a file, and the statements that its fences stand for.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Frame {
    pub(crate) version: Version,
    pub(crate) registers: Vec<Register>,
    pub(crate) texts: Texts,
    pub(crate) written: WrittenCounts,
    pub(crate) manner: Manner,
    pub(crate) findings: Findings,
}

/// What a result has besides its registers and its library gates.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Texts {
    /// Parameters and constants, then gates that the standard include file lacks, then statements on
    /// no wire.
    pub declarations: Vec<String>,
    /// Distinct, and in the order of their standard wording.
    pub statements: Vec<String>,
}

/// What else reading has found out about a file.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Findings {
    /// The digit after the point in the version.
    pub minor_version: u8,
    /// The texts with each gate that is a standard one up to a phase as that, with every barrier's
    /// qubits, and with no statement on no wire, if that differs. Results may be worded either way.
    pub standard_texts: Option<Texts>,
    /// Whether those would have other phases.
    pub has_own_phases: bool,
    /// Whether the file runs a standard gate on three qubits or more, outside of its fences.
    pub has_wide_gate: bool,
    /// Whether it keeps gates for Braket with their arguments as written, and with names that capture
    /// none of the file's. An earlier release's frame may do neither.
    pub is_spelt: bool,
    /// The pairs of the two-qubit gates in its fences.
    pub pairs: Pairs,
}

/// How a result is written, beyond what it means.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Manner {
    pub dialect: Dialect,
    pub preamble: Preamble,
    /// The positions of the declarations that the dialect has built in.
    pub unwritten: Vec<u32>,
    /// For readers that leave out a qubit with no gate: the qubits that had one, and have no kept one.
    pub busy: Vec<u32>,
    /// The other operands of the file's gates that have a `gphase`. Braket's simulator counts those
    /// too, and its circuits do not.
    pub phased: Vec<u32>,
    /// The names of annotated registers, each with the lines to write before it.
    pub annotations: Vec<(String, String)>,
    /// The gates that get their names back in a result which has no other use for those.
    pub renamed: Vec<Renamed>,
    /// The rising numbers of the statements that the file has only inside gates, and that a result must
    /// have there too: barriers, and the [fences](Renamed::fence) of renamed gates.
    pub in_gates: Vec<u32>,
}

/// A file's own gate that has the name of an included one, and another meaning or phase.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Renamed {
    /// Its name in the file.
    pub name: String,
    /// If it lowers to just one fence, on all its qubits, the text before those. Else it is empty.
    pub fence: String,
}

impl Renamed {
    /// What follows its fence, if that is how `statement` begins.
    pub fn operands_in<'a>(&self, statement: &'a str) -> Option<&'a str> {
        statement.strip_prefix(&self.fence)?.strip_prefix(' ')
    }
}

impl Frame {
    /// The frame of an OpenQASM 2 file with one register, `q`, and no fences. Only suits a gate set
    /// whose gates are all in the original `qelib1.inc`.
    pub fn plain(qubits: u32) -> Frame {
        let register = Register {
            name: "q".into(),
            holds: Holds::Qubits,
            form: Form::Array,
            size: qubits,
        };
        Frame {
            registers: vec![register],
            ..Frame::default()
        }
    }

    /// The version of OpenQASM that the file is in.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The number of qubits. Wires from this number on are classical bits.
    pub fn qubits(&self) -> u32 {
        self.holding(Holds::Qubits)
            .map(|register| register.size)
            .sum()
    }

    /// Whether the file names a device's own qubits, such as `$3`.
    pub fn has_hardware_qubits(&self) -> bool {
        (self.registers.iter()).any(|register| register.form == Form::Hardware)
    }

    /// What the file calls `wire`, such as `q[3]`.
    pub fn wire_name(&self, wire: u32) -> Option<String> {
        let mut index = wire;
        for register in self.holding(Holds::Qubits).chain(self.holding(Holds::Bits)) {
            if index < register.size {
                return Some(register.wire_name(index).to_string());
            }
            index -= register.size;
        }
        None
    }

    /// The gates of the file before lowering.
    pub fn written(&self) -> WrittenCounts {
        self.written
    }

    pub(crate) fn pairs_in_fences(&self) -> &Pairs {
        &self.findings.pairs
    }

    pub(crate) fn holding(&self, holds: Holds) -> impl Iterator<Item = &Register> {
        self.registers
            .iter()
            .filter(move |register| register.holds == holds)
    }
}

impl<G: Into<SlicedCircuit>> Program<G> {
    /// The same file, in the form that a huge one has. No gate is copied.
    pub fn into_sliced(self) -> Program<SlicedCircuit> {
        let (circuit, frame) = (self.circuit.into(), self.frame);
        Program { circuit, frame }
    }
}
