//! The regions of a huge circuit, and the proof that leads to them.

use std::ops::Range;
use std::sync::Arc;

use anyhow::ensure;
use regraft_check::{Assembly, as_part, ids_of};
use regraft_circuit::{Circuit, Cost, Coupling, Cut, Gates, SlicedCircuit};
use regraft_diff::DepthBound;
use regraft_extract::plan_chain;
use regraft_report::Part;
use regraft_rules::RulesChoice;

use super::piece::{Piece, wires_of};
use super::sums::Sums;
use crate::{Original, Recipe};

/// Packed regions that, one after another, equal the input if each piece's proof holds. That is for a piece's own
/// owner to check. The same calls give the same pieces and the same bytes, so a successor only repeats them.
#[derive(Clone)]
pub struct Row {
    pub(super) original: Arc<Original>,
    pub(super) input_pairs: Arc<std::sync::OnceLock<Coupling>>,
    /// With a fence for each held gate.
    pub(super) regions: Vec<SlicedCircuit>,
    /// Each one's share of the bound on depth, if there is one.
    depths: Option<Vec<DepthBound>>,
    pub(super) assembly: Assembly,
    /// The end of the proof so far, and how many bytes were taken before it.
    pub(super) proof: Vec<u8>,
    pub(super) taken_bytes: u64,
    pub(super) sums: Sums,
    pub(super) seed: u64,
    min_gain: Option<u64>,
}

impl Row {
    /// Cuts `original` into `count` regions.
    pub fn new(original: Arc<Original>, count: usize, seed: u64) -> anyhow::Result<Self> {
        let (input, library, proof) = (
            original.sliced(),
            original.checker.library().clone(),
            Vec::new(),
        );
        let mut row = Self {
            assembly: Assembly::new(library.clone(), &input),
            regions: vec![original.held.fenced_in_slices(input)],
            depths: original.depth.clone().map(|it| vec![it]),
            input_pairs: Arc::default(),
            original,
            proof,
            taken_bytes: 0,
            sums: Sums::default(),
            seed,
            min_gain: None,
        };
        if let Some(reduction) = row.original.reduction() {
            (row.assembly).take_zeros(&reduction.block, &mut row.proof)?;
        }
        row.divide(0, count, &[])?;
        row.sums = Sums::of(
            row.regions
                .iter()
                .map(|it| library.gate_set().cost_of(it))
                .collect(),
        );
        Ok(row)
    }

    /// The same, with a [least gain](Recipe::min_gain) for each piece.
    pub fn with_min_gain(self, min_gain: Option<u64>) -> Self {
        Self { min_gain, ..self }
    }

    /// What its pieces are searched by.
    pub fn recipe(&self) -> Recipe {
        Recipe {
            rules: RulesChoice::Named(self.original.checker.library().clone()),
            seed: self.seed,
            min_gain: self.min_gain,
            is_piece: true,
            ..Recipe::default()
        }
    }

    /// The cost of the lowered input.
    pub fn input_cost(&self) -> Cost {
        self.sums.first_costs.iter().copied().sum()
    }

    /// Goes over the input for what its result will need. The search need not wait for that.
    pub fn prepare(&self) -> anyhow::Result<&Coupling> {
        self.original.counts()?;
        Ok(
            (self.input_pairs)
                .get_or_init(|| Coupling::of_circuit(&self.original.given().sliced())),
        )
    }

    /// The piece for the region at `place`, and its input.
    pub fn piece(&self, place: usize) -> (Piece, Vec<u8>) {
        Piece::of(
            &self.regions[place],
            self.depths.as_ref().map(|it| &it[place]),
            &self.original,
        )
    }

    /// Takes the `result` and the `proof` of the `piece` at `place`, and its `part` of the report.
    pub fn replace(
        &mut self,
        (place, piece): (usize, &Piece),
        [result, proof]: [&[u8]; 2],
        part: Part,
    ) -> anyhow::Result<()> {
        let ids = (self.original.checker.library().id(), piece.root);
        ensure!(
            ids_of(proof) == Some(ids),
            "a piece has come back with the proof of another"
        );
        let result = piece.widened(result, self.regions[place].width())?;
        self.sums.add(place, part);
        self.prove(place, &result, proof)
    }

