//! Applies the log. What a command does, and when it is refused, is part of the stored format.
//!
//! Each voter replays from a snapshot of its own, so an entry must do for ever what it first did. A rule that has
//! changed asks [`State::follows_first_rules`], and keeps its old effect for an old entry.

mod absences;
mod adoptions;
mod circuits;
mod deletions;
mod groups;
mod jobs;
mod legacies;
mod needs;
mod nodes;
mod pieces;
mod recovery;
mod shortages;
mod volunteers;

pub use self::jobs::check_names;
use crate::command::{Applied, Command, Outcome, Proposal, Refusal};
use crate::state::State;

/// The longest name, address or reason.
const MAX_TEXT_BYTES: usize = 4 << 10;

/// Each command checks all that it needs before it changes anything.
type Checked<T = ()> = Result<T, Refusal>;

fn require(holds: bool, otherwise: Refusal) -> Checked {
    if holds { Ok(()) } else { Err(otherwise) }
}

fn require_valid(holds: bool, fault: &str) -> Checked {
    holds
        .then_some(())
        .ok_or_else(|| Refusal::Invalid(fault.into()))
}

fn require_at_most(count: usize, limit: usize, what: &str) -> Checked {
    let refusal = || Refusal::Invalid(format!("{count} {what} are over the limit of {limit}"));
    (count <= limit).then_some(()).ok_or_else(refusal)
}

fn require_short<'a>(texts: impl IntoIterator<Item = &'a String>) -> Checked {
    let longest = texts.into_iter().map(String::len).max().unwrap_or(0);
    require_at_most(longest, MAX_TEXT_BYTES, "bytes of text")
}

impl State {
    /// Applies one entry of the log, and returns what came of each of its commands.
    ///
    /// ```
    /// use regraft_control::*;
    ///
    /// let settings = Settings { repair_after_ms: 60_000, allows_few_hosts: false };
    /// let mut state = State::new(settings, ClusterEpoch(7));
    /// let commands = vec![Command::Drain(NodeId(0), 1)];
    /// assert_eq!(state.apply(Proposal::V2 { now_ms: 5, commands }), [Err(Refusal::NoSuchNode)]);
    /// assert_eq!(state.now_ms(), 5);
    /// ```
    pub fn apply(&mut self, proposal: Proposal) -> Vec<Outcome> {
        self.is_replaying_v1 = matches!(proposal, Proposal::V1 { .. });
        let (now_ms, commands) = proposal.into_parts();
        let tables = &mut self.tables;
        tables.now_ms = tables.now_ms.max(now_ms);
        tables.version.proposals = tables.version.proposals.saturating_add(1);
        let outcomes = commands.into_iter().map(|it| self.execute(it)).collect();
        self.tidy_absences();
        self.tidy_legacies();
        self.tidy_needs();
        self.is_replaying_v1 = false;
        outcomes
    }

    /// Whether a [`Proposal::V1`] is being applied. That must do just what it did in 0.4.0, and so leave the
    /// [additions](crate::tables::Additions) alone. It is false for every reader and for the planner.
    pub fn follows_first_rules(&self) -> bool {
        self.is_replaying_v1
    }

