//! Finding the stretches of a tile whose path sums are small, and end with their wires at rest.
//!
//! A survey runs gates on symbols from a cut of the tile, until it is stuck on every wire. It then backs
//! up to the last cut at which each wire holds its own variable, or is one that is only added to.

use regraft_circuit::{Kind, NO_WIRE};
use regraft_diff::graph::{Graph, Node};
use regraft_provers::path_sum::cube::{Esop, MAX_WIRES, Wire, wires_in};
use regraft_provers::path_sum::{Gate, PathSum, Stuck};

/// A survey ends once it has passed over this many gates more than it has run.
const MAX_SKIPPED: usize = 512;
/// How many cubes a survey may handle at first, and for each gate that it runs.
const FUEL: [usize; 2] = [4096, 24];
/// In a shorter survey, a wire that is not at rest is more likely an ancilla than one only added to,
/// unless it goes on in another basis.
const LEAST_RUN_FOR_SINKS: usize = 500;
/// The most gates between two Hadamards that are first taken for a pair, on a wire that is a control there.
const MAX_OPEN_GATES: usize = 16;
/// Narrower cubes are those of Toffolis, which other stages know.
const LEAST_DEGREE: u32 = 3;

/// A place in the tile's order.
type Time = u32;
const NEVER: Time = Time::MAX;

struct Entry {
    node: Node,
    qubits: [u32; 2],
    /// The next gate on each of its qubits.
    next: [Time; 2],
    is_taken: bool,
    /// Whether no survey may run it.
    is_barrier: bool,
}

/// Some gates of the tile between two cuts, which connect their wires.
pub(super) struct Region {
    pub nodes: Vec<Node>,
    pub gates: Vec<Gate>,
    pub wires: usize,
}

pub(super) struct Surveyor {
    /// Those of `h`, `x`, `rz` and `cx`.
    kinds: [Kind; 4],
    entries: Vec<Entry>,
    /// By qubit, its first gate that is not taken, and its last.
    fronts: Vec<Time>,
    lasts: Vec<Time>,
    /// The first gate that is not taken.
    first: usize,
    /// By qubit, the survey that has last met it, and its wire there. A blocked one has none.
    met: Vec<(u32, Option<Wire>)>,
    surveys: u32,
    /// The gates that have been run or passed over.
    pub work: usize,
}

/// One wire of a survey.
struct Track {
    qubit: u32,
    /// Its gates so far, each with the wires that it then depends on, beside holding its own variable.
    /// They are all if it is open.
    stops: Vec<(Time, u64)>,
    /// The Hadamard of its outermost path variable.
    opening: Time,
    /// Its first gate that has had a wide cube.
    widened: Time,
}

struct Survey {
    sum: PathSum<()>,
    tracks: Vec<Track>,
    blocked: u64,
    /// Those that a Hadamard has opened for good.
    opened: u64,
    barriers: Vec<Time>,
    run: usize,
}

impl Entry {
    fn qubits(&self) -> impl Iterator<Item = u32> + use<> {
        self.qubits.into_iter().filter(|&qubit| qubit != NO_WIRE)
    }

    fn next_on(&self, qubit: u32) -> Time {
        self.next[usize::from(self.qubits[1] == qubit)]
    }
}

impl Surveyor {
    pub fn new(kinds: [Kind; 4]) -> Self {
        Self {
            kinds,
            entries: Vec::new(),
            fronts: Vec::new(),
            lasts: Vec::new(),
            first: 0,
            met: Vec::new(),
            surveys: 0,
            work: 0,
        }
    }

    /// Appends the tile's next gate in time.
    pub fn push(&mut self, graph: &Graph, node: Node) {
        if self.entries.is_empty() {
            let qubits = graph.wire_count() as usize;
            (self.fronts, self.lasts) = (vec![NEVER; qubits], vec![NEVER; qubits]);
            self.met = vec![(0, None); qubits];
        }
        if graph.is_placeholder(node) {
            return;
        }
        let (time, mut qubits) = (self.entries.len() as Time, [NO_WIRE; 2]);
        for (own, &qubit) in qubits.iter_mut().zip(graph.wires(node)) {
            *own = qubit;
            match self
                .entries
                .get_mut(std::mem::replace(&mut self.lasts[qubit as usize], time) as usize)
            {
                Some(last) => last.next[usize::from(last.qubits[1] == qubit)] = time,
                None => self.fronts[qubit as usize] = time,
            }
        }
        self.entries.push(Entry {
            node,
            qubits,
            next: [NEVER; 2],
            is_taken: false,
            is_barrier: !self.kinds.contains(&graph.op(node).kind),
        });
    }

