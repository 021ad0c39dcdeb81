//! Which earlier proofs have gain that this run's results lack.
//!
//! Each input *claims* the proofs that may serve it, and finds out how much of their gain holds for it. A
//! proof is *superseded* once no further claim can come, and each is met by a result on the disk. What is
//! not known yet meets nothing.
//!
//! A pair that must give up its names before that is copied to `a.qasm.uncarried-1` and
//! `a.proof.uncarried-1`. `--from` reads such copies, and the run that supersedes one removes it.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use regraft_circuit::Cost;

use crate::seal::{self, Seal};
use crate::stamp::Stamp;

/// What follows the names of copies, before a dash and any text.
pub(crate) const WORD: &str = "uncarried";

/// The circuit's name without its ending, and what follows `.proof`, if `path` names a proof or a copy.
fn split(path: &Path) -> Option<(String, String)> {
    let name = path.file_name()?.to_string_lossy();
    let (stem, rest) = name.rsplit_once(".proof")?;
    (rest.is_empty() || rest.starts_with(&format!(".{WORD}-"))).then(|| (stem.into(), rest.into()))
}

/// `a`, for `a.proof` and its copies.
pub(crate) fn stem_of(path: &Path) -> Option<String> {
    Some(split(path)?.0)
}

pub(crate) fn is_copy(path: &Path) -> bool {
    split(path).is_some_and(|(_, rest)| !rest.is_empty())
}

/// What one proof has for one input.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Claim {
    /// There has been no time or no memory to find out.
    Unknown,
    /// This run cannot read it. One with another library may.
    Unusable,
    /// So much of its `gain` holds.
    Gain { gain: Cost, is_most: bool },
}

impl Claim {
    pub const NOTHING: Self = Self::Gain {
        gain: Cost::new(0, 0),
        is_most: false,
    };
}

/// See the module. Inputs go by the stems of their names.
#[derive(Default)]
pub(crate) struct Uncarried(Mutex<State>);

#[derive(Default)]
struct State {
    proofs: HashMap<Stamp, Proof>,
    copies: HashMap<String, Vec<KeptCopy>>,
    /// The gain of each result that is on the disk.
    results: HashMap<String, Cost>,
    /// The most that any proof has for each input.
    best_claims: HashMap<String, Cost>,
    /// How many inputs have yet to claim their proofs of `--from`, and how many of those have failed.
    unmatched: usize,
    failed: usize,
}

#[derive(Default)]
struct Proof {
    /// Whether `--from` has it, so that any input may claim it. Otherwise only its namesake does.
    is_source: bool,
    has_copy: bool,
    claims: HashMap<String, Claim>,
}

struct KeptCopy {
    path: PathBuf,
    stamp: Stamp,
    /// The file that inputs have claimed: itself, unless this run has made it.
    of: Stamp,
}

impl State {
    /// Whether no input is left that may yet claim `proof`.
    fn has_all_claims(&self, proof: &Proof) -> bool {
        // An input that has failed may have had its name before, unless another is seen to be its heir.
        let is_heir = |it: &Claim| matches!(it, Claim::Gain { is_most: true, .. });
        !proof.is_source
            || self.unmatched == 0
            || self.unmatched == self.failed && proof.claims.values().any(is_heir)
    }

    fn has(&self, input: &str, gain: Cost) -> bool {
        gain <= self.results.get(input).copied().unwrap_or_default()
    }

    /// Whether the proof with this `stamp` and this `name` can go. A gain may be `held_elsewhere` for an input.
    fn is_superseded(
        &self,
        (stamp, name): (Stamp, &str),
        held_elsewhere: impl Fn(&str, Cost) -> bool,
    ) -> bool {
        let is_met = |(input, claim): (&String, &Claim)| match *claim {
            Claim::Gain { gain, .. } => self.has(input, gain) || held_elsewhere(input, gain),
            Claim::Unknown | Claim::Unusable => false,
        };
        self.proofs.get(&stamp).is_some_and(|proof| {
            proof.claims.contains_key(name)
                && self.has_all_claims(proof)
                && proof.claims.iter().all(is_met)
        })
    }

    fn add_copy(&mut self, path: PathBuf, of: Option<Stamp>) {
        if let Some((stem, stamp)) = stem_of(&path).zip(Stamp::of(&path)) {
            let of = of.unwrap_or(stamp);
            self.proofs.entry(of).or_default().has_copy = true;
            (self.copies.entry(stem).or_default()).push(KeptCopy { path, stamp, of });
        }
    }
}

impl Uncarried {
    /// With the copies that earlier runs have left in `out`.
    pub fn in_folder(out: &Path) -> Self {
        let mut state = State::default();
        let paths = (fs::read_dir(out).into_iter().flatten().flatten()).map(|it| it.path());
        (paths.filter(|it| is_copy(it))).for_each(|path| state.add_copy(path, None));
        Self(state.into())
    }

