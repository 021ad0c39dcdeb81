//! A circuit that is too large to hold or to check in one place. It stays packed, and is searched as a row of
//! *pieces*: ordinary small circuits, whose proofs become the parts of its own.
//!
//! ```text
//! [             input             ]
//! [  0  ] [  1  ] [  2  ] [   3   ]     the first pieces
//! [    4    ] [  5  ] [     6     ]     each later one is cut from two results, around their seam
//! [             result            ]
//! ```
//!
//! Only [`Salvage`] knows where pieces are searched. See `journal/pieces.md`.

mod piece;
mod row;
mod salvage;
mod sums;
mod writing;

use std::time::Duration;

use anyhow::Context;
use regraft_circuit::SlicedCircuit;
use regraft_control::Split;
use regraft_qasm::{Basis, Program, Vocabulary, read_sliced_input};

pub use self::piece::Piece;
pub(crate) use self::piece::lower_piece;
pub use self::row::Row;
pub(crate) use self::salvage::read_outcome;
pub use self::salvage::{Outcome, Salvage};
pub use self::writing::Written;
use crate::pace::writing_s;
use crate::placing::Unplaced;
use crate::{LayoutChoice, Lowered, Recipe};

/// The default of [`Recipe::max_whole`]. A larger circuit does not fit a node of 4 GiB with slack, and one core
/// takes most of a minute to check it again.
pub const MAX_WHOLE_GATES: usize = 4_000_000;
/// A piece has at most one part in so many of that, and at least one part in so many if a crowd calls for more pieces.
const PIECE_PARTS: [usize; 2] = [4, 12];
/// One group, and one owner, keep up with about so many workers.
const WORKERS_PER_PIECE: f64 = 8.0;
const JOINING_NS_PER_GATE: u64 = 250;
/// What an owner takes besides its text: for any circuit, and for each gate.
const OWNER_BYTES: u64 = 256 << 10;
const OWNER_BYTES_PER_GATE: u64 = 250;
/// Likewise for each further region that a user asks for. Those that pay by themselves are large.
const OWNER_BYTES_PER_REGION: u64 = 64 << 10;

/// The memory that the owner of a circuit needs, by the length of its text and its lowered `gates`.
pub fn owner_bytes(text_bytes: u64, gates: u64, recipe: &Recipe) -> u64 {
    let held_gates = gates.min(recipe.max_whole().max(MAX_WHOLE_GATES) as u64);
    let held_bytes = text_bytes.min(regraft_circuit::FileBytes::MIN_MAPPED_BYTES);
    let regions = u64::from(recipe.regions.unwrap_or(1)).min(held_gates);
    let regions_bytes = regions.saturating_sub(1) * OWNER_BYTES_PER_REGION;
    OWNER_BYTES + held_bytes + held_gates * OWNER_BYTES_PER_GATE + regions_bytes
}

impl Recipe {
    /// Reads a `text` of any size, for [`lower`](crate::lower). A huge circuit is packed.
    pub fn read(
        &self,
        text: &[u8],
        gates: &Basis,
    ) -> anyhow::Result<(Program<SlicedCircuit>, Vocabulary)> {
        Ok(read_sliced_input(text, gates, self.max_whole())?)
    }

    /// How many pieces a huge circuit of so many `gates` is cut into, if it may expect so many `cores`.
    pub fn pieces(&self, gates: usize, cores: f64) -> usize {
        let [least, most] = PIECE_PARTS.map(|it| (gates * it).div_ceil(self.max_whole()));
        let for_the_crowd = (cores / WORKERS_PER_PIECE) as usize;
        for_the_crowd.clamp(least, most).min(Split::MAX_COUNT)
    }
}

impl Lowered {
    /// What one core takes to put the results of all its pieces in their places.
    pub fn joining_time(&self) -> Duration {
        Duration::from_nanos(JOINING_NS_PER_GATE * self.input.size as u64)
    }

    /// What it then takes to write the result and read it back.
    pub fn writing_time(&self) -> Duration {
        Duration::from_secs_f64(writing_s(&self.input, self.took))
    }

    /// Leaves its qubits where they are. Fails if it would first have to be placed, which takes the whole circuit.
    pub fn keep_in_place(mut self, recipe: &Recipe) -> anyhow::Result<Self> {
        if recipe.layout == LayoutChoice::Free {
            let unplaced = Unplaced::of(self.input, (self.is_routed, self.max_depth), recipe);
            self.input = unplaced.where_it_lies().context(
                "it is not routed, and is too large to be placed; route it first, or raise --max-whole",
            )?;
        }
        Ok(self)
    }
}

/// What to tell a user whose options need the whole of the circuit `name`: its `recipe`, whether it `is_carried`, and
/// whether its job `has_rewrites`.
pub fn lacks(
    name: &str,
    recipe: &Recipe,
    [is_carried, has_rewrites]: [bool; 2],
) -> impl Iterator<Item = String> {
    let options = [
        (recipe.layout == LayoutChoice::Free, "--layout free"),
        (is_carried, "--from"),
        (recipe.regions.is_some(), "--regions"),
        (has_rewrites, "--rewrites"),
    ];
    options.into_iter().filter(|it| it.0).map(move |(_, option)| {
    format!("{name} is searched in pieces, so {option} does not apply to it; with enough memory, raise --max-whole")
    })
}
