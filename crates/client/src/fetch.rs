//! Writes the results of a job that another client submitted, finished or not.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use regraft_circuit::codec::Reader;
use regraft_circuit::{Circuit, Cost, Effects, Held, Program};
use regraft_job::Rounds;
use regraft_job::announcement::{Announcement, Entry, homes};
use regraft_node::{Client, GroupSpec, Job, Listing};
use regraft_owner::regions::{
    Atlas, BestReader, CircuitBest, Freshness, Lineage, Loss, Sources, UNSEARCHED_JOB, note_costs,
    rejoin,
};
use regraft_owner::stored_frame::StoredFrame;
use regraft_owner::{Baseline, Original, Placement};
use regraft_report::{Failure, Report, StopReason};
use regraft_rules::Library;
use regraft_store::{Libraries, Root};
use tokio::task::block_in_place;

use crate::counters::last_counts;
use crate::deadline::{Deadline, Task};
use crate::job_files::{JobFiles, Pairs, Source};
use crate::memory::Turns;
use crate::outcome::{Finished, conclude, failure};
use crate::reported::{Reported, name_on};
use crate::resources::Resources;
use crate::round_follower::KnownRoots;
use crate::standing::Standing;
use crate::subject::Subject;
use crate::track::Following;

/// How many circuits are fetched at once, if they fit in memory together.
const UNDER_WAY: usize = 16;
/// How often a stale read is made again, while replicas may be coming back.
const LOOKS: u32 = 4;
const PAUSE: Duration = Duration::from_millis(500);
const COUNTER_PATIENCE: Duration = Duration::from_secs(3);

/// Checks the best saved result of each circuit of `job`, and writes it into `out` with its proof
/// and the reports. Needs a multi-threaded runtime.
pub async fn fetch(client: &Client, job: &str, out: &Path, force: bool) -> anyhow::Result<Report> {
    fetch_within(
        Deadline::default(),
        client,
        job,
        &JobFiles::default(),
        (out, force),
    )
    .await
}

impl Standing {
    /// Does [`fetch`], and checks the job against any `files`. The circuits that are unwritten a moment
    /// after an interruption fail.
    pub async fn fetch(
        self: Arc<Self>,
        client: &Client,
        job: &str,
        files: &JobFiles,
        (out, force): (&Path, bool),
    ) -> anyhow::Result<Report> {
        fetch_within(Deadline::new(self, None), client, job, files, (out, force)).await
    }
}

