//! When each wire is in a column that has been rerouted, or found good as it is.

use super::{Ending, Span};

#[derive(Clone)]
struct Stretch {
    span: Span,
    ending: Ending,
}

/// For each wire, its settled columns in time order.
pub(super) struct Settled(Vec<Vec<Stretch>>);

impl Settled {
    pub fn new(wires: u32) -> Self {
        Self(vec![Vec::new(); wires as usize])
    }

    /// The wire's stretches that begin by `time`, and the later ones.
    fn split(&self, wire: u32, time: u64) -> (&[Stretch], &[Stretch]) {
        let all = &self.0[wire as usize];
        all.split_at(all.partition_point(|stretch| *stretch.span.start() <= time))
    }

    /// Adds a column whose span is within a [gap](Self::gap). Parts of one table's join, but no
    /// search may run on across a seam: another table's values would mislead it.
    pub fn add(&mut self, wire: u32, span: Span, ending: Ending) {
        let place = self.split(wire, *span.start()).0.len();
        let all = &mut self.0[wire as usize];
        match all[..place]
            .last_mut()
            .filter(|earlier| earlier.ending == Ending::Cut)
        {
            Some(earlier) => {
                let span = *earlier.span.start()..=*span.end();
                *earlier = Stretch { span, ending };
            }
            None => all.insert(place, Stretch { span, ending }),
        }
    }

    /// The times around `time` at which the wire is unsettled, if it is then.
    pub fn gap(&self, wire: u32, time: u64) -> Option<Span> {
        let (earlier, later) = self.split(wire, time);
        let from = (earlier.last()).map_or(Some(0), |last| last.span.end().checked_add(1))?;
        let to = later.first().map_or(u64::MAX, |next| next.span.start() - 1);
        (from <= time).then_some(from..=to)
    }

    /// Whether the wire is then in a settled column, or in the next part of one, which must stay
    /// unread. `None` if it is in neither.
    pub fn at(&self, wire: u32, time: u64) -> Option<bool> {
        let last = self.split(wire, time).0.last()?;
        let is_settled = last.span.contains(&time);
        (is_settled || last.ending != Ending::Whole).then_some(is_settled)
    }
}
