//! From a circuit's text to the gates that are searched.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use regraft_circuit::limits::{MAX_GATES, MAX_SLICED_GATES};
use regraft_circuit::{
    Angle, Circuit, Coupling, Directions, Gate, Gates, Held, NO_WIRE, Op, RoutedCode, SlicedCircuit,
};
use regraft_qasm::{
    Basis, Era, Program, Vocabulary, WrittenDirections, as_of_0_4_0, before_shallow_seals,
    kept_blocks, read_input_within, read_qasm_as_in, with_blocks_kept, with_shallow_seals,
};
use regraft_rules::{Library, RulesChoice};
use regraft_runtime::time::Instant;

use crate::baseline::Baseline;
use crate::depth::MaxDepth;
use crate::earlier::Candidate;
use crate::libraries::{JobLibraries, JobLibrary};
use crate::original::Original;
use crate::precedent::{Precedent, SAME};
use crate::recipe::{CouplingChoice, LayoutChoice, Recipe, Syndromes};

/// So much of a long file is read to guess its library, with room for so many gates.
const HEAD_BYTES: usize = 32 << 10;
const HEAD_GATES: usize = 32 << 10;

/// The gates that a long `text` begins with. If the rest has no others, it need be lowered only once.
fn first_gates(text: &[u8]) -> Option<Vocabulary> {
    (text.len() > 2 * HEAD_BYTES).then_some(())?;
    let last = text[..HEAD_BYTES].iter().rposition(|&byte| byte == b';')?;
    let head = read_input_within(&text[..=last], &Basis::nam(), HEAD_GATES);
    Some(head.ok()??.1)
}

/// An input in its library's gates, which has yet to be [placed](Lowered::place).
pub struct Lowered {
    /// In the layout that it came in.
    pub input: Original,
    /// What it shares with the others of its library.
    pub library: Arc<JobLibrary>,
    /// How long the lowering would have taken, had the library been known and loaded.
    pub took: Duration,
    /// A proof whose layout it may take, if that is free.
    pub earlier: Option<Vec<u8>>,
    /// The time of which carrying that takes its share, unless it is what is left of the job's.
    pub time_to_carry: Option<Duration>,
    /// Its file, if that has calls which are kept for a reader's sake, and which may keep it from being placed.
    pub(crate) text_with_kept_calls: Option<Vec<u8>>,
    /// Its file, if that has bodies and its layout is free.
    pub(crate) text_with_bodies: Option<Vec<u8>>,
    pub(crate) is_in_a_devices_gates: bool,
    pub(crate) is_routed: bool,
    pub(crate) max_depth: MaxDepth,
}

/// Reads a `text` of any size up to the limit on gates.
pub fn read_whole(text: &[u8], gates: &Basis) -> anyhow::Result<(Program, Vocabulary)> {
    Ok(read_input_within(text, gates, MAX_GATES)?.expect("it has all the room"))
}

/// Lowers `text` by `recipe`. `read` is [`read_whole`] or [`Recipe::read`], or does the same within a bound on memory.
pub fn lower<G: Into<SlicedCircuit>>(
    text: impl Deref<Target = [u8]>,
    recipe: &Recipe,
    libraries: &JobLibraries,
    read: impl Fn(&[u8], &Basis) -> anyhow::Result<(Program<G>, Vocabulary)>,
) -> anyhow::Result<Lowered> {
    lower_after(&Precedent::NONE, text, (recipe, libraries), read)
}

/// The same, for a circuit whose library may follow a `precedent`.
pub fn lower_after<G: Into<SlicedCircuit>>(
    precedent: &Precedent<impl Candidate>,
    text: impl Deref<Target = [u8]>,
    (recipe, libraries): (&Recipe, &JobLibraries),
    read: impl Fn(&[u8], &Basis) -> anyhow::Result<(Program<G>, Vocabulary)>,
) -> anyhow::Result<Lowered> {
    if recipe.is_piece {
        return crate::huge::lower_piece(&text, recipe, libraries);
    }
    let marked = recipe.kept_gates.imposed_on(&text)?;
    let text = marked.as_deref().unwrap_or(&text);
    let has_begun_with_bodies = recipe.is_of_0_4_0 && !recipe.keeps_blocks;
    let shallow = (has_begun_with_bodies.then(|| with_shallow_seals(text))).flatten();
    let text = shallow.as_deref().unwrap_or(text);
    lower_text(precedent, text, (recipe, libraries), read)
}

