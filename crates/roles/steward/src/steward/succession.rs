//! When a replica takes over from the steward in office. It has no clock and no socket.
//!
//! A steward keeps its office until a later [`Term`] is saved, and never takes it back unasked. The
//! other replicas look at it only while work waits for it: saved diffs with no selection after
//! them, a review, or a worker with no answer. One whose node answers gives way only to a node that is better off,
//! since any other would be as late. So if all are slow, nothing moves. One that lacks memory gives way, but only to one that has it.

use regraft_job::protocol::Term;

/// How long a steward has to show progress, and how much longer for each thousand gates.
const PATIENCE_MS: u64 = 350;
const PATIENCE_MS_A_THOUSAND_GATES: u64 = 1;
/// But no more before a probe, or for one. Both, and the question how busy its node is, come to under 5 s.
/// A steward that is building a large graph is then found busy.
const LONGEST_PATIENCE_MS: u64 = 1_750;
/// A silence is no sign of trouble before this, however small the circuit.
const LEAST_SILENCE_MS: u64 = 1_500;
/// How many times as long a steward may be busy and save no selection.
const BUSY_FACTOR: u64 = 12;
/// A sound steward's answer waits so many times for a core, a disk or a link, and gets at most so much longer for that.
const DELAYS: (u64, u64) = (4, 30_000);
/// The head start that each replica has on the next in line.
const HEAD_START_MS: u64 = 400;
/// How often a steward that owes a review is looked at.
const REVIEW_MS: u64 = 3_000;
/// How long a steward has to find memory that another replica has.
const CROWDED_MS: u64 = 1_000;
/// If every machine is full, each takeover makes the next less likely: it doubles that and, within its bound, a
/// probe's patience, up to so many times,
const MAX_DOUBLINGS: u64 = 6;
/// and one doubling lapses with each such time in office.
const DOUBLING_MS: u64 = 30_000;
const RETRY_MS: u64 = 100;

/// An order to find out how a steward is doing.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// Whose.
    pub term: Term,
    /// See [`Call::Probe`](regraft_job::protocol::Call::Probe).
    pub diffs: u64,
    /// How long it has to answer.
    pub patience_ms: u64,
    /// The part of that which is for the delay that the last probe has met.
    pub allowance_ms: u64,
}

/// What a [`Probe`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It answered in time.
    Serving,
    /// Likewise, but it has yet to review those diffs.
    Unreviewed,
    /// Its node lacks the memory for its work, and this replica's has it.
    Crowded,
    /// It did not answer, but its node is hard at work, or no worse off than this one.
    Busy,
    /// It did not, and its node does little: it is starved, or its link or disk is slow. This one is better off.
    Slow,
    /// Its node says nothing, or has no steward to offer.
    Silent,
    /// This replica could not take over: too few others answer for that to be saved, or it lacks the memory too.
    Isolated,
    /// Its machine says that no node is running.
    Dead,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// No work is known to wait.
    Calm,
    /// Only a review waits. A probe is due then.
    Reminding(u64),
    /// Saved diffs wait for a selection. A probe is due then, unless one comes first.
    Expecting(u64),
    /// A probe is due then.
    Doubting(u64),
    /// For so many diffs.
    Probing(u64),
    /// A takeover is being saved.
    Claiming,
}

/// See the module. Tell it what the replica saves, and carry out its probes and takeovers.
pub struct Succession {
    seat: u8,
    seats: usize,
    gates: u64,
    grace_ms: u64,
    term: Term,
    /// When that was learnt, and how often a probe's patience was doubled then.
    inauguration: (u64, u64),
    state: State,
    /// The replica's saved diffs and selections.
    counts: (u64, u64),
    /// How many diffs the steward is known to have dealt with.
    vouched: u64,
    /// Likewise, with no review of them to come.
    reviewed: u64,
    /// Since when work has waited with no selection saved.
    stalled_ms: u64,
    /// No complaint leads to a probe before this.
    trusted_until_ms: u64,
    /// Whether those before it in line have had their head start on a dead steward.
    has_yielded: bool,
    /// How much longer a steward has for everything, since its peers would be held up as well.
    allowance_ms: u64,
}

impl Succession {
    /// For the replica in `seat` of so many `seats`, of a circuit of so many `gates`.
    /// All but a dead steward get `grace_ms` more, for the network.
    pub fn new(seat: u8, seats: usize, gates: u64, grace_ms: u64) -> Self {
        Self {
            seat,
            seats,
            gates,
            grace_ms,
            term: Term::default(),
            inauguration: (0, 0),
            state: State::Calm,
            counts: (0, 0),
            vouched: 0,
            reviewed: 0,
            stalled_ms: 0,
            trusted_until_ms: 0,
            has_yielded: false,
            allowance_ms: 0,
        }
    }

