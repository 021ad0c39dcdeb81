//! Nodes that have never been members found their cluster, once.
//!
//! An empty disk cannot tell a first start from a wipe, so it takes the word of many:
//!
//! 1. The listed nodes stand as candidates, one after another. A candidate asks *all* listed nodes.
//! 2. One that has been a member, or has heard of one, ends the founding for good.
//! 3. Any other pledges itself to one candidate at a time.
//! 4. With the pledges of all, the candidate has each store who is to vote. After a wait two thirds will do,
//!    if all of them have the keys' founding token, which is gone once a cluster has been founded, and if
//!    no machine [remembers](Host::founding_mark) one.
//! 5. The first voter writes the first state. The cluster exists once that log has had a leader.
//!
//! An attempt that is cut short after 4 may have left a log on a silent node. So the next needs the pledges of
//! most of that attempt's voters, which withdraw from it.
//!
//! A living cluster may have left the listed machines behind. Then its voters *knock* on some of them
//! twice a second, so that no candidate gets as far as 4.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_consensus::{Peer, Role, voter_count};
use regraft_control::{ClusterEpoch, Command, Profile, Proposal, State, wanted_voters};
use regraft_controller::{Controller, peer_of, split_contact};
use regraft_runtime::random::{random, random_range};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;
use regraft_store::{BlobId, GroupId, SAVED_COPIES};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::calls::failure;
use super::heartbeats::NO_LEADER;
use super::{Ask, Told};
use crate::network::{Line, Network};
use crate::{Error, Host, NodeName};

/// How long the first listed node listens for a knock before it stands. A link redials twice a second.
const FIRST_WAIT: Duration = Duration::from_millis(1_500);
/// How much longer each further one does.
const TURN: Duration = Duration::from_millis(300);
/// A candidate asks so many before it connects to all. They mostly show that there is no need.
const FIRST_ASKED: usize = 16;
const KNOCK_GAP: Duration = Duration::from_millis(500);
/// How long old disks of a small cluster listen for one.
pub(super) const LISTENING: Duration = Duration::from_secs(2);
/// The voters of such a cluster are among so many of the first storing nodes.
const FIRST_NODES: usize = 4;
/// One voter knocks on no more nodes. Over 47 listed ones, it is a matter of chance that a founding meets one.
const MAX_KNOCKS: usize = 16;
const ASKING_GAP: Duration = Duration::from_millis(250);
/// How long a node has to answer a candidate.
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
/// A pledge lapses unless it is renewed in this time. A candidate uses it for half of that.
const PLEDGE_LIFE: Duration = Duration::from_secs(6);
/// How long two thirds wait for the rest, any of which may hold the cluster.
const STRAGGLER_WAIT: Duration = Duration::from_secs(5);
/// How long a candidate waits for the first leader, before it asks all nodes again.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);

/// The names of the first voters.
pub(crate) type Founders = BTreeSet<String>;

/// A node that would found the cluster. It has its place in the cluster file, and of two the later
/// gives way.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Candidate(Option<usize>, NodeName);

/// Whose pledges a founding needs.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Consent {
    All,
    TwoThirds,
    /// The same, at the word of a client that has the founding token. The nodes' copies may lack it.
    Vouched,
    /// Those that answer, even if they have been members of a cluster whose log is lost. It takes the pledges
    /// of a candidate that waits for more, which then fails to renew them.
    Forced,
}

impl Consent {
    /// The `earlier` folders of a cluster that is being upgraded have not been wiped, so a majority will do.
    fn needed(self, listed: usize, earlier: usize) -> usize {
        match self {
            Self::TwoThirds | Self::Vouched if earlier > listed / 2 => earlier,
            Self::All => listed,
            Self::TwoThirds | Self::Vouched => (listed - listed / 3).max(SAVED_COPIES).min(listed),
            Self::Forced => 1,
        }
    }
}

#[derive(Default)]
pub(super) struct Founding {
    pledge: Mutex<Option<(Candidate, Instant)>>,
    /// Held during an attempt.
    turn: tokio::sync::Mutex<()>,
}

/// Why an attempt has founded nothing.
enum Setback {
    Founded,
    /// The candidate must give way.
    Rival,
    /// Whether two thirds have pledged, and those that have not.
    Silent(bool, Vec<NodeName>),
    /// Those that have pledged may have been wiped, and these others may hold the cluster.
    MayExist(String),
    Other(String),
}

