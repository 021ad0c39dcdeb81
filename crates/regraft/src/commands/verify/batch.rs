//! `regraft verify INPUT_DIR OUT_DIR`: every result of a batch, as many at once as fit in memory.

use std::collections::{HashSet, VecDeque};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Condvar, Mutex, PoisonError};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use regraft_circuit::Cost;
use regraft_client::manifest::Overrides;
use regraft_node::memory_limit;
use regraft_rules::RulesChoice;
use serde_json::json;

use super::{Args, EXIT_INVALID, Valid, advised, as_json, caveats, verdict};
use crate::arguments::read_coupling;
use crate::display::note;
use crate::outlet::Stdout;

/// The memory that checks may take together: so much for each thread, within half of the process's limit.
const BYTES_PER_THREAD: u64 = 512 << 20;
/// What a check takes for each byte of its input, its output and its proof,
const BYTES_PER_FILE_BYTE: [u64; 3] = [8, 4, 4];
/// and for its library.
const BYTES_PER_CHECK: u64 = 32 << 20;

/// One input, and where its result should be.
struct Entry {
    name: String,
    /// The input, the output and the proof.
    files: [PathBuf; 3],
    overrides: Overrides,
}

enum Outcome {
    Valid(Box<Valid>),
    Failed(Failure, String),
}

#[derive(Clone, Copy, PartialEq)]
enum Failure {
    Invalid,
    Missing,
    Unreadable,
}

impl Failure {
    fn word(self) -> &'static str {
        match self {
            Self::Invalid => "invalid",
            Self::Missing => "missing",
            Self::Unreadable => "unreadable",
        }
    }
}

impl Entry {
    fn memory_bytes(&self) -> u64 {
        let sizes = (self.files.iter()).map(|path| regraft_client::text_bytes(path));
        let shares = sizes
            .zip(BYTES_PER_FILE_BYTE)
            .map(|(size, each)| size.saturating_mul(each));
        shares.fold(BYTES_PER_CHECK, u64::saturating_add)
    }
}

pub fn check(args: &Args) -> anyhow::Result<ExitCode> {
    let entries = entries(&args.input, &args.output)?;
    let (rules, coupling) = (
        RulesChoice::resolve(&args.rules)?,
        read_coupling(&args.coupling)?,
    );
    let zero = args.zero.clone().unwrap_or_default();
    let outcomes = in_turns(
        &entries,
        |Entry {
             name,
             files,
             overrides,
         }| {
            let rules = overrides.rules.as_ref().unwrap_or(&rules);
            let terms = (
                overrides.coupling.as_ref().unwrap_or(&coupling),
                overrides.layout.unwrap_or(args.layout),
                overrides.zero.as_ref().unwrap_or(&zero),
            );
            let files = files.each_ref().map(PathBuf::as_path);
            let absent = files[1..]
                .iter()
                .find(|it| matches!(it.try_exists(), Ok(false)));
            let (failure, cause) = match absent {
                _ if let Some(cause) = why_unreadable(files[0]) => (Failure::Unreadable, cause),
                Some(path) => (Failure::Missing, format!("there is no {}", path.display())),
                None => match verdict(rules, files, terms) {
                    Ok(Ok(valid)) => {
                        caveats(&valid).for_each(|it| note(format_args!("{name}: {it}")));
                        return Outcome::Valid(valid.into());
                    }
                    Ok(Err(error)) => (Failure::Invalid, advised(&error)),
                    Err(error) => (Failure::Unreadable, format!("{error:#}")),
                },
            };
            if !args.json {
                note(format_args!("{name}: {}: {cause}", failure.word()));
            }
            Outcome::Failed(failure, cause)
        },
    )?;
    conclude(&entries, &outcomes, args.json)
}

/// The largest first. Also names the results that have no input, since those are not checked.
fn entries(inputs: &Path, out: &Path) -> anyhow::Result<Vec<Entry>> {
    ensure!(
        !out.is_file(),
        "{} is no folder of results, so its <PROOF> must follow",
        out.display()
    );
    let entry = |(input, name, overrides): (PathBuf, String, _)| Entry {
        overrides,
        files: [
            input,
            out.join(&name),
            out.join(&name).with_extension("proof"),
        ],
        name,
    };
    let entries = Vec::from_iter(regraft_client::result_names(inputs, out)?.map(entry));
    let proofs: HashSet<_> = entries.iter().map(|it| &it.files[2]).collect();
    let cannot_read = || format!("cannot read {}", out.display());
    for path in regraft_client::files_under(out, None).with_context(cannot_read)? {
        if path.extension().is_some_and(|it| it == "proof") && !proofs.contains(&path) {
            let (path, inputs) = (path.display(), inputs.display());
            note(format_args!(
                "warning: {path} is not checked, since {inputs} has no input for it"
            ));
        }
    }
    Ok(entries)
}

/// Why an `input` cannot even be opened. It may stand for a folder that is closed.
fn why_unreadable(input: &Path) -> Option<String> {
    match input.metadata() {
        Ok(it) => it
            .is_dir()
            .then(|| format!("cannot list {}", input.display())),
        Err(cause) => Some(format!("cannot read {}: {cause}", input.display())),
    }
}

