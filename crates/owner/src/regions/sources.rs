//! Finds out which group holds a root, or the way to a selection: the one that saved it, or a
//! [spare](super::spare). A note only says where to ask, since a restore can bring it back without its
//! spare. A better selection proves nothing either, since it may have been reached another way.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use regraft_circuit::Circuit;
use regraft_diff::{Rank, SelectionId};
use regraft_job::announcement::{Announcement, Spare};
use regraft_node::{Catalogue, Client, Error, GroupSpec, NodeName};
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_store::{Best, Follow, GroupId, Refusal, Request, better, quorum};
use tokio::time::{sleep, timeout};

use super::Loss;
use super::site::{PROBE, fetch_gates};
use super::weighing::{Root, Shown, ask_for_root, is_settled, read_weighed_best};

/// Spares are asked so much later than their group, so that they can mostly stay asleep.
const HEAD_START: Duration = Duration::from_millis(200);
const RETRY: Duration = Duration::from_millis(100);

/// Whether the replica on `node` gives the way to `selection`, or the root if that is `None`.
async fn gives(
    client: &Client,
    (node, group): (&NodeName, GroupId),
    selection: Option<SelectionId>,
) -> Option<bool> {
    let empty_way = |to| Follow {
        from: Some(to),
        to,
        skip: 0,
    };
    let request = selection.map_or(Request::Root, |to| Request::Follow(empty_way(to)));
    let attempts = async {
        loop {
            match client.ask(node, group, request.clone()).await {
                Ok(_) => return Some(true),
                Err(Error::Refused(Refusal::Unknown)) => return Some(false),
                Err(Error::Refused(Refusal::Busy)) => sleep(RETRY).await,
                Err(_) => return None,
            }
        }
    };
    timeout(client.patience(), attempts).await.ok()?
}

/// What is known of a root or a selection in one group.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Holding {
    /// A replica shows it.
    Held,
    /// Too few replicas answer.
    Unknown,
    /// A majority that has caught up lacks it, as after a restore.
    Undone,
    /// The group has lost all of its logs.
    Lost,
}

impl Shown {
    /// What this shows of `pick`, or of the root if that is `None`, unless the group must be asked.
    /// A stale answer is taken at its word, and marks whatever is made of it.
    pub fn holding(&self, pick: Option<Rank>) -> Option<Holding> {
        let Best { rank, stale } = self.best;
        match self.root {
            Root::Undone => Some(Holding::Undone),
            Root::Lost => Some(Holding::Lost),
            _ if stale || pick.is_none() || rank == pick => Some(Holding::Held),
            _ => (better(rank, pick) != rank).then_some(Holding::Undone),
        }
    }
}

impl Holding {
    /// Asks `group` for `pick`, or for its root if that is `None`.
    pub async fn of(client: &Client, group: &GroupSpec, pick: Option<Rank>) -> Self {
        let statuses = ask_for_root(client, group).await;
        let mut serving = statuses.iter().filter(|it| it.is_serving());
        match (Root::by(group, &statuses), pick) {
            (Root::Undone, _) => Self::Undone,
            (Root::Lost, _) => Self::Lost,
            _ if serving.any(|it| pick.is_none() || it.best == pick) => Self::Held,
            (_, None) => Self::Unknown,
            (_, Some(pick)) => Self::of_selection(client, group, pick.id).await,
        }
    }

    async fn of_selection(client: &Client, group: &GroupSpec, id: SelectionId) -> Self {
        let ask = |node| async move {
            let status = client.group_status(node, group.id).await.ok()?;
            let is_held = gives(client, (node, group.id), Some(id)).await?;
            (is_held || is_settled(&status)).then_some(is_held)
        };
        let mut answers: FuturesUnordered<_> = group.replicas.iter().map(ask).collect();
        let mut lacking = 0;
        while let Some(answer) = answers.next().await {
            lacking += usize::from(answer == Some(false));
            if answer == Some(true) {
                return Self::Held;
            } else if lacking == quorum(group.replicas.len()) {
                return Self::Undone;
            }
        }
        Self::Unknown
    }
}

/// What a proof needs and cannot be had.
#[derive(Default)]
pub(super) struct Losses {
    /// Groups that lack their root or a pick, which no spare shows either.
    lost: HashSet<(GroupId, Option<SelectionId>)>,
    /// Whether a spare that did not answer, or has lost its logs, may have held one of those.
    pub may_be_fewer: bool,
    /// Whether a group that did not answer may lack more.
    pub may_be_more: bool,
}

impl Losses {
    pub fn has(&self, group: GroupId, pick: Option<Rank>) -> bool {
        self.lost.contains(&(group, pick.map(|it| it.id)))
    }
}

/// The spares that the catalogue names.
#[derive(Clone, Default)]
pub struct Sources(Arc<Index>);

