//! The program of a node's machine.

use std::cell::RefCell;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use regraft_control::{CircuitId, Command, Ending, Fence};
use regraft_node::{Host, Member, NodeName, Startup};
use regraft_runtime::task::spawn;
use regraft_simulator::elapsed;
use tokio::time::sleep;

use crate::shared::{Fate, NodeView, Shared};

/// How often a node's status is taken, as an operator's metrics would.
pub(crate) const STATUS_GAP: Duration = Duration::from_millis(250);

/// Frees a host, which holds itself, when its process is killed. Its threads have ended by then.
struct FreeOnDrop<'a>(Host, &'a RefCell<NodeView>);

impl Drop for FreeOnDrop<'_> {
    fn drop(&mut self) {
        self.1.borrow_mut().host = None;
        self.0.dismantle();
    }
}

/// A node may refuse to start, or stop, only for a disk that fails, or once it is removed.
pub(crate) async fn run(shared: Rc<Shared>, name: NodeName, disk: PathBuf) -> Result<()> {
    let member = shared.nodes[&name].borrow().member.clone();
    let outcome = serve(&shared, &member, disk).await;
    tracing::info!(?outcome, "exiting");
    shared.count("nodes that stopped by themselves", 1);
    let mut view = shared.nodes[&name].borrow_mut();
    view.status = None;
    let is_removed = view.fate != Fate::Member && format!("{outcome:?}").contains(Host::REMOVED);
    if view.may_stop || is_removed {
        Ok(())
    } else {
        outcome
    }
}

async fn serve(shared: &Shared, member: &Member, disk: PathBuf) -> Result<()> {
    let view = &shared.nodes[&member.name];
    view.borrow_mut().started = elapsed();
    view.borrow_mut().status = None;
    shared.count("starts", 1);
    let threads = member.threads.unwrap_or(0);
    let startup = Startup {
        member: member.clone(),
        threads,
        import: None,
    };
    let host = FreeOnDrop(
        Host::start_with(&shared.cluster, &disk.join("data"), startup)?,
        view,
    );
    view.borrow_mut().host = Some(host.0.clone());
    let serving = regraft_service::serve(&host.0, threads)?;
    let mut takeovers = 0;
    loop {
        tokio::select! {
            cause = host.0.stopped() => bail!("it has stopped: {cause}"),
            () = sleep(STATUS_GAP) => {}
        }
        if view.borrow().has_notice {
            view.borrow_mut().status = None;
            serving.leave(&host.0).await;
            shared.count("workers gone with notice", 1);
            view.borrow_mut().fate = Fate::Gone;
            return Ok(());
        }
        if shared.has_late_commands.take() {
            finish_as_deposed_owner(shared, &host.0);
        }
        let status = host.0.status();
        let voters = &mut shared.history.borrow_mut().voters;
        let checked = host.0.glance_at_control(|it| voters.check_state(it));
        let checked = checked
            .unwrap_or(Ok(()))
            .and(voters.check_status(&status.control.log, view.borrow().started));
        // No failing disk excuses that.
        checked.inspect_err(|_| view.borrow_mut().may_stop = false)?;
        let earlier = std::mem::replace(&mut takeovers, reading(&status, "takeovers"));
        shared.count("takeovers", takeovers.saturating_sub(earlier));
        if status.control.log.role == regraft_consensus::Role::Leader {
            shared.voters.set(status.control.log.voters.len());
        }
        view.borrow_mut().status = Some(status);
    }
}

/// Ends each circuit under an earlier epoch, as an owner does that has not heard of its successor. A real one
/// does so only if it is held up at the very moment that it finishes.
fn finish_as_deposed_owner(shared: &Shared, host: &Host) {
    let mut commands = Vec::new();
    shared.control(|state| {
        for (&job, entry) in state.jobs() {
            for (place, circuit) in (0..).zip(&entry.circuits).filter(|it| it.1.epoch > 0) {
                let fence = Fence {
                    circuit: CircuitId { job, place },
                    epoch: circuit.epoch - 1,
                };
                commands.push(Command::Finish(
                    fence,
                    Ending::Failed("a deposed owner says so".into()),
                ));
            }
        }
    });
    let host = host.clone();
    spawn(async move { _ = host.client().control().propose(commands).await });
}

/// One of the counters of a node's stewards and workers.
pub(crate) fn reading(status: &regraft_node::NodeStatus, name: &str) -> u64 {
    let named = status.readings.iter().filter(|it| it.name == name);
    named.map(|reading| reading.value as u64).sum()
}
