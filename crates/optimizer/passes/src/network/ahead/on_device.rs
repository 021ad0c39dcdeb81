//! The entanglers that shorten rotations on a device, where a length is that of a Steiner tree.

use super::super::device::Trees;
use super::super::pauli::{Column, Entangler, ones};
use super::{Agenda, Ahead, BLOCK, MAX_BLOCKS, ROWS_A_LOOK, Rows, outcomes};

impl Ahead {
    /// Notes the `support` of the next rotation, which is to fill a row, and returns its length.
    pub(super) fn admit(&mut self, agenda: &Agenda, at: usize, support: u64) -> u8 {
        let last = (agenda.devices).partition_point(|&(seen, _)| seen <= self.unseen) - 1;
        let trees = &agenda.devices[last].1;
        if std::mem::replace(&mut self.device, last) != last {
            let rows = self.rows.iter_mut().zip(&self.supports);
            for (row, &support) in rows.filter(|(row, _)| row.length > 0) {
                row.length = trees.length(support);
            }
        }
        self.supports[at] = support;
        trees.length(support)
    }

    /// Whether the device in use, if there is one, has the entangler's pair.
    pub fn allows(&self, agenda: &Agenda, entangler: Entangler) -> bool {
        let device = agenda.devices.get(self.device);
        device.is_none_or(|(_, trees)| trees.device.joins(entangler.wires.map(usize::from)))
    }

    /// Measures the rows that have a factor on a wire of the entangler that they have just passed.
    pub(super) fn measure(&mut self, trees: &Trees, entangler: Entangler) {
        let [a, b] = entangler.wires.map(usize::from);
        for (block, axes) in self.axes.chunks_exact(self.ends.wires()).enumerate() {
            let [on_a, on_b] = [axes[a].support(), axes[b].support()];
            for row in ones(on_a | on_b) {
                let support = &mut self.supports[block * BLOCK + row];
                *support &= !(1 << a | 1 << b);
                *support |= (on_a >> row & 1) << a | (on_b >> row & 1) << b;
                self.rows[block * BLOCK + row].length = trees.length(*support);
            }
        }
    }

    /// See [`super::Position::offer`].
    pub(super) fn offer_on_device(
        &self,
        agenda: &Agenda,
        trees: &Trees,
        mut offer: impl FnMut(Entangler, f32),
    ) -> usize {
        let least = self.least_length();
        let mut weights = [0.0; MAX_BLOCKS * BLOCK];
        let (mut shortest, mut wires) = (Rows::default(), 0);
        for (at, row, weight) in self.weights(agenda) {
            weights[at] = weight;
            if row.waits == 0 && row.length == least {
                shortest[at / BLOCK] |= 1 << (at % BLOCK);
                wires |= self.supports[at];
            }
        }
        let mut looks = self.rows.len() / ROWS_A_LOOK;
        for [a, b] in trees.device.pairs_at(wires, u64::MAX) {
            // A row's factors on the pair are one of 15, and all such rows fare alike. For each, what
            // they gain by ending on the first wire, the second or both, and where one gets shorter.
            let mut stakes = [([0.0f32; 4], 0u8); 16];
            let mut kinds = 0u64;
            for (block, axes) in self.blocks().enumerate() {
                let [on_a, on_b] = [axes[a], axes[b]];
                for row in ones(on_a.support() | on_b.support()) {
                    let at = block * BLOCK + row;
                    let kind = on_a.bits(row) | on_b.bits(row) << 2;
                    let (now, support) = (self.rows[at], self.supports[at]);
                    let rest = support & !(1 << a | 1 << b);
                    let (gains, shortens) = &mut stakes[kind];
                    let mut weigh = |place: usize, support: u64| {
                        let length = trees.length(support);
                        let worth =
                            |length: u8| weights[at] * agenda.by_length[usize::from(length)];
                        let is_made = length == 1 && now.waits == 0;
                        gains[place] +=
                            if is_made { 1.0 } else { worth(length) } - worth(now.length);
                        *shortens |=
                            u8::from(length < now.length && shortest[block] >> row & 1 == 1)
                                << place;
                    };
                    if kind & 3 != 0 && kind >> 2 != 0 {
                        weigh(1, rest | 1 << a);
                        weigh(2, rest | 1 << b);
                    } else {
                        weigh(3, rest | 1 << a | 1 << b);
                    }
                    kinds |= 1 << kind;
                    looks += 1;
                }
            }
            if stakes.iter().all(|stake| stake.1 == 0) {
                continue;
            }
            let mut prices = [0.0; 16];
            self.add_prices(agenda, [a, b], &mut prices);
            for (entangler, mut gain, _) in outcomes([a, b], &prices) {
                let [on_a, on_b] =
                    Column::linked(Column::ALL_PAIRS, entangler.axes).map(Column::support);
                let mut shortens = 0;
                for kind in ones(kinds) {
                    let place = (on_a >> kind & 1 | (on_b >> kind & 1) << 1) as usize;
                    gain += stakes[kind].0[place];
                    shortens |= stakes[kind].1 >> place & 1;
                }
                if shortens == 1 {
                    offer(entangler, gain);
                }
            }
            looks += 9;
        }
        looks / 2
    }
}
