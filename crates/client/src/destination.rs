//! Where one circuit's result goes. Whatever stops the client, a pair that verifies is there, and
//! no file is replaced by a worse one or by mistake.
//!
//! A pair is replaced in three steps, each synced before the next: a bridge, which serves the old
//! circuit and the new, takes the old proof's place; the circuit is replaced; the new proof takes the
//! bridge's place.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail, ensure};
use regraft_check::{MAX_BRIDGED_PROOFS, bridge_header, is_proof_file, proof_count};
use regraft_circuit::{Cost, NonClifford};
use regraft_files::{self as files, Lock, Staged, Synced};
use regraft_owner::{Figures, Original, Pair, Target};
use regraft_report::Counts;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;

use crate::deadline::{Deadline, GLANCE, GRACE, Task};
use crate::earlier::{self, Earlier};
use crate::in_the_way::{head, in_the_way};
use crate::resources::{Examiner, Resources};
use crate::seal;
use crate::stamp::Stamp;

/// A pair of fewer bytes is verified in a moment.
const SMALL_PAIR_BYTES: u64 = 64 << 10;

/// What is left to do for a result.
pub(crate) enum Prepared {
    /// Nothing: this cheaper one stays.
    Kept(Figures),
    /// To name its files, while their lock is held.
    New(Synced, Lock),
}

/// The circuit's and the proof's.
type Stamps = [Option<Stamp>; 2];

/// The look into one state of the two files. It runs apart, so that it can be given up.
struct Examination {
    stamps: Stamps,
    /// The circuit's counts, which are known long before the verdict.
    claimed: OnceLock<Counts>,
    is_begun: AtomicBool,
    verdict: OnceLock<Result<Earlier, String>>,
    /// Whether this run wrote the files.
    is_own: bool,
}

/// What has been found of the earlier pair. It outlives its destination, and so the input's gates.
#[derive(Clone)]
pub(crate) struct Verdict(Arc<Examination>);

/// A bridge in the making.
struct Bridge {
    file: Staged,
    /// The files that it leads from.
    stamps: Stamps,
    /// The staged proof that it leads to, and how much of that it holds.
    copied: Option<(PathBuf, u64)>,
}

/// See the module.
pub(crate) struct Destination {
    deadline: Arc<Deadline>,
    examiner: Arc<Examiner>,
    pub circuit: PathBuf,
    pub proof: PathBuf,
    pub original: Arc<Original>,
    /// Whether to replace whatever is there.
    force: bool,
    examination: Mutex<Option<Arc<Examination>>>,
    bridge: Mutex<Option<Bridge>>,
    /// The cost of the cheapest result of another run that has been replaced.
    replaced: Mutex<Option<Cost>>,
    /// Whether a new pair is taking the names, so that a look ahead of time would be in vain.
    is_due: AtomicBool,
}

impl Destination {
    /// Fails if a file of either name is plainly no result.
    pub fn new(
        resources: &Resources,
        name: &str,
        original: impl Into<Arc<Original>>,
    ) -> anyhow::Result<Self> {
        let stem = name.strip_suffix(".qasm").unwrap_or(name);
        let destination = Self {
            deadline: resources.deadline.clone(),
            examiner: resources.examiner.clone(),
            circuit: resources.out.path().join(name),
            proof: resources.out.path().join(format!("{stem}.proof")),
            original: original.into(),
            force: resources.force,
            examination: Mutex::default(),
            bridge: Mutex::default(),
            replaced: Mutex::default(),
            is_due: AtomicBool::new(false),
        };
        files::create_folder(destination.circuit.parent().unwrap_or(resources.out.path()))
            .with_context(|| files::cannot_write(&destination.circuit))?;
        destination.holds_pair()?;
        Ok(destination)
    }

    fn paths(&self) -> [&Path; 2] {
        [&self.circuit, &self.proof]
    }

    /// Whether there is an earlier pair to look into. An empty file holds nothing to lose.
    pub fn holds_pair(&self) -> anyhow::Result<bool> {
        if self.force {
            return Ok(false);
        }
        // In this order, because another client writes the proof first.
        let (circuit, proof) = (head(&self.circuit)?, head(&self.proof)?);
        if !proof.is_empty() && !is_proof_file(&proof) {
            bail!(in_the_way(&self.proof));
        } else if !circuit.is_empty() && (proof.is_empty() || !circuit.starts_with(b"OPENQASM ")) {
            bail!(in_the_way(&self.circuit));
        }
        Ok(!circuit.is_empty())
    }

