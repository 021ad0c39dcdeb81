//! The rules that the proof of a new path is made of, found by their shapes.

use regraft_circuit::Kind;
use regraft_rules::{AngleExpr, Library, Pattern, RuleIx};
use strum::VariantArray;

/// A quarter turn.
pub(super) const QUARTER: u64 = 1 << 62;

/// A rule that the proof needs. [`Cast::shape`] spells each out.
#[derive(Clone, Copy, VariantArray)]
pub(super) enum Lemma {
    CancelMirrors,
    CancelFlips,
    MergeRotations,
    DropZero,
    FlipPastRotation,
    FlipPastMirror,
    HalfPastMirror,
    QuarterBetweenMirrors,
    ThreeQuartersBetweenMirrors,
    FlipPastLink,
    Reverse,
    TwistFirst,
    TwistSecond,
    InsertAlike,
    InsertSkew,
    InsertOpposed,
    CancelLinks,
    MergeLinks,
    HopRotation,
    HopFirst,
    HopSecond,
}

/// The kind of gate that plays each part in the lemmas.
#[derive(Clone, Copy)]
pub(super) struct Cast {
    /// Exchanges two axes of its wire.
    pub mirror: Kind,
    /// A half turn about the axis of a link's second port.
    pub flip: Kind,
    /// A turn by any angle about the axis of a link's first port.
    pub rotation: Kind,
    pub link: Kind,
}

pub(crate) struct Lemmas {
    pub(super) cast: Cast,
    rules: Vec<RuleIx>,
}

impl Lemmas {
    /// The lemmas of `library`, if it lists them all.
    pub fn find(library: &Library) -> Option<Self> {
        let gates = library.gate_set();
        let kinds = move |arity, has_angle| {
            gates.kinds().filter(move |&kind| {
                (gates.arity(kind), gates.has_angle(kind)) == (arity, has_angle)
            })
        };
        let (rotation, link) = (kinds(1, true).next()?, kinds(2, false).next()?);
        let mut casts = kinds(1, false).flat_map(|mirror| {
            kinds(1, false).map(move |flip| Cast {
                mirror,
                flip,
                rotation,
                link,
            })
        });
        casts.find_map(|cast| {
            let listed = |&lemma: &Lemma| {
                let [left, right] = cast.shape(lemma);
                let at = library
                    .rules()
                    .iter()
                    .position(|rule| rule.left == left && rule.right == right)?;
                Some(RuleIx(at as u32))
            };
            let rules = Lemma::VARIANTS.iter().map(listed).collect::<Option<_>>()?;
            Some(Self { cast, rules })
        })
    }

    pub(super) fn rule(&self, lemma: Lemma) -> RuleIx {
        self.rules[lemma as usize]
    }
}

impl Cast {
    /// The left and right side of a lemma.
    #[rustfmt::skip]
    fn shape(self, lemma: Lemma) -> [Vec<Pattern>; 2] {
        let one = |kind, wire, angle| Pattern { kind, wires: [wire, Pattern::NO_WIRE], angle };
        let m = |wire| one(self.mirror, wire, AngleExpr::ZERO);
        let f = |wire| one(self.flip, wire, AngleExpr::ZERO);
        let q = |wire, count: u64| one(self.rotation, wire, AngleExpr::from_turns(count * QUARTER));
        let r = |wire, [a, b]: [i8; 2]| {
            let mut angle = AngleExpr::ZERO;
            angle.coefficients[..2].copy_from_slice(&[a, b]);
            one(self.rotation, wire, angle)
        };
        let l = |first, second| Pattern { kind: self.link, wires: [first, second], angle: AngleExpr::ZERO };
        let (a, link, back) = ([1, 0], l(0, 1), l(1, 0));
        match lemma {
            Lemma::CancelMirrors => [vec![m(0), m(0)], vec![]],
            Lemma::CancelFlips => [vec![f(0), f(0)], vec![]],
            Lemma::MergeRotations => [vec![r(0, a), r(0, [0, 1])], vec![r(0, [1, 1])]],
            Lemma::DropZero => [vec![q(0, 0)], vec![]],
            Lemma::FlipPastRotation => [vec![f(0), r(0, a)], vec![r(0, [-1, 0]), f(0)]],
            Lemma::FlipPastMirror => [vec![f(0), m(0)], vec![m(0), q(0, 2)]],
            Lemma::HalfPastMirror => [vec![q(0, 2), m(0)], vec![m(0), f(0)]],
            Lemma::QuarterBetweenMirrors => [vec![m(0), q(0, 1), m(0)], vec![q(0, 3), m(0), q(0, 3)]],
            Lemma::ThreeQuartersBetweenMirrors => [vec![m(0), q(0, 3), m(0)], vec![q(0, 1), m(0), q(0, 1)]],
            Lemma::FlipPastLink => [vec![f(0), link], vec![link, f(0), f(1)]],
            Lemma::Reverse => [vec![link], vec![m(0), m(1), back, m(0), m(1)]],
            Lemma::TwistFirst => [vec![link], vec![q(0, 1), link, q(0, 3)]],
            Lemma::TwistSecond => [vec![link], vec![m(1), q(1, 1), m(1), link, m(1), q(1, 3), m(1)]],
            Lemma::InsertAlike => [vec![link], vec![link, link, link]],
            Lemma::InsertSkew => [vec![link], vec![m(1), link, link, m(1), link]],
            Lemma::InsertOpposed => [vec![link], vec![back, back, link]],
            Lemma::CancelLinks => [vec![link, link], vec![]],
            Lemma::MergeLinks => [vec![link, m(1), link], vec![q(1, 3), link, q(0, 1), q(1, 1), m(1)]],
            Lemma::HopRotation => [vec![link, back, r(0, a)], vec![r(1, a), link, back]],
            Lemma::HopFirst => [vec![link, back, l(0, 2)], vec![l(1, 2), link, back]],
            Lemma::HopSecond => [vec![link, back, l(2, 1)], vec![l(2, 0), link, back]],
        }
    }
}
