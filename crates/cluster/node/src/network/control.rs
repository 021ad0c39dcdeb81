//! Control's calls. They have connections of their own, and on a node threads too, so that none waits behind a
//! replica's data.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use regraft_consensus::{Peer, Transport};
use regraft_controller::{Controller, split_contact};
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use regraft_store::Wire;

use super::{Dialer, Way};
use crate::host::membership::{Ask, Told};
use crate::protocol::{Answer, Call, Outcome};
use crate::transport::{Arrivals, Link, LinkError};

/// How many connections are kept. A leader that changes nine voters for nine others needs two to each of 17.
const MAX_LINES: usize = 48;
/// A larger call of the log takes a second connection. On a slow link, heartbeats would wait behind its chunks.
const MAX_URGENT_BYTES: usize = 16 << 10;
/// One that has not been used for so long is dropped at the next call to another.
const IDLE: Duration = Duration::from_secs(5);

/// A connection that ends when this is dropped.
pub(crate) struct Line(pub(super) Arc<Link>);

impl Drop for Line {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Line {
    pub async fn ask(&self, ask: Ask) -> io::Result<Told> {
        let body = Call::Membership(ask).to_bytes().into();
        let explain = |error| match error {
            LinkError::Down(_) => io::Error::new(self.0.failure(), error),
            _ => io::Error::other(error),
        };
        let reply = (self.0.call(body, &Arrivals::default()).await).map_err(explain)?;
        match Outcome::from_bytes(&reply).map_err(io::Error::other)?.0 {
            Ok(Answer::Membership(told)) => Ok(told),
            Ok(_) => Err(io::ErrorKind::InvalidData.into()),
            Err(error) => Err(io::Error::other(error)),
        }
    }
}

struct OpenLine {
    contact: String,
    is_for_bulk: bool,
    line: Arc<Line>,
    used: Instant,
}

/// The connections that control has lately used.
pub(crate) struct Lines {
    dialer: Arc<Dialer>,
    way: Way,
    /// The latest comes first.
    open: Mutex<VecDeque<OpenLine>>,
    /// This node's contact and controller, which need no connection.
    pub own: Mutex<(String, Weak<Controller>)>,
}

impl Lines {
    pub(super) fn new(dialer: Arc<Dialer>, way: Way) -> Arc<Self> {
        Arc::new(Self {
            dialer,
            way,
            open: Mutex::default(),
            own: Mutex::default(),
        })
    }

    fn to(&self, contact: &str, is_for_bulk: bool) -> Option<Arc<Line>> {
        let mut open = self.open.lock();
        let fits = |it: &OpenLine| it.contact == contact && it.is_for_bulk == is_for_bulk;
        let line = match open.iter().position(fits) {
            Some(place) => open.remove(place)?.line,
            None => {
                let (name, address) = split_contact(contact);
                let link = self
                    .dialer
                    .dial(&self.way, &name.parse().ok()?, address.parse().ok());
                link.expect_holds();
                Arc::new(Line(link))
            }
        };
        open.push_front(OpenLine {
            contact: contact.into(),
            is_for_bulk,
            line: line.clone(),
            used: Instant::now(),
        });
        open.retain(|it| it.used.elapsed() < IDLE || Arc::strong_count(&it.line) > 1);
        open.truncate(MAX_LINES);
        Some(line)
    }

    pub(super) fn redial(&self, has_moved: impl Fn(&crate::NodeName) -> bool) {
        for OpenLine { contact, line, .. } in self.open.lock().iter() {
            if split_contact(contact)
                .0
                .parse()
                .is_ok_and(|it| has_moved(&it))
            {
                line.0.redial();
            }
        }
    }

    fn own(&self, contact: &str) -> Option<Arc<Controller>> {
        Some(self.own.lock())
            .filter(|it| it.0 == contact)?
            .1
            .upgrade()
    }

    async fn call(&self, contact: &str, ask: Ask) -> io::Result<Vec<u8>> {
        if let (Ask::Leader(request), Some(own)) = (&ask, self.own(contact)) {
            return Ok(own.answer(request).await);
        }
        let is_bulk = matches!(&ask, Ask::Voter(call) if call.len() > MAX_URGENT_BYTES);
        let line = (self.to(contact, is_bulk)).ok_or(io::ErrorKind::InvalidInput)?;
        match line.ask(ask).await? {
            Told::Bytes(bytes) => Ok(bytes.into()),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

/// The way for one kind of call: [`Ask::Leader`] or [`Ask::Voter`].
pub(crate) struct Channel(pub Arc<Lines>, pub fn(Bytes) -> Ask);

impl Transport for Channel {
    fn call<'a>(&'a self, to: &'a Peer, request: Vec<u8>) -> BoxFuture<'a, io::Result<Vec<u8>>> {
        Box::pin(self.0.call(&to.address, self.1(request.into())))
    }
}
