//! Checks a rewrite by replaying its steps.

use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use regraft_circuit::{Angle, Circuit, Kind, NO_WIRE, Op};
use regraft_diff::{Rewrite, Step};
use regraft_qasm::read_angle;
use regraft_rules::{AngleExpr, Lemma, Library, LibraryId, MAX_VARIABLES, Pattern, Rule, RuleIx};
use smallvec::SmallVec;

use crate::error::{Difference, Invalid, Mismatch, TooMuchWork};
use crate::replay::Replay;
use crate::shape::{Shape, is_connected};

/// The most memory that the steps of one rewrite may add to its first side.
const MAX_GROWTH_BYTES: usize = 256 << 20;
/// Only one replay of a process at a time may add more than this, so memory does not follow the threads.
const LARGE_GROWTH_BYTES: usize = 16 << 20;
static LARGE_REPLAY: Mutex<()> = Mutex::new(());
static SHARED: Mutex<Vec<Weak<Checker>>> = Mutex::new(Vec::new());
/// The work of a step on angles of no length.
const STEP_WORK: u64 = 32;

/// A library, made ready for checking. Build one for each library and share it.
pub struct Checker {
    library: Arc<Library>,
    /// Each is made when a step first names its rule. Most proofs use a few hundred.
    /// A lemma has a place only once its own steps have been replayed, here or before its library's image
    /// was made. A false rule of an image gets `None`.
    matchers: Vec<OnceLock<Option<Matcher>>>,
    /// Why the first lemma without a place has none.
    refusal: Option<Invalid>,
}

/// The angle of one gate of a rule, in the form that is quickest to work out.
enum Term {
    Turns(u64),
    /// The angle of the gate matched at this position.
    Bare(usize),
    Sum(AngleExpr),
}

/// How to apply one rule.
struct Matcher {
    shape: Shape,
    left: Box<[(Kind, Term)]>,
    right: Box<[(Kind, Term)]>,
    /// For each of the rule's variables, a position in the left side at which it stands bare.
    binders: SmallVec<[u8; MAX_VARIABLES]>,
    /// Such a position for each time that a step compares its angle or computes with it.
    operands: Box<[u8]>,
}

/// A rewrite whose proof has been replayed. Only a [`Checker`] makes one.
#[derive(Clone, Debug)]
pub struct CheckedRewrite {
    rewrite: Arc<Rewrite>,
    library: LibraryId,
}

impl CheckedRewrite {
    /// The rewrite.
    pub fn rewrite(&self) -> &Arc<Rewrite> {
        &self.rewrite
    }

    /// The library whose rules its steps follow.
    pub fn library(&self) -> LibraryId {
        self.library
    }
}

/// A step that has matched and is about to be applied.
pub(crate) struct Matched<'a> {
    pub rule: &'a Rule,
    pub replay: &'a Replay,
    matcher: &'a Matcher,
}

impl Matched<'_> {
    /// The value of an expression in the rule's variables.
    pub fn eval(&self, expr: &AngleExpr<impl Copy + Into<i64>>) -> Angle {
        self.matcher.sum(expr, self.replay)
    }

    /// The [work](Angle::work) of the step and of its phase.
    #[inline]
    pub fn work(&self) -> u64 {
        let work_at = |&position: &u8| self.replay.op(position.into()).angle.work();
        STEP_WORK + self.matcher.operands.iter().map(work_at).sum::<u64>()
    }
}

#[inline]
pub(crate) fn wires_of(pattern: &Pattern) -> [u32; 2] {
    pattern.wires.map(|wire| {
        if wire == Pattern::NO_WIRE {
            NO_WIRE
        } else {
            wire.into()
        }
    })
}

impl Matcher {
    fn new(rule: &Rule) -> Self {
        let binder = |variable| {
            rule.left
                .iter()
                .position(|gate| gate.angle.as_variable() == Some(variable))
        };
        let binders: SmallVec<[u8; MAX_VARIABLES]> = (0..MAX_VARIABLES)
            .map_while(|variable| binder(variable).map(|position| position as u8))
            .collect();
        let term = |gate: &Pattern| match (gate.angle.as_constant(), gate.angle.as_variable()) {
            (Some(turns), _) => (gate.kind, Term::Turns(turns)),
            (_, Some(variable)) => (gate.kind, Term::Bare(binders[variable].into())),
            _ => (gate.kind, Term::Sum(gate.angle)),
        };
        let mut operands = Vec::new();
        for (variable, &binder) in binders.iter().enumerate() {
            let sums = rule
                .right
                .iter()
                .filter(|it| it.angle.as_variable().is_none());
            let gates = rule.left.iter().chain(sums);
            let others = gates
                .filter(|it| it.angle.coefficients[variable] != 0)
                .count()
                - 1;
            let uses = others + usize::from(rule.phase.coefficients[variable] != 0);
            operands.extend(std::iter::repeat_n(binder, uses));
        }
        let sides = [&rule.left, &rule.right].map(|side| side.iter().map(wires_of));
        Self {
            shape: Shape::new(rule.wires.into(), sides)
                .expect("a library lists only connected left sides"),
            left: rule.left.iter().map(term).collect(),
            right: rule.right.iter().map(term).collect(),
            binders,
            operands: operands.into(),
        }
    }

