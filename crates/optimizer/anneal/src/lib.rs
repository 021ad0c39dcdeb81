//! The annealing of one window, and the trimming of its proof.
//!
//! The walk treats circuits that differ only by the order of commuting gates as one state. A
//! [`Matcher`] works out from the library which gates commute, and compiles the other rules into
//! *moves* that one trie finds. An [`Annealer`] applies moves at random, uphill ones rarely, and
//! logs them. Only when a walk has gained is its log spelled out as steps of listed rules, with the
//! commutations that each move needs, and trimmed to what the gain depends on.
//!
//! | stage | modules |
//! |---|---|
//! | compiling a library | `side`, `key`, `register`, `colour`, `kinds`, `trace`, `plan`, `trie`, `moves`, `matcher` |
//! | walking | `window`, `find`, `splice`, `order`, `tidy`, `thermostat`, `log`, `annealer` |
//! | shorter paths between two wires | `pair_lemmas`, `pair` |
//! | proving | `history`, `lane`, `erase`, `prune`, `spell`, `trim`, `untangle`, `prove` |

mod annealer;
mod census;
mod colour;
mod erase;
mod find;
mod history;
mod key;
mod kinds;
mod lane;
mod log;
mod matcher;
mod moves;
mod order;
mod pair;
mod pair_lemmas;
mod plan;
mod prove;
mod prune;
mod register;
mod registers;
mod side;
mod spell;
mod splice;
mod thermostat;
mod tidy;
mod trace;
mod trie;
mod trim;
mod untangle;
mod window;

pub use annealer::{Annealer, Tuning};
pub use matcher::Matcher;
pub use window::MAX_WINDOW_GATES;
