//! Simulated clusters in which a chosen fault strikes at a chosen moment.

mod deadlines;
mod owners;
mod reads;
mod script;
mod strays;
