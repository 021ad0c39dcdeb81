//! Checks a rewrite by replaying its steps.

use std::sync::Arc;

use regraft_circuit::{Angle, Circuit, NO_WIRE, Op};
use regraft_diff::{Rewrite, Step};
use regraft_rules::{AngleExpr, Library, LibraryId, MAX_VARIABLES, Pattern, Rule};
use smallvec::SmallVec;

use crate::error::{Invalid, Mismatch};
use crate::replay::Replay;
use crate::shape::{Shape, is_connected};

/// How many steps have their rules loaded together.
const PREFETCH_STEPS: usize = 32;

/// A library, made ready for checking. Build one for each library and share it.
pub struct Checker {
    library: Arc<Library>,
    matchers: Vec<Matcher>,
}

/// How to match one rule's left side.
struct Matcher {
    shape: Shape,
    /// For each of the rule's variables, a position in the left side at which it stands bare.
    binders: SmallVec<[u8; MAX_VARIABLES]>,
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
    pub variables: &'a Variables,
    pub replay: &'a Replay,
}

/// Few rules have more variables than this.
const QUICK_VARIABLES: usize = 3;

/// The values of one step's angle variables.
pub(crate) enum Variables {
    /// A few whole numbers of turns, which is the common case and the quick one.
    Turns([u64; QUICK_VARIABLES]),
    Exact(SmallVec<[Angle; MAX_VARIABLES]>),
}

impl Variables {
    #[inline]
    fn bind(binders: &[u8], replay: &Replay) -> Self {
        let angle = |&binder: &u8| &replay.op(binder.into()).angle;
        // A variable that the rule lacks is multiplied by zero, so any gate's angle will do for it.
        let turns: [_; QUICK_VARIABLES] =
            std::array::from_fn(|variable| angle(binders.get(variable).unwrap_or(&0)).as_turns());
        if binders.len() <= QUICK_VARIABLES && turns.iter().all(Option::is_some) {
            Self::Turns(turns.map(Option::unwrap_or_default))
        } else {
            Self::Exact(binders.iter().map(angle).cloned().collect())
        }
    }

    #[inline(always)]
    pub fn eval(&self, expr: &AngleExpr) -> Angle {
        match self {
            Self::Turns(turns) => Angle::from_turns(expr.eval_turns(turns)),
            Self::Exact(angles) => expr.eval(angles),
        }
    }

    #[inline(always)]
    pub fn op(&self, pattern: &Pattern) -> Op {
        Op::new(pattern.kind, self.eval(&pattern.angle))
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
        Self {
            shape: Shape::new(rule.wires.into(), rule.left.iter().map(wires_of))
                .expect("a library lists only connected left sides"),
            binders: (0..MAX_VARIABLES)
                .map_while(|variable| binder(variable).map(|position| position as u8))
                .collect(),
        }
    }
}

impl Checker {
    /// Prepares every rule of `library`.
    pub fn new(library: Arc<Library>) -> Self {
        let matchers = library.rules().iter().map(Matcher::new).collect();
        Self { library, matchers }
    }

    /// The library.
    pub fn library(&self) -> &Arc<Library> {
        &self.library
    }

    /// Checks that the steps are instances of listed rules and lead from `before` to `after`.
    pub fn check(&self, rewrite: Arc<Rewrite>) -> Result<CheckedRewrite, Invalid> {
        self.replay(rewrite.before(), rewrite.after(), rewrite.steps(), |_| {})?;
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

    /// Loads the rules of `steps` into the processor's cache, so that their misses overlap.
    fn prefetch(&self, steps: &[Step]) {
        let ends = |side: &[Pattern]| {
            let kind = |gate: Option<&Pattern>| gate.map_or(0, |gate| gate.kind.0);
            u32::from(kind(side.first()) ^ kind(side.last()))
        };
        let mut sum = 0;
        for number in steps.iter().map(|step| step.rule.0 as usize) {
            if let Some((rule, matcher)) = self
                .library
                .rules()
                .get(number)
                .zip(self.matchers.get(number))
            {
                let Shape {
                    links, last_ports, ..
                } = &matcher.shape;
                sum ^= ends(&rule.left) ^ ends(&rule.right) ^ last_ports[0];
                sum ^= links.first().map_or(0, |link| link.to) ^ matcher.binders.len() as u32;
            }
        }
        std::hint::black_box(sum);
    }

    /// Does the work of `check`, and shows each step to `watch`.
    pub(crate) fn replay(
        &self,
        before: &Circuit,
        after: &Circuit,
        steps: &[Step],
        mut watch: impl FnMut(Matched),
    ) -> Result<(), Invalid> {
        let (rules, gate_set) = (self.library.rules(), self.library.gate_set());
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
        let mut replay = Replay::new(before, 4 * steps.len());
        for (step, &Step { rule, anchor }) in steps.iter().enumerate() {
            if step % PREFETCH_STEPS == 0 {
                self.prefetch(&steps[step..steps.len().min(step + PREFETCH_STEPS)]);
            }
            let Some(matcher) = self.matchers.get(rule.0 as usize) else {
                return Err(Invalid::UnlistedRule { step, rule: rule.0 });
            };
            apply(
                &mut replay,
                &rules[rule.0 as usize],
                matcher,
                anchor,
                &mut watch,
            )
            .map_err(|cause| Invalid::Step { step, cause })?;
        }
        replay.compare(after).map_err(Invalid::Result)
    }
}

#[inline]
fn apply(
    replay: &mut Replay,
    rule: &Rule,
    matcher: &Matcher,
    anchor: u32,
    watch: &mut impl FnMut(Matched),
) -> Result<(), Mismatch> {
    replay.find(&matcher.shape, anchor)?;
    let variables = &Variables::bind(&matcher.binders, replay);
    if !rule
        .left
        .iter()
        .enumerate()
        .all(|(position, gate)| *replay.op(position) == variables.op(gate))
    {
        return Err(Mismatch::Op);
    }
    watch(Matched {
        rule,
        variables,
        replay,
    });
    replay.replace(
        &matcher.shape,
        rule.right
            .iter()
            .map(|gate| (variables.op(gate), wires_of(gate))),
    );
    Ok(())
}
