//! Which earlier proofs have gain that this run's results lack.
//!
//! Each input *claims* the proofs that may serve it, and finds out how much of their gain holds for it. A
//! proof is *superseded* once no further claim can come, and each is met by a result on the disk. What is
//! not known yet meets nothing. On a cluster the owners find that out, and tell the client.
//!
//! A pair that must give up its names before that is copied to `a.qasm.uncarried-1` and
//! `a.proof.uncarried-1`. `--from` reads such copies, and the run that supersedes one removes it.

use std::fs;
use std::path::{Path, PathBuf};

use regraft_circuit::Cost;
use regraft_owner::carrying::Claim;
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::sync::Mutex;

use crate::seal::{self, Seal};
use crate::stamp::Stamp;

/// What follows the names of copies, before a dash and any text.
pub(crate) const WORD: &str = "uncarried";

/// The circuit's path without its ending, and what follows `.proof`, if `path` names a proof or a copy.
fn split(path: &Path) -> Option<(String, String)> {
    let name = path.to_string_lossy();
    let (stem, rest) = name.rsplit_once(".proof")?;
    let is_copy = rest.starts_with(&format!(".{WORD}-")) && !rest.contains('/');
    (rest.is_empty() || is_copy).then(|| (stem.into(), rest.into()))
}

/// `sub/a`, for `sub/a.proof` and its copies.
pub(crate) fn stem_of(path: &Path) -> Option<String> {
    Some(split(path)?.0)
}

pub(crate) fn is_copy(path: &Path) -> bool {
    split(path).is_some_and(|(_, rest)| !rest.is_empty())
}

/// The claims of one run on the proofs of its `--from` and of its output folder. Inputs go by the stems of their names.
pub(crate) struct Uncarried {
    out: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    proofs: HashMap<Stamp, Proof>,
    copies: HashMap<String, Vec<KeptCopy>>,
    /// The gain of each result that is on the disk.
    results: HashMap<String, Cost>,
    /// The most that any proof has for each input.
    best_claims: HashMap<String, Cost>,
    /// The inputs that have yet to claim their proofs of `--from`, but for those that have failed.
    unmatched: HashSet<String>,
    /// Whether any has failed before it could.
    has_failures: bool,
    /// The subfolders whose copies are known.
    searched: HashSet<PathBuf>,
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
            || self.unmatched.is_empty()
                && (!self.has_failures || proof.claims.values().any(is_heir))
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

    fn add_copy(&mut self, (path, out): (PathBuf, &Path), of: Option<Stamp>) {
        let stem = path.strip_prefix(out).ok().and_then(stem_of);
        if let Some((stem, stamp)) = stem.zip(Stamp::of(&path)) {
            let of = of.unwrap_or(stamp);
            self.proofs.entry(of).or_default().has_copy = true;
            (self.copies.entry(stem).or_default()).push(KeptCopy { path, stamp, of });
        }
    }
}

impl Uncarried {
    /// For the output folder `out`.
    pub fn new(out: &Path) -> Self {
        Self {
            out: out.into(),
            state: Mutex::default(),
        }
    }

    /// Finds the copies that earlier runs have left in the subfolder of the circuit `stem`.
    pub fn look_beside(&self, stem: &str) {
        let (mut state, folder) = (
            self.state.lock(),
            Path::new(stem).parent().unwrap_or("".as_ref()),
        );
        if state.searched.insert(folder.into()) {
            let files = regraft_runtime::fs::read_dir(&self.out.join(folder))
                .into_iter()
                .flatten();
            let copies = files.map(|it| it.path()).filter(|it| is_copy(it));
            copies.for_each(|path| state.add_copy((path, &self.out), None));
        }
    }