    /// How far it has come.
    pub fn passed(&self) -> usize {
        self.first
    }

    pub fn is_done(&self) -> bool {
        self.first == self.entries.len()
    }

    fn gate(&self, graph: &Graph, time: Time, wire: impl Fn(u32) -> Option<Wire>) -> Option<Gate> {
        let Entry { node, qubits, .. } = self.entries[time as usize];
        let (op, first) = (graph.op(node), wire(qubits[0])?);
        Some(match self.kinds.iter().position(|&kind| kind == op.kind)? {
            0 => Gate::H(first),
            1 => Gate::X(first),
            2 => Gate::Rz(first, op.angle.clone()),
            _ => Gate::Cx(first, wire(qubits[1])?),
        })
    }

    /// Passes so many gates without a look.
    pub fn skip(&mut self, count: usize) {
        let end = self.entries.len().min(self.first + count);
        (self.first..end).for_each(|time| self.take(time as Time));
    }

    /// All before it on its qubits must be taken.
    fn take(&mut self, time: Time) {
        let entry = &mut self.entries[time as usize];
        if !std::mem::replace(&mut entry.is_taken, true) {
            entry
                .qubits()
                .for_each(|qubit| self.fronts[qubit as usize] = entry.next_on(qubit));
        }
        while self
            .entries
            .get(self.first)
            .is_some_and(|entry| entry.is_taken)
        {
            self.first += 1;
        }
    }

    /// Takes a gate and all that must come before it.
    fn take_through(&mut self, time: Time) {
        let mut due = vec![time];
        while let Some(&time) = due.last() {
            let entry = &self.entries[time as usize];
            let mut earlier = entry.qubits().map(|qubit| self.fronts[qubit as usize]);
            match earlier.find(|&front| front < time) {
                Some(front) => due.push(front),
                None => self.take(due.pop().unwrap_or(time)),
            }
        }
    }

    /// Moves the cut on, and returns the regions on the way that hold wide gates.
    pub fn advance(&mut self, graph: &Graph, most_gates: usize) -> Vec<Region> {
        let mut survey = self.survey(graph, most_gates);
        let may_sink = if survey.run < LEAST_RUN_FOR_SINKS {
            survey.opened
        } else {
            u64::MAX
        };
        let lengths = self.cut(&survey.tracks, may_sink);
        if 4 * lengths.iter().sum::<usize>() < survey.run && survey.barriers.is_empty() {
            // A wire that has stayed open from its start may be what kept the others from a cut.
            let is_open = |track: &&Track| {
                track.opening != NEVER && track.stops.iter().all(|stop| stop.1 == u64::MAX)
            };
            let open = survey
                .tracks
                .iter()
                .filter(is_open)
                .filter(|track| track.stops.len() > MAX_OPEN_GATES);
            survey.barriers.extend(open.map(|track| track.opening));
        }
        let regions = self.regions(graph, &survey.tracks, &lengths);
        let ends = |lengths: Vec<usize>| {
            let last = |(track, length): (&Track, usize)| Some(track.stops[..length].last()?.0);
            Vec::from_iter(survey.tracks.iter().zip(lengths).filter_map(last))
        };
        let mut ends = match lengths.iter().sum::<usize>() {
            0 if survey.barriers.is_empty() => ends(
                survey
                    .tracks
                    .iter()
                    .map(|track| track.stops.len())
                    .collect(),
            ),
            _ => ends(lengths),
        };
        ends.extend(&survey.barriers);
        if ends.is_empty() {
            self.skip(1);
        }
        ends.into_iter().for_each(|end| self.take_through(end));
        regions
    }

    /// `None` if the survey has not met it.
    fn meeting(&self, qubit: u32) -> Option<Option<Wire>> {
        let (survey, wire) = self.met[qubit as usize];
        (survey == self.surveys).then_some(wire)
    }

