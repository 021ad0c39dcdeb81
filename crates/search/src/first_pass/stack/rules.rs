//! The rules that respell a Toffoli and add it to a stack, recognised by their form.
//!
//! Wires 0, 1 and 2 are the Toffoli's `p`, `q` and `r`, and wire 3 holds `z`.

use regraft_rules::{AngleExpr, Pattern, RuleIx};

use crate::first_pass::rules::GadgetRules;
use crate::first_pass::toffoli::EIGHTH;
use crate::forms::{Forms, one, two};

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
    pub(in crate::first_pass) fn find(forms: &Forms, kinds: GadgetRules) -> Option<Self> {
        let parts = Parts(kinds);
        let listed = |[left, right]: [Gates; 2]| Some((forms.get(&left, &right)?, right.len()));
        let plain = || parts.toffoli([0, 1, 2], 1);
        let [a, b, c, d] = [0, 1, 2, 3].map(AngleExpr::variable);
        let (pair, square) = (parts.pair(0, 1, a), parts.square([0, 1, 2], [b, c, d]));
        let quarters = (0..3).map(|wire| parts.rz(wire, eighths(2))).collect();
        let closed = [
            parts.core(),
            parts.closings(0, [AngleExpr::ZERO; 2]).concat(),
        ]
        .concat();
        let reordered = |order: [usize; 3]| parts.toffoli(order.map(|wire| wire as u8), 1);
        Some(Self {
            pass_pair: listed([[&pair[..], &square].concat(), [square, pair].concat()])?,
            negate: listed([parts.toffoli([0, 1, 2], -1), [plain(), quarters].concat()])?,
            reorder: all(ORDERS.map(|order| listed([plain(), reordered(order)])))?,
            start: listed([plain(), closed])?,
            launch: all(OPEN.map(|is_open| listed(parts.stacking(false, is_open))))?,
            sweep: all(OPEN.map(|is_open| listed(parts.stacking(true, is_open))))?,
        })
    }
}

fn all<const N: usize>(moves: [Option<Move>; N]) -> Option<[Move; N]> {
    moves
        .into_iter()
        .collect::<Option<Vec<_>>>()?
        .try_into()
        .ok()
}

fn eighths(count: i64) -> AngleExpr {
    plus(AngleExpr::ZERO, count)
}

fn plus(angle: AngleExpr, eighths: i64) -> AngleExpr {
    AngleExpr {
        constant: (angle.constant).wrapping_add(EIGHTH.wrapping_mul(eighths.cast_unsigned())),
        ..angle
    }
}

type Gates = Vec<Pattern>;

/// Spells the parts that the rules are made of.
#[derive(Clone, Copy)]
struct Parts(GadgetRules);

impl Parts {
    fn cnot(self, from: u8, onto: u8) -> Pattern {
        two(self.0.cnot, from, onto)
    }

    fn rz(self, wire: u8, angle: AngleExpr) -> Pattern {
        one(self.0.rz, angle, wire)
    }

    fn pair(self, from: u8, onto: u8, angle: AngleExpr) -> Gates {
        vec![
            self.cnot(from, onto),
            self.rz(onto, angle),
            self.cnot(from, onto),
        ]
    }

    fn square(self, [p, q, r]: [u8; 3], angles: [AngleExpr; 3]) -> Gates {
        let [a, b, c] = angles.map(|angle| self.rz(r, angle));
        let [p, q] = [p, q].map(|from| self.cnot(from, r));
        vec![q, a, p, b, q, c, p]
    }

    fn toffoli(self, wires: [u8; 3], sign: i64) -> Gates {
        let square = self.square(wires, [-sign, sign, -sign].map(eighths));
        [square, self.pair(wires[0], wires[1], eighths(-sign))].concat()
    }

    /// What is left of a Toffoli inside a stack.
    fn core(self) -> Gates {
        self.toffoli([0, 1, 2], 1)[..5].to_vec()
    }

    /// The closings of `q` and `r`, each followed by a rotation.
    fn closings(self, z: u8, [q, r]: [AngleExpr; 2]) -> [Gates; 2] {
        [
            [self.pair(z, 1, eighths(-1)), vec![self.rz(1, q)]].concat(),
            vec![self.rz(2, eighths(-1)), self.cnot(z, 2), self.rz(2, r)],
        ]
    }

    /// The openings of `q` and `r`. Once the row is launched, wire 3 holds the spine as well as `z`.
    fn openings(self, is_launched: bool) -> [Gates; 2] {
        let spine = |onto| Vec::from_iter(is_launched.then(|| self.cnot(0, onto)));
        [
            [spine(1), self.pair(3, 1, eighths(1)), spine(1)].concat(),
            [spine(2), vec![self.cnot(3, 2), self.rz(2, eighths(1))]].concat(),
        ]
    }

    fn shuttle(self, [a, b, c]: [AngleExpr; 3]) -> Gates {
        vec![self.rz(3, a), self.cnot(0, 3), self.rz(3, b), self.rz(0, c)]
    }

    /// Both sides of a launch or a sweep.
    fn stacking(self, is_launched: bool, is_open: [bool; 2]) -> [Gates; 2] {
        let mut variables = (0..).map(AngleExpr::variable);
        let mut angle = |is_there| {
            variables
                .by_ref()
                .take(usize::from(is_there))
                .next()
                .unwrap_or_default()
        };
        let ([a, b, c], after) = ([is_launched; 3].map(&mut angle), is_open.map(&mut angle));
        let [mut left, mut right] = [Gates::new(), Gates::new()];
        if is_launched {
            left = self.shuttle([a, b, c]);
        }
        let ways = self
            .closings(3, after)
            .into_iter()
            .zip(self.openings(is_launched));
        for ((closing, opening), is_open) in ways.zip(is_open) {
            match is_open {
                true => left.extend(closing),
                false => right.extend(opening),
            }
        }
        left.extend(self.toffoli([0, 1, 2], 1));
        right.extend((!is_launched).then(|| self.cnot(0, 3)));
        right.extend(self.core());
        right.extend(
            self.closings(3, after.map(|angle| plus(angle, -1)))
                .concat(),
        );
        right.extend(self.shuttle([plus(a, 1), plus(b, -1), plus(c, -1)]));
        [left, right]
    }
}
