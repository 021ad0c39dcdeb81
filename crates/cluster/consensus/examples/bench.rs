//! Measures real voters, one process each, on this machine: `bench FOLDER VOTERS FIRST_PORT`.
//!
//! It prints the idle cost, commits a second, and how long a kill or a pause of the leader stops commits.

#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "it is not simulated"
)]

#[path = "../tests/faults/tcp.rs"]
mod tcp;

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use regraft_consensus::{Config, Consensus, Error, NodeId, Peer, StateMachine};
use regraft_runtime::{cpu, memory};
use regraft_store::Folder;
use serde::{Deserialize, Serialize};

const SPAN: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Count(usize);

impl StateMachine for Count {
    type Command = bytes::Bytes;
    type Outcome = ();

    fn apply(&mut self, command: Self::Command) {
        self.0 += command.len();
    }
}

/// A process that answers one line with another.
struct Voter(Child);

impl Voter {
    fn ask(&mut self, line: &str) -> Result<String> {
        writeln!(self.0.stdin.as_mut().context("no input")?, "{line}")?;
        let mut lines = BufReader::new(self.0.stdout.as_mut().context("no output")?).lines();
        Ok(lines.next().context("a voter has ended")??)
    }

    fn signal(&self, name: &str) -> Result<()> {
        Command::new("kill")
            .args([name, &self.0.id().to_string()])
            .status()?;
        Ok(())
    }
}

impl Drop for Voter {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [folder, count, port] = args
        .first_chunk()
        .context("bench FOLDER VOTERS FIRST_PORT")?;
    let (count, port): (u16, u16) = (count.parse()?, port.parse()?);
    if let Some(me) = args.get(3) {
        return tokio::runtime::Runtime::new()?.block_on(vote(folder, count, port, me.parse()?));
    }
    let start = |me: u16| {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(&args).arg(me.to_string());
        Ok(Voter(
            command
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()?,
        ))
    };
    let began = Instant::now();
    let mut voters: Vec<_> = (0..count).map(start).collect::<Result<_>>()?;
    put_leader_first(&mut voters)?;
    println!("first commit after {:.2?}", began.elapsed());
    for (name, voter) in ["leader", "follower"].iter().zip(&mut voters) {
        println!("idle {name}: {}", voter.ask("idle")?);
    }
    for clients in ["1", "16", "1024"] {
        println!("{clients} at a time: {}", voters[0].ask(clients)?);
    }
    for signal in ["-STOP", "-KILL"].iter().filter(|_| count > 2) {
        let began = voters[0].signal(signal).map(|()| Instant::now())?;
        put_leader_first(&mut voters[1..])?;
        println!("kill {signal}: next commit after {:.2?}", began.elapsed());
        voters[0].signal("-CONT")?;
        voters.swap(0, 1);
        std::thread::sleep(SPAN / 5);
    }
    Ok(())
}

fn put_leader_first(voters: &mut [Voter]) -> Result<()> {
    while voters[0].ask("try")? != "true" {
        voters.rotate_left(1);
        std::thread::sleep(Duration::from_millis(2));
    }
    Ok(())
}

async fn vote(folder: &str, count: u16, port: u16, me: u16) -> Result<()> {
    let peer = |id: u16| Peer {
        id: NodeId(id.into()),
        address: format!("127.0.0.1:{}", port + id),
    };
    let disk = Folder::open(format!("{folder}/{me}"))?;
    let node = Arc::new(Consensus::start(Config::new(peer(me)), disk, tcp::Tcp::default()).await?);
    tokio::spawn(tcp::serve(node.clone(), ([127, 0, 0, 1], port + me).into()));
    let founders = Vec::from_iter((0..count).map(peer));
    while let Err(Error::Unheard(_)) = node.found(&founders, &Count(0)).await {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    for line in std::io::stdin().lines() {
        match &*line? {
            "try" => println!("{}", node.propose(&"".into()).await.is_ok()),
            "idle" => {
                let before = cpu::process_seconds();
                tokio::time::sleep(SPAN).await;
                let percent = 100. * (cpu::process_seconds() - before) / SPAN.as_secs_f64();
                println!(
                    "{percent:.2}% of a core, {} MiB",
                    memory::resident_bytes().unwrap_or(0) >> 20
                );
            }
            clients => load(&node, clients.parse()?).await?,
        }
    }
    Ok(())
}

/// Proposes commands of 100 bytes.
async fn load(node: &Consensus<Count>, clients: usize) -> Result<()> {
    let (began, before, command) = (Instant::now(), cpu::process_seconds(), vec![1; 100].into());
    let client = async |_| {
        let mut times = Vec::new();
        while began.elapsed() < SPAN {
            let proposed = Instant::now();
            times.push(node.propose(&command).await.map(|_| proposed.elapsed())?);
        }
        anyhow::Ok(times)
    };
    let mut times = try_join_all((0..clients).map(client)).await?.concat();
    let (count, seconds) = (times.len(), cpu::process_seconds() - before);
    let rate = count as f64 / began.elapsed().as_secs_f64();
    times.sort();
    let (median, slow, cost) = (
        times[count / 2],
        times[count * 99 / 100],
        1e6 * seconds / count as f64,
    );
    println!(
        "{rate:.0} commits/s, median {median:.1?}, 99% {slow:.1?}, {cost:.0} µs of the leader each"
    );
    Ok(())
}
