//! The file of best rewrites that one night leaves for the next.
//!
//! It holds a magic line with the format's version, the listed library's ID, the lemmas that its steps
//! name (not in version 1), and then rewrites in the order of their first use: a later one often fits
//! only on what an earlier one has made. Lemmas are numbered anew for each edition and each release, so
//! they are found again by their gates.
//!
//! A file for any other number of libraries than one is of version 3. After its magic line, it has for
//! each library a length and a file of version 2.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use indexmap::IndexMap;
use rayon::iter::Either;
use rayon::prelude::*;
use regraft_check::{Checker, RewriteIx};
use regraft_circuit::codec::{DecodeError, Reader, put_bytes, put_signed, put_varint};
use regraft_diff::{Rewrite, RewriteId, Step};
use regraft_files::{self as files, Lock, Staged};
use regraft_rules::{Library, LibraryId, Rule, RuleIx, RulesChoice};
use regraft_runtime::collections::HashMap;
use regraft_runtime::fs::modified;
use regraft_runtime::thread::{self, Pool};
use regraft_runtime::time::Instant;
use regraft_store::MAX_BLOB_BYTES;

use crate::Follower;

const MAGIC: &[u8] = b"regraft rewrites 2\n";
const MAGIC_OF_SEVERAL: &[u8] = b"regraft rewrites 3\n";
const MAGIC_WITHOUT_LEMMAS: &[u8] = b"regraft rewrites 1\n";
/// The most bytes of one library's rewrites, which leaves room in 16 MiB for the lemmas.
const MAX_FILE_BYTES: usize = (16 << 20) - (512 << 10);
/// No release has written a larger file.
const MAX_READ_BYTES: u64 = 64 << 20;
/// A process that is running lets go of the file sooner.
const LOCK_WAIT: Duration = Duration::from_secs(3);
/// Even a run that is out of time waits so long, since runs that share a file often end together.
const LEAST_LOCK_WAIT: Duration = Duration::from_millis(200);
/// Reading and merging a full file, which another run may leave there at any moment.
const MERGING_TIME: Duration = Duration::from_millis(300);
/// No machine decodes rewrites more slowly.
const LEAST_BYTES_PER_S: f64 = 4e6;
const EARNINGS_FORMAT: u8 = 1;
const DAMAGED: &str = "is damaged";
const UNUSABLE: &str = "has rewrites that do not hold";
/// One long proof must not crowd out hundreds of short ones.
const MAX_REWRITE_BYTES: usize = 64 << 10;
/// How many rewrites one circuit puts forward.
const MAX_FROM_CIRCUIT: usize = 32_768;

/// The rewrites in `bytes`, up to the first that cannot be read.
fn decoded(bytes: &[u8]) -> impl Iterator<Item = Rewrite> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || Rewrite::decode(&mut reader).ok())
}

/// Those whose proofs hold.
fn checked(checker: &Checker, rewrites: impl Iterator<Item = Rewrite>) -> Vec<Arc<Rewrite>> {
    Vec::from_iter(rewrites.map(Arc::new))
        .into_par_iter()
        .filter(|rewrite| checker.check(rewrite.clone()).is_ok())
        .collect()
}

/// Checks `rewrites` in their order while it `goes_on`. Returns those that hold, and those that are left.
fn check_in_order<'a>(
    checker: &Checker,
    rewrites: &'a [Arc<Rewrite>],
    goes_on: impl Fn() -> bool,
) -> (Vec<Arc<Rewrite>>, &'a [Arc<Rewrite>]) {
    const AT_ONCE: usize = 64;

    let (mut held, mut unchecked) = (Vec::new(), rewrites);
    while !unchecked.is_empty() && goes_on() {
        let some;
        (some, unchecked) = unchecked.split_at(unchecked.len().min(AT_ONCE));
        let holds = |rewrite: &&Arc<Rewrite>| checker.check(Arc::clone(rewrite)).is_ok();
        held.par_extend(some.par_iter().filter(holds).cloned());
    }
    (held, unchecked)
}

