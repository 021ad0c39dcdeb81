//! The rules that reorder commuting phases on a stretch of one wire, a *lane*.

use regraft_rules::{Library, RuleIx};
use regraft_tile::recorder::Name;

use crate::Unproved;
use crate::rules::GadgetRules;

/// What a lane lists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Atom {
    Rz(Name),
    /// A CNOT from the wire. A gadget that changes its other wire is two of these.
    Control(Name),
    /// A gadget that changes the wire.
    Gadget([Name; 3]),
}

impl Atom {
    pub fn names(&self) -> &[Name] {
        match self {
            Atom::Rz(name) | Atom::Control(name) => std::slice::from_ref(name),
            Atom::Gadget(names) => names,
        }
    }

    fn index(self) -> usize {
        match self {
            Atom::Rz(_) => 0,
            Atom::Control(_) => 1,
            Atom::Gadget(_) => 2,
        }
    }
}

#[derive(Clone, Copy)]
pub struct LaneRules {
    /// By the kinds of an atom and the next, the rule that exchanges them.
    exchanges: [[Option<RuleIx>; 3]; 3],
    pub merge: RuleIx,
    pub mirror: RuleIx,
}

impl LaneRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        let exchanges = [
            ["rz_past_rz", "rz_past_control", "rz_past_gadget"],
            [
                "control_past_rz",
                "control_past_control",
                "control_past_gadget",
            ],
            [
                "gadget_past_rz",
                "gadget_past_control",
                "gadget_past_gadget",
            ],
        ];
        Some(Self {
            exchanges: exchanges.map(|names| names.map(|name| library.need(name))),
            merge: library.need("merge_rz")?,
            mirror: kinds.mirror,
        })
    }

    /// Whether any two atoms can be exchanged.
    pub fn is_complete(self) -> bool {
        self.exchanges.iter().flatten().all(Option::is_some)
    }

    /// The rule that puts `late` before `early`.
    pub fn exchange(&self, early: Atom, late: Atom) -> Result<RuleIx, Unproved> {
        self.exchanges[early.index()][late.index()].ok_or(Unproved::LacksRules)
    }
}
