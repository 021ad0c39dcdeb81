//! Where one circuit's result goes. Whatever stops the client, a pair that verifies is there, and
//! no file is replaced by a worse one or by mistake.
//!
//! A pair is replaced in three steps, each synced before the next: a bridge, which serves the old
//! circuit and the new, takes the old proof's place; the circuit is replaced; the new proof takes the
//! bridge's place.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use parking_lot::Mutex;
use regraft_check::{ProofError, Summary, bridge_header, is_proof_file, verify_file};
use regraft_circuit::{Cost, Program, read_qasm};

use super::original::Original;
use super::seal;
use crate::files::{self, Folder, Staged, Synced};
use crate::report::Counts;

/// What the report says of a pair of files.
#[derive(Clone)]
pub(super) struct Figures {
    pub after: Counts,
    pub new_qubit_pairs: u64,
    pub proof: Summary,
}

/// A result that is written, and has no names yet.
pub(super) struct Pair {
    pub circuit: Staged,
    pub proof: Staged,
    pub figures: Figures,
}

/// What is left to do for a result.
pub(super) enum Prepared {
    /// Nothing: this cheaper one stays.
    Kept(Figures),
    /// To name its files, while the folder's lock is held.
    New(Synced, Arc<File>),
}

/// Tells whether a file has been replaced or changed: its inode, length and time of change.
type Stamp = (u64, u64, i64, i64);

/// What the two names hold.
#[derive(Default)]
enum Earlier {
    /// Nothing that is worth keeping.
    #[default]
    Replaceable,
    /// A result for this input that verifies.
    Valid(Box<Figures>),
    /// A circuit that is not known to belong to its proof. Somebody may have edited or replaced it.
    Unproved,
}

#[derive(Default)]
struct State {
    /// The circuit's and the proof's, when `earlier` was found out.
    stamps: Option<[Option<Stamp>; 2]>,
    earlier: Earlier,
    /// A bridge from the proof that is there, and how much of the new proof it holds.
    bridge: Option<(Staged, u64)>,
    /// Whether a new pair is taking the names, so that a look ahead of time would be in vain.
    is_replaced: bool,
}

/// See the module.
pub(super) struct Destination {
    folder: Arc<Folder>,
    pub circuit: PathBuf,
    pub proof: PathBuf,
    pub original: Original,
    /// Whether to replace whatever is there.
    force: bool,
    state: Mutex<State>,
}

/// The error for a file that is in the way.
pub(super) fn in_the_way(path: &Path) -> anyhow::Error {
    anyhow::anyhow!(
        "{} is not a result of regraft; move it, or give --force to replace it",
        path.display()
    )
}

/// The first bytes of a plain file, and none if there is no such name. Other things are in the way.
pub(super) fn head(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut head = Vec::new();
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Ok(metadata) if !metadata.is_file() => bail!(in_the_way(path)),
        _ => drop(
            File::open(path)
                .and_then(|file| file.take(512).read_to_end(&mut head))
                .with_context(|| format!("cannot read {}", path.display()))?,
        ),
    }
    Ok(head)
}

