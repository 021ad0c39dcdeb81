//! The permutation that ways have left, while it is being undone.

use std::array::from_fn;

use super::block::Block;
use super::program::Program;
use super::values::{MIXER, NEVER, Values};
use super::ways::{Shape, Way};

/// The price of a wire that misses its own end, at first and at last.
const PRICES: [f32; 2] = [3.2, 16.0];
/// The progress from which a way that brings a wire home may add a gate, and of 256 steps, those in which it may.
const CLOSING_FROM: f32 = 0.5;
const CLOSINGS: u8 = 40;
/// Stands for the wire of a lane that has none.
const NO_WIRE: u16 = u16::MAX;

pub(super) struct Homing {
    /// For each wire, the one whose end it leads to.
    ends: Vec<u16>,
    /// What it costs that a wire misses its own, in the units of a value's energy.
    pub price: i32,
    /// Of 256 ways that would bring a wire home, those that may add a gate.
    pub closings: u8,
}

/// For each lane of a block, its wire and the one whose end that leads to.
pub(super) struct Lanes([[u16; 2]; 3]);

impl Homing {
    pub fn of(program: &mut Program) -> Self {
        let values = &mut program.values;
        let mut ends = vec![0; program.wires.len()];
        (program.wires.iter()).for_each(|[(start, _), _]| _ = values.label(*start));
        for ([_, (end, _)], wire) in program.wires.iter().zip(0..) {
            ends[usize::from(values[values[*end].input].wire)] = wire;
        }
        Self {
            ends,
            price: 0,
            closings: 0,
        }
    }

    /// Sets the price for this `progress`, from 0 to 1.
    pub fn set(&mut self, progress: f32) {
        self.price = (PRICES[0] + progress * (PRICES[1] - PRICES[0])) as i32;
        self.closings = CLOSINGS * u8::from(progress > CLOSING_FROM);
    }

    #[inline(always)]
    pub fn lanes(&self, values: &Values, block: &Block) -> Lanes {
        Lanes(block.starts.map(|start| {
            let wire = values[start].wire;
            match start == NEVER || values[start].flags & MIXER != 0 {
                true => [NO_WIRE; 2],
                false => [wire, self.ends[usize::from(wire)]],
            }
        }))
    }

    /// Notes that a block has been written anew.
    #[inline(always)]
    pub fn follow(&mut self, values: &mut Values, block: &Block, (shape, way): (&Shape, &Way)) {
        for lane in (0..3).filter(|&lane| shape.exits[lane] != way.exits[lane]) {
            let end = values.label(block.starts[lane]);
            self.ends[usize::from(values[block.starts[lane]].wire)] = values[end].wire;
        }
    }
}

impl Lanes {
    /// A lane and the code with which it would get home.
    #[inline(always)]
    pub fn wish(&self, shape: &Shape) -> Option<(usize, u8)> {
        let pairs = [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)];
        let has_its_end = |&(lane, other): &(usize, usize)| {
            self.0[lane][0] == self.0[other][1] && self.0[lane][0] != NO_WIRE
        };
        let (lane, other) = pairs.into_iter().find(has_its_end)?;
        Some((lane, shape.exits[other]))
    }

    /// How many more wires would miss their own ends.
    #[inline(always)]
    pub fn rise(&self, shape: &Shape, way: &Way) -> i32 {
        let mut ends = [0; 8];
        (0..3).for_each(|lane| ends[usize::from(shape.exits[lane] & 7)] = self.0[lane][1]);
        let rises: [i32; 3] = from_fn(|lane| {
            let [wire, end] = self.0[lane];
            i32::from(ends[usize::from(way.exits[lane] & 7)] != wire) - i32::from(end != wire)
        });
        rises.iter().sum()
    }
}