    /// Says that the group has so many `seats` now, and tells whether those are more.
    pub fn widen(&mut self, seats: usize) -> bool {
        std::mem::replace(&mut self.seats, seats) < seats
    }

    /// The latest that is known to be saved.
    pub fn term(&self) -> Term {
        self.term
    }

    /// Whether that is this replica's.
    pub fn leads(&self) -> bool {
        self.term.seat == self.seat
    }

    /// How many diffs a steward is known to have dealt with.
    pub fn vouched(&self) -> u64 {
        self.vouched
    }

    /// Likewise, with no review of them to come.
    pub fn reviewed(&self) -> u64 {
        self.reviewed
    }

    /// Takes a saved term, and tells whether it is a later one. Any probe under way is then void.
    pub fn learn(&mut self, term: Term, now_ms: u64) -> bool {
        let is_later = term > self.term;
        if is_later {
            self.inauguration = (now_ms, MAX_DOUBLINGS.min(self.doublings(now_ms) + 1));
            (self.term, self.state, self.has_yielded) = (term, State::Calm, false);
            self.trusted_until_ms = now_ms + self.patience_ms();
        }
        is_later
    }

    /// Takes the replica's counts of saved diffs and selections.
    pub fn observe(&mut self, diffs: u64, selections: u64, now_ms: u64) {
        let has_selected = std::mem::replace(&mut self.counts, (diffs, selections)).1 != selections;
        if has_selected {
            self.stalled_ms = now_ms;
        }
        let is_reset = has_selected && matches!(self.state, State::Expecting(_));
        let is_calm = matches!(self.state, State::Calm | State::Reminding(_));
        if is_reset || (is_calm && diffs > self.vouched) {
            self.stalled_ms = now_ms;
            self.state = State::Expecting(now_ms + self.patience_ms() * (1 + self.place()));
        } else if self.state == State::Calm && diffs > self.reviewed {
            self.state = State::Reminding(now_ms + REVIEW_MS + HEAD_START_MS * self.place());
        }
    }

    /// Notes that the steward of `term` has left a worker waiting.
    pub fn complain(&mut self, term: Term, now_ms: u64) {
        let due_ms = now_ms.max(self.trusted_until_ms) + HEAD_START_MS * self.place();
        match self.state {
            _ if term != self.term || self.leads() => {}
            State::Calm | State::Reminding(_) => {
                (self.state, self.stalled_ms) = (State::Doubting(due_ms), now_ms)
            }
            State::Expecting(sooner_ms) => self.state = State::Doubting(due_ms.min(sooner_ms)),
            _ => {}
        }
    }

    /// When [`Succession::probe`] will have an order.
    pub fn due_ms(&self) -> Option<u64> {
        match self.state {
            State::Expecting(due_ms) | State::Doubting(due_ms) | State::Reminding(due_ms) => {
                Some(due_ms)
            }
            _ => None,
        }
    }

    /// The probe to make now, if any. Pass its finding to [`Succession::conclude`].
    pub fn probe(&mut self, now_ms: u64) -> Option<Probe> {
        self.due_ms().filter(|&due_ms| due_ms <= now_ms)?;
        if matches!(self.state, State::Reminding(_)) {
            self.stalled_ms = now_ms;
        }
        self.state = State::Probing(self.counts.0);
        Some(Probe {
            term: self.term,
            diffs: self.counts.0,
            patience_ms: self.grace_ms + self.allowance_ms + self.probe_patience_ms(now_ms),
            allowance_ms: self.allowance_ms,
        })
    }

    /// Takes the delay that a probe has met, and that a sound steward would have too. Call it before
    /// [`Succession::conclude`].
    pub fn note_delay(&mut self, delay_ms: u64) {
        let allowance_ms = delay_ms.saturating_mul(DELAYS.0).min(DELAYS.1);
        self.allowance_ms = allowance_ms.max(self.allowance_ms / 2);
    }

