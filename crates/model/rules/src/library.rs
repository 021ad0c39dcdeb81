//! A checked set of rules over a gate set.

use std::fmt;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use regraft_circuit::{Circuit, Kind};
use regraft_qasm::{Basis, Vocabulary};

use crate::header::Header;
use crate::lemma::Appendix;
use crate::{Definition, Lemma, Rule, RuleIx, StageOff, text};

/// The most rules in a library.
pub const MAX_RULES: usize = 1 << 20;

/// Why a library was refused.
#[derive(Debug, thiserror::Error)]
pub enum LibraryError {
    /// A line is malformed, or states something false.
    #[error("line {line}: {cause}")]
    Line {
        /// Counted from one.
        line: usize,
        /// What is wrong there.
        cause: String,
    },
    /// The library as a whole is unusable.
    #[error("{0}")]
    Invalid(String),
    /// The file could not be read.
    #[error("cannot read the rules in {}: {cause}", path.display())]
    Unreadable {
        /// The file.
        path: PathBuf,
        /// Why not.
        cause: io::Error,
    },
    /// One of the other errors, in a file.
    #[error("{}: {cause}", path.display())]
    InFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        cause: Box<LibraryError>,
    },
}

/// The hash of a library's canonical text. Comments and spacing take no part in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LibraryId(pub [u8; 16]);

impl LibraryId {
    pub(crate) fn of(text: &blake3::Hasher) -> Self {
        let mut id = Self([0; 16]);
        text.finalize_xof().fill(&mut id.0);
        id
    }
}

impl fmt::Display for LibraryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// A gate set with its costs and definitions, and rules that were all proved true.
///
/// After the listed rules it may carry [lemmas](Lemma). Those are true as well, but whether their
/// steps come down to the listed rules is for the checker to say. The rules of an [image](Library::image)
/// were proved by whoever made it, so the checker [proves them again](Library::confirms).
pub struct Library {
    pub(crate) header: Header,
    gate_set: Basis,
    result_gates: Basis,
    rules: Vec<Rule>,
    pub(crate) appendix: Appendix,
    /// A library from an image writes it only if it is asked for.
    text: OnceLock<String>,
    listed_id: LibraryId,
    id: LibraryId,
    /// [`Library::listed`], if that is another and has been asked for.
    listed: OnceLock<Arc<Library>>,
    /// The rule or lemma for each need, once one has been asked for.
    pub(crate) needs: OnceLock<Vec<Option<RuleIx>>>,
    pub(crate) reversals: OnceLock<Vec<RuleIx>>,
    pub(crate) stages_off: OnceLock<Vec<StageOff>>,
    pub(crate) compressed_text: OnceLock<Vec<u8>>,
    pub(crate) matcher_image: Vec<u8>,
    pub(crate) unproved: usize,
}

impl Library {
    /// Reads a library and proves each of its rules, lemmas and definitions, for all angles.
    pub fn parse(text: &str) -> Result<Library, LibraryError> {
        let (listed, appendix) = Appendix::split(text);
        let (header, rules) = text::parse(listed, None)?;
        let library = Self::assemble(header, rules)?;
        match appendix {
            "" => Ok(library),
            _ => library.with_appendix(appendix),
        }
    }

    /// `rules` must have been admitted by `header`.
    pub(crate) fn assemble(header: Header, rules: Vec<Rule>) -> Result<Library, LibraryError> {
        let mut library = Self::of(header, rules, Appendix::default(), None)?;
        library.set_text(library.header.text(&library.gate_set, &library.rules));
        library.listed_id = library.id;
        Ok(library)
    }

