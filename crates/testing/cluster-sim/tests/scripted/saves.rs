//! How long a save takes when its replicas are in trouble, and what it says.

mod overload;

use regraft_circuit::Circuit;
use regraft_control::Purpose;
use regraft_node::Error;
use regraft_runtime::time::Instant;
use regraft_simulator::{Cut, World};
use regraft_store::{Batch, Input, Record, Refusal, Request};
use tokio::time::sleep;

use crate::pairs::{cancellation, circuit};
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

/// Three nodes have saved an input. Two of them go, and the other two replicas have never had it.
#[test]
fn a_saved_input_is_not_called_missing_on_the_word_of_replicas_that_are_cut_off() {
    for cut in [Cut::Rejecting, Cut::Silent] {
        run(1, 5, async move |script| {
            let client = &script.client;
            let input = Input {
                library: regraft_job::builtin::checker().library(),
                circuit: &circuit(2),
                frame: &[],
                coupling: None,
            };
            let (id, batches) = input.pack([0; 16]);
            let group = client
                .found_unowned(("bare", "a"), id, Purpose::Bare, 1)
                .await?;
            // By then all five have their seats.
            sleep(seconds(2.0)).await;
            let replicas = script.replicas(id).await?;
            let (holders, behind) = replicas.split_at(3);
            script.cut(holders, behind);
            sleep(seconds(0.01)).await;
            // Else the client may hand the input to one that is to lack it.
            client.favour_one_of(&group, &[1]);
            client.save_input(&group, batches).await?;
            let diff = cancellation(&script, id, 0).await?;
            let batch = Batch::of_diffs([&diff], |_| false).remove(0);

            let all = script.order_all(|_, _, it| it).await;
            let own = script.order(script.nodes + 1, |_, it| it).await;
            for &gone in &holders[1..] {
                let others = [&all[..gone], &all[gone + 1..], &[own]].concat();
                let cut_off = move |world: &mut World, machine| {
                    (others.iter()).for_each(|&it| world.set_cut(machine, it, Some(cut)))
                };
                script.order(gone, cut_off).await;
            }
            for node in &group.replicas[3..] {
                let said = client.ask(node, id, Request::Save(batch.clone())).await;
                let is_missing = matches!(said, Err(Error::Refused(Refusal::Missing(_))));
                assert!(is_missing, "{node} is not behind: {said:?}");
            }
            for (first, patience_s) in (0..5).flat_map(|it| [(it, 3.0), (it, 10.0)]) {
                client.favour_one_of(&group, &[first]);
                let hasty = client.with_patience(seconds(patience_s));
                let error = hasty.save(&group, batch.clone()).await.unwrap_err();
                let is_missing = matches!(error, Error::Refused(Refusal::Missing(_)));
                assert!(!is_missing && !error.is_permanent(), "{first}: {error}");
            }
            Ok(())
        });
    }
}