async fn fetch_within(
    deadline: Deadline,
    client: &Client,
    job: &str,
    files: &JobFiles,
    (out, force): (&Path, bool),
) -> anyhow::Result<Report> {
    let (started, deadline) = (Instant::now(), Arc::new(deadline));
    // A minority of the catalogue will do for stale results, if it knows the job.
    let atlas = async { Ok(Atlas::read(client, Some(job), &client.census(Some(job)).await).await) };
    let mut atlas = (deadline.within(Task::Wait, "the catalogue was read", atlas)).await?;
    let has_notes =
        |it: &Job| it.deleted || !it.announcements.is_empty() || job.starts_with(UNSEARCHED_JOB);
    let is_known = client
        .catalogue()
        .borrow()
        .jobs()
        .get(job)
        .is_some_and(has_notes);
    if let Some(gap) = atlas.gap.clone().filter(|_| !is_known) {
        return Err(gap).context("cannot reach the cluster");
    }
    let (groups, failures) = groups_of(client, job, atlas.audit.lacks_entries(job))?;
    let mut files = files.sources(job, out)?;
    regraft_files::create_folder(out)
        .with_context(|| format!("cannot write in {}", out.display()))?;
    let mut report = Report {
        job: Some(job.into()),
        failures,
        ..Report::default()
    };
    let libraries = Arc::new(Libraries::default());
    let reported = Arc::new(Reported::of(client, job));
    let cores = rayon::current_num_threads();
    let mut resources = Resources::new(out, groups.len().min(UNDER_WAY), cores, false, force)?;
    resources.deadline = deadline.clone();
    resources.buffers.waiting_bytes = resources.headroom.fitted(resources.buffers.waiting_bytes);
    let (resources, deadline) = (Arc::new(resources), &*deadline);
    let (turns, headroom, is_lone) = (&Turns::of_process(), &resources.headroom, groups.len() == 1);
    let homes = groups.iter().map(|(name, it)| (result_name(name), it.0.id));
    let homes = HashMap::<_, _>::from_iter(homes);
    let tasks = stream::iter(groups).map(|(name, (spec, gates))| {
        let (client, libraries, resources) = (client.clone(), libraries.clone(), resources.clone());
        let (job, file) = (reported.clone(), name.clone());
        let lineage = atlas.lineage(spec);
        let size = stored_gates(
            client.clone(),
            lineage.sources.clone(),
            lineage.home.clone(),
        );
        let source = (files.as_mut()).map(|files| files.remove(&result_name(&name)));
        let work = async move {
            let source = source.map(|it| it.context("its file is not among the --inputs"));
            fetch_one(
                &client,
                &libraries,
                (Some((&job, &file)), &file, source.transpose()?),
                &lineage,
                &resources,
            )
            .await
        };
        async move {
            let task = async {
                let stored = if is_lone { None } else { size.await };
                let gates = gates.map(|it| it.max(stored.unwrap_or(0)));
                // A lone circuit endangers no other, so it is tried whatever its size.
                turns.admit(gates.filter(|_| !is_lone).unwrap_or(0))?;
                let _turn = (turns.take(gates.filter(|_| headroom.admit_work().is_ok()))).await;
                tokio::spawn(work).await?
            };
            let fetched = deadline
                .within(Task::SmallWait, "it was fetched", task)
                .await;
            fetched
                .with_context(|| name.clone())
                .map_err(|error| failure(&name, &error))
        }
    });
    let mut fetched: Vec<_> = tasks.buffer_unordered(UNDER_WAY).collect().await;
    let (reports, costs): (Vec<_>, Vec<_>) = (fetched.iter_mut().flatten())
        .filter_map(|(Finished { report, .. }, _, best)| {
            let cost = (homes[&report.name], best.unrecorded()?);
            Some((report, cost))
        })
        .unzip();
    let record = async { Ok(note_costs(client, job, Announcement::Read, &costs).await?) };
    let recorded = deadline
        .within(Task::SmallWait, "they were saved", record)
        .await;
    if let Some(cause) = recorded.err().filter(|_| !costs.is_empty()) {
        tracing::warn!("cannot record the costs that were read: {cause:#}");
        reports.into_iter().for_each(|it| it.stale = true);
    }
    if let Some((_, library, _)) = fetched.iter().flatten().next() {
        report.name_library(library);
    }
    let gone_back = fetched
        .iter()
        .flatten()
        .filter(|(.., best)| best.has_gone_back);
    report
        .failures
        .extend(gone_back.map(|(Finished { report, .. }, ..)| Failure {
            name: report.name.clone(),
            error: Loss::Result(report.name.clone()).describe(job),
        }));
    report.seconds = Some(started.elapsed().as_secs_f64());
    let outcomes = fetched
        .into_iter()
        .map(|fetched| fetched.map(|(finished, ..)| finished));
    let concluded = conclude(&mut report, outcomes.collect(), out);
    resources.uncarried.settle();
    resources.out.sweep();
    concluded.map(|_| report)
}