impl std::fmt::Display for Setback {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Founded => f.write_str("the cluster has been founded already"),
            Self::Rival => f.write_str("another node is founding the cluster"),
            Self::Silent(_, nodes) => {
                write!(f, "the cluster is not founded yet: start {}", silent(nodes))
            }
            Self::MayExist(others) => write!(
                f,
                "the cluster is not founded yet, or else only its wiped nodes run: start {others}"
            ),
            Self::Other(cause) => write!(f, "the cluster is not founded yet: {cause}"),
        }
    }
}

fn silent(nodes: &[NodeName]) -> String {
    let some = Vec::from_iter(nodes.iter().take(8).map(NodeName::as_str)).join(", ");
    let count = nodes.len();
    format!("the {count} listed nodes that do not answer, such as {some}")
}

fn other(cause: impl ToString) -> Setback {
    Setback::Other(cause.to_string())
}

/// A candidate's connections to all that it asks.
struct Assembly<'a> {
    host: &'a Host,
    network: &'a Network,
    lines: BTreeMap<NodeName, Line>,
}

impl<'a> Assembly<'a> {
    fn new(host: &'a Host, network: &'a Network) -> Self {
        Self {
            host,
            network,
            lines: Default::default(),
        }
    }

    fn candidate(&self) -> Candidate {
        let (name, cluster) = (self.host.name(), self.network.cluster());
        Candidate(
            cluster.members().iter().position(|it| it.name == *name),
            name.clone(),
        )
    }

    fn connect(&mut self, mut nodes: BTreeSet<NodeName>) {
        self.lines.retain(|node, _| nodes.remove(node));
        self.lines.extend(
            nodes
                .into_iter()
                .map(|it| (it.clone(), self.network.line(&it))),
        );
    }

    async fn ask(&self, node: &str, ask: Ask) -> io::Result<Told> {
        let node: NodeName = node.parse().map_err(io::Error::other)?;
        match self.lines.get(&node).filter(|_| node != *self.host.name()) {
            Some(line) => line.ask(ask).await,
            None => self.host.answer_member(ask).await.map_err(io::Error::other),
        }
    }

    /// The nodes that have pledged, if they are enough, and the most recoveries that one knows of.
    async fn pledges(
        &self,
        consent: Consent,
        voters: Option<Founders>,
    ) -> Result<(Vec<Profile>, u32), Setback> {
        let me = self.candidate();
        let asked = self.lines.keys().map(NodeName::as_str);
        let calls = Vec::from_iter(asked.map(|it| {
            timeout(
                ANSWER_PATIENCE,
                self.ask(it, Ask::Pledge(me.clone(), consent, voters.clone())),
            )
        }));
        let (mut profiles, mut recoveries, mut silent, mut has_rival) =
            (Vec::new(), 0, Vec::new(), false);
        let (mut earlier, mut has_begun, mut attempts) = (0, false, BTreeSet::new());
        let (mut have_tokens, mut marks, mut unlisted) = (true, BTreeSet::new(), Founders::new());
        for (answer, node) in join_all(calls).await.into_iter().zip(self.lines.keys()) {
            match answer {
                Ok(Ok(Told::Founded(contacts))) => {
                    self.network.control.learn(contacts);
                    return Err(Setback::Founded);
                }
                Ok(Ok(Told::Pledged {
                    profile,
                    recoveries: count,
                    is_earlier,
                    has_token,
                    mark,
                    unlisted: its_unlisted,
                    foundings,
                })) => {
                    have_tokens &= has_token;
                    marks.extend(mark);
                    unlisted.extend(its_unlisted);
                    attempts.extend(foundings);
                    earlier += usize::from(is_earlier);
                    profiles.push(profile);
                    recoveries = count.max(recoveries);
                }
                Ok(Ok(Told::Begun)) => has_begun = true,
                Ok(Ok(Told::Taken(rival))) if rival < me => has_rival = true,
                _ => silent.push(node.clone()),
            }
        }
        let suffices =
            |consent: Consent| profiles.len() >= consent.needed(self.lines.len(), earlier);
        let may_go_on = |voters: &Founders| {
            2 * profiles
                .iter()
                .filter(|it| voters.contains(&it.name))
                .count()
                <= voters.len()
        };
        // An earlier release's folder has not been wiped, and that release had no token.
        let seems_first = consent == Consent::Vouched || have_tokens || earlier > 0;
        // The marks outlive an upgrade that is undone. More folders have then gone back than can have missed it, and
        // too few of its voters are left to lead. A node may have been marked before it knew any voter.
        let is_undone = earlier >= SAVED_COPIES.min(self.lines.len() / 2 + 1)
            && !(marks.iter()).any(|voters| !voters.is_empty() && may_go_on(voters));
        let is_first = consent == Consent::Forced || (seems_first && marks.is_empty()) || is_undone;
        if has_rival {
            Err(Setback::Rival)
        } else if has_begun {
            Err(other("its first voters have yet to elect a leader"))
        } else if consent != Consent::Forced && attempts.iter().any(may_go_on) {
            Err(Setback::Silent(false, silent))
        } else if !is_first && !silent.is_empty() {
            Err(Setback::MayExist(self::silent(&silent)))
        } else if !is_first && !unlisted.is_empty() {
            let names = Vec::from_iter(unlisted).join(", ");
            Err(Setback::MayExist(format!("its earlier voters {names}")))
        } else if suffices(consent) {
            Ok((profiles, recoveries))
        } else {
            Err(Setback::Silent(suffices(Consent::TwoThirds), silent))
        }
    }

