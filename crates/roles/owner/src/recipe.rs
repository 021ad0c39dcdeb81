//! What a user asks of one circuit, and the bytes in which that is stored beside its text.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use regraft_circuit::codec::{Reader, put_bytes, put_varint};
use regraft_circuit::{Coupling, ErrorRates};
use regraft_qasm::{KeptGates, Program, QasmError, ZeroList};
use regraft_rules::{DirectedPairs, Library, RulesChoice};
use regraft_store::Wire;
use serde::{Deserialize, Serialize};

use crate::depth::MaxDepth;

/// The first byte of a stored recipe.
const FORMAT: u8 = 7;
/// That of one [of 0.4.0](Recipe::is_of_0_4_0). The rest is the same.
const FORMAT_OF_0_4_0: u8 = 5;
/// That of one which [keeps blocks](Recipe::keeps_blocks). The rest is the same.
const FORMAT_BEFORE_BODIES: u8 = 1;
/// That of one with zeros, whose list comes next. The rest is a stored recipe without them.
const FORMAT_WITH_ZEROS: u8 = 2;
/// That of one with a least gain, which comes next. The rest is a stored recipe without it.
const FORMAT_WITH_MIN_GAIN: u8 = 3;

/// That of one whose map has error rates, which come next, before any least gain.
const FORMAT_WITH_ERROR_RATES: u8 = 4;
/// That of one with kept gates, which come next, after any zeros.
const FORMAT_WITH_KEPT_GATES: u8 = 6;

/// The choices for one circuit. With its text, they are all that an owner needs.
#[derive(Clone, Default)]
pub struct Recipe {
    /// The rules, with their lemmas.
    pub rules: RulesChoice,
    /// What keeps a routed circuit routed.
    pub coupling: CouplingChoice,
    /// Whether qubits may start and end elsewhere.
    pub layout: LayoutChoice,
    /// What keeps a code's distance.
    pub syndromes: Syndromes,
    /// The qubits that are taken to be 0. That removes up to a quarter more of modular arithmetic, but is off because
    /// the result is wrong on other states. Turn it on for clean ancillas. See `journal/zeros.md`.
    pub zero: ZeroList,
    /// The gates that stay whole. That is off because their own two-qubit gates then cancel with no others. Turn it on
    /// where Toffoli gates are what counts. See `journal/kept-gates.md`.
    pub kept_gates: KeptGates,
    /// How deep its result may be.
    pub max_depth: MaxDepth,
    /// How many regions to cut it into. By default, as many as pay.
    pub regions: Option<u32>,
    /// Seeds the search.
    pub seed: u64,
    /// The most gates that it may have and still be held whole, if not the [default](crate::huge::MAX_WHOLE_GATES).
    pub max_whole: Option<u32>,
    /// Its search ends once a core-hour removes fewer two-qubit gates than this. That saves machine time, but is off
    /// because only the user knows what a gate is worth. Turn it on with rented machines. See `journal/min-gain.md`.
    pub min_gain: Option<u64>,
    /// Whether it is a [piece](crate::huge) of a larger one.
    pub is_piece: bool,
    /// Whether it was stored before any block was a body. Its diffs and its result are of that reading.
    pub keeps_blocks: bool,
    /// Whether it was stored by 0.4.0 or earlier. Its diffs start from the held gates and the bound on depth of that release.
    pub is_of_0_4_0: bool,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    rules: StoredRules,
    coupling: StoredCoupling,
    layout: LayoutChoice,
    syndromes: Syndromes,
    max_depth: MaxDepth,
    regions: Option<u32>,
    seed: u64,
    max_whole: Option<u32>,
    is_piece: bool,
}

impl Wire for Stored {}

#[derive(Serialize, Deserialize)]
enum StoredRules {
    Auto,
    Builtin(String),
    Attached,
}

#[derive(Serialize, Deserialize)]
enum StoredCoupling {
    Auto,
    All,
    Input,
    Fixed(Vec<u8>),
}

