//! What runs on each simulated machine: a real controller and member, whose replicas copy at once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::BoxFuture;
use regraft_consensus::{Peer, Transport};
use regraft_control::*;
use regraft_controller::{
    Controller, Error, Link, Member, Position, Recency, peer_of, split_contact,
};
use regraft_runtime::random::random;
use regraft_store::{Folder, Wire};
use serde::{Deserialize, Serialize};

use crate::tcp::{Tcp, serve_with};

pub const REPAIR_AFTER_MS: u64 = 10_000;
const FOUNDERS: usize = 3;

/// Why nodes have stopped being members.
pub type Exits = Rc<RefCell<BTreeMap<usize, Error>>>;

/// Puts its byte before each call, to tell those of voters from those of links.
struct Channel(u8, Tcp);

thread_local! {
    /// The machines whose links carry 50 kB of calls a second.
    pub static SLOW: RefCell<Vec<String>> = RefCell::default();
}

impl Transport for Channel {
    fn call<'a>(
        &'a self,
        to: &'a Peer,
        request: Vec<u8>,
    ) -> BoxFuture<'a, std::io::Result<Vec<u8>>> {
        let to = Peer {
            address: split_contact(&to.address).1.into(),
            ..*to
        };
        let ends = [
            regraft_simulator::machine_name().unwrap().to_string(),
            to.address.replace(":1", ""),
        ];
        let is_slow = SLOW.with_borrow(|slow| ends.iter().any(|it| slow.contains(it)));
        Box::pin(async move {
            if is_slow {
                tokio::time::sleep(Duration::from_micros(20 * request.len() as u64)).await;
            }
            self.1.call(&to, [&[self.0], &request[..]].concat()).await
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Kept {
    folder: FolderId,
    position: Option<Position>,
    addresses: Vec<String>,
}

impl Wire for Kept {}

pub fn address(machine: usize) -> String {
    format!("n{machine}:1")
}

pub fn link(addresses: Vec<String>) -> Arc<Link> {
    Arc::new(Link::new(Channel(1, Tcp::default()), addresses))
}

pub async fn run(me: usize, folder: PathBuf, exits: Exits) -> Result<()> {
    let (peer, file) = (
        |it| peer_of(&format!("n{it}"), &address(it)),
        folder.join("kept"),
    );
    let mut kept = std::fs::read(&file)
        .ok()
        .and_then(|it| Kept::from_bytes(&it).ok())
        .unwrap_or_else(|| Kept {
            folder: FolderId(random()),
            position: None,
            addresses: (0..FOUNDERS)
                .chain(me.checked_sub(1))
                .map(address)
                .collect(),
        });
    let link = link(kept.addresses.clone());
    let node = Arc::new(
        Controller::start(
            peer(me),
            Folder::open(folder)?,
            Channel(0, Tcp::default()),
            link.clone(),
        )
        .await?,
    );
    let answering = node.clone();
    let answer = move |request: Vec<u8>| {
        let node = answering.clone();
        async move {
            match request[0] {
                0 => node.answer_voter(&request[1..]).await,
                _ => node.answer(&request[1..]).await,
            }
        }
    };
    let follow = async {
        let settings = Settings {
            repair_after_ms: REPAIR_AFTER_MS,
            allows_few_hosts: false,
        };
        let founders = Vec::from_iter((0..FOUNDERS).map(peer));
        while let Err(regraft_consensus::Error::Unheard(_)) = node
            .found(&founders, State::new(settings, ClusterEpoch(random())))
            .await
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let profile = Profile {
            name: format!("n{me}"),
            address: address(me),
            machine: format!("n{me}"),
            zone: Some(format!("z{}", me % 3)),
            folder: kept.folder,
            memory_bytes: 1 << 30,
            stores: true,
            threads: 1,
        };
        let mut member = Member::join(link.clone(), profile, kept.position, false).await?;
        let mut recency = Recency::Confirmed;
        loop {
            let orders = member
                .next_orders(
                    false,
                    Default::default(),
                    std::mem::replace(&mut recency, Recency::Usual),
                )
                .await?;
            let reports = orders
                .assignment
                .groups
                .iter()
                .filter_map(|(&group, holding)| {
                    let Duty::Serve(seat) = holding.duty else {
                        return Some(Command::Release(group, member.id(), holding.left));
                    };
                    let Holder {
                        generation,
                        behind_since_ms,
                        ..
                    } = holding.seats[seat.index()];
                    behind_since_ms.map(|_| member.reporter().report(group, seat, generation, true))
                });
            let reports = Vec::from_iter(reports);
            if !reports.is_empty() {
                link.propose(reports).await?;
            }
            (kept.position, kept.addresses) = (
                Some((orders.assignment.version, orders.stamp)),
                link.learnt(),
            );
            std::fs::write(&file, kept.to_bytes()).unwrap();
        }
    };
    tokio::select! {
        served = serve_with(answer, ([0; 4], 1).into()) => served?,
        Err::<(), Error>(error) = follow => drop(exits.borrow_mut().insert(me, error)),
    }
    Ok(())
}
