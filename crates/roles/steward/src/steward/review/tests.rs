use std::sync::Arc;

use regraft_circuit::{Angle, Circuit, Cost, Gate, Op};
use regraft_diff::{GateId, Placed, Rewrite, Step};
use regraft_rules::{Library, RuleIx, sample};
use regraft_store::{Batch, Input, Origin, Record, Replica, Request, Reservation, Stop, Token};

use super::*;
use crate::steward::IDLE_MS;

mod backlog;
mod cycles;
mod families;
mod readers;
mod rotations;
mod turns;

const RULES: &str = "\
cx 0 1; cx 0 2 -> cx 0 2; cx 0 1
cx 0 1; cx 0 1 -> nothing
cx 0 1; cx 0 1; cx 0 1; cx 0 1 -> nothing
cx 0 1; cx 0 1; cx 0 1 -> cx 0 1
cx 0 1; cx 0 2; cx 0 2; cx 0 2; cx 0 2; cx 0 2 -> cx 0 2; cx 0 1
";

/// A replica of a circuit of cx, and that circuit's gates.
struct Row {
    library: Arc<Library>,
    replica: Replica,
    gates: Vec<GateId>,
}

fn circuit(library: &Library, wires: u32, gates: &[[u32; 2]]) -> Circuit {
    let kind = library.gate_set().kind("cx").unwrap();
    let gate = |&wires| Gate {
        op: Op {
            kind,
            angle: Angle::ZERO,
        },
        wires,
    };
    Circuit {
        wires,
        gates: gates.iter().map(gate).collect(),
    }
}

impl Row {
    fn new(wires: u32, gates: &[[u32; 2]]) -> Self {
        let library = sample::library(RULES);
        let input = Input {
            library: &library,
            circuit: &circuit(&library, wires, gates),
            frame: &[],
            coupling: None,
        };
        let (id, batches) = input.pack([0; 16]);
        let mut replica = Replica::in_memory(id, Arc::default());
        save(&mut replica, batches);
        let diff = replica.origin().unwrap().id;
        let gates = Vec::from_iter((0..gates.len() as u32).map(|index| GateId { diff, index }));
        Self {
            library,
            replica,
            gates,
        }
    }

    /// Saves one use of a `rule` on the gates from `at` on, and returns what it makes.
    fn apply(
        &mut self,
        rule: u32,
        at: usize,
        before: &[[u32; 2]],
        after: &[[u32; 2]],
    ) -> Vec<GateId> {
        let placed = self.place(rule, &self.gates[at..][..before.len()], before, after);
        save(&mut self.replica, Batch::of_diffs([&placed], |_| false));
        placed.made().collect()
    }

    fn place(
        &self,
        rule: u32,
        gates: &[GateId],
        before: &[[u32; 2]],
        after: &[[u32; 2]],
    ) -> Placed {
        let wires = before.iter().map(|gate| gate[1] + 1).max().unwrap();
        let [old, new] = [before, after].map(|gates| circuit(&self.library, wires, gates));
        let step = Step {
            rule: RuleIx(rule),
            anchor: 0,
        };
        let rewrite = Rewrite::new(old, new, vec![step]).unwrap();
        Placed::new(rewrite.into(), gates.into(), Vec::new())
    }

    fn swap(&mut self, at: usize) {
        let made = self.apply(0, at, &[[0, 1], [0, 2]], &[[0, 2], [0, 1]]);
        self.gates.splice(at..at + 2, made);
    }

    /// The two-qubit gates that a review leaves, with room for only a few diffs.
    fn reviewed(mut self, diffs: u32) -> i64 {
        assert_eq!(self.replica.saved_diffs(), diffs);
        let mut review = Review::begin(&mut self.replica, 0).unwrap().unwrap();
        loop {
            review = cramped(review);
            if review.advance(&mut self.replica, diffs).unwrap() {
                return review.extractor.cost().two_qubit;
            }
        }
    }
}

/// The same, with room for only a few diffs.
fn cramped(mut review: Review) -> Review {
    review.extractor = review.extractor.with_pool_bytes(4_096);
    review
}

fn save(replica: &mut Replica, batches: Vec<Batch>) {
    for batch in batches {
        replica.request(Token(0), Request::Save(batch));
        replica.sync().unwrap();
    }
}

/// One turn of `steward`, whose selection is saved at once.
fn work(steward: &mut Steward, row: &mut Row, now_ms: u64) {
    if let Some(news) = steward.reading(false).news(&mut row.replica).unwrap() {
        steward.absorb(news, now_ms);
    }
    steward.review(&mut row.replica, now_ms).unwrap();
    if let Some(selection) = steward.propose(now_ms) {
        save(
            &mut row.replica,
            vec![Record::from(selection.clone()).into()],
        );
        steward.settle(selection.id(), true);
    }
}