impl Recipe {
    /// A circuit of more gates is [huge](crate::huge).
    pub fn max_whole(&self) -> usize {
        (self.max_whole).map_or(crate::huge::MAX_WHOLE_GATES, |it| it as usize)
    }

    /// The library that must be stored beside [its bytes](Recipe::to_bytes), since it is not built in.
    pub fn attached_library(&self) -> Option<&Arc<Library>> {
        let RulesChoice::Named(library) = &self.rules else {
            return None;
        };
        let builtin = RulesChoice::builtin_with_lemmas(library.name().as_ref());
        (!matches!(builtin, Some(RulesChoice::Named(it)) if it.id() == library.id()))
            .then_some(library)
    }

    /// All of it, with its map, but for an [attached library](Recipe::attached_library).
    pub fn to_bytes(&self) -> Vec<u8> {
        let Self {
            rules,
            coupling,
            layout,
            syndromes,
            regions,
            seed,
            max_depth,
            max_whole,
            is_piece,
            min_gain,
            zero,
            kept_gates,
            keeps_blocks,
            is_of_0_4_0,
        } = self.clone();
        let rules = match rules {
            RulesChoice::Auto => StoredRules::Auto,
            _ if self.attached_library().is_some() => StoredRules::Attached,
            RulesChoice::Named(library) => StoredRules::Builtin(library.name()),
        };
        let coupling = match coupling {
            CouplingChoice::Auto => StoredCoupling::Auto,
            CouplingChoice::All => StoredCoupling::All,
            CouplingChoice::Input => StoredCoupling::Input,
            CouplingChoice::Fixed(map) => {
                let mut bytes = Vec::new();
                map.encode(&mut bytes);
                StoredCoupling::Fixed(bytes)
            }
        };
        let stored = Stored {
            rules,
            coupling,
            layout,
            syndromes,
            regions,
            seed,
            max_depth,
            max_whole,
            is_piece,
        };
        let mut bytes = Vec::new();
        if let Some(rates) = self.coupling.map().and_then(|it| it.error_rates()) {
            bytes.push(FORMAT_WITH_ERROR_RATES);
            rates.encode(&mut bytes);
        }
        if let Some(gain) = min_gain {
            bytes.push(FORMAT_WITH_MIN_GAIN);
            put_varint(&mut bytes, gain);
        }
        if !zero.is_empty() {
            bytes.push(FORMAT_WITH_ZEROS);
            put_bytes(&mut bytes, zero.to_string().as_bytes());
        }
        if !kept_gates.is_empty() {
            bytes.extend([FORMAT_WITH_KEPT_GATES, kept_gates.bits()]);
        }
        bytes.push(match keeps_blocks {
            true => FORMAT_BEFORE_BODIES,
            false if is_of_0_4_0 => FORMAT_OF_0_4_0,
            false => FORMAT,
        });
        [bytes, stored.to_bytes()].concat()
    }