    async fn import(&self, state: State, profiles: &[Profile]) -> Result<State, Setback> {
        let Some(import) = self.host.0.membership.importing.import.clone() else {
            return Ok(state);
        };
        let calls = Vec::from_iter(
            profiles
                .iter()
                .map(|it| self.ask(&it.name, Ask::Holdings(None))),
        );
        let mut nodes = Vec::new();
        for (answer, profile) in join_all(calls).await.into_iter().zip(profiles) {
            match answer.map_err(|cause| other(format!("{}: {cause}", profile.name)))? {
                Told::Bytes(holdings) => nodes.push((profile.clone(), holdings.into())),
                _ => return Err(other(Error::wrong_answer())),
            }
        }
        let imported = spawn_blocking(move || import.first_state(state, &nodes)).await;
        imported.map_err(other)?.map_err(other)
    }

    async fn attempt(&mut self, consent: Consent) -> Result<(), Setback> {
        let _turn = self.host.0.membership.founding.turn.lock().await;
        let cluster = self.network.cluster();
        let mut asked = BTreeSet::from_iter(cluster.members().iter().map(|it| it.name.clone()));
        if consent == Consent::Forced {
            asked.extend(
                self.network
                    .learnt()
                    .into_keys()
                    .chain([self.host.name().clone()]),
            );
        }
        if self.lines.is_empty() && asked.len() > FIRST_ASKED {
            self.connect(
                cluster.members()[..FIRST_ASKED]
                    .iter()
                    .map(|it| it.name.clone())
                    .collect(),
            );
            if let Err(setback @ (Setback::Rival | Setback::Founded)) =
                self.pledges(consent, None).await
            {
                return Err(setback);
            }
        }
        self.connect(asked);

        let (profiles, recoveries) = self.pledges(consent, None).await?;
        let mut state = State::new(cluster.settings(), ClusterEpoch(random()));
        let mut commands = Vec::from_iter(profiles.iter().map(|it| Command::Join(it.clone(), 0)));
        commands.extend(
            (consent == Consent::Forced).then_some(Command::Recover(recoveries.saturating_add(1))),
        );
        state.apply(Proposal::V2 {
            now_ms: 0,
            commands,
        });
        let voters = wanted_voters(&state, &BTreeSet::new(), voter_count, 0).into_iter();
        let voters = voters.map(|id| &state.nodes()[&id].profile);
        let voters = Vec::from_iter(voters.map(|it| peer_of(&it.name, &it.address)));
        let first = voters
            .iter()
            .min()
            .ok_or_else(|| other("no storing node answers"))?;
        let state = self.import(state, &profiles).await?;

        // An import may outlast the pledges, and so may a pause of this process.
        let renewed = Instant::now();
        let names =
            Founders::from_iter(voters.iter().map(|it| split_contact(&it.address).0.into()));
        let (pledged, _) = self.pledges(consent, Some(names)).await?;
        let folders = BTreeSet::from_iter(pledged.iter().map(|it| it.folder.0));
        if renewed.elapsed() > PLEDGE_LIFE / 2
            || !profiles.iter().all(|it| folders.contains(&it.folder.0))
        {
            return Err(other("a node has stopped meanwhile"));
        }
        let begin = Ask::BeginLog(voters.clone(), state.into());
        self.ask(split_contact(&first.address).0, begin)
            .await
            .map_err(other)?;
        let knock = Ask::Knock(
            [first]
                .into_iter()
                .chain(&voters)
                .map(|it| it.address.clone())
                .collect(),
        );
        let calls = Vec::from_iter(profiles.iter().map(|it| self.ask(&it.name, knock.clone())));
        let _found_by_themselves = timeout(ANSWER_PATIENCE, join_all(calls)).await;
        tracing::info!(nodes = profiles.len(), "the cluster is founded");
        Ok(())
    }
}

