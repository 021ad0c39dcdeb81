//! One story for each rule of the store.

mod admission;
mod bad_bytes;
mod blackout;
mod closing;
mod damage;
mod failed_sync;
mod files;
mod group;
mod lack;
mod libraries;
mod machines;
mod merges;
mod narrow;
mod recovery;
mod reseating;
mod saving;
mod shown;
mod sleep;
mod widening;

use std::sync::Arc;

use regraft_store::Limits;
use regraft_store_sim::load::{Load, Shape};

use group::Group;

fn load() -> Arc<Load> {
    Load::new(Shape {
        writers: 4,
        regions: 2,
        region_gates: 20,
        hot_regions: 1,
        gains: 10,
        gain_every: 10,
    })
}

fn five(load: &Load) -> Group {
    Group::running(load.pack([0; 16]), 5, Limits::default())
}
