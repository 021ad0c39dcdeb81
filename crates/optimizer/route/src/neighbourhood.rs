//! A few neighbouring moves of a route, which can be replaced by any others with the same effect.

use crate::{Device, Site};

/// Whether a site has joined the neighbourhood, and whether a move outside that has followed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach {
    Free,
    Open,
    Closed,
}

/// Some moves in a row, as those of a convex neighbourhood and those on either side of it.
pub(crate) struct Neighbourhood<T> {
    pub sites: Vec<Site>,
    /// The place among them of each of the device's.
    places: Vec<Option<Site>>,
    pub before: Vec<T>,
    pub inside: Vec<T>,
    pub after: Vec<T>,
}

impl<T: AsRef<[Site]> + Clone> Neighbourhood<T> {
    /// Grows from the first of `moves`, up to `most` sites, by the moves that it `admits`.
    pub fn new(
        device: &Device,
        moves: &[T],
        most: usize,
        mut admits: impl FnMut(&T) -> bool,
    ) -> Self {
        let mut this = Self {
            sites: Vec::new(),
            places: vec![None; device.sites()],
            before: Vec::new(),
            inside: Vec::new(),
            after: Vec::new(),
        };
        let (mut reach, mut open) = (vec![Reach::Free; device.sites()], 0);
        for next in moves {
            let sites = next.as_ref().iter().map(|&site| usize::from(site));
            let [free, opened, closed] = [Reach::Free, Reach::Open, Reach::Closed]
                .map(|wanted| sites.clone().filter(|&site| reach[site] == wanted).count());
            if opened + closed == 0 && open > 0 {
                this.before.push(next.clone());
                continue;
            }
            let joins = closed == 0 && this.sites.len() + free <= most && admits(next);
            for site in sites {
                if joins && reach[site] == Reach::Free {
                    this.places[site] = Some(this.sites.len() as Site);
                    this.sites.push(site as Site);
                }
                reach[site] = if joins { Reach::Open } else { Reach::Closed };
            }
            open = if joins { open + free } else { open - opened };
            (if joins {
                &mut this.inside
            } else {
                &mut this.after
            })
            .push(next.clone());
            if open == 0 {
                break;
            }
        }
        this
    }

    /// How many moves it has read.
    pub fn span(&self) -> usize {
        self.before.len() + self.inside.len() + self.after.len()
    }

    /// The number in [`Self::part`] of a site of the device.
    pub fn place(&self, site: Site) -> Option<usize> {
        self.places[usize::from(site)].map(usize::from)
    }

    /// Its sites as a device of their own.
    pub fn part(&self, device: &Device) -> Option<Device> {
        let pairs = (0..).zip(&self.sites).flat_map(|(a, &site)| {
            let others = device
                .neighbours(site)
                .iter()
                .filter_map(|&next| self.place(next));
            others.map(move |b| (a, b as u32)).filter(|(a, b)| a < b)
        });
        Device::new(self.sites.len(), pairs)
    }
}
