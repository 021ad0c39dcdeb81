//! The best does not depend on when an extractor began.

use serde_json::json;

use crate::harness::{Cluster, eventually};

#[test]
fn a_better_rival_of_a_chosen_diff_wins_after_a_restart() {
    let cluster = Cluster::new(5);
    let group =
        cluster.create("cx q[0],q[1]; rz(1) q[0]; rz(2) q[0]; x q[0]; x q[0]; cx q[0],q[1];");
    let cost = || group.best()["cost"].clone();
    let merge = json!({"rule": "rz(a) 0; rz(b) 0 -> rz(a+b) 0", "angles": ["1", "2"], "consumes": [group.gate(1), group.gate(2)]});
    group.save(&[merge]);
    eventually("the merge is chosen", || cost()["gates"] == 5);
    assert!(cluster.down().status.success());
    cluster.up(5);

    // Both rotations pass the first cx, which then meets the second once the x have gone.
    let pass = |cx: String, rz: usize| {
        let line = json!({"rule": "cx 0 1; rz(a) 0 -> rz(a) 0; cx 0 1", "angles": [rz.to_string()], "consumes": [cx, group.gate(rz)]});
        let saved = group.save(&[line]).remove(0);
        saved["made"][1].as_str().unwrap().to_owned()
    };
    let cx = pass(pass(group.gate(0), 1), 2);
    let gone = group.save(&[
        json!({"rule": "x 0; x 0 -> nothing", "consumes": [group.gate(3), group.gate(4)]}),
    ]);
    let placeholders = json!([{"id": gone[0]["placeholders"][0]["id"], "gate": 1, "port": 0}]);
    group.save(&[json!({"rule": "cx 0 1; cx 0 1 -> nothing", "consumes": [cx, group.gate(5)], "placeholders": placeholders})]);
    eventually("the rival is chosen", || {
        cost() == json!({"two_qubit": 0, "gates": 2})
    });
}
