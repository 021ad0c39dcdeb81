//! What the leader logs for an operator: jobs that begin and end, takeovers and repairs.

use std::collections::BTreeMap;

use regraft_control::{Circuit, Command, Ending, Job, JobKey, NodeId, Outcome, State};

/// Tells what each proposal has changed. Users' names are quoted, so that none can pose as a line of the log.
pub(crate) struct Events {
    /// The jobs that ran after the last proposal, each as it is named.
    running: BTreeMap<JobKey, String>,
    /// What to say if the command at each of these places succeeds.
    expected: Vec<(usize, String)>,
}

fn title(job: &Job) -> String {
    match &job.submission.name {
        Some(name) => format!("job {} {name:?}", job.submission.id),
        None => format!("job {}", job.submission.id),
    }
}

fn running(state: &State) -> impl Iterator<Item = (JobKey, &Job)> {
    let jobs = state.jobs().iter().map(|(&key, job)| (key, job));
    jobs.filter(|(_, job)| job.finished_ms.is_none() && !job.circuits.is_empty())
}

fn ending(job: Option<&Job>) -> String {
    let Some(job) = job else {
        return "was deleted while it ran".into();
    };
    let is_final = |it: &&Circuit| matches!(it.ending, Some(Ending::Final(..)));
    let (finals, all) = (
        job.listed().iter().filter(is_final).count(),
        job.listed().len(),
    );
    let took_ms = job
        .finished_ms
        .unwrap_or(0)
        .saturating_sub(job.submitted_ms);
    format!(
        "has ended after {:.1} s, with {finals} of {all} results final",
        took_ms as f64 / 1e3
    )
}

/// What `command` would do to `state`, if that is worth a line.
fn describe(state: &State, command: &Command) -> Option<String> {
    let name = |node: NodeId| Some(&state.node(node).ok()?.profile.name);
    let job = |key| {
        state
            .jobs()
            .get(&key)
            .map_or_else(|| "a deleted job".into(), title)
    };
    let (group, repair) = match command {
        Command::Assign(fence, to) => {
            let circuit = state.circuit(fence.circuit).ok()?;
            // Its upload has begun the first epoch.
            (circuit.owner.is_some() || circuit.epoch > 1).then_some(())?;
            let (job, to) = (job(fence.circuit.job), name(*to)?);
            return Some(format!("{job}: takeover of {:?} by {to}", circuit.name));
        }
        Command::Reseat { group, to, .. } | Command::Widen(group, to) => {
            (group, format!("a replica is copied to {}", name(*to)?))
        }
        Command::Succeed { group, .. } => (group, "it goes on from its surviving replicas".into()),
        _ => return None,
    };
    let group = state.group(*group).ok()?;
    Some(format!(
        "{}: repair of {:?}: {repair}",
        job(group.job),
        group.name
    ))
}

impl Events {
    /// For a leader that begins with `state`.
    pub fn after(state: &State) -> Self {
        Self {
            running: running(state).map(|(key, job)| (key, title(job))).collect(),
            expected: Vec::new(),
        }
    }

    /// Looks at `commands` before they are proposed.
    pub fn expect(&mut self, state: &State, commands: &[Command]) {
        let lines = commands.iter().map(|it| describe(state, it)).enumerate();
        self.expected = lines.filter_map(|(place, it)| Some((place, it?))).collect();
    }

    /// The lines for those commands, which have had these `outcomes` and led to `state`.
    pub fn lines(&mut self, state: &State, outcomes: &[Outcome]) -> Vec<String> {
        let has_succeeded = |it: &(usize, _)| matches!(outcomes.get(it.0), Some(Ok(_)));
        let done = self.expected.drain(..).filter(has_succeeded);
        let mut lines = Vec::from_iter(done.map(|it| it.1));
        self.running.retain(|key, title| {
            let job = state.jobs().get(key);
            let has_ended = job.is_none_or(|it| it.finished_ms.is_some());
            lines.extend(has_ended.then(|| format!("{title} {}", ending(job))));
            !has_ended
        });
        for (key, job) in running(state) {
            self.running.entry(key).or_insert_with(|| {
                let (circuits, seconds) = (job.listed().len(), job.submission.time_ms as f64 / 1e3);
                lines.push(format!(
                    "{} has started, with {seconds} s for {circuits} inputs",
                    title(job)
                ));
                title(job)
            });
        }
        lines
    }
}