/// Returns once the new log has had a leader.
pub(super) async fn begin_log(
    controller: &Controller,
    voters: &[Peer],
    state: State,
) -> Result<(), Error> {
    controller.found(voters, state).await.map_err(failure)?;
    let began = Instant::now();
    while !controller.is_founded() {
        if began.elapsed() > LEADER_PATIENCE {
            return Err(Error::TimedOut);
        }
        sleep(ASKING_GAP / 25).await;
    }
    Ok(())
}

impl Host {
    /// A file in the machine's memory, which says that this node has seen the cluster from the place of its data folder.
    /// It outlives a wipe, and needs no keys that can be written.
    fn founding_mark(&self) -> Option<PathBuf> {
        let folder = std::path::absolute(self.0.data.as_ref()?.path()).ok()?;
        let place = u128::from_le_bytes(BlobId::of(folder.as_os_str().as_encoded_bytes()).0) as u64;
        let voters = super::voter::mark_of(&self.network()?.cluster(), self.name())?;
        Some(voters.with_extension(format!("{place:x}.founded")))
    }

    fn knows_of_cluster(&self, controller: &Controller) -> bool {
        let position = self
            .0
            .membership
            .keeper
            .as_ref()
            .and_then(|it| it.position());
        position.is_some() || controller.is_founded() || !controller.link().learnt().is_empty()
    }

    pub(super) fn awaits_import(&self) -> bool {
        (self.0.data.as_ref()).is_some_and(|it| it.has_log(GroupId::CATALOGUE))
    }

    /// The other candidate that it is pledged to, if any, as against `candidate`.
    fn rival_of(pledge: &Option<(Candidate, Instant)>, candidate: &Candidate) -> Option<Candidate> {
        let (holder, at) = pledge.as_ref()?;
        (holder != candidate && at.elapsed() < PLEDGE_LIFE).then(|| holder.clone())
    }

    pub(super) async fn pledge(
        &self,
        controller: &Controller,
        candidate: Candidate,
        consent: Consent,
        voters: Option<Founders>,
    ) -> Result<Told, Error> {
        let is_founded = match consent {
            Consent::Forced => controller.is_founded(),
            _ => self.knows_of_cluster(controller),
        };
        if is_founded {
            // Its own comes last, so that the candidate remembers even if this node knows no voter.
            let (mut contacts, profile) = (controller.link().learnt(), self.profile());
            contacts.push(peer_of(&profile.name, &profile.address).address);
            return Ok(Told::Founded(contacts));
        }
        let membership = &self.0.membership;
        let keeper = membership.keeper.as_ref().ok_or_else(Error::wrong_answer)?;
        {
            let mut pledge = membership.founding.pledge.lock();
            if let Some(rival) =
                Self::rival_of(&pledge, &candidate).filter(|_| consent != Consent::Forced)
            {
                return Ok(Told::Taken(rival));
            }
            *pledge = Some((candidate, Instant::now()));
        }
        if controller.committed().is_some() {
            return Ok(Told::Begun);
        }
        if let Some(voters) = voters {
            controller.withdraw().await.map_err(failure)?;
            keeper.note_founding(voters);
            membership.may_take_log.store(true, Relaxed);
        }
        if !self.store_record().await {
            return Err(failure("it cannot write to its data folder"));
        }
        Ok(Told::Pledged {
            profile: self.profile(),
            recoveries: keeper.position().map_or(0, |it| it.0.recoveries),
            is_earlier: self.awaits_import(),
            has_token: (self.network()).is_some_and(|it| it.cluster().has_founding_token()),
            mark: (self.network()).and_then(|it| {
                let remembers = self.founding_mark().is_some_and(|it| it.exists());
                (it.cluster().marked_voters()).or(remembers.then(Founders::new))
            }),
            unlisted: (self.network())
                .map_or_else(Founders::new, |it| it.cluster().unlisted_voters()),
            foundings: keeper.foundings(),
        })
    }

    pub(super) async fn found_now(&self, consent: Consent) -> Result<(), Error> {
        let network = self.network().ok_or_else(|| failure(Setback::Founded))?;
        Assembly::new(self, network)
            .attempt(consent)
            .await
            .map_err(failure)
    }

