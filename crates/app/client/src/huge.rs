//! A local run's [huge](regraft_owner::huge) circuits. They come after the others, one at a time. The pieces of each
//! are a batch of their own in a hidden folder, and so take turns in memory.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use regraft_circuit::limits::MAX_GATES;
use regraft_files::{self as files, HiddenFolder, Staged};
use regraft_owner::huge::{MAX_WHOLE_GATES, Piece, Row, lacks};
use regraft_owner::{Limit, Lowered, Pair, Recipe, Target, lower};
use regraft_report::{CircuitReport, Part, Report, Sample, StopReason};
use regraft_runtime::cpu::process_seconds;
use regraft_runtime::task::{block_in_place, spawn_blocking};
use regraft_runtime::time::Instant;
use tokio::time::timeout;

use crate::bytes_of;
use crate::deadline::{GLANCE, GRACE, Task};
use crate::destination::Destination;
use crate::inputs::InputFile;
use crate::optimize::run_batch;
use crate::outcome::{Finished, Outcome};
use crate::remote::GateCount;
use crate::session::Session;
use crate::{Options, Standing, memory};

/// So much of a file tells how many gates its bytes stand for.
const SAMPLE_BYTES: u64 = 1 << 20;
/// In a batch, a shorter file is not even sampled, for each gate of a huge circuit.
const LEAST_BYTES_PER_GATE: u64 = 1;

/// The most gates that are held whole: as many as `recipe` says, or else as fit in memory.
fn max_whole(recipe: &Recipe) -> usize {
    match (recipe.max_whole, memory::fitting_gates()) {
        (Some(gates), _) => gates as usize,
        // With less, a piece would not fit beside the packed circuit either.
        (None, Some(gates)) if gates > MAX_WHOLE_GATES / 2 => {
            gates.clamp(MAX_WHOLE_GATES, MAX_GATES / 5 * 4)
        }
        (None, _) => MAX_GATES,
    }
}

/// Takes the huge ones out of `inputs`.
pub(crate) async fn take_huge(inputs: &mut Vec<InputFile>, session: &Session) -> Vec<InputFile> {
    let (most, mut huge) = (max_whole(&session.options.recipe) as u64, Vec::new());
    let least_bytes = if inputs.len() == 1 {
        1
    } else {
        LEAST_BYTES_PER_GATE * most
    };
    for place in (0..inputs.partition_point(|it| it.bytes() >= least_bytes)).rev() {
        let input = inputs[place].clone();
        if let Ok(Ok(Some(gates))) =
            timeout(GRACE, spawn_blocking(move || guess_gates(&input))).await
            && gates > most
        {
            huge.push(InputFile {
                gates,
                ..inputs.remove(place)
            });
        }
    }
    huge
}

fn guess_gates(input: &InputFile) -> Option<u64> {
    let (mut count, mut sample) = (GateCount::default(), Vec::new());
    let file = input.open().ok()?;
    file.take(SAMPLE_BYTES).read_to_end(&mut sample).ok()?;
    count.scan(&sample);
    let samples = (input.bytes() as f64 / sample.len() as f64).max(1.0);
    Some((count.gates() as f64 * samples) as u64)
}

/// The share of the time that `some` inputs get beside `others`.
pub(crate) fn share(some: &[InputFile], others: &[InputFile]) -> f64 {
    let [some, others] = [some, others].map(|all| {
        all.iter()
            .map(|it| memory::weight(it.gates) as f64)
            .sum::<f64>()
    });
    some / (some + others)
}

/// Sees each of the huge `inputs` through, by the job's `limit`, and adds their time to its `report`.
pub(crate) async fn run(
    session: &Arc<Session>,
    inputs: Vec<InputFile>,
    limit: Limit,
    report: &mut Report,
) -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    for (place, input) in inputs.iter().enumerate() {
        let (now, share) = (
            session.standing.elapsed(),
            share(&inputs[place..=place], &inputs[place + 1..]),
        );
        let limit = match limit {
            Limit::Time(time) => Limit::Time(now + time.saturating_sub(now).mul_f64(share)),
            tries => tries,
        };
        let earlier = session.standing.two_qubit().0;
        let finished = Box::pin(see_through(session, input, limit)).await;
        session.standing.finished.fetch_add(1, Relaxed);
        if let Some(seconds) = &mut report.seconds {
            let (before, two_qubit) = session.standing.two_qubit();
            *seconds = session.standing.elapsed().as_secs_f64();
            report
                .timeline
                .iter_mut()
                .for_each(|it| it.two_qubit += before - earlier);
            report.timeline.push(Sample {
                seconds: *seconds,
                core_seconds: process_seconds(),
                two_qubit,
            });
        }
        outcomes.push(session.record(&input.name, finished));
    }
    outcomes
}

fn read(session: &Session, input: &InputFile) -> anyhow::Result<Lowered> {
    let Options {
        recipe,
        from,
        rewrites,
        ..
    } = &session.options;
    let recipe = &input.recipe(recipe);
    let read = |text: &[u8], gates: &_| recipe.read(text, gates);
    let lowered = lower(bytes_of(&input.path)?, recipe, &session.libraries, read);
    let path = input.path.display().to_string();
    let mut lowered = (lowered.and_then(|it| it.keep_in_place(recipe))).context(path.clone())?;
    lowered.input.source = Some(input.path.clone());
    lowered.library.circuits.fetch_add(1, Relaxed);
    lacks(&input.name, recipe, [from.is_some(), rewrites.is_some()])
        .chain(lowered.warning(&path, recipe))
        .for_each(|it| tracing::warn!("{it}"));
    Ok(lowered)
}

