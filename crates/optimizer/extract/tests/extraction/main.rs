//! The extractor against the checker, the simulator and brute force.

mod choice;
mod depth;
mod order;
mod rotations;
mod shelf;
mod tangles;
mod tiles;
mod world;
