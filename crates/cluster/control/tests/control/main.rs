//! Control, with stand-ins for the nodes that it directs.

mod absences;
mod adoptions;
mod board;
mod circuits;
mod deletions;
mod earlier;
mod fleet;
mod floor;
mod format;
mod hidden_copies;
mod members;
mod memory;
mod pieces;
mod placement;
mod progress;
mod properties;
mod repair;
mod troubles;
mod whole_logs;
mod workers;
mod zones;
