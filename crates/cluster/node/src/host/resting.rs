//! The logs of finished groups, which have no replica until they are needed.
//!
//! ```text
//! a start ── finds a summary ──▶ unseen ── its frames are read ──▶ seen ◀── closes when unused ── replica
//!                                   └──────── a call, a peer, new seats, or any change ───────┴──────▶┘
//! ```
//!
//! A resting log is ready only once this process has seen all of it, and while its file stays as it was. One that was
//! closed here has a [`Bookmark`], and so need not catch up again.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use regraft_control::Stage;
use regraft_runtime::time::Instant;
use regraft_store::{Bookmark, GroupId, Seat, Wire, check_frames};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Host;
use super::data::FileState;
use super::packed::Packed;
use super::running::Urgency;
use super::scrub::LEAST_REST;
use super::slots::{Slot, Source, State};
use super::tenure::{Summary, Tenure};
use crate::GroupStatus;

/// How much of a log is read at a time after a start.
const FIRST_SLICE_BYTES: u64 = 4 << 20;
/// After a start, the logs are opened with this many times as long between them. Their peers then open theirs too.
const READING_REST_FACTOR: u32 = 10;
/// No log holds up the next for longer, whatever its peers do.
const READING_PATIENCE: Duration = Duration::from_secs(60);

/// What is kept of a resting log.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Rest {
    /// Its replica's last.
    pub status: GroupStatus,
    pub log_bytes: u64,
    /// Its file when all of that was known to be there.
    pub seen: Option<FileState>,
}

impl Wire for Rest {}

impl Rest {
    /// That of a log that a start has found.
    pub fn unseen(summary: &Summary, tenure: &Tenure) -> Packed<Self> {
        Packed::new(&Self {
            status: summary.status(tenure),
            log_bytes: summary.log_bytes,
            seen: None,
        })
    }
}

impl Tenure {
    /// Whether a log that was whole under the `earlier` one may rest.
    pub(super) fn allows_rest(&self, earlier: &Tenure) -> bool {
        self.stage == Stage::Retired
            && !self.is_behind
            && !self.may_lack_saved
            && self.has_seats_of(earlier)
    }
}

impl Slot {
    pub(super) fn rest(&self) -> Option<Rest> {
        self.rest.as_ref().map(Packed::get)
    }

    pub(super) fn bookmark(&self) -> Option<Bookmark> {
        self.bookmark.as_ref().map(Packed::get)
    }

    /// Takes what is left of the replica that has closed under `tenure`. If that is outdated, it is opened again.
    pub(super) fn lay_to_rest(&mut self, rest: Rest, bookmark: Bookmark, tenure: &Tenure) {
        let may_rest = matches!(self.state, State::Open(_)) && self.tenure.allows_rest(tenure);
        self.rest = may_rest.then(|| Packed::new(&rest));
        self.bookmark = Some(Packed::new(&bookmark));
        self.state = State::Closed;
    }

    /// Whether the peer in `seat` should hear of the group when it comes within reach. Word of every finished group
    /// would have it read all of its old logs at once.
    pub(super) fn has_word_for(&self, seat: Seat) -> bool {
        match self.handle() {
            Some(group) => {
                !group.is_retired() || group.0.level_peers.load(SeqCst) & 1 << seat.0 == 0
            }
            None => self
                .bookmark()
                .is_some_and(|it| it.unlevel().any(|it| it == seat)),
        }
    }

    /// Whether its replica may close once it is unused. Others are open so that control can adopt them.
    pub(super) fn may_close(&self) -> bool {
        matches!(self.source, Source::Orders(_)) && self.tenure.allows_rest(&self.tenure)
    }
}

impl Host {
    /// The status of a resting log, after a look at its file. One that has changed is opened.
    pub(super) fn inspect_resting(&self, rest: Rest) -> GroupStatus {
        let (mut status, data) = (rest.status, self.0.data.as_ref());
        let look = || data.and_then(|it| it.log_state(status.id));
        status.ready = rest.seen.is_some() && look() == rest.seen;
        if rest.seen.is_some() && !status.ready {
            self.end_rest(status.id, Urgency::InBackground);
        }
        status
    }

