//! The rules that the proof of a new path is made of.

use regraft_circuit::Kind;
use regraft_rules::{Library, RuleIx};
use strum::VariantArray;

/// A quarter turn.
pub(crate) const QUARTER: u64 = 1 << 62;

/// A rule that the proof needs.
#[derive(Clone, Copy, VariantArray)]
pub(crate) enum Lemma {
    CancelHadamards,
    CancelFlips,
    MergeRotations,
    DropZero,
    FlipPastRotation,
    FlipPastHadamard,
    HalfPastHadamard,
    QuarterBetweenHadamards,
    ThreeQuartersBetweenHadamards,
    FlipPastEntangler,
    Reverse,
    TwistFirst,
    TwistSecond,
    InsertAlike,
    InsertSkew,
    InsertOpposed,
    CancelEntanglers,
    MergeEntanglers,
    HopRotation,
    HopFirst,
    HopSecond,
}

/// The kind of gate that plays each part in the lemmas.
#[derive(Clone, Copy)]
pub(crate) struct Cast {
    /// Exchanges two axes of its wire.
    pub hadamard: Kind,
    /// A half turn about the axis of an entangler's second port.
    pub flip: Kind,
    /// A turn by any angle about the axis of an entangler's first port.
    pub rotation: Kind,
    pub entangler: Kind,
}

pub(crate) struct Lemmas {
    pub(crate) cast: Cast,
    rules: Vec<RuleIx>,
}

impl Lemmas {
    /// The lemmas of `library`, if it has them all.
    pub fn find(library: &Library) -> Option<Self> {
        let kind = |name| library.gate_set().kind(name);
        let rules = Lemma::VARIANTS
            .iter()
            .map(|lemma| library.need(lemma.name()));
        Some(Self {
            cast: Cast {
                hadamard: kind("h")?,
                flip: kind("x")?,
                rotation: kind("rz")?,
                entangler: kind("cx")?,
            },
            rules: rules.collect::<Option<_>>()?,
        })
    }

    pub(crate) fn rule(&self, lemma: Lemma) -> RuleIx {
        self.rules[lemma as usize]
    }
}

impl Lemma {
    /// Its name among the search's needs.
    fn name(self) -> &'static str {
        match self {
            Self::CancelHadamards => "cancel_h",
            Self::CancelFlips => "cancel_x",
            Self::MergeRotations => "merge_rz",
            Self::DropZero => "drop_zero",
            Self::FlipPastRotation => "x_past_rz",
            Self::FlipPastHadamard => "x_past_h",
            Self::HalfPastHadamard => "z_past_h",
            Self::QuarterBetweenHadamards => "h_s_h",
            Self::ThreeQuartersBetweenHadamards => "h_sdg_h",
            Self::FlipPastEntangler => "x_past_control",
            Self::Reverse => "reverse_cx",
            Self::TwistFirst => "twist_control",
            Self::TwistSecond => "twist_target",
            Self::InsertAlike => "triple_cx",
            Self::InsertSkew => "insert_skew_pair",
            Self::InsertOpposed => "insert_opposed_pair",
            Self::CancelEntanglers => "cancel_cx",
            Self::MergeEntanglers => "merge_cx",
            Self::HopRotation => "hop_rz",
            Self::HopFirst => "hop_control",
            Self::HopSecond => "hop_target",
        }
    }
}