#[test]
fn a_gain_is_chosen_however_many_diffs_come_between_it_and_its_ancestors() {
    let mut row = Row::new(6, &[1, 2, 3, 1, 4, 5].map(|target| [0, target]));
    // The first gate passes the next two, and the last two change places again and again.
    [0, 1]
        .into_iter()
        .chain([4; 200])
        .for_each(|at| row.swap(at));
    row.apply(1, 2, &[[0, 1]; 2], &[]);
    assert_eq!(row.reviewed(203), 4);
}

#[test]
fn a_halted_steward_reviews_at_once_and_vouches_only_then() {
    let (mut successor, mut row) = indebted_steward();
    assert_eq!(
        (successor.selected_diffs(), successor.reviewed_diffs()),
        (2, 0)
    );
    successor.halt();
    let is_reviewed = |now_ms| {
        work(&mut successor, &mut row, now_ms);
        successor.reviewed_diffs() == 2
    };
    assert!((100..QUIET_MS).any(is_reviewed));
    assert_eq!(row.replica.best().unwrap().cost, Cost::ZERO);
}

/// A steward that has taken over, and owes a review for the better of two diffs.
fn indebted_steward() -> (Steward, Row) {
    let mut row = Row::new(2, &[[0, 1]; 4]);
    row.apply(1, 0, &[[0, 1]; 2], &[]);
    work(&mut Steward::new(1), &mut row, 0);
    row.apply(2, 0, &[[0, 1]; 4], &[]);
    let mut successor = Steward::new(2);
    (0..100).for_each(|now_ms| work(&mut successor, &mut row, now_ms));
    (successor, row)
}

/// A replica on a node with so many bytes to spare.
struct Crowded<'a>(&'a mut Replica, u64);

impl Lender for Crowded<'_> {
    type Error = Stop;

    fn lend<T>(
        &mut self,
        step: impl FnMut(&mut Replica) -> Result<Option<T>, Stop>,
    ) -> Result<T, Stop> {
        self.0.lend(step)
    }

    fn set_aside(&self, bytes: u64) -> Option<Reservation> {
        (bytes <= self.1).then(|| Box::new(()) as Reservation)
    }
}

#[test]
fn a_review_without_memory_takes_none_and_stays_owed() {
    for has_begun in [false, true] {
        let (mut steward, mut row) = indebted_steward();
        steward.halt();
        steward.review = Review::begin(&mut row.replica, 0)
            .unwrap()
            .filter(|_| has_begun);
        for now_ms in (100..2 * IDLE_MS).step_by(100) {
            let lender = &mut Crowded(&mut row.replica, 1_000);
            steward.review(lender, now_ms).unwrap();
            assert!(steward.review.is_none() && steward.propose(now_ms).is_none());
            assert_eq!(steward.reviewed_diffs(), 0);
            let due_ms = steward.due_ms().unwrap();
            assert!(now_ms < due_ms && due_ms <= now_ms + CROWDED_MS);
        }
        work(&mut steward, &mut row, 2 * IDLE_MS + CROWDED_MS);
        assert_eq!(steward.reviewed_diffs(), 2);
        assert_eq!(row.replica.best().unwrap().cost, Cost::ZERO);
    }
}

#[test]
fn probes_hear_that_a_review_lacks_memory_for_as_long_as_it_does() {
    use regraft_job::protocol::{Answer, Call};

    let (mut steward, mut row) = indebted_steward();
    let probe = |steward: &mut Steward, now_ms| {
        let diffs = steward.selected_diffs();
        steward.hear(1, Call::Probe { diffs }, now_ms);
        steward.answer(now_ms).unwrap().1.unwrap()
    };
    steward.halt();
    assert!(matches!(probe(&mut steward, 100), Answer::Unreviewed(_)));
    (steward.review(&mut Crowded(&mut row.replica, 1_000), 100)).unwrap();
    let answer = probe(&mut steward, 100);
    assert!(matches!(
        answer,
        Answer::Crowded {
            bytes: 1_001..,
            has_weighed: true
        }
    ));
    work(&mut steward, &mut row, 100 + CROWDED_MS);
    assert!(matches!(probe(&mut steward, IDLE_MS), Answer::Ballast(_)));
}

