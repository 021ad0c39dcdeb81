//! The Toffoli prover: a tile read as a network of X, CNOT, Toffoli and phase gates, and moves on it.
//!
//! A [`Net`] is a copy of the tile. [Lifting](lift) groups its gates into [atoms](atom), however they
//! were spelt. A planner then makes [moves] within [`Net::attempt`], and each writes its own steps.
//! Or it reads the net's [values], and hands [goals](sweep::Goal) about equal ones to the [sweep].

pub mod atom;
mod cells;
mod control;
mod lift;
mod moves;
pub mod net;
pub mod sweep;
pub mod values;
mod wide;
