//! Groups of moves that no other move builds on, and that are worth less than nothing.

use super::move_trace::MoveTrace;
use crate::trim::leader;

/// Goes through the takes from the last, joining each to the groups that build on it, and drops
/// those that lose.
pub(super) fn drop_losers(move_trace: &mut MoveTrace) {
    let mut leaders: Vec<u32> = (0..move_trace.len() as u32).collect();
    let mut groups: Vec<(i64, Vec<usize>)> = vec![Default::default(); move_trace.len()];
    for take in (0..move_trace.len()).rev() {
        if !move_trace.stands(take) {
            continue;
        }
        let (mut worth, mut members) = (move_trace.worth(take), vec![take]);
        for child in move_trace.children(take) {
            let group = leader(&mut leaders, child as u32) as usize;
            let (more, mut others) = std::mem::take(&mut groups[group]);
            if others.len() > members.len() {
                std::mem::swap(&mut others, &mut members);
            }
            members.append(&mut others);
            (leaders[group], worth) = (take as u32, worth + more);
        }
        if worth < 0 {
            members.sort_unstable();
            move_trace.try_without(&members, members.len());
        }
        groups[take] = (worth, members);
    }
}
