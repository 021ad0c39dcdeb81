//! The best of what an earlier release has stored. That may lie in any round or in a spare, or be fixed as final.

use regraft_control::{Ending, JobKey, Kind};
use regraft_upgrade::{ImportedCircuit, Way};

use super::{BestReader, Reading, in_time};

impl Reading {
    /// Makes it what `fetch` would write.
    fn follow(&mut self, way: &Way) {
        self.is_stale = way.is_stale;
        match (&mut self.round, way.only_end()) {
            (None, Some((_, rank))) => (self.rank, self.cost) = (rank, rank.map(|it| it.cost)),
            (round, _) if self.cost != Some(way.cost) => {
                self.cost = Some(way.cost);
                round.iter_mut().for_each(|it| it.regions.clear());
            }
            _ => {}
        }
    }
}

impl BestReader {
    /// For a circuit with this `ending`.
    pub(super) async fn add_imported(&self, ending: &[u8], reading: &mut Reading) {
        let client = self.client.with_patience(self.patience);
        match async { ImportedCircuit::new(&client, ending)?.best().await }.await {
            Ok(way) => reading.follow(&way),
            Err(_) => reading.is_stale = true,
        }
    }

    /// The same for a bare group. It is `None` unless that has spares, and it or they have answered.
    pub(super) async fn add_spares(&self, reading: &mut Reading) -> Option<()> {
        let seating = self.seating.as_ref().filter(|it| {
            it.kind == Kind::Bare
                && it.job == JobKey::imported(&it.job_id)
                && !it.name.contains('/')
        })?;
        let client = self.client.with_patience(self.patience);
        // Its read stays stale unless it can be told that no spare has more.
        let was_stale = std::mem::replace(&mut reading.is_stale, true);
        let (_, job) = in_time(&client, client.control().job(&seating.job_id))
            .await
            .ok()?;
        let Some(Ending::Imported(ending)) = &job.circuits.first()?.ending else {
            return None;
        };
        let circuit = ImportedCircuit::new(&client, ending).ok()?;
        if !circuit.has_spares() {
            reading.is_stale = was_stale;
            return None;
        }
        let way = circuit.best().await.ok()?;
        reading.follow(&way);
        reading.spare = way
            .only_end()
            .map(|it| it.0)
            .filter(|&it| it != seating.group);
        Some(())
    }
}
