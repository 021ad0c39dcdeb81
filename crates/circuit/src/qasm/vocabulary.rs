//! Which gates a file is written in. Lowering forgets that, and a result must not be worse in them.

use super::definition::{Body, Definition};
use super::is_among;
use super::modifier::Modifier;
use super::routes::Route;
use super::standard::STANDARD;
use crate::GateSet;

/// Gates that lower to several `cx`, and that some device runs as one. `swap` and the controlled
/// rotations are not among them: algorithms are written in those, to be lowered.
const NATIVE_ENTANGLERS: &str = "rzz rxx ryy rzx xx yy zz ms xy iswap pswap xx_plus_yy xx_minus_yy \
    fsim zzmax rxxyyzz iswapmax phasediswap eswap tk yyphase";
/// The one-qubit gates that devices run, or that compilers leave beside their two-qubit gate.
const DEVICE_ROTATIONS: &str = "rz sx x sxdg rx ry r p phase u1 u2 u3 u U";
/// What is lowered to no gate.
const NO_GATES: &str = "id gphase barrier";
/// Stands for any gate under a control.
const CONTROLLED: u128 = 1 << 127;

/// Whether `name` is one of the [`NATIVE_ENTANGLERS`].
pub(super) fn is_native_entangler(name: &str) -> bool {
    // Qiskit numbers the gates that it defines more than once, as in `rzx_1`.
    let stem = name.trim_end_matches(|it: char| it == '_' || it.is_ascii_digit());
    is_among(NATIVE_ENTANGLERS, &stem.to_ascii_lowercase())
}

/// The set of the standard gates with these `names`.
fn set_of(names: &str) -> u128 {
    let positions = names
        .split(' ')
        .filter_map(|it| STANDARD.get(it)?.standard());
    positions.fold(0, |set, position| set | 1 << position)
}

/// What one call of a gate comes to, with a file's own gates and a maker's opened.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Makeup {
    /// The standard gates in it, as a bit for each position.
    standard: u128,
    cx: u64,
    /// See [`Vocabulary::surplus`].
    surplus: u64,
}

impl Makeup {
    /// That of the gate `name`, on so many `qubits`.
    pub fn of(name: &str, qubits: usize, body: &Body) -> Self {
        let mut whole = Self::default();
        match body {
            Body::Calls(calls) => calls.iter().for_each(|it| whole.add(it.target.makeup, 1)),
            Body::Alias { target, .. } => whole = target.makeup,
            Body::Modified { modifier, target } => match modifier {
                Modifier::Control { .. } => whole.standard = CONTROLLED,
                _ => whole.add(target.makeup, modifier.repeats()),
            },
            _ => whole.cx = u64::from(name == "cx"),
        }
        if qubits == 2 && is_native_entangler(name) {
            whole.surplus = whole.cx.saturating_sub(1);
        }
        whole
    }

    /// The same for the standard gate at `position`, which is not opened.
    pub fn at(self, position: usize) -> Self {
        Self {
            standard: 1 << position,
            ..self
        }
    }

    fn add(&mut self, part: Self, times: u64) {
        self.standard |= part.standard;
        self.cx = self.cx.saturating_add(part.cx.saturating_mul(times));
        self.surplus = (self.surplus).saturating_add(part.surplus.saturating_mul(times));
    }
}

/// The gates that a file calls outside its fences.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Vocabulary {
    /// As in [`Makeup`].
    standard: u128,
    /// Whether some call is of no standard gate, by any name.
    has_others: bool,
    /// How many two-qubit gates lowering has added by spelling gates that devices run as one: 1 for
    /// each `rzz`, and none for a `swap` or a `ccx`.
    pub surplus: u64,
}

impl Vocabulary {
    /// Notes a call of `gate`. `lowered` counts the two-qubit gates that it has become.
    #[inline]
    pub(super) fn note(&mut self, gate: &Definition, lowered: impl FnOnce() -> usize) {
        self.standard |= gate.makeup.standard;
        self.has_others |= gate.standard().is_none()
            && !matches!(gate.body, Body::Alias { .. })
            && gate.synonym().is_none();
        if gate.makeup.surplus > 0 {
            // It may have been kept as a fence.
            self.surplus += gate.makeup.surplus.min(lowered().saturating_sub(1) as u64);
        }
    }

    /// Takes in that of another part of the file.
    pub(super) fn join(&mut self, other: Self) {
        self.standard |= other.standard;
        self.has_others |= other.has_others;
        self.surplus += other.surplus;
    }

    /// Whether lowering into `gates` leaves each gate of the file as it is.
    pub fn is_within(&self, gates: &GateSet) -> bool {
        let members = gates.kinds().filter_map(|it| STANDARD.get(gates.name(it)));
        let native = members.filter(|it| matches!(gates.routes().of(it), Some(Route::Native(_))));
        let allowed = native.fold(set_of(NO_GATES), |set, it| set | it.makeup.standard);
        !self.has_others && self.standard & !allowed == 0
    }

    /// Whether any T gates that it lowers to may be mere Euler angles: it has those, and names no T gate.
    pub fn has_only_incidental_t(&self) -> bool {
        let has = |names| self.standard & set_of(names) != 0;
        has("u2 u3 u U r") && !has("t tdg ccx ccz cswap rccx")
    }

    /// If the file is in a device's gates, those: `rz`, its turns about x, and its two-qubit gate.
    ///
    /// One that has `sx` and no two-qubit gate is taken for a `cz` device's, and those may run `rzz` too.
    /// Algorithms are written in `cx` and any rotations, so beside that only `sx` shows a device.
    pub fn device_gates(&self) -> Option<&'static [&'static str]> {
        let has = |names| self.standard & set_of(names) != 0;
        let rest = self.standard & !set_of(NO_GATES) & !set_of(DEVICE_ROTATIONS);
        let has_only = |names| rest & !set_of(names) == 0;
        if has_only("cz rzz") && has("cz") && has("rx") && !has("sx sxdg") {
            Some(&["rz", "rx", "cz"])
        } else if has_only("cz rzz") && has("cz sx") {
            Some(&["rz", "sx", "x", "cz"])
        } else if has_only("cx") && has("sx") {
            Some(&["rz", "sx", "x", "cx"])
        } else {
            (has_only("ecr") && has("ecr")).then_some(&["rz", "sx", "x", "ecr"])
        }
    }
}
