//! What the leader answers.

use std::collections::BTreeSet;
use std::time::Duration;

use regraft_control::{
    Command, Fate, Fence, JobFence, JobKey, NewGroup, NodeId, Outcome, Refusal, State, Version,
};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::leader::{Waiting, Work, next_voters};
use crate::log::Log;
use crate::machine::split_contact;
use crate::message::{Answer, Beat, Error, Orders, Overview, Position, Recency, Request};
use crate::promises::{await_disks, is_promise};
use crate::term::Term;

/// How often a new leader looks whether it can place a group.
const HOLDERS_GAP: Duration = Duration::from_millis(10);
const NAMED_WORKERS: usize = 8;

/// A leader at work.
pub(crate) struct Leader<'a> {
    pub address: &'a str,
    pub log: &'a Log,
    pub term: &'a Term,
}

impl Leader<'_> {
    /// Answers a request of so many `bytes`.
    pub async fn answer(&self, request: Request, bytes: usize) -> Result<Answer, Error> {
        let log = self.log;
        Ok(match request {
            Request::Propose(commands) if commands.iter().any(is_promise) => {
                // Its first groups will wait for the verdicts.
                if commands
                    .iter()
                    .any(|it| matches!(it, Command::Submit(..) | Command::SubmitPart { .. }))
                {
                    log.glance(|state, _| self.term.test_links(state, self.address))?;
                }
                await_disks(log).await?;
                let outcomes = self.enqueue(Work::Propose(commands), bytes).await?;
                self.term.promised.await_copies(log).await?;
                Answer::Outcomes(outcomes)
            }
            Request::Propose(commands) => {
                Answer::Outcomes(self.enqueue(Work::Propose(commands), bytes).await?)
            }
            Request::Place(groups) => self.place(groups, bytes).await?,
            Request::Link(node, is_slow) => {
                self.term.note_link(node, is_slow);
                Answer::Noted
            }
            Request::Ballast(_) | Request::Time | Request::Uptime | Request::Relay(_) => {
                unreachable!("any node answers those")
            }
            Request::Beat(beat) => Answer::Orders(self.hear(beat).await?.into()),
            Request::Recognise(stamp) => log.recognise(stamp).await.map(|()| Answer::Recognised)?,
            Request::Admit(position) => self.admit(position).await.map(|_| Answer::Recognised)?,
            Request::Find(names) => Answer::Addresses(log.glance(|state, _| {
                let names = BTreeSet::from_iter(names);
                let named = state
                    .nodes()
                    .values()
                    .filter(|it| names.contains(&it.profile.name));
                named
                    .map(|it| (it.profile.name.clone(), it.profile.address.clone()))
                    .collect()
            })?),
            Request::Overview => Answer::Overview(self.overview().await?.into()),
            Request::Job(id) => {
                let find = |state: &State| match state.fate(&id) {
                    Fate::Listed(JobFence { job: key, .. }) => Ok(Answer::Job(
                        key,
                        state.jobs()[&key].clone().without_pieces().into(),
                    )),
                    Fate::Hidden(_) | Fate::Purged(_) => Err(Refusal::Deleted),
                    Fate::Forgotten(_) | Fate::Unknown => Err(Refusal::NoSuchJob),
                };
                self.read_jobs(find).await??
            }
            Request::Fate(id) => Answer::Fate(self.read_jobs(|state| state.fate(&id)).await?),
            Request::Jobs => {
                let threads = self.term.threads();
                let list = |state: &State| {
                    let summary = |key| {
                        let mut job =
                            state.summary(key, threads.get(&key).copied().unwrap_or(0))?;
                        self.term.explain(state, &mut job);
                        Ok::<_, Refusal>(job)
                    };
                    Result::from_iter(state.jobs().keys().copied().map(summary))
                };
                Answer::Jobs(self.read_jobs(list).await??)
            }
            Request::Watch(job, since) => self.watch(job, since).await?,
            Request::Circuits(job) => {
                let circuits = log.read(|state| state.circuits_of(job).map(Vec::from));
                Answer::Circuits(circuits.await?.ok_or(Refusal::NoSuchJob)?)
            }
            Request::Circuit(id) => Answer::Brief(log.read(|state| state.brief(id)).await??.into()),
            Request::Start(fence) => self.start(fence).await?,
            Request::Groups(job) => Answer::Groups(log.read(|state| state.seatings(job)).await?),
            Request::Seats(groups) => {
                let seats = |state: &State| groups.iter().map(|&it| state.seats(it)).collect();
                Answer::Seatings(log.read(seats).await?)
            }
            Request::Locate(groups, recency) => {
                // Old seats do no harm, since replicas know their generations. A false "none" would.
                let locate =
                    |state: &State| Vec::from_iter(groups.iter().map(|&it| state.seating(it)));
                let seen = log.glance(|state, _| locate(state))?;
                Answer::Seatings(
                    match recency == Recency::Usual && seen.iter().all(Option::is_some) {
                        true => seen,
                        false => log.read(locate).await?,
                    },
                )
            }
            Request::Openings(regions) => {
                Answer::Openings(log.glance(|state, _| {
                    regions.iter().filter_map(|&it| state.opening(it)).collect()
                })?)
            }
        })
    }

    async fn place(&self, groups: Vec<NewGroup>, bytes: usize) -> Result<Answer, Error> {
        let log = self.log;
        while log.consensus().is_some() && log.glance(|it, _| self.term.awaits_holders(it))? {
            sleep(HOLDERS_GAP).await;
        }
        let time_ms = log.glance(|state, _| {
            self.term.test_links(state, self.address);
            let jobs = groups.iter().filter_map(|it| state.jobs().get(&it.job));
            jobs.map(|it| it.submission.time_ms).min().unwrap_or(0)
        })?;
        self.term.await_link_tests(time_ms).await;
        let ids = Vec::from_iter(groups.iter().map(|it| it.id));
        let outcomes = self.enqueue(Work::Place(groups), bytes).await?;
        log.glance(|state, _| {
            let seats = |(outcome, id): (Outcome, _)| outcome.map(|_| state.seating(id));
            Answer::Placed(outcomes.into_iter().zip(ids).map(seats).collect())
        })
    }

    /// Any state in which the circuit has this epoch has all that its earlier owners did, so no voter need be asked.
    async fn start(&self, Fence { circuit, epoch }: Fence) -> Result<Answer, Error> {
        let start = |state: &State| {
            let brief = state.brief(circuit)?;
            let files = (brief.circuit.input).and_then(|it| state.seating(it.files.group));
            Ok::<_, Refusal>((brief, files))
        };
        let start = match self.log.glance(|state, _| start(state))? {
            Ok(seen) if seen.0.circuit.epoch == epoch && seen.1.is_some() => seen,
            _ => self.log.read(start).await??,
        };
        Ok(Answer::Start(start.into()))
    }

    async fn enqueue(&self, work: Work, bytes: usize) -> Result<Vec<Outcome>, Error> {
        let (outcomes, applied) = oneshot::channel();
        let waiting = Waiting {
            work,
            bytes,
            outcomes,
        };
        self.term
            .queue
            .send(waiting)
            .await
            .map_err(|_| Error::NoLeader)?;
        applied.await.map_err(|_| Error::NoLeader)
    }

    /// Looks at a state whose [promises](crate::promises) the loss of two disks cannot undo.
    async fn read_jobs<T>(&self, look: impl FnOnce(&State) -> T) -> Result<T, Error> {
        let seen = self.log.read(look).await?;
        self.term.promised.await_copies(self.log).await?;
        Ok(seen)
    }

    /// Returns once this node's state shows what `holds`.
    async fn until(&self, holds: impl Fn(&State) -> bool) {
        let mut view = self.log.local();
        let _stopped = view
            .wait_for(|view| view.as_ref().is_none_or(|it| holds(&it.state.0)))
            .await;
    }

    async fn news_for(&self, node: NodeId, since: Version) -> Result<(), Error> {
        let (woken, pace) = (self.term.hold(node, since), self.term.pace());
        if self.term.wants_link_test(node)
            || self
                .log
                .glance(|state, _| state.has_news_for(node, since))?
        {
            return Ok(());
        }
        let for_all = async {
            if pace.0 > 1 {
                sleep(pace.news_gap()).await;
            }
            self.until(|state| state.has_news_for_all(since)).await;
        };
        let held = async {
            tokio::select! {
                _ = woken => Ok(()),
                _ = timeout(pace.hold(), for_all) => Ok(()),
            }
        };
        self.term.attending(node, held).await
    }

    /// Fails if a node at `position` has acted on decisions that are undone, unless control has been
    /// recovered since. Tells whether it has.
    async fn admit(&self, (version, stamp): Position) -> Result<bool, Error> {
        match self
            .log
            .glance(|state, _| version.recoveries < state.version().recoveries)?
        {
            true => self.log.read(|_| true).await,
            false => self.log.recognise(stamp).await.map(|()| false),
        }
    }

    /// Of the usual ones, only a node's first heartbeat to a leader needs the other voters.
    async fn hear(&self, beat: Beat) -> Result<Orders, Error> {
        let (log, term, node) = (self.log, self.term, beat.heartbeat.node);
        let since = beat.position.map(|(version, _)| version);
        let is_acquainted = since.is_some_and(|it| it.epoch == term.epoch);
        let is_usual = is_acquainted && beat.recency == Recency::Usual;
        match beat.position {
            _ if is_usual => {}
            // After a recovery, its number may be another node's.
            Some(position) if self.admit(position).await? && !beat.is_first => {
                return Err(Refusal::Superseded.into());
            }
            Some(_) => {}
            None => log.read(|_| ()).await?,
        }
        log.glance(|state, _| {
            term.planner
                .lock()
                .hear(state, beat.heartbeat, term.now_ms())
        })??;
        term.note_activity(node, beat.activity);
        let since = since.filter(|_| !beat.is_first);
        if let Some(since) = since.filter(|_| is_usual) {
            self.news_for(node, since).await?;
        }
        log.glance(|state, stamp| {
            let now_ms = term.now_ms();
            Ok(Orders {
                assignment: state.assignment(node, since)?,
                postings: term.board.lock().postings(state, node, since),
                recency: if is_usual {
                    Recency::Usual
                } else {
                    Recency::Confirmed
                },
                members: state.nodes().len() as u32,
                link_test: term.take_link_test(node),
                is_whole: !is_acquainted || beat.is_first,
                now_ms,
                stamp,
            })
        })?
    }

    async fn watch(&self, job: JobKey, since: Option<Version>) -> Result<Answer, Error> {
        let _no_news = timeout(
            self.term.pace().hold(),
            self.until(|state| state.has_news_of(job, since)),
        )
        .await;
        let threads = self.term.threads().get(&job).copied().unwrap_or(0);
        let news = |state: &State| {
            let mut news = state.news(job, threads, since)?;
            self.term.explain(state, &mut news.summary);
            Ok::<_, Refusal>(news)
        };
        Ok(Answer::News(self.read_jobs(news).await??.into()))
    }

    async fn overview(&self) -> Result<Overview, Error> {
        let (status, now_ms) = (self.log.status().borrow().clone(), self.term.now_ms());
        let followers = self.log.consensus().map(|it| it.followers());
        let voters =
            BTreeSet::from_iter(status.voters.iter().map(|it| split_contact(&it.address).0));
        let describe = |state: &State| {
            let (nodes, wanted) = (state.nodes(), next_voters(state, &status.voters, self.term));
            let dispensable = nodes
                .iter()
                .filter(|it| state.is_dispensable(*it.0, now_ms));
            let dispensable = dispensable.map(|it| it.1.profile.name.clone());
            Overview {
                health: state.health(),
                nodes: (nodes.clone().into_iter())
                    .filter(|it| !it.1.is_removed)
                    .collect(),
                seats: nodes
                    .keys()
                    .map(|&id| (id, state.seats_of(id)))
                    .filter(|it| it.1 > 0)
                    .collect(),
                dispensable: dispensable
                    .filter(|it| !voters.contains(it.as_str()))
                    .collect(),
                departed: state.departed(),
                last_workers: (state.gone_workers().take(NAMED_WORKERS))
                    .filter(|_| state.threads() == 0)
                    .cloned()
                    .collect(),
                voters: status.voters.clone(),
                are_voters_settled: BTreeSet::from_iter(&wanted)
                    == BTreeSet::from_iter(&status.voters),
                version: state.version(),
                leader: self.address.into(),
                followers: followers.unwrap_or_default(),
            }
        };
        self.log.read(describe).await
    }
}
