//! Sorting the parts of a region into *grades*, so that time can go where it has lately gained.
//!
//! A grade says what a neighbourhood is like: how many of its entanglers lead straight to a rotation, and
//! whether most of those are T gates. An adder, a Fourier transform and a molecule differ in that, on any
//! qubits and in any tile. No grade is good or bad of itself: the caller measures what each one gains.
//! See `journal/scout-clusters.md`.

use crate::region::Region;
use crate::web::{PortIx, Web};

/// The bounds between grades, in rotations led to for each entangler.
const YIELDS: [f32; 5] = [0.3, 0.45, 0.6, 0.75, 0.9];
/// How many grades there are.
pub const GRADES: usize = 2 * (YIELDS.len() + 1);
/// How often each entangler takes the mean of its neighbours. That reaches some dozens of them.
const SMOOTHINGS: usize = 32;

/// The grades of one region. Rotations and the starts of wires hold them, since entanglers come and go.
pub struct Grading {
    /// By port, up to the first entangler's.
    marks: Vec<u8>,
    /// The entanglers of each grade that the region has.
    pub census: [u32; GRADES],
}

impl Grading {
    /// `is_t` says of each rotation in turn whether its angle is an odd multiple of a quarter of pi.
    pub fn new(region: &Region, is_t: &[bool]) -> Self {
        let web = region.web();
        let grades = Vec::from_iter(smoothed(&web, yields(&web, is_t)).iter().map(|&[all, t]| {
            2 * YIELDS.partition_point(|&bound| bound < all) as u8 + u8::from(2.0 * t > all)
        }));
        let mut marks = vec![0; web.entanglers as usize];
        for wire in 0..web.wires() as PortIx {
            let first = web.along(wire).find(|&port| web.is_entangler(port));
            let mut grade = first.map_or(0, |port| grades[web.number(port)]);
            marks[2 * wire as usize] = grade;
            for port in web.along(wire) {
                match marks.get_mut(port as usize) {
                    Some(mark) => *mark = grade,
                    None => grade = grades[web.number(port)],
                }
            }
        }
        let mut grading = Self {
            marks,
            census: [0; _],
        };
        grading.census = grading.count(&web);
        grading
    }

    /// The mean over the region's entanglers of a value for each grade.
    pub fn mean(&self, values: [f32; GRADES]) -> f32 {
        let sums = values
            .iter()
            .zip(self.census)
            .map(|(value, count)| value * count as f32);
        sums.sum::<f32>() / self.census.iter().sum::<u32>().max(1) as f32
    }

    /// The grade of each entangler: that of the nearer mark before it.
    pub(crate) fn grades(&self, web: &Web) -> Vec<u8> {
        let mut nearest = vec![(u32::MAX, 0); web.cost()];
        for wire in 0..web.wires() as PortIx {
            let (mut distance, mut grade) = (0, self.marks[2 * wire as usize]);
            for port in web.along(wire) {
                distance += 1;
                if let Some(&mark) = self.marks.get(port as usize) {
                    (distance, grade) = (0, mark);
                } else if distance < nearest[web.number(port)].0 {
                    nearest[web.number(port)] = (distance, grade);
                }
            }
        }
        nearest.into_iter().map(|(_, grade)| grade).collect()
    }

    pub(crate) fn count(&self, web: &Web) -> [u32; GRADES] {
        let mut census = [0; GRADES];
        (self.grades(web).into_iter()).for_each(|grade| census[usize::from(grade)] += 1);
        census
    }
}

/// For each entangler, on how many of its wires the next axis has a rotation, and on how many a T gate.
fn yields(web: &Web, is_t: &[bool]) -> Vec<[f32; 2]> {
    let mut yields = vec![[0.0; 2]; web.cost()];
    for wire in 0..web.wires() as PortIx {
        let (mut last, mut opener) = (2 * wire, None);
        for port in web.along(wire) {
            if web[last].exit.of(web[last].axis) != web[port].axis {
                opener = web.is_entangler(last).then(|| web.number(last));
            }
            if let Some(opener) = opener.take_if(|_| !web.is_entangler(port)) {
                yields[opener][0] += 1.0;
                yields[opener][1] += f32::from(is_t[(port - web.rotations) as usize]);
            }
            last = port;
        }
    }
    yields
}

fn smoothed(web: &Web, mut values: Vec<[f32; 2]>) -> Vec<[f32; 2]> {
    let neighbours = Vec::from_iter((0..web.cost()).map(|own| {
        let first = web.entanglers + 2 * own as PortIx;
        let ports = [0, 1, 2, 3].map(|at| web.timed(first + at / 2, at % 2 == 1));
        ports.map(|port| {
            if web.is_entangler(port) {
                web.number(port)
            } else {
                own
            }
        })
    }));
    for _ in 0..SMOOTHINGS {
        let mean = |(own, others): (&[f32; 2], &[usize; 4])| {
            [0, 1].map(|at| others.iter().fold(own[at], |sum, &it| sum + values[it][at]) / 5.0)
        };
        values = values.iter().zip(&neighbours).map(mean).collect();
    }
    values
}
