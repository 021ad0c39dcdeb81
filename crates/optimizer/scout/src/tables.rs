//! Every short path to each frame, laid out so that 128 of them are tested against a block at once.
//!
//! A table does not depend on the guests, so there are few, and all threads share them.

use std::sync::OnceLock;

use rand::RngExt;
use rand::rngs::SmallRng;

use crate::frames::{ATLAS, CNOT_STYLES, FRAMES, Frame, fusing, ones};
use crate::products::{Guests, MAX_GUESTS};
use crate::question::{Demands, Path, Question};
use crate::renaming::{RENAMINGS, Renaming};

/// The longest path of CNOTs alone, and of any entanglers. There are 27 times as many for each more.
const LONGEST: [usize; 2] = [5, 4];
/// The frames of a path but its first and its last.
const INNER: usize = LONGEST[0] - 1;
/// The most sheets that a block's ways are drawn from. Of a larger table, any so many in a row are tested.
const MAX_SHEETS: usize = 4;

/// A set of the paths of one sheet.
type Paths = u128;
const SHEET_PATHS: usize = Paths::BITS as usize;

/// For each product and each inner frame, the paths that host it there. A short path stays at its last
/// frame. In place of the product 0 are the paths whose entanglers on both sides of the frame would fuse.
#[repr(align(64))]
struct Sheet([[Paths; INNER]; 64]);

struct Table {
    /// The shortest first.
    paths: Vec<Path>,
    /// For each length, how many are shorter.
    starts: [u16; LONGEST[0] + 3],
    sheets: Vec<Sheet>,
}

/// By the number of wires, whether it has CNOTs alone, whether wires may be permuted, and the goal.
static TABLES: [OnceLock<Vec<OnceLock<Box<Table>>>>; 8] = [const { OnceLock::new() }; 8];

impl Table {
    #[inline]
    fn of(question: &Question) -> (&'static Self, &'static Renaming) {
        let used = question.path.iter().fold(0, |all, it| all | 1_u32 << it);
        let styles = (CNOT_STYLES.iter().zip(0..)).fold(1 << 4, |all, (cnots, at)| {
            all | u32::from(question.is_plain & (used & !cnots == 0)) << at
        });
        let (style, is_wide) = (styles.trailing_zeros() as usize, question.pairs > 1);
        let (is_plain, may_permute) = (style < CNOT_STYLES.len(), question.may_permute);
        let (atlas, path) = (&*ATLAS, question.path.iter().copied());
        let (goal, renaming) = if is_plain {
            let renaming = RENAMINGS.of_style(style);
            let goal = atlas.goal(path.map(|it| renaming.entanglers[usize::from(it & 31)]));
            let unordered = atlas.unordered[usize::from(goal)];
            (if may_permute { unordered } else { goal }, renaming)
        } else {
            RENAMINGS.first(atlas.goal(path), may_permute)
        };
        let kind = 4 * usize::from(is_wide) + 2 * usize::from(is_plain) + usize::from(may_permute);
        let tables = TABLES[kind].get_or_init(|| (0..FRAMES).map(|_| OnceLock::new()).collect());
        let table = tables[usize::from(goal)].get_or_init(|| {
            let allowed = if is_plain { CNOT_STYLES[0] } else { u32::MAX };
            let allowed = allowed & if is_wide { u32::MAX } else { 0x1ff };
            Box::new(Self::new(
                goal,
                allowed,
                may_permute,
                LONGEST[usize::from(!is_plain)],
            ))
        });
        (table, renaming)
    }

    #[cold]
    fn new(goal: u16, allowed: u32, may_permute: bool, longest: usize) -> Self {
        let (ways, mut paths) = (&ATLAS.ways[usize::from(may_permute)], Vec::new());
        let mut open = vec![(Path::default(), goal)];
        while let Some((path, goal)) = open.pop() {
            let ways = &ways[usize::from(goal)];
            paths.extend((ways.lengths[0] == 0).then_some(path));
            if let Some(left) = (longest - path.len()).checked_sub(1) {
                let next = |at: usize| (path.with(at as u8), ATLAS.steps[usize::from(goal)][at]);
                open.extend(ones(ways.toward[left] & allowed).map(next));
            }
        }
        paths.sort_by_key(|path| path.len());
        Self {
            starts: std::array::from_fn(|length| {
                paths.partition_point(|it| it.len() < length) as u16
            }),
            sheets: paths.chunks(SHEET_PATHS).map(Sheet::new).collect(),
            paths,
        }
    }
}

