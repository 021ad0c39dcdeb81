//! A depth-first search for the paths that can stand for a block under a coupling, which allows few and
//! needs long ones.

use crate::frames::{ATLAS, Atlas, ENTANGLERS, ON_WIRE, Product, Ways, fusing, ones};
use crate::products::{Guests, MAX_GUESTS};
use crate::question::{Demands, Path, Question};

pub(crate) struct Search<'a> {
    atlas: &'static Atlas,
    ways: &'static [Ways],
    demands: &'a Demands,
    /// The entanglers that a path may have, as bits.
    allowed: u32,
    /// For each guest, the products that lie on a wire that may have it, as bits.
    homes: [u64; MAX_GUESTS],
    found: Vec<Path>,
    visits: u64,
}

impl<'a> Search<'a> {
    /// The shortest paths if they are shorter than the block, and else those of its length. Also returns
    /// the frames that it has visited.
    pub fn run(question: &Question, demands: &'a Demands) -> (Vec<Path>, u64) {
        let atlas: &Atlas = &ATLAS;
        let homes = |guest| {
            let wires = (0..3).filter(|&wire| question.barred[wire] >> guest & 1 == 0);
            wires.map(|wire| ON_WIRE[wire]).sum()
        };
        let mut search = Self {
            atlas,
            ways: &atlas.ways[0],
            demands,
            allowed: ones(question.pairs).map(|pair| 0x1ff << (9 * pair)).sum(),
            homes: std::array::from_fn(homes),
            found: Vec::new(),
            visits: 0,
        };
        let goal = atlas.goal(question.path.iter().copied());
        let most = question.path.len() + usize::from(question.is_uphill);
        let waiting = demands.host(demands.products, demands.everyone, false);
        let products = std::array::from_fn(|guest| demands.products.guest(guest));
        let lengths = &search.ways[usize::from(goal)].lengths;
        let least = products.map(|it| lengths[usize::from(it)]).into_iter();
        let least = least.fold(lengths[0], u8::max).into();
        for length in if question.is_uphill { most } else { least }..=most {
            search.extend(
                Path::default(),
                &products,
                goal,
                waiting,
                length,
                ENTANGLERS,
            );
            if !search.found.is_empty() {
                break;
            }
        }
        (search.found, search.visits)
    }

    /// Tries each way on in `left` entanglers. `idle` is the last one, if it has served no guest.
    fn extend(
        &mut self,
        path: Path,
        products: &[Product; MAX_GUESTS],
        goal: u16,
        waiting: Guests,
        left: usize,
        idle: u8,
    ) {
        self.visits += 1;
        if left == 0 {
            if waiting == 0 {
                self.found.push(path);
            }
            return;
        }
        let mut choices =
            self.ways[usize::from(goal)].toward[left - 1] & self.allowed & !fusing(idle);
        if left <= 2 {
            for guest in ones(waiting & !self.demands.at_end) {
                choices &= self.atlas.hosting[usize::from(products[guest] & 63)];
            }
        }
        'choices: for entangler in ones(choices) {
            let goal = self.atlas.steps[usize::from(goal)][entangler];
            let (carried, lengths) = (
                &self.atlas.carried[entangler],
                &self.ways[usize::from(goal)].lengths,
            );
            let (mut next, mut rest) = ([0; MAX_GUESTS], waiting);
            for guest in ones(waiting) {
                let product = carried[usize::from(products[guest] & 63)];
                if usize::from(lengths[usize::from(product & 63)]) >= left {
                    continue 'choices;
                }
                next[guest] = product;
                let is_due = rest & ((1 << guest) - 1) & self.demands.clashes[guest] == 0;
                rest ^=
                    Guests::from(is_due & (self.homes[guest] >> (product & 63) & 1 == 1)) << guest;
            }
            let idle = if rest == waiting {
                entangler as u8
            } else {
                ENTANGLERS
            };
            self.extend(
                path.with(entangler as u8),
                &next,
                goal,
                rest,
                left - 1,
                idle,
            );
        }
    }
}