    /// Puts `result` at `place`, by a `proof` about the region there alone.
    pub(super) fn prove(
        &mut self,
        place: usize,
        result: &Circuit,
        proof: &[u8],
    ) -> anyhow::Result<()> {
        let part = as_part(&self.regions[place].whole(), proof)?;
        self.regions[place] = SlicedCircuit::packed(result);
        Ok(self.assembly.append(place, &part, &mut self.proof)?)
    }

    /// Has the region at `place` take in the near half of the next, or all of it if that is the last. Their seam
    /// then lies inside it.
    pub fn move_seam(&mut self, place: usize) -> anyhow::Result<()> {
        if place + 2 < self.regions.len() {
            self.divide(place + 1, 2, &wires_of(&self.regions[place]))?;
        }
        self.cut(place..place + 2, &Cut::default())
    }

    /// Cuts the region at `place` into `count`, of which the first begins at the `entry` wires.
    fn divide(&mut self, place: usize, count: usize, entry: &[u32]) -> anyhow::Result<()> {
        let region = &self.regions[place];
        let gates = region.size();
        let ends = Vec::from_iter((1..=count).map(|it| it * gates / count));
        self.cut(
            place..place + 1,
            &plan_chain(region, &ends, entry, self.seed),
        )
    }

    fn cut(&mut self, places: Range<usize>, cut: &Cut) -> anyhow::Result<()> {
        let new = cut.apply(SlicedCircuit::joined(self.regions.drain(places.clone())))?;
        if let Some(depths) = &mut self.depths {
            let whole = depths
                .drain(places.clone())
                .reduce(|all, next| all.joined(&next));
            let shares = whole
                .expect("a cut takes a region")
                .split(&new, self.original.checker.library());
            depths.splice(places.start..places.start, shares);
        }
        self.regions.splice(places.start..places.start, new);
        Ok(self.assembly.cut(places, cut, &mut self.proof)?)
    }

    /// What the proof has gained since the last call.
    pub fn take_proof(&mut self) -> Vec<u8> {
        self.taken_bytes += self.proof.len() as u64;
        std::mem::take(&mut self.proof)
    }
}

#[cfg(test)]
mod tests {
    use regraft_check::verify;
    use regraft_qasm::read_qasm;

    use super::*;
    use crate::lower;

    #[test]
    fn each_seam_moves_into_a_piece_and_a_successor_gets_the_same_bytes() {
        let gates = (0..400).map(|it| format!("cx q[{}],q[{}];", it / 10, it / 10 + 1));
        let text = format!("OPENQASM 2.0; qreg q[50]; {}", String::from_iter(gates));
        let recipe = Recipe {
            max_whole: Some(100),
            ..Recipe::default()
        };
        let lowered = lower(
            text.as_bytes(),
            &recipe,
            &Default::default(),
            |text, gates| recipe.read(text, gates),
        );
        let (original, folder) = (
            Arc::new(lowered.unwrap().input),
            tempfile::tempdir().unwrap(),
        );
        let run = || {
            let mut row = Row::new(original.clone(), 4, 0).unwrap();
            (0..3).for_each(|place| row.move_seam(place).unwrap());
            let (pieces, inputs): (Vec<_>, Vec<_>) = (0..3).map(|place| row.piece(place)).unzip();
            assert!(pieces.iter().map(|it| it.gates).eq([150, 100, 150]));
            let (written, _) = row.write("a.qasm", &folder.path().join("a.qasm")).unwrap();
            (
                inputs,
                std::fs::read(written.circuit.part().unwrap()).unwrap(),
                written.proof,
            )
        };
        let first @ (_, result, proof) = &run();
        assert!(*first == run());
        let result = read_qasm(result, original.checker.library().gate_set()).unwrap();
        verify(&original.checker, &original.program(), &result, proof, None).unwrap();
    }
}