    /// Ends once the node knows that the cluster exists.
    pub(super) async fn stand_for_founder(self, network: Arc<Network>) -> Option<()> {
        let place = network
            .cluster()
            .members()
            .iter()
            .position(|it| it.name == *self.name())?;
        let me = Candidate(Some(place), self.name().clone());
        let show = |cause: String| {
            self.0
                .membership
                .obstacle
                .lock()
                .iter_mut()
                .for_each(|it| it.clone_from(&cause))
        };
        let (mut assembly, mut enough_since) = (Assembly::new(&self, &network), None::<Instant>);
        let mut pause = FIRST_WAIT + TURN * place as u32;
        loop {
            sleep(std::mem::replace(
                &mut pause,
                ASKING_GAP.max(Duration::from_millis(assembly.lines.len() as u64)),
            ))
            .await;
            let controller = self.started_controller().await;
            // Once both stand, only the later gives way.
            let has_rival = Self::rival_of(&self.0.membership.founding.pledge.lock(), &me)
                .is_some_and(|it| it < me || assembly.lines.is_empty());
            let outcome = match enough_since {
                _ if self.knows_of_cluster(&controller) => Err(Setback::Founded),
                _ if has_rival => Err(Setback::Rival),
                Some(since) if since.elapsed() >= STRAGGLER_WAIT => {
                    assembly.attempt(Consent::TwoThirds).await
                }
                _ => assembly.attempt(Consent::All).await,
            };
            match &outcome {
                Ok(()) | Err(Setback::Founded) => break,
                Err(Setback::Rival) => {
                    assembly.lines.clear();
                    pause = PLEDGE_LIFE + TURN * place as u32;
                }
                Err(Setback::Silent(false, _) | Setback::MayExist(_)) => enough_since = None,
                Err(_) => _ = enough_since.get_or_insert_with(Instant::now),
            }
            show(outcome.err()?.to_string());
        }
        if !assembly.lines.is_empty() {
            show(NO_LEADER.into());
        }
        None
    }

    /// Removes the founding token once the node knows that the cluster exists, and keeps the mark up to date.
    pub(super) async fn spend_token(self, network: Arc<Network>) {
        while !self.knows_of_cluster(&*self.started_controller().await) {
            sleep(ASKING_GAP).await;
        }
        let (mut marked, host) = (None, self.clone());
        let remember = move || host.founding_mark().map(std::fs::File::create);
        let _or_only_the_keys_tell = spawn_blocking(remember).await;
        loop {
            let contacts = network.control.learnt();
            let voters = Founders::from_iter(contacts.iter().map(|it| split_contact(it).0.into()));
            if marked.as_ref() != Some(&voters) {
                let cluster = network.cluster();
                let mark = move || cluster.mark_as_founded(&voters).ok().map(|()| voters);
                marked = spawn_blocking(mark).await.ok().flatten();
            }
            sleep(KNOCK_GAP).await;
        }
    }

    /// While this node votes and the cluster file does not list it, tells some listed nodes of the cluster.
    /// No candidate would ask it. While it leads, it also tells those of the first members that have lost their vote,
    /// since their backups may know of no later node.
    pub(super) async fn knock(self, network: Arc<Network>) {
        let (mut lines, mut elders) = (Vec::new(), Assembly::new(&self, &network));
        loop {
            sleep(KNOCK_GAP).await;
            let status = self.started_controller().await.status().borrow().clone();
            let cluster = network.cluster();
            let votes = matches!(status.role, Role::Leader | Role::Follower | Role::Waiting);
            if !votes || cluster.member(self.name()).is_some() {
                lines.clear();
            } else if lines.is_empty() {
                // Any two thirds of the listed nodes include one of so many.
                let listed = cluster.members();
                let count = (listed.len() / 3 + 1).min(MAX_KNOCKS);
                let chosen = listed.iter().cycle().skip(random_range(0..listed.len()));
                lines.extend(chosen.take(count).map(|it| network.line(&it.name)));
            }
            let first = |state: &State| {
                let storing = state
                    .nodes()
                    .values()
                    .map(|it| &it.profile)
                    .filter(|it| it.stores);
                Vec::from_iter(storing.take(FIRST_NODES).cloned())
            };
            let first = (status.role == Role::Leader).then(|| self.glance_at_control(first));
            let mut first = first.flatten().unwrap_or_default();
            first.retain(|it| !status.voters.contains(&peer_of(&it.name, &it.address)));
            first
                .iter()
                .for_each(|it| network.learn_text(&it.name, &it.address));
            elders.connect(first.iter().flat_map(|it| it.name.parse()).collect());
            let voters = status.leader.into_iter().chain(status.voters);
            let knock = Ask::Knock(voters.map(|it| it.address).collect());
            let lines = lines.iter().chain(elders.lines.values());
            let calls = Vec::from_iter(lines.map(|it| it.ask(knock.clone())));
            let _mostly_dead = timeout(KNOCK_GAP, join_all(calls)).await;
        }
    }
}
