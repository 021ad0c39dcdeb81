//! A circuit as a router sees it, and the way back from a route to its gates.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use regraft_check::{Move, Proved, busy_qubits, prove_steps};
use regraft_circuit::{Circuit, Gate};
use regraft_qasm::{Program, Relocation};
use regraft_route::{self as route, Interaction, Legs, Qubit, Site, Task, Trip, swaps_between};
use regraft_rules::Step;
use regraft_search::Memory;

use crate::Request;
use crate::chip::Chip;

/// The most gates of one stretch.
const STRETCH_GATES: usize = 30_000;
/// The work that goes into looking for one layout that serves all the statements of an ending.
const GATHERING_WORK: u64 = 100_000;

/// Some gates in a row. Those of one stretch may change places, and those of two may not.
struct Stretch {
    gates: Range<usize>,
    task: Task,
}

/// See the module.
pub(crate) struct Itinerary<'a> {
    program: &'a Program,
    /// Its circuit with each `rzz` as two CNOTs, which may change places and merge with swaps.
    expanded: Cow<'a, Circuit>,
    /// The steps that lead there, and the number that they give each gate, unless that is its place.
    expansion: (Vec<Step>, Vec<u32>),
    stretches: Vec<Stretch>,
    /// Those that interact, rising. The legs know each by its place here.
    pub qubits: Vec<u32>,
    /// Those on which anything but a pause acts.
    pub busy: BTreeSet<u32>,
    /// Those that interact and are measured, once for each measurement.
    pub measured: Vec<u32>,
    /// Those that its kept statements name.
    pub named: BTreeSet<u32>,
    pub legs: Legs,
}

fn cut_out(circuit: &Circuit, gates: Range<usize>) -> Circuit {
    circuit.gates[gates].iter().cloned().collect()
}

/// Swaps whichever qubits are on two sites.
pub(crate) fn swap(site_of: &mut [Site], [a, b]: [Site; 2]) {
    for site in site_of.iter_mut().filter(|it| [a, b].contains(it)) {
        *site = a + b - *site;
    }
}

/// The control and the target of a gate, or of the gates in a statement of `file`.
fn pair_of(gate: &Gate, file: &Relocation) -> Option<[u32; 2]> {
    match file.statement(&gate.op) {
        Some(statement) => statement.pair().map(|it| file.in_direction(it)),
        None => (gate.op.kind.is_gate() && gate.arity() == 2).then_some(gate.wires),
    }
}

/// How many statements with a two-qubit gate follow the first of the measurements which end `input`.
fn pairs_in_the_ending(input: &Program) -> anyhow::Result<usize> {
    let (file, effects) = (Relocation::new(&input.frame)?, input.frame.effects());
    let fences = input.circuit.gates.rsplit(|it| it.op.kind.is_gate()).next();
    let ending = (fences.into_iter().flatten())
        .skip_while(|gate| !effects.at(&gate.op).is_some_and(|it| it.measures));
    Ok(ending.filter_map(|it| pair_of(it, &file)).count())
}

impl<'a> Itinerary<'a> {
    /// With the lemmas of a `memory`, gates may change places where they commute.
    pub fn new(program: &'a Program, memory: Option<&Memory>, chip: &Chip) -> anyhow::Result<Self> {
        let (file, kinds) = (
            Relocation::new(&program.frame)?,
            memory.and_then(Memory::routing_kinds),
        );
        let may_commute = |gate: &Gate| {
            kinds.is_some_and(|it| [it.cnot, it.hadamard, it.rz, it.flip].contains(&gate.op.kind))
        };
        let (expanded, expansion) = match memory.and_then(|it| it.expanded(&program.circuit)) {
            Some((circuit, steps, numbers)) => (Cow::Owned(circuit), (steps, numbers)),
            None => (Cow::Borrowed(&program.circuit), Default::default()),
        };
        let mut interacts = vec![false; program.frame.qubits() as usize];
        let gates = &expanded.gates;
        let (mut stretches, mut end) = (Vec::new(), 0);
        let runs = gates.chunk_by(|a, b| may_commute(a) && may_commute(b));
        for run in runs.flat_map(|it| it.chunks(STRETCH_GATES)) {
            let gates = end..end + run.len();
            end = gates.end;
            let task = match (
                kinds.filter(|_| may_commute(&run[0])),
                pair_of(&run[0], &file),
            ) {
                (Some(kinds), _) => {
                    Task::new(&cut_out(&expanded, gates.clone()), kinds, Vec::new())
                }
                (None, Some(pair)) => Task::lone(pair.map(|it| it as Qubit)),
                _ => continue,
            };
            let qubits = task.interactions.iter().flat_map(|it| it.qubits);
            qubits.for_each(|qubit| interacts[usize::from(qubit)] = true);
            stretches.extend((!task.interactions.is_empty()).then_some(Stretch { gates, task }));
        }
        let qubits =
            Vec::from_iter((0..program.frame.qubits()).filter(|&it| interacts[it as usize]));
        let (count, most) = (qubits.len(), route::Device::MAX_SITES);
        ensure!(
            count <= most,
            "{count} of its qubits share gates, which is over a free layout's limit of {most}"
        );
        ensure!(
            count <= chip.grid.numbers.len(),
            "{count} of its qubits share gates, and the pairs connect only {}",
            chip.grid.numbers.len()
        );
        let mut legs = Legs::new(count);
        let number = |qubit: Qubit| qubits.partition_point(|&it| it < qubit.into()) as Qubit;
        stretches.iter().for_each(|it| legs.push(&it.task, number));
        let statements = gates.iter().filter_map(|it| file.statement(&it.op));
        let named = statements.flat_map(|it| it.qubits()).collect();
        let effects = program.frame.effects();
        let measurements =
            (gates.iter()).filter(|it| effects.at(&it.op).is_some_and(|it| it.measures));
        let measured = measurements.flat_map(|it| it.wires()).copied();
        let measured = measured
            .filter(|it| qubits.binary_search(it).is_ok())
            .collect();
        Ok(Self {
            measured,
            program,
            expanded,
            expansion,
            stretches,
            qubits,
            busy: busy_qubits(program),
            named,
            legs,
        })
    }

