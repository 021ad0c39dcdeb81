//! Deterministic simulation, a model check and synthetic load for the store.

pub mod load;
pub mod model;
pub mod simulation;
