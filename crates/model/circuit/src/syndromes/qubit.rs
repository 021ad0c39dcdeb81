//! What one qubit goes through, stretch by stretch.

use rustc_hash::FxHashMap;

use super::axes::{Axis, Interaction, Z};
use crate::matrix::Matrix;
use crate::{Effect, GateSet, NonClifford, Op};

/// A [`Interaction`], as one of its qubits sees it.
#[derive(Clone, Copy)]
pub(super) struct Meeting {
    pub positions: [u32; 2],
    pub other: u32,
    /// The other qubit's [`Qubit::interactions`] by then.
    pub interactions: u32,
    /// The other qubit's [`Qubit::rotated_after`] by then.
    rotated_after: u32,
}

#[derive(Clone, Default)]
pub(super) struct Qubit {
    /// How many interactions it has had.
    pub interactions: u32,
    /// How many rotations it has had that are no Clifford gates.
    rotations: u32,
    /// How many of its interactions surely came before the last rotation.
    rotated_after: u32,
    /// How many it had had when it left [`Qubit::earlier_axis`].
    earlier_interactions: u32,
    /// Whether a statement since its last meeting may have had gates of its own.
    may_have_turned: bool,
    /// How many rotations came before this stretch.
    earlier_rotations: u32,
    /// The meetings of this stretch.
    meetings: Vec<Meeting>,
    /// The axis that it began on or was last coupled by, as the gates since have turned it.
    axis: Axis,
    /// The one before, which is perpendicular to it, unless a rotation came between them.
    earlier_axis: Option<Axis>,
    /// Whether this stretch began on another axis than it was first coupled by.
    pub began_across: bool,
    /// Whether it has been coupled by one axis throughout.
    pub has_one_axis: bool,
    /// The meetings of the Clifford stretches that have ended in a measurement.
    pub measured: Vec<Meeting>,
    /// Whether the last of those began and ended across the axes that it was coupled by.
    pub is_sensitive: bool,
    /// Whether it also had one axis, and so read out a product of Pauli operators on the qubits that it met.
    pub is_probe: bool,
    /// Whether one of them had more meetings than teleportation needs: two by one axis, or three.
    pub may_check: bool,
    /// How many of them have read out a product of two Pauli operators or more.
    pub checks: u32,
    pub measurements: u32,
    pub is_reset: bool,
    /// Whether it has had a gate after a measurement.
    pub is_reused: bool,
}

impl Qubit {
    pub fn turn(&mut self, gate: &Matrix) {
        self.axis.turn(gate);
        self.earlier_axis.iter_mut().for_each(|it| it.turn(gate));
        self.is_reused |= self.measurements > 0;
    }

    /// Is coupled or measured by `axis`, and returns whether that is a new one. Only the angles between
    /// such axes show a rotation, since compilers spell Clifford gates with other angles, and split
    /// them around a gate that they commute with: `rz(0.3) a; cz a,d; rz(-0.3) a`.
    fn align(&mut self, axis: Axis) -> bool {
        let last = std::mem::replace(&mut self.axis, axis);
        let is_across = last.is_across(axis);
        if is_across == Some(false) {
            return false;
        }
        let fits = |it: Axis| it.is_across(axis).is_some();
        let is_clifford = is_across.is_some() && self.earlier_axis.is_none_or(fits);
        if !is_clifford {
            // One about the last axis commutes with the interactions by that axis, and may precede them.
            self.rotate_after(is_across.map_or(self.interactions, |_| self.earlier_interactions));
        }
        self.earlier_interactions = self.interactions;
        self.earlier_axis = is_clifford.then_some(last);
        true
    }

    /// Whether this stretch has had no rotation.
    pub fn is_clifford(&self) -> bool {
        self.rotations == self.earlier_rotations
    }

    fn rotate_after(&mut self, interactions: u32) {
        self.rotations += 1;
        self.rotated_after = self.rotated_after.max(interactions);
    }

    fn meet(&mut self, meeting: Meeting, is_new: bool) {
        let may_be_new = std::mem::take(&mut self.may_have_turned) || is_new;
        match self.meetings.is_empty() {
            true => (self.began_across, self.has_one_axis) = (may_be_new, true),
            false => self.has_one_axis &= !is_new,
        }
        if self.is_clifford() {
            self.meetings.push(meeting);
        }
        self.is_reused |= self.measurements > 0;
    }

    /// Begins a stretch. Returns the meetings of the last, unless it had or controlled a rotation.
    fn restart(&mut self) -> Option<Vec<Meeting>> {
        (self.axis, self.earlier_axis) = (Z, None);
        let (meetings, mut seen) = (std::mem::take(&mut self.meetings), FxHashMap::default());
        let is_unturned =
            |it: &Meeting| *seen.entry(it.other).or_insert(it.interactions) > it.rotated_after;
        let earlier = std::mem::replace(&mut self.earlier_rotations, self.rotations);
        (earlier == self.rotations && meetings.iter().all(is_unturned)).then_some(meetings)
    }

    pub fn undergo(&mut self, effect: Effect) {
        self.may_have_turned |= effect.is_compound;
        if effect.measures {
            let is_sensitive = (self.align(Z) || self.may_have_turned) && self.began_across;
            if let Some(meetings) = self.restart().filter(|it| !it.is_empty()) {
                self.is_sensitive = is_sensitive;
                self.is_probe = is_sensitive && self.has_one_axis;
                self.may_check |= meetings.len() > 1 + usize::from(!self.has_one_axis);
                self.checks += u32::from(self.is_probe && meetings.len() > 1);
                self.measured.extend(meetings);
            }
            self.measurements += 1;
        }
        if effect.resets {
            // A compound statement may reset only some of its qubits.
            self.meetings = (self.restart().filter(|_| effect.is_compound)).unwrap_or_default();
            self.is_reset = true;
        }
    }
}

/// Lets a `pair` of `qubits` meet in an `interaction` that ends with `op`. Returns whether both are
/// coupled by new axes.
pub(super) fn couple_by(
    qubits: &mut [Qubit],
    pair: [u32; 2],
    (op, interaction): (&Op, Interaction),
    gates: &GateSet,
) -> bool {
    if NonClifford::of_op(op, gates) != NonClifford::default() {
        for end in pair {
            let qubit = &mut qubits[end as usize];
            qubit.rotate_after(qubit.interactions);
        }
    }
    let has_new_axes = couple(qubits, pair, interaction);
    // `ecr` also flips its first qubit.
    if let Some(Axis(state)) = &mut qubits[pair[0] as usize].earlier_axis
        && gates.name(op.kind) == "ecr"
    {
        state.reverse();
    }
    has_new_axes
}

/// The same for a controlled Pauli operator.
pub(super) fn couple(qubits: &mut [Qubit], pair: [u32; 2], interaction: Interaction) -> bool {
    let ends = pair.map(|it| it as usize);
    let are_new = [0, 1].map(|port| {
        let qubit = &mut qubits[ends[port]];
        let is_new = interaction.axes.is_none_or(|axes| qubit.align(axes[port]));
        qubit.interactions += 1;
        is_new
    });
    for port in 0..2 {
        let meeting = Meeting {
            positions: interaction.positions,
            interactions: qubits[ends[1 - port]].interactions,
            other: pair[1 - port],
            rotated_after: qubits[ends[1 - port]].rotated_after,
        };
        qubits[ends[port]].meet(meeting, are_new[port]);
    }
    are_new == [true; 2]
}
