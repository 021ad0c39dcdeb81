//! When a circuit has gained what. It is saved now and then, so that a successor's report has it too.

use regraft_job::stored::Note;

/// See the module. A sample has the job's milliseconds, and the two-qubit gates that had gone by then.
#[derive(Default)]
pub(super) struct Timeline {
    /// Those of earlier owners.
    inherited: Vec<(u64, i64)>,
    own: Vec<(u64, i64)>,
    /// The most gain that any note is known to have.
    saved: i64,
    /// The job's milliseconds at some counts, and the core-seconds of search by then.
    pub effort: Vec<(u64, f64)>,
}

impl Timeline {
    fn removed(&self) -> i64 {
        self.own.last().map_or(0, |it| it.1)
    }

    pub fn add(&mut self, now_ms: u64, two_qubit: i64) {
        let removed = self.removed() + two_qubit;
        // Samples lie further apart as the job goes on.
        if matches!(self.own[..], [.., (before_ms, _), _] if now_ms < before_ms + 20 + before_ms / 20)
        {
            self.own.pop();
        }
        self.own.push((now_ms, removed));
    }

    pub fn has_news(&self) -> bool {
        self.removed() > self.saved
    }

    /// What is new, for the circuit at `place`. No two notes are the same.
    pub fn take_note(&mut self, place: u32, now_ms: u64) -> Note {
        let (saved, removed) = (self.saved, self.removed());
        self.saved = saved.max(removed);
        let new = self.own.iter().copied().filter(|it| it.1 > saved);
        Note::Gains(place, new.chain([(now_ms, removed)]).collect())
    }

    /// Takes what `notes` have of the circuit at `place`.
    pub fn inherit(&mut self, notes: Vec<Note>, place: u32) {
        for note in notes {
            if let Note::Gains(of, samples) = note
                && of == place
            {
                self.saved = samples.iter().map(|it| it.1).fold(self.saved, i64::max);
                self.inherited.extend(samples);
            }
        }
    }

    /// Each has more gain than the last. A successor begins from the input, and its way back is left out.
    pub fn samples(&self) -> Vec<(u64, i64)> {
        let (mut all, mut most) = ([&self.inherited[..], &self.own].concat(), 0);
        all.sort_unstable();
        all.retain(|&(_, removed)| {
            let is_gain = removed > most;
            most = most.max(removed);
            is_gain
        });
        all
    }
}
