//! The file of best rewrites that one night leaves for the next.
//!
//! It holds a magic line with the format's version, the listed library's ID, the lemmas that its steps
//! name (not in version 1), and then rewrites in the order of their first use: a later one often fits
//! only on what an earlier one has made. Lemmas are numbered anew for each edition and each release, so
//! they are found again by their gates.
//!
//! A file for any other number of libraries than one is of version 3. After its magic line, it has for
//! each library a length and a file of an earlier version.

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
use regraft_files::{self as files, Lock, Staged, followed};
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
/// The most bytes for one library, with its lemmas. A file has one library, or else built-in ones only.
const MAX_SECTION_BYTES: usize = 16 << 20;
/// A process that is running lets go of the file sooner.
const LOCK_WAIT: Duration = Duration::from_secs(3);
/// Even a run that is out of time waits so long, since runs that share a file often end together.
const LEAST_LOCK_WAIT: Duration = Duration::from_millis(200);
/// Reading and merging a full file, which another run may leave there at any moment.
const MERGING_TIME: Duration = Duration::from_millis(300);
/// About how fast rewrites are decoded, or ranked and written.
const BYTES_PER_S: f64 = 50e6;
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
    let (library, mut sections) = (checker.library(), Sections::new());
    let rules = RulesChoice::Named(library.clone());
    unpack(
        library.listed_id(),
        &rules,
        &mut split(file, &rules).0,
        &mut sections,
    );
    check_in_order(checker, rewrites_for(library, &mut sections), goes_on).0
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

/// The same as they stand in the file. Decoded they take fifteen times the memory, so only those in use are.
type Packed = Vec<(LibraryId, Vec<u8>)>;

/// A file of rewrites, from its loading to its saving.
pub struct Learned {
    /// With links followed.
    path: PathBuf,
    /// What it held. Only those that [`Learned::check`] returns are known to be true.
    earlier: Sections,
    packed: Packed,
    rules: RulesChoice,
    /// The hash of the file as it was read.
    hash: blake3::Hash,
    /// Why the file must be copied before it is replaced, if it must.
    flaw: Option<&'static str>,
    file_bytes: usize,
}

/// The bytes of the file. A missing one has none, and one of another kind is refused.
fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    let not_ours = || format!("{} is not a file of rewrites", path.display());
    // Twice what is written, since earlier releases did not count all lemmas.
    let most = 2 * MAX_SECTION_BYTES * Library::builtin_names().count();
    let bytes = match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        Ok(file) if !file.is_file() || file.len() > most as u64 => bail!(not_ours()),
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
fn split(bytes: &[u8], rules: &RulesChoice) -> (Packed, Option<&'static str>) {
    let mut packed = Packed::new();
    let mut add = |bytes: &[u8]| {
        let (_, library, _) = read_head(bytes, rules)?;
        packed.push((library.listed_id(), bytes.into()));
        Ok(())
    };
    let Some(mut rest) = bytes.strip_prefix(MAGIC_OF_SEVERAL).map(Reader::new) else {
        let flaw = add(bytes).err();
        return (packed, flaw);
    };
    let mut flaw = None;
    while !rest.is_empty() {
        let Ok(bytes) = rest.bytes() else {
            return (packed, Some(DAMAGED));
        };
        flaw = flaw.or(add(bytes).err());
    }
    (packed, flaw)
}

/// Moves those of one `library` from `packed` to `sections`. Returns what is wrong with them.
fn unpack(
    library: LibraryId,
    rules: &RulesChoice,
    packed: &mut Packed,
    sections: &mut Sections,
) -> Option<&'static str> {
    let own = packed.extract_if(.., |(id, _)| *id == library);
    (own.map(|(_, bytes)| parse_section(&bytes, rules, sections).err())).fold(None, Option::or)
}

