//! The verdict on an input, an output and a proof file, as `regraft verify` gives it.
//!
//! A proof names the edition of the library that it follows, and says into which gates its input is
//! lowered. So the circuits are read here, and not before.

use std::sync::Arc;

use regraft_circuit::{Angle, Circuit, Coupling, Gates, HugeAngles, loses_a_huge_angle};
use regraft_diff::root_id;
use regraft_qasm::{Basis, Frame, KnownZeros, Program};
use regraft_rules::Library;

use super::bridge::{MAX_BRIDGED_PROOFS, proofs_in};
use super::format::ProofFile;
use super::layout::placed_by;
use super::readers::{check_defined, check_read_alike};
use super::sites::{check_fences, check_placed, unlisted_qubits};
use super::spelling::spelt_cost;
use super::verify::verify_placed;
use super::zeros::reduced_by;
use super::{ProofError, Verified, edition_for, lowering_for};
use crate::checker::Checker;

/// An input, lowered in one way.
pub struct Lowered<G = Circuit> {
    /// Its gates and its frame.
    pub program: Program<G>,
    /// `file = exp(i * phase) * circuit`.
    pub phase: Angle,
    /// The pairs of qubits that its result must keep to.
    pub coupling: Option<Arc<Coupling>>,
    /// Whether those are a device's, so that the gates in kept statements must keep to them too.
    pub is_on_a_map: bool,
    /// Whether a proof may move its qubits.
    pub layout: LayoutTerms,
    /// What a proof may assume to be 0.
    pub zeros: KnownZeros,
}

/// What a proof that declares a layout is held to.
#[derive(Clone)]
pub enum LayoutTerms {
    /// It is refused.
    Kept,
    /// Its output must keep to these pairs and directions, if there are any, also in kept statements.
    /// If they are a map, so must that of a proof which declares none.
    Free(Option<Arc<Coupling>>),
}

/// What a file shows if one of its proofs holds.
pub struct Accepted<'a, G = Circuit> {
    /// With the phase between the two files, in place of that between their lowered circuits.
    pub verified: Verified,
    /// The proof that holds: the file, or a part of a bridge.
    pub proof: &'a [u8],
    /// The input as that proof takes it.
    pub input: Lowered<G>,
    /// Whether kept statements have the same phases in both files. If not, no one phase is between them.
    pub has_phase: bool,
    /// Why the tool that reads the input takes the output for another program, if it does. Such an output
    /// is invalid as it stands, though its gates can be written anew.
    pub read_alike: Result<(), ProofError>,
    /// Whether the output is written as a new result would be, for the tool that reads the input.
    pub is_written_alike: bool,
    /// Whether the proof is from before version 4, and so says nothing of the order of measurements.
    pub is_of_an_earlier_release: bool,
}

/// Why no proof of a file holds.
pub struct Refused {
    /// What is wrong with the latest.
    pub error: ProofError,
    /// Whether every proof can be read, and names another input, or the same in other gates.
    pub is_for_another_input: bool,
    /// Whether a proof follows another library. That may number its gates otherwise, and then the same
    /// input looks like another.
    pub is_of_another_library: bool,
}

/// What a proof shows, then [`Accepted::read_alike`], and the three flags of [`Accepted`] in their order.
type Examined = (Verified, Result<(), ProofError>, [bool; 3]);

/// Follows a proof from the circuit that its diffs `start` from. Also returns [`Accepted::read_alike`].
fn lead(
    checker: &Checker,
    (start, output): (&Program<impl Gates>, &Program<impl Gates>),
    (proof, coupling, is_early): (&[u8], Option<&Coupling>, bool),
) -> Result<(Verified, Result<(), ProofError>), ProofError> {
    let verified = verify_placed(checker, (start, output), proof, coupling)?;
    Ok((verified, check_read_alike(start, output, is_early)))
}

