//! Gates, exact angles and OpenQASM.

mod angle;
mod circuit;
pub mod codec;
mod cost;
mod coupling;
mod dense_wires;
mod directions;
mod extent;
mod gate_set;
mod held;
mod list;
mod matrix;
mod qasm;
mod real;
pub mod simulate;
mod syndromes;
mod written_order;

pub use angle::{Angle, AngleSum};
pub use circuit::{Circuit, Gate, Kind, NO_WIRE, Op};
pub use cost::{Cost, NonClifford};
pub use coupling::{Coupling, CouplingError, OffMap};
pub use dense_wires::DenseWires;
pub use directions::Directions;
pub use extent::Extent;
pub use gate_set::{GateSet, GateSetError, Part};
pub use held::Held;
pub use list::list_items;
pub use qasm::{
    Audit, Effect, Effects, Era, Frame, Immovable, Misplaced, Movable, NativeCalls, Program,
    QasmError, Relocation, Version, Vocabulary, WrittenCounts, WrittenDirections, limits,
    read_as_written, read_input, read_input_within, read_qasm, read_qasm_as_in,
    read_qasm_with_phase, read_with_vocabulary, write_qasm, written_extent,
};
pub use written_order::in_written_order;