#[derive(Default)]
struct Index {
    /// By the group that they stand for.
    spares: HashMap<GroupId, Vec<Spare>>,
    /// That group, by the spare.
    originals: HashMap<GroupId, GroupId>,
}

impl FromIterator<Spare> for Sources {
    fn from_iter<T: IntoIterator<Item = Spare>>(spares: T) -> Self {
        let mut index = Index::default();
        for spare in spares {
            index.originals.insert(spare.spec.id, spare.of);
            index.spares.entry(spare.of).or_default().push(spare);
        }
        Self(index.into())
    }
}

impl Sources {
    /// Those of all jobs.
    pub fn of_all(catalogue: &Catalogue) -> Self {
        let notes = catalogue.jobs().values().flat_map(Announcement::of);
        let spare = |note| match note {
            Announcement::Spare(spare) => Some(spare),
            _ => None,
        };
        notes.filter_map(spare).collect()
    }

    /// Those that stand for `group`.
    pub fn spares_of(&self, group: GroupId) -> impl Iterator<Item = &Spare> {
        self.0.spares.get(&group).into_iter().flatten()
    }

    /// The group that `spare` stands for, if it is one.
    pub fn original_of(&self, spare: GroupId) -> Option<GroupId> {
        self.0.originals.get(&spare).copied()
    }

    /// Where the root of `group` and the ways to `selections` are to be had. If nobody shows them
    /// within the client's patience, that is the group itself.
    pub async fn of(
        &self,
        client: &Client,
        group: &GroupSpec,
        selections: &[SelectionId],
    ) -> GroupSpec {
        let search = async {
            while self.spares_of(group.id).next().is_some() {
                match self.holder(client, group, selections).await {
                    Some(holder) => return holder,
                    None => sleep(RETRY).await,
                }
            }
            group
        };
        (timeout(client.patience(), search).await.unwrap_or(group)).clone()
    }

    /// The best that any spare of `group` shows, if one answers and holds its root. Extraction is waited
    /// for with so much `patience`.
    async fn best_of_spares(
        &self,
        client: &Client,
        group: GroupId,
        patience: Duration,
    ) -> Option<Option<Rank>> {
        let mut reads = Vec::new();
        for spare in self.spares_of(group) {
            reads.push(read_weighed_best(client, &spare.spec, (None, patience)));
        }
        let shown = join_all(reads).await.into_iter().flatten();
        let rooted = shown.filter(|it| it.root == Root::Presumed);
        rooted.map(|it| it.best.rank).reduce(better)
    }

    /// The best of `best` and of what the spares of `group` have. It is stale without a majority of each, since
    /// any fewer may be behind what an earlier read has shown. It wakes none.
    pub(super) async fn raise(&self, client: &Client, group: GroupId, best: Option<Rank>) -> Best {
        let mut reads = Vec::new();
        for Spare { spec, .. } in self.spares_of(group) {
            reads.push(async move {
                let statuses = ask_for_root(client, spec).await;
                let stale = Root::by(spec, &statuses) == Root::Presumed;
                let nothing = Best { rank: None, stale };
                match statuses.iter().any(|it| it.is_serving()) {
                    true => client.read_best(spec, None).await.unwrap_or(nothing),
                    false => nothing,
                }
            });
        }
        let reads = join_all(reads).await;
        Best {
            rank: reads.iter().map(|it| it.rank).fold(best, better),
            stale: reads.iter().any(|it| it.stale),
        }
    }

    /// Whether a spare of any of these `groups` does not say what it holds.
    pub(super) async fn are_silent(&self, client: &Client, groups: &[&GroupSpec]) -> bool {
        let (client, mut calls) = (&client.with_patience(PROBE), Vec::new());
        for spare in groups.iter().flat_map(|it| self.spares_of(it.id)) {
            calls.push(Holding::of(client, &spare.spec, None));
        }
        join_all(calls).await.contains(&Holding::Unknown)
    }

    /// What `group` shows, and the best that its spares add, if any group answers.
    pub(super) async fn read(
        &self,
        client: &Client,
        group: &GroupSpec,
        (seen, patience): (Option<Rank>, Duration),
    ) -> (Result<Shown, Error>, Option<Option<Rank>>) {
        // What was seen may be a spare's, and a group that has lost everything would agree with it.
        let seen = seen.filter(|_| self.spares_of(group.id).next().is_none());
        let mut read = read_weighed_best(client, group, (seen, patience)).await;
        // A spare is ahead if its group has gone back, but also if it has diffs that were never confirmed, or has
        // made more of the same ones.
        let mut spared = None;
        if let Ok(Shown {
            best,
            root: Root::Presumed,
        }) = &mut read
            && !best.stale
        {
            let client = client.with_patience(patience);
            let raised = self.raise(&client, group.id, best.rank).await;
            (spared, best.stale) = (Some(raised.rank), raised.stale);
            if raised.stale || raised.rank == best.rank {
                return (read, spared);
            }
        }
        let weighed = self.best_of_spares(client, group.id, patience).await;
        (read, spared.into_iter().chain(weighed).reduce(better))
    }

