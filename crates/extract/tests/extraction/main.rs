//! The extractor against the checker, the simulator and brute force.

mod choice;
mod depth;
mod rotations;
mod shelf;
mod tiles;
mod world;