#[test]
fn neither_a_pause_nor_a_rest_cancels_a_review_that_is_owed() {
    for is_told_to_rest in [false, true] {
        let (mut steward, mut row) = indebted_steward();
        let woken_ms = 2 * IDLE_MS;
        assert!(steward.propose(woken_ms).is_none());
        if is_told_to_rest {
            steward.rest();
        } else {
            assert!(steward.due_ms().is_some());
        }
        assert_eq!(steward.reviewed_diffs(), 0);
        let is_reviewed = |now_ms| {
            work(&mut steward, &mut row, now_ms);
            steward.reviewed_diffs() == 2
        };
        assert!((woken_ms..woken_ms + 2 * QUIET_MS).any(is_reviewed));
        assert_eq!(row.replica.best().unwrap().cost, Cost::ZERO);
        work(&mut steward, &mut row, 2 * woken_ms);
        assert!(!steward.is_working() && steward.reviewed_diffs() == 2);
    }
}

#[test]
fn a_review_that_keeps_up_chooses_rivals_that_come_meanwhile() {
    const ROWS: usize = 4;
    let mut row = Row::new(2, &[[0, 1]; 4 * ROWS + 400]);
    (0..ROWS).for_each(|place| _ = row.apply(1, 4 * place, &[[0, 1]; 2], &[]));
    (0..200).for_each(|pair| _ = row.apply(1, 4 * ROWS + 2 * pair, &[[0, 1]; 2], &[]));
    work(&mut Steward::new(1), &mut row, 0);
    let mut successor = Steward::new(2);
    let turn = |steward: &mut Steward, row: &mut Row, now_ms| {
        steward.review = steward.review.take().map(cramped);
        work(steward, row, now_ms);
        steward.lease(&LeaseAsk::default(), now_ms);
    };
    successor.absorb(
        successor
            .reading(true)
            .news(&mut row.replica)
            .unwrap()
            .unwrap(),
        0,
    );
    successor.lease(&LeaseAsk::default(), 0);
    successor.review = Review::begin(&mut row.replica, 0).unwrap();
    for place in 0..ROWS {
        row.apply(2, 4 * place, &[[0, 1]; 4], &[]);
        (0..5).for_each(|step| turn(&mut successor, &mut row, 5 * place as u64 + step));
        let kept_up = |it: &Review| it.ids.len() == ROWS + 200 + place + 1;
        assert!(successor.review.as_ref().is_some_and(kept_up));
    }
    successor.halt();
    let is_reviewed = |now_ms| {
        turn(&mut successor, &mut row, now_ms);
        successor.reviewed_diffs() > 0
    };
    assert!((100..QUIET_MS).any(is_reviewed));
    assert_eq!(row.replica.best().unwrap().cost, Cost::ZERO);
}

#[test]
fn a_late_rival_that_wins_only_with_its_child_is_chosen() {
    let mut row = Row::new(4, &[&[[0, 1]; 6][..], &[[2, 3]; 400]].concat());
    row.apply(3, 0, &[[0, 1]; 3], &[[0, 1]]);
    (0..200).for_each(|pair| _ = row.apply(1, 6 + 2 * pair, &[[0, 1]; 2], &[]));
    row.gates[3] = row.apply(3, 1, &[[0, 1]; 3], &[[0, 1]])[0];
    row.apply(3, 3, &[[0, 1]; 3], &[[0, 1]]);
    assert_eq!(row.reviewed(203), 2);
}

#[test]
fn rivals_that_come_as_the_first_diffs_are_being_frozen_are_all_chosen() {
    for (rows, pairs) in (2..12).flat_map(|rows| (0..16).map(move |pairs| (rows, pairs))) {
        let mut row = Row::new(2, &vec![[0, 1]; 4 * rows + 2 * pairs]);
        (0..rows).for_each(|place| _ = row.apply(1, 4 * place, &[[0, 1]; 2], &[]));
        (0..pairs).for_each(|pair| _ = row.apply(1, 4 * rows + 2 * pair, &[[0, 1]; 2], &[]));
        (0..rows).for_each(|place| _ = row.apply(2, 4 * place, &[[0, 1]; 4], &[]));
        let left = row.reviewed((2 * rows + pairs) as u32);
        assert_eq!(left, 0, "{rows} rows, {pairs} diffs between");
    }
}

/// Two poor diffs that are chosen, 200 others, and a better rival of each. Four gates from the fourth
/// on are then ready for a sequel, with which the first beats its rival. That leaves one gate.
fn row_before_a_sequel() -> Row {
    let mut row = Row::new(
        6,
        &[&[[0, 1]; 7][..], &[[2, 3]; 4], &[[4, 5]; 400]].concat(),
    );
    let made = row.apply(3, 1, &[[0, 1]; 3], &[[0, 1]]);
    row.apply(1, 7, &[[0, 1]; 2], &[]);
    (0..200).for_each(|pair| _ = row.apply(1, 11 + 2 * pair, &[[0, 1]; 2], &[]));
    work(&mut Steward::new(1), &mut row, 0);
    [0, 7]
        .into_iter()
        .for_each(|at| _ = row.apply(2, at, &[[0, 1]; 4], &[]));
    row.gates[3] = made[0];
    row
}

