//! What the circuits of one job share in its client, and the reading of each.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Context;
use regraft_job::learned::Learned;
use regraft_owner::{
    JobLibraries, JobLibrary, LayoutChoice, Limit, Placing, Precedent, Room, lower_after,
    read_whole,
};
use regraft_qasm::Basis;
use regraft_rules::RulesChoice;

use crate::deadline::{Deadline, Task};
use crate::inputs::{self, InputFile};
use crate::intake::{self, Intake};
use crate::memory::{self, Crowded, Memory};
use crate::options::Options;
use crate::readers::Readers;
use crate::resources::Resources;
use crate::sources::{Marks, Sources};
use crate::standing::Standing;
use crate::subject::Subject;

/// Rewrites to start from are checked until this part of the time has passed. The rest are not used.
const REWRITE_CHECKS_PER_TIME: u32 = 3;

/// What the work on every circuit of one job shares.
pub(crate) struct Session {
    pub options: Options,
    pub libraries: JobLibraries,
    /// The file of `--rewrites`, until it is saved.
    pub learned: parking_lot::Mutex<Option<Learned>>,
    pub sources: Arc<Sources>,
    /// What bounds the circuits that a timed batch holds at once.
    pub memory: Option<Memory>,
    /// A lone input has none.
    pub intake: Option<Intake>,
    /// When its present turn began, how long that lasts, and how many circuits it has.
    pub turn: parking_lot::Mutex<Option<(Duration, Duration, usize)>>,
    pub standing: Arc<Standing>,
    pub resources: Arc<Resources>,
}

impl Session {
    /// Finds the inputs, makes the output folder and loads the rewrites.
    pub fn open(
        mut options: Options,
        standing: Arc<Standing>,
        deadline: Arc<Deadline>,
        time: Option<Duration>,
    ) -> anyhow::Result<(Arc<Self>, Vec<InputFile>)> {
        let inputs = inputs::list(&options.inputs, &options.out)?;
        let marks = Marks::begin(&options.out, options.from.as_deref());
        let libraries = JobLibraries::default();
        if let RulesChoice::Named(library) = &options.recipe.rules {
            libraries.get(library);
        }
        let learned = options.rewrites.as_deref();
        let learned =
            (learned.map(|path| Learned::load(path, &options.recipe.rules))).transpose()?;
        let (circuits, keeps_steps) = (inputs.len(), learned.is_some());
        // A lone input endangers no other, so it is tried whatever its size.
        let is_held_at_once = time.is_some() && circuits > 1;
        let memory = (is_held_at_once.then(|| Memory::for_batch(&mut options))).flatten();
        let intake = (memory::for_reading(memory.as_ref()).filter(|_| circuits > 1))
            .map(|(bytes, bytes_per_gate)| Intake::new(bytes, bytes_per_gate, options.threads));
        let resources = Resources::within(
            deadline,
            &options.out,
            circuits,
            options.threads,
            keeps_steps,
            options.force,
        )?;
        let resources = Arc::new(resources);
        let session = Self {
            memory,
            intake,
            turn: Default::default(),
            sources: Sources::open(&options, &inputs, marks, resources.clone()).into(),
            resources,
            options,
            libraries,
            learned: learned.into(),
            standing,
        };
        Ok((Arc::new(session), inputs))
    }

    /// Checks the rewrites of `library`, unless an earlier input of it has done so.
    fn check_rewrites(&self, library: &JobLibrary) {
        let goes_on = || {
            let has_time = match self.options.limit {
                Limit::Time(time) => self.standing.elapsed() < time / REWRITE_CHECKS_PER_TIME,
                Limit::Tries(_) => true,
            };
            has_time && !self.standing.is_interrupted()
        };
        library.rewrites.get_or_init(|| {
            (self.learned.lock().as_mut())
                .map_or_else(Vec::new, |it| it.check(&library.checker, goes_on))
        });
    }

    /// Does [`InputFile::knock`] in a turn of `readers`. A file that stalls must hold no turn for memory.
    pub async fn knock(&self, input: &InputFile, readers: &Readers) -> anyhow::Result<()> {
        let (task, file) = (Task::reading(input.gates), input.clone());
        let knock = move || {
            file.knock();
            Ok(())
        };
        (readers.wait_for(self.resources.deadline.run(task, "it was read", knock))).await
    }