    /// The term to save, if this replica is to take over. Then call [`Succession::end_claim`].
    pub fn conclude(&mut self, finding: Finding, now_ms: u64) -> Option<Term> {
        let State::Probing(diffs) = self.state else {
            return None;
        };
        let (patience_ms, head_start_ms) = (self.patience_ms(), HEAD_START_MS * self.place());
        let [silence_ms, busy_ms] = [patience_ms, self.work_ms()]
            .map(|ms| ms.max(LEAST_SILENCE_MS) + self.grace_ms + self.allowance_ms + head_start_ms);
        let (allowed_ms, retry_ms) = match finding {
            Finding::Serving | Finding::Unreviewed => {
                if finding == Finding::Serving {
                    self.reviewed = diffs;
                }
                (self.state, self.vouched) = (State::Calm, diffs);
                self.trusted_until_ms = now_ms + patience_ms;
                return None;
            }
            // Probes that were under way all fail at once, whatever their head starts.
            Finding::Dead
                if !std::mem::replace(&mut self.has_yielded, true) && head_start_ms > 0 =>
            {
                (u64::MAX, head_start_ms)
            }
            Finding::Dead | Finding::Slow => (0, 0),
            Finding::Silent => (silence_ms, RETRY_MS),
            // Its note would be saved when the partition ends, and depose a steward that is well.
            Finding::Isolated => {
                self.stalled_ms = now_ms;
                (u64::MAX, patience_ms)
            }
            Finding::Crowded => (
                (CROWDED_MS << self.doublings(now_ms)) + head_start_ms,
                HEAD_START_MS,
            ),
            Finding::Busy => (BUSY_FACTOR * busy_ms, patience_ms + head_start_ms),
        };
        if now_ms.saturating_sub(self.stalled_ms) < allowed_ms {
            self.state = State::Doubting(now_ms + retry_ms);
            return None;
        }
        self.state = State::Claiming;
        Some(Term {
            number: self.term.number.saturating_add(1),
            seat: self.seat,
        })
    }

    /// Notes that the attempt to save a takeover is over. If it failed, the steward is probed again.
    pub fn end_claim(&mut self, now_ms: u64) {
        if self.state == State::Claiming {
            self.state = State::Doubting(now_ms + self.patience_ms());
        }
    }

    fn doublings(&self, now_ms: u64) -> u64 {
        let (since_ms, doublings) = self.inauguration;
        doublings.saturating_sub(now_ms.saturating_sub(since_ms) / DOUBLING_MS)
    }

    fn probe_patience_ms(&self, now_ms: u64) -> u64 {
        (self.work_ms() << self.doublings(now_ms)).min(LONGEST_PATIENCE_MS)
    }

    fn patience_ms(&self) -> u64 {
        self.work_ms().min(LONGEST_PATIENCE_MS)
    }

    /// How long a steward may take to show progress.
    fn work_ms(&self) -> u64 {
        PATIENCE_MS + PATIENCE_MS_A_THOUSAND_GATES * self.gates / 1_000
    }

    /// How many replicas are in line before this one.
    fn place(&self) -> u64 {
        ((usize::from(self.seat) + self.seats - 1 - usize::from(self.term.seat)) % self.seats)
            as u64
    }
}

#[cfg(test)]
mod tests {
    use regraft_job::pace::grace_ms;

    use super::*;

    /// When `seat` takes over from a steward that keeps a worker waiting and saves no selection.
    fn takeover_ms(seat: u8, finding: Finding) -> Option<u64> {
        takeover_ms_among(8, seat, finding)
    }

    fn takeover_ms_among(nodes: usize, seat: u8, finding: Finding) -> Option<u64> {
        let mut succession = Succession::new(seat, 5, 100_000, grace_ms(nodes));
        succession.complain(Term::default(), 0);
        (0..60_000).find(|&now_ms| {
            succession.probe(now_ms).is_some() && succession.conclude(finding, now_ms).is_some()
        })
    }

    #[test]
    fn a_replica_that_is_slow_itself_is_the_last_to_take_over() {
        let last_quick_ms = takeover_ms(4, Finding::Silent).unwrap();
        assert!(last_quick_ms < 3_000);
        let slow_ms = |delay_ms| {
            let mut slow = Succession::new(1, 5, 100_000, 0);
            slow.complain(Term::default(), 0);
            let takeover_ms = (0..60_000).find(|&now_ms| {
                slow.note_delay(delay_ms);
                slow.probe(now_ms).is_some() && slow.conclude(Finding::Silent, now_ms).is_some()
            });
            takeover_ms.unwrap()
        };
        for delay_ms in [350, 1_000, 3_000] {
            assert!(slow_ms(delay_ms) > last_quick_ms.max(slow_ms(0) + 3 * delay_ms));
        }
        assert!(slow_ms(7_500) > 10 * last_quick_ms);
        assert_eq!(takeover_ms(1, Finding::Isolated), None);
    }

