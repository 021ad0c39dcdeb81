//! The rules that the first pass uses, found in the library by name or by their form.

use std::ops::Deref;

use regraft_provers::rules::ProverRules;
pub(crate) use regraft_provers::rules::{EIGHTH, GadgetRules, QUARTER, ShuttleRules};
use regraft_rules::{Library, Rule, RuleIx};
use regraft_tile::shape::Tokened;

use super::align::AlignRules;
use super::braid::BraidRules;
use super::carry::PauliRules;
use super::cz::CzRules;
use super::entanglers::HalvingRules;
use super::fan::TuckRules;
use super::frames::FrameRules;
use super::lanes::LaneRules;
use super::pair::PairRules;
use super::pieces::Reader;
use super::rzz::RzzRules;
use super::shallow::Shallow;
use super::spell::SpellRules;
use super::stack::StackRules;
use super::words::WordRules;
use crate::unswap::SwapRules;

pub struct PassRules {
    provers: ProverRules,
    /// `cnot 0 2; cnot 1 2 -> cnot 0 1; cnot 1 2; cnot 0 1`
    pub(super) join: Option<RuleIx>,
    pub(crate) shuttle: Option<ShuttleRules>,
    pub(super) cz: Option<CzRules>,
    pub(super) pair: Option<PairRules>,
    pub(super) paulis: Option<PauliRules>,
    pub(super) stack: Option<StackRules>,
    pub(super) lanes: Option<LaneRules>,
    pub(super) braid: Option<BraidRules>,
    pub(super) tuck: Option<TuckRules>,
    pub(super) spell: Option<SpellRules>,
    pub(super) halving: Option<HalvingRules>,
    pub rzz: Option<RzzRules>,
    pub(super) frames: Option<FrameRules>,
    pub(super) shallow: Vec<Shallow>,
    pub(super) words: Option<WordRules>,
    pub(super) align: Option<AlignRules>,
    pub(super) unswap: Option<SwapRules>,
}

impl PassRules {
    pub fn new(library: &Library) -> Self {
        let provers = ProverRules::new(library);
        let gadgets = provers.gadgets;
        let join = gadgets.and(library.need("join_targets"));
        Self {
            provers,
            join,
            shuttle: gadgets.and_then(|kinds| ShuttleRules::find(library, kinds)),
            cz: gadgets.and_then(|kinds| CzRules::find(library, kinds)),
            pair: gadgets.and(PairRules::find(library)),
            paulis: gadgets.and_then(|kinds| PauliRules::find(library, kinds)),
            stack: gadgets.and(StackRules::find(library)),
            lanes: gadgets.and_then(|kinds| LaneRules::find(library, kinds)),
            braid: gadgets.and_then(|kinds| BraidRules::find(library, kinds)),
            tuck: gadgets.and_then(|kinds| TuckRules::find(library, kinds)),
            spell: gadgets.and_then(|kinds| SpellRules::find(library, kinds)),
            halving: HalvingRules::find(library),
            rzz: RzzRules::find(library),
            frames: FrameRules::find(library),
            shallow: gadgets.map_or_else(Vec::new, |kinds| Shallow::find(library, kinds)),
            words: WordRules::find(library),
            align: gadgets.and_then(|kinds| AlignRules::find(library, kinds)),
            unswap: SwapRules::find(library),
        }
    }

    pub(super) fn reader<'a>(&self, tile: &'a Tokened) -> Option<Reader<'a>> {
        self.gadgets.map(|rules| Reader { tile, rules })
    }
}

impl Deref for PassRules {
    type Target = ProverRules;

    fn deref(&self) -> &ProverRules {
        &self.provers
    }
}

/// The rule or lemma for a need, with its gates.
pub(super) fn named(library: &Library, name: &str) -> Option<(RuleIx, Rule)> {
    let index = library.need(name)?;
    Some((index, library.rule(index)?.clone()))
}
