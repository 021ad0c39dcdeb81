//! The attempts to send one input.

use regraft_job::patience::{Patience, has_other_nodes};
use regraft_node::{Client, Error, GroupSpec};
use regraft_store::Refusal;

use super::Upload;

/// A process that has sent less in a second was waiting for something other than its link.
const LEAST_BYTES_A_SECOND: u64 = 10_000;

/// One of them.
pub(in crate::remote) struct Attempt {
    /// How many groups have been given up.
    pub(super) number: u32,
    pub(super) patience: Patience,
    /// Its group, once that is founded.
    pub(super) group: Option<GroupSpec>,
    /// What the process had sent when it began.
    sent_bytes: u64,
}

impl Attempt {
    /// Notes that it has its turn.
    pub(super) fn begin(&mut self, client: &Client) {
        self.patience.begin();
        self.sent_bytes = client.sent_bytes();
    }
}

/// Whether a full link may be the whole cause of `error`. Nodes behind one seem to be down.
pub(super) fn may_be_slowness(error: &anyhow::Error) -> bool {
    use Error::{Absent, Control, Refused, TimedOut, Unreachable};
    use regraft_controller::Error::NoLeader;

    error.downcast_ref() == Some(&NoLeader)
        || matches!(
            error.downcast_ref(),
            Some(
                TimedOut
                    | Absent { .. }
                    | Unreachable { .. }
                    | Refused(Refusal::Busy)
                    | Control(NoLeader)
            )
        )
}

impl Upload {
    pub fn first_attempt(&self) -> Attempt {
        Attempt {
            number: 0,
            patience: Patience::new(self.client.patience()),
            group: None,
            sent_bytes: 0,
        }
    }

    /// Makes a failed `attempt` the next. Tells whether it had run out of time while bytes were leaving.
    pub async fn try_again(&self, attempt: &mut Attempt) -> bool {
        let sent_bytes = self.client.sent_bytes() - attempt.sent_bytes;
        let took = attempt.patience.fail();
        let is_kept = match took.and(attempt.group.take()) {
            Some(slow) => !has_other_nodes(&self.client, &slow).await,
            None => false,
        };
        attempt.number += u32::from(!is_kept);
        took.is_some_and(|it| sent_bytes as f64 >= LEAST_BYTES_A_SECOND as f64 * it.as_secs_f64())
    }
}
