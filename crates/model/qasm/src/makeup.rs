//! Which standard gates a definition is made of.

use crate::words::is_among;

/// Gates that lower to several `cx`, and that some device runs as one. `swap` and the controlled
/// rotations are not among them: algorithms are written in those, to be lowered.
const NATIVE_ENTANGLERS: &str = "rzz rxx ryy rzx xx yy zz ms xy iswap pswap xx_plus_yy xx_minus_yy \
    fsim zzmax rxxyyzz iswapmax phasediswap eswap tk yyphase";

/// Whether `name` is one of the [`NATIVE_ENTANGLERS`].
pub(crate) fn is_native_entangler(name: &str) -> bool {
    // Qiskit numbers the gates that it defines more than once, as in `rzx_1`.
    let stem = name.trim_end_matches(|it: char| it == '_' || it.is_ascii_digit());
    is_among(NATIVE_ENTANGLERS, &stem.to_ascii_lowercase())
}

/// Stands for any gate under a control.
pub(crate) const ANY_CONTROLLED: u128 = 1 << 127;

/// What one call of a gate comes to, with a file's own gates and a maker's opened.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Makeup {
    /// The standard gates in it, as a bit for each position.
    pub standard: u128,
    pub cx: u64,
    /// See [`crate::Vocabulary::surplus`].
    pub surplus: u64,
}

impl Makeup {
    /// That of the gate `name`, on so many `qubits`, whose body has this one.
    pub fn named(mut self, name: &str, qubits: usize) -> Self {
        if qubits == 2 && is_native_entangler(name) {
            self.surplus = self.cx.saturating_sub(1);
        }
        self
    }

    /// The same for the standard gate at `position`, which is not opened.
    pub fn at(self, position: usize) -> Self {
        Self {
            standard: 1 << position,
            ..self
        }
    }

    pub fn add(&mut self, part: Self, times: u64) {
        self.standard |= part.standard;
        self.cx = self.cx.saturating_add(part.cx.saturating_mul(times));
        self.surplus = (self.surplus).saturating_add(part.surplus.saturating_mul(times));
    }
}
