//! Simulated clusters in which a chosen fault strikes at a chosen moment.

mod cuts;
mod deadlines;
mod interruptions;
mod losses;
mod owners;
mod reads;
mod script;
mod strays;