    /// Whether the way `from` one selection of `group` `to` a better one may not be had, because whoever
    /// shows that lacks its start. A spare holds only the way from the root.
    pub async fn lack_start(
        &self,
        client: &Client,
        group: &GroupSpec,
        (from, to): (Option<Rank>, Option<Rank>),
    ) -> bool {
        let is_ahead = from.is_some() && better(from, to) != from;
        is_ahead && self.spares_of(group.id).next().is_some() && {
            let source = self.of(client, group, to.map(|it| it.id).as_slice()).await;
            Holding::of(client, &source, from).await != Holding::Held
        }
    }

    /// The root of `group`, from wherever it is to be had.
    pub async fn root(&self, client: &Client, group: &GroupSpec) -> anyhow::Result<Arc<Circuit>> {
        let (holder, root) = self.of_root(client, group).await?;
        fetch_gates(client, &holder, &root).await
    }

    /// Where the root of `group` is to be had, and its record. It fails at once if that is known to be lost.
    pub async fn of_root(
        &self,
        client: &Client,
        group: &GroupSpec,
    ) -> anyhow::Result<(GroupSpec, regraft_store::Root)> {
        let found = async {
            let holder = self.of(client, group, &[]).await;
            client.root(&holder).await.map(|root| (holder, root))
        };
        let loss = async {
            sleep(HEAD_START).await;
            let copies = self.spares_of(group.id).map(|it| &it.spec).chain([group]);
            let holdings = join_all(Vec::from_iter(
                copies.map(|it| Holding::of(client, it, None)),
            ));
            let is_gone = |it: &Holding| matches!(it, Holding::Lost | Holding::Undone);
            holdings.await.iter().all(is_gone).then_some(())?;
            let catalogue = client.catalogue();
            let listing = catalogue
                .borrow()
                .circuits()
                .find(|it| it.spec.id == group.id)
                .cloned()?;
            Some(Loss::Group(listing.name).describe(&listing.job))
        };
        tokio::select! {
            found = found => Ok(found?),
            Some(loss) = loss => anyhow::bail!(loss),
        }
    }

    /// Asks each replica of `group` and of its spares once, and returns the first that shows them.
    pub(super) async fn holder<'a>(
        &'a self,
        client: &Client,
        group: &'a GroupSpec,
        selections: &[SelectionId],
    ) -> Option<&'a GroupSpec> {
        let ask = async |spec: &'a GroupSpec, node| {
            if spec.id != group.id {
                sleep(HEAD_START).await;
            }
            for need in [None]
                .into_iter()
                .chain(selections.iter().copied().map(Some))
            {
                gives(client, (node, spec.id), need).await?.then_some(())?;
            }
            Some(spec)
        };
        let mut answers = FuturesUnordered::new();
        let spares = Vec::from_iter(self.spares_of(group.id).map(|spare| &spare.spec));
        for spec in spares.into_iter().chain([group]) {
            for node in &spec.replicas {
                answers.push(ask(spec, node));
            }
        }
        while let Some(answer) = answers.next().await {
            if answer.is_some() {
                return answer;
            }
        }
        None
    }

    /// Looks for each of `needs`: a group, its pick, and what is known of that already.
    pub(super) async fn losses(
        &self,
        client: &Client,
        needs: Vec<(GroupSpec, Option<Rank>, Option<Holding>)>,
    ) -> Losses {
        let mut inquiries = Vec::new();
        for (group, pick, known) in needs {
            inquiries.push(async move {
                let own = match known {
                    Some(known) => known,
                    None => Holding::of(client, &group, pick).await,
                };
                let (mut spares, mut is_undone) = (FuturesUnordered::new(), true);
                for spare in self.spares_of(group.id) {
                    spares.push(Holding::of(client, &spare.spec, pick));
                }
                while own != Holding::Held
                    && let Some(holding) = spares.next().await
                {
                    is_undone &= holding == Holding::Undone;
                    if holding == Holding::Held {
                        return None;
                    }
                }
                (own != Holding::Held).then_some(((group.id, pick.map(|it| it.id)), own, is_undone))
            });
        }
        let mut losses = Losses::default();
        for (need, own, are_spares_undone) in join_all(inquiries).await.into_iter().flatten() {
            if own == Holding::Unknown {
                losses.may_be_more = true;
            } else {
                losses.lost.insert(need);
                losses.may_be_fewer |= !are_spares_undone;
            }
        }
        losses
    }
}