fn lower_text<G: Into<SlicedCircuit>>(
    precedent: &Precedent<impl Candidate>,
    text: &[u8],
    (recipe, libraries): (&Recipe, &JobLibraries),
    read: impl Fn(&[u8], &Basis) -> anyhow::Result<(Program<G>, Vocabulary)>,
) -> anyhow::Result<Lowered> {
    let reading = lower_into_its_library(text, &recipe.rules, libraries, &read)?;
    let reading = (reading.0.into_sliced(), reading.1, reading.2, reading.3);
    if recipe.is_of_0_4_0 && reading.0.frame.keeps_a_huge_call() {
        drop(reading);
        return lower_text(precedent, &as_of_0_4_0(text), (recipe, libraries), read);
    }
    if recipe.keeps_blocks && reading.0.frame.has_bodies()
        || is_called_both_ways(&reading.0, text, recipe, reading.2.checker.library())?
    {
        drop(reading);
        return lower_text(
            precedent,
            &with_blocks_kept(text),
            (recipe, libraries),
            read,
        );
    }
    let devices = [reading.1.device_gates(), reading.1.plain_device_gates()];
    let usual = settle(reading, text, recipe, devices[0].is_some())?;
    let name = devices[1].unwrap_or_else(|| Library::builtin_names().next().expect("the default"));
    if !matches!(recipe.rules, RulesChoice::Auto)
        || devices[0] == devices[1]
        || usual.input.is_huge()
        || !precedent.may_favour(name, usual.input.checker.library())
    {
        return Ok(usual);
    }
    let likeness = precedent.likeness(&usual.input, |_| true);
    let plain = || {
        let rules = RulesChoice::builtin_with_lemmas(name.as_ref()).filter(|_| likeness < SAME)?;
        let reading = lower_into_its_library(text, &rules, libraries, &read).ok()?;
        settle(reading, text, recipe, devices[1].is_some()).ok()
    };
    let is_likelier = |it: &Lowered| {
        !it.input.is_huge() && precedent.likeness(&it.input, |it| it.has_diffs()) > likeness
    };
    Ok(plain().filter(is_likelier).unwrap_or(usual))
}

/// Whether a subroutine of `program` has a gate with no direction, such as a swap, that its calls put on one-way pairs
/// in both orders. No one spelling of it would then run.
fn is_called_both_ways(
    program: &Program<SlicedCircuit>,
    text: &[u8],
    recipe: &Recipe,
    library: &Library,
) -> anyhow::Result<bool> {
    // The diffs of a job that has begun are about its bodies. Its result is still held to the directions.
    if program.frame.formal_wires().is_empty() || recipe.is_of_0_4_0 {
        return Ok(false);
    }
    let pairs = recipe.coupling.for_input(program, library, text)?;
    Ok(pairs.is_some_and(|it| it.kept.directions().closes_a_pair()))
}

/// The gates of `program` that extract syndromes, as they are found for a job that `is_of_0_4_0` or for a later one.
pub(crate) fn held_in(program: &Program<impl Gates>, gates: &Basis, is_of_0_4_0: bool) -> Held {
    let routed = match is_of_0_4_0 {
        true => RoutedCode::AnyCheck,
        false => RoutedCode::Regular,
    };
    program.syndrome_extraction_by(gates, routed)
}

/// Gives what was read from `text` its terms, its baseline and its bound on depth.
fn settle<G: Into<SlicedCircuit>>(
    (program, vocabulary, shared, began): (Program<G>, Vocabulary, Arc<JobLibrary>, Instant),
    text: &[u8],
    recipe: &Recipe,
    is_in_a_devices_gates: bool,
) -> anyhow::Result<Lowered> {
    let (mut input, is_routed) = with_its_terms(program.into_sliced(), text, recipe, &shared)?;
    let is_named = matches!(recipe.rules, RulesChoice::Named(_));
    input.baseline = Baseline::new(&input, (text, &vocabulary), is_named)?;
    let took = began.elapsed();
    let is_for_a_device = !matches!(recipe.coupling, CouplingChoice::Auto)
        || input.frame.has_hardware_qubits()
        || is_in_a_devices_gates;
    let max_depth = (recipe.max_depth).settled(input.coupling.is_some() && is_for_a_device);
    input.bound_depth(max_depth, recipe.is_of_0_4_0)?;
    let input = input.reduced()?;
    let may_be_placed = recipe.layout == LayoutChoice::Free && !input.is_huge();
    let text_if = |is_wanted: bool| (may_be_placed && is_wanted).then(|| text.to_vec());
    Ok(Lowered {
        earlier: None,
        time_to_carry: None,
        text_with_kept_calls: text_if(input.frame.can_lower_misread_calls()),
        text_with_bodies: text_if(input.frame.has_bodies()),
        is_in_a_devices_gates,
        input,
        library: shared,
        took,
        max_depth,
        is_routed,
    })
}