/// Those rewrites of a `file` that are for the library of `checker`, and are found to hold while it `goes_on`.
pub fn usable_in(file: &[u8], checker: &Checker, goes_on: impl Fn() -> bool) -> Vec<Arc<Rewrite>> {
    let (mut sections, _) = parse(file, &RulesChoice::Named(checker.library().clone()));
    check_in_order(
        checker,
        rewrites_for(checker.library(), &mut sections),
        goes_on,
    )
    .0
}

/// Appends the lemmas that the steps of `rewrites` rest on: their text, and then their numbers.
fn put_lemmas(out: &mut Vec<u8>, library: &Library, rewrites: &[Arc<Rewrite>]) {
    let steps = rewrites.iter().flat_map(|rewrite| rewrite.steps());
    let used = steps.map(|step| step.rule);
    let (text, numbers) = library.appendix_for(used);
    put_bytes(out, text.as_bytes());
    numbers
        .iter()
        .for_each(|number| put_varint(out, number.0.into()));
}

/// Reads what [`put_lemmas`] wrote for an `edition` of `library`, and returns the numbers that they
/// have now.
fn read_lemmas(
    reader: &mut Reader,
    edition: &Library,
    library: &Library,
) -> Option<HashMap<RuleIx, RuleIx>> {
    let own = edition.with_appendix(reader.text().ok()?).ok()?;
    let now: HashMap<&Rule, RuleIx> = library.rules().iter().zip((0..).map(RuleIx)).collect();
    let mut numbers = HashMap::default();
    for lemma in &own.rules()[own.listed_rules().len()..] {
        let number = RuleIx(reader.u32().ok()?);
        numbers.extend(now.get(lemma).map(|&now| (number, now)));
    }
    Some(numbers)
}

fn renumbered(rewrite: Rewrite, numbers: &HashMap<RuleIx, RuleIx>) -> Option<Rewrite> {
    if numbers.is_empty() {
        return Some(rewrite);
    }
    let step = |step: &Step| Step {
        rule: *numbers.get(&step.rule).unwrap_or(&step.rule),
        ..*step
    };
    let steps = Vec::from_iter(rewrite.steps().iter().map(step));
    match steps == rewrite.steps() {
        true => Some(rewrite),
        false => Rewrite::new(rewrite.before().clone(), rewrite.after().clone(), steps).ok(),
    }
}

fn encoded(rewrite: &Rewrite) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    rewrite.encode(&mut bytes);
    (bytes.len() <= MAX_REWRITE_BYTES).then_some(bytes)
}

/// The part of a file that is for one library.
struct Section {
    library: Arc<Library>,
    rewrites: Vec<Arc<Rewrite>>,
}

/// By the ID of the listed library.
type Sections = BTreeMap<LibraryId, Section>;

/// A file of rewrites, from its loading to its saving.
pub struct Learned {
    /// With links followed.
    path: PathBuf,
    /// What it held. Only those that [`Learned::check`] returns are known to be true.
    earlier: Sections,
    rules: RulesChoice,
    /// The hash of the file as it was read.
    hash: blake3::Hash,
    /// Why the file must be copied before it is replaced, if it must.
    flaw: Option<&'static str>,
    /// How long it took to read.
    took: Duration,
}

/// Where `path` leads, even if nothing is there.
fn followed(path: &Path) -> PathBuf {
    const MOST_LINKS: usize = 40;

    let next = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let places = std::iter::successors(Some(path.to_owned()), next);
    places.take(MOST_LINKS).last().expect("there is a first")
}

/// The bytes of the file. A missing one has none, and one of another kind is refused.
fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    let not_ours = || format!("{} is not a file of rewrites", path.display());
    let bytes = match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        Ok(file) if !file.is_file() || file.len() > MAX_READ_BYTES => bail!(not_ours()),
        _ => std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?,
    };
    let is_ours = [MAGIC, MAGIC_OF_SEVERAL, MAGIC_WITHOUT_LEMMAS]
        .iter()
        .any(|it| bytes.starts_with(it));
    ensure!(is_ours || bytes.is_empty(), not_ours());
    Ok(bytes)
}

