//! The one rule for what a result may replace.
//!
//! Without `--force`, nothing goes unless it is shown to be regraft's own, and its successor has all of its
//! gain that still applies. Whatever is not known to pass both tests stays, or is copied first:
//!
//! | The earlier pair | Becomes |
//! |---|---|
//! | would do for this run, and is cheaper | the result |
//! | may have been edited, or is cheaper and will not do | `.unproved-N`, which is the user's to remove |
//! | may have gain that no result has | [`.uncarried-N`](crate::uncarried), until one has |

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, ensure};
use regraft_circuit::{Cost, NonClifford};
use regraft_files::{self as files, Staged, Synced};
use regraft_owner::carrying::Claim;
use regraft_owner::{Figures, Pair};
use regraft_report::Counts;

use super::{Destination, Examination};
use crate::deadline::{GLANCE, Task};
use crate::earlier::{self, Earlier};
use crate::seal::{self, Seal};
use crate::source::Source;
use crate::stamp::Stamp;
use crate::uncarried;

/// A pair of fewer bytes is verified in a moment.
const SMALL_PAIR_BYTES: u64 = 64 << 10;
/// Other results would queue while a larger one is weighed. So if that has not begun when its successor comes, it is copied.
const LARGE_PAIR_BYTES: u64 = 4 << 20;

impl Destination {
    /// Applies the rule to the `earlier` pair, whose lock is held. Returns its figures if it stays, and
    /// otherwise the new `pair`, of cost `own`, may take its names.
    pub(super) fn make_way(
        &self,
        examination: &Examination,
        earlier: &Earlier,
        (pair, own): (&Pair, Cost),
    ) -> anyhow::Result<Option<Figures>> {
        let new = &pair.figures;
        let edit = || match seal::check(&self.proof, &self.circuit) {
            Seal::Intact => None,
            Seal::Broken => Some("has been edited"),
            Seal::Missing => {
                let is_own = examination.is_own || examination.is_plain.load(Relaxed);
                (!is_own && !self.has_bytes_of(&pair.circuit)).then_some("may have been edited")
            }
        };
        // One in the library's gates is of use to a device that lacks the input's own.
        let lowered = own.max(new.after.cost());
        let may_be_cheaper = (examination.claimed.get()).is_none_or(|&there| there < lowered);
        let reason_to_copy = match earlier {
            Earlier::Nothing => return Ok(None),
            Earlier::Valid(figures, _)
            | Earlier::InOtherWords(figures)
            | Earlier::OfAnEarlierRelease(figures)
                if !examination.is_own
                    && figures.after.cost() < own
                    && self.alone_adds_rotations(&figures.after, &new.after) =>
            {
                Some("is cheaper, but has more T gates or rotations than its input")
            }
            Earlier::Valid(figures, _) if self.stays(examination, figures.after.cost(), own) => {
                return Ok(Some(Figures::clone(figures)));
            }
            Earlier::InOtherWords(figures) | Earlier::OfAnEarlierRelease(figures)
                if figures.after.cost() < own =>
            {
                edit().map_or(Ok(()), |reason| self.set_aside(reason))?;
                return self.reword().map(|()| Some(Figures::clone(figures)));
            }
            Earlier::InOtherWords(_) => {
                Some("is written in another dialect, or with other definitions")
            }
            Earlier::OfUseIfCheaper(reason) if may_be_cheaper => Some(&**reason),
            Earlier::Unproved(reason) | Earlier::Unjudged(reason) => Some(&**reason),
            Earlier::OfAnotherInput => None,
            // An edit of its comments, or of the order of its gates, still verifies.
            Earlier::Valid(..) | Earlier::OfAnEarlierRelease(_) | Earlier::OfUseIfCheaper(_) => {
                edit()
            }
        };
        reason_to_copy.map_or(Ok(()), |reason| self.set_aside(reason))?;
        if let [_, Some(proof)] = examination.stamps {
            let may_have_more = match earlier {
                Earlier::OfAnotherInput => true,
                // A copy for the user is not read by `--from`.
                Earlier::Unproved(_) | Earlier::Unjudged(_) | Earlier::OfUseIfCheaper(_) => {
                    self.uncarried.is_source(proof)
                }
                // It verifies for this very input, and is no cheaper.
                _ => false,
            };
            if may_have_more && !self.uncarried.gives_way_to(proof, &self.stem, new.gain) {
                self.keep_uncarried(proof)?;
            }
        }
        Ok(None)
    }

