//! One copy of each node's name and site, for all the groups in which it has a seat.

use std::hash::Hash;
use std::sync::Arc;

use regraft_runtime::collections::HashSet;

use super::tenure::{Site, Tenure};
use crate::{GroupSpec, NodeName};

#[derive(Default)]
pub(super) struct Sites {
    names: HashSet<NodeName>,
    sites: HashSet<Arc<Site>>,
}

fn shared<T: Clone + Eq + Hash>(known: &mut HashSet<T>, items: &[T]) -> Vec<T> {
    let share = |item: &T| {
        known.get(item).cloned().unwrap_or_else(|| {
            known.insert(item.clone());
            item.clone()
        })
    };
    items.iter().map(share).collect()
}

impl Sites {
    /// An equal tenure, which shares those with all others.
    pub fn share(&mut self, tenure: Tenure) -> Arc<Tenure> {
        let spec = GroupSpec {
            id: tenure.spec.id,
            replicas: shared(&mut self.names, &tenure.spec.replicas),
        };
        Arc::new(Tenure {
            spec: Arc::new(spec),
            sites: shared(&mut self.sites, &tenure.sites),
            ..tenure
        })
    }
}
