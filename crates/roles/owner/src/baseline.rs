//! What is written is never worse than the input. This is the one place that decides that.
//!
//! The search lowers its cost from the lowered input on. But lowering and spelling may add gates, and
//! depth is no part of the cost. So each result is compared with a baseline, which is written instead
//! if the result is worse:
//!
//! ```text
//! the file     lowered      the search's best    written
//! 28 iswap     56 cx        55 cx                28 iswap
//! 28 iswap     56 cx        20 cx                20 cx
//! 1 u3, 1 cx   6 gates      5 gates              1 u3, 1 cx
//! 2 ccx        12 cx        7 cx                 7 cx
//! ```
//!
//! A device cannot run an input whose angles are out of its range. The baseline then has them folded.

mod placed;
mod staging;

use std::io::Write;
use std::sync::OnceLock;

use regraft_circuit::codec::{DecodeError, Reader};
use regraft_circuit::{
    Directions, Extent, FileBytes, Gates, HugeAngles, NonClifford, SlicedCircuit,
    loses_a_huge_angle,
};
use regraft_qasm::{
    Basis, Program, Vocabulary, WrittenCounts, WrittenDirections, read_sliced, with_blocks_kept,
    write_qasm, written_extent,
};
use regraft_report::{Counts, Unchanged};

pub(crate) use self::staging::{refuse_direction, stage_baseline, stage_copy};
use crate::device::Form;
use crate::original::Original;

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
    text: Compressed,
    /// Whether it stands in its own gates, and not in the library's.
    is_as_written: bool,
    /// Whether it is counted as it lowers into the declared gates, and not by way of the search's.
    is_counted_unspelt: bool,
    /// Whether it has no T gates as it stands, whatever it lowers to.
    has_no_t: bool,
    /// See [`Vocabulary::surplus`]. It is 0 unless the input stands as written.
    surplus: u64,
    /// If the text is the user's file with swaps added, the block of layout that adds them: see [`placed`].
    route: Option<Box<[u8]>>,
}

/// A text, and its length.
struct Compressed(Box<[u8]>, u64);

impl Compressed {
    fn of(text: &[u8]) -> std::io::Result<Self> {
        let (mut out, length) = (
            zstd::Encoder::new(Vec::new(), COMPRESSION_LEVEL)?,
            text.len() as u64,
        );
        out.set_pledged_src_size(Some(length))?;
        FileBytes::windows(text).try_for_each(|it| out.write_all(it))?;
        Ok(Self(out.finish()?.into(), length))
    }

    /// For the `bytes` that an earlier release stored.
    fn stored(bytes: &[u8]) -> Result<Self, DecodeError> {
        let length = zstd::zstd_safe::get_frame_content_size(bytes)
            .ok()
            .flatten();
        let length = length.ok_or(DecodeError::Invalid("a text of no known length"))?;
        Ok(Self(bytes.into(), length))
    }
}

/// The `gates` that `text` lowers to.
fn read_gates(text: &[u8], gates: &Basis) -> anyhow::Result<SlicedCircuit> {
    Ok(read_sliced(text, gates, SlicedCircuit::MAX_LISTED_GATES)?
        .program
        .circuit)
}

impl Source {
    fn text(&self) -> anyhow::Result<FileBytes> {
        let Compressed(bytes, length) = &self.text;
        Ok(FileBytes::spooled(
            zstd::Decoder::with_buffer(&**bytes)?,
            *length,
        )?)
    }