    fn rest_of(&self, id: GroupId) -> Option<Rest> {
        self.0.slots.lock().groups.get(&id)?.rest()
    }

    /// Reads the log of `id` through if it rests, in slices of so many bytes with a `pause` after each, and opens it
    /// unless it is whole. Returns how many pauses it has made.
    pub(super) async fn check_resting(&self, id: GroupId, bytes: u64, pause: Duration) -> u32 {
        let Some(rest) = self.rest_of(id) else {
            return 0;
        };
        let (mut offset, mut state, mut pauses) = (0, rest.seen, 0);
        while offset < rest.log_bytes {
            if offset > 0 && !pause.is_zero() {
                sleep(pause).await;
                pauses += 1;
            }
            let (host, (done, outcome)) = (self.clone(), oneshot::channel());
            let check = move || {
                let data = host.0.data.as_ref()?;
                let found = data
                    .log_state(id)
                    .filter(|it| state.is_none_or(|old| old == *it))?;
                let (mut log, span) = (data.log(id).ok()??, offset..rest.log_bytes);
                let next = check_frames(&mut *log, id, span, bytes, rest.seen.is_some());
                next.ok().zip(Some(Some(found)))
            };
            self.pool()
                .run_in_background(move || _ = done.send(check()));
            let outcome = outcome.await.ok().flatten();
            if self.rest_of(id) != Some(rest) {
                return pauses;
            }
            let Some(next) = outcome else {
                self.end_rest(id, Urgency::InBackground);
                return pauses;
            };
            (offset, state) = next;
        }
        let slots = &mut *self.0.slots.lock();
        let now = slots.groups.get_mut(&id).and_then(|it| it.rest.as_mut());
        if let Some(now) = now.filter(|it| it.get() == rest && rest.seen != state) {
            *now = Packed::new(&Rest {
                seen: state,
                ..rest
            });
        }
        pauses
    }

    /// Opens the log of `id` if a peer that is within reach may lack its last entries.
    pub(super) fn prompt_lagging(&self, id: GroupId) {
        let unlevel = |slot: &Slot| {
            let (bookmark, spec) = (slot.bookmark()?, slot.tenure.spec.clone());
            Some((Vec::from_iter(bookmark.unlevel()), spec)).filter(|it| !it.0.is_empty())
        };
        let Some((seats, spec)) = self.0.slots.lock().groups.get(&id).and_then(unlevel) else {
            return;
        };
        let absent = self.client().absent(&spec);
        if (spec.seats()).any(|(seat, node)| seats.contains(&seat) && !absent.contains(node)) {
            self.end_rest(id, Urgency::InBackground);
        }
    }

    /// Reads the `groups` that rest since the start, and later opens them one by one. They have then caught up before
    /// their peers restart too.
    pub(super) async fn read_resting(self, groups: Vec<GroupId>) {
        let first_opening = Instant::now() + 3 * LEAST_REST;
        for &id in &groups {
            self.check_resting(id, FIRST_SLICE_BYTES, Duration::ZERO)
                .await;
        }
        sleep(first_opening.saturating_duration_since(Instant::now())).await;
        for id in groups {
            let began = Instant::now();
            if !self.has_bookmark(id)
                && self.end_rest(id, Urgency::InBackground)
                && let Ok(group) = self.group(id)
            {
                let mut status = group.watch();
                let is_read = status.wait_for(|it| it.stats.disk_bytes > 0);
                let _or_stopped = timeout(READING_PATIENCE, is_read).await.is_ok();
                // A node that was paused meanwhile earns no more rest than a slow log.
                sleep(READING_REST_FACTOR * began.elapsed().min(READING_PATIENCE)).await;
            }
        }
    }

    pub(super) fn has_bookmark(&self, id: GroupId) -> bool {
        (self.0.slots.lock().groups.get(&id)).is_some_and(|it| it.bookmark.is_some())
    }
}
