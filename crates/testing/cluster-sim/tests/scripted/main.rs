//! Simulated clusters in which a chosen fault strikes at a chosen moment.

mod cuts;
mod deadlines;
mod deletions;
mod endings;
mod interruptions;
mod late;
mod losses;
mod lost_rounds;
mod owners;
mod pairs;
mod progress;
mod reads;
mod saves;
mod script;
mod strays;
mod workers;