/// Writes the best of what `reader` has surveyed into `out`, under this `name`, and returns what it has written.
/// For a job's group, that is what `fetch` would write.
/// The group of a job that [needs its files](crate::needs_its_files) must be given its `input`.
pub async fn fetch_circuit(
    client: &Client,
    reader: &BestReader,
    input: Option<&Path>,
    (out, name): (&Path, &str),
) -> anyhow::Result<(CircuitBest, Arc<Library>)> {
    let resources = Arc::new(Resources::new(
        out,
        1,
        rayon::current_num_threads(),
        false,
        true,
    )?);
    let (libraries, (lineage, listing)) = (Libraries::default(), reader.surveyed());
    let source = input.map(|path| Source {
        path: path.into(),
        pairs: Pairs::Stored,
    });
    // A group from `store create` is written in the gates that it is stored in.
    let searched = listing.filter(|it| !it.job.starts_with(UNSEARCHED_JOB));
    let job = searched.map(|it| (Reported::of(client, &it.job), it.name.clone()));
    let fetched = fetch_one(
        client,
        &libraries,
        (
            job.as_ref().map(|(job, circuit)| (job, &**circuit)),
            name,
            source,
        ),
        lineage,
        &resources,
    )
    .await;
    let (finished, library, mut best) = fetched?;
    if finished.report.stale {
        best.mark_stale();
    } else if let Some(listing) = listing {
        best.record(client, &listing.job, lineage.home.id).await;
    }
    // A result may be spelt in other gates than those that were searched.
    let after = finished.report.after;
    best.cost = best.cost.map(|_| Cost::new(after.two_qubit, after.gates));
    Ok((best, library))
}

/// The group of each circuit by name, and its gates if they have been announced.
type Groups = BTreeMap<String, (GroupSpec, Option<u64>)>;

/// Also returns the inputs that have no group, and says so if the catalogue `lacks_entries` of the job.
fn groups_of(
    client: &Client,
    id: &str,
    lacks_entries: bool,
) -> anyhow::Result<(Groups, Vec<Failure>)> {
    let catalogue = client.catalogue();
    let catalogue = catalogue.borrow();
    let Some(job) = catalogue.jobs().get(id) else {
        bail!("there is no job {id}; `regraft status` lists the jobs");
    };
    ensure!(!job.deleted, "job {id} was deleted");
    let (mut groups, mut names, mut expected) = (BTreeMap::new(), BTreeSet::new(), 0);
    let sized = |it: Entry| {
        // A size that no circuit can have says nothing.
        let gates = u64::try_from(it.cost.gates).ok();
        let gates = gates.filter(|&gates| gates <= Circuit::MAX_GATES as u64);
        (it.name, (it.spec, gates))
    };
    for announcement in Announcement::of(job) {
        match announcement {
            Announcement::Open(part) => {
                expected = part.job_circuits as usize;
                groups.extend(part.circuits.into_iter().map(sized));
            }
            Announcement::Round(round) => {
                expected = round.part.job_circuits as usize;
                groups.extend([sized(round.home)]);
            }
            Announcement::Inputs(part) => names.extend(part),
            Announcement::Closed
            | Announcement::Elapsed(_)
            | Announcement::Ended(_)
            | Announcement::Founded(..)
            | Announcement::Reached(_)
            | Announcement::Final(_)
            | Announcement::Read(_)
            | Announcement::Staged(_)
            | Announcement::Unsaved(_)
            | Announcement::Carrying(_)
            | Announcement::Carried(..)
            | Announcement::Written(_)
            | Announcement::Spare(_) => {}
        }
    }
    // An input is sent once it is announced. Until then its group may be partial, and gets no search.
    for Listing { name, spec, .. } in homes(job) {
        if lacks_entries || !names.contains(name) {
            groups
                .entry(name.clone())
                .or_insert_with(|| (spec.clone(), None));
        }
    }
    names.retain(|name| !groups.contains_key(name));
    let unnamed = expected.saturating_sub(groups.len() + names.len());
    let absent = |name| Failure {
        error: format!(
            "{name} has not been sent: its client could not read it, stopped first, or is still at it"
        ),
        name,
    };
    let mut failures: Vec<Failure> = names.into_iter().map(absent).collect();
    failures.extend((unnamed > 0).then(|| Failure {
        name: String::new(),
        error: format!("{unnamed} of the job's {expected} inputs are not in the store"),
    }));
    failures.extend(lacks_entries.then(|| Failure {
        name: String::new(),
        error: Loss::Entries.describe(id),
    }));
    Ok((groups, failures))
}

