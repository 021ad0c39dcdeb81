//! Control, with stand-ins for the nodes that it directs.

mod adoptions;
mod board;
mod circuits;
mod deletions;
mod earlier;
mod fleet;
mod format;
mod members;
mod pieces;
mod placement;
mod progress;
mod properties;
mod repair;
mod workers;
