//! Many states of many lanes, one after another in one list.

use std::ops::{Index, Range};

use crate::colour::Colours;
use crate::history::{History, Usage};
use crate::lane::{Lane, Mover, Stop};

/// A lane on a lane arena.
#[derive(Clone, Copy)]
pub(super) struct Span {
    start: u32,
    end: u32,
}

impl Span {
    fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    /// Without so many gates at its start and at its end.
    fn inner(self, [head, tail]: [u32; 2]) -> Span {
        Span {
            start: self.start + head,
            end: self.end - tail,
        }
    }
}

/// What a move does on one wire.
#[derive(Clone, Copy)]
pub(super) struct Track {
    pub wire: u16,
    pub before: Span,
    pub after: Span,
    swaps: u32,
    /// How many gates it leaves alone at the start of the lane, and at the end.
    margins: [u32; 2],
}

impl Track {
    pub fn swaps(&self) -> i64 {
        self.swaps.into()
    }
}

pub(super) struct LaneArena<'a> {
    stops: Vec<Stop>,
    mover: Mover<'a>,
    lane: Lane,
}

impl Index<Span> for LaneArena<'_> {
    type Output = [Stop];

    #[inline]
    fn index(&self, span: Span) -> &[Stop] {
        &self.stops[span.range()]
    }
}

impl<'a> LaneArena<'a> {
    pub fn new(colours: &'a Colours) -> Self {
        Self {
            stops: Vec::new(),
            mover: Mover::new(colours),
            lane: Lane::new(),
        }
    }

    /// The gates in all its lanes.
    pub fn len(&self) -> usize {
        self.stops.len()
    }

    /// Forgets the lanes that came after it had this length.
    pub fn truncate(&mut self, len: usize) {
        self.stops.truncate(len);
    }

    pub fn keep(&mut self, lane: &[Stop]) -> Span {
        self.append(|stops| stops.extend_from_slice(lane))
    }

    /// Applies a move to the lane `before`, unless its gates cannot meet there.
    pub fn play(
        &mut self,
        history: &History,
        usage: &Usage,
        wire: u16,
        before: Span,
    ) -> Option<Track> {
        let mut lane = std::mem::take(&mut self.lane);
        lane.clear();
        lane.extend_from_slice(&self[before]);
        let mut swaps = 0;
        let applied = (self.mover).apply(history, usage, (wire, &mut lane), |_, _| swaps += 1);
        let track = applied.map(|margins| Track {
            wire,
            before,
            after: self.keep(&lane),
            swaps,
            margins: margins.map(|margin| margin as u32),
        });
        self.lane = lane;
        track
    }

    /// Does what `track` did to another lane, if that has the same stretch of gates.
    #[inline]
    pub fn repeat(&mut self, track: &Track, before: Span) -> Option<Track> {
        let [old, new] = [track.before, track.after].map(|lane| lane.inner(track.margins));
        let (lane, old) = (&self[before], &self[old]);
        let head = lane.iter().position(|stop| stop.gate == old[0].gate)?;
        let tail = lane[head..].strip_prefix(old)?.len();
        let after = self.append(|stops| {
            let Range { start, end } = before.range();
            stops.extend_from_within(start..start + head);
            stops.extend_from_within(new.range());
            stops.extend_from_within(end - tail..end);
        });
        Some(Track {
            before,
            after,
            margins: [head as u32, tail as u32],
            ..*track
        })
    }

    #[inline]
    fn append(&mut self, fill: impl FnOnce(&mut Vec<Stop>)) -> Span {
        let start = self.stops.len() as u32;
        fill(&mut self.stops);
        Span {
            start,
            end: self.stops.len() as u32,
        }
    }
}
