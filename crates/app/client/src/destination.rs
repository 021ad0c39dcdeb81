//! Where one circuit's result goes. Whatever stops the client, a pair that verifies is there, and
//! no file is replaced by a worse one or by mistake.
//!
//! A pair is replaced in three steps, each synced before the next: a bridge, which serves the old
//! circuit and the new, takes the old proof's place; the circuit is replaced; the new proof takes the
//! bridge's place.

mod replacing;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, bail, ensure};
use regraft_check::{MAX_BRIDGED_PROOFS, bridge_header, is_proof_file, proof_count};
use regraft_circuit::Cost;
use regraft_files::{self as files, Lock, Staged, Synced};
use regraft_owner::{Figures, Original, Pair, Target};
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;

use crate::deadline::{Deadline, GLANCE, GRACE, Task};
use crate::earlier::{self, Earlier};
use crate::headroom::Headroom;
use crate::in_the_way::{head, in_the_way};
use crate::resources::{Examiner, Resources};
use crate::seal;
use crate::stamp::Stamp;
use crate::uncarried::Uncarried;

/// What is left to do for a result.
pub(crate) enum Prepared {
    /// Nothing: this cheaper one stays.
    Kept(Box<Figures>),
    /// To name its files, while their lock is held.
    New(Synced, Lock),
}

/// The circuit's and the proof's.
type Stamps = [Option<Stamp>; 2];

/// The look into one state of the two files. It runs apart, so that it can be given up.
struct Examination {
    stamps: Stamps,
    /// The circuit's [least cost](earlier::least_cost), which is known long before the verdict.
    claimed: OnceLock<Cost>,
    is_begun: AtomicBool,
    verdict: OnceLock<Result<Earlier, String>>,
    /// Whether the circuit has no seal, and yet is known to have nothing of a user's in it.
    is_plain: AtomicBool,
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
    headroom: Arc<Headroom>,
    uncarried: Arc<Uncarried>,
    /// The name of its files within the output folder, without an ending.
    pub stem: String,
    pub circuit: PathBuf,
    pub proof: PathBuf,
    pub original: Arc<Original>,
    /// Whether to replace whatever is there.
    force: AtomicBool,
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
            headroom: resources.headroom.clone(),
            uncarried: resources.uncarried.clone(),
            stem: stem.into(),
            circuit: resources.out.path().join(name),
            proof: resources.out.path().join(format!("{stem}.proof")),
            original: original.into(),
            force: resources.force.into(),
            examination: Mutex::default(),
            bridge: Mutex::default(),
            replaced: Mutex::default(),
            is_due: AtomicBool::new(false),
        };
        files::create_folder(destination.circuit.parent().unwrap_or(resources.out.path()))
            .with_context(|| files::cannot_write(&destination.circuit))?;
        resources.uncarried.look_beside(stem);
        destination.holds_pair()?;
        Ok(destination)
    }

    fn paths(&self) -> [&Path; 2] {
        [&self.circuit, &self.proof]
    }

    /// Whether there is an earlier pair to look into. An empty file holds nothing to lose.
    pub fn holds_pair(&self) -> anyhow::Result<bool> {
        if self.force.load(Relaxed) {
            return Ok(false);
        }
        // In this order, because another client writes the proof first.
        let (circuit, proof) = (head(&self.circuit)?, head(&self.proof)?);
        if !proof.is_empty() && !is_proof_file(&proof) {
            bail!(in_the_way(&self.proof));
        } else if !circuit.is_empty() && (proof.is_empty() || !may_begin_a_program(&circuit)) {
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
            true if self.is_of_another_input() => Ok(Earlier::OfAnotherInput),
            true => earlier::examine(&self.original, self.paths(), &examination.claimed),
            false => Ok(Earlier::Nothing),
        };
        let weigh = |earlier: &Earlier| {
            self.weigh_namesakes(earlier);
            (examination.is_plain).store(self.is_plain(earlier), Relaxed);
        };
        let verdict = regraft_runtime::thread::catch_panic(|| look().inspect(weigh));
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

    /// Lets a cheaper result stay in spite of `--force`.
    pub fn spare_cheaper(&self) {
        if self.force.swap(false, Relaxed) {
            self.recall(None);
        }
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

    /// Gives `pair` its names, durably. If a cheaper result stays instead, returns its figures.
    pub fn publish(self: &Arc<Self>, pair: Pair) -> anyhow::Result<Option<Figures>> {
        let figures = Box::new(Figures {
            is_checkpoint: true,
            ..pair.figures.clone()
        });
        let gain = figures.gain;
        let published = self.prepare(pair).and_then(|prepared| match prepared {
            Prepared::Kept(earlier) => Ok(Some(*earlier)),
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
        published.inspect(|_| self.uncarried.note_result(&self.stem, gain))
    }

    /// All of [`Destination::publish`] but the naming. Only one call may be under way.
    pub fn prepare(self: &Arc<Self>, pair: Pair) -> anyhow::Result<Prepared> {
        self.is_due.store(true, Relaxed);
        if let Some((proof, circuit)) = pair.proof.part().zip(pair.circuit.part()) {
            let _costs_at_most_a_copy = seal::put(proof, circuit)
                .and_then(|()| seal::vouch(&self.original, [circuit, proof], &pair.figures));
        }
        let own = self.cost_of(&pair.figures)?;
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
        if let Some(kept) = self.make_way(&examination, &earlier, (&pair, own))? {
            return Ok(Prepared::Kept(kept.into()));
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

/// A result that is its input's very text may begin with a comment, or have no version.
fn may_begin_a_program(head: &[u8]) -> bool {
    let head = head.strip_prefix("\u{feff}".as_bytes()).unwrap_or(head);
    head.contains(&b';') || matches!(head.trim_ascii_start(), [] | [b'/', b'/' | b'*', ..])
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
            is_plain: AtomicBool::new(false),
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
