//! One module for each subcommand.

mod advice;
pub mod cluster;
pub mod explain;
pub mod fetch;
pub mod generate;
pub mod node;
pub mod optimize;
pub mod rules;
pub mod status;
pub mod store;
pub mod verify;
