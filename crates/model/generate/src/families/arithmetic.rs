//! Arithmetic on registers, from Toffoli gates.

use super::registers;
use crate::builder::Builder;

/// Adds one register into another.
pub fn adder(builder: &mut Builder, qubits: &[u32]) {
    let [a, b] = registers(&qubits[1..]);
    ripple_add(builder, None, qubits[0], &a, &b);
}

/// Adds `a` into `b` with a chain of majority gates, if `control` is set or absent.
fn ripple_add(builder: &mut Builder, control: Option<u32>, carry_in: u32, a: &[u32], b: &[u32]) {
    let carries = std::iter::once(&carry_in).chain(a);
    let places: Vec<_> = carries
        .zip(a)
        .zip(b)
        .map(|((&carry, &a), &b)| (carry, a, b))
        .collect();
    for &(carry, a, b) in &places {
        builder.cx(a, b);
        builder.cx(a, carry);
        builder.toffoli(carry, b, a);
    }
    for &(carry, a, b) in places.iter().rev() {
        builder.toffoli(carry, b, a);
        if let Some(control) = control {
            builder.cx(a, b);
            builder.toffoli(control, carry, b);
            builder.cx(a, carry);
        } else {
            builder.cx(a, carry);
            builder.cx(carry, b);
        }
    }
}

/// Flips the first qubit if a register plus a random constant overflows.
pub fn constant_comparator(builder: &mut Builder, qubits: &[u32]) {
    let [bits, carries] = registers(&qubits[1..]);
    let constant: Vec<bool> = bits.iter().map(|_| builder.rng.bool()).collect();
    let carry = |builder: &mut Builder, place: usize| {
        let (before, bit, after) = (carries[place - 1], bits[place], carries[place]);
        let negated = if constant[place] {
            &[before, bit][..]
        } else {
            &[]
        };
        negated.iter().for_each(|&qubit| builder.x(qubit));
        builder.toffoli(before, bit, after);
        negated.iter().for_each(|&qubit| builder.x(qubit));
        if constant[place] {
            builder.x(after);
        }
    };
    builder.cx(bits[0], carries[0]);
    (1..bits.len()).for_each(|place| carry(builder, place));
    builder.cx(carries[bits.len() - 1], qubits[0]);
    (1..bits.len())
        .rev()
        .for_each(|place| carry(builder, place));
    builder.cx(bits[0], carries[0]);
}

/// Multiplies by shifting and adding, modulo the size of a register.
pub fn multiplier(builder: &mut Builder, qubits: &[u32]) {
    let [factor, a, product] = registers(&qubits[1..]);
    for (shift, &control) in factor.iter().enumerate() {
        ripple_add(builder, Some(control), qubits[0], &a, &product[shift..]);
        if !builder.has_room() {
            break;
        }
    }
}

/// Multiplies polynomials over two elements, modulo xⁿ + 1.
pub fn polynomial_multiplier(builder: &mut Builder, qubits: &[u32]) {
    let [a, b, product] = registers(qubits);
    for (i, &a) in a.iter().enumerate() {
        for (j, &b) in b.iter().enumerate() {
            builder.toffoli(a, b, product[(i + j) % product.len()]);
        }
        if !builder.has_room() {
            break;
        }
    }
}