    /// The lemmas of `appendix` are the last of `rules`. Without its own ID and that of its listed rules,
    /// the library must yet be given its text.
    pub(crate) fn of(
        mut header: Header,
        rules: Vec<Rule>,
        appendix: Appendix,
        ids: Option<[LibraryId; 2]>,
    ) -> Result<Library, LibraryError> {
        if header.meanings.is_empty() {
            return Err(LibraryError::Invalid("the library declares no gate".into()));
        }
        let (listed, lemmas) = rules.split_at(rules.len() - appendix.lemmas.len());
        header.fit(listed);
        let result_gates = header.gate_set(false).map_err(LibraryError::Invalid)?;
        let mut gate_set = Ok(result_gates.clone());
        if appendix.is_lowered_for_search || !lemmas.iter().all(|it| header.is_native(it)) {
            header.name_defined_gates(true);
            gate_set = header.gate_set(appendix.is_lowered_for_search);
        }
        let [id, listed_id] = ids.unwrap_or([LibraryId([0; 16]); 2]);
        Ok(Library {
            header,
            gate_set: gate_set.map_err(LibraryError::Invalid)?,
            result_gates,
            rules,
            appendix,
            text: OnceLock::new(),
            listed_id,
            id,
            listed: OnceLock::new(),
            needs: OnceLock::new(),
            reversals: OnceLock::new(),
            stages_off: OnceLock::new(),
            compressed_text: OnceLock::new(),
            matcher_image: Vec::new(),
            unproved: 0,
        })
    }

    fn set_text(&mut self, text: String) {
        self.id = LibraryId::of(blake3::Hasher::new().update(text.as_bytes()));
        self.text = text.into();
    }

    /// The listed rules, followed by `lemmas` in the place of any that this library has.
    pub(crate) fn extend(
        &self,
        lemmas: Vec<Rule>,
        appendix: Appendix,
    ) -> Result<Library, LibraryError> {
        let mut rules = self.listed_rules().to_vec();
        let listed = rules.len();
        rules.extend(lemmas);
        let mut library = Self::of(self.header.clone(), rules, appendix, None)?;
        let mut text = Appendix::split(self.text()).0.to_owned();
        library.write_appendix(&mut text);
        library.set_text(text);
        (library.listed_id, library.unproved) = (self.listed_id, self.unproved.min(listed));
        Ok(library)
    }

    fn write_appendix(&self, text: &mut String) {
        let lemmas = &self.rules[self.listed_rules().len()..];
        self.appendix.write(lemmas, &self.gate_set, text);
    }

    /// The library as its user lists it, with no lemma.
    pub fn listed(self: &Arc<Self>) -> Arc<Library> {
        let edition =
            || (self.edition(self.listed_id())).expect("a library starts with its listed rules");
        match self.id == self.listed_id() {
            true => self.clone(),
            false => self.listed.get_or_init(edition).clone(),
        }
    }

    /// The ID of [`Library::listed`].
    pub fn listed_id(&self) -> LibraryId {
        self.listed_id
    }

    /// The rules that are no lemmas. They come first.
    pub fn listed_rules(&self) -> &[Rule] {
        &self.rules[..self.rules.len() - self.appendix.lemmas.len()]
    }

    /// How the rule at `index` was derived, if it is a lemma.
    pub fn lemma(&self, index: RuleIx) -> Option<&Lemma> {
        let place = (index.0 as usize).checked_sub(self.listed_rules().len())?;
        self.appendix.lemmas.get(place)
    }

    /// The rules and lemmas that are no fusions. They come first.
    pub(crate) fn unfused_rules(&self) -> &[Rule] {
        &self.rules[..self.rules.len() - self.appendix.fusions]
    }

    /// Whether a graph may hold gates of `kind`. A gate that is only defined may stand inside a
    /// proof, but in a graph only if results are [spelt](Library::spell).
    pub fn may_hold(&self, kind: Kind) -> bool {
        self.is_lowered_for_search() || self.header.is_declared(kind)
    }

    /// Whether a graph [may hold](Library::may_hold) each gate of a side of a rewrite.
    pub fn may_hold_all(&self, side: &Circuit) -> bool {
        side.gates.iter().all(|gate| self.may_hold(gate.op.kind))
    }

    /// The rules and lemmas, fusions aside, that the search may apply to a graph.
    pub fn usable_rules(&self) -> impl Iterator<Item = (RuleIx, &Rule)> {
        let rules = self.unfused_rules().iter().enumerate();
        rules
            .filter(|(_, rule)| rule.gates().all(|gate| self.may_hold(gate.kind)))
            .map(|(index, rule)| (RuleIx(index as u32), rule))
    }

    /// The lemmas that take two steps as one, to shorten proofs.
    pub fn fusions(&self) -> impl Iterator<Item = RuleIx> + use<> {
        (self.unfused_rules().len() as u32..self.rules.len() as u32).map(RuleIx)
    }