    fn stamps(&self) -> Stamps {
        self.paths().map(Stamp::of)
    }

    /// That of the files as they are now.
    fn examination(&self) -> Arc<Examination> {
        let (mut latest, stamps) = (self.examination.lock(), self.stamps());
        latest.take_if(|it| it.stamps != stamps);
        let new = || Arc::new(Examination::new(stamps));
        latest.get_or_insert_with(new).clone()
    }

    fn carry_out(&self, examination: &Examination) {
        let look = || match self.holds_pair()? {
            true => earlier::examine(&self.original, self.paths(), &examination.claimed),
            false => Ok(Earlier::Replaceable),
        };
        let verdict = regraft_runtime::thread::catch_panic(look);
        let verdict =
            verdict.unwrap_or_else(|_| Ok(Earlier::Unproved("cannot be verified".into())));
        let _only_once = (examination.verdict).set(verdict.map_err(|error| format!("{error:#}")));
    }

    /// Verifies the earlier pair and begins the bridge, so that the deadline finds that done.
    pub fn examine(&self) {
        let examination = self.examination();
        if self.is_due.load(Relaxed) || examination.is_begun.swap(true, Relaxed) {
            return;
        }
        self.carry_out(&examination);
        let mut bridge = self.bridge.lock();
        if let Some(Ok(earlier)) = examination.verdict.get()
            && bridge.is_none()
            && !self.is_due.load(Relaxed)
        {
            // What fails now fails again in `publish`, which reports it.
            *bridge = self
                .begin_bridge(examination.stamps, earlier)
                .unwrap_or(None);
        }
    }

    /// Verifies the earlier pair, for a later destination of the same input to [recall](Destination::recall).
    pub fn verdict(&self) -> Verdict {
        let examination = self.examination();
        examination.is_begun.store(true, Relaxed);
        self.carry_out(&examination);
        Verdict(examination)
    }

    /// Goes by `verdict` for as long as the files stay as they were.
    pub fn recall(&self, verdict: Option<Verdict>) {
        *self.examination.lock() = verdict.map(|it| it.0);
    }

