//! What a partial match has met, in one cache line.

use std::ops::Index;

use bytemuck::{Zeroable, cast};
use wide::{i16x8, i16x16};

use crate::key::Key;
use crate::register::{ALLOWANCE, End, FIRST_WIRE, LANES, PLACE, Register};
use crate::window::{Port, PortIx, RunIx, Window};

/// The runs and wires of a partial match, and what it needs to know of its try.
#[derive(Clone, Copy, Zeroable)]
#[repr(align(64))]
pub(crate) struct Registers([u16; LANES]);

impl Index<Register> for Registers {
    type Output = RunIx;

    #[inline(always)]
    fn index(&self, register: Register) -> &RunIx {
        &self.0[usize::from(register) % LANES]
    }
}

impl Registers {
    /// Starts on the wire of `anchor`, with no gate.
    #[inline(always)]
    pub fn start(&mut self, window: &Window, anchor: PortIx, allowance: i16, place: u16) {
        // No run and no wire has this number.
        self.0 = [u16::MAX; LANES];
        (self.0[ALLOWANCE], self.0[PLACE]) = (allowance as u16, place);
        self.reach(window, anchor, [0, 1].map(|side| End::new(0, side)));
    }

    #[inline(always)]
    pub fn allowance(&self) -> i16 {
        self.0[ALLOWANCE] as i16
    }

    pub fn place(&self) -> u16 {
        self.0[PLACE]
    }

    /// What a gate's key gains from its `other` port: nothing if that is missing or on a new wire.
    #[inline(always)]
    pub fn detail(&self, other: &Port) -> Key {
        let [run, wire] = [other.run, other.wire].map(|number| i16x8::splat(number as i16));
        let [a, b]: [i16x16; 2] = cast([run, run, run, wire]);
        let [c, d]: [i16x16; 2] = cast(self.0);
        let equal = a.simd_eq(c).to_bitmask() | b.simd_eq(d).to_bitmask() << 16;
        ALLOWANCE as Key - (equal | 1 << ALLOWANCE).trailing_zeros() as Key
    }

    /// Moves an end of the match to the run of `port`.
    #[inline(always)]
    pub fn extend(&mut self, window: &Window, port: PortIx, end: End) {
        let (run, end) = (window.ports[port].run, usize::from(end.0 % 16));
        (self.0[2 * end], self.0[2 * end + 1]) = (run, window.runs[run].beside[end % 2]);
    }

    /// The same for two ends, which may be equal, on a wire that may be new.
    #[inline(always)]
    pub fn reach(&mut self, window: &Window, port: PortIx, ends: [End; 2]) {
        self.extend(window, port, ends[0]);
        self.extend(window, port, ends[1]);
        self.0[FIRST_WIRE + usize::from(ends[0].0 % 16 / 2)] = window.ports[port].wire;
    }
}
