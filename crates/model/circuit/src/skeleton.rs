//! The wiring of a circuit in two or three bytes a gate, for a sweep that chooses where to [cut](crate::Cut) it.

use crate::codec::{put_signed, put_varint};
use crate::{DenseWires, Gate, Gates, NO_WIRE, Ports};

/// The gates that a front has yet to pass. Wires have their [dense](DenseWires) numbers.
pub struct Skeleton {
    wires: DenseWires,
    tracks: Vec<Track>,
    /// The wires on which the front has moved since the last seam.
    moved: Vec<u32>,
}

/// A gate, seen from one of its wires.
#[derive(Clone, Copy)]
pub struct Ahead {
    /// Its other wire, or the same one if it has no other.
    pub other: u32,
    /// What [`Skeleton::new`] was told about this port.
    pub note: u32,
}

#[derive(Clone, Default)]
struct Track {
    next: Option<Ahead>,
    /// The gates after that, to be read from the end: twice the distance to the other wire, plus one if
    /// a note follows.
    later: Vec<u8>,
    /// The ports passed since the last seam.
    passed: u32,
}

impl Track {
    #[inline]
    fn push(&mut self, wire: u32, gate: Ahead) {
        if let Some(Ahead { other, note }) = self.next.replace(gate) {
            let (start, distance) = (self.later.len(), i64::from(other) - i64::from(wire));
            put_signed(&mut self.later, 2 * distance + i64::from(note != 0));
            if note != 0 {
                put_varint(&mut self.later, note.into());
            }
            self.later[start..].reverse();
        }
    }

    #[inline]
    fn pop_varint(&mut self) -> Option<u64> {
        let (mut value, mut shift) = (0, 0);
        loop {
            let byte = self.later.pop()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
            shift += 7;
        }
    }

    #[inline]
    fn pop(&mut self, wire: u32) -> Option<Ahead> {
        let code = self.pop_varint()?;
        let code = (code >> 1) as i64 ^ -((code & 1) as i64);
        Some(Ahead {
            other: (i64::from(wire) + (code >> 1)) as u32,
            note: if code & 1 == 1 {
                self.pop_varint()? as u32
            } else {
                0
            },
        })
    }
}

impl Skeleton {
    /// That of `circuit`, which has these `wires`. `notes` sees each gate and its dense wires, the last
    /// gate first, and gives a number for each port. Zero takes no memory.
    pub fn new(
        circuit: &impl Gates,
        wires: DenseWires,
        mut notes: impl FnMut(&Gate, &[u32]) -> [u32; 2],
    ) -> Self {
        let mut tracks = vec![Track::default(); wires.count() as usize];
        for slice in circuit.slices().rev() {
            for gate in slice.iter().rev() {
                let dense = gate.wires.map(|it| wires.dense(it).unwrap_or(NO_WIRE));
                let dense = &dense[..gate.arity()];
                let ports = dense.iter().zip(dense.iter().rev());
                for ((&wire, &other), note) in ports.zip(notes(gate, dense)) {
                    tracks[wire as usize].push(wire, Ahead { other, note });
                }
            }
        }
        Self {
            wires,
            tracks,
            moved: Vec::new(),
        }
    }

    /// The number of wires.
    pub fn width(&self) -> u32 {
        self.wires.count()
    }

    /// The next gate on `wire`.
    #[inline]
    pub fn ahead(&self, wire: u32) -> Option<Ahead> {
        self.tracks[wire as usize].next
    }

    /// Whether the next gate on `wire` is also the next on its `other` wire.
    #[inline]
    pub fn is_ready(&self, wire: u32, other: u32) -> bool {
        self.ahead(other).is_some_and(|it| it.other == wire)
    }

    /// Moves the front past one port. The caller does that for each port of a gate that is ready.
    #[inline]
    pub fn pass(&mut self, wire: u32) {
        let track = &mut self.tracks[wire as usize];
        (track.next, track.passed) = (track.pop(wire), track.passed + 1);
        if track.passed == 1 {
            self.moved.push(wire);
        }
    }

    /// Ends a region at the front, and returns what it takes.
    pub fn seam(&mut self) -> Ports {
        self.moved.sort_unstable();
        let taken = |wire: u32| {
            let ports = std::mem::take(&mut self.tracks[wire as usize].passed);
            (self.wires.original(wire), ports)
        };
        Ports(self.moved.drain(..).map(taken).collect())
    }
}
