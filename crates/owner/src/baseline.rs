//! What is written is never worse than the input. This is the one place that decides that.
//!
//! The search lowers its cost from the lowered input on. But lowering and spelling may add gates, and
//! depth is no part of the cost. So each result is compared with a baseline, which is written instead
//! if the result is worse:
//!
//! ```text
//! the file     lowered      the search's best    written
//! 28 rzz       56 cx        55 cx                28 rzz
//! 28 rzz       56 cx        20 cx                20 cx
//! 1 u3, 1 cx   6 gates      5 gates              1 u3, 1 cx
//! 2 ccx        12 cx        7 cx                 7 cx
//! ```

mod routed;

use std::sync::OnceLock;

use regraft_check::{Draft, Spliced};
use regraft_circuit::codec::{DecodeError, Reader, put_bytes, put_varint};
use regraft_circuit::{
    Circuit, Cost, Directions, Extent, GateSet, NonClifford, Program, Relocation, Vocabulary,
    WrittenDirections, read_as_written, read_qasm, read_with_vocabulary, write_qasm,
    written_extent,
};
use regraft_diff::root_id;
use regraft_files::Staged;
use regraft_report::{Counts, Unchanged};

use crate::original::Original;
use crate::pair::{Figures, Pair};
use crate::readback::{stage_checked, stage_unlowered};
use crate::target::Target;

/// Packs OpenQASM about fivefold, faster than it is read.
const COMPRESSION_LEVEL: i32 = 1;

/// The form of an input that its results must be no worse than. By default that is the lowered input,
/// spelt as a result would be.
#[derive(Default)]
pub struct Baseline {
    /// The file, unless the lowered input serves as well.
    source: Option<Source>,
    /// Whether a result may be deeper though it removes no two-qubit gate.
    ignores_depth: bool,
    counts: OnceLock<Counts>,
    extent: OnceLock<Extent>,
}

/// An input's text, and what it is kept for. At least one of the flags is set.
struct Source {
    compressed: Box<[u8]>,
    /// Whether it stands in its own gates, and not in the library's.
    is_as_written: bool,
    /// Whether it is counted as it lowers into the declared gates, and not by way of the search's.
    is_counted_unspelt: bool,
    /// Whether it has no T gates as it stands, whatever it lowers to.
    has_no_t: bool,
    /// See [`Vocabulary::surplus`]. It is 0 unless the input stands as written.
    surplus: u64,
    /// If the text is the user's file with swaps added, the block of layout that adds them: see [`routed`].
    route: Option<Box<[u8]>>,
}

impl Source {
    fn text(&self) -> anyhow::Result<Vec<u8>> {
        Ok(zstd::decode_all(&*self.compressed)?)
    }

    /// The input in the gates that the library of `original` declares.
    fn declared(&self, original: &Original) -> anyhow::Result<Program> {
        let gates = original.checker.library().result_gates();
        Ok(read_qasm(&self.text()?, gates)?)
    }
}

impl Baseline {
    /// For the `original` that was read from `text`, which is written in these `gates`. If the user has
    /// named the library, results are compared in its gates.
    pub fn new(
        original: &Original,
        (text, gates): (&[u8], &Vocabulary),
        is_library_named: bool,
    ) -> anyhow::Result<Self> {
        let library = original.checker.library();
        // It may pass a limit in the declared gates, and is then no cheaper.
        let is_cheaper_unspelt = || {
            read_qasm(text, library.result_gates()).is_ok_and(|Program { circuit, .. }| {
                let spelt = library
                    .gate_set()
                    .cost_of(&library.spelt(&original.circuit()));
                library.result_gates().cost_of(&circuit) < spelt
                    && original.directions().first_against(&circuit).is_none()
            })
        };
        let is_counted_unspelt =
            library.respells(gates) || library.may_lower_at_a_loss() && is_cheaper_unspelt();
        let is_as_written = !is_library_named && !gates.is_within(library.result_gates());
        if !is_as_written && !is_counted_unspelt {
            return Ok(Self::default());
        }
        Ok(Self::of(Source {
            compressed: zstd::bulk::compress(text, COMPRESSION_LEVEL)?.into(),
            is_as_written,
            is_counted_unspelt,
            has_no_t: is_as_written && gates.has_only_incidental_t(),
            surplus: if is_as_written { gates.surplus } else { 0 },
            route: None,
        }))
    }

