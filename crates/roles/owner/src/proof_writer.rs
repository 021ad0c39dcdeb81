//! A circuit's proof file while it grows. The followers of all its regions write into it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use anyhow::anyhow;
use regraft_check::{CheckedRewrite, Chosen, Draft, Ledger, Numbered, Numbering, Spliced};
use regraft_files::Staged;
use regraft_runtime::sync::Mutex;

use crate::target::Target;

type Proof = Mutex<anyhow::Result<(Draft, Staged)>>;

/// A larger circuit may open whole, and be cut once its proof has begun. A smaller one has cuts in its proof only
/// if its first round makes them, and is quick to check without.
const CUT_GATES: usize = 300_000;

/// The proof of a piece becomes one part of another.
fn allow_cuts(draft: &mut Draft, target: &dyn Target) {
    if !target.original().is_piece {
        draft.allow_cuts();
    }
}

/// See the module.
pub struct ProofWriter {
    target: Arc<dyn Target>,
    /// The proof so far, or why it cannot be written.
    proof: LazyLock<Proof, Box<dyn FnOnce() -> Proof + Send>>,
    /// How much of its rewrites may wait to be written.
    waiting_bytes: usize,
    steps: AtomicU64,
}

impl ProofWriter {
    /// Writes whenever `waiting_bytes` of rewrites have gathered.
    pub fn new(target: Arc<dyn Target>, waiting_bytes: usize) -> Self {
        let place = target.clone();
        let begin = move || {
            let mut draft = place.original().draft();
            if place.original().size > CUT_GATES {
                allow_cuts(&mut draft, &*place);
            }
            let copied = match place.original().is_piece {
                true => Ok(()),
                false => draft.copy_input(&place.original().circuit()),
            };
            let file = Staged::new(place.proof_path());
            Mutex::new(copied.map(|()| (draft, file)).map_err(Into::into))
        };
        Self {
            proof: LazyLock::new(Box::new(begin)),
            target,
            waiting_bytes,
            steps: AtomicU64::new(0),
        }
    }

    /// Hashes and packs the input, unless that has been done.
    pub fn begin(&self) {
        LazyLock::force(&self.proof);
    }

    /// Hears that the circuit is about to be cut.
    pub fn expect_cuts(&self) {
        if let Ok((draft, _)) = &mut *self.proof.lock() {
            allow_cuts(draft, &*self.target);
        }
    }

    /// An error of `write` spoils the proof for good.
    fn with<T>(
        &self,
        write: impl FnOnce(&mut Draft, &mut Staged) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut proof = self.proof.lock();
        let (draft, file) = proof.as_mut().map_err(|error| anyhow!("{error:#}"))?;
        write(draft, file).inspect_err(|error| {
            tracing::warn!("{error:#}");
            self.target.spoil();
            *proof = Err(anyhow!("{error:#}"));
        })
    }

    /// Those of all the rewrites that it has been given.
    pub fn steps(&self) -> u64 {
        self.steps.load(Relaxed)
    }

    /// Moves `rewrites` on towards the file.
    pub fn add(&self, rewrites: &[CheckedRewrite]) -> anyhow::Result<()> {
        let steps = rewrites.iter().map(|it| it.rewrite().steps().len() as u64);
        self.steps.fetch_add(steps.sum(), Relaxed);
        self.with(|draft, file| {
            rewrites.iter().for_each(|rewrite| draft.add(rewrite));
            if draft.waiting_bytes() >= self.waiting_bytes {
                file.append(|out| Ok(draft.flush(out)?))?;
                self.target.keep_up(file);
            }
            Ok(())
        })
    }

    /// See [`Draft::place`].
    pub fn place<'a>(
        &self,
        region: (&'a Numbered, &Ledger, &Chosen),
        spliced: &mut Spliced,
    ) -> anyhow::Result<Numbering<'a>> {
        self.with(|draft, file| file.append(|out| Ok(draft.place(region, spliced, out)?)))
    }

    /// A copy that can be ended, while this one grows on.
    pub fn fork(&self) -> anyhow::Result<(Draft, Staged)> {
        self.with(|draft, file| Ok(file.fork().map(|file| (draft.clone(), file))))?
    }

    /// Takes the proof out, to end it. Nothing can be added after this.
    pub fn take(&self) -> anyhow::Result<(Draft, Staged)> {
        std::mem::replace(
            &mut self.proof.lock(),
            Err(anyhow!("the proof has been written")),
        )
    }
}