    /// Reads [`Recipe::to_bytes`], given the library that was `attached`.
    pub fn from_bytes(bytes: &[u8], attached: Option<Arc<Library>>) -> anyhow::Result<Self> {
        let (rates, bytes) = match bytes {
            [FORMAT_WITH_ERROR_RATES, rest @ ..] => {
                let mut reader = Reader::new(rest);
                (Some(ErrorRates::decode(&mut reader)?), reader.rest())
            }
            _ => (None, bytes),
        };
        let (min_gain, bytes) = match bytes {
            [FORMAT_WITH_MIN_GAIN, rest @ ..] => {
                let mut reader = Reader::new(rest);
                (Some(reader.varint()?), reader.rest())
            }
            _ => (None, bytes),
        };
        let (zero, bytes) = match bytes {
            [FORMAT_WITH_ZEROS, rest @ ..] => {
                let mut reader = Reader::new(rest);
                (reader.text()?.parse()?, reader.rest())
            }
            _ => (ZeroList::default(), bytes),
        };
        let (kept_gates, bytes) = match bytes {
            [FORMAT_WITH_KEPT_GATES, bits, rest @ ..] => (KeptGates::from_bits(*bits), rest),
            _ => (Some(KeptGates::default()), bytes),
        };
        let (
            Some(kept_gates),
            [
                format @ (FORMAT | FORMAT_OF_0_4_0 | FORMAT_BEFORE_BODIES),
                bytes @ ..,
            ],
        ) = (kept_gates, bytes)
        else {
            bail!("its options are stored in a format that this release does not know");
        };
        let Stored {
            rules,
            coupling,
            layout,
            syndromes,
            regions,
            seed,
            max_depth,
            max_whole,
            is_piece,
        } = Stored::from_bytes(bytes)?;
        let rules = match rules {
            StoredRules::Auto => RulesChoice::Auto,
            StoredRules::Builtin(name) => RulesChoice::builtin_with_lemmas(name.as_ref())
                .with_context(|| format!("this release has no library {name:?}"))?,
            StoredRules::Attached => {
                RulesChoice::Named(attached.context("its library is not stored")?)
            }
        };
        let coupling = match coupling {
            StoredCoupling::Auto => CouplingChoice::Auto,
            StoredCoupling::All => CouplingChoice::All,
            StoredCoupling::Input => CouplingChoice::Input,
            StoredCoupling::Fixed(bytes) => {
                let map = Coupling::decode(&mut Reader::new(&bytes))?;
                CouplingChoice::Fixed(map.with_error_rates(rates).into())
            }
        };
        Ok(Self {
            rules,
            coupling,
            layout,
            syndromes,
            regions,
            seed,
            max_depth,
            max_whole,
            is_piece,
            min_gain,
            zero,
            kept_gates,
            keeps_blocks: *format == FORMAT_BEFORE_BODIES,
            is_of_0_4_0: *format != FORMAT,
        })
    }
}

/// When a job ends, unless it runs out of things to try.
#[derive(Clone, Copy, Debug)]
pub enum Limit {
    /// After this long, reading, checking and writing included.
    Time(Duration),
    /// After this many tries for each circuit. The results then depend on nothing but the inputs,
    /// the library and the seed. Only for a run in one process.
    Tries(u64),
}

/// The pairs of qubits that a result's gates may act on.
#[derive(Clone, Debug, Default)]
pub enum CouplingChoice {
    /// Its own pairs for an input that may be routed, and any pair for the others.
    #[default]
    Auto,
    /// Any pair.
    All,
    /// The pairs that each input acts on.
    Input,
    /// The same pairs for every input. One that goes against their directions shows that they have none.
    Fixed(Arc<Coupling>),
}

impl CouplingChoice {
    /// The device's map, if one is given.
    pub fn map(&self) -> Option<&Arc<Coupling>> {
        match self {
            Self::Fixed(map) => Some(map),
            _ => None,
        }
    }

    /// What a `--coupling` argument stands for. The path of a map starts from `folder`.
    pub fn read(argument: &Path, folder: &Path) -> anyhow::Result<Self> {
        let path = match argument.to_str() {
            Some("auto") => return Ok(Self::Auto),
            Some("all") => return Ok(Self::All),
            Some("input") => return Ok(Self::Input),
            _ => &folder.join(argument),
        };
        let (text, path) = (std::fs::read_to_string(path), path.display());
        let text = text.with_context(|| format!("cannot read {path}"))?;
        let coupling = Coupling::parse(&text).with_context(|| path.to_string())?;
        if coupling.pairs().is_empty() {
            bail!("the coupling map {path} lists no pair of qubits");
        }
        Ok(Self::Fixed(coupling.into()))
    }

    /// The pairs that a result for `input` may use. It is the file `source` in the gates of `library`.
    pub fn for_input(
        &self,
        input: &Program<impl regraft_circuit::Gates>,
        library: &Library,
        source: &[u8],
    ) -> Result<Option<DirectedPairs>, QasmError> {
        let direct = |pairs: &Coupling| {
            // With no map, only the input shows what the device runs.
            let mut pairs = library.direct(pairs, source, input)?;
            pairs.required = std::mem::replace(&mut pairs.kept, pairs.kept_without_a_map.clone());
            Ok(pairs)
        };
        match self {
            Self::Auto => input.coupling_if_routed().as_ref().map(direct),
            Self::All => None,
            Self::Input => Some(direct(&Coupling::of_circuit(&input.circuit))),
            Self::Fixed(map) => Some(library.direct(&input.pairs_on(map), source, input)),
        }
        .transpose()
    }
}