    fn sum(&self, expr: &AngleExpr<impl Copy + Into<i64>>, replay: &Replay) -> Angle {
        let terms = self.binders.iter().zip(expr.coefficients);
        terms.fold(Angle::from_turns(expr.constant), |sum, (&binder, times)| {
            &sum + &replay.op(binder.into()).angle.times(times.into())
        })
    }

    /// Whether the gates that were found have the kinds and the angles of the left side.
    #[inline(always)]
    fn fits(&self, replay: &Replay) -> bool {
        for (position, (kind, term)) in self.left.iter().enumerate() {
            let angle = match term {
                Term::Turns(turns) => Angle::from_turns(*turns),
                Term::Bare(binder) => replay.op(*binder).angle,
                Term::Sum(expr) => self.sum(expr, replay),
            };
            if !replay.has_op(position, &Op::new(*kind, angle)) {
                return false;
            }
        }
        true
    }

    /// The operation at `position` of the right side.
    #[inline(always)]
    fn made(&self, position: usize, replay: &Replay) -> Op {
        let (kind, term) = &self.right[position];
        let angle = match term {
            Term::Turns(turns) => Angle::from_turns(*turns),
            Term::Bare(binder) => replay.op(*binder).angle,
            Term::Sum(expr) => self.sum(expr, replay),
        };
        Op::new(*kind, angle)
    }
}

impl Checker {
    /// A checker of proofs by the listed rules of `library`, and by its lemmas up to the first whose
    /// steps do not hold.
    pub fn new(library: Arc<Library>) -> Self {
        Self::within(library, u64::MAX)
    }

    /// The same, up to the first lemma whose steps would bring their [work](Angle::work) above `most_work`.
    pub fn within(library: Arc<Library>, mut most_work: u64) -> Self {
        let placed = library.listed_rules().len().max(library.unproved());
        let mut checker = Self {
            matchers: (0..placed).map(|_| OnceLock::new()).collect(),
            library: library.clone(),
            refusal: None,
        };
        let symbols = symbols();
        while let Some(lemma) = library.lemma(RuleIx(checker.matchers.len() as u32)) {
            let sides = library.rules()[checker.matchers.len()].instance(&symbols);
            checker.refusal = checker.check_lemma(lemma, &sides, &mut most_work).err();
            if checker.refusal.is_some() {
                break;
            }
            checker.matchers.push(OnceLock::new());
        }
        checker
    }

    /// The process's one for `library`, so that its lemmas are not replayed again while anyone holds that.
    pub fn shared(library: &Arc<Library>) -> Arc<Self> {
        Self::find_shared(|it| Arc::ptr_eq(it, library)).unwrap_or_else(|| {
            let checker = Arc::new(Self::new(library.clone()));
            let mut shared = SHARED.lock().unwrap_or_else(PoisonError::into_inner);
            shared.retain(|it| it.strong_count() > 0);
            shared.push(Arc::downgrade(&checker));
            checker
        })
    }

    /// A [shared](Self::shared) one whose library `is_wanted`.
    pub fn find_shared(is_wanted: impl Fn(&Arc<Library>) -> bool) -> Option<Arc<Self>> {
        let shared = SHARED
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone();
        (shared.iter().filter_map(Weak::upgrade)).find(|it| is_wanted(&it.library))
    }

    /// Steps that hold for independent symbols hold for all angles.
    fn check_lemma(
        &self,
        lemma: &Lemma,
        [left, right]: &[Circuit; 2],
        work_left: &mut u64,
    ) -> Result<(), Invalid> {
        if lemma.is_definition {
            return Ok(());
        }
        let mut pay = |step: Matched| {
            *work_left = work_left.checked_sub(step.work()).ok_or(TooMuchWork)?;
            Ok(())
        };
        let end = self.run(right, &lemma.steps[1], &mut pay)?.circuit();
        let end = end.ok_or(Invalid::Result(Difference::Cycle))?;
        (self.run(left, &lemma.steps[0], pay)?.compare(&end)).map_err(Invalid::Result)
    }

