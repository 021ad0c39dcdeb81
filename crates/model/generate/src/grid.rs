//! A device whose qubits sit on a grid, and where each logical qubit is on it.

/// Sites are numbered row by row. The last row may be short.
const COLUMNS: u32 = 6;

pub(crate) struct Grid {
    site_of: Vec<u32>,
    qubit_at: Vec<u32>,
}

impl Grid {
    pub fn new(qubits: u32) -> Grid {
        Grid {
            site_of: (0..qubits).collect(),
            qubit_at: (0..qubits).collect(),
        }
    }

    pub fn site_of(&self, qubit: u32) -> u32 {
        self.site_of[qubit as usize]
    }

    pub fn qubit_at(&self, site: u32) -> u32 {
        self.qubit_at[site as usize]
    }

    /// Moves `mover` one site nearer to `goal` and returns the two sites that were swapped, unless
    /// the qubits are neighbours already.
    pub fn step(&mut self, mover: u32, goal: u32) -> Option<(u32, u32)> {
        let (from, to) = (self.site_of(mover), self.site_of(goal));
        // Going up first, and down last, never leaves the grid through the gap in the last row.
        let next = if to / COLUMNS < from / COLUMNS {
            from - COLUMNS
        } else {
            match (to % COLUMNS).cmp(&(from % COLUMNS)) {
                std::cmp::Ordering::Less => from - 1,
                std::cmp::Ordering::Greater => from + 1,
                std::cmp::Ordering::Equal => from + COLUMNS,
            }
        };
        if next == to {
            return None;
        }
        self.site_of
            .swap(mover as usize, self.qubit_at[next as usize] as usize);
        self.qubit_at.swap(from as usize, next as usize);
        Some((from, next))
    }
}
