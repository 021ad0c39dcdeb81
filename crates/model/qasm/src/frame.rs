//! Everything in a file that is not a library gate.

mod bodies;
mod calls;
mod comparison;
mod depth;
pub(crate) mod devices;
mod effects;
mod encoding;
mod kept_calls;
pub(crate) mod passages;
mod readers;
mod undefined;

use regraft_circuit::{Circuit, Cost, SlicedCircuit};
use serde::{Deserialize, Serialize};

pub(crate) use self::bodies::Bodies;
pub(crate) use self::undefined::Undefined;
use crate::branches::Uses;
use crate::dialect::{Dialect, Preamble};
use crate::kept_gates::KeptGates;
use crate::pairs::Pairs;
use crate::registers::{Form, Holds, Register};
use crate::shallow::HugeCalls;
use crate::split::Split;
use crate::version::Version;

/// A file, read and lowered.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Program<G = Circuit> {
    /// Library gates and fences. The qubits come first, in order of declaration, and then the bits,
    /// one wire for all variables, and the [qubits of subroutines](Frame::formal_wires).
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

impl WrittenCounts {
    /// What the file costs in its own gates, given its `lowered` cost and its
    /// [`surplus`](crate::Vocabulary::surplus).
    pub fn cost(&self, lowered: Cost, surplus: u64) -> Cost {
        let gates = lowered.gates.min(self.gates as i64);
        Cost::new(lowered.two_qubit - surplus as i64, gates)
    }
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
    pub(crate) bodies: Bodies,
    pub(crate) undefined: Undefined,
    pub(crate) huge_calls: Unstored<HugeCalls>,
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
    /// For readers that leave out a qubit with no gate: the qubits that had one that always runs, and have no such
    /// kept one.
    pub busy: Vec<u32>,
    /// For those readers, where else it has gates.
    pub uses: Unstored<Uses>,
    /// The other operands of the file's gates that have a `gphase`. Braket's simulator counts those
    /// too, and its circuits do not.
    pub phased: Vec<u32>,
    /// The names of annotated registers, each with the lines to write before it.
    pub annotations: Vec<(String, String)>,
    pub split: Split,
    pub own_names: OwnNames,
    pub kept_gates: KeptGates,
}

/// A file's own gate that has made way for the included gate of its name.
#[derive(Debug, Clone)]
pub(crate) struct OwnName {
    pub name: String,
    /// If it lowers to one fence of `U` on all its qubits, the text of that before those.
    pub head: Option<String>,
    pub qubits: u32,
}

/// Those of a file with no include. They are not stored, and a frame equals what it is stored as.
#[derive(Debug, Clone, Default)]
pub(crate) struct OwnNames(pub Vec<OwnName>);

impl PartialEq for OwnNames {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for OwnNames {}

/// What only reading the file tells. A frame equals what it is stored as.
#[derive(Debug, Clone, Default)]
pub(crate) struct Unstored<T>(pub T);

impl<T> PartialEq for Unstored<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for Unstored<T> {}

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

    /// The qubits that a result gives a gate that does nothing, if it has no other for them.
    pub fn busy_qubits(&self) -> impl Iterator<Item = u32> {
        let (manner, qubits) = (&self.manner, self.qubits());
        let in_branches = manner.uses.0.in_doubt().map(|it| it.1);
        let always = manner.busy.iter().chain(&manner.phased).copied();
        always.chain(in_branches.filter(move |&it| it < qubits))
    }

    /// What the file calls `wire`, such as `q[3]`.
    pub fn wire_name(&self, wire: u32) -> Option<String> {
        let (register, index) = self.wire(wire).or_else(|| {
            let index = wire.checked_sub(self.formal_wires().start)?;
            wire_among(self.bodies.formals.iter(), index)
        })?;
        Some(register.wire_name(index).to_string())
    }

    /// The register that has `wire`, and its index there.
    pub(crate) fn wire(&self, wire: u32) -> Option<(&Register, u32)> {
        wire_among(
            self.holding(Holds::Qubits).chain(self.holding(Holds::Bits)),
            wire,
        )
    }

    /// The gates that the file has been read to keep whole.
    pub fn kept_gates(&self) -> KeptGates {
        self.manner.kept_gates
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

fn wire_among<'a>(
    registers: impl Iterator<Item = &'a Register>,
    mut index: u32,
) -> Option<(&'a Register, u32)> {
    for register in registers {
        if index < register.size {
            return Some((register, index));
        }
        index -= register.size;
    }
    None
}

impl<G: Into<SlicedCircuit>> Program<G> {
    /// The same file, in the form that a huge one has. No gate is copied.
    pub fn into_sliced(self) -> Program<SlicedCircuit> {
        let (circuit, frame) = (self.circuit.into(), self.frame);
        Program { circuit, frame }
    }
}