/// What a steward that has taken over selects by the end, if a sequel comes in this turn of its review.
fn cost_with_a_sequel(turn: u64) -> i64 {
    let (mut row, mut steward) = (row_before_a_sequel(), Steward::new(2));
    work(&mut steward, &mut row, 0);
    steward.lease(&LeaseAsk::default(), 0);
    steward.review = Review::begin(&mut row.replica, 0).unwrap();
    for now_ms in 0..QUIET_MS {
        if now_ms == turn {
            row.apply(2, 3, &[[0, 1]; 4], &[]);
        } else if now_ms == 100 {
            steward.halt();
        }
        steward.review = steward.review.take().map(cramped);
        work(&mut steward, &mut row, now_ms);
    }
    assert_eq!(steward.reviewed_diffs(), 205);
    row.replica.best().unwrap().cost.two_qubit
}

#[test]
fn a_sequel_that_comes_during_a_review_is_chosen() {
    assert_eq!(cost_with_a_sequel(10), 1);
}

#[test]
fn a_sequel_of_a_diff_with_a_late_rival_is_chosen() {
    assert_eq!(cost_with_a_sequel(0), 1);
}

#[test]
fn a_reviews_outcome_is_one_change_to_the_last_selection() {
    let mut row = Row::new(3, &[&[[0, 1]; 5][..], &[[0, 2]], &[[1, 2]; 200]].concat());
    row.swap(4);
    row.apply(1, 0, &[[0, 1]; 2], &[]);
    (6..206)
        .step_by(2)
        .for_each(|at| _ = row.apply(1, at, &[[0, 1]; 2], &[]));
    work(&mut Steward::new(1), &mut row, 0);
    let (head, mut successor) = (row.replica.best().unwrap(), Steward::new(2));
    row.apply(2, 0, &[[0, 1]; 4], &[]);
    (0..100).for_each(|now_ms| work(&mut successor, &mut row, now_ms));
    successor.halt();
    successor.review(&mut row.replica, 100).unwrap();
    let change = successor.propose(100).unwrap();
    assert_eq!(change.parent, Some(head.id));
    assert_eq!((change.removed.len(), change.added.len()), (1, 1));
    save(&mut row.replica, vec![Record::from(change).into()]);
    assert_eq!(row.replica.best().unwrap().cost.two_qubit, 2);
}

#[test]
fn a_long_review_is_done_by_the_end_of_the_search() {
    const PAIRS: usize = 3 * DIFFS_A_TURN as usize;
    let mut row = Row::new(2, &[[0, 1]; 2 * PAIRS]);
    (0..PAIRS).for_each(|pair| _ = row.apply(1, 2 * pair, &[[0, 1]; 2], &[]));
    work(&mut Steward::new(1), &mut row, 0);
    row.apply(2, 0, &[[0, 1]; 4], &[]);
    let (mut successor, end_ms) = (Steward::new(2), 5_000);
    for now_ms in (0..end_ms).step_by(50) {
        work(&mut successor, &mut row, now_ms);
        let left_ms = end_ms - now_ms;
        successor.lease(
            &LeaseAsk {
                left_ms,
                ..LeaseAsk::default()
            },
            now_ms,
        );
        assert!(successor.review.is_none() || now_ms > end_ms / 2);
    }
    assert_eq!(successor.reviewed_diffs(), 0);
    successor.halt();
    work(&mut successor, &mut row, end_ms);
    assert_eq!(successor.reviewed_diffs(), PAIRS as u64 + 1);
}

#[test]
fn the_better_of_two_rivals_is_chosen_however_many_diffs_come_between_them() {
    // Of two rows of four, one has its better diff first and the other last.
    let mut row = Row::new(
        6,
        &[&[[0, 1]; 4][..], &[[2, 3]; 4], &[[4, 5]; 400]].concat(),
    );
    row.apply(1, 0, &[[0, 1]; 2], &[]);
    row.apply(2, 4, &[[0, 1]; 4], &[]);
    (8..408)
        .step_by(2)
        .for_each(|at| _ = row.apply(1, at, &[[0, 1]; 2], &[]));
    row.apply(2, 0, &[[0, 1]; 4], &[]);
    row.apply(1, 4, &[[0, 1]; 2], &[]);
    assert_eq!(row.reviewed(204), 0);
}