/// The entries that wait, each with its place and its memory, and the memory that is free.
struct Queue {
    waiting: VecDeque<(usize, u64)>,
    free_bytes: u64,
}

/// Gives its memory back when it is dropped, so that a panic leaves no thread waiting.
struct Turn<'a>(&'a (Mutex<Queue>, Condvar), u64);

impl<'a> Turn<'a> {
    /// Waits for the first entry that fits.
    fn take(shared @ (queue, freed): &'a (Mutex<Queue>, Condvar)) -> Option<(usize, Self)> {
        let fitting =
            |it: &Queue| (it.waiting.iter()).position(|&(_, bytes)| bytes <= it.free_bytes);
        let is_full = |it: &mut Queue| !it.waiting.is_empty() && fitting(it).is_none();
        let mut queue = freed.wait_while(queue.lock().ok()?, is_full).ok()?;
        let (place, bytes) = fitting(&queue).and_then(|at| queue.waiting.remove(at))?;
        queue.free_bytes -= bytes;
        Some((place, Self(shared, bytes)))
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let (queue, freed) = self.0;
        queue
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .free_bytes += self.1;
        freed.notify_all();
    }
}

/// Does `work` for each entry. One that needs more than all the memory runs alone. The threads are not
/// the pool's, since they wait, and the pool helps each of them.
fn in_turns(
    entries: &[Entry],
    work: impl Fn(&Entry) -> Outcome + Sync,
) -> anyhow::Result<Vec<Outcome>> {
    let threads = rayon::current_num_threads();
    let limits = [
        memory_limit::mapped_bytes(),
        memory_limit::resident_bytes(1),
    ];
    let halves = limits.into_iter().flatten().map(|it| it / 2);
    let free_bytes = halves.fold(threads as u64 * BYTES_PER_THREAD, u64::min);
    let needs = entries
        .par_iter()
        .map(|it| it.memory_bytes().min(free_bytes));
    let waiting = needs.enumerate().collect();
    let shared = (
        Mutex::new(Queue {
            waiting,
            free_bytes,
        }),
        Condvar::new(),
    );
    let serve = || {
        let turns = std::iter::from_fn(|| Turn::take(&shared));
        Vec::from_iter(turns.map(|(place, _turn)| (place, work(&entries[place]))))
    };
    std::thread::scope(|scope| {
        let start = |_| std::thread::Builder::new().spawn_scoped(scope, serve);
        let started: Result<Vec<_>, _> = (0..threads.min(entries.len())).map(start).collect();
        let mut outcomes = Vec::new();
        for thread in started.context("cannot start a thread")? {
            outcomes.extend(
                thread
                    .join()
                    .unwrap_or_else(|it| std::panic::resume_unwind(it)),
            );
        }
        outcomes.sort_by_key(|&(place, _)| place);
        Ok(outcomes.into_iter().map(|(_, outcome)| outcome).collect())
    })
}

/// Prints the totals, and returns the exit code.
fn conclude(entries: &[Entry], outcomes: &[Outcome], is_json: bool) -> anyhow::Result<ExitCode> {
    let count = |kind| {
        (outcomes
            .iter()
            .filter(|it| matches!(it, Outcome::Failed(own, _) if *own == kind)))
        .count()
    };
    let [invalid, missing, unreadable] =
        [Failure::Invalid, Failure::Missing, Failure::Unreadable].map(count);
    let (all, failed) = (entries.len(), invalid + missing + unreadable);
    let (mut before, mut after, mut circuits) = (Cost::ZERO, Cost::ZERO, Vec::new());
    for (entry, outcome) in entries.iter().zip(outcomes) {
        let mut circuit = match outcome {
            Outcome::Valid(valid) => {
                (before, after) = (before + valid.verified.before, after + valid.verified.after);
                as_json(valid)
            }
            Outcome::Failed(failure, cause) => {
                json!({ "valid": false, "failure": failure.word(), "error": cause })
            }
        };
        circuit["name"] = entry.name.as_str().into();
        circuits.push(circuit);
    }
    circuits.sort_by(|a, b| a["name"].as_str().cmp(&b["name"].as_str()));
    let text = if is_json {
        let all =
            json!({ "valid": failed == 0, "before": before, "after": after, "circuits": circuits });
        format!("{all:#}")
    } else if failed == 0 {
        format!(
            "valid: {all} of {all} results, two-qubit gates {} -> {}, all gates {} -> {}",
            before.two_qubit, after.two_qubit, before.gates, after.gates
        )
    } else {
        format!(
            "failed: {failed} of {all} results ({invalid} invalid, {missing} missing, {unreadable} unreadable)"
        )
    };
    writeln!(Stdout, "{text}")?;
    Ok(match (invalid + missing, unreadable) {
        (0, 0) => ExitCode::SUCCESS,
        (0, _) => crate::EXIT_ERROR.into(),
        _ => EXIT_INVALID.into(),
    })
}
