//! A second extraction, from the bare root.
//!
//! An extractor can never evict what it began with, or what it has frozen to bound its memory. So
//! once it has turned a diff away for that, and the circuit is quiet, all saved diffs are weighed
//! afresh. The cheaper outcome stands, and the best does not depend on when an extractor began.
//!
//! A diff that gains nothing is of use to a child, which may come after any number of others. So it
//! is read again when that child comes.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use regraft_circuit::Cost;
use regraft_diff::{DiffId, Placed};
use regraft_extract::Extractor;
use regraft_rules::Library;

use super::news::{Lender, old_diffs};

/// How long a circuit has had no diff and no worker before a review begins.
pub(super) const QUIET_MS: u64 = 1_000;
/// The most diffs that are weighed in one turn.
const DIFFS_A_TURN: u32 = 4_096;
/// The most ancestors that are read again for one diff: an extractor takes no more at once.
const MAX_ANCESTORS: usize = 4_096;
/// The most diffs that are put off, at about 40 bytes each. Later ones are weighed as they come.
const MAX_PUT_OFF: usize = 3_500_000;

pub(super) struct Review {
    pub extractor: Extractor,
    library: Arc<Library>,
    /// The numbers of the diffs that gain nothing.
    put_off: HashMap<DiffId, u32>,
    read: u32,
}

impl Review {
    /// `None` if the replica does not hold its input at present.
    pub fn begin<L: Lender>(lender: &mut L, seed: u64) -> Result<Option<Self>, L::Error> {
        let origin = lender.lend(|replica| Ok(Some(replica.origin().cloned())))?;
        Ok(origin.map(|origin| Self {
            library: origin.library.clone(),
            put_off: HashMap::new(),
            extractor: Extractor::of_root(origin.library, &origin.circuit, origin.id, seed),
            read: 0,
        }))
    }

    /// Weighs more of the first `saved` diffs, and tells whether that was the last of them.
    pub fn advance<L: Lender>(&mut self, lender: &mut L, saved: u32) -> Result<bool, L::Error> {
        let end = saved.min(self.read + DIFFS_A_TURN);
        let numbers = Vec::from_iter(self.read..end);
        for (placed, &number) in old_diffs(lender, &numbers)?.into_iter().zip(&numbers) {
            let gains = placed.rewrite.gain(self.library.gate_set()) > Cost::ZERO;
            if gains || self.put_off.len() == MAX_PUT_OFF {
                let ancestors = self.missing_ancestors(lender, &placed)?;
                self.extractor.offer_all(ancestors);
                self.extractor.offer(placed);
            } else {
                self.put_off.insert(placed.id, number);
            }
        }
        self.extractor.solve();
        self.read = end;
        Ok(end == saved)
    }

    /// The ancestors of `child` that were put off and that the extractor lacks, parents first.
    fn missing_ancestors<L: Lender>(
        &self,
        lender: &mut L,
        child: &Placed,
    ) -> Result<Vec<Placed>, L::Error> {
        let missing_parents = |placed: &Placed| {
            let parents = placed.diff.spent().map(|gate| gate.diff);
            let missing = parents.filter(|&parent| !self.extractor.knows(parent));
            Vec::from_iter(missing.filter_map(|parent| self.put_off.get(&parent).copied()))
        };
        let (mut found, mut wanted) = (BTreeMap::new(), missing_parents(child));
        while !wanted.is_empty() && found.len() < MAX_ANCESTORS {
            wanted.sort_unstable();
            wanted.dedup();
            let read = old_diffs(lender, &wanted)?;
            let next = read.iter().flat_map(missing_parents).collect();
            found.extend(std::mem::replace(&mut wanted, next).into_iter().zip(read));
            wanted.retain(|number| !found.contains_key(number));
        }
        Ok(found.into_values().collect())
    }
}

#[cfg(test)]
mod tests {
    use regraft_circuit::{Angle, Circuit, Gate, Op};
    use regraft_diff::{GateId, Rewrite, Step};
    use regraft_rules::{RuleIx, sample};
    use regraft_store::{Batch, Input, Replica, Request, Token};

    use super::*;

    #[test]
    fn a_gain_is_chosen_however_many_diffs_come_between_it_and_its_ancestors() {
        let library =
            sample::library("cx 0 1; cx 0 2 -> cx 0 2; cx 0 1\ncx 0 1; cx 0 1 -> nothing\n");
        let kind = library.gate_set().kind("cx").unwrap();
        let row = |wires, targets: &[u32]| {
            let gates = Vec::from_iter(targets.iter().map(|&to| Gate {
                op: Op {
                    kind,
                    angle: Angle::ZERO,
                },
                wires: [0, to],
            }));
            Circuit { wires, gates }
        };
        let rewrite = |rule, wires, before: &[u32], after: &[u32]| {
            let steps = vec![Step {
                rule: RuleIx(rule),
                anchor: 0,
            }];
            Arc::new(Rewrite::new(row(wires, before), row(wires, after), steps).unwrap())
        };
        let (swap, cancel) = (rewrite(0, 3, &[1, 2], &[2, 1]), rewrite(1, 2, &[1, 1], &[]));
        let input = Input {
            library: &library,
            circuit: &row(6, &[1, 2, 3, 1, 4, 5]),
            frame: &[],
            coupling: None,
        };
        let (id, batches) = input.pack([0; 16]);
        let mut replica = Replica::in_memory(id, Arc::default());
        let save = |replica: &mut Replica, batches: Vec<Batch>| {
            for batch in batches {
                replica.request(Token(0), Request::Save(batch));
                replica.sync().unwrap();
            }
        };
        save(&mut replica, batches);
        let diff = replica.origin().unwrap().id;
        let mut gates = Vec::from_iter((0..6).map(|index| GateId { diff, index }));
        // The first gate passes the next two, and the last two change places again and again.
        let mut diffs = Vec::from_iter([0, 1].into_iter().chain([4; 200]).map(|at| {
            let placed = Placed::new(swap.clone(), gates[at..at + 2].into(), Vec::new());
            gates.splice(at..at + 2, placed.made());
            placed
        }));
        diffs.push(Placed::new(cancel, gates[2..4].into(), Vec::new()));
        save(&mut replica, Batch::of_diffs(diffs.iter(), |_| false));

        let mut review = Review::begin(&mut replica, 0).unwrap().unwrap();
        review.extractor = review.extractor.with_pool_bytes(4_096);
        assert!(review.advance(&mut replica, 203).unwrap());
        assert_eq!(review.extractor.cost().two_qubit, 4);
    }
}
