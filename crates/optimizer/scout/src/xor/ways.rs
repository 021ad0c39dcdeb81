//! Every way to write a few gates on three lanes.
//!
//! A *code* names a sum of the values that the lanes start with, one bit for each. A gate has a number
//! from 1 to 6, and a *word* is some gates, three bits each, the first lowest.

use std::array::from_fn;
use std::sync::LazyLock;

/// The most gates in a block, and in what replaces it.
pub(super) const MAX_GATES: usize = 4;
/// A way has a *slot* for each of its values: the three that it starts with, and then its gates'. This one
/// stands for none.
pub(super) const SPARE: u8 = 7;
const STARTS: [u8; 3] = [1, 2, 4];
/// For each code that no lane starts with, its bit among the needs.
const NEEDS: [u8; 8] = [0, 0, 0, 1, 0, 2, 4, 8];

/// The gate that adds the lane after `target`, or the one after that.
#[inline(always)]
pub(super) fn gate(target: usize, is_second: bool) -> u32 {
    1 + 2 * target as u32 + u32::from(is_second)
}

/// The lane that a gate changes.
#[inline(always)]
pub(super) fn target(gate: u32) -> usize {
    usize::from([0, 0, 0, 1, 1, 2, 2, 2_u8][gate as usize & 7]).min(2)
}

fn control(gate: u32) -> usize {
    (target(gate) + 2 - gate as usize % 2) % 3
}

/// For each length, some of the ways to one goal, as bits.
pub(super) type Choice = [u64; MAX_GATES + 1];

/// One word, as a replacement.
#[derive(Clone, Copy)]
pub(super) struct Way {
    /// For each gate, the slots of its input and its control, and its code.
    pub inputs: [u8; MAX_GATES],
    pub controls: [u8; MAX_GATES],
    pub codes: [u8; MAX_GATES],
    /// For each code, the first slot that has it, and the last.
    pub slots: [[u8; 2]; 8],
    /// The code that each lane ends with.
    pub exits: [u8; 3],
    pub length: u8,
    is_roundabout: bool,
}

/// One word, as what is replaced.
#[derive(Clone, Copy, Default)]
pub(super) struct Shape {
    /// Its own bits among the ways of its length.
    pub own: u64,
    pub goal: u8,
    /// For each gate: its code, its bit among the needs unless every way has that code, the later gates that
    /// use it, and the gates that have its code.
    pub codes: [u8; MAX_GATES],
    pub needs: [u8; MAX_GATES],
    pub uses: [u8; MAX_GATES],
    pub copies: [u8; MAX_GATES],
    pub exits: [u8; 3],
    /// The codes that it makes, by their bits among the needs.
    pub made: u8,
}

/// The ways that end with one set of codes, on any lanes.
pub(super) struct Goal {
    /// By needs, those that make every code that is needed.
    pub making: [Choice; 16],
    /// By the same bits, those that make none of the codes.
    pub avoiding: [Choice; 16],
    /// By a set of lanes, those that use each once and change none.
    pub mixing: [Choice; 8],
    /// By lane and code, those in which the lane ends so. All have the code 0.
    pub ending: [[Choice; 8]; 3],
    /// Those that leave the last lane alone.
    pub narrow: Choice,
    /// Those that are not [roundabout](is_roundabout).
    pub direct: Choice,
    /// By length and bit, a word. Few ways fill the bits many times over, so that each is about as likely.
    pub words: [[u16; 64]; MAX_GATES + 1],
}

pub(super) struct Tables {
    /// By word.
    pub shapes: Box<[Shape; WORDS]>,
    pub ways: Box<[Way; WORDS]>,
    pub goals: Vec<Goal>,
}

pub(super) const WORDS: usize = 1 << (3 * MAX_GATES);
pub(super) static TABLES: LazyLock<Tables> = LazyLock::new(Tables::new);

fn gates(word: usize) -> impl Iterator<Item = u32> {
    (0..MAX_GATES)
        .map(move |at| (word >> (3 * at) & 7) as u32)
        .take_while(|gate| (1..=6).contains(gate))
}

/// Whether it is long, and has two gates in a row that one would do for, were their lanes to change places.
fn is_roundabout(word: usize) -> bool {
    let gates = Vec::from_iter(gates(word));
    let are_opposed =
        |it: &[u32]| target(it[0]) == control(it[1]) && target(it[1]) == control(it[0]);
    gates.len() > 2 && gates.windows(2).any(are_opposed)
}

impl Way {
    fn of(word: usize) -> Self {
        let mut way = Self {
            inputs: [SPARE; MAX_GATES],
            controls: [SPARE; MAX_GATES],
            codes: [0; MAX_GATES],
            slots: [[SPARE; 2]; 8],
            exits: STARTS,
            length: gates(word).count() as u8,
            is_roundabout: is_roundabout(word),
        };
        let mut fronts = [0, 1, 2];
        (0..3).for_each(|lane| way.slots[usize::from(STARTS[lane])] = [lane as u8; 2]);
        for (at, gate) in gates(word).enumerate() {
            let (target, control, slot) = (target(gate), control(gate), 3 + at as u8);
            (way.inputs[at], way.controls[at]) = (fronts[target], fronts[control]);
            way.exits[target] ^= way.exits[control];
            (way.codes[at], fronts[target]) = (way.exits[target], slot);
            let slots = &mut way.slots[usize::from(way.codes[at])];
            *slots = [slots[0].min(slot), slot];
        }
        way
    }

