//! What the circuits of one job share in its client, and the reading of each.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use regraft_circuit::limits::MAX_GATES;
use regraft_circuit::{
    Coupling, Era, GateSet, Held, Program, Vocabulary, read_input_within, read_qasm_as_in,
};
use regraft_job::learned::Learned;
use regraft_owner::{Baseline, Original};
use regraft_rules::{Library, RulesChoice};

use crate::deadline::{Deadline, Task};
use crate::inputs::{self, InputFile, fits_once_spelt};
use crate::intake::{self, Intake};
use crate::libraries::{JobLibraries, JobLibrary};
use crate::memory::{self, Memory};
use crate::options::{CouplingChoice, LayoutChoice, Limit, Options, Place, Syndromes};
use crate::placing::suits;
use crate::readers::Readers;
use crate::resources::Resources;
use crate::sources::{Marks, Sources};
use crate::standing::Standing;
use crate::subject::Subject;

/// Rewrites to start from are checked until this part of the time has passed. The rest are not used.
const REWRITE_CHECKS_PER_TIME: u32 = 3;

/// So much of a long file is read to guess its library, with room for so many gates.
const HEAD_BYTES: usize = 32 << 10;
const HEAD_GATES: usize = 32 << 10;

/// The gates that a long `text` begins with. If the rest has no others, it need be lowered only once.
fn first_gates(text: &[u8]) -> Option<Vocabulary> {
    (text.len() > 2 * HEAD_BYTES).then_some(())?;
    let last = text[..HEAD_BYTES].iter().rposition(|&byte| byte == b';')?;
    let head = read_input_within(&text[..=last], &GateSet::nam(), HEAD_GATES);
    Some(head.ok()??.1)
}

