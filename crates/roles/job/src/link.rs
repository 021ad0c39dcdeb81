//! Reaches a circuit's steward, whichever replica that is.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use regraft_node::{Bytes, Client, Error, GroupSpec, NodeName};
use regraft_runtime::random::{random_range, rng};
use regraft_runtime::sync::Mutex;
use regraft_store::{GroupId, Wire};
use tokio::time::{sleep, timeout};

use crate::pace::{OVERDUE_MS, grace_ms, turn_ms};
use crate::protocol::{Answer, Ask, Term};

/// A crowd shares so many questions about a successor, but each member asks one replica at least.
/// A new connection is dear just when the steward is late.
const INQUIRIES: usize = 32;

/// The [grace](grace_ms) of the client's cluster.
pub fn cluster_grace_ms(client: &Client) -> u64 {
    grace_ms(client.cluster_size())
}

/// Asks one node, once.
pub async fn ask_node(
    client: &Client,
    node: &NodeName,
    group: GroupId,
    ask: &Ask,
) -> Result<Answer, Error> {
    send(client, node, group, ask.to_bytes().into()).await
}

/// Has `node` pass a request on to the replica of `group` in `seat`.
pub async fn ask_through(
    client: &Client,
    node: &NodeName,
    (group, seat): (GroupId, u8),
    ask: &Ask,
) -> Result<Answer, Error> {
    ask_node(
        client,
        node,
        group,
        &Ask::Through(seat, ask.to_bytes().into()),
    )
    .await
}

async fn send(
    client: &Client,
    node: &NodeName,
    group: GroupId,
    request: Bytes,
) -> Result<Answer, Error> {
    let reply = client.call_service(node, group, request).await?;
    Answer::from_bytes(&reply).map_err(|_| Error::wrong_answer())
}

/// How a request bears on the steward's standing.
#[derive(Clone, Copy)]
pub enum Need {
    /// The asker can do without an answer.
    Curiosity,
    /// Work waits for it. The steward may hold the request for `hold_ms`; after that the other
    /// replicas are told, at a pace that suits a `crowd`.
    Work {
        /// How long the steward may hold it.
        hold_ms: u64,
        /// How many workers may be asking alike.
        crowd: usize,
    },
}

/// See the module. It remembers the latest term that it has heard of.
pub struct StewardLink {
    client: Client,
    spec: GroupSpec,
    term: Mutex<Term>,
}

impl StewardLink {
    /// To the steward of the group `spec`.
    pub fn new(client: &Client, spec: &GroupSpec) -> Self {
        Self {
            client: client.apart(),
            spec: spec.clone(),
            term: Mutex::default(),
        }
    }

    /// That of the steward, as far as is known.
    pub fn node(&self) -> Option<NodeName> {
        self.holder_of(*self.term.lock())
    }

    fn holder_of(&self, term: Term) -> Option<NodeName> {
        self.client
            .current(&self.spec)
            .replicas
            .into_iter()
            .nth(term.seat.into())
    }

    /// Whether a long answer of the steward is arriving.
    pub fn is_answering(&self) -> bool {
        self.client.is_being_answered()
    }

    /// See [`Client::within`].
    pub async fn within<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.client.within(patience, work).await
    }

    /// `None` if no steward can be reached now.
    pub async fn ask(&self, ask: &Ask) -> Option<Answer> {
        self.ask_for(ask, Need::Curiosity).await
    }

    /// Like [`StewardLink::ask`]. It waits for a slow steward until another has taken over.
    pub async fn ask_for(&self, ask: &Ask, need: Need) -> Option<Answer> {
        let request = Bytes::from(ask.to_bytes());
        loop {
            let term = *self.term.lock();
            let node = match self.holder_of(term) {
                Some(node) => node,
                None => self.new_holder_of(term).await?,
            };
            let answer = tokio::select! {
                biased;
                answer = send(&self.client, &node, self.spec.id, request.clone()) => answer,
                () = self.overtaken(term, need) => continue,
            };
            match answer {
                Ok(Answer::Elsewhere(later)) => self.learn(later),
                Ok(answer) if answer.is_cut_off() => {
                    // Whoever can reach the others has it replaced, and the rest make do with it.
                    let crowd = match need {
                        Need::Work { crowd, .. } => crowd,
                        Need::Curiosity => 1,
                    };
                    let need = Need::Work { hold_ms: 0, crowd };
                    match self.look_for_successor(term, need).await {
                        true => continue,
                        false => return Some(answer),
                    }
                }
                Ok(answer) => return Some(answer),
                Err(_) => {}
            }
            if !self.look_for_successor(term, need).await && self.new_holder_of(term).await? == node
            {
                return self.ask_around(ask, term, need).await;
            }
        }
    }

    /// Asks the steward of `term`, which is out of this node's reach, through another replica. As long as those
    /// reach it, none takes over. Only work is worth that.
    async fn ask_around(&self, ask: &Ask, term: Term, need: Need) -> Option<Answer> {
        let spec = self.client.current(&self.spec);
        let absent = self.client.absent(&spec);
        let is_cut = matches!(need, Need::Work { .. }) && absent.contains(&self.holder_of(term)?);
        let others = (spec.replicas.iter()).filter(|it| is_cut && !absent.contains(it));
        let node = others.choose(&mut rng())?;
        let answer = tokio::select! {
            biased;
            answer = ask_through(&self.client, node, (spec.id, term.seat), ask) => answer.ok()?,
            () = self.overtaken(term, need) => return None,
        };
        Some(answer).filter(|it| !matches!(it, Answer::Elsewhere(_)))
    }

    /// The node of `term`, after a look whether seats have moved or been added.
    async fn new_holder_of(&self, term: Term) -> Option<NodeName> {
        Box::pin(self.client.refresh(&self.spec)).await.ok()?;
        self.holder_of(term)
    }

    /// Returns once a later term than `term` is known. Only work is worth the looking.
    async fn overtaken(&self, term: Term, need: Need) {
        let Need::Work { hold_ms, crowd } = need else {
            return std::future::pending().await;
        };
        let grace_ms = cluster_grace_ms(&self.client);
        sleep(Duration::from_millis(hold_ms + grace_ms / 2)).await;
        loop {
            let spread_ms = random_range(0..turn_ms(crowd));
            sleep(Duration::from_millis(OVERDUE_MS + spread_ms)).await;
            if self.look_for_successor(term, need).await {
                return;
            }
        }
    }

    fn learn(&self, heard: Term) {
        let mut term = self.term.lock();
        *term = heard.max(*term);
    }

    /// Whether there is a later term than `term`. It does not wait long for replicas that are slow.
    async fn look_for_successor(&self, term: Term, need: Need) -> bool {
        let (is_work, asked) = match need {
            Need::Work { crowd, .. } => (true, INQUIRIES.div_ceil(crowd.max(1))),
            Need::Curiosity => (false, INQUIRIES),
        };
        let ask = &Ask::Who {
            overdue: is_work.then_some(term),
        };
        let spec = self.client.current(&self.spec);
        let others = spec.seats().filter(|(seat, _)| seat.0 != term.seat);
        let mut answers: FuturesUnordered<_> = (others.sample(&mut rng(), asked).into_iter())
            .map(|(_, node)| ask_node(&self.client, node, self.spec.id, ask))
            .collect();
        let inquiry = async {
            while *self.term.lock() == term
                && let Some(answer) = answers.next().await
            {
                if let Ok(Answer::Elsewhere(heard)) = answer {
                    self.learn(heard);
                }
            }
        };
        let _late = timeout(Duration::from_millis(OVERDUE_MS), inquiry).await;
        *self.term.lock() != term
    }
}