    /// What a result with these `figures` costs. One that has its input's `rzz` or the like is counted in those.
    pub(super) fn cost_of(&self, figures: &Figures) -> anyhow::Result<Cost> {
        let original = &self.original;
        Ok(
            match figures.unchanged.is_some() && original.surplus() > 0 {
                true => original
                    .baseline_counts(figures.after, original.frame.written())?
                    .cost(),
                false => figures.after.cost(),
            },
        )
    }

    fn source(&self, proof: &Path) -> Option<Source> {
        Source::at(proof, &self.stem, &self.headroom)
    }

    /// Whether the pair shows without being verified that it is [`Earlier::OfAnotherInput`].
    pub(super) fn is_of_another_input(&self) -> bool {
        (self.source(&self.proof))
            .is_some_and(|it| earlier::is_of_another_input(&self.original, &self.circuit, &it))
    }

    /// Whether the circuit of an `earlier` pair that has no seal is, byte for byte, what is written for its gates.
    pub(super) fn is_plain(&self, earlier: &Earlier) -> bool {
        matches!(
            earlier,
            Earlier::Valid(..) | Earlier::OfAnEarlierRelease(_) | Earlier::OfUseIfCheaper(_)
        ) && seal::check(&self.proof, &self.circuit) == Seal::Missing
            && earlier::reworded(&self.original, self.paths())
                .is_ok_and(|it| self.has_bytes_of(&it))
    }

    fn has_bytes_of(&self, file: &Staged) -> bool {
        let hash = |path| seal::hash(path).ok();
        (file.part().and_then(hash)).is_some_and(|it| hash(&self.circuit) == Some(it))
    }

    /// Whether a valid result that is `there` at this cost keeps out one of cost `own`.
    fn stays(&self, examination: &Examination, there: Cost, own: Cost) -> bool {
        // A checkpoint may be spelt in fewer gates than what follows it. The clock must not
        // decide the bytes of a run of tries, so there it stays only for what it replaced.
        let mut replaced = self.replaced.lock();
        if !examination.is_own {
            *replaced = Some(replaced.map_or(there, |least| least.min(there)));
        }
        let is_timed = self.deadline.time().is_some();
        there < own && (is_timed || replaced.is_some_and(|least| least < own))
    }

    /// Whether an `earlier` result has more rotations of some kind than the input, and a `new` one has not.
    fn alone_adds_rotations(&self, earlier: &Counts, new: &Counts) -> bool {
        let (earlier, new) = (earlier.non_clifford, new.non_clifford);
        earlier.exceeds(new) && {
            let gates = self.original.checker.library().gate_set();
            let input = NonClifford::of(&self.original.given().sliced(), gates);
            earlier.exceeds(input) && !new.exceeds(input)
        }
    }

    /// Writes the earlier circuit as a new result would be.
    fn reword(&self) -> anyhow::Result<()> {
        let file = earlier::reworded(&self.original, self.paths());
        let name = self.circuit.display();
        let cause = || format!("the earlier {name} is cheaper, and cannot be written anew");
        Synced::new(vec![file.with_context(cause)?])?.name()?;
        let _costs_at_most_a_copy = seal::put(&self.proof, &self.circuit);
        Ok(())
    }

    /// Keeps copies of the earlier pair, and says that `reason` holds for it.
    fn set_aside(&self, reason: &str) -> anyhow::Result<()> {
        let [circuit, proof] = files::set_aside(self.paths(), "unproved")?;
        let [was, circuit, proof] = [&self.circuit, &circuit, &proof].map(|it| it.display());
        tracing::warn!("the earlier {was} {reason}; it is kept as {circuit} and {proof}");
        Ok(())
    }

    /// Keeps copies of the earlier pair for the next `--from`, unless its `proof` has nothing for any other input.
    fn keep_uncarried(&self, proof: Stamp) -> anyhow::Result<()> {
        if self
            .source(&self.proof)
            .is_none_or(|it| it.claim_unplaced() != Claim::NOTHING)
        {
            let [circuit, copy] = files::set_aside(self.paths(), uncarried::WORD)?;
            let _costs_at_most_a_copy = seal::put(&copy, &circuit);
            self.uncarried.note_copy(proof, copy);
        }
        Ok(())
    }

