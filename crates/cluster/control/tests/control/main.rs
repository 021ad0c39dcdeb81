//! Control, with stand-ins for the nodes that it directs.

mod board;
mod circuits;
mod deletions;
mod fleet;
mod format;
mod members;
mod pieces;
mod placement;
mod properties;
mod repair;
