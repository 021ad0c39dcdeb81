//! The checker against a naive model, a simulator, and records that are wrong in every way we know.

mod diffs;
mod lemmas;
mod limits;
mod manual;
mod model;
mod proofs;
mod random;
mod released;
mod rewrites;
mod selections;
mod setting;
mod slices;