/// Keeps other runs from replacing the file. `None` if one of them does not let go.
fn lock(path: &Path, has_time: impl Fn() -> bool) -> anyhow::Result<Option<Lock>> {
    let (began, name) = (Instant::now(), Lock::path_for(path));
    let version = || (path.metadata().ok()).map(|it| (modified(path).ok(), it.len()));
    let (mut seen, mut turn_began) = (version(), began);
    loop {
        let lock = Lock::try_take(&name).with_context(|| files::cannot_write(path))?;
        let has_time = has_time();
        if std::mem::replace(&mut seen, version()) != seen {
            turn_began = Instant::now();
        }
        let is_over = match has_time {
            true => turn_began.elapsed() > LOCK_WAIT,
            false => began.elapsed() > LEAST_LOCK_WAIT,
        };
        if lock.is_some() || is_over {
            return Ok(lock);
        }
        thread::sleep(Duration::from_millis(5));
    }
}

/// Writes `bytes` under a new name beside `path`, and returns that.
fn write_beside(path: &Path, bytes: &[u8]) -> anyhow::Result<PathBuf> {
    for name in (1..).map(|n| path.with_added_extension(format!("unmerged-{n}"))) {
        match File::create_new(&name) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => continue,
            made => made.with_context(|| files::cannot_write(&name))?,
        };
        let mut file = Staged::like(&name, path);
        file.append(|out| Ok(out.write_all(bytes)?))?;
        return Staged::commit_in_order([file]).map(|()| name);
    }
    unreachable!("there is no end to the names")
}

/// The sections of a file that are for editions of the libraries of `rules`, and what is wrong with it.
fn parse(bytes: &[u8], rules: &RulesChoice) -> (Sections, Option<&'static str>) {
    let mut sections = Sections::new();
    let Some(mut rest) = bytes.strip_prefix(MAGIC_OF_SEVERAL).map(Reader::new) else {
        let flaw = parse_section(bytes, rules, &mut sections).err();
        return (sections, flaw);
    };
    let mut flaw = None;
    while !rest.is_empty() {
        let Ok(bytes) = rest.bytes() else {
            return (sections, Some(DAMAGED));
        };
        flaw = flaw.or(parse_section(bytes, rules, &mut sections).err());
    }
    (sections, flaw)
}

/// Adds what can be used of one library's file to `sections`. Fails with what is wrong with the rest.
fn parse_section(
    bytes: &[u8],
    rules: &RulesChoice,
    sections: &mut Sections,
) -> Result<(), &'static str> {
    let mut reader = Reader::new(bytes.get(MAGIC.len()..).ok_or(DAMAGED)?);
    let id = LibraryId(reader.array().or(Err(DAMAGED))?);
    let library = (rules.with_edition(id)).ok_or("was made with another rule library")?;
    let edition = library.edition(id).expect("it was found by that");
    let mut numbers = match bytes.starts_with(MAGIC) {
        true => read_lemmas(&mut reader, &edition, &library).ok_or(DAMAGED)?,
        false => HashMap::default(),
    };
    numbers.retain(|then, now| then != now);
    let (rewrites, mut outcome) = (rewrites_for(&library, sections), Ok(()));
    while !reader.is_empty() {
        match renumbered(Rewrite::decode(&mut reader).or(Err(DAMAGED))?, &numbers) {
            Some(rewrite) if library.may_hold_all(rewrite.after()) => rewrites.push(rewrite.into()),
            _ => outcome = Err(UNUSABLE),
        }
    }
    outcome
}

