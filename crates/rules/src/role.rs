//! What a gate does to the three axes of its qubits, with signs left out.

use crate::meaning::{Action, Amount, Meaning};

/// An axis of one qubit: 1, 2 and 3 for Z, X and Y, so that the xor of two axes is the third.
pub type Axis = u8;

/// A gate that keeps one axis of each of its qubits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A one-qubit gate that keeps all three axes.
    Half(Axis),
    /// A one-qubit gate that exchanges the other two axes.
    Quarter(Axis),
    /// A rotation by the gate's own angle, or by a fixed one that is no multiple of a quarter turn.
    Rotation(Axis),
    /// A half turn of each qubit, under the control of the other's axis.
    Link([Axis; 2]),
}

/// The gates' qubits, two bits each, in a product of Pauli operators.
type Product = u8;

const Z: Product = 1;
const X: Product = 2;

impl Meaning {
    /// The gate's role, if it has one.
    pub(crate) fn role(&self) -> Option<Role> {
        let skew = self.actions.iter().position(|action| {
            matches!(action, Action::Phase(ports, amount)
                if !matches!(amount, Amount::Turns(turns) if turns << (3 - ports.len()) == 0))
        });
        if let Some(at) = skew {
            let turned = |&axis: &Axis| image(&self.actions[..at], axis) == Z;
            return (1..4)
                .find(turned)
                .filter(|_| self.arity == 1)
                .map(Role::Rotation);
        }
        let image = |product| image(self.actions, product);
        let kept = |port: u8| (1..4).find(|&axis| image(axis << (2 * port)) == axis << (2 * port));
        if self.arity == 1 {
            let half = image(Z) == Z && image(X) == X;
            return match half {
                true => Some(Role::Half(self.half_axis())),
                false => kept(0).map(Role::Quarter),
            };
        }
        let [a, b] = [kept(0)?, kept(1)?];
        let other = |axis: Axis| axis % 3 + 1;
        let is_link = image(other(a)) == other(a) | b << 2 && image(other(b) << 2) == other(b) << 2 | a;
        is_link.then_some(Role::Link([a, b]))
    }

    /// The axis of a half turn, which is a flip between other gates or else a phase.
    fn half_axis(&self) -> Axis {
        let is_flip = |action: &Action| matches!(action, Action::Flip(_));
        let flipped = |at| (1..4).find(|&axis| image(&self.actions[..at], axis) == X);
        self.actions.iter().position(is_flip).and_then(flipped).unwrap_or(Z)
    }
}

/// What `product` has become after `actions`, whose phases must be multiples of a quarter turn.
fn image(actions: &[Action], product: Product) -> Product {
    actions.iter().fold(product, |product, action| {
        let has = |port: usize, axis: Product| Product::from(product >> (2 * port) & axis != 0);
        let on = |port: usize, axis: Product| axis << (2 * port);
        product
            ^ match *action {
                Action::Hadamard(port) => (has(port, Z) ^ has(port, X)) * on(port, Z | X),
                Action::RootOfFlip(port) => has(port, Z) * on(port, X),
                Action::ControlledFlip(a, b) => (has(a, X) * on(b, X)) | (has(b, Z) * on(a, Z)),
                Action::Phase(&[port], Amount::Turns(turns)) if turns << 1 != 0 => {
                    has(port, X) * on(port, Z)
                }
                Action::Phase(&[a, b], _) => (has(a, X) * on(b, Z)) | (has(b, X) * on(a, Z)),
                Action::Flip(_) | Action::Phase(..) => 0,
            }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roles_follow_from_meanings() {
        let (z, x, y) = (1, 2, 3);
        for (name, role) in [
            ("h", Some(Role::Quarter(y))),
            ("sdg", Some(Role::Quarter(z))),
            ("sx", Some(Role::Quarter(x))),
            ("x", Some(Role::Half(x))),
            ("y", Some(Role::Half(y))),
            ("z", Some(Role::Half(z))),
            ("t", Some(Role::Rotation(z))),
            ("rx", Some(Role::Rotation(x))),
            ("ry", Some(Role::Rotation(y))),
            ("cx", Some(Role::Link([z, x]))),
            ("cy", Some(Role::Link([z, y]))),
            ("cz", Some(Role::Link([z, z]))),
            ("ch", None),
            ("swap", None),
            ("ecr", None),
            ("cp", None),
            ("rzz", None),
        ] {
            assert_eq!(Meaning::of(name).unwrap().role(), role, "{name}");
        }
    }
}
