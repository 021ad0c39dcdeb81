//! Second chances for the diffs that were refused for their [depth](crate::depth).

use std::collections::VecDeque;

use regraft_circuit::Cost;

use super::Extractor;
use crate::exchange::Exchange;
use crate::pool::{DiffIx, Reader};

/// How many groups are tried at a time: all the diffs, their halves, and so on down to sixteenths.
const MAX_GROUPS: usize = 31;
/// How many of the newest are weighed again alone.
const MAX_ALONE: usize = 64;

impl Extractor {
    /// `None` if none was due alone.
    pub(super) fn retry_deep_diffs(&mut self, reader: &mut Reader) -> Option<()> {
        if self.work_allowed > 0
            && let Some(diffs) = self.depth.as_mut()?.due_together(&self.pool)
        {
            self.try_together(&diffs, reader);
        }
        let diffs = self
            .depth
            .as_mut()?
            .due_alone(&self.pool, &self.best.graph)?;
        for diff in diffs.into_iter().take(MAX_ALONE).rev() {
            match self.pool.is_open(diff) {
                true => self.unsettle(diff),
                false => self.doubt(),
            }
        }
        Some(())
    }

    fn try_together(&mut self, diffs: &[DiffIx], reader: &mut Reader) {
        let mut groups = VecDeque::from([diffs]);
        for _ in 0..MAX_GROUPS {
            let Some(group) = groups.pop_front().filter(|_| self.work_allowed > 0) else {
                return;
            };
            let exchange = Exchange::to_add(&mut self.pool, group, reader);
            self.work_allowed -= exchange.size(&self.pool) as isize;
            if group.len() > 1 && exchange.gain > Cost::ZERO && self.make(&exchange).is_err() {
                let (newer, older) = group.split_at(group.len() / 2);
                groups.extend([older, newer]);
            }
        }
    }
}
