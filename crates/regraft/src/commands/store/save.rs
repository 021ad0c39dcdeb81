//! `store save` and `store id`: one line out for each line in.

use std::io::{BufRead, Read};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use anyhow::ensure;
use futures_util::{StreamExt, stream};
use regraft_node::{Client, Error, GroupSpec, NodeName};
use regraft_rules::Library;
use regraft_store::{Batch, Receipt, Request, Response};
use serde_json::{Value, json};
use tokio::sync::{Mutex, mpsc};

use super::lines::{LineReader, Parsed};
use super::{Group, failure, print};

/// How many lines may wait for their acknowledgement at once.
const LINES_UNDER_WAY: usize = 512;
const MAX_LINE_BYTES: u64 = 16 << 20;

/// The lines of standard input that are not blank, each with its number. A line that is too long is cut.
fn input_lines() -> impl Iterator<Item = anyhow::Result<(u64, Vec<u8>)>> {
    let read = |number| {
        let mut line = Vec::new();
        let length = std::io::stdin()
            .lock()
            .take(MAX_LINE_BYTES)
            .read_until(b'\n', &mut line)?;
        if is_too_long(&line) && !line.ends_with(b"\n") {
            std::io::stdin().lock().skip_until(b'\n')?;
        }
        Ok((length > 0).then_some((number, line)))
    };
    let is_blank = |line: &anyhow::Result<(u64, Vec<u8>)>| {
        line.as_ref()
            .is_ok_and(|(_, line)| !is_too_long(line) && line.trim_ascii().is_empty())
    };
    (1..)
        .map_while(move |number| read(number).transpose())
        .filter(move |line| !is_blank(line))
}

fn is_too_long(line: &[u8]) -> bool {
    line.len() as u64 >= MAX_LINE_BYTES
}

fn parse(reader: &LineReader, line: &[u8]) -> anyhow::Result<Parsed> {
    ensure!(
        !is_too_long(line),
        "the line is over {} MiB",
        MAX_LINE_BYTES >> 20
    );
    reader.read(line)
}

fn malformed(cause: anyhow::Error) -> Value {
    json!({"status": "malformed", "error": format!("{cause:#}")})
}

/// Prints `answer` for line `number`, and tells whether it is a success.
fn report(number: u64, mut answer: Value) -> anyhow::Result<bool> {
    answer["line"] = number.into();
    print(&answer)?;
    Ok(answer.get("error").is_none())
}

fn exit_code(all_succeeded: bool) -> ExitCode {
    if all_succeeded {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

/// Prints the IDs of each line, in order.
pub fn name(library: &Library) -> anyhow::Result<ExitCode> {
    let (reader, mut all_succeeded) = (LineReader::new(library), true);
    for line in input_lines() {
        let (number, line) = line?;
        all_succeeded &= report(
            number,
            parse(&reader, &line).map_or_else(malformed, |parsed| parsed.names),
        )?;
    }
    Ok(exit_code(all_succeeded))
}

/// One attempt to learn a group's replicas, in the order of the seats by which holders are named.
struct Lookup {
    spec: Result<GroupSpec, Error>,
    ended: Instant,
}

impl Lookup {
    /// Fails only if `group` is badly named.
    async fn of(client: &Client, group: &Group) -> anyhow::Result<Self> {
        let spec = match group.spec(client).await {
            Ok(named) => client.true_seats(&named).await,
            Err(cause) => Err(cause.downcast()?),
        };
        let ended = Instant::now();
        Ok(Self { spec, ended })
    }
}

/// Saves each line as it comes, and prints its outcome when that is known.
pub(super) async fn save(
    client: &Client,
    group: &Group,
    node: Option<&NodeName>,
    library: Arc<Library>,
) -> anyhow::Result<ExitCode> {
    let (sender, mut lines) = mpsc::channel(LINES_UNDER_WAY);
    std::thread::spawn(move || {
        input_lines().try_for_each(|line| sender.blocking_send((line, Instant::now())))
    });
    let latest = &Mutex::new(Lookup::of(client, group).await?);
    // Lines that have waited for one failure share it.
    let spec_since = |came| async move {
        let mut latest = latest.lock().await;
        if latest.spec.is_err() && latest.ended < came {
            *latest = Lookup::of(client, group).await?;
        }
        anyhow::Ok(latest.spec.clone())
    };
    let reader = &LineReader::new(&library);
    let save_line = |(line, came): (anyhow::Result<(u64, Vec<u8>)>, Instant)| async move {
        let (number, line) = line?;
        let answer = match parse(reader, &line) {
            Ok(parsed) => acknowledgement(client, spec_since(came).await?, node, parsed).await,
            Err(cause) => malformed(cause),
        };
        report(number, answer)
    };
    let mut outcomes = stream::poll_fn(|context| lines.poll_recv(context))
        .map(save_line)
        .buffer_unordered(LINES_UNDER_WAY);
    let mut all_succeeded = true;
    while let Some(succeeded) = outcomes.next().await {
        all_succeeded &= succeeded?;
    }
    Ok(exit_code(all_succeeded))
}

async fn acknowledgement(
    client: &Client,
    group: Result<GroupSpec, Error>,
    node: Option<&NodeName>,
    parsed: Parsed,
) -> Value {
    let Parsed { records, mut names } = parsed;
    let sent = async {
        let group = group?;
        loop {
            let receipt = send(
                client,
                &group,
                node,
                Batch {
                    records: records.clone(),
                },
            )
            .await?;
            let holders = client.holders(&group, &receipt).await?;
            // Otherwise a seat has moved meanwhile, and a second receipt names its new holder.
            if holders.len() == receipt.holders.len() {
                break Ok((holders, receipt));
            }
        }
    };
    match sent.await {
        Ok((holders, receipt)) => {
            names["status"] = "saved".into();
            names["holders"] = holders.iter().map(NodeName::as_str).collect();
            names["duplicate"] = (receipt.duplicate_diffs > 0).into();
            names
        }
        Err(error) => {
            let mut answer = failure(&error);
            answer["id"] = names["id"].take();
            answer
        }
    }
}

async fn send(
    client: &Client,
    group: &GroupSpec,
    node: Option<&NodeName>,
    batch: Batch,
) -> Result<Receipt, Error> {
    let Some(node) = node else {
        return client.save(group, batch).await;
    };
    match client.ask(node, group.id, Request::Save(batch)).await? {
        Response::Saved(receipt) => Ok(receipt),
        _ => Err(Error::wrong_answer()),
    }
}