    /// The input in the gates that the library of `original` declares.
    fn declared(&self, original: &Original) -> anyhow::Result<SlicedCircuit> {
        let gates = original.checker.library().result_gates();
        read_gates(&self.text()?, gates)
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
            read_gates(text, library.result_gates()).is_ok_and(|circuit| {
                let spelt = library.written_in_slices(original.sliced(), &Default::default());
                let spelt = library.gate_set().cost_of(&spelt);
                library.result_gates().cost_of(&circuit) < spelt
                    && original.directions().first_against(&circuit).is_none()
            })
        };
        let is_counted_unspelt =
            library.respells(gates) || library.may_lower_at_a_loss() && is_cheaper_unspelt();
        let must_fold =
            || gates.has_only_device_rotations() && gates.surplus == 0 && !original.is_in_range();
        let is_as_written =
            !is_library_named && !gates.is_within(library.result_gates()) && !must_fold();
        if !is_as_written && !is_counted_unspelt {
            return Ok(Self::default());
        }
        Ok(Self::of(Source {
            text: Compressed::of(text)?,
            is_as_written,
            is_counted_unspelt,
            has_no_t: is_as_written && gates.has_only_incidental_t(),
            surplus: if is_as_written { gates.surplus } else { 0 },
            route: None,
        }))
    }

    /// For an `input` in the declared `gates`, as earlier releases stored it.
    pub fn of_declared(input: &Program, gates: &Basis) -> anyhow::Result<Self> {
        let mut text = Vec::new();
        write_qasm(&input.frame, &input.circuit, gates, &mut text)?;
        Ok(Self::of(Source {
            text: Compressed::of(&text)?,
            is_as_written: false,
            is_counted_unspelt: true,
            has_no_t: false,
            surplus: 0,
            route: None,
        }))
    }

    /// Reads one that release 0.3.0 stored, which [`is_routed`](Self::is_routed) or not.
    pub fn decode(reader: &mut Reader, is_routed: bool) -> Result<Self, DecodeError> {
        Ok(Self::of(Source {
            is_as_written: reader.byte()? != 0,
            is_counted_unspelt: reader.byte()? != 0,
            has_no_t: reader.byte()? != 0,
            surplus: reader.u32()?.into(),
            text: Compressed::stored(reader.bytes()?)?,
            route: (is_routed.then(|| reader.bytes().map(Box::from))).transpose()?,
        }))
    }

    /// The same, but its text is read into these `gates` as it was before any block was a body.
    pub fn without_bodies(mut self, gates: &Basis) -> anyhow::Result<Self> {
        if let Some(source) = &mut self.source
            && let text = source.text()?
            && text.contains(&b'{')
            && read_sliced(&text, gates, SlicedCircuit::MAX_LISTED_GATES)
                .is_ok_and(|it| it.program.frame.has_bodies())
        {
            source.text = Compressed::of(&with_blocks_kept(&text))?;
        }
        Ok(self)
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

    /// Whether it stands in its own gates, and not in the library's.
    pub fn is_as_written(&self) -> bool {
        self.source.as_ref().is_some_and(|it| it.is_as_written)
    }

    /// The gates that it is written in.
    pub fn form(&self) -> Form {
        match self.is_as_written() {
            true => Form::AsWritten,
            false => Form::Lowered,
        }
    }

    /// The block of layout that leads to it, if it is the user's file with swaps added.
    pub fn route(&self) -> Option<&[u8]> {
        self.source.as_ref()?.route.as_deref()
    }

    /// Whether it has such a [route](Self::route).
    pub fn is_routed(&self) -> bool {
        self.route().is_some()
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
                    Counts::of(&source.declared(self)?, library.result_gates(), &self.frame)
                }
                _ if self.is_piece => Counts::of(&self.circuit(), library.gate_set(), &self.frame),
                _ => Counts::of_input((&self.sliced(), &self.frame), library, self.directions()),
            })
        })
    }

    /// The gates that have those [counts](Self::counts).
    pub(crate) fn counted_circuit(&self) -> anyhow::Result<SlicedCircuit> {
        match &self.baseline.source {
            Some(source) if source.is_counted_unspelt => source.declared(self),
            _ => Ok((self.checker.library()).written_in_slices(self.sliced(), self.directions())),
        }
    }

    /// The text of its file, if that has been kept.
    pub fn text(&self) -> Option<anyhow::Result<FileBytes>> {
        self.baseline.source.as_ref().map(Source::text)
    }

    /// Whether it may come back in its own gates, and one of those has its qubits against `directions`.
    pub fn is_written_against(&self, directions: &Directions) -> bool {
        let read = |it: &Source| {
            WrittenDirections::read(
                &it.text().ok()?,
                self.checker.library().gate_set(),
                self.frame.era(),
            )
            .ok()
        };
        (self.baseline.source.as_ref())
            .filter(|it| it.is_as_written && !directions.is_empty())
            .is_some_and(|it| read(it).is_none_or(|it| it.has_any_against(directions)))
    }

    /// The counts of its baseline in the gates of that file, from the `lowered` ones and from what is `written`.
    pub fn baseline_counts(
        &self,
        lowered: Counts,
        written: WrittenCounts,
    ) -> anyhow::Result<Counts> {
        if !self.baseline.is_as_written() {
            return Ok(lowered);
        }
        let cost = written.cost(lowered.cost(), self.surplus() as u64);
        let extent = self.extent()?;
        Ok(Counts {
            two_qubit: cost.two_qubit,
            two_qubit_executed: self.executed_as_written(lowered),
            gates: cost.gates,
            depth: extent.depth,
            two_qubit_depth: extent.multi_qubit_depth,
            ..lowered
        })
    }

    /// The two-qubit gates that its baseline runs, if it has these `lowered` counts.
    fn executed_as_written(&self, lowered: Counts) -> Option<u64> {
        let surplus = self.frame.executed_surplus(self.surplus() as u64);
        (lowered.two_qubit_executed).map(|it| it.saturating_sub(surplus))
    }

    /// The two-qubit gates with which it is written if nothing better is found.
    pub(crate) fn written_two_qubit(&self) -> anyhow::Result<i64> {
        Ok(self.counts()?.two_qubit - self.surplus())
    }

    /// How many of its two-qubit gates must go before a result has as few as it was written with.
    pub fn surplus(&self) -> i64 {
        self.baseline
            .source
            .as_ref()
            .map_or(0, |it| it.surplus as i64)
    }

    fn is_in_range(&self) -> bool {
        let gates = self.checker.library().gate_set();
        !gates.has_ranges() || gates.is_in_range(&self.sliced())
    }

    /// Whether the baseline differs from the input by angles that are folded into their range.
    pub(crate) fn is_folded(&self) -> bool {
        !self.baseline.is_as_written() && !self.is_in_range()
    }

    /// What a report says of its baseline, if that is written for this `reason`. One with other gates than the
    /// user's file has is not called unchanged.
    pub fn as_unchanged(&self, reason: Unchanged) -> Option<Unchanged> {
        let has_its_gates = match self.placement {
            Some(_) => !self.baseline.is_lowered() && !self.baseline.is_routed(),
            None => self.reduction.is_none(),
        };
        (has_its_gates && !self.is_folded()).then_some(reason)
    }

    /// That of a `circuit` in its frame.
    fn extent_of(&self, circuit: &impl Gates) -> Extent {
        Extent::with_effects(circuit, &self.frame.effects())
    }

    fn extent(&self) -> anyhow::Result<Extent> {
        let (baseline, library) = (&self.baseline, self.checker.library());
        cached(&baseline.extent, || {
            Ok(match &baseline.source {
                Some(source) if source.is_as_written => {
                    written_extent(&source.text()?, library.result_gates())?
                }
                Some(source) if !self.is_folded() => self.extent_of(&source.declared(self)?),
                _ => self.extent_of(&library.written_in_slices(self.sliced(), self.directions())),
            })
        })
    }

    /// Why `result`, which is in the library's declared gates, must not be written, if it must not.
    pub fn objection_to(&self, result: &impl Gates) -> anyhow::Result<Option<Unchanged>> {
        if self.is_piece {
            return Ok(None);
        }
        if !self.allows_depth(|| result.depths()[1]) || !self.allows_run_of(result) {
            return Ok(Some(Unchanged::TooDeep));
        }
        // Only an earlier release's diffs, or a gate's one spelling, make such a sum.
        let made = self.given().frame.huge_sums();
        if HugeAngles::of(result).is_some_and(|it| it.has_a_sum_beyond(&self.sliced(), made))
            || self.given().frame.has_lowered_a_huge_call()
                && loses_a_huge_angle(&self.sliced(), result)
        {
            return Ok(Some(Unchanged::RoundedAngle));
        }
        self.how_worse(result)
    }

    /// Whether each graph with fewer two-qubit gates is written just as it is searched, and meets no
    /// [objection](Original::objection_to). Then none that is searched cheaper is written dearer.
    pub fn is_written_as_searched(&self) -> bool {
        let is_counted_unspelt =
            (self.baseline.source.as_ref()).is_some_and(|it| it.is_counted_unspelt);
        !self.checker.library().is_lowered_for_search()
            && self.directions().is_empty()
            && (self.depth.is_none() && self.executed_depth.is_none())
            && !self.frame.has_bodies()
            && !self.given().frame.has_lowered_a_huge_call()
            && !is_counted_unspelt
    }

    /// Its [objection](Original::objection_to), apart from its bound on depth.
    pub fn how_worse(&self, result: &impl Gates) -> anyhow::Result<Option<Unchanged>> {
        let (before, gates) = (self.counts()?, self.checker.library().result_gates());
        let (cost, written) = (gates.cost_of(result), before.two_qubit - self.surplus());
        // The search is bound by the rotations of the lowered input, which has those of the definitions too.
        if (self.baseline.source.as_ref()).is_some_and(|it| it.is_counted_unspelt)
            && NonClifford::of(result, gates).exceeds(before.non_clifford)
        {
            return Ok(Some(Unchanged::MoreRotations));
        }
        // The search counts each gate once, however often it runs.
        if self.frame.has_bodies()
            && Some(self.frame.two_qubit_executed(result, gates, cost))
                > self.executed_as_written(before)
        {
            return Ok(Some(Unchanged::MoreTwoQubitGates));
        }
        // A device's own gates are given up only for fewer.
        if cost.two_qubit != written || self.surplus() > 0 {
            return Ok((cost.two_qubit >= written).then_some(Unchanged::MoreTwoQubitGates));
        }
        let has_t = !(self.baseline.source.as_ref()).is_some_and(|it| it.has_no_t);
        let is_as_written = self.baseline.is_as_written();
        let is_worse = if cost > before.cost() && !self.is_folded() {
            true
        } else if has_t && NonClifford::of(result, gates).t < before.non_clifford.t {
            if self.has_default_depth && result.depths()[1] > before.two_qubit_depth {
                return Ok(Some(Unchanged::TooDeep));
            }
            false
        } else {
            // The count alone mostly decides, and saves reading the file again.
            is_as_written && cost.gates as u64 > self.frame.written().gates
                || !self.baseline.ignores_depth && self.extent_of(result).exceeds(&self.extent()?)
        };
        Ok(is_worse.then_some(Unchanged::LargerOrDeeper))
    }
}