    /// Notes that any of these `inputs` may claim these `sources`.
    pub fn expect<'a>(
        &self,
        inputs: impl Iterator<Item = &'a str>,
        sources: impl Iterator<Item = Stamp>,
    ) {
        let mut state = self.state.lock();
        state.unmatched = inputs.map(Into::into).collect();
        sources.for_each(|stamp| state.proofs.entry(stamp).or_default().is_source = true);
    }

    pub fn is_source(&self, proof: Stamp) -> bool {
        (self.state.lock().proofs.get(&proof)).is_some_and(|it| it.is_source)
    }

    pub fn claim(&self, input: &str, proof: Stamp, claim: Claim) {
        let mut state = self.state.lock();
        let claims = &mut state.proofs.entry(proof).or_default().claims;
        // An owner and its stand-in may both look.
        if claim != Claim::Unknown || !claims.contains_key(input) {
            claims.insert(input.into(), claim);
        }
        if let Claim::Gain { gain, .. } = claim {
            let best = state.best_claims.entry(input.into()).or_insert(gain);
            *best = gain.max(*best);
        }
    }

    /// Notes that `input` has made all its claims.
    pub fn note_matched(&self, input: &str) {
        self.state.lock().unmatched.remove(input);
    }

    /// Notes that `input` will make no more, and that more time would not change that.
    pub fn note_failed(&self, input: &str) {
        let mut state = self.state.lock();
        state.has_failures |= state.unmatched.remove(input);
    }

    /// Notes that the result of `input` is on the disk, with at least this `gain`.
    pub fn note_result(&self, input: &str, gain: Cost) {
        self.state.lock().results.insert(input.into(), gain);
    }

    /// Notes that `proof` has been copied to `path`.
    pub fn note_copy(&self, proof: Stamp, path: PathBuf) {
        self.state.lock().add_copy((path, &self.out), Some(proof));
    }

    /// The copied proofs that have the name of `input`.
    pub fn copies_of(&self, input: &str) -> Vec<PathBuf> {
        let state = self.state.lock();
        let copies = state.copies.get(input).into_iter().flatten();
        copies.map(|it| it.path.clone()).collect()
    }

    /// Whether `proof` is superseded once a result of `input` with this `gain` has taken its name.
    pub fn gives_way_to(&self, proof: Stamp, input: &str, gain: Cost) -> bool {
        (self.state.lock())
            .is_superseded((proof, input), |it, claimed| it == input && claimed <= gain)
    }

    /// Removes the copies that are superseded, or that have less for their input than another does.
    pub fn settle(&self) {
        let state = self.state.lock();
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
        let state = self.state.lock();
        let proof = &state.proofs[&stamp];
        let is_met = |(input, claim): (&String, &Claim)| match *claim {
            Claim::Gain { gain, is_most } => !is_most || state.has(input, gain),
            Claim::Unknown | Claim::Unusable => false,
        };
        // An input that had a better start elsewhere may only be a relative of the proof's circuit.
        let is_its_circuit = |(input, claim): (&String, &Claim)| {
            input == name
                || matches!(*claim, Claim::Gain { gain, is_most: true } if gain == state.best_claims[input])
        };
        let is_seen = state.has_all_claims(proof) && proof.claims.iter().any(is_its_circuit);
        let is_placed = is_seen || is_found && state.unmatched.is_empty();
        !(proof.has_copy || is_placed && proof.claims.iter().all(is_met))
    }
}

impl KeptCopy {
    /// The proof goes last, so that the next run finds whatever is left.
    fn remove(&self) {
        let is_same = |_: &_| Stamp::of(&self.path) == Some(self.stamp);
        if let Some((stem, rest)) = self
            .path
            .file_name()
            .and_then(|it| split(it.as_ref()))
            .filter(is_same)
        {
            let circuit = self.path.with_file_name(format!("{stem}.qasm{rest}"));
            if seal::check(&self.path, &circuit) == Seal::Intact {
                let _costs_only_room = fs::remove_file(circuit);
            }
            let _costs_only_room = fs::remove_file(&self.path);
        }
    }
}