impl Destination {
    /// Fails if a file of either name is plainly no result.
    pub fn new(
        folder: Arc<Folder>,
        name: &str,
        original: Original,
        force: bool,
    ) -> anyhow::Result<Self> {
        let circuit = folder.path().join(name);
        let destination = Self {
            proof: circuit.with_extension("proof"),
            circuit,
            folder,
            original,
            force,
            state: Mutex::default(),
        };
        destination.holds_pair()?;
        Ok(destination)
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

    fn stamps(&self) -> [Option<Stamp>; 2] {
        [&self.circuit, &self.proof].map(|path| {
            let file = path.symlink_metadata().ok().filter(fs::Metadata::is_file)?;
            Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
        })
    }

    /// Verifies the earlier pair and begins the bridge, so that the deadline finds that done.
    pub fn examine(&self) {
        let mut state = self.state.lock();
        if state.is_replaced {
            return;
        }
        // What fails now fails again in `publish`, which reports it.
        let _later = (self.refresh(&mut state)).and_then(|()| self.extend_bridge(&mut state, None));
    }

    /// Copies what `proof` has gained into the bridge, and starts both on their way to the disk.
    pub fn keep_up(&self, proof: &Staged) {
        if let Some(mut state) = self.state.try_lock()
            && state.bridge.is_some()
        {
            let _later = self.extend_bridge(&mut state, Some(proof));
        }
        proof.start_sync();
    }

    fn refresh(&self, state: &mut State) -> anyhow::Result<()> {
        let stamps = Some(self.stamps());
        if state.stamps != stamps {
            let (earlier, bridge) = (self.judge()?, None);
            *state = State {
                stamps,
                earlier,
                bridge,
                is_replaced: false,
            };
        }
        Ok(())
    }

    fn judge(&self) -> anyhow::Result<Earlier> {
        if !self.holds_pair()? {
            return Ok(Earlier::Replaceable);
        }
        let read = |path: &Path| {
            files::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let (Original { checker, .. }, proof) = (&self.original, read(&self.proof)?);
        let circuit = self.original.circuit();
        if !regraft_check::is_proof_for(checker.library(), &circuit, &proof) {
            return Ok(match seal::holds(&self.proof, &self.circuit) {
                true => Earlier::Replaceable,
                false => Earlier::Unproved,
            });
        }
        let gates = checker.library().result_gates();
        let Ok(output) = read_qasm(&read(&self.circuit)?, gates) else {
            return Ok(Earlier::Unproved);
        };
        let input = Program {
            frame: self.original.frame.clone(),
            circuit: Arc::unwrap_or_clone(circuit),
        };
        let coupling = self.original.coupling.as_deref();
        Ok(
            match verify_file(checker, &input, &output, &proof, coupling) {
                Ok(verified) => Earlier::Valid(Box::new(Figures {
                    after: Counts::of(&output.circuit, gates),
                    new_qubit_pairs: verified.new_pairs,
                    proof: Summary {
                        bytes: proof.len() as u64,
                        diffs: verified.diffs,
                        rewrites: verified.rewrites,
                        steps: verified.steps,
                        ..Summary::default()
                    },
                })),
                Err(ProofError::Coupling(..)) => Earlier::Replaceable,
                Err(_) => Earlier::Unproved,
            },
        )
    }

    /// Leaves `state` with a bridge that holds all of `proof`, if there is a pair to bridge from.
    fn extend_bridge(&self, state: &mut State, proof: Option<&Staged>) -> anyhow::Result<()> {
        let (mut bridge, mut copied) = match (state.bridge.take(), state.stamps) {
            (Some(begun), _) => begun,
            (None, Some([Some(_), Some((_, length, ..))])) => {
                let mut bridge = Staged::new(&self.proof);
                bridge.append(|out| Ok(out.write_all(&bridge_header(length))?))?;
                bridge.append_file(&self.proof, 0)?;
                (bridge, 0)
            }
            _ => return Ok(()),
        };
        if let Some(part) = proof.and_then(Staged::part) {
            copied += bridge.append_file(part, copied)?;
        }
        bridge.start_sync();
        state.bridge = Some((bridge, copied));
        Ok(())
    }

    /// Gives `pair` its names, durably. If a cheaper result stays instead, returns its figures.
    pub fn publish(&self, pair: Pair) -> anyhow::Result<Option<Figures>> {
        let figures = pair.figures.clone();
        match self.prepare(pair)? {
            Prepared::Kept(earlier) => Ok(Some(earlier)),
            Prepared::New(files, _lock) => {
                files.name()?;
                *self.state.lock() = State {
                    stamps: Some(self.stamps()),
                    earlier: Earlier::Valid(Box::new(figures)),
                    ..State::default()
                };
                Ok(None)
            }
        }
    }

    /// All of [`Destination::publish`] but the naming. Only one call may be under way.
    pub fn prepare(&self, pair: Pair) -> anyhow::Result<Prepared> {
        if let Some((proof, circuit)) = pair.proof.part().zip(pair.circuit.part()) {
            let _costs_at_most_a_copy = seal::put(proof, circuit);
        }
        let mut state = self.state.lock();
        // The slow look comes first, so that other clients are seldom kept waiting for it.
        let _again_below = self.refresh(&mut state);
        let lock = self.folder.lock()?;
        self.refresh(&mut state)?;
        let cost = |figures: &Figures| Cost::new(figures.after.two_qubit, figures.after.gates);
        match &state.earlier {
            Earlier::Valid(earlier) if cost(earlier) < cost(&pair.figures) => {
                return Ok(Prepared::Kept(Figures::clone(earlier)));
            }
            Earlier::Unproved => self.set_aside()?,
            _ => {}
        }
        self.extend_bridge(&mut state, Some(&pair.proof))?;
        // If a step fails, the next attempt starts from what it finds.
        let bridge = std::mem::take(&mut *state).bridge;
        state.is_replaced = true;
        let files = match bridge {
            Some((bridge, _)) => vec![bridge, pair.circuit, pair.proof],
            None => vec![pair.proof, pair.circuit],
        };
        Ok(Prepared::New(Synced::new(files)?, lock))
    }

    /// Copies the circuit that is there to a name that is free.
    fn set_aside(&self) -> anyhow::Result<()> {
        let mut names = (1..).map(|n| self.circuit.with_extension(format!("qasm.unproved-{n}")));
        let free = names.find(|name| name.symlink_metadata().is_err());
        let free = free.expect("there is no end to the names");
        let mut copy = Staged::like(&free, &self.circuit);
        copy.append_file(&self.circuit, 0)?;
        Staged::commit_in_order([copy])?;
        let (circuit, free) = (self.circuit.display(), free.display());
        tracing::warn!("the earlier {circuit} does not verify; it is now {free}");
        Ok(())
    }
}
