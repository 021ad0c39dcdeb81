//! What a search says of itself while it runs.

use std::cell::RefCell;

use regraft_search::Searcher;

use crate::circuits::random;
use crate::judge::{Judge, memory, tries};

#[test]
fn progress_is_told_within_walks_and_changes_no_result() {
    let search = |progress: Option<&dyn Fn(u64)>| {
        let mut searcher = Searcher::new(memory(), 1);
        let mut search = Judge::new(random(6, 300, 1)).open(&mut searcher);
        search.forgo_treks();
        let made = match progress {
            Some(it) => search.improve_with_progress(&mut searcher, tries(2_000_000), it),
            None => search.improve(&mut searcher, tries(2_000_000)),
        };
        let diffs = search.harvest(&mut searcher, u32::MAX).diffs;
        (made, format!("{diffs:?}"))
    };
    let told = RefCell::new(Vec::new());
    let (made, diffs) = search(Some(&|tries| told.borrow_mut().push(tries)));
    let told = told.into_inner();
    assert!(told.is_sorted() && told.last() <= Some(&made));
    let steps = told.windows(2).map(|pair| pair[1] - pair[0]);
    let in_small_steps: u64 = steps.filter(|&step| step <= 256).sum();
    assert!(in_small_steps > made / 2, "{in_small_steps} of {made}");
    assert!((made, diffs) == search(None));
}