    #[test]
    fn in_a_large_cluster_only_a_dead_steward_is_replaced_as_soon() {
        let silent = Finding::Silent;
        assert!(takeover_ms_among(400, 1, silent).unwrap() > 5_000);
        assert_eq!(takeover_ms_among(400, 1, Finding::Dead), Some(0));
    }

    #[test]
    fn a_steward_that_dies_before_its_review_is_replaced() {
        for (last_word, is_replaced) in [(Finding::Serving, false), (Finding::Unreviewed, true)] {
            let mut succession = Succession::new(1, 5, 1_000, 0);
            let mut findings = [last_word].into_iter();
            let takeover_ms = (0..60_000).find(|&now_ms| {
                succession.observe(7, 1, now_ms);
                let finding = |_| findings.next().unwrap_or(Finding::Dead);
                let finding = succession.probe(now_ms).map(finding);
                finding.is_some_and(|it| succession.conclude(it, now_ms).is_some())
            });
            assert_eq!(takeover_ms.is_some(), is_replaced);
            assert_eq!(succession.reviewed(), if is_replaced { 0 } else { 7 });
        }
    }

    /// How long a steward that stops selecting at `from_ms` stays in office, if no probe is answered.
    fn replacement_ms(succession: &mut Succession, from_ms: u64) -> u64 {
        succession.observe(1, 0, from_ms);
        let probed_ms = succession.due_ms().unwrap();
        let now_ms = probed_ms + succession.probe(probed_ms).unwrap().patience_ms;
        let slow = Finding::Slow;
        assert!(succession.conclude(slow, now_ms).is_some());
        now_ms - from_ms
    }

    /// The next in line after six takeovers, with `gap_ms` before each.
    fn after_takeovers(gap_ms: u64) -> Succession {
        let mut succession = Succession::new(1, 5, 100_000, 0);
        for number in 1..=6 {
            succession.learn(Term { number, seat: 0 }, gap_ms * u64::from(number));
        }
        succession
    }

    #[test]
    fn takeovers_of_long_ago_do_not_delay_the_next() {
        assert!(replacement_ms(&mut after_takeovers(100_000), 700_000) < 1_000);
        assert!(replacement_ms(&mut after_takeovers(1_000), 600_000) < 1_000);
    }

    #[test]
    fn a_slow_or_silent_steward_of_any_size_goes_within_5_s_after_any_number_of_takeovers() {
        const VITALS_MS: u64 = 1_200;
        for gates in [1_000, 1_000_000, 2_500_000, 20_000_000] {
            for takeovers in 0..9 {
                for finding in [Finding::Slow, Finding::Silent] {
                    let mut succession = Succession::new(1, 5, gates, 0);
                    for number in 1..=takeovers {
                        succession.learn(Term { number, seat: 0 }, 0);
                    }
                    succession.observe(1, 0, 0);
                    let probed_ms = succession.due_ms().unwrap();
                    let patience_ms = succession.probe(probed_ms).unwrap().patience_ms;
                    let now_ms = probed_ms + patience_ms + VITALS_MS;
                    let is_replaced = succession.conclude(finding, now_ms).is_some();
                    assert!(
                        is_replaced && now_ms < 5_000,
                        "{gates} gates, {takeovers} takeovers"
                    );
                }
            }
        }
    }

    #[test]
    fn a_busy_steward_has_longer_the_larger_its_group_is() {
        let mut succession = Succession::new(1, 5, 20_000_000, 0);
        succession.observe(1, 0, 0);
        assert!(!(0..240_000).any(|now_ms| {
            succession.probe(now_ms).is_some()
                && succession.conclude(Finding::Busy, now_ms).is_some()
        }));
    }

    #[test]
    fn a_steward_without_memory_gives_way_but_ever_later_if_takeovers_do_not_help() {
        assert!((1_000..2_000).contains(&takeover_ms(1, Finding::Crowded).unwrap()));
        let mut succession = after_takeovers(1_000);
        succession.observe(1, 0, 7_000);
        assert!(!(7_000..30_000).any(|now_ms| {
            succession.probe(now_ms).is_some()
                && succession.conclude(Finding::Crowded, now_ms).is_some()
        }));
    }

    #[test]
    fn a_busy_steward_is_given_long_but_not_for_ever() {
        assert_eq!(takeover_ms(1, Finding::Dead), Some(0));
        assert_eq!(takeover_ms(1, Finding::Busy), Some(18_000));
        assert_eq!(takeover_ms(1, Finding::Serving), None);
    }
}
