//! Room in the pool for a long proof that comes in instalments, of which only the last make it pay.
//!
//! Each instalment makes thousands of gates anew, so dozens of them outgrow the pool. If the first were forgotten,
//! none of the others could ever be chosen.

use super::{DiffIx, Pool};

/// An instalment has at least so many steps. Other diffs are soon found again.
const INSTALMENT_STEPS: usize = 1 << 16;
/// The most that the pool grows for them.
const MAX_DEBT_BYTES: usize = 512 << 20;

/// One chain of unchosen instalments.
#[derive(Debug, Default)]
pub(super) struct Debt {
    /// Its last, with that one's arrival.
    tip: (DiffIx, u64),
    bytes: usize,
    is_chain: bool,
}

impl Pool {
    /// The debt's last instalment, unless that has been chosen or has left.
    fn debt_tip(&self) -> Option<DiffIx> {
        let (tip, arrival) = Some(self.debt.tip).filter(|_| self.debt.bytes > 0)?;
        let entry = self.get(tip)?;
        (entry.arrival == arrival && !entry.is_chosen()).then_some(tip)
    }

    /// Follows the debt to a new diff whose proof has so many `steps`, if that continues it or no chain is open.
    pub(super) fn note_instalment(&mut self, diff: DiffIx, steps: usize) {
        if steps < INSTALMENT_STEPS {
            return;
        }
        let (entry, tip) = (self.entry(diff), self.debt_tip());
        let is_chain = entry.spent.iter().any(|gate| Some(gate.maker) == tip);
        if is_chain || tip.is_none() || !self.debt.is_chain {
            let own = entry.bytes() + entry.claim_bytes() + entry.effect.bytes();
            self.debt = Debt {
                tip: (diff, entry.arrival),
                bytes: own + usize::from(is_chain) * self.debt.bytes,
                is_chain,
            };
        }
    }

    pub(super) fn room_for_debt(&self) -> usize {
        (self.debt_tip()).map_or(0, |_| self.debt.bytes.min(MAX_DEBT_BYTES))
    }
}