    /// For an `input` in the declared `gates`, as earlier releases stored it.
    pub fn of_declared(input: &Program, gates: &GateSet) -> anyhow::Result<Self> {
        let mut text = Vec::new();
        write_qasm(&input.frame, &input.circuit, gates, &mut text)?;
        Ok(Self::of(Source {
            compressed: zstd::bulk::compress(&text, COMPRESSION_LEVEL)?.into(),
            is_as_written: false,
            is_counted_unspelt: true,
            has_no_t: false,
            surplus: 0,
            route: None,
        }))
    }

    fn of(source: Source) -> Self {
        Self {
            source: Some(source),
            ..Self::default()
        }
    }

    /// Whether it is the lowered input, as by default.
    pub fn is_lowered(&self) -> bool {
        self.source.is_none()
    }

    /// Lets a result through that is no dearer, however deep: for whoever asks for a selection itself.
    pub fn ignore_depth(&mut self) {
        self.ignores_depth = true;
    }

    /// All that its verdicts depend on besides the input.
    pub fn terms(&self) -> [u8; 3] {
        let has = |flag: fn(&Source) -> bool| self.source.as_ref().is_some_and(flag).into();
        [
            has(|it| it.is_as_written),
            has(|it| it.is_counted_unspelt),
            self.ignores_depth.into(),
        ]
    }

    /// Whether it is the user's file with swaps added.
    pub fn is_routed(&self) -> bool {
        self.source.as_ref().is_some_and(|it| it.route.is_some())
    }

    /// Its encoding, unless it is the default.
    pub(crate) fn encoded(&self) -> Option<Vec<u8>> {
        let source = self.source.as_ref()?;
        let mut out = vec![
            source.is_as_written.into(),
            source.is_counted_unspelt.into(),
            source.has_no_t.into(),
        ];
        put_varint(&mut out, source.surplus);
        put_bytes(&mut out, &source.compressed);
        source.route.iter().for_each(|it| put_bytes(&mut out, it));
        Some(out)
    }

    /// Reads what [`Baseline::encoded`] gave for one that [`is_routed`](Self::is_routed) or not.
    pub(crate) fn decode(reader: &mut Reader, is_routed: bool) -> Result<Self, DecodeError> {
        Ok(Self::of(Source {
            is_as_written: reader.byte()? != 0,
            is_counted_unspelt: reader.byte()? != 0,
            has_no_t: reader.byte()? != 0,
            surplus: reader.u32()?.into(),
            compressed: reader.bytes()?.into(),
            route: is_routed
                .then(|| reader.bytes().map(Box::from))
                .transpose()?,
        }))
    }
}

/// The value in `cell`, which `make` gives if it has none yet.
fn cached<T: Copy>(
    cell: &OnceLock<T>,
    make: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let value = cell.get().copied().map_or_else(make, Ok)?;
    Ok(*cell.get_or_init(|| value))
}

impl Original {
    /// Its counts in the library's gates: a report's `before`.
    pub fn counts(&self) -> anyhow::Result<Counts> {
        let (baseline, library) = (&self.baseline, self.checker.library());
        cached(&baseline.counts, || {
            Ok(match &baseline.source {
                Some(source) if source.is_counted_unspelt => {
                    Counts::of(&source.declared(self)?.circuit, library.result_gates())
                }
                _ => Counts::of_input(&self.circuit(), library, self.directions()),
            })
        })
    }

    /// Some `counts` of it or of its results, with the calls that all of them keep for a reader's sake.
    pub(crate) fn with_misread_calls(&self, counts: [Counts; 2]) -> [Counts; 2] {
        if !self.frame.has_misread_calls() {
            return counts;
        }
        let gates = self.checker.library().result_gates();
        let kept = self.frame.cost_of_misread_calls(&self.circuit(), gates);
        counts.map(|it| Counts {
            two_qubit: it.two_qubit + kept.two_qubit,
            gates: it.gates + kept.gates,
            ..it
        })
    }

    /// The text of its file, if that has been kept.
    pub fn text(&self) -> Option<anyhow::Result<Vec<u8>>> {
        self.baseline.source.as_ref().map(Source::text)
    }

