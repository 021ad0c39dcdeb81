//! What a stage of the first pass is.

use regraft_circuit::Cost;
use regraft_diff::graph::Node;
use regraft_tile::draft::Draft;
use regraft_tile::reuse::Placer;

use super::PassRules;
use super::runs::Runs;

/// One stage, as it goes through one tile. It [takes](Self::take) every gate in time order, and then
/// [advances](Self::advance) until it is done. No call should last more than some milliseconds.
///
/// It is dropped between two calls once it has outrun its [allowance](super::allowance), unless it
/// has added CNOTs or has engaged the tile.
pub(crate) trait Stage: Send {
    /// The tries for each gate that it takes before it can gain. In a hurry that may rule it out.
    fn outlay(&self) -> u64 {
        0
    }

    /// Whether it removes only what no later stage would, and so may earn as much time as a late one.
    fn is_unrivalled(&self) -> bool {
        false
    }

    /// Whether it removes CNOTs from its first gates on if it does at all, and a later pass can do what it leaves.
    fn pays_at_once(&self) -> bool {
        false
    }

    /// The gates to take, last first, given all of the tile's. Where a stage depends on their order,
    /// its wins must consume only gates before the one taken.
    fn gates(&self, _: &PassRules, _: &Draft, all: &mut dyn FnMut() -> Vec<Node>) -> Vec<Node> {
        all()
    }

    /// Takes a live gate. Any that it adds to `waiting` are taken next, last first.
    fn take(&mut self, _: &PassRules, _: &mut Placer<'_, '_>, _: Node, _waiting: &mut Vec<Node>) {}

    /// Does a little more. There is credit for a win. `None` once all is done.
    fn advance(&mut self, _: &PassRules, _: &mut Placer<'_, '_>) -> Option<()> {
        None
    }

    /// Ends the stage. What it returns runs next, under the same name.
    fn finish(self: Box<Self>, _: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
        None
    }
}

/// What a stage may look at to decide whether it runs.
pub(crate) struct Setting<'a> {
    pub rules: &'a PassRules,
    pub draft: &'a Draft,
    pub notes: &'a mut Notes,
}

impl Setting<'_> {
    /// Whether a gate may join any two qubits.
    pub fn is_free(&self) -> bool {
        !self.draft.is_coupled()
    }
}

/// What stages tell later ones of the same pass.
#[derive(Default)]
pub(crate) struct Notes {
    /// The tile's cost when the pass began.
    pub began: Option<Cost>,
    /// The tries that the tile then had ahead of it, if that is known.
    pub time: Option<u64>,
    /// Whether walks have been over the tile, so that it is no longer spelt as it was written.
    pub is_walked: bool,
    /// Whether Clifford gadgets have been halved.
    pub has_halved: bool,
    /// Whether swaps have been aligned.
    pub has_aligned: bool,
    /// Whether linear regions have left swaps to be taken out.
    pub has_left_swaps: bool,
    /// The tile's gadgets, if they have been read and no win has changed them.
    pub(super) runs: Option<Runs>,
    /// Whether only the slow stages are left.
    pub is_late: bool,
    /// Whether the whole pass must come before any walk.
    pub goes_first: bool,
    /// Whether other work is to come before the later stages.
    pub gives_way: bool,
}

/// Starts a stage, unless it has nothing to do or the library lacks its rules.
pub(crate) type Start = fn(&mut Setting<'_>) -> Option<Box<dyn Stage>>;

/// The stage that `new` makes, if it `is_due`.
pub(crate) fn start_if<S: Stage + 'static>(
    is_due: bool,
    new: impl FnOnce() -> S,
) -> Option<Box<dyn Stage>> {
    is_due.then(|| Box::new(new()) as _)
}

/// A stage that does the same at each gate, and remembers nothing.
pub(super) struct AtEachGate(pub fn(&PassRules, Node, &mut Placer<'_, '_>));

impl Stage for AtEachGate {
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        at: Node,
        _: &mut Vec<Node>,
    ) {
        self.0(rules, at, placer);
    }
}