/// The gates in the root of a circuit's own group. Unlike its announced cost, that counts fences.
async fn stored_gates(client: Client, sources: Sources, home: GroupSpec) -> Option<u64> {
    let client = client.with_patience(COUNTER_PATIENCE);
    let spec = sources.of(&client, &home, &[]).await;
    let root = client.root(&spec).await.ok()?;
    let head = client.blobs(&spec, root.circuit.get(..1)?).await.ok()?;
    let mut sizes = Reader::new(&head);
    sizes.u32().and_then(|_wires| sizes.varint()).ok()
}

pub(crate) fn result_name(circuit: &str) -> String {
    format!("{}.qasm", circuit.strip_suffix(".qasm").unwrap_or(circuit))
}

/// Reads a circuit's input. That of one which was cut at once is joined from its first round, whose
/// roots are left in `known`. Also tells whether the `file` has changed its coupling.
async fn original_of(
    client: &Client,
    libraries: &Libraries,
    (name, spec, rounds): (&str, &GroupSpec, &Rounds),
    (sources, known): (&Sources, &mut KnownRoots),
    file: Option<Source>,
) -> anyhow::Result<(Original, bool)> {
    let (spec, root) = &sources.of_root(client, spec).await?;
    let blobs = |ids| client.blobs(spec, ids);
    let (library, circuit, frame, coupling) = tokio::try_join!(
        blobs(&root.library_text),
        blobs(&root.circuit),
        blobs(&root.frame),
        blobs(&root.coupling)
    )?;
    let StoredFrame {
        placement,
        baseline,
        unlowered,
        frame,
        regions: mut rest,
    } = block_in_place(|| StoredFrame::decode(&frame))?;
    let circuit = if rest.is_empty() {
        block_in_place(|| Root::decode_circuit(&circuit))?
    } else {
        let first = rounds.iter().find(|round| round.number() == 1);
        let first = first.context("its first round is unknown")?;
        let specs: Vec<_> = first.regions().map(|(spec, _)| spec.clone()).collect();
        let roots = specs.iter().map(|spec| sources.root(client, spec));
        let roots = try_join_all(roots.collect::<Vec<_>>()).await?;
        known.extend(specs.iter().map(|spec| spec.id).zip(roots.clone()));
        block_in_place(|| rejoin(&mut rest, &roots))?
    };
    let mut program = Program { circuit, frame };
    block_in_place(|| {
        let checker = libraries.checker(&library).map_err(anyhow::Error::msg)?;
        let held = Held::release(&mut program.circuit, checker.library().gate_set());
        let coupling = Root::decode_coupling(&coupling)?.map(Arc::new);
        let mut original = Original::new(program, checker.clone(), coupling.clone());
        (original.held, original.baseline) = (held, baseline);
        original.is_layout_free = placement.is_some();
        if let Some(bytes) = placement.filter(|it| !it.is_empty()) {
            let (input, block) = Placement::decode(bytes, checker.clone())?;
            match file {
                Some(file) => original = file.check_placed(original, input, block)?,
                None => {
                    original.placement = Some(Placement::leading_to(&original, input, block)?.0)
                }
            }
        } else if let Some(file) = file {
            original = file.check(original)?;
        } else if let Some(declared) = unlowered
            && (original.directions().first_against(&declared.circuit)).is_none()
        {
            original.baseline = Baseline::of_declared(&declared, checker.library().result_gates())?;
        }
        let gates = checker.library().gate_set();
        if original.held.is_empty()
            && Effects::of(&original.frame).statements() > 0
            && !Held::syndrome_extraction(&original.given().program(), gates).is_empty()
        {
            tracing::warn!(
                "{name}: its job did not keep its syndrome extraction, so a code may have lost its \
                 distance; optimise it again if faults matter"
            );
        }
        let has_other_coupling = original.coupling != coupling;
        Ok((original, has_other_coupling))
    })
}

/// The best of `lineage`, after a few reads if replicas may be coming back.
async fn look_at(client: &Client, lineage: &Lineage) -> CircuitBest {
    let mut best = lineage
        .best(client, HashMap::new(), client.patience())
        .await;
    for _ in 1..LOOKS {
        if best.freshness().is_stale() && (lineage.is_complete() || best.silence.is_some()) {
            tokio::time::sleep(PAUSE).await;
            best = lineage.best(client, best.regions, client.patience()).await;
        }
    }
    best
}

