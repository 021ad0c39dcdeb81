//! Gathers proved rules, each once and in its most general form.

use itertools::Itertools;
use regraft_circuit::Kind;
use rustc_hash::FxHashSet;

use crate::header::Header;
use crate::normal::{Sides, loosen, normalise, tidy};
use crate::order::Order;
use crate::{MAX_RULES, Pattern, Rule};

/// What became of a pair of sides offered to a [`Collection`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Offer {
    Added,
    /// It, or a more general rule, is there already; or it changes nothing.
    Known,
    /// Its left side is empty or in pieces, or does not bind all its wires and variables.
    Unmatchable,
    /// It was not proved, for this cause.
    Refused(String),
}

/// Proved rules, each once, in the order of their arrival.
pub(crate) struct Collection<'a> {
    pub header: &'a Header,
    pub order: &'a Order,
    seen: FxHashSet<Sides>,
    pub rules: Vec<Rule>,
}

impl<'a> Collection<'a> {
    /// Starts from rules that stay as they are.
    pub fn new(header: &'a Header, order: &'a Order, rules: Vec<Rule>) -> Self {
        let normal = |rule: &Rule| normalise(order, &[rule.left.clone(), rule.right.clone()]);
        Self {
            header,
            order,
            seen: rules.iter().filter_map(normal).collect(),
            rules,
        }
    }

    /// Fails once there are more rules than a library may have.
    pub fn check_size(&self) -> Result<(), String> {
        if self.rules.len() > MAX_RULES {
            return Err(format!(
                "the library grows past the limit of {MAX_RULES} rules"
            ));
        }
        Ok(())
    }

    /// Adds every rule by which two gates that share a wire pass each other.
    ///
    /// Other rules are kept in one order of their gates, and these lead to the other orders.
    pub fn add_swaps(&mut self) {
        let kinds = || (0..).map(Kind).zip(&self.header.meanings);
        for ((first, one), (second, other)) in kinds().cartesian_product(kinds()) {
            let one = one.pattern(first, 0);
            let other = other.pattern(second, one.angle.as_variable().map_or(0, |_| 1));
            for other in other.placements(3).filter(|other| *other != one) {
                let listed = |rule: &Rule| rule.left == [one, other] && rule.right == [other, one];
                if !self.rules.iter().any(listed) {
                    self.rules
                        .extend(self.header.admit(vec![one, other], vec![other, one]));
                }
            }
        }
    }

    /// Adds `left -> right` in its most general normal form.
    pub fn offer(&mut self, left: &[Pattern], right: &[Pattern]) -> Offer {
        let sides = tidy(self.header, self.order, [left.to_vec(), right.to_vec()]);
        if sides[0] == sides[1] {
            return Offer::Known;
        }
        let Some(mut sides) = normalise(self.order, &sides) else {
            return Offer::Unmatchable;
        };
        loop {
            if sides[0] == sides[1] || !self.seen.insert(sides.clone()) {
                return Offer::Known;
            }
            let Some(looser) =
                loosen(self.header, &sides).and_then(|looser| normalise(self.order, &looser))
            else {
                break;
            };
            sides = looser;
        }
        let [left, right] = sides;
        self.header
            .admit(left, right)
            .map_or_else(Offer::Refused, |rule| {
                self.rules.push(rule);
                Offer::Added
            })
    }
}
