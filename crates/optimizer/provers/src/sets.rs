//! Disjoint sets of numbers.

pub struct Sets {
    parents: Vec<usize>,
}

impl Sets {
    /// Each number below `count` on its own.
    pub fn new(count: usize) -> Self {
        Self {
            parents: (0..count).collect(),
        }
    }

    /// The least number in the set of `number`.
    pub fn root(&mut self, mut number: usize) -> usize {
        while self.parents[number] != number {
            self.parents[number] = self.parents[self.parents[number]];
            number = self.parents[number];
        }
        number
    }

    /// Makes one set of those of two numbers, and returns its root.
    pub fn join(&mut self, one: usize, other: usize) -> usize {
        let [one, other] = [one, other].map(|number| self.root(number));
        self.parents[one.max(other)] = one.min(other);
        one.min(other)
    }

    /// Joins the sets of two wires, and returns whether they were apart.
    pub fn connect(&mut self, wires: [u32; 2]) -> bool {
        let [one, other] = wires.map(|wire| self.root(wire as usize));
        self.join(one, other);
        one != other
    }
}
