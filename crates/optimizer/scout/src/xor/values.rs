//! A circuit as an in-place XOR program, in which wires have no names.

use std::ops::{Index, IndexMut};

pub(super) type Id = u32;

/// No value. It has the first time, and is never killed.
pub(super) const NONE: Id = 0;
/// What kills a value that lives for ever. It has the last time.
pub(super) const NEVER: Id = 1;

/// The flags of a value: it is the variable of a mixer, which one gate uses and none kills,
pub(super) const MIXER: u8 = 1;
/// and its wire must lead to the end that it leads to now.
pub(super) const PINNED: u8 = 8;

/// A sum of variables while it lies on a wire, and the gate that makes it.
///
/// A gate comes after its control is made and before that is killed, and after every use of its input.
/// Variables and the ends of wires have no control.
#[derive(Clone, Copy, Default)]
pub(super) struct Value {
    /// A hash, which is the exclusive or of its variables' hashes.
    pub sum: u64,
    /// The [vertices](super::vertices) that it lies on, one bit each. Many share a bit.
    pub vertices: u64,
    pub time: u32,
    /// The value that it replaces, and the one that is added to that.
    pub input: Id,
    pub control: Id,
    /// What has it as its input.
    pub killer: Id,
    /// The gates that have it as their control are a list of so many `uses`, in no order.
    pub first_use: Id,
    pub next_use: Id,
    pub uses: u32,
    /// Its place among the [terms](super::terms).
    pub term: u32,
    /// The wire that it lay on at the last [`Values::label`]. An end has its own.
    pub wire: u16,
    pub flags: u8,
    /// How hard a step that would make it is held back.
    pub energy: u8,
    /// Whether steps start from it.
    pub is_suited: bool,
}

#[derive(Clone)]
pub(super) struct Values {
    all: Vec<Value>,
    free: Vec<Id>,
    /// The number of those that have a control.
    pub gates: usize,
}

impl Index<Id> for Values {
    type Output = Value;

    #[inline(always)]
    fn index(&self, id: Id) -> &Value {
        &self.all[id as usize]
    }
}

impl IndexMut<Id> for Values {
    #[inline(always)]
    fn index_mut(&mut self, id: Id) -> &mut Value {
        &mut self.all[id as usize]
    }
}

impl Values {
    pub fn new() -> Self {
        let at = |time| Value {
            time,
            killer: NEVER,
            ..Value::default()
        };
        Self {
            all: vec![at(0), at(u32::MAX)],
            free: Vec::new(),
            gates: 0,
        }
    }

    pub fn ids(&self) -> std::ops::Range<Id> {
        NEVER + 1..self.all.len() as Id
    }

    pub fn push(&mut self, value: Value) -> Id {
        self.all.push(value);
        self.all.len() as Id - 1
    }

    /// The place for one more gate.
    #[inline]
    pub fn allocate(&mut self) -> Id {
        self.gates += 1;
        (self.free.pop()).unwrap_or_else(|| self.push(Value::default()))
    }

    /// Forgets a gate that nothing refers to.
    #[inline]
    pub fn release(&mut self, gate: Id) {
        self.gates -= 1;
        (self[gate].control, self[gate].time) = (NONE, 0);
        self.free.push(gate);
    }

    /// Makes `control` the control of a `gate` that is in no list.
    #[inline(always)]
    pub fn link(&mut self, gate: Id, control: Id) {
        let used = &mut self[control];
        used.uses += 1;
        let next = std::mem::replace(&mut used.first_use, gate);
        let gate = &mut self[gate];
        (gate.control, gate.next_use) = (control, next);
    }

    fn use_times(&self, value: Id) -> impl Iterator<Item = u32> {
        let mut next = self[value].first_use;
        std::iter::from_fn(move || {
            let gate = (next != NONE).then(|| &self[next])?;
            next = gate.next_use;
            Some(gate.time)
        })
    }

    /// Moves a gate to another of the times that it may have.
    #[inline]
    pub fn retime(&mut self, gate: Id, lots: u32) {
        let Value {
            input,
            control,
            killer,
            ..
        } = self[gate];
        let after =
            (self.use_times(input)).fold(self[input].time.max(self[control].time), u32::max);
        let before = self[killer].time.min(self[self[control].killer].time);
        let before = self.use_times(gate).fold(before, u32::min);
        self[gate].time = between(after, before, lots);
    }

    /// The gates, and the starts and ends that are held, in time order. It spreads their times out evenly.
    pub fn order(&mut self) -> Vec<Id> {
        let timed = self
            .ids()
            .filter(|&id| !matches!(self[id].time, 0 | u32::MAX));
        let mut order =
            Vec::from_iter(timed.map(|id| u64::from(self[id].time) << 32 | u64::from(id)));
        order.sort_unstable();
        let gap = u32::MAX / (order.len() as u32 + 2);
        let spread = |(timed, place): (u64, u32)| {
            self[timed as Id].time = place * gap;
            timed as Id
        };
        order.into_iter().zip(1..).map(spread).collect()
    }

    /// Gives all that replace `value` in turn its wire, and returns the end that they lead to.
    pub fn label(&mut self, mut value: Id) -> Id {
        let wire = self[value].wire;
        loop {
            value = self[value].killer;
            if self[value].control == NONE {
                return value;
            }
            self[value].wire = wire;
        }
    }
}

/// A time strictly between two others, if there is one.
#[inline(always)]
pub(super) fn between(after: u32, before: u32, lots: u32) -> u32 {
    let room = before.wrapping_sub(after).wrapping_sub(1);
    (after.wrapping_add(1)).wrapping_add(((u64::from(room) * u64::from(lots)) >> 32) as u32)
}