    /// The first of the library's lemmas that does not follow from earlier rules, and why.
    pub fn refused_lemma(&self) -> Option<(usize, &Invalid)> {
        Some((self.matchers.len(), self.refusal.as_ref()?))
    }

    /// The library.
    pub fn library(&self) -> &Arc<Library> {
        &self.library
    }

    /// Checks that the steps are instances of listed rules or of lemmas, and lead from `before` to `after`.
    pub fn check(&self, rewrite: Arc<Rewrite>) -> Result<CheckedRewrite, Invalid> {
        self.replay(rewrite.before(), rewrite.after(), rewrite.steps(), |_| {
            Ok(())
        })?;
        Ok(self.recall(rewrite))
    }

    /// Takes a rewrite on trust. Only for one that passed [`Checker::check`] with this library on
    /// this machine, and comes back from storage that is checksummed.
    pub fn recall(&self, rewrite: Arc<Rewrite>) -> CheckedRewrite {
        CheckedRewrite {
            rewrite,
            library: self.library.id(),
        }
    }

    /// Does the work of `check`, and shows each step to `watch`.
    pub(crate) fn replay(
        &self,
        before: &Circuit,
        after: &Circuit,
        steps: &[Step],
        watch: impl FnMut(Matched) -> Result<(), TooMuchWork>,
    ) -> Result<(), Invalid> {
        let gate_set = self.library.gate_set();
        if !before
            .gates
            .iter()
            .chain(&after.gates)
            .all(|gate| gate_set.admits(gate))
        {
            return Err(Invalid::Sides("holds a gate that is not the library's"));
        }
        if !is_connected(before) {
            return Err(Invalid::Sides("does not start from one connected circuit"));
        }
        let replay = self.run(before, steps, watch)?;
        replay.compare(after).map_err(Invalid::Result)
    }

    /// Applies `steps` to `circuit`, and shows each to `watch`.
    #[inline]
    pub(crate) fn run(
        &self,
        circuit: &Circuit,
        steps: &[Step],
        mut watch: impl FnMut(Matched) -> Result<(), TooMuchWork>,
    ) -> Result<Replay, Invalid> {
        let mut replay = Replay::new(circuit, 4 * steps.len());
        let (start, mut turn) = (replay.memory_bytes(), None);
        for (position, &step) in steps.iter().enumerate() {
            self.step(&mut replay, position, step, &mut watch)?;
            let growth = replay.memory_bytes() - start;
            if growth > LARGE_GROWTH_BYTES {
                if growth > MAX_GROWTH_BYTES {
                    return Err(Invalid::TooLarge);
                }
                let wait = || LARGE_REPLAY.lock().unwrap_or_else(PoisonError::into_inner);
                turn.get_or_insert_with(wait);
            }
        }
        Ok(replay)
    }

    /// Applies one step, whose position `step` is for errors to name.
    #[inline(always)]
    pub(crate) fn step(
        &self,
        replay: &mut Replay,
        step: usize,
        Step { rule, anchor }: Step,
        watch: &mut impl FnMut(Matched) -> Result<(), TooMuchWork>,
    ) -> Result<(), Invalid> {
        let compile = || {
            let is_true = self.library.confirms(rule);
            is_true.then(|| Matcher::new(&self.library.rules()[rule.0 as usize]))
        };
        let place = self.matchers.get(rule.0 as usize);
        let Some(Some(matcher)) = place.map(|it| it.get_or_init(compile)) else {
            return Err(Invalid::UnlistedRule { step, rule: rule.0 });
        };
        let rule = &self.library.rules()[rule.0 as usize];
        let mismatch = |cause| Invalid::Step { step, cause };
        replay.find(&matcher.shape, anchor).map_err(mismatch)?;
        if !matcher.fits(replay) {
            return Err(mismatch(Mismatch::Op));
        }
        watch(Matched {
            rule,
            replay,
            matcher,
        })?;
        replay.replace(&matcher.shape, |position, replay| {
            matcher.made(position, replay)
        });
        Ok(())
    }
}

/// A symbol for each variable of a rule, under its name.
pub(crate) fn symbols() -> [Angle; MAX_VARIABLES] {
    std::array::from_fn(|variable| {
        let name = AngleExpr::variable(variable).to_string();
        read_angle(&name).expect("a letter is a symbol")
    })
}
