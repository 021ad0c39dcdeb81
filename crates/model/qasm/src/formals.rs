//! How a result names the parameters and qubits of its definitions.
//!
//! By the specification any names will do. But Braket binds a call's operands by name, one after another,
//! and Qiskit refuses a parameter with the name of an `input`.

use regraft_circuit::real::{Atom, Real};
use rustc_hash::FxHashSet;

use crate::words::{comma_list, words};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Spelt {
    #[default]
    None,
    /// Those that lead to a copied gate.
    ToCopies,
    /// Those of the file's own gates, and all that have a parameter.
    ForBraket,
}

/// The default gives `angle_0` and `qubit_0`, as every release has.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Formals {
    /// How many more underscores the names have.
    padding: usize,
    /// Which calls have their arguments as the file wrote them, and so keep integers and floats apart.
    pub spelt: Spelt,
}

impl Formals {
    /// Names that none of `texts` has.
    pub fn avoiding<'a>(texts: impl Iterator<Item = &'a str>) -> Self {
        let padding_of = |word: &str| {
            let rest = (word.strip_prefix("angle_")).or(word.strip_prefix("qubit_"))?;
            let number = rest.trim_start_matches('_');
            number
                .parse::<u32>()
                .ok()
                .map(|_| rest.len() - number.len())
        };
        let suspects = texts.filter(|text| text.contains("angle_") || text.contains("qubit_"));
        let taken = FxHashSet::from_iter(suspects.flat_map(words).filter_map(padding_of));
        Self {
            padding: (0..).find(|it| !taken.contains(it)).expect("few are taken"),
            spelt: Spelt::None,
        }
    }

    /// The name of a parameter, whose number has at least so many `digits`.
    pub fn angle(self, position: usize, digits: usize) -> String {
        format!("angle_{}{position:0digits$}", "_".repeat(self.padding))
    }

    /// So many parameters.
    pub fn angles(self, count: usize, digits: usize) -> Vec<Real> {
        let atom = |position: usize| match (self.padding, digits) {
            (0, 1) => Atom::Parameter(position as u32),
            _ => Atom::Symbol(self.angle(position, digits).into()),
        };
        (0..count).map(|position| atom(position).into()).collect()
    }

    pub fn qubits(self, positions: &[u32]) -> String {
        let padding = "_".repeat(self.padding);
        comma_list(positions.iter().map(|it| format!("qubit_{padding}{it}")))
    }
}