/// Those in the section for `library`, which is begun if there is none.
fn rewrites_for<'a>(
    library: &Arc<Library>,
    sections: &'a mut Sections,
) -> &'a mut Vec<Arc<Rewrite>> {
    let begin = || Section {
        library: library.clone(),
        rewrites: Vec::new(),
    };
    &mut sections
        .entry(library.listed_id())
        .or_insert_with(begin)
        .rewrites
}

impl Learned {
    /// Reads the file. A missing or empty one is made now, so that a path that cannot be written is
    /// found before the search and not after.
    pub fn load(path: &Path, rules: &RulesChoice) -> anyhow::Result<Self> {
        let (path, mut bytes) = (followed(path), read(path)?);
        if bytes.is_empty() {
            bytes = joined(Vec::new());
            // Another run may be saving there just now.
            if let Some(_lock) = lock(&path, || false)?
                && read(&path)?.is_empty()
            {
                files::replace(&path, &bytes)?;
            }
        }
        let began = Instant::now();
        let (earlier, flaw) = parse(&bytes, rules);
        // Loading its libraries is not repeated.
        let most = Duration::from_secs_f64(bytes.len() as f64 / LEAST_BYTES_PER_S);
        Ok(Self {
            hash: blake3::hash(&bytes),
            took: began.elapsed().min(most),
            rules: rules.clone(),
            path,
            earlier,
            flaw,
        })
    }

    /// A file with all that could be read of this one.
    pub fn encoded(&self) -> Vec<u8> {
        let sections = self.earlier.values();
        joined(
            sections
                .map(|it| file_of(&it.library, &it.rewrites))
                .collect(),
        )
    }

    /// The libraries that it has rewrites for.
    pub fn libraries(&self) -> Vec<Arc<Library>> {
        self.earlier.values().map(|it| it.library.clone()).collect()
    }

    /// Checks the rewrites for the library of `checker` in their order while it `goes_on`. Returns those
    /// that hold, and forgets those that do not.
    pub fn check(&mut self, checker: &Checker, goes_on: impl Fn() -> bool) -> Vec<Arc<Rewrite>> {
        let earlier = rewrites_for(checker.library(), &mut self.earlier);
        let (held, unchecked) = check_in_order(checker, earlier, goes_on);
        if held.len() + unchecked.len() < earlier.len() {
            self.flaw.get_or_insert(UNUSABLE);
            *earlier = [&held, unchecked].concat();
        }
        held
    }

    /// The file with the best of `earnings`, of what `others` have saved, and of what it held.
    fn merged(&mut self, mut earnings: Earnings, mut others: Sections) -> Vec<u8> {
        let ids = earnings.0.keys().chain(others.keys());
        for library in ids.filter_map(|&id| self.rules.with_edition(id)) {
            rewrites_for(&library, &mut self.earlier);
        }
        let file = |(id, Section { library, rewrites }): (&LibraryId, &Section)| {
            let earned = earnings.0.remove(id).unwrap_or_default();
            let best = best_of(earned, rewrites, rewrites_for(library, &mut others));
            file_of(library, &best)
        };
        joined(self.earlier.iter().map(file).collect())
    }

    /// What to keep back for [`Learned::save`], which goes over the same rewrites as reading did, and
    /// over those that other runs save meanwhile.
    pub fn saving_time(&self) -> Duration {
        self.took + self.took.max(MERGING_TIME)
    }