/// Checks that nothing was added to a huge angle between `unplaced` and `output`. Placing may add to one too. The frame
/// is that of the file which was `given`.
fn check_huge_angles(
    unplaced: &impl Gates,
    output: &Program<impl Gates>,
    given: &Frame,
) -> Result<(), ProofError> {
    let written = HugeAngles::of(&output.circuit).map(|it| it.without(output.frame.huge_sums()));
    if written.is_some_and(|it| it.has_a_sum_beyond(unplaced, given.huge_sums()))
        || given.has_lowered_a_huge_call() && loses_a_huge_angle(unplaced, &output.circuit)
    {
        return Err(ProofError::RoundedAngle);
    }
    Ok(())
}

/// An `error` that names two qubits of a subroutine of `frame`, with those that it is called on instead.
fn as_called(error: ProofError, frame: &Frame, pairs: Option<&Coupling>) -> ProofError {
    let (&ProofError::Direction(a, b), Some(pairs)) = (&error, pairs) else {
        return error;
    };
    let call = (frame.called_against(pairs.directions())).find(|it| it[0] == [a, b]);
    call.map_or(error, |[_, [a, b]]| ProofError::Direction(a, b))
}

/// Checks one proof.
fn examine<G: Gates>(
    checker: &Checker,
    (lowering, input): (&Library, &Lowered<G>),
    output: &Program<G>,
    proof: &[u8],
) -> Result<Examined, ProofError> {
    let reduced = reduced_by((lowering, &input.program), (proof, Some(&input.zeros)))?;
    let placed = match &reduced {
        None => placed_by(checker, &input.program, proof)?,
        Some(reduced) => placed_by(checker, &reduced.program, proof)?,
    };
    let no_frame = Frame::default();
    // The last is the frame whose kept statements may go against a direction.
    let (start, coupling, given) = match (&placed, &input.layout) {
        (None, LayoutTerms::Free(map)) if input.is_on_a_map => {
            (&input.program.frame, map.as_deref(), &no_frame)
        }
        (None, _) => (
            &input.program.frame,
            input.coupling.as_deref(),
            &input.program.frame,
        ),
        (Some(placed), LayoutTerms::Free(pairs)) => {
            (&placed.program.frame, pairs.as_deref(), &no_frame)
        }
        (Some(_), LayoutTerms::Kept) => return Err(ProofError::FreeLayout),
    };
    let map = coupling.filter(|_| input.is_on_a_map || placed.is_some());
    // Without a map, a result before version 4 could use both ways a pair that has a swap.
    let is_early = ProofFile::read(proof).is_ok_and(|file| !file.orders_measurements);
    let two_way = (coupling.filter(|_| map.is_none() && is_early)).map(Coupling::undirected);
    let coupling = two_way.as_ref().or(coupling);
    let terms = (proof, coupling, is_early);
    let (mut verified, read_alike) = match (&placed, &reduced) {
        (Some(placed), _) => lead(checker, (&placed.program, output), terms),
        (None, Some(reduced)) => lead(checker, (&reduced.program, output), terms),
        (None, None) => lead(checker, (&input.program, output), terms),
    }
    .map_err(|error| as_called(error, start, coupling))?;
    match &reduced {
        Some(it) => check_huge_angles(&it.program.circuit, output, &input.program.frame),
        None => check_huge_angles(&input.program.circuit, output, &input.program.frame),
    }?;
    map.map_or(Ok(()), |map| check_fences(map, [given, &output.frame]))?;
    let read_alike = read_alike.and(check_defined(&input.program.frame, &output.frame));
    let flags = [
        start.has_phases_of(&output.frame),
        read_alike.is_ok() && start.is_written_like(&output.frame),
        is_early,
    ];
    if let (LayoutTerms::Free(Some(device)), true) = (&input.layout, input.is_on_a_map) {
        check_placed(device, output)?;
    }
    if placed.is_some() || reduced.is_some() {
        let [old, new] = [&input.program, output].map(|it| Coupling::of_circuit(&it.circuit));
        verified.before = spelt_cost(lowering, &input.program.circuit);
        verified.new_pairs = new.pairs_beyond(&old) as u64;
    }
    if let Some(reduced) = reduced {
        verified.steps += reduced.steps;
        verified.phase = &reduced.phase + &verified.phase;
        verified.zeros = Some(reduced.zeros);
    }
    if let Some(placed) = placed {
        if let Some(pairs) = map.filter(|_| !input.is_on_a_map)
            && let [used, given] = [output, &input.program].map(|it| unlisted_qubits(it, pairs))
            && let Some(&qubit) = used.difference(&given).next()
        {
            return Err(ProofError::UnlistedQubit(qubit));
        }
        verified = Verified {
            steps: placed.steps + verified.steps,
            phase: &placed.phase + &verified.phase,
            layout: Some(placed.layout),
            ..verified
        };
    }
    Ok((verified, read_alike, flags))
}