/// What the work on every circuit of one job shares.
pub(crate) struct Session {
    pub options: Options,
    pub libraries: JobLibraries,
    /// The file of `--rewrites`, until it is saved.
    pub learned: Mutex<Option<Learned>>,
    pub sources: Sources,
    /// What bounds a batch that is held all at once.
    pub memory: Option<Memory>,
    /// A lone input has none.
    pub intake: Option<Intake>,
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
        let from = options.from.as_deref();
        let marks = from.map_or_else(Marks::default, |from| Marks::begin(&options.out, from));
        let libraries = JobLibraries::default();
        if let RulesChoice::Named(library) = &options.rules {
            libraries.get(library);
        }
        let learned = options.rewrites.as_deref();
        let learned = (learned.map(|path| Learned::load(path, &options.rules))).transpose()?;
        let (circuits, keeps_steps) = (inputs.len(), learned.is_some());
        // A lone input endangers no other, so it is tried whatever its size.
        let is_held_at_once = time.is_some() && circuits > 1;
        let memory = (is_held_at_once.then(|| Memory::for_batch(&mut options))).flatten();
        let intake = (memory::for_reading(memory.as_ref()).filter(|_| circuits > 1))
            .map(|(bytes, bytes_per_gate)| Intake::new(bytes, bytes_per_gate, options.threads));
        let mut resources = Resources::within(
            deadline,
            &options.out,
            circuits,
            options.threads,
            keeps_steps,
            options.force,
        )?;
        resources.is_on_a_map = Some(matches!(options.coupling, CouplingChoice::Fixed(_)));
        let resources = Arc::new(resources);
        let session = Self {
            memory,
            intake,
            sources: Sources::open(&options, &inputs, marks, resources.clone()),
            resources,
            options,
            libraries,
            learned: learned.into(),
            standing,
        };
        Ok((Arc::new(session), inputs))
    }

    /// What the circuits of `library` share. The first call checks its rewrites.
    fn library_with_rewrites(&self, library: &Arc<Library>) -> Arc<JobLibrary> {
        let (library, standing) = (self.libraries.get(library), &self.standing);
        let goes_on = || {
            let has_time = match self.options.limit {
                Limit::Time(time) => standing.elapsed() < time / REWRITE_CHECKS_PER_TIME,
                Limit::Tries(_) => true,
            };
            has_time && !standing.interrupted.load(Relaxed)
        };
        library.rewrites.get_or_init(|| {
            (self.learned.lock().as_mut())
                .map_or_else(Vec::new, |it| it.check(&library.checker, goes_on))
        });
        library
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
        let read = self.try_read(input, readers, most_gates).await;
        read.inspect_err(|error| {
            if !error.is::<intake::Outgrown>()
                && self.resources.deadline.cause(Task::Wait).is_none()
            {
                self.resources.uncarried.note_failed();
            }
        })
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
            && matches!(self.options.place, Place::Here)
            && let Some(fault) = self.resources.headroom.lack_for_search(subject.size())?
        {
            self.standing.halt(fault);
        }
        Ok((subject, took))
    }

    /// Lowers `text` for the library that its gates call for. Also returns when that would have begun, had
    /// the library been known and loaded.
    fn lower_into_its_library(
        &self,
        text: &[u8],
        most_gates: usize,
    ) -> anyhow::Result<(Program, Vocabulary, Arc<JobLibrary>, Instant)> {
        let read = |gates: &GateSet| {
            let began = Instant::now();
            let (program, vocabulary) = match &self.intake {
                Some(intake) => intake.read(text, gates, most_gates)?,
                None => read_input_within(text, gates, MAX_GATES)?.expect("it has all the room"),
            };
            anyhow::Ok((program, vocabulary, began.elapsed()))
        };
        let rules = &self.options.rules;
        let for_a_device = || {
            let gates = first_gates(text)?;
            let device = gates.device_gates()?;
            Some((
                Some(device),
                read(rules.for_circuit(&gates).gate_set()).ok()?,
            ))
        };
        let (device, (mut program, vocabulary, mut took)) = match rules {
            RulesChoice::Named(library) => (None, read(library.gate_set())?),
            RulesChoice::Auto => match for_a_device() {
                Some(reading) => reading,
                None => (None, read(&GateSet::nam())?),
            },
        };
        let library = rules.for_circuit(&vocabulary);
        if matches!(rules, RulesChoice::Auto) && vocabulary.device_gates() != device {
            drop(program);
            (program, _, took) = read(library.gate_set())?;
        }
        Ok((
            program,
            vocabulary,
            self.library_with_rewrites(&library),
            Instant::now() - took,
        ))
    }

    /// Lowers the `text` of `input` into the library's gates. Also returns how long that took.
    fn lower(
        &self,
        input: &InputFile,
        text: Vec<u8>,
        most_gates: usize,
    ) -> anyhow::Result<(Subject, Duration)> {
        let path = input.path.display();
        let lowered = self.lower_into_its_library(&text, most_gates);
        let (program, vocabulary, job_library, began) =
            lowered.with_context(|| path.to_string())?;
        let terms = self.with_its_terms(input, program, &text, &job_library);
        let (mut original, is_routed) = terms.with_context(|| path.to_string())?;
        let is_named = matches!(self.options.rules, RulesChoice::Named(_));
        original.baseline = Baseline::new(&original, (&text, &vocabulary), is_named)?;
        let text = original.frame.has_misread_calls().then_some(text);
        let took = began.elapsed();
        if self.options.layout == LayoutChoice::Free {
            let placed = self
                .place(original, is_routed, &job_library)
                .or_else(|cause| {
                    // A call that the device cannot run as it is gets the meaning that its include gives it.
                    let (text, gates) =
                        (text.ok_or(cause)?, job_library.checker.library().gate_set());
                    let (program, _) = read_qasm_as_in(&text, gates, Era::Second)?;
                    let (lowered, is_routed) =
                        self.with_its_terms(input, program, &text, &job_library)?;
                    self.place(lowered, is_routed, &job_library)
                });
            original = placed.with_context(|| path.to_string())?;
        }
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

    /// The `program` that was read from the `text` of `input`, with its pairs and its held gates. Also says
    /// whether it lies on those pairs.
    fn with_its_terms(
        &self,
        input: &InputFile,
        program: Program,
        text: &[u8],
        job_library: &JobLibrary,
    ) -> anyhow::Result<(Original, bool)> {
        let library = job_library.checker.library();
        let pairs = (self.options.coupling).for_input(&program, library, text)?;
        ensure!(
            fits_once_spelt(&program.circuit, library, job_library.growth, MAX_GATES),
            "in the library's gates, the circuit is over the limit of {MAX_GATES} gates"
        );
        let is_routed = match &self.options.coupling {
            CouplingChoice::Fixed(map) => match check_routed(&program, map) {
                Err(error) if self.options.layout == LayoutChoice::Keep => return Err(error),
                checked => checked.is_ok(),
            },
            _ => true,
        };
        let held = match self.options.syndromes {
            Syndromes::Keep => Held::syndrome_extraction(&program, library.gate_set()),
            Syndromes::Free => Held::default(),
        };
        let coupling = pairs.map(|it| Arc::new(it.kept));
        let mut original = Original::new(program, job_library.checker.clone(), coupling);
        (original.held, original.source) = (held, Some(input.path.clone()));
        if let CouplingChoice::Fixed(map) = &self.options.coupling
            && self.options.layout == LayoutChoice::Keep
            && !suits(&original, map)
        {
            tracing::warn!(
                "the map is taken to have no directions for {}, which has a gate against the listed \
                 order. For a one-way device give --layout free, which turns such gates; for any \
                 other list each pair in both orders",
                input.path.display()
            );
        }
        Ok((original, is_routed))
    }
}

/// Checks that all the two-qubit gates of `program` lie on the pairs of `map`.
fn check_routed(program: &Program, map: &Coupling) -> anyhow::Result<()> {
    let pairs = Coupling::of_circuit(&program.circuit).pairs();
    if let Some((a, b)) = pairs.into_iter().find(|&(a, b)| !map.allows(a, b)) {
        bail!(
            "it is not routed: qubits {a} and {b} share a gate, but are not coupled; give \
             --layout free to place and route it"
        );
    }
    Ok(map.check_fences(&program.frame)?)
}
