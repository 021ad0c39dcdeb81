//! A rewrite: a small circuit, an equal one, and the steps between them. It has no position.

use regraft_circuit::codec::{DecodeError, Reader, put_signed, put_varint};
use regraft_circuit::{Angle, Circuit, Cost, Gate, GateSet, Kind, NO_WIRE, NonClifford, Op};
use regraft_rules::RuleIx;
pub use regraft_rules::Step;

use crate::id::{RewriteId, content_hash};

/// The most gates on either side of a rewrite.
pub const MAX_REWRITE_GATES: usize = 1 << 16;
/// What a proof keeps to if it can be placed in parts, so that no one diff holds up a replica.
pub const USUAL_REWRITE_GATES: usize = 1 << 14;
/// The most wires of a rewrite.
pub const MAX_REWRITE_WIRES: usize = 1 << 15;
/// The most steps in the proof of one rewrite.
pub const MAX_REWRITE_STEPS: usize = 1 << 21;

/// The most bytes that spell the two sides of a new rewrite. Only very long angles come near it.
const MAX_SIDE_BYTES: usize = 1 << 23;

/// Why two circuits and some steps do not have the form of a rewrite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RewriteError {
    /// A size cap is passed.
    #[error(
        "a rewrite has at most {MAX_REWRITE_GATES} gates a side, {MAX_REWRITE_WIRES} wires and {MAX_REWRITE_STEPS} steps"
    )]
    TooLarge,
    /// The sides differ in their wires, or a wire consumes nothing.
    #[error("both sides of a rewrite have the same wires, and the first uses every one")]
    Wires,
    /// A side holds something other than a library gate.
    #[error("a rewrite holds no fence and no placeholder")]
    Reserved,
    /// An angle could not be read back, or the angles together take too many bytes.
    #[error("a rewrite's angles are past their limits")]
    Angles,
}

/// Two circuits on the same wires, and a claimed proof that they are equal.
///
/// Only the form is guaranteed here; the checker replays the proof. Where a rewrite is placed, each
/// wire is a stretch of one qubit, and two wires may be stretches of the same qubit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewrite {
    id: RewriteId,
    before: Circuit,
    after: Circuit,
    /// `after` with its placeholders, if it needs any.
    padded: Option<Circuit>,
    steps: Vec<Step>,
    /// The encoding, which every machine that a rewrite passes through needs several times.
    bytes: Box<[u8]>,
    /// How many of `bytes` spell the two circuits.
    side_bytes: usize,
    /// The memory of the two circuits' angles.
    angle_bytes: usize,
}

fn are_within_limits(sides: [&Circuit; 2], side_bytes: usize) -> bool {
    let mut gates = sides.into_iter().flat_map(|side| &side.gates);
    side_bytes <= MAX_SIDE_BYTES && gates.all(|gate| gate.op.angle.is_within_limits())
}

impl Rewrite {
    /// Takes the circuits as they are spelled. [`crate::fold_steps`] makes canonical rewrites, which
    /// get one ID whoever finds them. What this accepts, [`Self::decode`] reads back.
    pub fn new(before: Circuit, after: Circuit, steps: Vec<Step>) -> Result<Self, RewriteError> {
        let gates = before.gates.len() + after.gates.len();
        let mut bytes = Vec::with_capacity(16 + 4 * (gates + steps.len()));
        before.encode(&mut bytes);
        after.encode(&mut bytes);
        let side_bytes = bytes.len();
        if !are_within_limits([&before, &after], side_bytes) {
            return Err(RewriteError::Angles);
        }
        put_varint(&mut bytes, steps.len() as u64);
        let mut last = 0;
        for step in &steps {
            put_varint(&mut bytes, u64::from(step.rule.0));
            put_signed(&mut bytes, i64::from(step.anchor) - last);
            last = i64::from(step.anchor);
        }
        Self::spelled([before, after], steps, &bytes, side_bytes)
    }

