//! The memory for placing. A route can have many times the gates of its input, and a process that runs out of
//! memory loses all its circuits, and on a node its replicas too.

use anyhow::ensure;
use regraft_layout::{Allowance, Overgrown};

/// What a placed circuit takes for each gate: its list as that grows, its text, and that read back.
const BYTES_A_PLACED_GATE: u64 = 200;
/// So many are placed however little memory is left.
pub(super) const SURE_GATES: usize = 20_000;

/// Is shared by those that keep to their part of the spare memory, and held alone by one that needs more.
#[expect(clippy::disallowed_types, reason = "its holders only compute")]
static TURN: std::sync::RwLock<()> = std::sync::RwLock::new(());

/// See the module.
#[derive(Clone, Copy)]
pub struct Room<'a> {
    /// What the process can spare just now.
    pub spare_bytes: &'a dyn Fn() -> u64,
    /// How many circuits may be placed at once.
    pub sharers: usize,
}

impl Room<'_> {
    /// Does `work` on as many gates as fit in one sharer's part, or else alone on as many as fit in all.
    fn within<T>(&self, mut work: impl FnMut(usize) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let sharers = self.sharers.max(1);
        let gates = |part: usize| {
            (((self.spare_bytes)() / BYTES_A_PLACED_GATE) as usize / part).max(SURE_GATES)
        };
        let shared = TURN.read();
        match work(gates(sharers)) {
            Err(cause) if cause.is::<Overgrown>() && sharers > 1 => drop(shared),
            done => return done,
        }
        let _alone = TURN.write();
        work(gates(1))
    }

    /// Does `plan` with an `allowance` that says how many gates fit.
    pub(super) fn plan<T>(
        &self,
        allowance: Allowance,
        plan: impl Fn(Allowance) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.within(|gates| plan(Allowance { gates, ..allowance }))
    }

    /// Does `make`, if a placed circuit of so many `gates` fits.
    pub(super) fn make<T>(
        &self,
        gates: usize,
        make: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut make = Some(make);
        self.within(|fitting| {
            ensure!(gates <= fitting, Overgrown(fitting));
            Ok(make.take().expect("it fits only once")())
        })?
    }
}
