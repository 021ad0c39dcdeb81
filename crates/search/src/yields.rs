//! Which kinds of place have been giving wins, so that walks can go to more like them.
//!
//! A circuit's parts are done at different times: a ladder of phases has nothing left after the first
//! pass, where a sum of Pauli strings goes on giving for an hour. A two-qubit gate's *setting*, the
//! gates next to it, says a good deal about which part it is in.

use regraft_diff::graph::Node;

use crate::shape::Tokened;

/// Settings are hashed to this many bits.
const BITS: u32 = 12;

/// The gain that has come of so many tries.
#[derive(Clone, Copy, Default)]
struct Yield {
    gain: f32,
    tries: f32,
}

pub(crate) struct Yields {
    by_setting: Vec<Yield>,
    all: Yield,
}

impl Default for Yields {
    fn default() -> Self {
        Self {
            by_setting: vec![Yield::default(); 1 << BITS],
            all: Yield::default(),
        }
    }
}

fn setting(tile: &Tokened, node: Node) -> usize {
    let arms = tile
        .ports(node)
        .flat_map(|port| [true, false].map(|way| tile.along(port, way)));
    let digits = arms
        .flat_map(|arm| arm.take(2))
        .map(|at| tile.token(at.node()).digit(at.side()));
    let word = digits.fold(0, |word: u64, digit| word << 4 | u64::from(digit));
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - BITS)) as usize
}

impl Yields {
    /// Shares `amount` out among the two-qubit gates of `nodes`.
    fn share(&mut self, tile: &Tokened, nodes: &[Node], amount: Yield) {
        let wide = || {
            nodes
                .iter()
                .filter(|&&node| tile.graph.wires(node).len() == 2)
        };
        let count = wide().count() as f32;
        for &node in wide() {
            let own = &mut self.by_setting[setting(tile, node)];
            own.gain += amount.gain / count;
            own.tries += amount.tries / count;
        }
        self.all.gain += amount.gain;
        self.all.tries += amount.tries;
    }

    /// Notes a walk on `window`.
    pub fn note_walk(&mut self, tile: &Tokened, window: &[Node], tries: u64) {
        let tries = tries as f32;
        self.share(tile, window, Yield { gain: 0.0, tries });
    }

    /// Notes a win on `consumed`. What is older than the last few hundred wins fades.
    pub fn note_win(&mut self, tile: &Tokened, consumed: &[Node]) {
        self.share(
            tile,
            consumed,
            Yield {
                gain: 1.0,
                tries: 0.0,
            },
        );
        if self.all.gain > 1500.0 {
            for own in self.by_setting.iter_mut().chain([&mut self.all]) {
                own.gain /= 2.0;
                own.tries /= 2.0;
            }
        }
    }

    /// How many times the usual yield gates like this one have had.
    pub fn promise(&self, tile: &Tokened, node: Node) -> f32 {
        let own = self.by_setting[setting(tile, node)];
        let expected = own.tries * self.all.gain / self.all.tries.max(1.0);
        let prior = 1.0;
        (own.gain + prior) / (expected + prior)
    }
}
