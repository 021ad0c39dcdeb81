//! A whole local run, with a file of rewrites.

use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use regraft_client::{Limit, Options, Standing, optimize};
use regraft_report::Report;
use tempfile::tempdir;
use tokio::runtime::{Builder, Runtime};

use crate::sample::{INPUT, SAMPLE};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(1)
        .enable_all()
        .build()
        .expect("a runtime starts")
});

/// Optimises the sample's input in `folder`, with the file of rewrites there.
fn run_night(folder: &Path) -> Option<Report> {
    let input = folder.join("a.qasm");
    fs::write(&input, INPUT).expect("the folder can be written");
    let options = Options {
        force: false,
        inputs: vec![input],
        out: folder.join("out"),
        recipe: regraft_client::Recipe {
            rules: regraft_rules::RulesChoice::Named(SAMPLE.checker.library().clone()),
            ..Default::default()
        },
        limit: Limit::Tries(200),
        threads: 1,
        from: None,
        rewrites: Some(folder.join("rewrites")),
    };
    let standing = Arc::new(Standing::new(Instant::now()));
    RUNTIME.block_on(optimize(options, standing)).ok()
}

pub fn rewrites_seeds() -> Vec<Vec<u8>> {
    let folder = tempdir().expect("a scratch folder");
    run_night(folder.path()).expect("the sample can be optimised");
    let mut file = fs::read(folder.path().join("rewrites")).expect("the file is made");
    SAMPLE
        .diffs
        .iter()
        .for_each(|placed| placed.rewrite.encode(&mut file));
    vec![file]
}

/// A file of rewrites is either refused and left as it was, or the job ends with a checked result.
pub fn rewrites(bytes: &[u8]) -> bool {
    let folder = tempdir().expect("a scratch folder");
    let path = folder.path().join("rewrites");
    fs::write(&path, bytes).expect("the folder can be written");
    let Some(report) = run_night(folder.path()) else {
        assert_eq!(fs::read(&path).expect("the file is still there"), bytes);
        return false;
    };
    let errors: Vec<_> = report
        .failures
        .iter()
        .map(|failure| &failure.error)
        .collect();
    assert!(errors.is_empty(), "{errors:?}");
    true
}