    /// Whether it may come back in its own gates, and one of those has its qubits against `directions`.
    pub fn is_written_against(&self, directions: &Directions) -> bool {
        let source = self.baseline.source.as_ref();
        let read = |it: &Source| {
            WrittenDirections::read(&it.text().ok()?, self.checker.library().gate_set()).ok()
        };
        (source.filter(|it| it.is_as_written && !directions.is_empty()))
            .is_some_and(|it| read(it).is_none_or(|it| it.has_any_against(directions)))
    }

    /// The same placed circuit, with the gates of the user's file as its baseline. `None` unless its layout
    /// has only renamed their qubits, and none has more than two.
    pub fn in_its_own_gates(mut self) -> Option<Self> {
        (self.frame.written().wider == 0).then_some(())?;
        let (library, placement) = (self.checker.library(), self.placement.as_ref()?);
        let written =
            read_as_written(&placement.input.text()?.ok()?, library.result_gates()).ok()?;
        let file = Relocation::new(&written.frame)
            .ok()?
            .onto_one_register(self.frame.qubits());
        let text = (file.renamed(
            &written.circuit,
            &placement.layout.initial,
            library.result_gates(),
        ))
        .ok()?;
        let (read, gates) = read_with_vocabulary(&text, library.gate_set()).ok()?;
        (read.circuit == *self.circuit() && read.frame.matches(&self.frame)).then_some(())?;
        self.baseline = Baseline::new(&self, (&text, &gates), false).ok()?;
        (self.surplus() > 0 && !self.is_written_against(self.directions())).then_some(self)
    }

    /// Whether a better selection than one that is written at this `cost` may be written at a higher.
    pub fn may_be_written_dearer_than(&self, cost: Cost) -> anyhow::Result<bool> {
        let before = self.counts()?.cost();
        let is_spelt =
            self.checker.library().is_lowered_for_search() || !self.directions().is_empty();
        Ok(cost < before && (is_spelt || cost.two_qubit == before.two_qubit))
    }

    /// The counts of its staged baseline in the gates of that file, from the `lowered` ones.
    pub(crate) fn baseline_counts(&self, lowered: Counts) -> Counts {
        let Some(source) = self.baseline.source.as_ref().filter(|it| it.is_as_written) else {
            return lowered;
        };
        let cost = self.frame.written().cost(lowered.cost(), source.surplus);
        Counts {
            two_qubit: cost.two_qubit,
            gates: cost.gates,
            depth: self.extent().expect("staging has measured it").depth,
            ..lowered
        }
    }

    /// How many of its two-qubit gates must go before a result has as few as it was written with.
    pub fn surplus(&self) -> i64 {
        self.baseline
            .source
            .as_ref()
            .map_or(0, |it| it.surplus as i64)
    }

    fn extent(&self) -> anyhow::Result<Extent> {
        let (baseline, library) = (&self.baseline, self.checker.library());
        cached(&baseline.extent, || {
            Ok(match &baseline.source {
                Some(source) if source.is_as_written => {
                    written_extent(&source.text()?, library.result_gates())?
                }
                Some(source) => {
                    let Program { circuit, frame } = source.declared(self)?;
                    Extent::of(&circuit, &frame)
                }
                None => Extent::of(
                    &library.written(&self.circuit(), self.directions()),
                    &self.frame,
                ),
            })
        })
    }

    /// Why `result`, which is in the library's declared gates, must not be written, if it must not.
    pub fn objection_to(&self, result: &Circuit) -> anyhow::Result<Option<Unchanged>> {
        let (before, gates) = (self.counts()?, self.checker.library().result_gates());
        let (cost, written) = (gates.cost_of(result), before.two_qubit - self.surplus());
        // The search is bound by the rotations of the lowered input, which has those of the definitions too.
        if (self.baseline.source.as_ref()).is_some_and(|it| it.is_counted_unspelt)
            && NonClifford::of(result, gates).exceeds(before.non_clifford)
        {
            return Ok(Some(Unchanged::MoreRotations));
        }
        // A device's own gates are given up only for fewer.
        if cost.two_qubit != written || self.surplus() > 0 {
            return Ok((cost.two_qubit >= written).then_some(Unchanged::MoreTwoQubitGates));
        }
        let has_t = !(self.baseline.source.as_ref()).is_some_and(|it| it.has_no_t);
        let is_as_written = (self.baseline.source.as_ref()).is_some_and(|it| it.is_as_written);
        let is_worse = if cost > before.cost() {
            true
        } else if has_t && NonClifford::of(result, gates).t < before.non_clifford.t {
            false
        } else {
            // The count alone mostly decides, and saves reading the file again.
            is_as_written && cost.gates as u64 > self.frame.written().gates
                || !self.baseline.ignores_depth
                    && Extent::of(result, &self.frame).exceeds(&self.extent()?)
        };
        Ok(is_worse.then_some(Unchanged::LargerOrDeeper))
    }
}

