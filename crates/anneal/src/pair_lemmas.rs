//! The rules that the proof of a new path is made of, found by their shapes.

use regraft_circuit::Kind;
use regraft_rules::{AngleExpr, Library, Pattern, RuleIx};
use strum::VariantArray;

/// A quarter turn.
pub(crate) const QUARTER: u64 = 1 << 62;

/// A rule that the proof needs. [`Cast::shape`] spells each out.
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
    /// The lemmas of `library`, if it lists them all.
    pub fn find(library: &Library) -> Option<Self> {
        let gates = library.gate_set();
        let kinds = move |arity, has_angle| {
            gates.kinds().filter(move |&kind| {
                (gates.arity(kind), gates.has_angle(kind)) == (arity, has_angle)
            })
        };
        let (rotation, entangler) = (kinds(1, true).next()?, kinds(2, false).next()?);
        let mut casts = kinds(1, false).flat_map(|hadamard| {
            kinds(1, false).map(move |flip| Cast {
                hadamard,
                flip,
                rotation,
                entangler,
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

    pub(crate) fn rule(&self, lemma: Lemma) -> RuleIx {
        self.rules[lemma as usize]
    }
}

impl Cast {
    /// The left and right side of a lemma.
    #[rustfmt::skip]
    fn shape(self, lemma: Lemma) -> [Vec<Pattern>; 2] {
        let one = |kind, wire, angle| Pattern { kind, wires: [wire, Pattern::NO_WIRE], angle };
        let m = |wire| one(self.hadamard, wire, AngleExpr::ZERO);
        let f = |wire| one(self.flip, wire, AngleExpr::ZERO);
        let q = |wire, count: u64| one(self.rotation, wire, AngleExpr::from_turns(count * QUARTER));
        let r = |wire, [a, b]: [i8; 2]| {
            let mut angle = AngleExpr::ZERO;
            angle.coefficients[..2].copy_from_slice(&[a, b]);
            one(self.rotation, wire, angle)
        };
        let l = |first, second| Pattern { kind: self.entangler, wires: [first, second], angle: AngleExpr::ZERO };
        let (a, entangler, back) = ([1, 0], l(0, 1), l(1, 0));
        match lemma {
            Lemma::CancelHadamards => [vec![m(0), m(0)], vec![]],
            Lemma::CancelFlips => [vec![f(0), f(0)], vec![]],
            Lemma::MergeRotations => [vec![r(0, a), r(0, [0, 1])], vec![r(0, [1, 1])]],
            Lemma::DropZero => [vec![q(0, 0)], vec![]],
            Lemma::FlipPastRotation => [vec![f(0), r(0, a)], vec![r(0, [-1, 0]), f(0)]],
            Lemma::FlipPastHadamard => [vec![f(0), m(0)], vec![m(0), q(0, 2)]],
            Lemma::HalfPastHadamard => [vec![q(0, 2), m(0)], vec![m(0), f(0)]],
            Lemma::QuarterBetweenHadamards => [vec![m(0), q(0, 1), m(0)], vec![q(0, 3), m(0), q(0, 3)]],
            Lemma::ThreeQuartersBetweenHadamards => [vec![m(0), q(0, 3), m(0)], vec![q(0, 1), m(0), q(0, 1)]],
            Lemma::FlipPastEntangler => [vec![f(0), entangler], vec![entangler, f(0), f(1)]],
            Lemma::Reverse => [vec![entangler], vec![m(0), m(1), back, m(0), m(1)]],
            Lemma::TwistFirst => [vec![entangler], vec![q(0, 1), entangler, q(0, 3)]],
            Lemma::TwistSecond => [vec![entangler], vec![m(1), q(1, 1), m(1), entangler, m(1), q(1, 3), m(1)]],
            Lemma::InsertAlike => [vec![entangler], vec![entangler, entangler, entangler]],
            Lemma::InsertSkew => [vec![entangler], vec![m(1), entangler, entangler, m(1), entangler]],
            Lemma::InsertOpposed => [vec![entangler], vec![back, back, entangler]],
            Lemma::CancelEntanglers => [vec![entangler, entangler], vec![]],
            Lemma::MergeEntanglers => [vec![entangler, m(1), entangler], vec![q(1, 3), entangler, q(0, 1), q(1, 1), m(1)]],
            Lemma::HopRotation => [vec![entangler, back, r(0, a)], vec![r(1, a), entangler, back]],
            Lemma::HopFirst => [vec![entangler, back, l(0, 2)], vec![l(1, 2), entangler, back]],
            Lemma::HopSecond => [vec![entangler, back, l(2, 1)], vec![l(2, 0), entangler, back]],
        }
    }
}