impl Lowered {
    /// What its user must be told of the circuit `name`, before any search.
    pub fn warning(&self, name: &str, recipe: &Recipe) -> Option<String> {
        let map = self.input.pairs_on(recipe.coupling.map()?);
        (self.input.warning_on(&map, name)).filter(|_| recipe.layout == LayoutChoice::Keep)
    }

    /// Its `text` with no bodies, since only whole statements can follow their qubits.
    pub(crate) fn without_bodies(&self, text: &[u8], recipe: &Recipe) -> anyhow::Result<Self> {
        let (text, began) = (with_blocks_kept(text), Instant::now());
        let (program, vocabulary) = read_whole(&text, self.library.checker.library().gate_set())?;
        let reading = (program, vocabulary, self.library.clone(), began);
        let mut whole = settle(reading, &text, recipe, self.is_in_a_devices_gates)?;
        whole.input.source.clone_from(&self.input.source);
        Ok(whole)
    }

    /// Reads its `text` again, with the calls that were kept for a reader's sake lowered as their include
    /// defines them.
    pub(crate) fn lower_kept_calls(&mut self, text: &[u8], recipe: &Recipe) -> anyhow::Result<()> {
        let gates = self.library.checker.library().gate_set();
        let program = read_qasm_as_in(text, gates, Era::Second)?.0.into_sliced();
        let source = self.input.source.take();
        let (mut input, is_routed) = with_its_terms(program, text, recipe, &self.library)?;
        input.depth = self.max_depth.limit(&input)?;
        (self.input, self.is_routed) = (input.reduced()?, is_routed);
        self.input.source = source;
        Ok(())
    }
}

/// The `program` that was read from `text`, with its pairs and its held gates. Also says whether it lies on
/// those pairs.
fn with_its_terms(
    program: Program<SlicedCircuit>,
    text: &[u8],
    recipe: &Recipe,
    shared: &JobLibrary,
) -> anyhow::Result<(Original, bool)> {
    let (library, map) = (shared.checker.library(), recipe.coupling.map());
    let pairs = (recipe.coupling.for_input(&program, library, text)?).map(|it| {
        Arc::new(
            match recipe.is_of_0_4_0 && it.kept.directions().closes_a_pair() {
                // It cannot go back to kept blocks, so only what `verify` requires binds such a pair.
                true => {
                    let (required, own) =
                        (it.required.directions(), it.kept.directions().reopened());
                    it.kept.in_directions(&required.clone().and(&own))
                }
                false => it.kept,
            },
        )
    });
    if let Some(pairs) = pairs.as_ref().filter(|_| library.gate_set().keeps_cx()) {
        let written = WrittenDirections::read(text, library.gate_set(), program.frame.era())?;
        if let Some([a, b]) = written.first_kept_against(pairs.directions(), &program.frame) {
            bail!(
                "a swap needs a `cx` from qubit {a} to {b}, a direction that the device may lack, and \
                 the library cannot express `cx` to turn it round; define it there, or give --coupling all"
            );
        }
    }
    let most = (program.circuit.as_listed()).map_or(MAX_SLICED_GATES, |_| MAX_GATES);
    ensure!(
        fits_once_spelt(&program.circuit, library, shared.growth, most),
        "in the library's gates, the circuit is over the limit of {most} gates"
    );
    let is_routed = match map.map_or(Ok(()), |it| check_routed(&program, &program.pairs_on(it))) {
        Err(error) if recipe.layout == LayoutChoice::Keep => return Err(error),
        checked => checked.is_ok(),
    };
    let held = match recipe.syndromes {
        Syndromes::Keep => held_in(&program, library.gate_set(), recipe.is_of_0_4_0),
        Syndromes::Free => Held::default(),
    };
    let mut input = Original::new(program, shared.checker.clone(), pairs);
    input.known_zeros = recipe.zero.for_frame(&input.frame)?;
    (input.held, input.is_on_a_map) = (held, Some(map.is_some()));
    let today = before_shallow_seals(text).map(|it| kept_blocks(it, Era::Current));
    input.sealed = today.transpose()?;
    input.has_default_depth = recipe.max_depth == MaxDepth::Auto;
    Ok((input, is_routed))
}

