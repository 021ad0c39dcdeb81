//! Up to four gates on three values, and their replacement.
//!
//! Its time goes to branches that cannot be predicted, so loops have fixed lengths where they can, and
//! run on over [`NONE`] and the [`SPARE`] slot.

use std::array::from_fn;
use std::hint::select_unpredictable as select;

use super::terms::Terms;
use super::values::{Id, NEVER, NONE, PINNED, Value, Values, between};
use super::vertices::are_many;
use super::ways::{Choice, MAX_GATES, Shape, Tables, WORDS, Way, gate, target};

/// A block whose values have more uses is left as it is.
const MAX_USES: usize = 56;

pub(super) struct Block {
    /// For each lane, its first value and its last.
    pub starts: [Id; 3],
    ends: [Id; 3],
    /// In their order, and then [`NONE`].
    pub gates: [Id; MAX_GATES],
    pub length: usize,
    word: u32,
}

/// What a new gate's [`Value`] is.
#[derive(Clone, Copy)]
pub(super) struct Made {
    pub sum: u64,
    pub vertices: u64,
    pub term: u32,
    pub energy: u8,
}

/// The gates outside a block that use its values, each with a code and later with a slot.
pub(super) struct Guests {
    all: [(Id, u8); 64],
    count: usize,
}

impl Default for Guests {
    fn default() -> Self {
        Self {
            all: [(NONE, 0); 64],
            count: 0,
        }
    }
}

/// The earliest of the `gates` whose control is on another of the `lanes`, by its time and then its number
/// as a gate. `flip` reverses time.
#[inline(always)]
fn inner(values: &Values, gates: [Id; 3], lanes: [Id; 3], flip: u32) -> Option<u32> {
    let keys: [u64; 3] = from_fn(|lane| {
        let it = &values[gates[lane]];
        let [is_first, is_second] = [1, 2].map(|on| it.control == lanes[(lane + on) % 3]);
        let key = u64::from(it.time ^ flip) << 3 | u64::from(gate(lane, is_second));
        select(is_first | is_second, key, u64::MAX)
    });
    let key = keys[0].min(keys[1]).min(keys[2]);
    (key != u64::MAX).then_some(key as u32 & 7)
}

impl Block {
    /// Two gates that share a value, with later ones up to so many `forwards`, and earlier ones up to `most` in
    /// all. If the two span only two lanes, the third holds [`NEVER`].
    #[inline(always)]
    pub fn read(
        values: &Values,
        [one, other]: [Id; 2],
        most: usize,
        forwards: usize,
    ) -> Option<Self> {
        let is_first = values[one].time < values[other].time;
        let (early, late) = select(is_first, (one, other), (other, one));
        let (first, second) = (&values[early], &values[late]);
        let lane =
            |value: Id| 2 - 2 * usize::from(value == early) - usize::from(value == first.control);
        let [changed, used] = [second.input, second.control].map(lane);
        let third = select(
            changed == 2,
            second.input,
            select(used == 2, second.control, NEVER),
        );
        // Independent values cannot meet themselves as the block grows.
        let sum = values[third].sum;
        let is_dependent = (sum == first.sum)
            | (sum == values[first.input].sum)
            | (sum == values[first.control].sum);
        if is_dependent {
            return None;
        }
        let mut block = Self {
            starts: [first.input, first.control, third],
            ends: [early, first.control, third],
            gates: [early, late, NONE, NONE],
            length: 2,
            word: gate(0, false) | gate(changed, used != [1, 2, 0][changed]) << 3,
        };
        block.ends[changed] = late;
        while block.length < most.min(forwards).min(MAX_GATES)
            && let killers = block.ends.map(|end| values[end].killer)
            && let Some(gate) = inner(values, killers, block.ends, 0)
        {
            let lane = target(gate);
            (block.ends[lane], block.gates[block.length]) = (killers[lane], killers[lane]);
            block.word |= gate << (3 * block.length);
            block.length += 1;
        }
        while block.length < most.min(MAX_GATES)
            && let Some(gate) = inner(values, block.starts, block.starts, u32::MAX)
        {
            let (lane, [a, b, c, _]) = (target(gate), block.gates);
            block.gates = [block.starts[lane], a, b, c];
            block.starts[lane] = values[block.starts[lane]].input;
            block.word = block.word << 3 | gate;
            block.length += 1;
        }
        Some(block)
    }

