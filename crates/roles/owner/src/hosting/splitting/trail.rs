//! The way to a huge circuit's pieces is copied beside its input, so that their gain can be fetched if control loses it.

use std::iter::zip;

use regraft_circuit::Cost;
use regraft_control::{Circuit, Round, Split};
use regraft_job::stored::{FileGroup, Note};

/// Each note names a round or a piece in a few hundred bytes, so this many fit in a batch.
const NOTES_AT_ONCE: usize = 256;

/// See the module.
pub(super) struct Trail {
    files: FileGroup,
    /// That of the whole circuit.
    place: u32,
    /// As far as it is saved.
    split: Split,
    /// For each piece of that, how many rounds are saved, and whether its ending is.
    saved: Vec<(usize, bool)>,
}

impl Trail {
    /// That of the circuit at `place`, whose lowered input has this `cost` and is cut into `count`.
    pub fn new(files: FileGroup, place: u32, (cost, count): (Cost, u32)) -> Self {
        let places = Vec::new();
        Self {
            files,
            place,
            split: Split {
                cost,
                count,
                places,
            },
            saved: Vec::new(),
        }
    }

    /// Saves what is new of the `pieces` that control has at these `places`, before their gain is reported.
    pub async fn extend(&mut self, places: &[u32], pieces: &[Circuit]) -> anyhow::Result<()> {
        let mut notes = Vec::new();
        for (number, (&place, piece)) in zip(places, pieces).enumerate() {
            let saved = self.saved.get(number).copied();
            let (rounds, has_ended) = saved.unwrap_or_default();
            let input = piece.input.filter(|_| saved.is_none());
            notes.extend(input.map(|it| Note::Input(place, it.files)));
            for (number, round) in zip(1.., &piece.rounds).skip(rounds) {
                let (terms, round) = (Default::default(), round.clone());
                notes.push(Note::Round(place, number, Round { terms, ..round }));
            }
            let ending = piece.ending.clone().filter(|_| !has_ended);
            notes.extend(ending.map(|it| Note::Finish(place, it)));
        }
        let split = Split {
            places: places.into(),
            ..self.split
        };
        notes.extend((split != self.split).then(|| Note::Split(self.place, split.clone())));
        let gains = (pieces.iter()).filter_map(|it| Some(it.first_cost()? - it.cost()?));
        let left = split.cost - gains.sum();
        notes.push(Note::Reported(self.place, left.two_qubit));
        for some in notes.chunks(NOTES_AT_ONCE) {
            let mut writer = self.files.writer();
            some.iter().for_each(|it| writer.note(it.clone()));
            writer.save().await?;
        }
        self.split = split;
        self.saved =
            Vec::from_iter((pieces.iter()).map(|it| (it.rounds.len(), it.ending.is_some())));
        Ok(())
    }
}
