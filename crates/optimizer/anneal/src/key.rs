//! Keys: what tells the gates in a run apart.

use regraft_circuit::Kind;

/// What tells the children of a probe apart: a port's code, plus a detail below [`DETAILS`].
pub(crate) type Key = u16;

/// For a two-qubit gate the detail is 0 if its other wire is new to the match, and otherwise tells
/// the register of its other run. For a rotation it is the number of its angle among the library's
/// constants, or 0 for any angle.
pub(crate) const DETAILS: Key = 37;

/// The part of a key that names a port.
#[inline]
pub(crate) fn port_code(kind: Kind, port: usize) -> Key {
    (2 * Key::from(kind.0) + port as Key + 1) * DETAILS
}
