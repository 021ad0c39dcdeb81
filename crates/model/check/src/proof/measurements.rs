//! Checks that an output's measurements are written in the input's order, which its graph does not say.

use regraft_circuit::{Effect, Effects, Gates};

use super::ProofError;

/// The order of an input's measurements.
pub struct MeasurementOrder<'a> {
    effects: &'a Effects,
    /// The statements that measure, as they are written.
    measurements: Vec<usize>,
    /// All the statements from the first measurement that no gate follows.
    ending: Vec<Effect>,
}

/// The statements of `circuit` that measure, and all those after its last gate.
fn statements_of(circuit: &impl Gates, effects: &Effects) -> (Vec<usize>, Vec<Effect>) {
    let (mut measurements, mut last) = (Vec::new(), Vec::new());
    circuit.each_gate(|gate| {
        if let Some(effect) = effects.at(&gate.op) {
            measurements.extend(effect.measures.then_some(effect.statement));
            last.push(effect);
        } else if gate.op.kind.is_gate() {
            last.clear();
        }
    });
    (measurements, last)
}

impl<'a> MeasurementOrder<'a> {
    /// That of `input`, whose statements have these `effects`.
    pub fn of(input: &impl Gates, effects: &'a Effects) -> Self {
        let (measurements, last) = statements_of(input, effects);
        let ending = last.into_iter().skip_while(|it| !it.measures);
        Self {
            effects,
            measurements,
            ending: ending.collect(),
        }
    }

    /// Checks an `output` that has the input's fences, with the same numbers and on wires in range.
    pub fn check(&self, output: &impl Gates) -> Result<(), ProofError> {
        let (measurements, last) = statements_of(output, self.effects);
        if !last.ends_with(&self.ending) {
            return Err(ProofError::FinalMeasurements);
        }
        match measurements == self.measurements {
            true => Ok(()),
            false => self.check_overtaking(output),
        }
    }

    /// A measurement may be overtaken by later ones of the input only while it waits for another.
    /// Measurements are counted from 1 here, as the output has them.
    fn check_overtaking(&self, output: &impl Gates) -> Result<(), ProofError> {
        let mut places = vec![Vec::new(); self.effects.statements()];
        for (place, &statement) in self.measurements.iter().enumerate().rev() {
            places[statement].push(place);
        }
        // For each wire, the last measurement from which a path leads to its end so far.
        let mut awaited = vec![0; output.width() as usize];
        // The places and counts of those that are later in the input than all after them so far.
        let (mut peaks, mut count) = (Vec::<(usize, usize)>::new(), 0);
        output.slices().try_for_each(|slice| {
            for gate in slice.iter() {
                let wires = || gate.wires().iter().map(|&wire| wire as usize);
                let mut last = wires().map(|wire| awaited[wire]).fold(0, usize::max);
                if let Some(effect) = self.effects.at(&gate.op).filter(|it| it.measures) {
                    let place = places[effect.statement].pop().ok_or(ProofError::Frame)?;
                    count += 1;
                    while peaks.pop_if(|(other, _)| *other < place).is_some() {}
                    if let Some(&(_, overtaker)) = peaks.last().filter(|it| it.1 > last) {
                        return Err(ProofError::MeasurementOrder(overtaker, count));
                    }
                    peaks.push((place, count));
                    last = count;
                }
                wires().for_each(|wire| awaited[wire] = last);
            }
            Ok(())
        })
    }
}
