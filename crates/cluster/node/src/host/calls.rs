//! Carries out a client's call, from this process or another.

use std::time::Duration;

use regraft_control::{Kind, Seating};
use regraft_store::{
    BestAnswer, Digest, GroupId, Record, Refusal, Request, Response, SAVED_COPIES,
};
use tokio::time::timeout;

use super::running::Urgency;
use super::slots::{Slot, State};
use super::{GroupHandle, Host};
use crate::protocol::{Answer, Call};
use crate::{Error, GroupStatus};

/// How long a new group's first records wait for the orders that they have overtaken.
const ORDERS_PATIENCE: Duration = Duration::from_millis(500);
/// How long a request waits for a replica that has been opened for it. Others may answer meanwhile.
const OPENING_PATIENCE: Duration = Duration::from_secs(5);

impl GroupHandle {
    /// Waits a while for a replica that has been opened for its callers.
    async fn await_opening(&self) {
        let since = self.opened_for_callers();
        if let Some(patience) = since.and_then(|it| OPENING_PATIENCE.checked_sub(it.elapsed())) {
            let _or_unknown = timeout(patience, self.watch().wait_for(|it| it.ready))
                .await
                .is_ok();
        }
    }
}

impl Host {
    pub(crate) async fn carry_out(&self, call: Call) -> Result<Answer, Error> {
        match &call {
            // That is a former holder's log.
            Call::Store(_, Request::Adopt(_)) => {}
            Call::Store(group, _)
            | Call::Service(group, _)
            | Call::GroupStatus(group)
            | Call::Seating(group) => self.check_shown(*group)?,
            _ => {}
        }
        let outcome = match call {
            Call::Store(group, request) => match self.admit(&request).await {
                Ok(_place) => self.request(group, request).await.map(Answer::Store),
                Err(lag) => Ok(Answer::Overloaded(lag)),
            },
            Call::KeptBlob(group, id) => {
                (self.request(group, Request::Blob(id)).await).map(Answer::Store)
            }
            Call::Service(group, request) => {
                let service = self.service().ok_or(Refusal::Unknown)?;
                if self.has_bookmark(group)
                    && let Ok(resumed) = self.needed_group(group, Urgency::Now)
                {
                    resumed.await_opening().await;
                }
                let serving = self.group(group).ok().filter(|at| at.status().is_serving());
                if let Some(group) = &serving {
                    group.note_use();
                    self.introduce(group);
                }
                Ok(Answer::Service(service.call(group, request).await))
            }
            Call::GroupStatus(group) => self.group_status(group).map(Answer::GroupStatus),
            Call::Seating(group) => {
                self.look_at(group, |it| Ok(Answer::Seating(it.tenure.seating())))
            }
            Call::Census(job) => Ok(Answer::Census(self.census(job.as_deref()))),
            Call::Ping => Ok(Answer::Done),
            Call::TryLinks => {
                self.try_links().await;
                Ok(Answer::Done)
            }
            Call::Membership(ask) => self.answer_member(ask).await.map(Answer::Membership),
            Call::Status => Ok(Answer::Status(self.inspect().await.into())),
        };
        outcome.map_err(|error| match self.0.stopped.borrow().clone() {
            Some(cause) => Error::Unreachable {
                node: self.name().clone(),
                cause,
            },
            None => error,
        })
    }

    fn look_at<T>(
        &self,
        id: GroupId,
        look: impl FnOnce(&Slot) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let slots = self.0.slots.lock();
        match slots.groups.get(&id) {
            _ if slots.deleted.contains(&id) => Err(Error::Deleted),
            Some(slot) => look(slot),
            None => Err(Refusal::Unknown.into()),
        }
    }

    /// The replica of `id`, if it is open.
    pub(super) fn group(&self, id: GroupId) -> Result<GroupHandle, Error> {
        self.look_at(id, |slot| match &slot.state {
            State::Open(group) => Ok(group.clone()),
            State::Stopped(stoppage) => Err(Error::Stopped {
                node: self.name().clone(),
                cause: stoppage.cause.clone(),
            }),
            _ => Err(Refusal::Unknown.into()),
        })
    }

    /// The same, but one that rests is opened.
    pub(super) fn needed_group(&self, id: GroupId, urgency: Urgency) -> Result<GroupHandle, Error> {
        self.group(id).or_else(|_| {
            self.end_rest(id, urgency);
            self.group(id)
        })
    }

    pub(super) fn group_status(&self, id: GroupId) -> Result<GroupStatus, Error> {
        match self.look_at(id, |slot| Ok(slot.rest()))? {
            Some(rest) => Ok(self.inspect_resting(rest)),
            None => Ok(self.group(id)?.inspect()),
        }
    }

    /// The groups of `job`, or of any job, whose logs it has.
    fn census(&self, job: Option<&str>) -> Vec<Seating> {
        let slots = self.0.slots.lock();
        let kept = slots
            .groups
            .iter()
            .filter(|(id, it)| !slots.deleted.contains(id) && !slots.is_hidden(it));
        let asked = kept.filter(|(_, it)| job.is_none_or(|job| it.tenure.job_id == job));
        asked.map(|(_, it)| it.tenure.seating()).collect()
    }