/// Stages the baseline of the input of `target` as its result, for this `reason`, with a proof of no diffs.
pub(crate) fn stage_baseline(target: &dyn Target, reason: Unchanged) -> anyhow::Result<Pair> {
    let original = target.original();
    let baseline = &original.baseline;
    let unlowered = baseline.source.as_ref().map(|source| match &source.route {
        Some(block) => routed::stage(target, source, block).map(Some),
        None => stage_source(target, source),
    });
    let mut pair = match unlowered.transpose()?.flatten() {
        Some(pair) => pair,
        None => stage_lowered(target)?,
    };
    if !baseline.is_routed() {
        pair.figures.unchanged =
            Some(reason).filter(|_| original.placement.is_none() || !baseline.is_lowered());
        pair.figures.layout = original.layout();
    }
    (pair.figures.layout.iter_mut()).for_each(|it| it.two_qubit -= original.surplus());
    Ok(pair)
}

/// Gives `None` if the input in the declared gates cannot be written, or has some that must be turned round.
fn stage_source(target: &dyn Target, source: &Source) -> anyhow::Result<Option<Pair>> {
    let library = target.original().checker.library().listed();
    let (text, gates) = (source.text()?, library.gate_set());
    let measure = || source.is_as_written.then(|| target.original().extent());
    let (declared, extent) = rayon::join(|| read_qasm(&text, gates), measure);
    let (declared, _) = (declared?, extent.transpose()?);
    let is_against = || {
        target
            .original()
            .directions()
            .first_against(&declared.circuit)
            .is_some()
    };
    if !source.is_as_written && is_against() {
        return Ok(None);
    }
    let written = source.is_as_written.then(|| read_as_written(&text, gates));
    drop(text);
    let mut file = Staged::new(target.circuit_path());
    let staged = match written.transpose() {
        Ok(written) => stage_unlowered(&mut file, target.original(), written, &declared, gates)?,
        Err(cause) => Err(cause.into()),
    };
    if let Err(cause) = staged {
        // Two of its gates may have one name, or stand for standard ones only in the file's own words.
        tracing::debug!(
            "{} cannot be written anew: {cause:#}",
            target.circuit_path().display()
        );
        if !source.is_as_written {
            return Ok(None);
        }
        let text = source.text()?;
        file = Staged::new(target.circuit_path());
        file.append(|out| Ok(out.write_all(&text)?))?;
    }
    let input = &declared.circuit;
    let draft =
        (target.original()).with_layout(Draft::new(library.clone(), root_id(input, library.id())));
    let mut proof = Staged::new(target.proof_path());
    let summary = proof.append(|out| Ok(draft.end(Spliced::new(input, gates), out)?))?;
    Ok(Some(Pair {
        circuit: file,
        proof,
        figures: Figures::new(Counts::of(input, gates), 0, summary),
    }))
}

fn stage_lowered(target: &dyn Target) -> anyhow::Result<Pair> {
    let original = target.original();
    let (checker, input) = (&original.checker, original.circuit());
    let (gates, directions) = (checker.library().gate_set(), original.directions());
    let mut draft = original.draft();
    let mut proof = Staged::new(target.proof_path());
    let copy = || Circuit::clone(&input);
    let spelt = proof.append(|out| Ok(draft.spell(checker, copy, directions, out)?))?;
    let circuit = spelt.as_ref().unwrap_or(&input);
    if let Some([a, b]) = directions.first_against(circuit) {
        anyhow::bail!(
            "the result has a gate from qubit {a} to {b}, a direction that the device may lack, \
             and the library has no rule that turns it round with Clifford gates; add one, or give \
             --coupling all"
        );
    }
    let mut file = Staged::new(target.circuit_path());
    stage_checked(&mut file, original, circuit)?;
    let summary = proof.append(|out| Ok(draft.end(Spliced::new(&input, gates), out)?))?;
    Ok(Pair {
        circuit: file,
        proof,
        figures: Figures::new(Counts::of(circuit, gates), 0, summary),
    })
}