    /// The number by which the legs know a `qubit` that interacts.
    pub fn place(&self, qubit: u32) -> usize {
        self.qubits.partition_point(|&it| it < qubit)
    }

    /// A start that needs no swap, if so much `work` finds one. Each statement runs in its pair's direction,
    /// and so does each gate unless the caller `turns_gates`.
    pub fn start_as_it_is(
        &self,
        chip: &Chip,
        turns_gates: bool,
        work: u64,
        seed: u64,
    ) -> Option<Vec<Site>> {
        let file = Relocation::new(&self.program.frame).ok()?;
        let gates = self.program.circuit.gates.iter();
        let directed = (gates.filter(|it| !turns_gates || !it.op.kind.is_gate()))
            .filter_map(|it| Some(pair_of(it, &file)?.map(|qubit| self.place(qubit) as Qubit)));
        let rng = &mut SmallRng::seed_from_u64(seed);
        (chip.grid).embed_directed((&self.legs, &directed.collect()), None, work, rng)
    }

    /// Swaps after which the last `count` interactions lie on the map at once, if some are found.
    fn gather(
        &self,
        count: usize,
        site_of: &[Site],
        chip: &Chip,
        seed: u64,
    ) -> Option<Vec<[Site; 2]>> {
        let file = Relocation::new(&self.program.frame).ok()?;
        let gates = self.program.circuit.gates.iter().rev();
        let pairs = Vec::from_iter(gates.filter_map(|it| pair_of(it, &file)).take(count));
        let qubits = Vec::from_iter(BTreeSet::from_iter(pairs.iter().flatten().copied()));
        let number = |qubit| qubits.partition_point(|&it| it < qubit) as Qubit;
        let directed = BTreeSet::from_iter(pairs.iter().map(|it| it.map(number)));
        let mut legs = Legs::new(qubits.len());
        (directed.iter()).for_each(|&pair| legs.push(&Task::lone(pair), |it| it));
        let from = Vec::from_iter(qubits.iter().map(|&it| site_of[self.place(it)]));
        let rng = &mut SmallRng::seed_from_u64(seed);
        let to =
            (chip.grid).embed_directed((&legs, &directed), Some(&from), GATHERING_WORK, rng)?;
        Some(swaps_between(&chip.grid.device, [&from, &to], rng))
    }

    pub fn interactions(&self) -> impl Iterator<Item = &Interaction> {
        self.stretches.iter().flat_map(|it| &it.task.interactions)
    }

    /// How many fewer two-qubit gates its circuit would have with each gadget as one `rzz`.
    pub fn open_gadgets(&self) -> i64 {
        self.interactions().filter(|it| it.is_rzz).count() as i64 - self.expansion.0.len() as i64
    }

    /// The numbers of the `interactions` in the order of `trip`, and whether each is written as one `rzz`. A gadget
    /// is, unless it is bridged or the next swap merges with it.
    fn order_of(&self, trip: &Trip, interactions: &[&Interaction]) -> Vec<(usize, bool)> {
        let (mut order, mut site_of) = (Vec::<(usize, bool)>::new(), trip.start.clone());
        // By site, the place in that order of its last interaction, unless a swap has followed.
        let mut last = BTreeMap::<Site, usize>::new();
        for &next in &trip.moves {
            match next {
                route::Move::Swap(a, b) => {
                    if let [Some(at), Some(other)] = [a, b].map(|it| last.remove(&it))
                        && at == other
                    {
                        order[at].1 = false;
                    }
                    swap(&mut site_of, [a, b]);
                }
                route::Move::Interact(number) | route::Move::Bridge(number, _) => {
                    let own = interactions[number as usize];
                    let sites = own.qubits.map(|it| site_of[self.place(it.into())]);
                    last.extend(sites.map(|it| (it, order.len())));
                    order.push((
                        number as usize,
                        own.is_rzz && matches!(next, route::Move::Interact(_)),
                    ));
                }
            }
        }
        order
    }

