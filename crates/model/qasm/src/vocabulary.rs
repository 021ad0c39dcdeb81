//! Which gates a file is written in. Lowering forgets that, and a result must not be worse in them.

use crate::basis::Basis;
use crate::definition::{Body, Definition};
use crate::routes::Route;
use crate::standard::STANDARD;

/// The one-qubit gates that devices run, or that compilers leave beside their two-qubit gate.
const DEVICE_ROTATIONS: &str = "rz sx x sxdg rx ry r p phase u1 u2 u3 u U";
/// The other one-qubit gates.
const FIXED_GATES: &str = "h y z s sdg t tdg";
/// What is lowered to no gate.
const NO_GATES: &str = "id gphase barrier";

/// The set of the standard gates with these `names`.
fn set_of(names: &str) -> u128 {
    let positions = names
        .split(' ')
        .filter_map(|it| STANDARD.get(it)?.standard());
    positions.fold(0, |set, position| set | 1 << position)
}

/// The gates that a file calls outside its fences.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Vocabulary {
    /// As in [`crate::makeup::Makeup`].
    standard: u128,
    /// Whether some call is of no standard gate, by any name.
    has_others: bool,
    /// How many two-qubit gates lowering has added by spelling gates that devices run as one: 1 for
    /// each `rzz` that becomes two `cx`, and none for a `swap` or a `ccx`.
    pub surplus: u64,
}

impl Vocabulary {
    /// Notes a call of `gate`. `lowered` counts the two-qubit gates that it has become.
    #[inline]
    pub(crate) fn note(&mut self, gate: &Definition, lowered: impl FnOnce() -> usize) {
        self.standard |= gate.makeup.standard;
        self.has_others |= gate.standard().is_none()
            && !matches!(gate.body, Body::Alias { .. })
            && gate.synonym().is_none();
        if gate.makeup.surplus > 0 {
            // It may have been kept as a fence, or the library may have such gates.
            let native = gate.makeup.cx.saturating_sub(gate.makeup.surplus);
            self.surplus += (gate.makeup.surplus).min((lowered() as u64).saturating_sub(native));
        }
    }

    /// Takes in that of another part of the file.
    pub(crate) fn join(&mut self, other: Self) {
        self.standard |= other.standard;
        self.has_others |= other.has_others;
        self.surplus += other.surplus;
    }

    /// Whether lowering into `gates` leaves each gate of the file as it is.
    pub fn is_within(&self, gates: &Basis) -> bool {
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

    /// Whether its one-qubit gates are all a device's.
    pub fn has_only_device_rotations(&self) -> bool {
        self.standard & set_of(FIXED_GATES) == 0
    }

    /// As [`Self::device_gates`], among the devices that have neither `rzz` nor `rxx`.
    pub fn plain_device_gates(&self) -> Option<&'static str> {
        let has = |names| self.standard & set_of(names) != 0;
        let rest = self.standard & !set_of(NO_GATES) & !set_of(DEVICE_ROTATIONS);
        let has_only = |names| rest & !set_of(names) == 0;
        if has_only("cz rzz") && has("cz sx") {
            let lacks_sx = has("rx") && !has("sx sxdg");
            Some(if lacks_sx { "rz-rx-cz" } else { "rz-sx-x-cz" })
        } else if has_only("cx") && has("sx") {
            Some("rz-sx-x-cx")
        } else {
            (has_only("ecr") && has("ecr")).then_some("rz-sx-x-ecr")
        }
    }

    /// If the file is in a device's gates, their names with `-` between them.
    ///
    /// One that has `sx` and no other two-qubit gate than `rzz` is taken for a `cz` device's. Algorithms
    /// are written in `cx` and any rotations, so beside that only `sx` shows a device. One that has
    /// `rx` and no `sx` may be for a device that lacks it.
    pub fn device_gates(&self) -> Option<&'static str> {
        let has = |names| self.standard & set_of(names) != 0;
        let rest = self.standard & !set_of(NO_GATES) & !set_of(DEVICE_ROTATIONS);
        let has_only = |names| rest & !set_of(names) == 0;
        let entangles_by = |names| rest & !set_of(FIXED_GATES) & !set_of(names) == 0;
        // Its `ZZ` opens to `s` and `cz`, and its `U1q` to `r`.
        let is_quantinuums = has_only("rzz s cz") && has("s") && has("r");
        if has_only("cz rzz") && has("cz sx") && has("rzz") {
            Some(match (has("rx"), has("sx sxdg")) {
                (true, false) => "rz-rx-rzz",
                (true, true) => "rz-sx-x-rx-cz-rzz",
                (false, _) => "rz-sx-x-cz-rzz",
            })
        } else if has("rzz") && (entangles_by("rzz rxx ryy") || is_quantinuums) {
            Some("rz-rx-rzz")
        } else if has("rxx") && entangles_by("rxx ryy") {
            Some("rz-rx-rxx")
        } else {
            self.plain_device_gates()
        }
    }
}
