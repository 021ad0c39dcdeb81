//! How long a save takes when its replica is in trouble.

use regraft_circuit::Circuit;
use regraft_control::Purpose;
use regraft_runtime::time::Instant;
use regraft_store::{Input, Record};
use tokio::time::sleep;

use crate::script::{run, seconds};

#[test]
fn a_save_leaves_a_replica_that_is_cut_off_from_its_peers_within_a_second() {
    run(1, 7, async |script| {
        let client = &script.client;
        let input = Input {
            library: regraft_job::builtin::checker().library(),
            circuit: &Circuit::new(2),
            frame: &[],
            coupling: None,
        };
        let (id, batches) = input.pack([0; 16]);
        let group = client
            .found_unowned(("bare", "a"), id, Purpose::Bare, 1)
            .await?;
        client.save_input(&group, batches).await?;

        let nodes = Vec::from_iter(0..script.nodes);
        script.cut(&[script.replicas(id).await?[1]], &nodes);
        sleep(seconds(0.01)).await;
        client.favour_one_of(&group, &[1]);
        let began = Instant::now();
        client.save(&group, Record::Blob(vec![1]).into()).await?;
        assert!(began.elapsed() < seconds(1.0), "{:?}", began.elapsed());
        Ok(())
    });
}
