//! Turns the log of a walk into wins with short proofs.

use regraft_circuit::Circuit;
use regraft_diff::{Win, fold_steps};

use crate::erase::erase_loops;
use crate::log::Log;
use crate::matcher::Matcher;
use crate::prune::prune;
use crate::spell::spell;
use crate::trim::gainful;
use crate::untangle::untangle;

/// The wins that the first `moves` entries of `log` make in `window`. There are none if their proof
/// is too long, or holds only for the shadows of its angles. The work of pruning is taken from `budget`.
pub(crate) fn prove(
    matcher: &Matcher,
    window: &Circuit,
    log: &Log,
    moves: usize,
    drift: bool,
    budget: &mut u64,
) -> Option<Vec<Win>> {
    let (library, colours) = (&matcher.library, &matcher.colours);
    let entries = log.entries(library).take(moves);
    let mut moves = erase_loops(matcher, window, entries);
    if !drift {
        *budget = budget.saturating_sub(prune(&mut moves, colours, *budget));
    }
    let mut history = spell(&moves, colours, window)?;
    let all = history.standing();
    let needed = gainful(&history, &all, drift);
    // A step that gains nothing may still be what keeps the result free of cycles.
    let kept =
        untangle(&mut history, colours, needed).or_else(|| untangle(&mut history, colours, all))?;
    fold_steps(library, window, &history.steps(&kept)).ok()
}