    /// What the files hold, as far as there is time to find out, if a result of cost `own` is to
    /// replace them. Fails rather than let it replace one that may be cheaper.
    fn judge(
        self: &Arc<Self>,
        examination: &Arc<Examination>,
        own: Cost,
    ) -> anyhow::Result<Earlier> {
        if examination.verdict.get().is_none() && !self.holds_pair()? {
            return Ok(Earlier::Replaceable);
        }
        let is_open = examination.verdict.get().is_none();
        let vouched = is_open.then(|| seal::vouched(&self.original, self.paths()));
        let vouched = vouched.flatten().map(Box::new);
        // An untouched result that is no cheaper is replaced whatever the verdict.
        if let Some(figures) = vouched.clone().filter(|it| it.after.cost() >= own) {
            return Ok(Earlier::Valid(figures, None));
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
            }
            let bytes: u64 = examination.stamps.iter().flatten().map(|it| it.bytes).sum();
            if bytes > SMALL_PAIR_BYTES || wait(Task::SmallWait).is_err() {
                // The examination may be far back in its queue.
                let count = || earlier::count(&self.original, &self.circuit);
                let claimed = examination.claimed.get().copied().or_else(count);
                ensure!(
                    claimed.is_some_and(|claimed| claimed.cost() >= own),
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
                (examination.claimed.get()).is_none_or(|claimed| claimed.cost() >= own),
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

    fn lock(&self) -> anyhow::Result<Lock> {
        let (began, mut is_told) = (Instant::now(), false);
        let path = Lock::path_for(&self.circuit);
        loop {
            let lock = Lock::try_take(&path);
            if let Some(lock) = lock.with_context(|| files::cannot_write(&self.circuit))? {
                return Ok(lock);
            }
            // A process that is running lets go sooner.
            if began.elapsed() > GRACE {
                let path = path.display();
                if let Some(cause) = self.deadline.cause(Task::SmallWait) {
                    bail!("{cause} while another process held {path}");
                } else if !std::mem::replace(&mut is_told, true) {
                    tracing::warn!("waiting for another process, which holds {path}");
                }
            }
            regraft_runtime::thread::sleep(GLANCE);
        }
    }

    /// A bridge from the proof that is there, if there is a pair.
    fn begin_bridge(&self, stamps: Stamps, earlier: &Earlier) -> anyhow::Result<Option<Bridge>> {
        let [Some(_), Some(Stamp { bytes: length, .. })] = stamps else {
            return Ok(None);
        };
        let (offset, length) = match earlier {
            Earlier::Valid(_, Some(part)) => *part,
            _ if proof_count(&head(&self.proof)?) < MAX_BRIDGED_PROOFS => (0, length),
            _ => bail!("{} holds too many proofs; move it", self.proof.display()),
        };
        let mut file = Staged::new(&self.proof);
        file.append(|out| Ok(out.write_all(&bridge_header(length))?))?;
        let copied = file.append_piece(&self.proof, offset, length)?;
        ensure!(copied == length, "{} has changed", self.proof.display());
        file.start_sync();
        Ok(Some(Bridge {
            file,
            stamps,
            copied: None,
        }))
    }

    /// Whether an `earlier` result has more rotations of some kind than the input, and a `new` one has not.
    fn alone_adds_rotations(&self, earlier: &Counts, new: &Counts) -> bool {
        let exceeds = |counts: &Counts, limit: NonClifford| {
            let own = counts.non_clifford;
            own.t > limit.t || own.other_rotations > limit.other_rotations
        };
        exceeds(earlier, new.non_clifford) && {
            let gates = self.original.checker.library().gate_set();
            let input = NonClifford::of(&self.original.sliced(), gates);
            exceeds(earlier, input) && !exceeds(new, input)
        }
    }

    /// Keeps copies of the earlier pair, and says that `reason` holds for it.
    fn set_aside(&self, reason: &str) -> anyhow::Result<()> {
        let [circuit, proof] = files::set_aside(self.paths(), "unproved")?;
        let [was, circuit, proof] = [&self.circuit, &circuit, &proof].map(|it| it.display());
        tracing::warn!("the earlier {was} {reason}; it is kept as {circuit} and {proof}");
        Ok(())
    }

    /// Gives `pair` its names, durably. If a cheaper result stays instead, returns its figures.
    pub fn publish(self: &Arc<Self>, pair: Pair) -> anyhow::Result<Option<Figures>> {
        let figures = Box::new(Figures {
            is_checkpoint: true,
            ..pair.figures.clone()
        });
        let published = self.prepare(pair).and_then(|prepared| match prepared {
            Prepared::Kept(earlier) => Ok(Some(earlier)),
            Prepared::New(files, _lock) => {
                files.name()?;
                *self.examination.lock() = Some(Arc::new(Examination {
                    is_begun: true.into(),
                    verdict: Ok(Earlier::Valid(figures, None)).into(),
                    is_own: true,
                    ..Examination::new(self.stamps())
                }));
                Ok(None)
            }
        });
        self.is_due.store(false, Relaxed);
        published
    }

    /// All of [`Destination::publish`] but the naming. Only one call may be under way.
    pub fn prepare(self: &Arc<Self>, pair: Pair) -> anyhow::Result<Prepared> {
        self.is_due.store(true, Relaxed);
        if let Some((proof, circuit)) = pair.proof.part().zip(pair.circuit.part()) {
            let _costs_at_most_a_copy = seal::put(proof, circuit)
                .and_then(|()| seal::vouch(&self.original, [circuit, proof], &pair.figures));
        }
        let own = pair.figures.after.cost();
        // The slow look is taken without the lock, so that other clients do not wait for it.
        let (examination, earlier, lock) = loop {
            let examination = self.examination();
            let earlier = self.judge(&examination, own);
            let lock = self.lock()?;
            if self.stamps() == examination.stamps {
                break (examination, earlier?, lock);
            }
        };
        // If a step fails, the next attempt starts from what it finds.
        let begun = self.bridge.lock().take();
        match &earlier {
            Earlier::Valid(figures, _)
            | Earlier::InOtherWords(figures)
            | Earlier::OfAnEarlierRelease(figures)
                if !examination.is_own
                    && figures.after.cost() < own
                    && self.alone_adds_rotations(&figures.after, &pair.figures.after) =>
            {
                self.set_aside("is cheaper, but has more T gates or rotations than its input")?;
            }
            Earlier::Valid(figures, _) => {
                // A checkpoint may be spelt in fewer gates than what follows it. The clock must not
                // decide the bytes of a run of tries, so there it stays only for what it replaced.
                let (there, mut replaced) = (figures.after.cost(), self.replaced.lock());
                if !examination.is_own {
                    *replaced = Some(replaced.map_or(there, |least| least.min(there)));
                }
                let is_timed = self.deadline.time().is_some();
                if there < own && (is_timed || replaced.is_some_and(|least| least < own)) {
                    return Ok(Prepared::Kept(Figures::clone(figures)));
                }
            }
            Earlier::InOtherWords(figures) | Earlier::OfAnEarlierRelease(figures)
                if figures.after.cost() < own =>
            {
                let file = earlier::reworded(&self.original, &self.circuit);
                let name = self.circuit.display();
                let cause = || format!("the earlier {name} is cheaper, and cannot be written anew");
                Synced::new(vec![file.with_context(cause)?])?.name()?;
                let _costs_at_most_a_copy = seal::put(&self.proof, &self.circuit);
                return Ok(Prepared::Kept(Figures::clone(figures)));
            }
            Earlier::InOtherWords(..) => {
                self.set_aside("is written in another dialect, or with other definitions")?;
            }
            Earlier::OfUseIfCheaper(_)
                if (examination.claimed.get()).is_some_and(|there| there.cost() >= own) => {}
            Earlier::Unproved(reason)
            | Earlier::Unjudged(reason)
            | Earlier::OfUseIfCheaper(reason) => {
                self.set_aside(reason)?;
            }
            Earlier::Replaceable | Earlier::OfAnEarlierRelease(_) => {}
        }
        let fits = |it: &Bridge| it.stamps == examination.stamps && it.may_lead_to(&pair.proof);
        let bridge = match begun.filter(fits) {
            None => self.begin_bridge(examination.stamps, &earlier)?,
            begun => begun,
        };
        let files = match bridge {
            Some(mut bridge) => {
                bridge.extend(&pair.proof)?;
                vec![bridge.file, pair.circuit, pair.proof]
            }
            None => vec![pair.proof, pair.circuit],
        };
        Ok(Prepared::New(Synced::new(files)?, lock))
    }
}

impl Target for Destination {
    fn original(&self) -> &Original {
        &self.original
    }

    fn circuit_path(&self) -> &Path {
        &self.circuit
    }

    fn proof_path(&self) -> &Path {
        &self.proof
    }

    /// Copies what `proof` has gained into the bridge, and starts both on their way to the disk.
    fn keep_up(&self, proof: &Staged) {
        if let Some(mut bridge) = self.bridge.try_lock() {
            bridge.take_if(|it| !it.may_lead_to(proof) || it.extend(proof).is_err());
        }
        proof.start_sync();
    }
}

impl Examination {
    fn new(stamps: Stamps) -> Self {
        Self {
            stamps,
            claimed: OnceLock::new(),
            is_begun: AtomicBool::new(false),
            verdict: OnceLock::new(),
            is_own: false,
        }
    }
}

impl Bridge {
    /// Whether all that it holds of a later proof is from `proof`. A fork shares only a beginning
    /// with the proof that it was taken from.
    fn may_lead_to(&self, proof: &Staged) -> bool {
        (self.copied.as_ref()).is_none_or(|(source, _)| Some(&**source) == proof.part())
    }

    /// Copies what `proof` has gained.
    fn extend(&mut self, proof: &Staged) -> anyhow::Result<()> {
        if let Some(part) = proof.part() {
            let (_, copied) = self.copied.get_or_insert_with(|| (part.into(), 0));
            *copied += self.file.append_file(part, *copied)?;
        }
        self.file.start_sync();
        Ok(())
    }
}

#[cfg(test)]
mod tests;
