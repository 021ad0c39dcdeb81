//! Catching up behind a link that takes long over a page.

use std::collections::VecDeque;

use regraft_store::{GroupId, Limits, Message, Output, Record, Wire};

use crate::Group;

const NOTE_BYTES: usize = 256 << 10;
const NOTES: u8 = 24;

/// Wipes the last seat, and lets it catch up with all that it hears in one queue, which passes
/// `bytes_per_ms`. The first `lost_pages` are lost on the way. Returns the bytes sent to it, and the time.
fn catch_up(bytes_per_ms: usize, mut lost_pages: usize) -> (usize, u64) {
    let notes = (0..NOTES).map(|note| Record::Note(vec![note; NOTE_BYTES]).into());
    let mut group = Group::running((GroupId::CATALOGUE, notes.collect()), 5, Limits::default());
    group.destroy(4);
    group.start(4);
    let (mut link, mut sent, mut free_ms) = (VecDeque::new(), 0, 0);
    for now_ms in (1_000..600_000).step_by(10) {
        let mut arrivals = Vec::new();
        for seat in 0..5 {
            group.replica(seat).tick(now_ms);
            group.replica(seat).sync().unwrap();
            for output in group.replica(seat).take_outputs() {
                match output {
                    Output::Send(to, message) if to.index() == 4 => {
                        let bytes = message.to_bytes().len();
                        sent += bytes;
                        free_ms = now_ms.max(free_ms) + (bytes / bytes_per_ms) as u64;
                        match bytes > NOTE_BYTES && lost_pages > 0 {
                            true => lost_pages -= 1,
                            false => link.push_back((free_ms, message)),
                        }
                    }
                    Output::Send(to, message) => arrivals.push((to.index(), message)),
                    Output::Reply(..) => {}
                }
            }
        }
        while let Some((_, message)) = link.pop_front_if(|at: &mut (u64, Message)| at.0 <= now_ms) {
            arrivals.push((4, message));
        }
        for (to, message) in arrivals {
            group.replica(to).receive(message);
        }
        if group.replica(4).is_ready() {
            return (sent, now_ms - 1_000);
        }
    }
    panic!("it never caught up");
}

#[test]
fn each_page_is_fetched_about_once() {
    let needed = usize::from(NOTES) * NOTE_BYTES;
    for bytes_per_ms in [60, 200, 1_000, 50_000] {
        let (sent, _) = catch_up(bytes_per_ms, 0);
        assert!(sent < needed * 5 / 4, "{sent} bytes at {bytes_per_ms} kB/s");
    }
}

#[test]
fn lost_pages_are_asked_for_again_at_once() {
    let (_, took_ms) = catch_up(50_000, 6);
    assert!(took_ms < 5_000, "{took_ms} ms");
}