    /// The rewrite whose encoding is `bytes`.
    fn spelled(
        [before, after]: [Circuit; 2],
        steps: Vec<Step>,
        bytes: &[u8],
        side_bytes: usize,
    ) -> Result<Self, RewriteError> {
        if before.gates.len().max(after.gates.len()) > MAX_REWRITE_GATES
            || before.wires as usize > MAX_REWRITE_WIRES
            || steps.len() > MAX_REWRITE_STEPS
        {
            return Err(RewriteError::TooLarge);
        }
        if before.wires == 0 || before.wires != after.wires || !idle_wires(&before)?.is_empty() {
            return Err(RewriteError::Wires);
        }
        let emptied = idle_wires(&after)?;
        let padded = (!emptied.is_empty()).then(|| {
            let mut padded = after.clone();
            padded.gates.extend(emptied.into_iter().map(|wire| Gate {
                op: Op {
                    kind: Kind::PLACEHOLDER,
                    angle: Angle::ZERO,
                },
                wires: [wire, NO_WIRE],
            }));
            padded
        });
        let gates = before.gates.iter().chain(&after.gates);
        let angle_bytes = gates.map(|gate| gate.op.angle.heap_bytes()).sum();
        Ok(Self {
            id: RewriteId(content_hash(b'R', &bytes[..side_bytes])),
            before,
            after,
            padded,
            steps,
            bytes: bytes.into(),
            side_bytes,
            angle_bytes,
        })
    }

    /// Whether [`Self::new`] would take its angles. [`Self::decode`] takes more, for stored ones.
    pub fn is_within_limits(&self) -> bool {
        are_within_limits([&self.before, &self.after], self.side_bytes)
    }

    /// The hash of the two circuits.
    pub fn id(&self) -> RewriteId {
        self.id
    }

    /// The circuit that a placement consumes.
    pub fn before(&self) -> &Circuit {
        &self.before
    }

    /// The circuit that stands in its place.
    pub fn after(&self) -> &Circuit {
        &self.after
    }

    /// The gates that a placement makes: those of `after`, then a placeholder for each wire that
    /// `after` leaves empty, in wire order.
    pub fn made(&self) -> &Circuit {
        self.padded.as_ref().unwrap_or(&self.after)
    }

    /// The proof.
    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    /// The cost that each placement removes.
    pub fn gain(&self, gates: &GateSet) -> Cost {
        gates.cost_of(&self.before) - gates.cost_of(&self.after)
    }

    /// The rotations that each placement removes. Those of a selection must not be
    /// [overdrawn](NonClifford::is_overdrawn) together.
    pub fn rotations_saved(&self, gates: &GateSet) -> NonClifford {
        NonClifford::of(&self.before, gates) - NonClifford::of(&self.after, gates)
    }

    /// Roughly the memory that the rewrite takes, for bounding caches.
    pub fn memory_bytes(&self) -> usize {
        let padded = self.padded.as_ref().map_or(0, |padded| padded.gates.len());
        let gates = self.before.gates.len() + self.after.gates.len() + padded;
        size_of::<Self>()
            + gates * size_of::<Gate>()
            + size_of_val(self.steps.as_slice())
            + self.bytes.len()
            + self.angle_bytes
    }

    /// Appends both circuits and the steps. Each anchor is written as its distance from the last.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.bytes);
    }

    /// The start of the encoding: both circuits, without the steps.
    pub fn encoded_sides(&self) -> &[u8] {
        &self.bytes[..self.side_bytes]
    }

    /// Reads what [`Self::encode`] wrote.
    pub fn decode(source: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (mut reader, length) = (source.clone(), source.rest().len());
        let sides = [Circuit::decode(&mut reader)?, Circuit::decode(&mut reader)?];
        let side_bytes = length - reader.rest().len();
        let count = reader.count(MAX_REWRITE_STEPS)?;
        let mut steps = Vec::with_capacity(count);
        let mut anchor = 0_u32;
        for _ in 0..count {
            let rule = RuleIx(reader.u32()?);
            anchor = u32::try_from(i64::from(anchor).saturating_add(reader.signed()?))
                .map_err(|_| DecodeError::Invalid("a step's anchor is out of range"))?;
            steps.push(Step { rule, anchor });
        }
        // A value has one encoding, so the bytes just read are what `new` would write.
        let bytes = source.take(length - reader.rest().len())?;
        Self::spelled(sides, steps, bytes, side_bytes)
            .map_err(|_| DecodeError::Invalid("a rewrite is malformed"))
    }
}

/// The wires that carry no gate. Fails unless every gate is well formed and may be rewritten.
fn idle_wires(circuit: &Circuit) -> Result<Vec<u32>, RewriteError> {
    // The extra place takes the second wire of one-wire gates.
    let mut used = vec![false; circuit.wires as usize + 1];
    for gate in &circuit.gates {
        let [first, second] = gate.wires;
        if !gate.op.kind.is_gate() {
            return Err(RewriteError::Reserved);
        }
        if (first == second) | (first >= circuit.wires) | (second.wrapping_add(1) > circuit.wires) {
            return Err(RewriteError::Wires);
        }
        used[first as usize] = true;
        used[second.min(circuit.wires) as usize] = true;
    }
    Ok((0..circuit.wires)
        .filter(|&wire| !used[wire as usize])
        .collect())
}
