//! Which qubits are ancillas of syndrome extraction, going by what they have been through.

use rustc_hash::{FxHashMap, FxHashSet};

use super::qubit::{Meeting, Qubit};

/// For each of `all` qubits, whether it is one by any sign but a reset.
pub(super) fn ancillas(all: &[Qubit]) -> Vec<bool> {
    let mut found = in_cat_states(all);
    for (found, it) in found.iter_mut().zip(all) {
        *found |= it.is_reused || it.measures_a_parity(all) || it.is_flag_or_bridge();
    }
    add_rest_of_cat_states(&mut found, all);
    found
}

/// A cat state is held whole if any of its qubits has been `found`, however it is used and undone. Each
/// first meets the one that it copies, and reads out what it has met.
fn add_rest_of_cat_states(found: &mut [bool], all: &[Qubit]) {
    let is_member = |it: &Qubit| it.is_wholly_measured() && it.is_sensitive;
    let mut copies = vec![Vec::new(); all.len()];
    for (number, qubit) in all.iter().enumerate().filter(|it| is_member(it.1)) {
        let source = qubit.measured[0].other as usize;
        if is_member(&all[source]) {
            copies[source].push(number);
            copies[number].push(source);
        }
    }
    let mut due = Vec::from_iter((0..all.len()).filter(|&it| found[it]));
    while let Some(qubit) = due.pop() {
        found[qubit] = true;
        due.append(&mut copies[qubit]);
    }
}

impl Qubit {
    /// Whether it is a probe that meets two or more of `all` qubits once, and only flags more often.
    /// The output of a table look-up is a probe too, but meets its controls again and again.
    fn measures_a_parity(&self, all: &[Qubit]) -> bool {
        let mut counts = FxHashMap::<u32, usize>::default();
        for meeting in self.measured.iter().filter(|_| self.is_probe) {
            *counts.entry(meeting.other).or_default() += 1;
        }
        counts.values().filter(|&&count| count == 1).count() >= 2
            && (counts.iter()).all(|(&other, &count)| count == 1 || all[other as usize].is_probe)
    }

    /// Whether it meets one qubit first and last, and only then, and either meets others in between.
    fn is_flag_or_bridge(&self) -> bool {
        let [first, between @ .., last] = &self.measured[..] else {
            return false;
        };
        self.is_sensitive
            && first.other == last.other
            && between.iter().all(|it| it.other != first.other)
            && (!between.is_empty() || last.interactions > first.interactions + 1)
    }

    /// Whether all its meetings are in Clifford stretches that end in a measurement.
    pub fn is_wholly_measured(&self) -> bool {
        self.measured.len() == self.interactions as usize
    }
}

/// For each qubit, whether it makes or verifies a cat state that measures a parity.
///
/// Such qubits are joined by gates after which both go on. A gate with a data qubit is a cat qubit's last.
fn in_cat_states(all: &[Qubit]) -> Vec<bool> {
    let (mut found, mut is_seen) = (vec![false; all.len()], vec![false; all.len()]);
    for first in (0..all.len()).filter(|&it| all[it].measured.len() > 1) {
        let (mut group, mut due) = (FxHashSet::default(), vec![first]);
        while let Some(qubit) = due.pop() {
            if !std::mem::replace(&mut is_seen[qubit], true) {
                group.insert(qubit);
                let goes_on = |it: &&Meeting| it.interactions < all[it.other as usize].interactions;
                let earlier = all[qubit].measured.iter().rev().skip(1);
                due.extend(earlier.filter(goes_on).map(|it| it.other as usize));
            }
        }
        if is_cat_state(&group, all) {
            group.into_iter().for_each(|it| found[it] = true);
        }
    }
    found
}

/// Whether two or more of a `group` each meet one qubit outside it, last, and read out what that did.
fn is_cat_state(group: &FxHashSet<usize>, all: &[Qubit]) -> bool {
    let is_inside = |it: &Meeting| group.contains(&(it.other as usize));
    let (mut data, mut roots) = (FxHashSet::default(), 0);
    for qubit in group.iter().map(|&it| &all[it]) {
        let [earlier @ .., last] = &qubit.measured[..] else {
            return false;
        };
        let is_member = qubit.is_wholly_measured()
            && earlier.iter().all(is_inside)
            && (is_inside(last) || qubit.is_sensitive && data.insert(last.other));
        if !is_member {
            return false;
        }
        // All but one take a copy by one axis, and pass it on by another.
        roots += usize::from(!is_inside(last) && qubit.has_one_axis);
    }
    // A GHZ state that is only made and measured ends in a layer of such qubits.
    let is_leaf = |it: &Qubit| {
        it.interactions == 1 && it.is_wholly_measured() && it.began_across && !it.is_sensitive
    };
    data.len() >= 2 && roots <= 1 && !data.iter().all(|&it| is_leaf(&all[it as usize]))
}