    fn survey(&mut self, graph: &Graph, most_gates: usize) -> Survey {
        self.surveys += 1;
        let mut survey = Survey {
            sum: PathSum::of_values(FUEL[0]),
            tracks: Vec::new(),
            blocked: 0,
            opened: 0,
            barriers: Vec::new(),
            run: 0,
        };
        let first = self.first;
        for time in first..self.entries.len() {
            let is_stuck =
                survey.run > 0 && survey.blocked.count_ones() as usize == survey.tracks.len();
            if is_stuck || survey.run >= most_gates || time - first > MAX_SKIPPED + 4 * survey.run {
                break;
            }
            self.work += 1;
            let entry = &self.entries[time];
            let [a, b] = entry.qubits;
            // Gates on a qubit that has met no other yet wait until it does.
            if entry.is_taken || b == NO_WIRE && self.meeting(a).is_none() && !entry.is_barrier {
                continue;
            }
            for qubit in entry.qubits() {
                self.meet(graph, &mut survey, qubit, time as Time);
            }
            self.run(graph, &mut survey, time as Time);
        }
        survey
    }

    /// Gives a new qubit its wire, if there is one left, and runs its gates before `time`.
    fn meet(&mut self, graph: &Graph, survey: &mut Survey, qubit: u32, time: Time) {
        if self.meeting(qubit).is_some() {
            return;
        }
        let wire = (survey.tracks.len() < MAX_WIRES).then_some(survey.tracks.len() as Wire);
        self.met[qubit as usize] = (self.surveys, wire);
        survey.tracks.extend(wire.map(|_| Track {
            qubit,
            stops: Vec::new(),
            opening: NEVER,
            widened: NEVER,
        }));
        // Before a control, a Hadamard opens the wire for good, unless another soon follows.
        let next = |&earlier: &Time| Some(self.entries.get(earlier as usize)?.next_on(qubit));
        let word = std::iter::successors(Some(self.fronts[qubit as usize]), next);
        let is_h = |&at: &Time| graph.op(self.entries[at as usize].node).kind == self.kinds[0];
        if self.entries[time as usize].qubits[0] == qubit
            && !(word
                .clone()
                .skip_while(|&at| at < time)
                .take(MAX_OPEN_GATES))
            .any(|at| at != NEVER && is_h(&at))
            && let Some(last) = word.take_while(|&at| at < time).filter(is_h).last()
        {
            self.take_through(last);
        }
        let mut earlier = self.fronts[qubit as usize];
        while earlier < time {
            self.run(graph, survey, earlier);
            earlier = self.entries[earlier as usize].next_on(qubit);
        }
    }

    fn run(&mut self, graph: &Graph, survey: &mut Survey, time: Time) {
        let entry = &self.entries[time as usize];
        let wire = |qubit| self.meeting(qubit).flatten();
        let wires = entry
            .qubits()
            .filter_map(wire)
            .fold(0, |set, wire| set | 1 << wire);
        let is_free =
            wires & survey.blocked == 0 && entry.qubits().all(|qubit| wire(qubit).is_some());
        let Some(gate) = self
            .gate(graph, time, wire)
            .filter(|_| is_free && !entry.is_barrier)
        else {
            survey
                .barriers
                .extend((is_free && entry.is_barrier).then_some(time));
            survey.blocked |= wires;
            return;
        };
        survey.run += 1;
        survey.sum.fuel += FUEL[1];
        let (fuel, depth) = (survey.sum.fuel, survey.sum.depth(gate.target()));
        let run = survey.sum.run(&gate);
        self.work += 1 + (fuel - survey.sum.fuel) / 2;
        if let Err(stuck) = run {
            let blame = |wire| survey.tracks[usize::from(wire)].opening;
            let (opened, barriers) = match stuck {
                Stuck::Open(opened) => (opened, Vec::from_iter(wires_in(opened).map(blame))),
                Stuck::Spent => (0, vec![time]),
            };
            barriers
                .iter()
                .for_each(|&time| self.entries[time as usize].is_barrier = true);
            survey.barriers.extend(barriers);
            survey.blocked |= wires | opened;
            survey.opened |= opened;
            return;
        }
        for wire in wires_in(wires) {
            let (track, value) = (
                &mut survey.tracks[usize::from(wire)],
                survey.sum.value(wire),
            );
            let added = |sum: &Esop| {
                let own = sum.iter().position(|cube| cube.wires == 1 << wire)?;
                let others = sum[..own].iter().chain(&sum[own + 1..]);
                Some(others.fold(0, |wires, cube| wires | cube.wires))
            };
            track
                .stops
                .push((time, value.and_then(added).unwrap_or(u64::MAX)));
            if matches!(gate, Gate::H(_)) {
                if depth <= 1 && survey.sum.depth(wire) == 1 {
                    track.opening = time;
                }
                if value.is_some_and(|sum| sum.iter().any(|cube| cube.degree() >= LEAST_DEGREE)) {
                    track.widened = track.widened.min(time);
                }
            }
        }
    }