    /// The rules and lemmas that walks should try.
    pub fn moves(&self) -> Vec<RuleIx> {
        let native = || {
            let rules = (0..).map(RuleIx).zip(self.listed_rules());
            let native = rules.filter(|(_, rule)| self.header.is_native(rule));
            native.map(|(index, _)| index).collect()
        };
        self.appendix.moves.clone().unwrap_or_else(native)
    }

    /// The canonical text, which [`Library::parse`] reads back to the same library.
    pub fn text(&self) -> &str {
        self.text.get_or_init(|| {
            let mut text = self.header.text(&self.gate_set, self.listed_rules());
            self.write_appendix(&mut text);
            text
        })
    }

    /// The same as a zstd frame, as stores hold it.
    pub fn compressed_text(&self) -> &[u8] {
        self.compressed_text.get_or_init(|| {
            let text = zstd::bulk::compress(self.text().as_bytes(), 1);
            let mut text = text.expect("compression in memory cannot fail");
            text.shrink_to_fit();
            text
        })
    }

    /// What identifies this library in proofs and stores.
    pub fn id(&self) -> LibraryId {
        self.id
    }

    /// The library with this ID, if it is this one or became this one by rules being added at its
    /// end, or lemmas. Whatever an earlier edition proves, this one proves by the same steps.
    pub fn edition(self: &Arc<Self>, id: LibraryId) -> Option<Arc<Library>> {
        if id == self.id {
            return Some(Arc::clone(self));
        }
        let mut rules = self.listed_rules().len();
        if id != self.listed_id() {
            let mut text = blake3::Hasher::new();
            let lines = Appendix::split(self.text()).0.split_inclusive('\n');
            let mut ids = lines.map(|line| LibraryId::of(text.update(line.as_bytes())));
            ids.find(|&other| other == id)?;
            rules = rules.checked_sub(ids.count())?;
        }
        let edition = Self::assemble(self.header.clone(), self.rules[..rules].to_vec());
        Some(Arc::new(Library {
            unproved: self.unproved.min(rules),
            ..edition.ok()?
        }))
    }

    /// The gates, their costs, and how other gates are lowered into them.
    pub fn gate_set(&self) -> &Basis {
        &self.gate_set
    }

    /// The gate set by which a result is read: one that lowers into the declared gates, even if
    /// inputs are [lowered for the search](Library::is_lowered_for_search).
    pub fn result_gates(&self) -> &Basis {
        &self.result_gates
    }

    /// Whether a file in these `gates` is written for the declared ones, and yet is searched in others.
    pub fn respells(&self, gates: &Vocabulary) -> bool {
        let is_declared = |name| {
            self.gate_set
                .kind(name)
                .is_some_and(|it| self.header.is_declared(it))
        };
        let is_for_device = gates.device_gates().is_some_and(|names| {
            let has_sx = is_declared("sx");
            // A device with `cz` is still one without its `rzz`, and `sx` can stand for its `rx`.
            let can_lack = |name| names.contains("cz") && (name == "rzz" || name == "rx" && has_sx);
            (names.split('-'))
                .all(|name| matches!(name, "rz" | "x") || is_declared(name) || can_lack(name))
        });
        self.is_lowered_for_search() && (is_for_device || gates.is_within(&self.result_gates))
    }

    /// Whether an input may cost less in the [declared gates](Library::result_gates) than once it is
    /// lowered for the search and spelt again.
    pub fn may_lower_at_a_loss(&self) -> bool {
        let gates = &self.gate_set;
        let has_cost = |kind| gates.arity(kind) == 1 && gates.cost(kind).two_qubit > 0;
        self.is_lowered_for_search() && gates.kinds().any(has_cost)
    }

    /// The library's own definitions of gates outside its gate set.
    pub fn definitions(&self) -> &[Definition] {
        &self.header.definitions
    }

    /// The listed rules and then the lemmas, by [`RuleIx`].
    pub fn rules(&self) -> &[Rule] {
        &self.rules
    }

    /// The rule or lemma at `index`.
    pub fn rule(&self, index: RuleIx) -> Option<&Rule> {
        self.rules.get(index.0 as usize)
    }
}

impl fmt::Debug for Library {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Library({}, {} rules)", self.id, self.rules.len())
    }
}
