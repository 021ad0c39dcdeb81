//! The stewards of one node, and the way in for their requests.

mod host;

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use regraft_node::GroupHandle;
use regraft_store::{GroupId, Wire};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use self::host::StewardHost;
use crate::protocol::{Answer, Ask, Quote, Tally};

/// Requests beyond this many wait in their connections.
const MAX_QUEUED_ASKS: usize = 4_096;

type Call = (Ask, oneshot::Sender<Vec<u8>>);

/// What can be read without waking a steward, which may be busy.
#[derive(Default)]
struct Notices {
    quote: Option<Quote>,
    tally: Tally,
}

#[derive(Clone)]
struct Mailbox {
    calls: mpsc::Sender<Call>,
    notices: Arc<Mutex<Notices>>,
}

/// The stewards of one node.
pub(crate) struct Stewards {
    runtime: Handle,
    mailboxes: Mutex<HashMap<GroupId, Mailbox>>,
}

impl Stewards {
    pub fn new() -> Self {
        Self {
            runtime: Handle::current(),
            mailboxes: Mutex::default(),
        }
    }

    pub fn start(&self, group: GroupHandle) {
        let (calls, inbox) = mpsc::channel(MAX_QUEUED_ASKS);
        let mailbox = Mailbox {
            calls,
            notices: Arc::default(),
        };
        let (id, host) = (
            group.id(),
            StewardHost::new(group, inbox, mailbox.notices.clone()),
        );
        self.runtime.spawn(host.attend());
        self.mailboxes.lock().insert(id, mailbox);
    }

    pub fn stop(&self, group: GroupId) {
        self.mailboxes.lock().remove(&group);
    }

    /// The latest quote of this node's steward for `group`, if it has worked.
    pub fn quote(&self, group: GroupId) -> Option<Quote> {
        self.mailboxes.lock().get(&group)?.notices.lock().quote
    }

    /// The encoded answer to an encoded [`Ask`].
    pub async fn answer(&self, group: GroupId, request: &[u8]) -> Vec<u8> {
        let mailbox = self.mailboxes.lock().get(&group).cloned();
        let answer = async {
            let (mailbox, ask) = mailbox.zip(Ask::from_bytes(request).ok())?;
            match ask {
                Ask::Quote => return Some(Answer::Quote(mailbox.notices.lock().quote).to_bytes()),
                Ask::Tally => {
                    return Some(Answer::Tally(mailbox.notices.lock().tally.clone()).to_bytes());
                }
                Ask::Fault(cause) => {
                    mailbox.notices.lock().tally.fault = Some(cause);
                    return Some(Answer::Quote(None).to_bytes());
                }
                Ask::Lease(_) | Ask::Pass(_) | Ask::Progress(_) | Ask::Keep(_) => {}
            }
            let (reply, answer) = oneshot::channel();
            mailbox.calls.send((ask, reply)).await.ok()?;
            answer.await.ok()
        };
        answer.await.unwrap_or_else(|| Answer::Elsewhere.to_bytes())
    }
}