    /// Finds out what an `earlier` result of another input has for this one, and what its copies have.
    /// Of the proofs of `--from`, carrying does.
    pub(super) fn weigh_namesakes(&self, earlier: &Earlier) {
        if !matches!(earlier, Earlier::OfAnotherInput) {
            return;
        }
        let is_wanted = || self.deadline.cause(Task::Wait).is_none();
        let paths = [self.proof.clone()]
            .into_iter()
            .chain(self.uncarried.copies_of(&self.stem));
        let mut sources = Vec::from_iter(paths.filter_map(|it| self.source(&it)));
        sources.retain(|it| !self.uncarried.is_source(it.stamp));
        for source in sources {
            let claim = source.carry_to(&self.original, is_wanted).claim;
            self.uncarried.claim(&self.stem, source.stamp, claim);
        }
    }

    /// What the files hold, as far as there is time to find out, if a result of cost `own` is to
    /// replace them. Fails rather than let it replace one that may be cheaper.
    pub(super) fn judge(
        self: &Arc<Self>,
        examination: &Arc<Examination>,
        own: Cost,
    ) -> anyhow::Result<Earlier> {
        if examination.verdict.get().is_none() && !self.holds_pair()? {
            return Ok(Earlier::Nothing);
        }
        let is_open = examination.verdict.get().is_none();
        let vouched = is_open.then(|| seal::vouched(&self.original, self.paths()));
        let vouched = vouched.flatten().map(Box::new);
        // An untouched result that is no cheaper is replaced whatever the verdict.
        if let Some(figures) = vouched.clone().filter(|it| it.after.cost() >= own) {
            return Ok(Earlier::Valid(figures, None));
        }
        let bytes: u64 = examination.stamps.iter().flatten().map(|it| it.bytes).sum();
        let is_late = self.deadline.time().is_some() && !examination.is_begun.load(Relaxed);
        if is_late && bytes > LARGE_PAIR_BYTES && self.is_of_another_input() {
            return Ok(Earlier::OfAnotherInput);
        }
        let wait = |task| {
            let mut pause = GLANCE / 100;
            while examination.verdict.get().is_none() {
                self.deadline.cause(task).map_or(Ok(()), Err)?;
                if !examination.is_begun.swap(true, Relaxed) {
                    let (this, examination) = (self.clone(), examination.clone());
                    self.examiner.spawn(move || this.carry_out(&examination));
                }
                regraft_runtime::thread::sleep(pause);
                pause = (2 * pause).min(GLANCE);
            }
            Ok::<_, &str>(())
        };
        if let Err(cause) = wait(Task::Wait) {
            if let Some(figures) = vouched {
                return Ok(Earlier::Valid(figures, None));
            } else if self.is_of_another_input() {
                return Ok(Earlier::OfAnotherInput);
            }
            if bytes > SMALL_PAIR_BYTES || wait(Task::SmallWait).is_err() {
                // The examination may be far back in its queue.
                let count = || earlier::least_cost(&self.original, self.paths());
                let claimed = examination.claimed.get().copied().or_else(count);
                ensure!(
                    claimed.is_some_and(|claimed| claimed >= own),
                    "{cause} before the earlier {} was verified; it may be cheaper, so it stays",
                    self.circuit.display()
                );
                return Ok(Earlier::Unproved(format!("was not verified ({cause})")));
            }
        }
        let verdict = examination.verdict.get().expect("it was waited for");
        if let Ok(Earlier::Unjudged(reason)) = verdict {
            if let Some(figures) = seal::vouched(&self.original, self.paths()) {
                return Ok(Earlier::Valid(Box::new(figures), None));
            }
            ensure!(
                (examination.claimed.get()).is_none_or(|&claimed| claimed >= own),
                "the earlier {} {reason}; it is cheaper, so it stays. Give another --out, or \
                 --force to replace it",
                self.circuit.display()
            );
        }
        verdict.clone().map_err(|cause| {
            // The next attempt looks again.
            *self.examination.lock() = None;
            anyhow::Error::msg(cause)
        })
    }
}