impl Sheet {
    fn new(paths: &[Path]) -> Self {
        let mut sheet = Self([[0; INNER]; 64]);
        for (number, path) in paths.iter().enumerate() {
            let mut frame = Frame::START;
            for at in 0..INNER {
                frame = path
                    .get(at)
                    .map_or(frame, |&entangler| frame.after(entangler));
                for &product in frame.0.iter().flat_map(|products| &products[1..]) {
                    sheet.0[usize::from(product)][at] |= 1 << number;
                }
                if let Some(&[early, late]) = path.get(at..at + 2) {
                    sheet.0[0][at] |= Paths::from(fusing(early) >> late & 1) << number;
                }
            }
        }
        sheet
    }

    /// The paths that host all the `waiting` guests in order, and in which no two entanglers fuse.
    #[inline]
    fn fitting(&self, demands: &Demands, renaming: &Renaming, waiting: Guests) -> Paths {
        // For each guest and frame, the paths that have hosted it by then.
        let mut done = [[0; INNER]; MAX_GUESTS];
        let (mut fitting, mut fusing) = (Paths::MAX, self.0[0]);
        for guest in ones(waiting) {
            let product = renaming.products[usize::from(demands.products.guest(guest) & 63)];
            let mut here = self.0[usize::from(product & 63)];
            for earlier in ones(demands.clashes[guest] & waiting & ((1 << guest) - 1)) {
                (0..INNER).for_each(|at| here[at] &= done[earlier][at]);
            }
            let mut so_far = 0;
            for at in 0..INNER {
                fusing[at] &= !here[at] | so_far;
                so_far |= here[at];
                done[guest][at] = so_far;
            }
            fitting &= so_far | Paths::from(demands.at_end >> guest & 1).wrapping_neg();
        }
        fusing
            .into_iter()
            .fold(fitting, |left, paths| left & !paths)
    }
}

/// The paths that could stand for a block: the shortest if they are shorter, and else those of its length.
pub(crate) struct Choice {
    /// From the first of the first sheet in `fitting`.
    paths: &'static [Path],
    fitting: [Paths; MAX_SHEETS],
    count: u32,
    renaming: &'static Renaming,
    own: u64,
}

impl Choice {
    #[inline]
    pub fn new(question: &Question, demands: &Demands, rng: &mut SmallRng) -> Self {
        let ((table, renaming), length) = (Table::of(question), question.path.len());
        let waiting = demands.host(demands.products, demands.everyone, false);
        let start = |length: usize| usize::from(table.starts[length.min(LONGEST[0] + 2)]);
        let level = length + usize::from(question.is_uphill);
        let mut choice = Self {
            paths: &[],
            fitting: [0; MAX_SHEETS],
            count: 0,
            renaming,
            own: question.path.renamed(&renaming.entanglers).unordered(),
        };
        // The paths that are still wanted.
        let (mut from, mut to) = (
            usize::from(question.is_uphill) * start(level),
            start(level + 1),
        );
        let (below, mut kept) = (|count: usize| !Paths::MAX.unbounded_shl(count as u32), 0);
        while from < to && kept < MAX_SHEETS {
            if kept == 0 && from >= start(level) && to - from > MAX_SHEETS * SHEET_PATHS {
                from +=
                    rng.random_range(0..(to - from) / SHEET_PATHS + 2 - MAX_SHEETS) * SHEET_PATHS;
                to = to.min(from + MAX_SHEETS * SHEET_PATHS);
            }
            let first = from - from % SHEET_PATHS;
            let sheet = &table.sheets[from / SHEET_PATHS];
            let mut fitting = sheet.fitting(demands, renaming, waiting)
                & !below(from - first)
                & below(to - first);
            if kept == 0 && fitting != 0 {
                choice.paths = &table.paths[first..];
                to = to.min(start(
                    choice.paths[fitting.trailing_zeros() as usize].len() + 1,
                ));
                fitting &= below(to - first);
            }
            choice.fitting[kept] = fitting;
            choice.count += fitting.count_ones();
            (from, kept) = (first + SHEET_PATHS, kept + usize::from(choice.count > 0));
        }
        choice
    }

    /// Takes one out that is not the block's own in another order.
    #[inline]
    pub fn draw(&mut self, rng: &mut SmallRng) -> Option<Path> {
        while self.count > 0 {
            let (mut skips, mut sheet) = (rng.random_range(0..self.count), 0);
            while let Some(rest) = skips.checked_sub(self.fitting[sheet].count_ones()) {
                (skips, sheet) = (rest, sheet + 1);
            }
            let fitting = &mut self.fitting[sheet];
            let number = (0..skips)
                .fold(*fitting, |left, _| left & (left - 1))
                .trailing_zeros();
            *fitting ^= 1 << number;
            self.count -= 1;
            let path = self.paths[sheet * SHEET_PATHS + number as usize];
            if path.unordered() != self.own {
                return Some(path.renamed(&self.renaming.back));
            }
        }
        None
    }
}