    /// How many gates of each track lie before the last cut at which all are at rest. A wire of
    /// `may_sink` that has long been added to is at rest if it holds nothing of any other such.
    fn cut(&self, tracks: &[Track], may_sink: u64) -> Vec<usize> {
        let last_rest = |track: &Track, barred: u64, length: usize| {
            (track.stops[..length].iter())
                .rposition(|stop| stop.1 & barred == 0)
                .map_or(0, |at| at + 1)
        };
        let is_sink = |&(track, _): &(&Track, Wire)| {
            let closed = track.stops.iter().rposition(|stop| stop.1 != u64::MAX);
            closed.is_some_and(|closed| 2 * last_rest(track, u64::MAX, closed + 1) <= closed)
        };
        let sinks = tracks
            .iter()
            .zip(0..)
            .filter(is_sink)
            .fold(0u64, |sinks, (_, wire)| sinks | 1 << wire)
            & may_sink;
        let mut lengths = Vec::from_iter(tracks.iter().map(|track| track.stops.len()));
        let mut due = Vec::from_iter(lengths.iter().copied().enumerate());
        while let Some((wire, most)) = due.pop() {
            let barred = if sinks >> wire & 1 == 1 {
                sinks
            } else {
                u64::MAX
            };
            let length = last_rest(&tracks[wire], barred, most.min(lengths[wire]));
            for &(time, _) in &tracks[wire].stops[length..lengths[wire]] {
                for other in self.entries[time as usize]
                    .qubits()
                    .filter_map(|qubit| self.meeting(qubit)?)
                {
                    let before = tracks[usize::from(other)]
                        .stops
                        .partition_point(|stop| stop.0 < time);
                    due.push((usize::from(other), before));
                }
            }
            lengths[wire] = length;
        }
        lengths
    }

    /// The connected parts of what lies before a cut, if they have wide gates.
    fn regions(&self, graph: &Graph, tracks: &[Track], lengths: &[usize]) -> Vec<Region> {
        let times = |wire: Wire| {
            let wire = usize::from(wire);
            tracks[wire].stops[..lengths[wire]]
                .iter()
                .map(|stop| stop.0)
        };
        let wires_of = |time: Time| {
            self.entries[time as usize]
                .qubits()
                .filter_map(|qubit| self.meeting(qubit)?)
        };
        let (mut regions, mut seen) = (Vec::new(), 0u64);
        for (track, seed) in tracks.iter().zip(0..) {
            if seen >> seed & 1 == 1
                || times(seed)
                    .next_back()
                    .is_none_or(|last| last < track.widened)
            {
                continue;
            }
            let (mut members, mut all, mut at) = (vec![seed], Vec::new(), 0);
            seen |= 1 << seed;
            while let Some(&wire) = members.get(at) {
                for other in times(wire).flat_map(wires_of) {
                    members.extend((seen >> other & 1 == 0).then_some(other));
                    seen |= 1 << other;
                }
                all.extend(times(wire));
                at += 1;
            }
            all.sort_unstable();
            all.dedup();
            let mut qubits =
                Vec::from_iter(members.iter().map(|&wire| tracks[usize::from(wire)].qubit));
            qubits.sort_unstable();
            let wire = |qubit| Some(qubits.binary_search(&qubit).ok()? as Wire);
            regions.push(Region {
                nodes: all
                    .iter()
                    .map(|&time| self.entries[time as usize].node)
                    .collect(),
                gates: all
                    .iter()
                    .filter_map(|&time| self.gate(graph, time, wire))
                    .collect(),
                wires: qubits.len(),
            });
        }
        regions
    }
}
