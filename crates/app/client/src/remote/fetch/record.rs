//! What the notes have on record of a job's unfinished circuits, if that is known to be all.
//!
//! Three holders of a group that are cut off still answer and save, while control gives it a successor elsewhere.
//! So a majority alone proves nothing. With control, no former holder may be missing. Without it, every holder
//! must answer, since a successor begins from one of them, and a new owner reports nothing before it is noted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use regraft_job::stored::{CircuitNotes, FileGroup, Note, Notes};
use regraft_runtime::sync::Mutex;
use regraft_store::GroupId;
use tokio::sync::OnceCell;

/// All that one group has.
struct Whole {
    notes: Notes,
    /// The place and the epoch of each owner.
    owners: BTreeSet<(u32, u32)>,
}

type Reading = Arc<OnceCell<Result<Whole, regraft_node::Error>>>;

/// Reads each group once. That is enough for all that was shown before the fetch began.
#[derive(Default)]
pub(super) struct Records(Mutex<BTreeMap<GroupId, Reading>>);

/// All that is on record of one circuit.
pub(super) struct OnRecord {
    pub notes: CircuitNotes,
    /// Whether it has had no other owner than that of the notes.
    pub has_one_owner: bool,
}

impl Records {
    /// That of the circuit at `place` in `group`, whose seats control has named if it `is_confirmed`.
    pub async fn of(
        &self,
        (group, place): (&FileGroup, u32),
        is_confirmed: bool,
    ) -> Result<OnRecord, regraft_node::Error> {
        let read = async || {
            let notes = match is_confirmed {
                true => group.whole_notes().await?,
                false => group.unanimous_notes().await?,
            };
            let owners = notes.iter().filter_map(|it| match it {
                Note::Owner(place, owner) => Some((*place, owner.epoch)),
                _ => None,
            });
            Ok(Whole {
                owners: owners.collect(),
                notes: Notes::from_iter(notes),
            })
        };
        let reading = self.0.lock().entry(group.id()).or_default().clone();
        let Whole { notes, owners } =
            (reading.get_or_init(read).await.as_ref()).map_err(Clone::clone)?;
        Ok(OnRecord {
            notes: notes.circuits.get(&place).cloned().unwrap_or_default(),
            has_one_owner: owners.range((place, 0)..=(place, u32::MAX)).count() == 1,
        })
    }

    /// Whether any group that was read may have more.
    pub fn is_any_in_doubt(&self) -> bool {
        (self.0.lock().values()).any(|it| matches!(it.get(), Some(Err(_))))
    }
}