/// Lowers `text` for the library that its gates call for. Also returns when that would have begun, had
/// the library been known and loaded.
fn lower_into_its_library<G>(
    text: &[u8],
    rules: &RulesChoice,
    libraries: &JobLibraries,
    read: impl Fn(&[u8], &Basis) -> anyhow::Result<(Program<G>, Vocabulary)>,
) -> anyhow::Result<(Program<G>, Vocabulary, Arc<JobLibrary>, Instant)> {
    let read = |gates: &Basis| {
        let began = Instant::now();
        let (program, vocabulary) = read(text, gates)?;
        anyhow::Ok((program, vocabulary, began.elapsed()))
    };
    let for_a_device = || {
        let gates = first_gates(text)?;
        let device = gates.device_gates()?;
        Some((
            Some(device),
            read(rules.for_circuit(&gates).gate_set()).ok()?,
        ))
    };
    let (device, (mut program, mut vocabulary, mut took)) = match rules {
        RulesChoice::Named(library) => (None, read(library.gate_set())?),
        RulesChoice::Auto => match for_a_device() {
            Some(reading) => reading,
            None => (None, read(&Basis::nam())?),
        },
    };
    let library = rules.for_circuit(&vocabulary);
    if matches!(rules, RulesChoice::Auto) && vocabulary.device_gates() != device {
        drop(program);
        (program, vocabulary, took) = read(library.gate_set())?;
    }
    Ok((
        program,
        vocabulary,
        libraries.get(&library),
        Instant::now() - took,
    ))
}

/// Checks that all the two-qubit gates of `program` lie on the pairs of `map`.
fn check_routed(program: &Program<impl Gates>, map: &Coupling) -> anyhow::Result<()> {
    let pairs = Coupling::of_circuit(&program.circuit).pairs();
    if let Some((a, b)) = pairs.into_iter().find(|&(a, b)| !map.allows(a, b)) {
        bail!(
            "it is not routed: qubits {a} and {b} share a gate, but are not coupled; give \
             --layout free to place and route it"
        );
    }
    Ok(program.frame.check_fences(map)?)
}

/// The most gates that one gate is spelt in. It takes milliseconds to find.
pub(crate) fn growth(library: &Library) -> usize {
    let gates = library.gate_set();
    let growth = gates.kinds().map(|kind| {
        let wires = [0, if gates.arity(kind) == 2 { 1 } else { NO_WIRE }];
        let op = Op::new(kind, Angle::from_turns(gates.has_angle(kind).into()));
        let alone = Circuit::from_iter([Gate { op, wires }]);
        library.spelt(&alone).gates.len()
    });
    growth.fold(1, usize::max)
}

