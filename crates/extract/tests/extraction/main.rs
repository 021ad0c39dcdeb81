//! The extractor against the checker, the simulator and brute force.

mod choice;
mod tiles;
mod world;