/// Judges `file` by the listed rules of `library`. The output is read once, and the input once for
/// each library whose gates it is lowered into, of which there are at most two.
///
/// The outer error is one of reading, and means that there is no verdict.
pub fn judge<'a, G: Gates + Send, E: Send>(
    library: &Arc<Library>,
    file: &'a [u8],
    read_input: impl Fn(&Library) -> Result<Lowered<G>, E> + Sync,
    read_output: impl FnOnce(&Basis) -> Result<(Program<G>, Angle), E> + Send,
) -> Result<Result<Accepted<'a, G>, Refused>, E> {
    let library = library.listed();
    let libraries = |proof| {
        let edition = edition_for(library.clone(), proof);
        (lowering_for(&edition, proof), edition)
    };
    let way = |lowering: &Library| usize::from(lowering.is_lowered_for_search());
    let proofs = Vec::from_iter(proofs_in(file).take(MAX_BRIDGED_PROOFS + 1));
    let latest = libraries(proofs[0]);
    let (input, output) = rayon::join(
        || read_input(&latest.0),
        || read_output(library.result_gates()),
    );
    let mut inputs = [None, None];
    inputs[way(&latest.0)] = Some(input?);
    let (output, output_phase) = output?;
    if proofs.len() > MAX_BRIDGED_PROOFS {
        return Ok(Err(Refused {
            error: ProofError::LongBridge,
            is_for_another_input: false,
            is_of_another_library: false,
        }));
    }
    let (mut latest, mut first_error, mut is_for_another_input) = (Some(latest), None, true);
    let mut is_of_another_library = false;
    for proof in proofs {
        let (lowering, edition) = latest.take().unwrap_or_else(|| libraries(proof));
        let input = match &mut inputs[way(&lowering)] {
            Some(input) => input,
            unread => unread.insert(read_input(&lowering)?),
        };
        let checker = Checker::new(edition);
        let is_misplaced = match examine(&checker, (&lowering, input), &output, proof) {
            Ok((
                mut verified,
                read_alike,
                [has_phase, is_written_alike, is_of_an_earlier_release],
            )) => {
                verified.phase = &(&input.phase + &verified.phase) - &output_phase;
                return Ok(Ok(Accepted {
                    verified,
                    proof,
                    has_phase,
                    read_alike,
                    is_written_alike,
                    is_of_an_earlier_release,
                    input: inputs[way(&lowering)].take().expect("it was read"),
                }));
            }
            Err(error) => {
                first_error.get_or_insert(error.clone());
                error == ProofError::OtherInput
            }
        };
        match ProofFile::read(proof) {
            Ok(file) => {
                is_for_another_input &= match file.has_prelude() {
                    true => is_misplaced,
                    false => file.root != root_id(&input.program.circuit, file.library),
                };
                is_of_another_library |= file.listed() != checker.library().listed_id();
            }
            Err(_) => is_for_another_input = false,
        }
    }
    Ok(Err(Refused {
        error: first_error.expect("a file is at least one proof"),
        is_for_another_input,
        is_of_another_library,
    }))
}
