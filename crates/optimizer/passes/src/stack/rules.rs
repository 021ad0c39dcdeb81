//! The rules that respell a Toffoli and add it to a stack.
//!
//! Wires 0, 1 and 2 are the Toffoli's `p`, `q` and `r`, and wire 3 holds `z`.

use regraft_rules::{Library, RuleIx};

/// The orders of a Toffoli's wires, but for the one that it has.
pub(super) const ORDERS: [[usize; 3]; 5] = [[0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

/// Whether `q` and `r` are open, in each case that has a rule.
pub(super) const OPEN: [[bool; 2]; 3] = [[true, true], [false, true], [true, false]];

/// Counted from the end of what a launch or a sweep makes: where the shuttle starts.
pub(super) const SHUTTLE: usize = 4;
/// The same for the core's CNOT from `p`.
pub(super) const CORE_CNOT: usize = 14;
/// The same for a launch's CNOT from `p` onto `z`.
pub(super) const ADDER: usize = 17;

/// A rule, and how many gates it makes.
pub(super) type Move = (RuleIx, usize);

#[derive(Clone, Copy)]
pub(crate) struct StackRules {
    /// A square passes the pair before it.
    pub(super) pass_pair: Move,
    /// All four rotations change sign, which leaves a rotation on each wire.
    pub(super) negate: Move,
    /// The wires change roles, for each of [`ORDERS`].
    pub(super) reorder: [Move; 5],
    /// A Toffoli of the first row gets closings.
    pub(super) start: Move,
    /// For each of [`OPEN`], the first Toffoli of a later row adds its spine to `z`. A *shuttle*
    /// comes after it: the CNOT that takes the spine off again, amid three rotations.
    pub(super) launch: [Move; 3],
    /// For each of [`OPEN`], the shuttle passes a Toffoli and the closings before it.
    pub(super) sweep: [Move; 3],
}

impl StackRules {
    pub fn find(library: &Library) -> Option<Self> {
        Some(Self {
            pass_pair: one(library, "gadget_past_square")?,
            negate: one(library, "negate_toffoli")?,
            reorder: numbered(library, "reorder_toffoli")?,
            start: one(library, "start_stack")?,
            launch: numbered(library, "launch_stack")?,
            sweep: numbered(library, "sweep_stack")?,
        })
    }
}

fn one(library: &Library, name: &str) -> Option<Move> {
    let rule = library.need(name)?;
    Some((rule, library.rule(rule)?.right.len()))
}

/// The needs whose names are `stem` and a number.
fn numbered<const N: usize>(library: &Library, stem: &str) -> Option<[Move; N]> {
    let moves = (0..N).map(|number| one(library, &format!("{stem}_{number}")));
    moves.collect::<Option<Vec<_>>>()?.try_into().ok()
}
