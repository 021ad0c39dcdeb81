//! Removes the entanglers between two wires that another path through their frames does without.
//!
//! Such a gain can take any number of gates, which change wires together, so no list of rules holds
//! them all. A walk looks for one now and then, and writes it into its log as uses of a few lemmas.
//! The words are those of the lemmas' shapes: see [`crate::pair_lemmas::Cast`].

mod carry;
mod frame;
mod route;
mod sketch;
mod words;

use regraft_circuit::{Coupling, Kind};

use self::carry::Carrier;
use self::frame::{ATLAS, Atlas, Frame, X, Y, Z};
use self::route::{Event, Router};
use self::sketch::{Local, Sketch};
use crate::log::Log;
use crate::matcher::Matcher;
use crate::pair_lemmas::Lemmas;
use crate::window::{MAX_LIVE_GATES, Slot, Window};

/// What one port means to the frames of its wire.
#[derive(Clone, Copy)]
enum Part {
    Local(Local),
    /// A rotation, or a port of an entangler, with the wire at its other end.
    Guest {
        is_first: bool,
        partner: u16,
    },
    Wall,
}

#[derive(Clone, Copy)]
struct Stop {
    /// The gate's place in time.
    rank: u16,
    slot: Slot,
    part: Part,
}

impl Local {
    #[inline]
    fn turn(self, frame: &mut Frame, side: usize) {
        match self {
            Local::Hadamard => frame.turn(side, Y),
            Local::Quarters(count) if count % 2 == 1 => frame.turn(side, Z),
            _ => {}
        }
    }
}

/// The working memory of the search for shorter paths.
#[derive(Default)]
pub(crate) struct Shortener {
    /// The window's gates, in time order.
    order: Vec<Slot>,
    lanes: Vec<Vec<Stop>>,
    /// Each entangler: its wires, the lesser first, and its places on them.
    entanglers: Vec<([u16; 2], [u16; 2])>,
    router: Router,
}

/// What a search looks at.
#[derive(Clone, Copy)]
struct Scene<'a> {
    atlas: &'a Atlas,
    pairs: Option<&'a Coupling>,
    wires: [u16; 2],
}

impl Shortener {
    /// Makes one path shorter, if any can be, and tells whether it did. `draw` picks where to begin.
    pub fn shorten(
        &mut self,
        matcher: &Matcher,
        window: &mut Window,
        pairs: Option<&Coupling>,
        draw: usize,
        log: &mut Log,
    ) -> bool {
        let Some(lemmas) = &matcher.lemmas else {
            return false;
        };
        self.survey(lemmas, window);
        let entanglers = std::mem::take(&mut self.entanglers);
        let paths = entanglers
            .chunk_by(|a, b| a.0 == b.0)
            .filter(|path| path.len() > 1);
        let mut paths: Vec<_> = paths
            .map(|path| (path[0].0, [path[0].1, path[path.len() - 1].1]))
            .collect();
        self.entanglers = entanglers;
        let first = draw % paths.len().max(1);
        paths.rotate_left(first);
        paths.into_iter().any(|(wires, span)| {
            let scene = Scene {
                atlas: &ATLAS,
                pairs,
                wires,
            };
            let Some(origin) = self.scan(scene, span) else {
                return false;
            };
            self.lay(matcher, scene, origin, window, log).is_some()
        })
    }

    fn survey(&mut self, lemmas: &Lemmas, window: &Window) {
        window.list_in_order(&mut self.order);
        self.lanes
            .resize_with(usize::from(window.wires) + 1, Vec::new);
        self.lanes.iter_mut().for_each(Vec::clear);
        self.entanglers.clear();
        for (rank, &slot) in (0..).zip(&self.order) {
            let (gate, cast) = (window.gates[slot], lemmas.cast);
            let (kind, [a, b]) = (
                Kind(gate.kind),
                [0, 1].map(|port| window.ports[2 * slot + port].wire),
            );
            if kind == cast.entangler {
                let wires = [a.min(b), a.max(b)];
                self.entanglers.push((
                    wires,
                    wires.map(|wire| self.lanes[usize::from(wire)].len() as u16),
                ));
            }
            for (wire, partner) in [(a, b), (b, a)].into_iter().filter(|&(wire, _)| wire != 0) {
                let part = match cast.local(kind, gate.angle) {
                    Some(local) => Part::Local(local),
                    None if kind == cast.entangler || kind == cast.rotation => Part::Guest {
                        is_first: wire == a,
                        partner,
                    },
                    None => Part::Wall,
                };
                self.lanes[usize::from(wire)].push(Stop { rank, slot, part });
            }
        }
        self.entanglers.sort_unstable();
    }

    /// Follows two wires between the places of their first and last entangler, until a path has saved an
    /// entangler. Then it returns the entangler from which the classes count.
    fn scan(&mut self, scene: Scene, [from, to]: [[u16; 2]; 2]) -> Option<Slot> {
        let Scene {
            atlas,
            pairs,
            wires,
        } = scene;
        let mut lanes = [0, 1]
            .map(|side| &self.lanes[usize::from(wires[side])][from[side].into()..=to[side].into()]);
        let (mut frame, mut origin) = (Frame::START, None);
        while let [Some(a), Some(b)] = lanes.map(<[Stop]>::first) {
            let side = usize::from(b.rank < a.rank);
            let Stop { slot, part, .. } = lanes[side][0];
            lanes[side] = &lanes[side][1..];
            let hosts = match part {
                Part::Guest { is_first, .. } if a.rank == b.rank => {
                    lanes[1] = &lanes[1][1..];
                    if origin.is_none() {
                        (frame, origin) = (Frame::START, Some(slot));
                        self.router.start(atlas.class(&frame));
                    }
                    frame.entangler(if is_first { [Z, X] } else { [X, Z] });
                    None
                }
                Part::Guest { is_first, partner } if origin.is_some() => {
                    let mut hosts = atlas.hosts(&frame, side, if is_first { Z } else { X });
                    let allows = |pairs: &Coupling| {
                        partner == 0
                            || pairs.allows(u32::from(wires[1 - side]) - 1, u32::from(partner) - 1)
                    };
                    hosts[1 - side] *= u32::from(pairs.is_none_or(allows));
                    Some(hosts[0] | hosts[1])
                }
                Part::Local(local) => {
                    local.turn(&mut frame, side);
                    continue;
                }
                _ => {
                    origin = None;
                    continue;
                }
            };
            if self.router.push(
                atlas,
                Event {
                    slot,
                    class: atlas.class(&frame),
                    hosts,
                },
            ) {
                return origin;
            }
        }
        None
    }

    /// Proves the path that the router has found, and puts it into the window.
    fn lay(
        &self,
        matcher: &Matcher,
        scene: Scene,
        origin: Slot,
        window: &mut Window,
        log: &mut Log,
    ) -> Option<()> {
        let legs = self.router.legs(scene.atlas)?;
        let mut sketch = Sketch::new(matcher, matcher.lemmas.as_ref()?, window, &self.order);
        let laid = Carrier::lay(
            scene.atlas,
            &mut sketch,
            scene.wires.map(usize::from),
            origin.into(),
            &legs,
        );
        let gates = laid.and_then(|()| sketch.in_order());
        debug_assert!(gates.is_some(), "the lemmas prove every path");
        let gates = gates.filter(|gates| gates.len() <= MAX_LIVE_GATES)?;
        log.append(&sketch.log);
        (window.numbered, window.gain) = (sketch.numbered, window.gain + sketch.gain);
        window.fill(matcher, gates.into_iter(), log);
        Some(())
    }
}
