//! Groups of moves that no other move builds on, and that are worth less than nothing.

use super::film::Film;
use crate::trim::leader;

/// Goes through the takes from the last, joining each to the groups that build on it, and drops
/// those that lose.
pub(super) fn drop_losers(film: &mut Film) {
    let mut leaders: Vec<u32> = (0..film.len() as u32).collect();
    let mut groups: Vec<(i64, Vec<usize>)> = vec![Default::default(); film.len()];
    for take in (0..film.len()).rev() {
        if !film.stands(take) {
            continue;
        }
        let (mut worth, mut members) = (film.worth(take), vec![take]);
        for child in film.children(take) {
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
            film.try_without(&members, members.len());
        }
        groups[take] = (worth, members);
    }
}
