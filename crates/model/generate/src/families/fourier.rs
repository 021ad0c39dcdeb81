//! Fourier transforms, with the smallest rotations left out as compilers leave them out.

use super::registers;
use crate::builder::{Builder, PI};

/// The phase π/2ᵈ, for a distance d of 1 or more.
fn phase(distance: usize) -> i64 {
    (PI >> distance) as i64
}

/// The largest distance between two qubits that still get a rotation.
fn choose_reach(builder: &mut Builder) -> usize {
    builder.rng.usize(3..=14)
}

fn forward(builder: &mut Builder, qubits: &[u32], reach: usize) {
    for (position, &target) in qubits.iter().enumerate() {
        builder.h(target);
        for (&control, distance) in qubits[position + 1..].iter().zip(1..=reach) {
            builder.controlled_phase(phase(distance), control, target);
        }
    }
}

fn backward(builder: &mut Builder, qubits: &[u32], reach: usize) {
    for (position, &target) in qubits.iter().enumerate().rev() {
        for (&control, distance) in qubits[position + 1..].iter().zip(1..reach + 1).rev() {
            builder.controlled_phase(-phase(distance), control, target);
        }
        builder.h(target);
    }
}

/// A transform or its inverse.
pub fn transform(builder: &mut Builder, qubits: &[u32]) {
    let reach = choose_reach(builder);
    let direction = if builder.rng.bool() {
        forward
    } else {
        backward
    };
    direction(builder, qubits, reach);
}

/// Adds half of one register, or of a constant under a control, to another in the Fourier basis.
pub fn adder(builder: &mut Builder, qubits: &[u32]) {
    let [addend, sum] = registers(&qubits[1..]);
    let reach = choose_reach(builder);
    let adds_constant = builder.rng.bool();
    forward(builder, &sum, reach);
    for (position, &target) in sum.iter().enumerate() {
        if adds_constant {
            let multiple = builder.rng.i64(1..1 << reach);
            builder.controlled_phase(multiple * phase(reach), qubits[0], target);
        } else {
            for (&control, distance) in addend[position..].iter().zip(1..=reach) {
                builder.controlled_phase(phase(distance), control, target);
            }
        }
    }
    backward(builder, &sum, reach);
}
