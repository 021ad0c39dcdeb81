//! The state that the log builds.

use std::any::Any;
use std::{fmt, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::protocol::LogId;
use crate::storage::{Entry, Payload, Snapshot, decode, encode};

/// A state that every member builds from the same commands.
///
/// States and commands are stored as postcard, which names no fields. To open them in a later release,
/// make each an enum and add variants at its end.
pub trait StateMachine: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// A change that is asked for.
    type Command: Serialize + DeserializeOwned + Send + Sync;
    /// What came of it. Only its proposer sees this.
    type Outcome: Send + Sync + 'static;

    /// Must be quick, must not panic, and must depend on nothing but its arguments.
    fn apply(&mut self, command: Self::Command) -> Self::Outcome;
}

/// One moment of one history. Within a history, a later one is greater.
///
/// Store it beside whatever is done on a state's word. [`Consensus::recognises`](crate::Consensus::recognises)
/// then tells whether a restore or a recovery has since undone that word.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stamp(pub(crate) LogId);

impl Stamp {
    /// The place in the log.
    pub fn index(self) -> u64 {
        self.0.index
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.0.epoch.term, self.0.index)
    }
}

/// A state that has been committed.
#[derive(Debug)]
pub struct View<M> {
    /// The state.
    pub state: M,
    /// When it was so.
    pub stamp: Stamp,
}

/// A [`StateMachine::Outcome`], or none for an entry that is no command.
pub type AnyOutcome = Option<Box<dyn Any + Send + Sync>>;

/// A node's view without its type, so that the rest of the crate is compiled once.
pub trait Machine: Send + Sync {
    fn applied(&self) -> Option<LogId>;
    /// Takes the entry after the last that was applied.
    fn apply(&self, entry: &Entry) -> io::Result<AnyOutcome>;
    fn encode(&self) -> Option<(LogId, Vec<u8>)>;
    fn restore(&self, snapshot: &Snapshot) -> io::Result<()>;
    fn clear(&self);
}

impl<M: StateMachine> Machine for watch::Sender<Option<View<M>>> {
    fn applied(&self) -> Option<LogId> {
        self.borrow().as_ref().map(|view| view.stamp.0)
    }

    fn apply(&self, entry: &Entry) -> io::Result<AnyOutcome> {
        let command: Option<M::Command> = match &entry.payload {
            Payload::Command(bytes) => Some(decode(bytes)?),
            Payload::Blank | Payload::Members(_) => None,
        };
        let mut outcome: AnyOutcome = None;
        self.send_modify(|view| {
            let view = view.as_mut().expect("every log begins with a snapshot");
            outcome = command.map(|command| Box::new(view.state.apply(command)) as _);
            view.stamp = Stamp(entry.id);
        });
        Ok(outcome)
    }

    fn encode(&self) -> Option<(LogId, Vec<u8>)> {
        let (last, mut state) =
            (self.borrow().as_ref()).map(|it| (it.stamp.0, encode(&it.state)))?;
        // It stays in memory until the next.
        state.shrink_to_fit();
        Some((last, state))
    }

    fn restore(&self, snapshot: &Snapshot) -> io::Result<()> {
        let view = View {
            state: decode(&snapshot.state)?,
            stamp: Stamp(snapshot.last()),
        };
        self.send_replace(Some(view));
        Ok(())
    }

    fn clear(&self) {
        self.send_if_modified(|view| view.take().is_some());
    }
}