    /// Writes those that earned most, then those that other runs have saved meanwhile, and then as many
    /// of the earlier ones as still fit. A file that holds what could not be used is copied first.
    /// Another run that is saving is waited for while this one `has_time`.
    pub fn save(mut self, earnings: Earnings, has_time: impl Fn() -> bool) -> anyhow::Result<()> {
        let Some(_lock) = lock(&self.path, has_time)? else {
            let bytes = self.merged(earnings, Sections::new());
            let beside = write_beside(&self.path, &bytes)?;
            let (path, beside) = (self.path.display(), beside.display());
            tracing::warn!("another process holds {path}; this run's rewrites are in {beside}");
            return Ok(());
        };
        let there = read(&self.path)?;
        let (others, flaw) = match blake3::hash(&there) == self.hash {
            true => (Sections::new(), self.flaw),
            false if there.is_empty() => (Sections::new(), None),
            false => parse(&there, &self.rules),
        };
        let bytes = self.merged(earnings, others);
        if let Some(flaw) = flaw {
            let [copy] = files::set_aside([&self.path], "replaced")?;
            let (path, copy) = (self.path.display(), copy.display());
            tracing::warn!("{path} {flaw}; it is kept as {copy}");
        }
        files::replace(&self.path, &bytes)?;
        // The process is about to end, and thousands take a while to free.
        Pool::shared().spawn(move || drop(self));
        Ok(())
    }
}

/// The one file for those of some libraries.
fn joined(mut files: Vec<Vec<u8>>) -> Vec<u8> {
    if files.len() == 1 {
        return files.remove(0);
    }
    let mut bytes = MAGIC_OF_SEVERAL.to_vec();
    files.iter().for_each(|file| put_bytes(&mut bytes, file));
    bytes
}

/// The file for these `rewrites`.
fn file_of(library: &Library, rewrites: &[Arc<Rewrite>]) -> Vec<u8> {
    let mut bytes = [MAGIC, &library.listed_id().0].concat();
    put_lemmas(&mut bytes, library, rewrites);
    rewrites.iter().for_each(|it| it.encode(&mut bytes));
    bytes
}

/// The rewrites as notes for the store. Each note starts with its number, since a store lists notes
/// in byte order.
pub fn to_notes(rewrites: &[Arc<Rewrite>]) -> Vec<Vec<u8>> {
    let bytes: Vec<u8> = rewrites
        .iter()
        .filter_map(|rewrite| encoded(rewrite))
        .flatten()
        .collect();
    let chunks = (0..=u8::MAX).zip(bytes.chunks(MAX_BLOB_BYTES - 1));
    chunks
        .map(|(number, chunk)| [&[number], chunk].concat())
        .collect()
}

/// Reads what [`to_notes`] wrote, and checks every proof.
pub fn from_notes(checker: &Checker, notes: &[Vec<u8>]) -> Vec<Arc<Rewrite>> {
    let chunks: Vec<&[u8]> = notes.iter().filter_map(|note| note.get(1..)).collect();
    checked(checker, decoded(&chunks.concat()))
}

/// Encoded rewrites in the order of first use, with the two-qubit gates that each has removed from a
/// job's results.
type Earned = IndexMap<RewriteId, (i64, Vec<u8>)>;

/// What rewrites have earned, by the ID of their listed library.
#[derive(Default)]
pub struct Earnings(BTreeMap<LibraryId, Earned>);

impl Earnings {
    /// The best of the rewrites in one result, as many as fit in `room_bytes`.
    pub fn of(follower: &Follower, mut room_bytes: usize) -> anyhow::Result<Self> {
        let ledger = follower.ledger();
        let mut gains = vec![None; ledger.rewrite_count() as usize];
        for diff in follower.chosen().diffs() {
            *gains[ledger.rewrite_of(diff)?.0 as usize].get_or_insert(0) +=
                ledger.gain(diff)?.two_qubit;
        }
        let mut earners: Vec<(u32, i64)> = (0..)
            .zip(gains)
            .filter_map(|(index, gain)| Some((index, gain?)))
            .collect();
        earners.sort_by_key(|&(_, gain)| Reverse(gain));
        let mut kept = Vec::new();
        for (index, gain) in earners.into_iter().take(MAX_FROM_CIRCUIT) {
            let bytes = ledger.rewrite_bytes(RewriteIx(index))?;
            if bytes.len() > MAX_REWRITE_BYTES {
                continue;
            }
            let Some(left) = room_bytes.checked_sub(bytes.len()) else {
                break;
            };
            room_bytes = left;
            kept.push((index, (ledger.rewrite_id(RewriteIx(index))?, (gain, bytes))));
        }
        kept.sort_unstable_by_key(|&(index, _)| index);
        let earned = kept.into_iter().map(|(_, earner)| earner).collect();
        Ok(Self([(ledger.library().listed_id(), earned)].into()))
    }

