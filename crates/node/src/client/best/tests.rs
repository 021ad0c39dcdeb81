use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use regraft_runtime::net::TcpListener;
use regraft_runtime::task::spawn;
use regraft_store::{BestAnswer, GroupId, Receipt, Wire};
use tokio::io::{AsyncRead, AsyncWrite};

use super::*;
use crate::cluster::Role;
use crate::protocol::{Answer, Call, Outcome};
use crate::testing::reserved_address;
use crate::transport::{Handler, serve};
use crate::{Cluster, parse_hosts};

/// What a replica does once a closure is saved.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    Prompt,
    /// It has yet to hear of that when it is first asked.
    Behind,
    Silent,
}

#[derive(Clone)]
struct StandIn {
    part: Part,
    /// One for the group.
    closure: Arc<Mutex<Option<Closure>>>,
    has_heard: Arc<AtomicBool>,
}

impl Handler for StandIn {
    type Caller = ();

    async fn answer(&self, body: Bytes, _: Arc<()>) -> Bytes {
        let closure = *self.closure.lock();
        if closure.is_some() && self.part == Part::Silent {
            std::future::pending::<()>().await;
        }
        let (best, settled) = (None, true);
        let answer = BestAnswer {
            best,
            settled,
            ..Default::default()
        };
        let response = match Call::from_bytes(&body).unwrap() {
            Call::Store(_, Request::Save(_)) => {
                let is_confirmed = false;
                *self.closure.lock() = Some(Closure { best, is_confirmed });
                Response::Saved(Receipt {
                    new_diffs: 0,
                    duplicate_diffs: 0,
                    holders: Vec::new(),
                })
            }
            _ if closure.is_none() => Response::Best(answer),
            _ => Response::ClosingBest {
                answer,
                ceiling: best,
                closure: closure
                    .filter(|_| self.part == Part::Prompt || self.has_heard.swap(true, SeqCst)),
            },
        };
        Outcome(Ok(Answer::Store(response))).to_bytes().into()
    }

    fn hear(&self, _: Bytes) {}

    async fn serve_http(&self, _: impl AsyncRead + AsyncWrite + Send) -> io::Result<()> {
        Ok(())
    }
}

#[tokio::test]
async fn a_majority_closes_a_group_though_two_replicas_fall_silent_after_the_closure() {
    use Part::{Behind, Prompt, Silent};
    let (dir, addresses) = (
        tempfile::tempdir().unwrap(),
        [(); 5].map(|()| reserved_address()),
    );
    let line = |(at, address)| format!("{address} name=n{at} machine=n{at}\n");
    let hosts = String::from_iter(addresses.iter().enumerate().map(line));
    let cluster = Cluster::init(dir.path(), parse_hosts(&hosts).unwrap()).unwrap();
    let replicas = Vec::from_iter(cluster.members().iter().map(|it| it.name.clone()));
    let client = Client::connect(&cluster).unwrap();
    let network = client.shared.network.as_ref().unwrap();
    let (closure, parts) = (Arc::default(), [Prompt, Prompt, Behind, Silent, Silent]);
    for ((name, address), part) in replicas.iter().zip(addresses).zip(parts) {
        let replica = StandIn {
            part,
            closure: Arc::clone(&closure),
            has_heard: Arc::default(),
        };
        let listener = TcpListener::bind(address).unwrap();
        let (name, keys) = (network.full_name(name), cluster.keys(Role::Node).unwrap());
        spawn(serve(listener, name, keys, Arc::default(), replica));
    }
    let id: GroupId = "1".repeat(32).parse().unwrap();
    assert_eq!(client.close(&GroupSpec { id, replicas }).await, Ok(None));
}
