//! Simulated clusters in which a chosen fault strikes at a chosen moment.

mod absences;
mod closing;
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
mod recoveries;
mod saves;
mod script;
mod shown;
mod strays;
mod whole_logs;
mod workers;
