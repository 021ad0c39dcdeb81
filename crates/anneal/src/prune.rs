//! Leaves out the moves of a walk that its gain can do without.
//!
//! What is left of a walk when its loops are erased is mostly drift beside the gain. Drift that
//! nothing builds on is dropped. So is drift that only renames the gates of later moves, which can
//! take the old gates instead. Each cut is tried out, since a move may have cleared another's way.

mod branch;
mod film;
mod groups;
mod recast;
mod reel;

use regraft_circuit::Cost;

use self::branch::Branch;
use self::film::Film;
use self::groups::drop_losers;
use crate::colour::Colours;
use crate::history::History;

/// The steps that the removal of any gate is worth.
const STEPS_A_GATE: i64 = 25;
/// The same for a unit of cost, which no proof is too long for.
const STEPS_A_GAIN: i64 = 1 << 24;

/// The most moves in a branch.
const MAX_BRANCH: usize = 48;
/// How many more moves a trial may lose than its branch foresaw.
const MAX_UNFORESEEN: usize = 4;

/// Marks needless records as erased, until it has played about `budget` moves on a wire. Returns
/// how many it has played.
pub(crate) fn prune(history: &mut History, colours: &Colours, budget: u64) -> u64 {
    let price = |gain: Cost| STEPS_A_GAIN * gain.two_qubit + STEPS_A_GATE * gain.gates;
    let Some(mut film) = Film::new(history, colours, price, budget) else {
        return 0;
    };
    let mut branch = Branch::new(&film);
    drop_losers(&mut film);
    // From the last, so that a trial plays only moves that have been found to be needed.
    for take in (0..film.len()).rev() {
        let is_suspect = film.stands(take) && film.worth(take) < 0 && !film.is_spent();
        if is_suspect && let Some((roots, members)) = branch.grow(&film, take, MAX_BRANCH) {
            film.try_without(roots, members + MAX_UNFORESEEN);
        }
    }
    drop_losers(&mut film);
    film.work
}
