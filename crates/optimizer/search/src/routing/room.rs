//! The layers that a bound on depth leaves a region.

use regraft_diff::graph::{Graph, Port};
use regraft_diff::{Margin, Timing};
use regraft_scout::Part;

/// A route that is too deep by some share counts as so many times that share dearer.
const PENALTY: u64 = 4;

pub(super) struct Room {
    limit: u32,
    /// What lies before each wire of the region, and after it.
    margins: Vec<Margin>,
}

impl Room {
    /// For the region whose wires have these first and last ports.
    pub fn new(timing: &Timing, graph: &Graph, ends: &[(Port, Port)]) -> Self {
        let margin = |&(first, last): &(Port, Port)| Margin {
            before: timing.margin(graph, first).before,
            after: timing.margin(graph, last).after,
        };
        Self {
            limit: timing.limit(),
            margins: ends.iter().map(margin).collect(),
        }
    }

    /// The layers by which the region would be too deep with these `parts`.
    pub fn excess(&self, parts: &[Part]) -> u32 {
        let mut depths = Vec::from_iter(self.margins.iter().map(|it| it.before));
        for part in parts {
            if let Part::Entangler(wires, _) = part {
                let [a, b] = wires.map(|it| it as usize);
                depths[a] = depths[a].max(depths[b]).saturating_add(1);
                depths[b] = depths[a];
            }
        }
        let paths = (depths.into_iter().zip(&self.margins))
            .map(|(depth, it)| depth.saturating_add(it.after));
        paths.max().unwrap_or(0).saturating_sub(self.limit)
    }

    /// The CNOTs that this excess counts as, where the `parts` have so many `cnots`.
    pub fn penalty(&self, parts: &[Part], cnots: u32) -> u32 {
        (PENALTY * u64::from(cnots) * u64::from(self.excess(parts)) / u64::from(self.limit.max(1)))
            .min(1 << 30) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_margins_that_a_path_joins_add_up() {
        let margins = [(5, 0), (0, 0), (0, 4)].map(|(before, after)| Margin { before, after });
        let room = Room {
            limit: 8,
            margins: margins.into(),
        };
        let [first, second] = [[0, 1], [1, 2]].map(|wires| Part::Entangler(wires, [2, 1]));
        assert_eq!(room.excess(&[first, Part::Rotation(1, 2), second]), 3);
        assert_eq!(room.excess(&[second, first]), 0);
    }
}