/// Where a result has the qubits of its input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LayoutChoice {
    /// Each starts and ends where it did.
    #[default]
    Keep,
    /// Wherever that saves gates. It routes an unrouted circuit, and gains most on a shallow routed one,
    /// but is off because whoever runs the result must then follow its layout. Turn it on where a circuit
    /// starts from zeros and is read by its measurements. See `journal/free-layout.md`.
    Free,
}

/// What becomes of the two-qubit gates that extract syndromes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Syndromes {
    /// They stay, in their order.
    #[default]
    Keep,
    /// They are optimised like any others. That removes up to two thirds of a surface code's, but is off
    /// because the code's distance may fall to 1. Turn it on where faults do not matter, as in a
    /// simulation without noise. See `journal/syndrome-extraction.md`.
    Free,
}

impl Syndromes {
    /// What to tell whoever fetches the result `name`, if that was free to change its syndrome extraction.
    pub fn warning(name: &str) -> String {
        format!(
            "{name}: its job did not keep its syndrome extraction, so a code may have lost its distance; \
             optimise it again if faults matter"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_choice_comes_back_from_its_bytes() {
        let map = Coupling::parse("0 1\n1 0\n2 1\n").unwrap();
        let recipe = Recipe {
            rules: RulesChoice::builtin_with_lemmas("rz-sx-x-cz".as_ref()).unwrap(),
            coupling: CouplingChoice::Fixed(map.clone().into()),
            layout: LayoutChoice::Free,
            syndromes: Syndromes::Free,
            regions: Some(3),
            seed: 7,
            max_whole: Some(9_000),
            min_gain: Some(300),
            is_piece: true,
            zero: "3-5,anc,resets".parse().unwrap(),
            max_depth: MaxDepth::USUAL,
            kept_gates: "cswap,ccx".parse().unwrap(),
            keeps_blocks: true,
            is_of_0_4_0: true,
        };
        let back = Recipe::from_bytes(&recipe.to_bytes(), None).unwrap();
        assert_eq!(
            (back.max_depth, &back.zero),
            (MaxDepth::USUAL, &recipe.zero)
        );
        assert_eq!((back.max_whole(), back.is_piece), (9_000, true));
        assert_eq!((back.min_gain, back.keeps_blocks), (Some(300), true));
        assert_eq!(back.kept_gates.to_string(), "ccx,cswap");
        assert!(matches!(back.rules, RulesChoice::Named(it) if it.name() == "rz-sx-x-cz"));
        assert!(matches!(back.coupling, CouplingChoice::Fixed(it) if *it == map));
        assert_eq!(
            (back.layout, back.syndromes, back.regions, back.seed),
            (LayoutChoice::Free, Syndromes::Free, Some(3), 7)
        );
    }

    #[test]
    fn one_that_0_4_0_stored_says_so_and_keeps_its_bytes() {
        let mut stored = Recipe::default().to_bytes();
        assert!(!Recipe::from_bytes(&stored, None).unwrap().is_of_0_4_0);
        stored[0] = 5;
        let back = Recipe::from_bytes(&stored, None).unwrap();
        assert!(back.is_of_0_4_0 && back.to_bytes() == stored);
    }

    #[test]
    fn a_library_of_the_user_is_attached() {
        let text = "regraft-rules 1\ngate cx cost 1\ncx 0 1; cx 0 1 -> nothing\n";
        let recipe = Recipe {
            rules: RulesChoice::Named(Library::parse(text).unwrap().into()),
            ..Recipe::default()
        };
        let (bytes, attached) = (recipe.to_bytes(), recipe.attached_library().cloned());
        assert!(Recipe::from_bytes(&bytes, None).is_err());
        assert!(Recipe::from_bytes(&bytes, attached).is_ok());
    }
}