    /// Notes that any of so many `inputs` may claim these `sources`.
    pub fn expect(&self, inputs: usize, sources: impl Iterator<Item = Stamp>) {
        let mut state = self.0.lock();
        state.unmatched = inputs;
        sources.for_each(|stamp| state.proofs.entry(stamp).or_default().is_source = true);
    }

    pub fn is_source(&self, proof: Stamp) -> bool {
        (self.0.lock().proofs.get(&proof)).is_some_and(|it| it.is_source)
    }

    pub fn claim(&self, input: &str, proof: Stamp, claim: Claim) {
        let mut state = self.0.lock();
        (state.proofs.entry(proof).or_default().claims).insert(input.into(), claim);
        if let Claim::Gain { gain, .. } = claim {
            let best = state.best_claims.entry(input.into()).or_insert(gain);
            *best = gain.max(*best);
        }
    }

    /// Notes that one more input has made all its claims.
    pub fn note_matched(&self) {
        self.0.lock().unmatched -= 1;
    }

    /// Notes that an input will make none, and that more time would not change that.
    pub fn note_failed(&self) {
        self.0.lock().failed += 1;
    }

    /// Notes that the result of `input` is on the disk, with at least this `gain`.
    pub fn note_result(&self, input: &str, gain: Cost) {
        self.0.lock().results.insert(input.into(), gain);
    }

    /// Notes that `proof` has been copied to `path`.
    pub fn note_copy(&self, proof: Stamp, path: PathBuf) {
        self.0.lock().add_copy(path, Some(proof));
    }

    /// The copied proofs that have the name of `input`.
    pub fn copies_of(&self, input: &str) -> Vec<PathBuf> {
        let state = self.0.lock();
        let copies = state.copies.get(input).into_iter().flatten();
        copies.map(|it| it.path.clone()).collect()
    }

    /// Whether `proof` is superseded once a result of `input` with this `gain` has taken its name.
    pub fn gives_way_to(&self, proof: Stamp, input: &str, gain: Cost) -> bool {
        (self.0.lock()).is_superseded((proof, input), |it, claimed| it == input && claimed <= gain)
    }

    /// Removes the copies that are superseded, or that have less for their input than another does.
    pub fn settle(&self) {
        let state = self.0.lock();
        for (name, copies) in &state.copies {
            let gain_of = |copy: &KeptCopy| match state.proofs[&copy.of].claims.get(name)? {
                &Claim::Gain { gain, .. } => Some((gain, copy.stamp)),
                _ => None,
            };
            let best = copies.iter().filter_map(gain_of).max();
            for copy in copies.iter().filter(|_| state.results.contains_key(name)) {
                let is_beaten =
                    |input: &str, gain| input == name && Some((gain, copy.stamp)) < best;
                if state.is_superseded((copy.of, name), is_beaten) {
                    copy.remove();
                }
            }
        }
    }

    /// Whether the proof of `--from` with this `stamp` and this `name` may have gain that neither a result
    /// nor a copy has. So may one whose circuit was not seen, unless it `is_found` anyway once that is back.
    pub fn is_owed(&self, stamp: Stamp, name: &str, is_found: bool) -> bool {
        let state = self.0.lock();
        let proof = &state.proofs[&stamp];
        let is_met = |(input, claim): (&String, &Claim)| match *claim {
            Claim::Gain { gain, is_most } => !is_most || state.has(input, gain),
            Claim::Unusable => true,
            Claim::Unknown => false,
        };
        // An input that had a better start elsewhere may only be a relative of the proof's circuit.
        let is_its_circuit = |(input, claim): (&String, &Claim)| {
            input == name
                || matches!(*claim, Claim::Gain { gain, is_most: true } if gain == state.best_claims[input])
        };
        let is_seen = state.has_all_claims(proof) && proof.claims.iter().any(is_its_circuit);
        let is_placed = is_seen || is_found && state.unmatched == state.failed;
        !(proof.has_copy || is_placed && proof.claims.iter().all(is_met))
    }
}

impl KeptCopy {
    /// The proof goes last, so that the next run finds whatever is left.
    fn remove(&self) {
        let is_same = |_: &_| Stamp::of(&self.path) == Some(self.stamp);
        if let Some((stem, rest)) = split(&self.path).filter(is_same) {
            let circuit = self.path.with_file_name(format!("{stem}.qasm{rest}"));
            if seal::check(&self.path, &circuit) == Seal::Intact {
                let _costs_only_room = fs::remove_file(circuit);
            }
            let _costs_only_room = fs::remove_file(&self.path);
        }
    }
}