    async fn group_for(&self, id: GroupId, request: &Request) -> Result<GroupHandle, Error> {
        let found = self.needed_group(id, Urgency::Now);
        let may_be_first =
            || matches!(request, Request::Save(it) if !it.records.iter().any(Record::is_search));
        if !matches!(found, Err(Error::Refused(_))) || !may_be_first() {
            return found;
        }
        let mut orders = self.0.joined.subscribe();
        let ordered = async {
            while !self.0.slots.lock().groups.contains_key(&id) && orders.changed().await.is_ok() {}
        };
        let _or_unknown = timeout(ORDERS_PATIENCE, ordered).await;
        self.group(id)
    }

    pub(super) async fn request(&self, id: GroupId, request: Request) -> Result<Response, Error> {
        if let Some(answer) = self.read_sealed(id, &request).await {
            return answer;
        }
        let group = self.group_for(id, &request).await?;
        let needs_readiness = match request {
            Request::Found(_) => return Err(Error::Protocol("only control founds a group".into())),
            Request::Adopt(_) => false,
            Request::Blob(_) | Request::SavedNotes(_) => group.tenure().kind != Kind::Files,
            Request::Save(_) => group.status().stats.lacking_blobs == 0,
            _ => true,
        };
        if self.0.data.is_some() && needs_readiness && !group.status().ready {
            group.await_opening().await;
            if !group.status().ready {
                // Reading a long log takes a while, and other replicas can answer meanwhile.
                return Err(Refusal::Unknown.into());
            }
        }
        if let Some(answer) = self.answer_at_once(&group, &request) {
            return answer;
        }
        let may_lack = group.tenure().may_lack_saved;
        match group.request(request).await {
            Ok(response) if may_lack => Ok(marked_stale(response)),
            // The replica has closed, which only a deletion makes final.
            Err(Error::Deleted) => self.group(id).and(Err(Refusal::Unknown.into())),
            Err(error @ Error::Refused(Refusal::NoQuorum)) => {
                Err(self.lack_of_machines(&group).unwrap_or(error))
            }
            response => response,
        }
    }

    /// The answer to `request`, if that needs no round of the replica.
    fn answer_at_once(
        &self,
        group: &GroupHandle,
        request: &Request,
    ) -> Option<Result<Response, Error>> {
        // Its halt may be on former holders alone.
        let has_ended = || {
            let tenure = group.tenure();
            matches!(tenure.kind, Kind::Region(_))
                && group.is_retired()
                && crate::have_seats_moved(&tenure.generations)
        };
        match request {
            Request::Save(batch)
                if batch.records.iter().any(|it| it.as_diff().is_some()) && has_ended() =>
            {
                Some(Err(Refusal::Halted.into()))
            }
            Request::Save(batch) if self.must_refuse(batch) => Some(Err(Refusal::Busy.into())),
            Request::Best if group.may_have_lost_input() => {
                Some(Ok(Response::Best(BestAnswer::default())))
            }
            Request::Digest if group.may_have_lost_input() => {
                Some(Ok(Response::StaleDigest(Digest::default())))
            }
            Request::Contents(_) if group.may_have_lost_input() => {
                Some(Err(Refusal::Unknown.into()))
            }
            Request::Best => {
                let status = Some(group.status()).filter(|status| !status.stats.is_closed)?;
                // Diffs that were saved just before a stop may still wait for a selection.
                if status.is_serving() && status.stats.saved > 0 && !group.is_retired() {
                    self.introduce(group);
                }
                status.settled_best().map(|it| Ok(Response::Best(it)))
            }
            _ => None,
        }
    }

    /// Why the group cannot save, if it has too few machines.
    fn lack_of_machines(&self, group: &GroupHandle) -> Option<Error> {
        let tenure = group.tenure();
        let machines = Some(self.machines(&tenure)).filter(|it| !it.can_save())?;
        let sharing = tenure
            .spec
            .seats()
            .filter(|(seat, _)| machines.is_shared(*seat));
        let nodes = Vec::from_iter(sharing.map(|(_, node)| node.clone()));
        Some(Error::Absent {
            nodes: if nodes.is_empty() {
                tenure.spec.replicas.clone()
            } else {
                nodes
            },
            cause: format!(
                "a save needs {SAVED_COPIES} machines and the group has {}, so one of its nodes must move to another",
                machines.count()
            ),
        })
    }
}

/// What a successor says while a former holder is unheard. Readers of the best ask for its seating.
fn marked_stale(mut response: Response) -> Response {
    match &mut response {
        Response::Contents(page) => page.stale = true,
        Response::Merges(merges) => merges.stale = true,
        Response::Digest(digest) => return Response::StaleDigest(*digest),
        _ => {}
    }
    response
}
