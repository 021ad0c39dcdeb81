//! Names one graph of a circuit by the selections of its regions.

use regraft_control::{Best, Pick, Round};
use regraft_store::Wire;
use serde::{Deserialize, Serialize};

use crate::line::Line;

/// See the module. The default is the bare input.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Picks {
    /// How many of the circuit's rounds lead to it.
    pub rounds: u32,
    /// One for each region that there was after those.
    pub picks: Vec<Pick>,
}

impl Wire for Picks {}

impl Picks {
    /// Their name among the attachments of a last result, unless that is the input.
    pub const ATTACHMENT: &str = "picks";

    pub(crate) fn of(line: &Line) -> Self {
        Self {
            rounds: line.rounds,
            picks: line.regions.iter().map(|it| it.best()).collect(),
        }
    }
}

impl From<Best> for Picks {
    fn from(Best { rounds, picks, .. }: Best) -> Self {
        Self { rounds, picks }
    }
}

/// The rounds of a circuit, without their terms and notes. A reader needs them for [`Picks`] while control is away.
#[derive(Default, Serialize, Deserialize)]
pub struct Rounds(pub Vec<Round>);

impl Wire for Rounds {}

impl Rounds {
    /// Their name among the attachments of a result that has picks.
    pub const ATTACHMENT: &str = "rounds";

    pub(crate) fn of<'a>(rounds: impl Iterator<Item = &'a Round>) -> Self {
        let bare = |round: &Round| Round {
            terms: Default::default(),
            note: Vec::new(),
            ..round.clone()
        };
        Self(rounds.map(bare).collect())
    }
}
