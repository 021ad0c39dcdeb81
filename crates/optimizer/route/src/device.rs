//! The part of a device that a circuit is routed on.

use smallvec::SmallVec;

use crate::Site;

/// A connected coupling graph, with all its distances.
#[derive(Clone, Debug)]
pub struct Device {
    neighbours: Vec<SmallVec<[Site; 4]>>,
    distances: Vec<u16>,
}

impl Device {
    /// The most sites. The table of distances grows as their square.
    pub const MAX_SITES: usize = 1024;

    /// `None` if there are too many sites, or the pairs do not connect them.
    pub fn new(sites: usize, pairs: impl IntoIterator<Item = (u32, u32)>) -> Option<Self> {
        (sites <= Self::MAX_SITES).then_some(())?;
        let mut neighbours = vec![SmallVec::new(); sites];
        for (a, b) in pairs {
            neighbours[a as usize].push(b as Site);
            neighbours[b as usize].push(a as Site);
        }
        let (mut distances, mut queue) = (vec![u16::MAX; sites * sites], Vec::new());
        for (source, row) in distances.chunks_mut(sites.max(1)).enumerate() {
            queue.clear();
            queue.push(source);
            row[source] = 0;
            for reached in 0..sites {
                let site = *queue.get(reached)?;
                for next in neighbours[site].iter().copied().map(usize::from) {
                    if row[next] == u16::MAX {
                        row[next] = row[site] + 1;
                        queue.push(next);
                    }
                }
            }
        }
        Some(Self {
            neighbours,
            distances,
        })
    }

    /// How many sites there are.
    #[inline]
    pub fn sites(&self) -> usize {
        self.neighbours.len()
    }

    /// The sites that share a pair with `site`.
    #[inline]
    pub fn neighbours(&self, site: Site) -> &[Site] {
        &self.neighbours[usize::from(site)]
    }

    /// The pairs on a shortest path.
    #[inline]
    pub fn distance(&self, from: Site, to: Site) -> u16 {
        self.distances[usize::from(from) * self.sites() + usize::from(to)]
    }

    /// The distance to every site.
    #[inline]
    pub(crate) fn distances(&self, from: Site) -> &[u16] {
        &self.distances[usize::from(from) * self.sites()..][..self.sites()]
    }

    /// The neighbours of `from` that are nearer to `to`.
    #[inline]
    pub(crate) fn hops(&self, from: Site, to: Site) -> impl Iterator<Item = Site> + '_ {
        let row = self.distances(to);
        let is_nearer = move |next: &Site| row[usize::from(*next)] < row[usize::from(from)];
        self.neighbours(from).iter().copied().filter(is_nearer)
    }
}