    fn execute(&mut self, command: Command) -> Outcome {
        match command {
            Command::Join(profile, starts) => return self.join(profile, starts),
            Command::Return(profile, starts) => return self.take_back(profile, starts),
            Command::Submit(submission, names) => {
                return self.submit(submission, names).map(Applied::Job);
            }
            Command::SubmitPart {
                submission,
                names,
                first,
                count,
            } => {
                let places = (first as usize, count as usize);
                return (self.submit_part(submission, names, places)).map(Applied::Job);
            }
            Command::BeginEpoch(epoch) => self.begin_epoch(epoch),
            Command::Mark(node, condition) => self.edit_node(node, |it| it.condition = condition),
            Command::Drain(node, starts) => self.drain(node, starts),
            Command::Stay(node, starts) => self.stay(node, starts),
            Command::Configure(settings) => {
                self.tables.settings = settings;
                Ok(())
            }
            Command::Purge(job, full) => self.purge(job, full),
            Command::Short(job, node, bytes) => self.note_shortage(job, node, bytes),
            Command::Room(job, node) => self.note_room(job, node),
            Command::SetAside(job, id) => self.set_aside(job, id),
            Command::Retain(job, id) => self.retain(job, id),
            Command::Adopt { part, first, count } => {
                self.adopt(*part, first as usize, count as usize)
            }
            Command::Doubt(job) => self.doubt(job),
            Command::Undelete(job) => self.undelete(job),
            Command::Outnumber(least) => self.outnumber(least),
            Command::Recover(count) => self.recover(count),
            Command::Remove(node) => self.remove_unheard(node),
            Command::GiveUp(node, starts) => self.give_up(node, starts),
            Command::Forfeit(group, node) => self.forfeit(group, node),
            Command::Forget(node, starts) => self.forget(node, starts),
            Command::Place(group, nodes) => self.place(group, &nodes),
            Command::Reseat {
                group,
                seat,
                generation,
                to,
            } => self.reseat(group, seat, generation, to),
            Command::Attest(group, cost) => self.attest(group, cost),
            Command::Lapse(group) => self.lapse(group),
            Command::Widen(group, node) => self.widen(group, node),
            Command::Report {
                group,
                seat,
                generation,
                is_caught_up,
                order,
            } => self.report(group, (seat, generation), is_caught_up, order),
            Command::Volunteer {
                group,
                seat,
                generation,
                order,
            } => self.volunteer(group, (seat, generation), order),
            Command::Wait {
                group,
                seat,
                generation,
                order,
                is_stale,
            } => self.wait(group, (seat, generation), order, is_stale),
            Command::Release(group, node, left) => self.release(group, node, left),
            Command::Succeed {
                group,
                generation,
                nodes,
            } => (self.succeed(group, generation, &nodes)).and_then(|()| self.write_off(group)),
            Command::Upload(circuit, input) => self.upload(circuit, input),
            Command::SkipTo(at_ms) => {
                self.skip_to(at_ms);
                Ok(())
            }
            Command::Earlier(earlier) => {
                self.hear_earlier(earlier);
                Ok(())
            }
            Command::Stop(job) => self.stop(job),
            Command::Due(circuit, at_ms) => self.bring_forward(circuit, at_ms),
            Command::Delete(job) => self.delete(job),
            Command::Assign(fence, node) => self.assign(fence, node),
            Command::CommitRound(fence, round) => self.commit_round(fence, round),
            Command::Reinstate(fence, number, round, groups) => {
                self.reinstate(fence, (number, round), groups)
            }
            Command::Retime(fence, timing) => self.retime(fence, timing),
            Command::Abandon(fence, group) => self.abandon(fence, group),
            Command::Split(fence, cost, count) => self.split(fence, cost, count),
            Command::AddPiece(fence, piece) => self.add_piece(fence, piece),
            Command::ReinstatePiece(fence, piece, group, sources) => {
                self.reinstate_piece(fence, (piece, *group), sources)
            }
            Command::Postpone(fence, groups) => self.postpone(fence, groups),
            Command::AwaitRoom(fence, size) => self.await_room(fence, size),
            Command::Suspend(fence) => self.suspend(fence),
            Command::UseLibrary(circuit, library) => self.use_library(circuit, library),
            Command::Resign(fence) => self.resign(fence),
            Command::Decline(fence, cause) => self.decline(fence, cause),
            Command::EndSearch(fence, end) => self.end_search(fence, end),
            Command::Improve(fence, best) => self.improve(fence, best),
            Command::Retract(fence, best) => self.retract(fence, &best),
            Command::Finish(fence, ending) => self.finish(fence, ending),
            Command::Conclude(fence, halts, next) => self.conclude(fence, &halts, next),
        }
        .map(|()| Applied::Done)
    }
}