    #[inline(always)]
    pub fn shape<'a>(&self, tables: &'a Tables) -> &'a Shape {
        &tables.shapes[self.word as usize % WORDS]
    }

    /// The other ways that keep its terms, its guests' controls, its mixers and its pinned lanes. Unless it
    /// `is_lax`, they make no new value on more than two vertices.
    #[inline(always)]
    pub fn choice(
        &self,
        tables: &Tables,
        values: &Values,
        terms: &Terms,
        pins: u8,
        is_lax: bool,
    ) -> Choice {
        let (shape, mut needs, mut flags) = (self.shape(tables), 0, pins);
        for at in 0..MAX_GATES {
            let value = &values[self.gates[at]];
            let is_needed = (value.uses != u32::from(shape.uses[at]))
                | (terms.holders[value.term as usize] == u32::from(shape.copies[at]));
            needs |= shape.needs[at] * u8::from(is_needed);
        }
        (0..3).for_each(|lane| flags |= values[self.starts[lane]].flags << lane);
        let goal = &tables.goals[usize::from(shape.goal)];
        let making = &goal.making[usize::from(needs & 15)];
        let mixing = &goal.mixing[usize::from(flags & 7)];
        let [a, b, c] = self.starts.map(|start| values[start].vertices);
        let sums = [a ^ b, a ^ c, b ^ c, a ^ b ^ c];
        let heavy = (0..4).fold(0, |all, at| {
            all | u8::from(are_many(sums[at]) & !is_lax) << at
        });
        let avoiding = &goal.avoiding[usize::from(heavy & !shape.made & 15)];
        let mut choice: Choice =
            from_fn(|length| making[length] & mixing[length] & avoiding[length]);
        if flags >= PINNED {
            for lane in 0..3 {
                let code = shape.exits[lane] * u8::from(flags & PINNED << lane != 0);
                let ending = &goal.ending[lane][usize::from(code & 7)];
                choice = from_fn(|length| choice[length] & ending[length]);
            }
        } else {
            choice = from_fn(|length| choice[length] & goal.direct[length]);
        }
        if self.starts[2] == NEVER {
            choice = from_fn(|length| choice[length] & goal.narrow[length]);
        }
        choice[self.length] &= !shape.own;
        choice
    }

    #[inline(always)]
    fn find_guests(&self, values: &Values, shape: &Shape, guests: &mut Guests) -> Option<()> {
        // All lists are followed in one queue, which has one end to guess.
        let (queue, mut count) = (&mut guests.all, 0);
        let starts = (0..3).map(|lane| (self.starts[lane], 1 << lane));
        starts
            .chain(self.gates.into_iter().zip(shape.codes))
            .for_each(|(value, code)| {
                queue[count % 64] = (values[value].first_use, code);
                count += usize::from(values[value].first_use != NONE);
            });
        let (mut at, mut kept) = (0, 0);
        while at < count {
            let (gate, code) = queue[at % 64];
            let next = values[gate].next_use;
            queue[count % 64] = (next, code);
            count += usize::from(next != NONE);
            queue[kept % 64] = (gate, code);
            kept += usize::from(
                self.gates
                    .iter()
                    .fold(true, |all, &own| all & (own != gate)),
            );
            at += 1;
            (at < MAX_USES).then_some(())?;
        }
        guests.count = kept;
        Some(())
    }

    /// Times for the gates of `way`, if the gates around leave any. Gives each of the `guests` its slot.
    #[inline(always)]
    pub fn schedule(
        &self,
        values: &Values,
        shape: &Shape,
        way: &Way,
        guests: &mut Guests,
        lots: u64,
    ) -> Option<[u32; MAX_GATES]> {
        self.find_guests(values, shape, guests)?;
        let slot = |slot: u8| usize::from(slot & 7);
        // For each slot, when it is made and last used, and when first used and killed.
        let (mut made, mut first_used, mut killed) = ([0; 8], [u32::MAX; 8], [u32::MAX; 8]);
        for lane in 0..3 {
            made[lane] = values[self.starts[lane]].time;
            let last = slot(way.slots[slot(shape.exits[lane])][1]);
            killed[last] = values[values[self.ends[lane]].killer].time;
        }
        let mut last_used = made;
        let middle = values[self.gates[lots as usize & 1]].time;
        for (gate, code) in &mut guests.all[..guests.count] {
            let time = values[*gate].time;
            *code = way.slots[slot(*code)][usize::from(time > middle)];
            let at = slot(*code);
            (first_used[at], last_used[at]) = (first_used[at].min(time), last_used[at].max(time));
        }
        let mut limits = [0; MAX_GATES];
        for at in (0..MAX_GATES).rev() {
            let [input, control] = [way.inputs[at], way.controls[at]].map(slot);
            limits[at] = first_used[3 + at].min(killed[3 + at]).min(killed[control]);
            killed[input] = limits[at].saturating_sub(1);
            first_used[control] = first_used[control].min(killed[input]);
        }
        let (mut times, mut fits) = ([0; MAX_GATES], true);
        for at in 0..MAX_GATES {
            let [input, control] = [way.inputs[at], way.controls[at]].map(slot);
            let after = last_used[input].max(made[control]);
            fits &= (after < limits[at].saturating_sub(1)) | (at >= usize::from(way.length));
            // Each but the last leaves room for the others.
            let share = (lots >> (8 * at)) as u32 | 1 << 28;
            let share = select(at + 1 < usize::from(way.length), share / 8 * 5, share);
            times[at] = between(after, limits[at], share);
            (made[3 + at], last_used[3 + at]) = (times[at], last_used[3 + at].max(times[at]));
            last_used[control] = last_used[control].max(times[at]);
        }
        fits.then_some(times)
    }

    /// Replaces it by `way`, whose gates have these `times` and hold these terms.
    #[inline(always)]
    pub fn write(
        &self,
        (values, terms): (&mut Values, &mut Terms),
        (shape, way): (&Shape, &Way),
        guests: &Guests,
        times: [u32; MAX_GATES],
        made: &[Made; MAX_GATES],
    ) {
        let length = usize::from(way.length);
        let killers = self.ends.map(|end| values[end].killer);
        for (gate, made) in self.gates.into_iter().zip(made) {
            terms.holders[values[gate].term as usize] -= 1;
            terms.holders[made.term as usize] += 1;
        }
        let ([a, b, c], [d, e, f, g]) = (self.starts, self.gates);
        let mut ids = [a, b, c, d, e, f, g, NONE];
        (length..self.length).for_each(|at| values.release(self.gates[at]));
        (self.length..length).for_each(|at| ids[3 + at] = values.allocate());
        let id = |slot: u8| ids[usize::from(slot & 7)];
        for start in self.starts {
            (values[start].first_use, values[start].uses) = (NONE, 0);
        }
        for at in 0..length.min(MAX_GATES) {
            let (gate, input) = (ids[3 + at], id(way.inputs[at]));
            values[input].killer = gate;
            let Made {
                sum,
                vertices,
                term,
                energy,
            } = made[at];
            let Value { wire, flags, .. } = values[input];
            let value = &mut values[gate];
            (value.sum, value.vertices, value.term, value.energy) = (sum, vertices, term, energy);
            (value.wire, value.flags, value.is_suited) = (wire, flags, true);
            (value.time, value.input, value.first_use, value.uses) = (times[at], input, NONE, 0);
            values.link(gate, id(way.controls[at]));
        }
        for (code, killer) in shape.exits.into_iter().zip(killers) {
            let end = id(way.slots[usize::from(code & 7)][1]);
            (values[end].killer, values[killer].input) = (killer, end);
        }
        for &(gate, slot) in &guests.all[..guests.count] {
            values.link(gate, id(slot));
        }
    }
}
