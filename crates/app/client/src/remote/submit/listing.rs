//! Tells control of a job and the names of its circuits, in requests of a size that it takes.

use regraft_control::{Applied, Command, JobKey, Submission, check_names};
use regraft_controller::Error;
use regraft_node::Client;

use crate::remote::control::propose;

/// About the most that one request has of names.
const PART_BYTES: usize = 256 << 10;
/// What a name takes besides its text.
const LENGTH_BYTES: usize = 2;

/// A job that is over a limit is refused before control has any of it.
pub(super) async fn submit(
    client: &Client,
    submission: Submission,
    names: Vec<String>,
) -> Result<Option<JobKey>, Error> {
    check_names(names.iter())?;
    let (count, mut first) = (names.len(), 0);
    loop {
        let mut bytes = 0;
        let part = Vec::from_iter(names[first..].iter().cloned().take_while(|it| {
            bytes += it.len() + LENGTH_BYTES;
            bytes <= PART_BYTES
        }));
        let (submission, end) = (submission.clone(), first + part.len());
        let command = match part.len() == count {
            true => Command::Submit(submission, part),
            false => Command::SubmitPart {
                submission,
                names: part,
                first: first as u32,
                count: count as u32,
            },
        };
        match propose(client, command).await? {
            Applied::Job(_) if end < count => first = end,
            Applied::Job(key) => return Ok(Some(key)),
            _ => return Ok(None),
        }
    }
}