    fn goal(&self) -> u8 {
        self.exits.iter().map(|code| 1 << code).sum()
    }

    /// It is the same for words that differ only in the order of gates with one control.
    fn identity(&self) -> ([[u8; 2]; MAX_GATES], [u8; 3]) {
        let code = |slot: u8| *(STARTS.iter().chain(&self.codes).nth(slot.into())).unwrap_or(&0);
        let mut gates = from_fn(|at| [code(self.inputs[at]), code(self.controls[at])]);
        gates.sort_unstable();
        (gates, self.exits)
    }

    fn makes(&self, needs: u8) -> bool {
        let made = self.codes.iter().map(|&code| NEEDS[usize::from(code)]);
        needs & !made.fold(0, |all, it| all | it) == 0
    }

    fn mixes(&self, lane: u8) -> bool {
        !self.inputs.contains(&lane) && count(self.controls, lane) == 1
    }
}

fn count(all: [u8; MAX_GATES], one: u8) -> u8 {
    all.iter().filter(|&&it| it == one).count() as u8
}

impl Goal {
    /// From its words, which are all different ways.
    fn new(ways: &[Way; WORDS], words: &[u16], rng: &mut fastrand::Rng) -> Self {
        let by_length: [Vec<u16>; MAX_GATES + 1] = from_fn(|length| {
            let has_length = |word: &u16| usize::from(ways[usize::from(*word)].length) == length;
            let mut words = Vec::from_iter(words.iter().copied().filter(has_length));
            assert!(words.len() <= 64, "each way has a bit");
            let rounds = (0..64_usize.div_ceil(words.len().max(1))).flat_map(|_| {
                rng.shuffle(&mut words);
                words.clone()
            });
            rounds.take(64).collect()
        });
        let choice = |test: &dyn Fn(&Way) -> bool| -> Choice {
            from_fn(|length| {
                let bits = by_length[length].iter().zip(0..);
                (bits.map(|(&word, bit)| u64::from(test(&ways[usize::from(word)])) << bit)).sum()
            })
        };
        let ends = |way: &Way, lane: usize, code: usize| code == 0 || way.exits[lane] == code as u8;
        let mixes =
            |way: &Way, lanes: usize| (0..3).all(|it| lanes >> it & 1 == 0 || way.mixes(it));
        Self {
            making: from_fn(|needs| choice(&|way| way.makes(needs as u8))),
            avoiding: from_fn(|codes| {
                choice(&|way| (0..4).all(|it| codes >> it & 1 == 0 || !way.makes(1 << it)))
            }),
            mixing: from_fn(|lanes| choice(&|way| mixes(way, lanes))),
            ending: from_fn(|lane| from_fn(|code| choice(&|way| ends(way, lane, code)))),
            narrow: choice(&|way| !way.inputs.contains(&2) && !way.controls.contains(&2)),
            direct: choice(&|way| !way.is_roundabout),
            words: from_fn(|length| from_fn(|bit| *by_length[length].get(bit).unwrap_or(&0))),
        }
    }
}

impl Tables {
    /// One of the shortest in `choice` whose length has a bit among the `wanted`. It is the first from the bit `turn`.
    #[inline(always)]
    pub fn draw(&self, goal: &Goal, choice: Choice, wanted: u32, turn: u32) -> Option<&Way> {
        let lengths = (0..=MAX_GATES).fold(0, |all, at| all | u32::from(choice[at] != 0) << at);
        let length = (lengths & wanted).trailing_zeros() as usize;
        let bit = choice.get(length)?.rotate_right(turn).trailing_zeros() + turn;
        Some(&self.ways[usize::from(goal.words[length][bit as usize % 64]) % WORDS])
    }

    fn new() -> Self {
        let ways: Box<[Way; WORDS]> = Box::new(from_fn(Way::of));
        let identities = Vec::from_iter(ways.iter().map(Way::identity));
        let key = |word: &u16| {
            (
                ways[usize::from(*word)].goal(),
                identities[usize::from(*word)],
            )
        };
        let is_word = |&word: &u16| word >> (3 * ways[usize::from(word)].length) == 0;
        let mut words = Vec::from_iter((0..WORDS as u16).filter(is_word));
        words.sort_by_key(key);
        let (mut shapes, mut goals) = (Box::new([Shape::default(); WORDS]), Vec::new());
        let mut rng = fastrand::Rng::with_seed(0);
        for all in words.chunk_by(|a, b| key(a).0 == key(b).0) {
            let mut different = all.to_vec();
            different.dedup_by_key(|word| key(word));
            let goal = Goal::new(&ways, &different, &mut rng);
            for word in all {
                let way = &ways[usize::from(*word)];
                let bits = goal.words[usize::from(way.length)].iter().zip(0..);
                let is_interior = |code: u8| way.goal() >> code & 1 == 0;
                shapes[usize::from(*word)] = Shape {
                    own: (bits.map(|(it, bit)| u64::from(key(it) == key(word)) << bit)).sum(),
                    goal: goals.len() as u8,
                    codes: way.codes,
                    needs: (way.codes).map(|it| NEEDS[usize::from(it)] * u8::from(is_interior(it))),
                    uses: from_fn(|at| count(way.controls, 3 + at as u8)),
                    copies: way.codes.map(|code| count(way.codes, code)),
                    exits: way.exits,
                    made: (0..4).map(|it| u8::from(way.makes(1 << it)) << it).sum(),
                };
            }
            goals.push(goal);
        }
        Self {
            shapes,
            ways,
            goals,
        }
    }
}