/// Whether `circuit` has at most `most` gates as a result would be written, given the [`growth`].
fn fits_once_spelt(circuit: &SlicedCircuit, library: &Library, growth: usize, most: usize) -> bool {
    // Spelling takes time, which a circuit far below the limit need not spend.
    let is_far_below = circuit.size() * 2 * growth <= most;
    is_far_below
        || library
            .written_in_slices(circuit.clone(), &Directions::default())
            .size()
            <= most
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use regraft_qasm::read_input;

    use super::*;

    #[test]
    fn a_huge_input_that_is_unchanged_has_the_depths_of_its_own_gates() {
        let text = format!(
            "OPENQASM 2.0; include \"qelib1.inc\"; qreg a[1000]; qreg b[1000]; qreg c[1000]; {}",
            "ccx a,b,c; barrier a,b; h b;".repeat(300)
        );
        let recipe = Recipe::default();
        let read = |text: &[u8], gates: &Basis| recipe.read(text, gates);
        let lowered = lower(text.as_bytes(), &recipe, &Default::default(), read);
        let input = lowered.unwrap().input;
        assert!(input.size > crate::huge::MAX_WHOLE_GATES);
        let counts = input.baseline_counts(input.counts().unwrap(), input.frame.written());
        let depths = counts.map(|it| [it.depth, it.two_qubit_depth]);
        assert_eq!(depths.unwrap(), [600, 300]);
    }

    #[test]
    fn a_job_from_before_bodies_is_lowered_as_it_was_then() {
        let text = b"OPENQASM 3.0; include \"stdgates.inc\"; qubit[2] q;
            for int i in [0:3] { cx q[0],q[1]; cx q[1],q[0]; }";
        let lowered = |stored: &[u8]| {
            let recipe = Recipe::from_bytes(stored, None).unwrap();
            let lowered = lower(&text[..], &recipe, &Default::default(), read_whole);
            lowered.unwrap().input
        };
        let mut stored = Recipe::default().to_bytes();
        assert!(lowered(&stored).frame.has_bodies());
        stored[0] = 1;
        let input = lowered(&stored);
        let gates = input.checker.library().gate_set();
        let (then, _) = read_qasm_as_in(text, gates, Era::Third).unwrap();
        assert!(then.circuit == *input.circuit() && input.frame.matches(&then.frame));
    }

    #[test]
    fn a_job_of_0_4_0_is_lowered_as_it_was_then_and_may_not_change_what_is_sealed() {
        let file = |body: &str| {
            let head = "OPENQASM 3.0; include \"stdgates.inc\"; qubit[2] q;";
            format!("{head} def f(qubit a, qubit b) {{ {body} }} box[9ns] {{ f(q[0], q[1]); }}")
        };
        let (text, mut stored) = (file("cx a,b; cx a,b;"), Recipe::default().to_bytes());
        stored[0] = 5;
        let recipe = Recipe::from_bytes(&stored, None).unwrap();
        let lowered = lower(text.as_bytes(), &recipe, &Default::default(), read_whole);
        let input = lowered.unwrap().input;
        let gates = input.checker.library().gate_set();
        let (then, _) = read_qasm_as_in(text.as_bytes(), gates, Era::Fourth).unwrap();
        assert!(then.circuit == *input.circuit() && input.frame.era() == Era::Fourth);
        assert!(input.check_sealed(text.as_bytes()).is_ok());
        assert!(input.check_sealed(file("").as_bytes()).is_err());
    }

    #[test]
    fn a_job_of_0_4_0_keeps_a_body_that_is_called_both_ways_unless_the_map_forbids_it() {
        for (last, is_closed) in [("cx q[3],q[2];", false), ("cx q[2],q[3];", true)] {
            let text = format!(
                "OPENQASM 3.0; include \"stdgates.inc\"; qubit[4] q;
                def f(qubit a, qubit b) {{ swap a,b; t a; cz a,b; cz a,b; }}
                cx q[0],q[1]; cx q[1],q[2]; {last} f(q[0], q[1]); f(q[2], q[1]);"
            );
            let recipe = Recipe {
                coupling: CouplingChoice::Fixed(Coupling::parse("0 1\n1 2\n2 3").unwrap().into()),
                is_of_0_4_0: true,
                ..Recipe::default()
            };
            let lowered = lower(text.as_bytes(), &recipe, &Default::default(), read_whole);
            let input = lowered.unwrap().input;
            assert!(input.frame.has_bodies());
            assert_eq!(input.directions().closes_a_pair(), is_closed);
        }
    }

    #[test]
    fn the_limit_on_gates_applies_to_the_circuit_as_it_is_spelt() {
        let text = format!(
            "OPENQASM 2.0; qreg q[2]; {}",
            "cx q[0],q[1]; cx q[1],q[0];".repeat(50)
        );
        let fits = |name: &str, most| {
            let library = Library::resolve(Some(Path::new(name))).unwrap();
            let program = read_input(text.as_bytes(), library.gate_set()).unwrap();
            fits_once_spelt(&program.circuit.into(), &library, growth(&library), most)
        };
        assert!(fits("h-x-rz-cx", 100) && fits("rz-sx-x-cz", 700));
        assert!(!fits("rz-sx-x-cz", 400));
    }
}