    /// The circuit in the order of `trip`, and that trip's swaps and bridges.
    pub fn along(
        &self,
        trip: &Trip,
        request: &Request,
        chip: &Chip,
    ) -> anyhow::Result<(Proved, Vec<(u32, Move)>)> {
        let interactions = Vec::from_iter(self.interactions());
        let order = self.order_of(trip, &interactions);
        let (proved, spans) = self.sorted(&order, request)?;
        let number = |site| chip.grid.number(site);
        let mut ending = Some(pairs_in_the_ending(request.input)?).filter(|&it| it > 0);
        // A swap comes straight after the interaction before it, with which it may merge.
        let (mut moves, mut spans, mut end) = (Vec::new(), spans.into_iter(), 0);
        let mut site_of = trip.start.clone();
        let mut interactions = order.iter().map(|&(number, _)| interactions[number]);
        for &next in &trip.moves {
            // No gate may follow the first of the final measurements, so all swaps come before it.
            if let Some(count) = ending.take_if(|it| *it == spans.len())
                && let Some(swaps) = self.gather(count, &site_of, chip, request.seed)
            {
                moves.extend(swaps.iter().map(|it| (end, Move::Swap(it.map(number)))));
                return Ok((proved, moves));
            }
            if let route::Move::Swap(a, b) = next {
                moves.push((end, Move::Swap([a, b].map(number))));
                swap(&mut site_of, [a, b]);
                continue;
            }
            let span = spans.next().expect("each interaction has one");
            if let route::Move::Bridge(_, middle) = next {
                moves.push((span.start, Move::Bridge(number(middle))));
            }
            let qubits = interactions.next().expect("it is in the order").qubits;
            let sites = qubits.map(|qubit| number(site_of[self.place(qubit.into())]));
            // No rule turns the gates of a kept statement round, so its qubits change places meanwhile.
            if !proved.circuit.gates[span.start as usize].op.kind.is_gate()
                && chip.grid.pairs.directions().lacks(sites)
            {
                moves.extend([span.start, span.end].map(|at| (at, Move::Swap(sites))));
            }
            end = span.end;
        }
        moves.retain(|&(position, _)| position < end);
        Ok((proved, moves))
    }

    /// The circuit with its interactions in that `order`, and where the gates of each now stand.
    fn sorted(
        &self,
        order: &[(usize, bool)],
        request: &Request,
    ) -> anyhow::Result<(Proved, Vec<Range<u32>>)> {
        let (old, rules) = (&*self.expanded, request.checker.library().rules());
        let (mut steps, numbers) = (self.expansion.0.clone(), &self.expansion.1);
        let number = |place: usize| numbers.get(place).copied().unwrap_or(place as u32);
        let (mut circuit, mut spans) = (Circuit::new(old.wires), Vec::new());
        // Each step so far has consumed one gate.
        let (mut numbered, mut copied) = ((old.gates.len() + steps.len()) as u32, 0);
        for Stretch { gates, task } in &self.stretches {
            (circuit.gates).extend_from_slice(&old.gates[copied..gates.start]);
            copied = gates.end;
            let (offset, first) = (circuit.gates.len() as u32, spans.len());
            let stretch = cut_out(old, gates.clone());
            if let [only] = &task.interactions[..]
                && !order[first].1
            {
                let last = only.gadget.map_or(only.gate, |[_, second]| second);
                spans.push(offset + only.gate..offset + last + 1);
                circuit.gates.extend(stretch.gates);
                continue;
            }
            let order =
                (order[first..][..task.interactions.len()].iter()).map(|it| (it.0 - first, it.1));
            let sorted = request.memory.sorted((&stretch, task), order.clone());
            let (sorted, own_steps) = sorted.context("its route could not be proved")?;
            let made = numbered;
            for Step { rule, anchor } in own_steps {
                let late = anchor.checked_sub(gates.len() as u32);
                let anchor =
                    late.map_or_else(|| number(gates.start + anchor as usize), |it| made + it);
                numbered += rules[rule.0 as usize].right.len() as u32;
                steps.push(Step { rule, anchor });
            }
            let mut cnots = (offset..).zip(&sorted.gates).filter(|it| it.1.arity() == 2);
            let mut next = || cnots.next().expect("no CNOT has gone").0;
            for (number, is_whole) in order {
                let (start, gadget) = (next(), task.interactions[number].gadget);
                spans.push(start..gadget.filter(|_| !is_whole).map_or(start, |_| next()) + 1);
            }
            circuit.gates.extend(sorted.gates);
        }
        circuit.gates.extend_from_slice(&old.gates[copied..]);
        let proof = match steps.is_empty() {
            true => Vec::new(),
            false => prove_steps(request.checker, &self.program.circuit, &steps)?,
        };
        Ok((Proved { proof, circuit }, spans))
    }
}