async fn see_through(
    session: &Arc<Session>,
    input: &InputFile,
    limit: Limit,
) -> anyhow::Result<Finished> {
    let (
        Session {
            options,
            resources,
            standing,
            ..
        },
        file,
        own,
    ) = (&**session, input.clone(), session.clone());
    let lowered = resources
        .deadline
        .run(Task::Wait, "it was read", move || read(&own, &file))
        .await?;
    let (ending, gates) = (
        lowered.joining_time() + lowered.writing_time(),
        lowered.input.size,
    );
    let original = Arc::new(lowered.input);
    let destination = Arc::new(Destination::new(resources, &input.name, original.clone())?);
    let recipe = input.recipe(&options.recipe);
    let (count, seed) = (recipe.pieces(gates, 0.0), recipe.seed);
    let mut row = resources
        .deadline
        .run(Task::Wait, "it was cut", move || {
            Row::new(original, count, seed).map(|it| it.with_min_gain(recipe.min_gain))
        })
        .await?;
    standing
        .before
        .fetch_add(row.input_cost().two_qubit, Relaxed);

    let folder =
        HiddenFolder::new(&options.out).with_context(|| files::cannot_write(&options.out))?;
    let pieces = block_in_place(|| write_pieces(&row, count, folder.path()))?;
    let batch = Options {
        inputs: vec![folder.path().into()],
        out: folder.path().join("out"),
        recipe: row.recipe(),
        limit: match limit {
            Limit::Time(end) => {
                let left = end.saturating_sub(standing.elapsed());
                Limit::Time(left.saturating_sub(ending).max(left / 4))
            }
            Limit::Tries(tries) => Limit::Tries(tries.div_ceil(count as u64)),
        },
        threads: options.threads,
        from: None,
        rewrites: None,
        force: true,
    };
    let (out, mut proof) = (batch.out.clone(), Staged::new(&destination.proof));
    let searched = search(batch, (gates / count) as u64, standing).await?;
    let (written, mut part) = block_in_place(|| {
        for circuit in searched.circuits {
            take_result(&mut row, &pieces, &out, circuit)?;
            proof.append(|out| Ok(out.write_all(&row.take_proof())?))?;
        }
        drop(folder);
        row.write(&input.name, &destination.circuit)
    })?;
    if written.is_whole_proof {
        proof = Staged::new(&destination.proof);
    }
    proof.append(|out| Ok(out.write_all(&written.proof)?))?;
    let (circuit, figures, report) = (written.circuit, written.figures, &mut part.circuit);
    if let Some(kept) = resources
        .publish(
            destination.clone(),
            Pair {
                circuit,
                proof,
                figures,
            },
        )
        .await?
    {
        report.kept = true;
        block_in_place(|| destination.original().describe(kept, report))?;
    }
    if let Some(first) = searched.failures.first() {
        let (name, failed) = (&input.name, searched.failures.len());
        let cause = &first.error;
        if failed == count {
            let fault = format!("none of its {count} pieces was searched: {cause}");
            (report.stopped, report.fault) = (StopReason::Fault, Some(fault));
        } else {
            tracing::warn!("{failed} of the {count} pieces of {name} were not searched: {cause}");
        }
    }
    Ok(Finished {
        report: part.circuit,
        workers: searched.workers,
        earnings: Default::default(),
    })
}

/// Gives each piece of `row` a file in `folder`, which is named by its place.
fn write_pieces(row: &Row, count: usize, folder: &Path) -> anyhow::Result<Vec<Piece>> {
    let write = |place| {
        let (piece, input) = row.piece(place);
        fs::write(folder.join(format!("{place}.qasm")), input)
            .with_context(|| files::cannot_write(folder))?;
        Ok(piece)
    };
    row.prepare().and_then(|_| (0..count).map(write).collect())
}

/// Puts into `row` the result in `out` that `circuit` tells of.
fn take_result(
    row: &mut Row,
    pieces: &[Piece],
    out: &Path,
    circuit: CircuitReport,
) -> anyhow::Result<()> {
    let (path, place) = (
        out.join(&circuit.name),
        circuit.name.trim_end_matches(".qasm").parse::<usize>()?,
    );
    let (result, proof) = (
        files::read(&path)?,
        files::read(&path.with_extension("proof"))?,
    );
    let part = Part {
        circuit,
        workers: Vec::new(),
        timeline: Vec::new(),
        warnings: Vec::new(),
    };
    row.replace((place, &pieces[place]), [&result, &proof], part)
}

/// Runs a `batch` of pieces with so many `gates` each, as a part of the job that has this `standing`.
async fn search(batch: Options, gates: u64, standing: &Standing) -> anyhow::Result<Report> {
    let (own, mut shown) = (Arc::new(Standing::new(Instant::now())), 0);
    let mut run = Box::pin(run_batch(batch, own.clone(), Some(gates)));
    loop {
        let ended = timeout(GLANCE, &mut run).await;
        let removed = own.removed.load(Relaxed);
        standing
            .removed
            .fetch_add(removed - std::mem::replace(&mut shown, removed), Relaxed);
        standing.workers.store(own.workers(), Relaxed);
        if standing.is_interrupted() {
            own.interrupt();
        }
        if let Ok(report) = ended {
            return report;
        }
    }
}