/// The edition that one library's file names, today's library for that, and the rest of the file.
fn read_head<'a>(
    bytes: &'a [u8],
    rules: &RulesChoice,
) -> Result<(LibraryId, Arc<Library>, Reader<'a>), &'static str> {
    let mut reader = Reader::new(bytes.get(MAGIC.len()..).ok_or(DAMAGED)?);
    let id = LibraryId(reader.array().or(Err(DAMAGED))?);
    let library = (rules.with_edition(id)).ok_or("was made with another rule library")?;
    Ok((id, library, reader))
}

/// Adds what can be used of one library's file to `sections`. Fails with what is wrong with the rest.
fn parse_section(
    bytes: &[u8],
    rules: &RulesChoice,
    sections: &mut Sections,
) -> Result<(), &'static str> {
    let (id, library, mut reader) = read_head(bytes, rules)?;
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
        let (packed, flaw) = split(&bytes, rules);
        Ok(Self {
            hash: blake3::hash(&bytes),
            file_bytes: bytes.len(),
            rules: rules.clone(),
            path,
            earlier: Sections::new(),
            packed,
            flaw,
        })
    }

    /// A file with all that could be read of this one. It decodes nothing.
    pub fn encoded(&self) -> Vec<u8> {
        let unpacked = (self.earlier.values()).map(|it| file_of(&it.library, &it.rewrites));
        let packed = self.packed.iter().map(|(_, bytes)| bytes.clone());
        joined(unpacked.chain(packed).collect())
    }

    fn unpack(&mut self, library: LibraryId) {
        let flaw = unpack(library, &self.rules, &mut self.packed, &mut self.earlier);
        self.flaw = self.flaw.or(flaw);
    }

    /// Checks the rewrites for the library of `checker` in their order while it `goes_on`. Returns those
    /// that hold, and forgets those that do not.
    pub fn check(&mut self, checker: &Checker, goes_on: impl Fn() -> bool) -> Vec<Arc<Rewrite>> {
        self.unpack(checker.library().listed_id());
        let earlier = rewrites_for(checker.library(), &mut self.earlier);
        let (held, unchecked) = check_in_order(checker, earlier, goes_on);
        if held.len() + unchecked.len() < earlier.len() {
            self.flaw.get_or_insert(UNUSABLE);
            *earlier = [&held, unchecked].concat();
        }
        held
    }

    /// The file with the best of `earnings`, of what others have saved `since`, and of what it held. Also
    /// returns what is wrong with theirs.
    fn merged(
        &mut self,
        mut earnings: Earnings,
        mut since: Packed,
    ) -> (Vec<u8>, Option<&'static str>) {
        for library in earnings
            .0
            .keys()
            .filter_map(|&id| self.rules.with_edition(id))
        {
            rewrites_for(&library, &mut self.earlier);
        }
        let (mut others, mut flaw) = (Sections::new(), None);
        for library in Vec::from_iter(self.earlier.keys().copied()) {
            self.unpack(library);
            flaw = flaw.or(unpack(library, &self.rules, &mut since, &mut others));
        }
        // Whoever saved one of those has merged into it what this run had read.
        (self.packed).retain(|(library, _)| since.iter().all(|(other, _)| other != library));
        since.append(&mut self.packed);
        let file = |(id, Section { library, rewrites }): (&LibraryId, &Section)| {
            let earned = earnings.0.remove(id).unwrap_or_default();
            let others = rewrites_for(library, &mut others);
            (
                *id,
                file_of(library, &best_of(library, earned, rewrites, others)),
            )
        };
        since.extend(self.earlier.iter().map(file));
        since.sort_by_key(|&(library, _)| library);
        (joined(since.into_iter().map(|it| it.1).collect()), flaw)
    }

    /// What to keep back for [`Learned::save`], which goes over the file's rewrites, and over
    /// those that other runs save meanwhile.
    pub fn saving_time(&self) -> Duration {
        let once = Duration::from_secs_f64(self.file_bytes as f64 / BYTES_PER_S);
        once + once.max(MERGING_TIME)
    }

    /// Writes those that earned most, then those that other runs have saved meanwhile, and then as many
    /// of the earlier ones as still fit. A file that holds what could not be used is copied first.
    /// Another run that is saving is waited for while this one `has_time`.
    pub fn save(mut self, earnings: Earnings, has_time: impl Fn() -> bool) -> anyhow::Result<()> {
        let Some(_lock) = lock(&self.path, has_time)? else {
            let (bytes, _) = self.merged(earnings, Packed::new());
            let beside = write_beside(&self.path, &bytes)?;
            let (path, beside) = (self.path.display(), beside.display());
            tracing::warn!("another process holds {path}; this run's rewrites are in {beside}");
            return Ok(());
        };
        let there = read(&self.path)?;
        let is_as_read = blake3::hash(&there) == self.hash;
        let (since, flaw) = match is_as_read || there.is_empty() {
            true => (Packed::new(), None),
            false => split(&there, &self.rules),
        };
        drop(there);
        let (bytes, theirs) = self.merged(earnings, since);
        if let Some(flaw) = flaw.or(theirs).or(self.flaw.filter(|_| is_as_read)) {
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
    (files.into_iter()).for_each(|file| put_bytes(&mut bytes, &file));
    bytes
}

/// The file for these `rewrites`.
fn file_of(library: &Library, rewrites: &[Arc<Rewrite>]) -> Vec<u8> {
    let mut bytes = header_of(library, rewrites);
    rewrites.iter().for_each(|it| it.encode(&mut bytes));
    bytes
}

/// All of that file but the rewrites themselves.
fn header_of(library: &Library, rewrites: &[Arc<Rewrite>]) -> Vec<u8> {
    let mut bytes = [MAGIC, &library.listed_id().0].concat();
    put_lemmas(&mut bytes, library, rewrites);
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
            if earned.values().map(|it| it.1.len()).sum::<usize>() > 4 * MAX_SECTION_BYTES {
                let mut ranked = Vec::from_iter(earned.values_mut());
                ranked.sort_by_key(|it| Reverse(it.0));
                let mut bytes = 0;
                for (_, rewrite) in ranked {
                    bytes += rewrite.len();
                    if bytes > 2 * MAX_SECTION_BYTES {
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
fn best_of(
    library: &Library,
    earned: Earned,
    earlier: &[Arc<Rewrite>],
    others: &[Arc<Rewrite>],
) -> Vec<Arc<Rewrite>> {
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
    let sizes = Vec::from_iter(ranked.iter().map(|(_, (_, bytes, _))| *bytes));
    ranked.truncate(count_within(&sizes, MAX_SECTION_BYTES));
    let decode = |bytes: Vec<u8>| decoded(&bytes).next().map(Arc::new);
    let mut kept: Vec<_> = (ranked.into_par_iter())
        .map(|(place, (.., rewrite))| (place, rewrite.either(Some, decode)))
        .collect();
    // Fewer rewrites need no more lemmas.
    let header = header_of(
        library,
        &Vec::from_iter(kept.iter().filter_map(|it| it.1.clone())),
    );
    kept.truncate(count_within(
        &sizes,
        MAX_SECTION_BYTES.saturating_sub(header.len()),
    ));
    kept.sort_unstable_by_key(|&(place, _)| place);
    kept.into_iter()
        .filter_map(|(_, rewrite)| rewrite)
        .collect()
}

/// How many of the first `sizes` fit in `room`.
fn count_within(sizes: &[usize], room: usize) -> usize {
    let take = |room: &mut usize, &size| room.checked_sub(size).map(|left| *room = left);
    sizes.iter().scan(room, take).count()
}

#[cfg(test)]
mod tests;
