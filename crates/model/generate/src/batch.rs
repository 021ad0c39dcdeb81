//! Batches: many circuits, a few of them huge.

use regraft_circuit::limits;

use crate::{Family, Recipe, RecipeError, Shape};

/// Everything that decides a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Batch {
    /// The number of circuits.
    pub circuits: usize,
    /// The exact number of gates in all of them.
    pub gates: usize,
    /// The family of every circuit; by default, they vary.
    pub family: Option<Family>,
    /// The shape of every circuit; by default, they vary.
    pub shape: Option<Shape>,
    /// The seed of every random choice.
    pub seed: u64,
}

impl Batch {
    /// The most circuits in a batch.
    pub const MAX_CIRCUITS: usize = 100_000;
    /// The circuits of one night's batch.
    pub const NIGHT_CIRCUITS: usize = 300;
    /// The gates of one night's batch. Its largest circuit has 2 million, over 5,000 qubits.
    pub const NIGHT_GATES: usize = 30_000_000;

    /// The recipes of ten such batches in one, largest first. One circuit has a fifth of all the gates,
    /// and takes the place of the smallest. For a night that is 3,000 circuits and 300 million gates, of
    /// which one has 60 million.
    pub fn tenfold_recipes(&self) -> Result<Vec<Recipe>, RecipeError> {
        let (mut rng, mut recipes) = (fastrand::Rng::with_seed(self.seed), Vec::new());
        let shares = [
            (1, self.gates / 5 * 10),
            (self.circuits.saturating_sub(1), self.gates - self.gates / 5),
        ];
        for (circuits, gates) in shares.into_iter().chain([(self.circuits, shares[1].1); 9]) {
            let seed = rng.u64(..);
            recipes.extend(
                Self {
                    circuits,
                    gates,
                    seed,
                    ..*self
                }
                .recipes()?,
            );
        }
        recipes.sort_by_key(|it| std::cmp::Reverse(it.gates));
        Ok(recipes)
    }

    /// The recipe of each circuit, largest first. Unless told otherwise, the largest is a balanced
    /// mix, and half of the others are balanced too.
    pub fn recipes(&self) -> Result<Vec<Recipe>, RecipeError> {
        if !(1..=Self::MAX_CIRCUITS.min(self.gates)).contains(&self.circuits) {
            return Err(RecipeError::Circuits);
        }
        if self.gates / self.circuits > limits::MAX_SLICED_GATES {
            return Err(RecipeError::Gates);
        }
        let mut rng = fastrand::Rng::with_seed(self.seed);
        let first_family = rng.usize(..Family::ALL.len());
        let recipes = self.sizes().into_iter().enumerate().map(|(rank, gates)| {
            let (family, shape) = match rank {
                0 => (Family::Mixed, Shape::Balanced),
                _ => {
                    let shape = if rng.bool() {
                        0
                    } else {
                        rng.usize(1..Shape::ALL.len())
                    };
                    (
                        Family::ALL[(first_family + rank) % Family::ALL.len()],
                        Shape::ALL[shape],
                    )
                }
            };
            let (family, shape) = (self.family.unwrap_or(family), self.shape.unwrap_or(shape));
            let recipe = Recipe {
                family,
                shape,
                gates,
                qubits: None,
                seed: rng.u64(..),
            };
            recipe.check().map(|()| recipe)
        });
        recipes.collect()
    }

    /// Sizes that fall as a power of the rank, tapering to small circuits at the end.
    fn sizes(&self) -> Vec<usize> {
        const LARGEST_SHARE: usize = 15;
        let count = self.circuits;
        let largest = (self.gates / LARGEST_SHARE).max(3 * self.gates / (count + 2)) as f64;
        let sizes = |exponent: f64| {
            (0..count).map(move |rank| {
                let taper = 1.0 - rank as f64 / count as f64;
                (largest * taper / (1.0 + rank as f64).powf(exponent)) as usize
            })
        };
        let (mut too_flat, mut fits) = (0.0, 64.0);
        for _ in 0..60 {
            let middle = f64::midpoint(too_flat, fits);
            let overflows = sizes(middle).sum::<usize>() > self.gates;
            if overflows {
                too_flat = middle
            } else {
                fits = middle
            }
        }
        let mut sizes: Vec<usize> = sizes(fits).collect();
        sizes[count - 1] += self.gates.saturating_sub(sizes.iter().sum());
        sizes
    }
}