    /// Reads and lowers `input` in a turn of `readers`, unless the time for that runs out. A lone one
    /// that leaves no memory for a local search ends the job. One of a batch fails with
    /// [`intake::Outgrown`] if it has more than `most_gates`.
    pub async fn read(
        self: &Arc<Self>,
        input: InputFile,
        readers: &Readers,
        most_gates: usize,
    ) -> anyhow::Result<(Subject, Duration)> {
        let read = self.try_read(input.clone(), readers, most_gates).await;
        read.inspect_err(|error| {
            if !error.is::<intake::Outgrown>() && !error.is::<Crowded>() {
                self.resources.note_failed(&input);
            }
        })
    }

    /// Finds the diffs that `subject` starts from.
    pub async fn carry_to(&self, subject: &Subject) {
        let start = (self.sources)
            .carry_to(subject.destination.clone(), &self.standing)
            .await;
        *subject.start.lock() = start;
    }

    async fn try_read(
        self: &Arc<Self>,
        input: InputFile,
        readers: &Readers,
        most_gates: usize,
    ) -> anyhow::Result<(Subject, Duration)> {
        let (deadline, task) = (&self.resources.deadline, Task::reading(input.gates));
        let (session, file) = (self.clone(), input.clone());
        let (text, _room, fitting) = match &self.intake {
            Some(intake) if file.bytes() >= intake::TINY_FILE_BYTES => {
                intake.watch(&file, self.knock(&file, readers)).await?;
                let (text, room, fitting) = intake.text(&file, readers, &self.resources).await?;
                (text, Some(room), fitting)
            }
            _ => {
                let text = deadline.run(task, "it was read", move || file.text());
                (readers.wait_for(text).await?, None, usize::MAX)
            }
        };
        let lower = move || match session.lower(&input, text, most_gates.min(fitting)) {
            Err(error) if error.is::<intake::Outgrown>() && fitting <= most_gates => anyhow::bail!(
                "{}: it would not fit in memory: only {fitting} gates fit beside its text",
                input.path.display()
            ),
            lowered => lowered,
        };
        let (subject, took) = deadline.run(task, "it was read", lower).await?;
        if self.standing.circuits().1 == 1
            && let Some(fault) = self.resources.headroom.lack_for_search(subject.size())?
        {
            self.standing.halt(fault);
        }
        Ok((subject, took))
    }

    /// Lowers the `text` of `input` into the library's gates. Also returns how long that took.
    fn lower(
        &self,
        input: &InputFile,
        text: Vec<u8>,
        most_gates: usize,
    ) -> anyhow::Result<(Subject, Duration)> {
        let path = input.path.display();
        let read = |text: &[u8], gates: &Basis| match &self.intake {
            Some(intake) => intake.read(text, gates, most_gates),
            None => read_whole(text, gates),
        };
        let Options {
            recipe,
            limit,
            threads,
            ..
        } = &self.options;
        let recipe = &input.recipe(recipe);
        let mut lowered = lower_after(
            &Precedent::Proofs(&self.sources.proofs),
            text,
            (recipe, &self.libraries),
            read,
        )
        .with_context(|| path.to_string())?;
        lowered.input.source = Some(input.path.clone());
        if recipe.layout == LayoutChoice::Free {
            lowered.earlier = (self.sources)
                .proof_for_layout(input.stem(), (&lowered, recipe))
                .unwrap_or(None);
        }
        let (job_library, took) = (lowered.library.clone(), lowered.took);
        self.check_rewrites(&job_library);
        let (began, limit, circuits) = match *self.turn.lock() {
            Some((began, time, circuits)) => (began, Limit::Time(time), circuits),
            None => (Duration::ZERO, *limit, self.standing.circuits().1),
        };
        let (name, warn) = (&path.to_string(), &|it| tracing::warn!("{it}"));
        lowered.warning(name, recipe).into_iter().for_each(warn);
        let placing = Placing {
            name,
            limit,
            elapsed: self.standing.elapsed().saturating_sub(began),
            cores: *threads as f64 / circuits.max(1) as f64,
            room: Room {
                spare_bytes: &|| self.resources.headroom.spare_bytes().unwrap_or(u64::MAX),
                sharers: circuits.min(*threads),
            },
            stop: &self.standing.interrupted,
            warn,
        };
        let original = lowered
            .place(recipe, &placing)
            .with_context(|| path.to_string())?;
        let share = (self.memory.as_ref()).map(|it| it.take(original.size));
        let share = share.transpose().with_context(|| path.to_string())?;
        let began = Instant::now() - took;
        let mut subject = Subject::of(input.name.clone(), original, &self.resources)?;
        subject.memory = share;
        job_library.circuits.fetch_add(1, Relaxed);
        self.standing
            .before
            .fetch_add(subject.input_cost.two_qubit, Relaxed);
        Ok((subject, began.elapsed()))
    }
}