/// The `job` comes with the circuit's name in it. Also returns the circuit's library, and what has been written.
async fn fetch_one(
    client: &Client,
    libraries: &Libraries,
    (job, name, file): (Option<(&Reported, &str)>, &str, Option<Source>),
    lineage: &Lineage,
    resources: &Arc<Resources>,
) -> anyhow::Result<(Finished, Arc<Library>, CircuitBest)> {
    let (spec, rounds) = (&lineage.home, &lineage.rounds);
    ensure!(
        Path::new(name).file_name().is_some_and(|file| file == name),
        "that is not a file name"
    );
    let name = result_name(name);
    let (sources, mut known) = (lineage.sources.clone(), KnownRoots::new());
    let original = original_of(
        client,
        libraries,
        (&name, spec, rounds),
        (&sources, &mut known),
        file,
    );
    let (mut original, has_other_coupling) = original.await?;
    if job.is_none() {
        original.baseline.ignore_depth();
    }
    let subject = block_in_place(|| Subject::of(name, original, resources))?;
    subject.whole().spec.get_or_init(|| spec.clone());
    if let Some((group, gain)) = job.and_then(|(it, _)| it.carried(&rounds.groups(spec))) {
        subject
            .carried
            .get_or_init(|| (Some(group), gain.two_qubit));
    }
    let following = Following {
        client: client.clone(),
        subject: Arc::new(subject),
        standing: Arc::new(Standing::new(Instant::now())),
        resources: resources.clone(),
        ticket: Arc::default(),
        sources: Arc::new(sources),
    };
    let subject = &following.subject;
    let best = look_at(client, lineage).await;
    let trouble = following.attain((spec, rounds), &best, &known).await;
    drop(known);
    following.note_bests((spec, rounds), &best);
    // Without an answer, the bare input would pass for the best that is saved.
    if subject.cost() == subject.input_cost {
        let silence = best
            .silence
            .clone()
            .map_or(Ok(()), |cause| Err(cause.into()));
        trouble
            .and(silence)
            .context("cannot read its best result")?;
    } else if let Err(cause) = trouble {
        tracing::warn!("cannot follow {}: {cause:#}", subject.name);
    }
    let best = best.checked(subject.cost());
    let mut freshness = best.freshness();
    if let Some((Reported { job, .. }, _)) =
        job.filter(|_| freshness.is_stale() && lineage.is_complete())
    {
        let _may_be_out_of_reach = client
            .with_patience(COUNTER_PATIENCE)
            .read_catalogue()
            .await;
        ensure!(
            !client.catalogue().borrow().is_deleted(job),
            "job {job} was deleted"
        );
    }
    let mut pair = block_in_place(|| subject.stage())?;
    let noted_as = |circuit| match has_other_coupling {
        true => name_on(
            &result_name(circuit),
            subject.original().coupling.as_deref(),
        ),
        false => result_name(circuit),
    };
    if let Some((reported, circuit)) = job
        && let Err(cause) = reported
            .keep_to((&following, noted_as(circuit)), (lineage, &best), &mut pair)
            .await
    {
        tracing::warn!(
            "another fetch of {} may be cheaper: {cause:#}",
            subject.name
        );
        freshness = Freshness::default();
    }
    let report = block_in_place(|| subject.publish(pair, StopReason::Fetched, freshness))?;
    let (before, after) = (report.before.non_clifford, report.after.non_clifford);
    if after.exceeds(before) {
        tracing::warn!(
            "{}: its saved best has more T gates or other rotations than its input; optimise it again \
             for a result that has not",
            report.name
        );
    }
    let best = match subject.has_forgone_a_gain() {
        true => best.checked(subject.input_cost),
        false => best,
    };
    let counters = last_counts(client, subject, resources, COUNTER_PATIENCE).await;
    let library = subject.original().checker.library().clone();
    Ok((
        Finished::new(report, subject, counters, resources)?,
        library,
        best,
    ))
}