    /// How they are stored beside a result.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![EARNINGS_FORMAT];
        for (library, earned) in &self.0 {
            for (id, (gain, rewrite)) in earned {
                out.extend(library.0.iter().chain(&id.0));
                put_signed(&mut out, *gain);
                put_bytes(&mut out, rewrite);
            }
        }
        out
    }

    /// Reads what [`Earnings::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (mut reader, mut all) = (Reader::new(bytes), Self::default());
        if reader.byte()? != EARNINGS_FORMAT {
            return Err(DecodeError::Invalid("an unknown format of earnings"));
        }
        while !reader.is_empty() {
            let earned = all.0.entry(LibraryId(reader.array()?)).or_default();
            let id = RewriteId(reader.array()?);
            earned.insert(id, (reader.signed()?, reader.bytes()?.into()));
        }
        Ok(all)
    }

    /// Does [`Earnings::add`], and forgets those that are far from a place in the file.
    pub fn add_within_bounds(&mut self, other: Self) {
        self.add(other);
        for earned in self.0.values_mut() {
            if earned.values().map(|it| it.1.len()).sum::<usize>() > 4 * MAX_FILE_BYTES {
                let mut ranked = Vec::from_iter(earned.values_mut());
                ranked.sort_by_key(|it| Reverse(it.0));
                let mut bytes = 0;
                for (_, rewrite) in ranked {
                    bytes += rewrite.len();
                    if bytes > 2 * MAX_FILE_BYTES {
                        rewrite.clear();
                    }
                }
                earned.retain(|_, it| !it.1.is_empty());
            }
        }
    }

    /// Adds another result's.
    pub fn add(&mut self, other: Self) {
        for (library, earned) in other.0 {
            let own = self.0.entry(library).or_default();
            for (id, (gain, rewrite)) in earned {
                let (sum, _) = own.entry(id).or_insert((0, rewrite));
                *sum = sum.saturating_add(gain);
            }
        }
    }
}

/// Those that earned most, then those that only `others` has, and then as many of the `earlier` ones
/// as still fit, in their order.
fn best_of(earned: Earned, earlier: &[Arc<Rewrite>], others: &[Arc<Rewrite>]) -> Vec<Arc<Rewrite>> {
    // An earlier one is at hand, and a new one is decoded only if it is kept.
    let entry = |rewrite: &Arc<Rewrite>| {
        let bytes = encoded(rewrite)?.len();
        Some((rewrite.id(), (-1, bytes, Either::Left(rewrite.clone()))))
    };
    let mut all: IndexMap<_, _> = earlier.iter().filter_map(entry).collect();
    for (id, (_, bytes, rewrite)) in others.iter().filter_map(entry) {
        all.entry(id).or_insert((0, bytes, rewrite));
    }
    for (id, (gain, bytes)) in earned {
        all.entry(id)
            .or_insert((0, bytes.len(), Either::Right(bytes)))
            .0 = gain;
    }
    let mut ranked: Vec<_> = all.into_values().enumerate().collect();
    ranked.sort_by_key(|(_, (gain, ..))| Reverse(*gain));
    let mut room = MAX_FILE_BYTES;
    let mut kept: Vec<_> = (ranked.into_iter())
        .map_while(|(place, (_, bytes, rewrite))| {
            room = room.checked_sub(bytes)?;
            Some((place, rewrite))
        })
        .collect();
    kept.sort_unstable_by_key(|&(place, _)| place);
    let decode = |bytes: Vec<u8>| decoded(&bytes).next().map(Arc::new);
    (kept.into_par_iter())
        .filter_map(|(_, rewrite)| rewrite.either(Some, decode))
        .collect()
}

#[cfg(test)]
mod tests;
