//! Classical data and classical functions.

use crate::builder::Builder;

const MOST_ADDRESS_BITS: usize = 7;

/// Copies one row of a random table to the data qubits, by visiting each address in turn.
pub fn table(builder: &mut Builder, qubits: &[u32]) {
    let bits = ((qubits.len() - 1) / 4).clamp(1, MOST_ADDRESS_BITS);
    let (levels, data) = qubits[1..].split_at(2 * bits);
    let density = 0.1 + 0.4 * builder.rng.f64();
    let is_relative = builder.rng.bool();
    Table {
        data,
        density,
        is_relative,
    }
    .visit(builder, qubits[0], levels);
}

struct Table<'a> {
    data: &'a [u32],
    /// The share of bits that are set.
    density: f64,
    is_relative: bool,
}

impl Table<'_> {
    /// Visits the rows under `active`. `levels` holds an address bit and a spare qubit for each level.
    fn visit(&self, builder: &mut Builder, active: u32, levels: &[u32]) {
        let &[bit, spare, ref deeper @ ..] = levels else {
            for &qubit in self.data {
                if builder.rng.f64() < self.density {
                    builder.cx(active, qubit);
                }
            }
            return;
        };
        let and = if self.is_relative {
            Builder::relative_toffoli
        } else {
            Builder::toffoli
        };
        builder.x(bit);
        and(builder, active, bit, spare);
        builder.x(bit);
        self.visit(builder, spare, deeper);
        builder.cx(active, spare);
        if builder.has_room() {
            self.visit(builder, spare, deeper);
        }
        and(builder, active, bit, spare);
    }
}

/// A sum of products, as reversible synthesis writes it: gates with up to three controls of mixed
/// polarity, with the last qubit as a spare.
pub fn logic(builder: &mut Builder, qubits: &[u32]) {
    const SPAN: usize = 7;
    let (inputs, spare) = (&qubits[..qubits.len() - 1], qubits[qubits.len() - 1]);
    for _ in 0..3 * qubits.len() {
        let [a, b, c, target] = builder.pick(inputs, SPAN);
        let negated = if builder.rng.u8(..3) == 0 {
            Some(a)
        } else {
            None
        };
        negated.into_iter().for_each(|qubit| builder.x(qubit));
        match builder.rng.u8(..8) {
            0..3 => builder.cx(a, target),
            3..7 => builder.toffoli(a, b, target),
            _ => {
                builder.toffoli(a, b, spare);
                builder.toffoli(spare, c, target);
                builder.toffoli(a, b, spare);
            }
        }
        negated.into_iter().for_each(|qubit| builder.x(qubit));
        if !builder.has_room() {
            break;
        }
    }
}
